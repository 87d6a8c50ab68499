"""The three calls of ETSI GS QKD 014 on one device, with retries, for any number of keys."""

import asyncio
import copy
import itertools
from collections.abc import Callable, Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple, TypeVar
from urllib.parse import quote

import msgspec

from padsum.clock import get_monotonic_time
from padsum.keys.buffer import Block
from padsum.keys.endpoint import MAX_STATUS_BYTES, Endpoint, Reply
from padsum.keys.etsi import (
    STANDARD_PREFIX,
    DeviceStatus,
    Key,
    KeyContainer,
    KeyId,
    KeyIds,
    KeyRequest,
    parse_key_ids,
)
from padsum.keys.health import MIN_BIAS_TEST_BYTES
from padsum.keys.request_limits import RequestLimits
from padsum.keys.wire import MIN_KEY_BYTES, zero_buffer, zero_buffers
from padsum.protocol.key_messages import BufferDemand, KeyProblemCause
from padsum.tasks import gather_results

Message = TypeVar("Message")

MAX_REQUESTED_KEY_BYTES = 64 << 10
# A pad wastes the rest of its last key, so the smallest pad has TARGET_KEYS_PER_PAD. It has fewer, down to
# MIN_KEYS_PER_PAD, only where the largest pad would have more than MAX_KEYS_PER_PAD, which cost requests and IDs.
TARGET_KEYS_PER_PAD = 64
MIN_KEYS_PER_PAD = 8
MAX_KEYS_PER_PAD = 4096
# The delay before a retry doubles from the first to the maximum.
FIRST_RETRY_DELAY_S = 0.05
MAX_RETRY_DELAY_S = 2.0
ATTEMPT_COUNT = 5
# More for a fetch, whose key is already spent: about 13 s.
FETCH_ATTEMPT_COUNT = 12
# Status 429 counts as no attempt for this long.
RATE_LIMIT_TIMEOUT_S = 60.0
# A copy that is "not found" may still be on its way from the sender's device for this long after its offer.
COPY_ARRIVAL_TIMEOUT_S = 5.0
# What one key may add to a reply beside its base64 text: its ID, white space and the vendor's extensions.
_OVERHEAD_BYTES_PER_KEY = 1024
# Those that RFC 3986 allows in a path segment, less "+", which some servers decode as a space.
_PATH_SEGMENT_CHARACTERS = "@:!$&'()*,;="
_DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)

_encode = msgspec.json.Encoder().encode
_decode_status = msgspec.json.Decoder(DeviceStatus).decode
_decode_keys = msgspec.json.Decoder(KeyContainer).decode


class DrawnKeys(NamedTuple):
    block: Block
    # As the device spells them. The peer must send back the same text.
    key_id_texts: list[str]


@lru_cache(maxsize=16384)
def get_call_path(sae_id: str, call: str) -> str:
    return f"{STANDARD_PREFIX}/{quote(sae_id, _PATH_SEGMENT_CHARACTERS)}/{call}"


