"""The links of one padsum key server, reached through its batch calls."""

import asyncio
import math
import os
from collections import deque
from collections.abc import Collection, Mapping, Sequence

import msgspec
import numpy as np
from msgspec import UNSET

from padsum.clock import get_monotonic_time
from padsum.compatibility import SNAPSHOT_CLUSTER_VERSION
from padsum.keys.endpoint import MAX_TIMEOUT_S, MAX_TRANSFER_S, Endpoint, Reply, is_task_running
from padsum.keys.health import QUARANTINE_S, HealthTests
from padsum.keys.link_failures import LinkFailures
from padsum.keys.source import Stock
from padsum.keys.stock_cache import StockCache
from padsum.keys.wire import (
    EXTENSION_PREFIX,
    HEALTH_PATH,
    KEY_ID_SIZE,
    MAX_VOID_ROUNDS,
    MIN_KEY_BYTES,
    NONCE_BYTES,
    BatchRequest,
    DeliveryRequest,
    DrawRequest,
    FetchRequest,
    KeyServerHealth,
    StockReply,
    StockRequest,
    compute_request_digest,
    decode_delivery_header,
    get_max_reply_bytes,
    split_key_ids,
    zero_buffer,
)
from padsum.masking.pad import Pad
from padsum.protocol.key_messages import KeyProblemCause
from padsum.scheduling.slow_links import SLOW_LATENCY_S

# Larger draws are sent as consecutive requests, which bounds the temporary copies at both ends.
TARGET_BATCH_BYTES = 2 << 20
# A draw that takes more of its round's timeout leaves no time for the upload, so the round does without its links.
DRAW_TIMEOUT_FRACTION = 0.25
# A quarantined link returns once two keys of this size pass the health tests. No round has their round ID.
RETEST_KEY_BYTES = 4096
RETEST_ROUND_ID = 0
# A failed link is tested with a key of MIN_KEY_BYTES at this interval.
FAILURE_TEST_INTERVAL_S = 0.5
# An empty request follows this long after the last one. It keeps the socket open, and finds a lost route before a paced
# round does. The shorter time applies while ended rounds are still to be voided, and while the server is slow.
MAX_IDLE_S = 20.0
MAX_VOID_DELAY_S = 3.0
# Until SNAPSHOT_CLUSTER_VERSION is committed, a server can be upgraded or return to 0.5.0. It is asked this often.
VERSION_INTERVAL_S = 5.0

_encode = msgspec.msgpack.Encoder().encode
_decode_stock = msgspec.msgpack.Decoder(StockReply).decode


