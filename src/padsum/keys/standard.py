"""The links of one device that offers only the three calls of ETSI GS QKD 014.

A device is too slow, and its store too small, to deliver a pad during a round. Background tasks therefore move its key
into each link's buffers, and rounds use only those (journal/decisions/key-buffering.md).
"""

import asyncio
import math
from collections import deque
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from padsum.clock import get_monotonic_time
from padsum.config.keys import KeyDevice
from padsum.keys.buffer import Block, destroy_blocks
from padsum.keys.device import DeviceApi, choose_key_bytes, get_call_path
from padsum.keys.endpoint import MAX_CONNECTIONS, Endpoint, is_task_running
from padsum.keys.etsi import DeviceStatus
from padsum.keys.health import MIN_BIAS_TEST_BYTES, QUARANTINE_S, SAMPLE_BYTES, HealthTests
from padsum.keys.link import MAC_KEY_BYTES, MAX_OFFER_KEY_COUNT, BufferedLink, UnhealthyKeyError
from padsum.keys.refill_timer import DRAW_INTERVAL_S, HiddenStock, RefillTimer
from padsum.keys.repeat_guard import DeliveryCall, RepeatGuard
from padsum.keys.seen_ids import SeenKeyIds, SeenKeyIdsFullError
from padsum.keys.source import Demand, Stock
from padsum.keys.totals import KeyTotals
from padsum.masking.pad import Pad
from padsum.protocol.key_messages import KeyProblemCause

# The margin covers a plan that changes shortly before its round.
PAD_MARGIN_FACTOR = 1.1
# Frequent rounds add their use in the last USAGE_WINDOW_S. That covers refills and lost messages, and lets rounds that
# wait for refills become more frequent.
USAGE_WINDOW_S = 10.0
# Before any use, unpaced rounds are expected at this interval.
MIN_EXPECTED_INTERVAL_S = 2.0
# Each process draws this much once without any demand, to test the link and estimate its rate.
PROBE_BYTES = 2048
# The rounds that can include a hospital before the leader notices its absence.
MAX_UNREPORTED_PAD_COUNT = 2
# Unpaced rounds count as limited by the device's requests once a refill takes this long.
MIN_SLOW_REFILL_S = 20.0
# A link without a pad counts as failed once a refill has got no key, or an offer no receipt, for this long.
SUPPLY_TIMEOUT_S = 5.0


@dataclass(eq=False)
class _Peer:
    peer_id: int
    link: BufferedLink
    timer: RefillTimer = field(default_factory=RefillTimer)
    hidden_stock: HiddenStock = field(default_factory=HiddenStock)
    status: DeviceStatus | None = None
    refill_started_at: float = -math.inf
    has_drawn: bool = False
    has_failed_draw: bool = False
    # The last known `link.copies_id`, which changes when the buffers are lost.
    copies_id: int = 0
    # Set while the buffer needs key and the device has more than its requests have delivered.
    backlog_started_at: float | None = None
    refused_until: float = -math.inf
    draw_task: asyncio.Task[None] | None = None
    fetch_task: asyncio.Task[None] | None = None