def choose_key_bytes(status: DeviceStatus, demand: BufferDemand) -> int:
    """Return a multiple of the default size if possible: many devices spend a whole stored key on a shorter one."""
    unit_bytes = max(status.key_size // 8, 1)
    tolerated_bytes = max(demand.min_pad_bytes, MIN_BIAS_TEST_BYTES) // MIN_KEYS_PER_PAD
    key_bytes = max(
        demand.min_pad_bytes // TARGET_KEYS_PER_PAD, min(demand.max_pad_bytes // MAX_KEYS_PER_PAD, tolerated_bytes)
    )
    max_bytes = min(key_bytes, status.capacity_bytes // 2, MAX_REQUESTED_KEY_BYTES)
    min_bytes = max(MIN_KEY_BYTES, -(-status.min_key_size // 8))
    return min(max(max_bytes // unit_bytes, -(-min_bytes // unit_bytes)) * unit_bytes, status.max_key_size // 8)


class DeviceApi:
    """A retry cannot reuse key: `enc_keys` returns new keys, and a key whose reply was lost is never used."""

    def __init__(self, endpoint: Endpoint, sae_ids: Mapping[int, str]) -> None:
        # The requests that one call of this class has in flight.
        self.concurrency = 1
        # By peer ID: when `enc_keys` last returned a key.
        self.delivery_times: dict[int, float] = {}
        # The links on which an empty pool explains the refusal of the last `enc_keys` request.
        self.empty_peer_ids: set[int] = set()
        self._endpoint = endpoint
        self._problems = endpoint.problems
        self.sae_ids = sae_ids
        self._limits = RequestLimits()
        # By peer ID. The peer's keys may have any advertised size, whatever this end's requests are reduced to.
        self._advertised_limits: dict[int, DeviceStatus] = {}
        # By peer ID: the number and the size in bits of the last `enc_keys` request, if the device has refused it.
        self._refused_requests: dict[int, tuple[int, int]] = {}

    async def read_status(self, peer_id: int) -> DeviceStatus | None:
        """Return None, and report the cause, if there is no status or its limits are unusable."""
        reply = await self._send_request(peer_id, "status", None, MAX_STATUS_BYTES, ATTEMPT_COUNT)
        if (status := self._decode_reply(peer_id, "status", reply, _decode_status)) is None:
            return None
        self._problems.clear_problem(KeyProblemCause.ERROR_REPLIES, peer_id, "status")
        self._advertised_limits[peer_id] = copy.copy(status)
        self._limits.apply_reduction(peer_id, status, get_monotonic_time())
        if status.max_key_size < 8 * MIN_KEY_BYTES:
            detail = f"max_key_size={status.max_key_size} is below the minimum of {8 * MIN_KEY_BYTES} bits"
            self._problems.report_problem(KeyProblemCause.DEVICE_LIMITS, detail, peer_id, "status")
            return None
        self._problems.clear_problem(KeyProblemCause.DEVICE_LIMITS, peer_id, "status")
        return status

    async def reduce_requests(self, peer_id: int) -> bool:
        """After a draw without keys, return whether to try again, with the smaller limits of the next status."""
        if (request := self._refused_requests.pop(peer_id, None)) is None:
            return False
        status = await self.read_status(peer_id)
        return status is not None and self._limits.record_refusal(peer_id, *request, status, get_monotonic_time())

    async def draw_keys(
        self, peer_id: int, key_count: int, key_bytes: int, limits: DeviceStatus, min_concurrency: int = 1
    ) -> DrawnKeys | None:
        """Return up to `key_count` keys as a block from index 0, or None if the device delivers none."""
        requested_at, concurrency = get_monotonic_time(), max(self.concurrency, min_concurrency)
        keys: list[Key] = []
        try:
            while len(keys) < key_count:
                starts = range(len(keys), key_count, limits.max_key_per_request)[:concurrency]
                numbers = [min(key_count - start, limits.max_key_per_request) for start in starts]
                replies = await gather_results([self._draw_once(peer_id, each, key_bytes, limits) for each in numbers])
                keys += itertools.chain.from_iterable(replies)
                if not all(replies):
                    break
            if not keys:
                return None
            first_size = len(keys[0].key)
            usable_keys = [key for key in keys if len(key.key) == first_size]
            return DrawnKeys(_join_keys(0, usable_keys, requested_at), [key.key_ID for key in usable_keys])
        finally:
            _destroy_keys(keys)

    async def fetch_keys(
        self, peer_id: int, first_index: int, key_ids: list[str], limits: DeviceStatus, offered_at: float
    ) -> list[Block]:
        """Return the copies that the device delivers. `key_ids[0]` has the index `first_index`."""
        requested_at = get_monotonic_time()
        batch_size = limits.max_key_per_request
        batches = [key_ids[start : start + batch_size] for start in range(0, len(key_ids), batch_size)]
        keys: list[Key] = []
        try:
            for start in range(0, len(batches), self.concurrency):
                replies = await gather_results(
                    [
                        self._fetch_once(peer_id, batch, limits, offered_at + COPY_ARRIVAL_TIMEOUT_S)
                        for batch in batches[start : start + self.concurrency]
                    ]
                )
                keys += itertools.chain.from_iterable(filter(None, replies))
                if None in replies:
                    break
            return _join_copies(first_index, key_ids, keys, requested_at)
        finally:
            _destroy_keys(keys)

    async def detect_repeated_draw(self, peer_id: int, limits: DeviceStatus) -> bool | None:
        """Draw and discard two keys. Return None if the link does not deliver them."""
        key_ids = set()
        for _ in range(2):
            if not (keys := await self._draw_once(peer_id, 1, choose_key_bytes(limits, BufferDemand()), limits)):
                return None
            _destroy_keys(keys)
            key_ids.add(keys[0].key_ID.lower())
        return len(key_ids) == 1

    async def detect_repeated_fetch(self, peer_id: int, fetched_key_id: str, limits: DeviceStatus) -> bool | None:
        """Fetch a key again. Return None without a reply. A server error is a refusal only if every attempt has it."""
        request = KeyIds([KeyId(fetched_key_id)])
        reply = await self._send_request(peer_id, "dec_keys", request, _get_max_reply_bytes(1, limits), ATTEMPT_COUNT)
        if reply is None or reply.status == 429:
            return None
        try:
            keys = _decode_keys(reply.body).keys
        except _DECODE_ERRORS:
            keys = []
        zero_buffer(reply.body)
        _destroy_keys(keys)
        return any(key.key for key in keys)

    async def _draw_once(self, peer_id: int, number: int, key_bytes: int, limits: DeviceStatus) -> list[Key]:
        request = KeyRequest(number=number, size=8 * key_bytes)
        max_reply_bytes = _get_max_reply_bytes(number, limits)
        self._refused_requests.pop(peer_id, None)
        self.empty_peer_ids.discard(peer_id)
        try:
            reply = await self._send_request(peer_id, "enc_keys", request, max_reply_bytes, ATTEMPT_COUNT)
        except _EmptyPoolError:
            self.empty_peer_ids.add(peer_id)
            self._problems.clear_problem(KeyProblemCause.ERROR_REPLIES, peer_id, "enc_keys")
            return []
        if _is_refusal(reply):
            self._refused_requests[peer_id] = number, 8 * key_bytes
        if keys := self._decode_keys(peer_id, "enc_keys", reply, 1, number):
            self.delivery_times[peer_id] = get_monotonic_time()
        return keys

    async def _fetch_once(
        self, peer_id: int, key_ids: Sequence[str], limits: DeviceStatus, arrival_deadline: float
    ) -> list[Key] | None:
        """Return None if the device has failed, as opposed to lacking these keys."""
        request = KeyIds(list(map(KeyId, key_ids)))
        max_reply_bytes = _get_max_reply_bytes(len(key_ids), self._advertised_limits.get(peer_id, limits))
        reply = await self._send_request(
            peer_id, "dec_keys", request, max_reply_bytes, FETCH_ATTEMPT_COUNT, arrival_deadline
        )
        keys = self._decode_keys(peer_id, "dec_keys", reply, len(key_ids), len(key_ids))
        return None if reply is None or reply.status == 429 or reply.status >= 500 else keys

    async def _send_request(
        self,
        peer_id: int,
        call: str,
        message: object,
        max_reply_bytes: int,
        attempt_count: int,
        arrival_deadline: float = 0.0,
    ) -> Reply | None:
        """Return the last reply. Retry without a reply, on status 429 and 5xx, and on 4xx until `arrival_deadline`."""
        body = None if message is None else _encode(message)
        path = get_call_path(self.sae_ids[peer_id], call)
        started_at, delay_s = get_monotonic_time(), FIRST_RETRY_DELAY_S
        while True:
            # A timeout would lose delivered key, so only status calls decide quickly that the device has failed.
            reply = await self._endpoint.send_request(path, body, max_reply_bytes, is_urgent=call == "status")
            status = None if reply is None else reply.status
            if status == 429 and get_monotonic_time() < started_at + RATE_LIMIT_TIMEOUT_S:
                continue  # The endpoint delays the next request.
            if isinstance(message, KeyRequest) and _is_refusal(reply) and await self._lacks_stock(peer_id, message):
                raise _EmptyPoolError
            attempt_count -= 1
            is_transient = status is None or status >= 500 or get_monotonic_time() < arrival_deadline
            if status == 200 or not is_transient or not attempt_count:
                return reply
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)

    async def _lacks_stock(self, peer_id: int, request: KeyRequest) -> bool:
        """The standard has no status code for an empty pool, so the stock after a refusal decides."""
        reply = await self._send_request(peer_id, "status", None, MAX_STATUS_BYTES, 1)
        try:
            status = _decode_status(reply.body) if reply is not None and reply.status == 200 else None
        except _DECODE_ERRORS:
            return False
        return status is not None and 8 * status.stock_bytes < (request.number or 0) * (request.size or 0)

    def _decode_keys(self, peer_id: int, call: str, reply: Reply | None, min_count: int, max_count: int) -> list[Key]:
        if (container := self._decode_reply(peer_id, call, reply, _decode_keys)) is None:
            return []
        keys = [key for key in container.keys if len(key.key) >= MIN_KEY_BYTES][:max_count]
        if len(keys) < len(container.keys):
            kept_ids = set(map(id, keys))
            _destroy_keys([key for key in container.keys if id(key) not in kept_ids])
        if len(keys) < min_count:
            detail = f"{call} returned {len(keys)} keys of at least {8 * MIN_KEY_BYTES} bits; expected {max_count}"
            self._problems.report_problem(KeyProblemCause.ERROR_REPLIES, detail, peer_id, call)
        else:
            self._problems.clear_problem(KeyProblemCause.ERROR_REPLIES, peer_id, call)
        return keys

    def _decode_reply(
        self, peer_id: int, call: str, reply: Reply | None, decode: Callable[[bytearray], Message]
    ) -> Message | None:
        if reply is None:
            return None
        try:
            if reply.status == 200:
                return decode(reply.body)
            detail = f"{call} returned status={reply.status}"
            self._endpoint.log_error_reply(reply)
        except _DECODE_ERRORS as error:
            cause = "it is not UTF-8" if isinstance(error, UnicodeDecodeError) else error
            detail = f"the reply to {call} is invalid: {cause}"
        finally:
            zero_buffer(reply.body)
        self._problems.report_problem(KeyProblemCause.ERROR_REPLIES, detail, peer_id, call)
        return None


class _EmptyPoolError(Exception):
    pass


def _is_refusal(reply: Reply | None) -> bool:
    return reply is not None and reply.status not in (200, 401, 429)


def _get_max_reply_bytes(key_count: int, limits: DeviceStatus) -> int:
    # An encoder may escape every "/" of the base64 text, so allow twice the key's size.
    key_bytes = min(limits.max_key_size // 8, max(MAX_REQUESTED_KEY_BYTES, limits.key_size // 8))
    return key_count * (2 * key_bytes + _OVERHEAD_BYTES_PER_KEY)


def _join_keys(first_index: int, keys: Sequence[Key], requested_at: float) -> Block:
    material = memoryview(bytearray().join([key.key for key in keys]))
    return Block(first_index, parse_key_ids([key.key_ID for key in keys]), material, requested_at)


def _join_copies(first_index: int, key_ids: list[str], keys: list[Key], requested_at: float) -> list[Block]:
    """Return `keys` in the order of `key_ids`, as one block per run without a missing key."""
    if [key.key_ID for key in keys] != key_ids:
        # The standard fixes neither the order of the keys in a reply nor the letter case of their IDs.
        keys_by_id, missing_key = {key.key_ID.lower(): key for key in keys}, Key("", bytearray())
        keys = [keys_by_id.pop(key_id.lower(), missing_key) for key_id in key_ids]
    blocks, start = [], 0
    for key_bytes, group in itertools.groupby([len(key.key) for key in keys]):
        end = start + len(list(group))
        if key_bytes:
            blocks.append(_join_keys(first_index + start, keys[start:end], requested_at))
        start = end
    return blocks


def _destroy_keys(keys: Sequence[Key]) -> None:
    zero_buffers([key.key for key in keys])