class BatchSource:
    def __init__(self, endpoint: Endpoint, health_tests: HealthTests) -> None:
        self.endpoint = endpoint
        self._problems = endpoint.problems
        self._health_tests = health_tests
        # A round that drops out of these queues, or whose request is lost, is voided by its timeout instead.
        self._drawn_round_ids: deque[int] = deque(maxlen=MAX_VOID_ROUNDS)
        self._void_round_ids: deque[int] = deque(maxlen=MAX_VOID_ROUNDS)
        # The quarantined links, with the time of their next test.
        self._retest_times: dict[int, float] = {}
        self._retest_task: asyncio.Task[None] | None = None
        # The first empty request is due at once, so that the first round finds an open socket.
        self._requested_at = -math.inf
        self._failures = LinkFailures()
        self._stock_cache = StockCache(endpoint, self.read_stock)
        self._failure_test_task: asyncio.Task[None] | None = None
        self._is_version_committed = False
        self._read_version_at = -math.inf

    @property
    def latency_s(self) -> float:
        return max(self.endpoint.latency_s, self._stock_cache.get_delay_s())

    def set_committed(self, is_committed: bool) -> None:
        """Before the commit of SNAPSHOT_CLUSTER_VERSION, only a server that can read it gets nonces and secrets."""
        if is_committed != self._is_version_committed:
            self._is_version_committed = self.endpoint.encrypts_replies = is_committed

    async def draw_pads(
        self,
        round_id: int,
        peer_ids: Sequence[int],
        size_bytes: int,
        min_lifetime_s: float,
        void_after_s: float,
        plan_hash: bytes,
        min_timeout_s: float,
    ) -> dict[int, Pad]:
        if round_id not in self._drawn_round_ids:
            self._drawn_round_ids.append(round_id)
        self._stock_cache.record_round(round_id, size_bytes)
        healthy_ids = [peer_id for peer_id in peer_ids if peer_id not in self._retest_times]
        pads = await self._draw_batches(
            round_id, healthy_ids, size_bytes, min_lifetime_s, void_after_s, plan_hash, min_timeout_s
        )
        failed_ids = [peer_id for peer_id in healthy_ids if peer_id not in pads and peer_id not in self._retest_times]
        self._record_results("draw", pads, failed_ids)
        return pads

    async def fetch_pads(
        self, round_id: int, references: Mapping[int, bytes], size_bytes: int, min_timeout_s: float
    ) -> dict[int, Pad]:
        self._stock_cache.record_round(round_id, size_bytes)
        # A peer chooses its key ID, so a malformed one must cost only that peer's pad.
        peer_ids = [peer_id for peer_id, key_id in references.items() if len(key_id) == KEY_ID_SIZE]
        pads: dict[int, Pad] = {}
        for batch in _split_batches(peer_ids, size_bytes):
            request = FetchRequest(
                peer_ids=batch,
                void_round_ids=self._take_void_round_ids(),
                round_id=round_id,
                size_bytes=max(size_bytes, MIN_KEY_BYTES),
                key_ids=b"".join([references[peer_id] for peer_id in batch]),
            )
            # A single missing copy may be the sender's fault, so only a failed request counts against the links.
            fetched_pads = await self._request_pads("fetch", request, size_bytes, MAX_TRANSFER_S, min_timeout_s)
            self._record_results("fetch", fetched_pads or (), batch if fetched_pads is None else ())
            pads |= fetched_pads or {}
        return pads

    def void_round(self, round_id: int, unfetched_references: Mapping[int, bytes]) -> None:
        """Queue `round_id` for the next request. The senders of the unfetched keys void those."""
        if round_id in self._drawn_round_ids:
            self._drawn_round_ids.remove(round_id)
            self._void_round_ids.append(round_id)

    async def get_stock(self, peer_ids: Sequence[int], min_lifetime_s: float) -> Stock | None:
        return await self._stock_cache.get_stock(tuple(peer_ids), min_lifetime_s)

    async def read_stock(self, peer_ids: Sequence[int], min_lifetime_s: float) -> Stock | None:
        """Unlike `get_stock`, this waits for a slow server."""
        request = StockRequest(
            peer_ids=list(peer_ids), void_round_ids=self._take_void_round_ids(), min_lifetime_s=float(min_lifetime_s)
        )
        if (reply := await self._send_request("stock", request, 0, MAX_TIMEOUT_S)) is None:
            return None
        try:
            message = _decode_stock(reply.body)
            if not len(message.stock_bytes) == len(message.rates) == 8 * len(peer_ids):
                raise ValueError(f"expected link_count={len(peer_ids)}")
        except (ValueError, msgspec.DecodeError) as error:
            self._report_error("stock", f"a stock reply is invalid: {error}")
            return None
        self._problems.clear_problem(KeyProblemCause.ERROR_REPLIES, call="stock")
        stock_bytes, rates = np.frombuffer(message.stock_bytes, "<i8"), np.frombuffer(message.rates, "<f8")
        if self._retest_times:
            is_healthy = ~np.isin(peer_ids, list(self._retest_times))
            stock_bytes, rates = stock_bytes * is_healthy, rates * is_healthy
        return Stock(stock_bytes, rates, message.expired_bytes, group_bytes=message.group_bytes)

    def list_failed_peers(self, peer_ids: Collection[int]) -> Collection[int]:
        if not self.endpoint.is_reachable:
            return peer_ids
        failed_ids = self._retest_times.keys() | self._failures.peer_ids
        return failed_ids and failed_ids.intersection(peer_ids)

    def start_due_tasks(self) -> None:
        now = get_monotonic_time()
        is_awaited = self._void_round_ids or self.endpoint.latency_s > SLOW_LATENCY_S
        if now >= self._requested_at + (MAX_VOID_DELAY_S if is_awaited else MAX_IDLE_S):
            self._requested_at = now
            self.endpoint.start_task(self.read_stock((), 0.0))
        if not self._is_version_committed and now >= self._read_version_at:
            self._read_version_at = now + VERSION_INTERVAL_S
            self.endpoint.start_task(self._read_server_version())
        peer_ids = [peer_id for peer_id, retest_at in self._retest_times.items() if now >= retest_at]
        if peer_ids and not is_task_running(self._retest_task):
            self._retest_times |= dict.fromkeys(peer_ids, now + QUARANTINE_S)
            self._retest_task = self.endpoint.start_task(self._retest_links(peer_ids))

    async def _read_server_version(self) -> None:
        """Without encrypted replies each draw and fetch needs a handshake, and those overload a busy server."""
        if (health := await read_health(self.endpoint)) is not None and not self._is_version_committed:
            self.endpoint.encrypts_replies = health.cluster_version >= SNAPSHOT_CLUSTER_VERSION

    def _record_results(self, call: str, delivered_ids: Collection[int], failed_ids: Collection[int]) -> None:
        for peer_id in self._failures.record_successes(call, delivered_ids):
            self._problems.clear_problem(KeyProblemCause.ERROR_REPLIES, peer_id, call)
        for peer_id in self._failures.record_failures(call, failed_ids, get_monotonic_time()):
            if self.endpoint.is_reachable:
                detail = f"{call} repeatedly returns no key although the link reports stock"
                self._problems.report_problem(KeyProblemCause.ERROR_REPLIES, detail, peer_id, call)
        if failed_ids and not is_task_running(self._failure_test_task):
            self._failure_test_task = self.endpoint.start_task(self._test_failed_links())

    async def _test_failed_links(self) -> None:
        while self._failures.peer_ids:
            if self.endpoint.is_reachable and (peer_ids := self._failures.list_due_tests(get_monotonic_time())):
                pads = await self._draw_batches(RETEST_ROUND_ID, peer_ids, MIN_KEY_BYTES, 0.0, 0.0, b"")
                for pad in pads.values():
                    pad.destroy()
                self._failures.record_passed_tests(pads)
            await asyncio.sleep(FAILURE_TEST_INTERVAL_S)

    async def _retest_links(self, peer_ids: list[int]) -> None:
        for _ in range(2):
            pads = await self._draw_batches(RETEST_ROUND_ID, peer_ids, RETEST_KEY_BYTES, 0.0, 0.0, b"")
            for pad in pads.values():
                pad.destroy()
            peer_ids = list(pads)
        for peer_id in peer_ids:
            del self._retest_times[peer_id]
            self._problems.clear_problem(KeyProblemCause.HEALTH_TEST, peer_id)

    async def _draw_batches(
        self,
        round_id: int,
        peer_ids: Sequence[int],
        size_bytes: int,
        min_lifetime_s: float,
        void_after_s: float,
        plan_hash: bytes,
        min_timeout_s: float = 0.0,
    ) -> dict[int, Pad]:
        pads: dict[int, Pad] = {}
        deadline = get_monotonic_time() + DRAW_TIMEOUT_FRACTION * void_after_s
        for batch in _split_batches(peer_ids, size_bytes):
            request = DrawRequest(
                peer_ids=batch,
                void_round_ids=self._take_void_round_ids(),
                round_id=round_id,
                size_bytes=max(size_bytes, MIN_KEY_BYTES),
                min_lifetime_s=float(min_lifetime_s),
                void_after_s=float(void_after_s),
                plan_hash=plan_hash,
            )
            max_transfer_s = deadline - get_monotonic_time()
            pads |= await self._request_pads("draw", request, size_bytes, max_transfer_s, min_timeout_s) or {}
        return pads

    def _take_void_round_ids(self) -> list[int]:
        round_ids = list(self._void_round_ids)
        self._void_round_ids.clear()
        return round_ids

    def _report_error(self, call: str, detail: str) -> None:
        self._problems.report_problem(KeyProblemCause.ERROR_REPLIES, detail, call=call)

    async def _send_request(
        self, call: str, request: BatchRequest, key_bytes: int, max_transfer_s: float, min_timeout_s: float = 0.0
    ) -> Reply | None:
        self._requested_at = get_monotonic_time()
        max_reply_bytes = get_max_reply_bytes(len(request.peer_ids), key_bytes)
        reply = await self.endpoint.send_request(
            f"{EXTENSION_PREFIX}/{call}",
            _encode(request),
            max_reply_bytes,
            max_transfer_s,
            is_urgent=True,
            min_timeout_s=min_timeout_s,
            needs_new_connection=isinstance(request, DeliveryRequest) and request.nonce is UNSET,
        )
        if reply is not None and self.endpoint.latency_s > SLOW_LATENCY_S:
            detail = f"a reply takes {self.endpoint.latency_s:.1f} s, so frequent rounds avoid these links if they can"
            self._problems.report_problem(KeyProblemCause.SLOW_REPLIES, detail)
        else:
            self._problems.clear_problem(KeyProblemCause.SLOW_REPLIES)
        if reply is not None and reply.status != 200:
            self.endpoint.log_error_reply(reply)
            self._report_error(call, f"{call} returned status={reply.status}")
            return None
        return reply

    async def _request_pads(
        self,
        call: str,
        request: DeliveryRequest,
        pad_bytes: int,
        max_transfer_s: float,
        min_timeout_s: float,
    ) -> dict[int, Pad] | None:
        """Return None without a valid reply.

        A run from a memory snapshot has the TLS state of another run, and could take a reply to that run's request.
        So the reply must be encrypted and cover a new nonce, or else arrive on a new connection.
        """
        if self.endpoint.encrypts_replies:
            request = msgspec.structs.replace(request, nonce=os.urandom(NONCE_BYTES))
        key_bytes = request.size_bytes
        if (reply := await self._send_request(call, request, key_bytes, max_transfer_s, min_timeout_s)) is None:
            return None
        try:
            header = decode_delivery_header(reply.body, key_bytes)
            if header.request_digest != compute_request_digest(request, _encode(request)):
                raise ValueError("it answers another request, as after a resume from a memory snapshot")
            if not set(request.peer_ids).issuperset(header.peer_ids):
                raise ValueError("it holds key of a link that the request did not name")
        except (ValueError, msgspec.DecodeError) as error:
            zero_buffer(reply.body)
            self._report_error(call, f"a {call} reply is invalid: {error}")
            return None
        self._problems.clear_problem(KeyProblemCause.ERROR_REPLIES, call=call)
        material = memoryview(reply.body)[: len(header.peer_ids) * key_bytes]
        failures = {}
        if call == "draw":
            failures = self._health_tests.find_failures(material, key_bytes, key_bytes)
        else:
            # The sender has tested these pads, and the round verifies that the copies are equal.
            self._health_tests.record_keys(material, key_bytes)
        if pad_bytes < key_bytes:
            np.frombuffer(material, np.uint8).reshape(-1, key_bytes)[:, pad_bytes:] = 0
        starts = range(0, len(material), key_bytes)
        pads = {
            peer_id: Pad(key_id, material[start : start + pad_bytes], reply.sent_at + lifetime_s)
            for peer_id, key_id, lifetime_s, start in zip(
                header.peer_ids, split_key_ids(header.key_ids), header.lifetimes_s, starts, strict=True
            )
        }
        for peer_id, reason in {header.peer_ids[index]: reason for index, reason in failures.items()}.items():
            pads.pop(peer_id).destroy()
            self._retest_times[peer_id] = get_monotonic_time() + QUARANTINE_S
            self._problems.report_problem(KeyProblemCause.HEALTH_TEST, reason, peer_id)
        return pads


async def read_health(endpoint: Endpoint) -> KeyServerHealth | None:
    """Return None without a valid reply."""
    if (reply := await endpoint.send_request(HEALTH_PATH, None, 0)) is None:
        return None
    try:
        return msgspec.json.decode(reply.body, type=KeyServerHealth)
    except msgspec.DecodeError:
        return None


def _split_batches(peer_ids: Sequence[int], size_bytes: int) -> list[list[int]]:
    batch_size = max(TARGET_BATCH_BYTES // size_bytes, 1)
    return [list(peer_ids[start : start + batch_size]) for start in range(0, len(peer_ids), batch_size)]