class StandardSource:
    """Every key counts as `max_key_age_s` old at its request."""

    def __init__(
        self,
        hospital_id: int,
        endpoint: Endpoint,
        device: KeyDevice,
        demand: Demand,
        health_tests: HealthTests,
        seen_ids: SeenKeyIds,
        guard: RepeatGuard,
        totals: KeyTotals,
    ) -> None:
        self.endpoint = endpoint
        # Whether a link is filling an empty buffer, for which rounds may be waiting.
        self.is_filling = False
        self._hospital_id = hospital_id
        self._problems = endpoint.problems
        self._api = DeviceApi(endpoint, device)
        self._device = device
        self._demand = demand
        self._health_tests = health_tests
        self._seen_ids = seen_ids
        self._guard = guard
        self._totals = totals
        self._remaining_lifetime_s = device.remaining_lifetime_s
        self._peers: dict[int, _Peer] = {}
        # The time and size of each draw within USAGE_WINDOW_S.
        self._recent_draws: deque[tuple[float, int]] = deque()
        self._usage_bytes = 0.0
        self._can_record_ids = True
        self._generating_count = 0

    def set_peers(self, peer_ids: Sequence[int]) -> dict[int, BufferedLink]:
        """Return the links to `peer_ids`, and destroy the key of all others."""
        for peer_id in self._peers.keys() - set(peer_ids):
            peer = self._peers.pop(peer_id)
            peer.link.destroy_keys()
            for task in filter(None, (peer.draw_task, peer.fetch_task)):
                task.cancel()
        for peer_id in peer_ids:
            if peer_id not in self._peers:
                link = BufferedLink(self._hospital_id, peer_id, self._remaining_lifetime_s, MIN_BIAS_TEST_BYTES)
                self._peers[peer_id] = _Peer(peer_id, link)
        if peer_ids:
            self.endpoint.probe_paths = deque(get_call_path(self._device, each, "status") for each in peer_ids)
        self._api.concurrency = -(-MAX_CONNECTIONS // max(2 * len(self._peers), 1))
        return {peer_id: peer.link for peer_id, peer in self._peers.items()}

    async def draw_pads(
        self,
        round_id: int,
        peer_ids: Sequence[int],
        size_bytes: int,
        min_lifetime_s: float,
        void_after_s: float,
        plan_hash: bytes,
    ) -> dict[int, Pad]:
        now, pads = get_monotonic_time(), {}
        self._recent_draws.append((now, max(MAC_KEY_BYTES + size_bytes, MIN_BIAS_TEST_BYTES)))
        for peer in filter(None, map(self._peers.get, peer_ids)):
            try:
                if (pad := peer.link.draw_pad(round_id, size_bytes, min_lifetime_s, void_after_s, now)) is not None:
                    pads[peer.peer_id] = pad
                    self._problems.clear_problem(KeyProblemCause.HEALTH_TEST, peer.peer_id, "pad")
            except UnhealthyKeyError as error:
                self._quarantine_link(peer, "pad", str(error))
        self._totals.unused_bytes -= size_bytes * len(pads)
        return pads

    async def fetch_pads(self, round_id: int, references: Mapping[int, bytes], size_bytes: int) -> dict[int, Pad]:
        return {
            peer.peer_id: pad
            for peer in filter(None, map(self._peers.get, references))
            if (pad := peer.link.fetch_pad(references[peer.peer_id], size_bytes)) is not None
        }

    def void_round(self, round_id: int, unfetched_references: Mapping[int, bytes]) -> None:
        for peer_id, peer in self._peers.items():
            peer.link.void_round(round_id, unfetched_references.get(peer_id, b""))

    async def get_stock(self, peer_ids: Sequence[int], min_lifetime_s: float) -> Stock:
        """Report buffered key only, less the overhead of each pad, which the leader's reservations do not include."""
        now = get_monotonic_time()
        pool_bytes, rates = np.zeros((len(peer_ids), 2), np.int64), np.zeros(len(peer_ids))
        overhead_bytes, pad_bytes = np.zeros(len(peer_ids)), self._demand.pad_bytes
        for index, peer_id in enumerate(peer_ids):
            if (peer := self._peers.get(peer_id)) is not None and not peer.link.is_peer_silent(now):
                pool_bytes[index] = peer.link.get_stock_bytes(min_lifetime_s, now)
                rates[index], overhead_bytes[index] = peer.link.get_total_rate(), self._get_overhead_bytes(peer)
                pool_bytes[index, 1] -= MAX_UNREPORTED_PAD_COUNT * pad_bytes * peer.link.is_peer_state_stale
        pool_bytes[pool_bytes < MIN_BIAS_TEST_BYTES] = 0
        if pad_bytes:
            usable_fractions = pad_bytes / (pad_bytes + overhead_bytes)
            pool_bytes = np.minimum(pool_bytes - MAC_KEY_BYTES, pool_bytes * usable_fractions[:, None]).astype(np.int64)
        else:
            pool_bytes -= MAC_KEY_BYTES
        pool_bytes = np.maximum(pool_bytes, 0)
        return Stock(pool_bytes.sum(axis=1), rates, outgoing_bytes=pool_bytes[:, 0].astype(np.float64))

    def list_failed_peers(self, peer_ids: Collection[int]) -> Collection[int]:
        """Buffered key is usable while the device is unreachable."""
        now = get_monotonic_time()
        return [
            peer.peer_id
            for peer in self._peers.values()
            if now < peer.refused_until
            or (peer.peer_id < self._hospital_id and peer.link.is_new_to_peer(now))
            or self._is_supply_failing(peer, now)
        ]

    def _is_supply_failing(self, peer: _Peer, now: float) -> bool:
        """The device's status may go on showing a rate, and the leader would await key that never arrives."""
        progress_at = max(peer.refill_started_at, self._api.delivery_times.get(peer.peer_id, -math.inf))
        delay_s = max(now - progress_at if is_task_running(peer.draw_task) else 0.0, peer.link.get_offer_delay_s(now))
        if not (peer.has_failed_draw or peer.link.has_failed_offer or delay_s > SUPPLY_TIMEOUT_S):
            return False
        outgoing_bytes, _ = peer.link.get_stock_bytes(self._demand.min_lifetime_s, now)
        return outgoing_bytes < self._demand.pad_bytes + self._get_overhead_bytes(peer)

    def start_due_tasks(self) -> None:
        now = get_monotonic_time()
        is_usable = self._check_device(now)
        self._update_usage(now)
        self.is_filling = False
        self._wake_idle_links(now)
        for peer in self._peers.values():
            link = peer.link
            expired_bytes = link.expire_keys(now)
            self._totals.expired_bytes += expired_bytes
            self._totals.unused_bytes -= expired_bytes
            link.is_accepting = is_usable and peer.status is not None and now >= peer.refused_until
            if link.received_offers:
                self.start_fetch(peer.peer_id)
            if not (self._demand.pad_bytes and link.is_accepting) or peer.copies_id != link.copies_id:
                peer.copies_id = link.copies_id
                peer.timer.restart_ramp(now)
            self.is_filling |= peer.timer.is_filling(now)
            if (
                peer.timer.is_due(int(PAD_MARGIN_FACTOR * self._demand.pad_bytes), now)
                and not is_task_running(peer.draw_task)
                and (
                    peer.timer.is_status_old(now)
                    or peer.status is None
                    or self._count_missing_bytes(peer, now)
                    or (peer.has_drawn and not peer.timer.estimator.has_sample)
                )
            ):
                peer.draw_task, peer.refill_started_at = self.endpoint.start_task(self._refill_buffer(peer)), now

    def start_session(self) -> None:
        now = get_monotonic_time()
        for peer in self._peers.values():
            peer.link.start_session(now)
            peer.timer.restart_ramp(now)

    def start_fetch(self, peer_id: int) -> None:
        """Fetch the copies of the keys that the peer has offered."""
        peer = self._peers[peer_id]
        if not is_task_running(peer.fetch_task):
            peer.fetch_task = self.endpoint.start_task(self._fetch_copies(peer))

    def _wake_idle_links(self, now: float) -> None:
        """Links often start together, so once one shows a rate at either end, all without one are read again."""
        previous_count = self._generating_count
        self._generating_count = sum(peer.link.get_total_rate() > 0 for peer in self._peers.values())
        if self._generating_count and not previous_count:
            for peer in self._peers.values():
                if not peer.timer.estimator.rate:
                    peer.timer.restart_ramp(now)

    def _update_usage(self, now: float) -> None:
        while self._recent_draws and self._recent_draws[0][0] < now - USAGE_WINDOW_S:
            self._recent_draws.popleft()
        # A single draw does not count, so that paced rounds buffer one pad and none of it expires.
        usage_bytes = sum([size_bytes for _, size_bytes in self._recent_draws][1:])
        expected_draw_count = USAGE_WINDOW_S / max(self._demand.round_interval_s, MIN_EXPECTED_INTERVAL_S)
        self._usage_bytes = max(usage_bytes, (expected_draw_count - 1) * self._demand.pad_bytes)

    def _check_device(self, now: float) -> bool:
        """Return whether the device's key can be used at all, and report why not."""
        has_lifetime = self._demand.min_lifetime_s < self._remaining_lifetime_s
        if has_lifetime:
            self._problems.clear_problem(KeyProblemCause.DEVICE_LIMITS)
        else:
            detail = self._device.describe_short_lifetime(self._demand.min_lifetime_s)
            self._problems.report_problem(KeyProblemCause.DEVICE_LIMITS, detail)
        if refusal_s := self._guard.get_refusal_s(now):
            self._problems.report_problem(
                KeyProblemCause.REPEATED_DELIVERY,
                f"a key was delivered twice, so all key is refused for another {refusal_s:.0f} s, until "
                f"lifetime_s={self._device.lifetime_s:g} has passed since the hospital's start",
            )
        else:
            self._problems.clear_problem(KeyProblemCause.REPEATED_DELIVERY)
        if wait_s := self._guard.get_wait_s(now):
            self._problems.report_problem(
                KeyProblemCause.RESTART_WAIT,
                f"no key is drawn for another {wait_s:.0f} s, until max_key_age_s={self._device.max_key_age_s:g} has "
                "passed since the hospital's start; this needs no action",
            )
        else:
            self._problems.clear_problem(KeyProblemCause.RESTART_WAIT)
        return has_lifetime and not refusal_s and not wait_s

    def _get_overhead_bytes(self, peer: _Peer) -> int:
        """Return a bound on what a pad takes beside its size: see `get_drawn_bytes`, and the rest of its last key."""
        return peer.link.get_drawn_bytes(self._demand.pad_bytes) - self._demand.pad_bytes + self._get_key_bytes(peer)

    def _get_key_bytes(self, peer: _Peer) -> int:
        return 0 if peer.status is None else choose_key_bytes(peer.status, self._demand.pad_bytes)

    def _count_missing_bytes(self, peer: _Peer, now: float) -> int:
        """Return how much key to draw now."""
        link, demand = peer.link, self._demand
        if not (link.is_accepting and link.can_offer(now)):
            return 0
        usage_bytes = min(self._usage_bytes, USAGE_WINDOW_S * peer.timer.estimator.rate)
        target_bytes = int(PAD_MARGIN_FACTOR * demand.pad_bytes + usage_bytes)
        target_bytes += self._get_overhead_bytes(peer) if demand.pad_bytes else 0
        target_bytes = min(max(target_bytes, 0 if peer.has_drawn else PROBE_BYTES), demand.max_buffer_bytes)
        # Key is replaced before it stops counting as stock, so that a round that is due then does not wait.
        refill_s = 2 * DRAW_INTERVAL_S + target_bytes / max(peer.timer.estimator.rate, 1.0)
        margin_s = min(refill_s, (link.lifetime_s - demand.min_lifetime_s) / 4)
        missing_bytes = max(target_bytes - link.count_outgoing_bytes(demand.min_lifetime_s + margin_s, now), 0)
        # A buffer that can spare it waits for a whole request, which costs little more than a request for one key.
        request_bytes = self._get_key_bytes(peer) * (peer.status.max_key_per_request if peer.status else 0)
        return 0 if missing_bytes < request_bytes <= usage_bytes / 2 else missing_bytes

    async def _refill_buffer(self, peer: _Peer) -> None:
        """Read the status, and draw until the buffer is full or the pool is empty."""
        while (status := await self._read_status(peer)) is not None:
            started_at = get_monotonic_time()
            key_bytes = choose_key_bytes(status, self._demand.pad_bytes)
            missing_count = -(-self._count_missing_bytes(peer, started_at) // key_bytes)
            hidden_count = peer.hidden_stock.count_keys(status, peer.timer.estimator, started_at)
            key_count = min(missing_count, hidden_count or status.stock_bytes // key_bytes, MAX_OFFER_KEY_COUNT)
            if key_count > status.max_key_per_request and self._usage_bytes and not peer.timer.is_filling(started_at):
                whole_count = key_count - key_count % status.max_key_per_request
            else:
                whole_count = key_count
            # A full store discards what the link generates, so a pause would lose key.
            has_backlog = key_count < missing_count and (key_count == MAX_OFFER_KEY_COUNT or status.is_full)
            self._track_backlog(peer, status, has_backlog, started_at)
            pad_bytes = int(PAD_MARGIN_FACTOR * self._demand.pad_bytes)
            buffered_bytes = peer.link.count_outgoing_bytes(self._demand.min_lifetime_s, started_at)
            buffered_bytes -= self._get_overhead_bytes(peer)
            if not key_count or peer.timer.defer_draw(status, pad_bytes, buffered_bytes, started_at):
                return
            is_drawn = await self._draw_block(peer, whole_count, key_bytes, status)
            peer.has_failed_draw = not is_drawn
            if hidden_count:
                peer.hidden_stock.record_draw(key_count, is_drawn, started_at)
                has_backlog = key_count < missing_count
                # A device may refuse to deliver from an empty pool.
                self._problems.clear_problem(KeyProblemCause.ERROR_REPLIES, peer.peer_id, "enc_keys")
            if not is_drawn:
                peer.timer.discard_status()
            if not (has_backlog if is_drawn else await self._api.reduce_requests(peer.peer_id)):
                return

    async def _read_status(self, peer: _Peer) -> DeviceStatus | None:
        """Return the last status without a call if it is recent, and what remains of its stock fills the buffer."""
        requested_at = get_monotonic_time()
        if peer.status and peer.timer.reuse_status(self._count_missing_bytes(peer, requested_at), requested_at):
            return peer.status
        peer.status = await self._api.read_status(peer.peer_id)
        peer.timer.record_status(peer.status, requested_at, get_monotonic_time())
        peer.link.rate_bytes_per_s = 0.0 if peer.status is None else peer.timer.estimator.rate
        return peer.status

    def _track_backlog(self, peer: _Peer, status: DeviceStatus, has_backlog: bool, now: float) -> None:
        """Report a device whose requests, not its key rate, have delayed a refill beyond the round interval."""
        if not has_backlog:
            if peer.link.can_offer(now):
                peer.backlog_started_at = None
                self._problems.clear_problem(KeyProblemCause.DEVICE_LIMITS, peer.peer_id, "enc_keys")
        elif peer.backlog_started_at is None:
            peer.backlog_started_at = now
        elif now - peer.backlog_started_at > max(self._demand.round_interval_s, MIN_SLOW_REFILL_S):
            detail = (
                f"the device has key, but its requests have not kept up with pad_bytes={self._demand.pad_bytes} for "
                f"{now - peer.backlog_started_at:.0f} s ({status.describe_limits()}"
                f"{', status 429' * self.endpoint.is_rate_limited})"
            )
            self._problems.report_problem(KeyProblemCause.DEVICE_LIMITS, detail, peer.peer_id, "enc_keys")

    async def _draw_block(self, peer: _Peer, key_count: int, key_bytes: int, status: DeviceStatus) -> bool:
        now = get_monotonic_time()
        if self._guard.needs_test("enc_keys", now):
            key_count = max(min(key_count, status.stock_bytes // key_bytes - 2), 1)  # The test draws two keys.
        if not self._can_record_ids:
            key_count = 1  # Enough to notice that the disk works again.
        detect_repeat = partial(self._api.detect_repeated_draw, peer.peer_id, status)
        if not await self._guard.check_call("enc_keys", now, detect_repeat):
            self._apply_refusal(now)
            return False
        if (drawn := await self._api.draw_keys(peer.peer_id, key_count, key_bytes, status)) is None:
            return False
        peer.timer.record_draw(len(drawn.block.material))
        is_admitted = await self._admit_blocks(peer, "enc_keys", [drawn.block])
        # Only now, or the block would count as discarded while its IDs are being recorded.
        self._totals.unused_bytes += len(drawn.block.material)
        if not is_admitted:
            return False
        peer.link.add_drawn_keys(*drawn)
        peer.has_drawn = True
        return True

    async def _fetch_copies(self, peer: _Peer) -> None:
        link = peer.link
        while link.received_offers and (status := peer.status) is not None:
            if link.count_incoming_bytes() > 2 * self._demand.max_buffer_bytes:
                return
            received = link.received_offers.popleft()
            offer = received.offer
            blocks = await self._api.fetch_keys(
                peer.peer_id, offer.first_index, offer.key_ids, status, received.received_at
            )
            if blocks:
                key_id = offer.key_ids[blocks[0].first_index - offer.first_index]
                detect_repeat = partial(self._api.detect_repeated_fetch, peer.peer_id, key_id, status)
                has_passed = await self._guard.check_call("dec_keys", blocks[0].requested_at, detect_repeat)
                if not (await self._admit_blocks(peer, "dec_keys", blocks) and has_passed):
                    destroy_blocks(blocks)
                    blocks = []
            link.add_copies(received, blocks)

    async def _admit_blocks(self, peer: _Peer, call: DeliveryCall, blocks: list[Block]) -> bool:
        """Return whether the IDs are new and on disk, and the material is healthy. Otherwise destroy the blocks."""
        is_admitted = False
        try:
            are_ids_new = await self._record_ids(peer, call, blocks)
            is_admitted = (
                not self._apply_refusal(blocks[0].requested_at)
                and not self._guard.get_wait_s(blocks[0].requested_at)
                and are_ids_new
                and get_monotonic_time() >= peer.refused_until
                and self._test_health(peer, call, blocks)
            )
        finally:
            if not is_admitted:
                destroy_blocks(blocks)
        return is_admitted

    def _apply_refusal(self, requested_at: float) -> bool:
        """Return whether the device is refused for repeating deliveries, and if so destroy all of its key."""
        if not self._guard.get_refusal_s(requested_at):
            return False
        for peer in self._peers.values():
            peer.link.destroy_keys()
        return True

    async def _record_ids(self, peer: _Peer, call: DeliveryCall, blocks: list[Block]) -> bool:
        key_ids = b"".join([block.key_ids for block in blocks])
        # A small store, or a backlog, is moved in many blocks in a row.
        has_backlog = peer.link.received_offers or peer.backlog_started_at is not None or peer.timer.has_small_store
        is_urgent = bool(has_backlog) or peer.timer.is_filling(get_monotonic_time())
        try:
            are_new = await self._seen_ids.admit_keys(peer.peer_id, key_ids, is_urgent)
        except (OSError, SeenKeyIdsFullError) as error:
            self._problems.report_problem(KeyProblemCause.STORAGE, getattr(error, "strerror", None) or str(error))
            self._can_record_ids = False
            return False
        self._can_record_ids = True
        self._problems.clear_problem(KeyProblemCause.STORAGE)
        if are_new:
            self._problems.clear_problem(KeyProblemCause.REPEATED_DELIVERY, peer.peer_id, call)
        else:
            detail = f"{call} returned a key ID that was delivered before"
            self._problems.report_problem(KeyProblemCause.REPEATED_DELIVERY, detail, peer.peer_id, call)
            self._guard.record_repeat()
        return are_new

    def _test_health(self, peer: _Peer, call: DeliveryCall, blocks: list[Block]) -> bool:
        for block in blocks:
            # A restored device may join its stored keys to keys of another size than before.
            unit_bytes = math.gcd(block.key_bytes, peer.status.key_size // 8 if peer.status else 0)
            key_bytes = unit_bytes if unit_bytes >= SAMPLE_BYTES else block.key_bytes
            if failures := self._health_tests.find_failures(block.material, len(block.material), key_bytes):
                self._quarantine_link(peer, call, failures[0])
                return False
        self._problems.clear_problem(KeyProblemCause.HEALTH_TEST, peer.peer_id, call)
        return True

    def _quarantine_link(self, peer: _Peer, call: str, reason: str) -> None:
        self._problems.report_problem(KeyProblemCause.HEALTH_TEST, reason, peer.peer_id, call)
        peer.refused_until = get_monotonic_time() + QUARANTINE_S
        peer.link.is_accepting = False
        peer.link.destroy_keys()
