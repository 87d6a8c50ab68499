"""The links of one device that offers only the three calls of ETSI GS QKD 014."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Iterable, Mapping, Sequence
from functools import partial
from typing import NamedTuple, TypeVar
from urllib.parse import quote
from uuid import UUID

import msgspec
import numpy as np

from padsum.clock import get_monotonic_time
from padsum.config.keys import KeyDevice
from padsum.keys.endpoint import Endpoint
from padsum.keys.etsi import STANDARD_PREFIX, Key, KeyContainer, KeyId, KeyIds, KeyRequest, Status
from padsum.keys.rate import RateEstimator
from padsum.keys.repeat_guard import RepeatGuard
from padsum.keys.seen_ids import SeenKeyIds, SeenKeyIdsFullError
from padsum.keys.source import Stock
from padsum.keys.wire import KEY_ID_SIZE, split_key_ids, zero_buffer
from padsum.masking.pad import Pad
from padsum.protocol.manifests import MIN_KEY_BYTES

Message = TypeVar("Message")

MAX_STATUS_BYTES = 64 << 10
# What one key may add to a reply beside its base64 text: its ID, white space and the vendor's extensions.
_OVERHEAD_BYTES_PER_KEY = 1024
_DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)


class _JoinedKeys(NamedTuple):
    key_ids: bytes
    material: bytearray
    requested_at: float


def get_call_path(device: KeyDevice, peer_id: int, call: str) -> str:
    return f"{STANDARD_PREFIX}/{quote(device.get_peer_sae_id(peer_id), safe='')}/{call}"


class StandardSource:
    """Joins each pad from keys of the device's sizes, and dates it by the configured `max_key_age_s`."""

    def __init__(self, endpoint: Endpoint, device: KeyDevice, seen_ids: SeenKeyIds, guard: RepeatGuard) -> None:
        self.endpoint = endpoint
        self._device = device
        self._seen_ids = seen_ids
        self._guard = guard
        self._remaining_lifetime_s = device.lifetime_s - device.max_key_age_s
        self._statuses: dict[int, Status] = {}
        self._estimators: defaultdict[int, RateEstimator] = defaultdict(RateEstimator)

    async def draw_pads(
        self, round_id: int, peer_ids: Sequence[int], size_bytes: int, min_lifetime_s: float, void_after_s: float
    ) -> dict[int, Pad]:
        if not self._check_lifetime(min_lifetime_s):
            return {}
        requested_at = get_monotonic_time()
        if not await self._guard.check_call("enc_keys", requested_at, partial(self._detect_repeated_draw, peer_ids)):
            self._report_refusal(requested_at)
            return {}
        joined_by_peer = await _gather_keys(peer_ids, (self._draw_keys(peer_id, size_bytes) for peer_id in peer_ids))
        return await self._admit_pads(joined_by_peer, requested_at)

    async def fetch_pads(self, round_id: int, key_ids_by_peer: Mapping[int, bytes], size_bytes: int) -> dict[int, Pad]:
        requested_at = get_monotonic_time()
        joined_by_peer = await _gather_keys(
            key_ids_by_peer,
            (self._fetch_keys(peer_id, key_ids, size_bytes) for peer_id, key_ids in key_ids_by_peer.items()),
        )
        if await self._guard.check_call("dec_keys", requested_at, partial(self._detect_repeated_fetch, joined_by_peer)):
            return await self._admit_pads(joined_by_peer, requested_at)
        self._report_refusal(requested_at)
        for joined in joined_by_peer.values():
            zero_buffer(joined.material)
        return {}

    def void_round(self, round_id: int, unfetched_key_ids_by_peer: Mapping[int, bytes]) -> None:
        """Fetch and discard the keys in the background: the standard has no call that voids a key."""
        if unfetched_key_ids_by_peer:
            self.endpoint.start_task(self._discard_keys(dict(unfetched_key_ids_by_peer)))

    async def get_stock(self, peer_ids: Sequence[int], min_lifetime_s: float) -> Stock | None:
        """Report the pool that this hospital draws from. A pool for the other direction is not visible."""
        if not self._check_lifetime(min_lifetime_s) or self._guard.get_refusal_s(get_monotonic_time()):
            return None
        stock = Stock(np.zeros(len(peer_ids), np.int64), np.zeros(len(peer_ids)), 0)
        statuses = await asyncio.gather(*(self._read_status(peer_id) for peer_id in peer_ids))
        # The two keys of `_detect_repeated_draw` are not available to the first round.
        test_key_count = 2 if self._guard.needs_test("enc_keys", get_monotonic_time()) else 0
        for index, (peer_id, status) in enumerate(zip(peer_ids, statuses, strict=True)):
            if status is not None:
                stock.stock_bytes[index] = _get_stock_bytes(status, test_key_count)
                stock.rates[index] = self._estimators[peer_id].rate
        return stock

    def _check_lifetime(self, min_lifetime_s: float) -> bool:
        if min_lifetime_s > self._remaining_lifetime_s:
            self.endpoint.report_problem(
                f"lifetime_s={self._device.lifetime_s} minus max_key_age_s={self._device.max_key_age_s} is below "
                f"min_lifetime_s={min_lifetime_s}, so no key outlives a round"
            )
        return min_lifetime_s <= self._remaining_lifetime_s

    def _report_refusal(self, requested_at: float) -> None:
        if refusal_s := self._guard.get_refusal_s(requested_at):
            self.endpoint.report_problem(
                f"the device delivers key more than once, so its key is refused for another {refusal_s:.0f} s, until "
                f"lifetime_s={self._device.lifetime_s} has passed since this hospital's start"
            )

    async def _detect_repeated_draw(self, peer_ids: Sequence[int]) -> bool | None:
        """Draw and discard two keys of one link. Return None if no link delivers them."""
        for peer_id in peer_ids:
            if (first := await self._draw_keys(peer_id, 0)) and (second := await self._draw_keys(peer_id, 0)):
                return not set(split_key_ids(first.key_ids)).isdisjoint(split_key_ids(second.key_ids))
        return None

    async def _detect_repeated_fetch(self, joined_by_peer: Mapping[int, _JoinedKeys]) -> bool | None:
        """Fetch one of the keys again. Return None if there is no key or no reply."""
        if not joined_by_peer:
            return None
        peer_id, joined = next(iter(joined_by_peer.items()))
        key_id = UUID(bytes=joined.key_ids[:KEY_ID_SIZE])
        reply = await self.endpoint.request(
            get_call_path(self._device, peer_id, "dec_keys"),
            msgspec.json.encode(KeyIds([KeyId(key_id)])),
            _get_max_reply_bytes(1, self._statuses[peer_id]),
            "application/json",
            is_error_expected=True,
        )
        if reply is None:
            return None
        try:
            keys = msgspec.json.decode(reply.body, type=KeyContainer).keys
        except _DECODE_ERRORS:
            keys = []
        for buffer in (reply.body, *(key.key for key in keys)):
            zero_buffer(buffer)
        return any(key.key_ID == key_id and key.key for key in keys)

    async def _call(
        self, peer_id: int, call: str, message: object, reply_type: type[Message], max_reply_bytes: int
    ) -> Message | None:
        body = None if message is None else msgspec.json.encode(message)
        path = get_call_path(self._device, peer_id, call)
        reply = await self.endpoint.request(path, body, max_reply_bytes, "application/json")
        if reply is None:
            return None
        try:
            return msgspec.json.decode(reply.body, type=reply_type)
        except _DECODE_ERRORS as error:
            self.endpoint.report_problem(f"the reply to {path} is invalid: {error}")
            return None
        finally:
            zero_buffer(reply.body)

    async def _read_status(self, peer_id: int) -> Status | None:
        requested_at = get_monotonic_time()
        status = await self._call(peer_id, "status", None, Status, MAX_STATUS_BYTES)
        if status is None:
            return None
        if status.max_key_size < 8 * MIN_KEY_BYTES or status.max_key_per_request < 1:
            self.endpoint.report_problem(
                f"the status has the unusable limits max_key_size={status.max_key_size} and "
                f"max_key_per_request={status.max_key_per_request}; expected at least {8 * MIN_KEY_BYTES} and 1"
            )
            return None
        self._statuses[peer_id] = status
        self._estimators[peer_id].observe_stock(_get_stock_bytes(status), requested_at, get_monotonic_time())
        return status

    async def _get_limits(self, peer_id: int) -> Status | None:
        return self._statuses.get(peer_id) or await self._read_status(peer_id)

    async def _request_keys(
        self, peer_id: int, call: str, message: object, key_count: int, limits: Status
    ) -> list[Key] | None:
        container = await self._call(peer_id, call, message, KeyContainer, _get_max_reply_bytes(key_count, limits))
        return None if container is None else container.keys

    async def _draw_keys(self, peer_id: int, size_bytes: int) -> _JoinedKeys | None:
        """With `size_bytes` 0, draw one key and return only its ID."""
        if (limits := await self._get_limits(peer_id)) is None:
            return None
        # The fewest keys of one size that cover the pad.
        key_count = max(-(-size_bytes // (limits.max_key_size // 8)), 1)
        key_bytes = max(-(-size_bytes // key_count), -(-limits.min_key_size // 8), 1)
        if limits.key_size % 8 == 0 and limits.key_size > 0:
            # Devices store blocks of the default size, and many spend a whole block on a shorter key.
            block_bytes = limits.key_size // 8
            key_bytes = min(-(-key_bytes // block_bytes) * block_bytes, limits.max_key_size // 8)
        requested_at = get_monotonic_time()
        keys: list[Key] = []
        self._estimators[peer_id].start_draw()
        try:
            while len(keys) < key_count:
                number = min(key_count - len(keys), limits.max_key_per_request)
                request = KeyRequest(number=number, size=8 * key_bytes)
                if not (received := await self._request_keys(peer_id, "enc_keys", request, number, limits)):
                    break
                keys += received
        finally:
            self._estimators[peer_id].finish_draw(len(keys) * key_bytes, get_monotonic_time())
        return _join_keys(keys, size_bytes, requested_at)

    async def _fetch_keys(self, peer_id: int, key_ids: bytes, size_bytes: int | None) -> _JoinedKeys | None:
        """Return the keys in the order of `key_ids`. With `size_bytes` None, discard them."""
        if not key_ids or len(key_ids) % KEY_ID_SIZE or (limits := await self._get_limits(peer_id)) is None:
            return None
        expected_ids = [UUID(bytes=key_id) for key_id in split_key_ids(key_ids)]
        requested_at = get_monotonic_time()
        keys: list[Key] = []
        for start in range(0, len(expected_ids), limits.max_key_per_request):
            batch = expected_ids[start : start + limits.max_key_per_request]
            request = KeyIds([KeyId(key_id) for key_id in batch])
            received = await self._request_keys(peer_id, "dec_keys", request, len(batch), limits)
            if received is None:
                break
            # The standard does not fix the order of the keys in a reply.
            indexes = {key_id.int: index for index, key_id in enumerate(batch)}
            keys += sorted(received, key=lambda key: indexes.get(key.key_ID.int, -1))
        joined = _join_keys(keys, size_bytes or 0, requested_at)
        if joined is not None and joined.key_ids != key_ids:
            zero_buffer(joined.material)
            return None
        return joined

    async def _discard_keys(self, key_ids_by_peer: Mapping[int, bytes]) -> None:
        # One link at a time, so that the next round's requests find free connections.
        for peer_id, key_ids in key_ids_by_peer.items():
            await self._fetch_keys(peer_id, key_ids, None)

    async def _admit_pads(self, joined_by_peer: Mapping[int, _JoinedKeys], requested_at: float) -> dict[int, Pad]:
        """Return the pads whose key IDs are new, after those IDs are on disk."""
        try:
            new_peer_ids = await self._seen_ids.admit_keys(
                {peer_id: joined.key_ids for peer_id, joined in joined_by_peer.items()}
            )
        except (OSError, SeenKeyIdsFullError) as error:
            self.endpoint.report_problem(f"key is refused because its IDs cannot be recorded: {error}")
            new_peer_ids = set()
        else:
            if repeated_ids := sorted(joined_by_peer.keys() - new_peer_ids):
                self.endpoint.report_problem(f"refused key that was delivered before, from peer_ids={repeated_ids}")
                self._guard.record_repeat()
        if self._guard.get_refusal_s(requested_at):
            self._report_refusal(requested_at)
            new_peer_ids = set()
        pads = {}
        for peer_id, joined in joined_by_peer.items():
            if peer_id in new_peer_ids:
                pads[peer_id] = Pad(joined.key_ids, joined.material, joined.requested_at + self._remaining_lifetime_s)
            else:
                zero_buffer(joined.material)
        return pads


async def _gather_keys(
    peer_ids: Iterable[int], requests: Iterable[Awaitable[_JoinedKeys | None]]
) -> dict[int, _JoinedKeys]:
    results = zip(peer_ids, await asyncio.gather(*requests), strict=True)
    return {peer_id: joined for peer_id, joined in results if joined is not None}


def _get_max_reply_bytes(key_count: int, limits: Status) -> int:
    # An encoder may escape every "/" of the base64 text, so allow twice the key's size.
    return key_count * (limits.max_key_size // 4 + _OVERHEAD_BYTES_PER_KEY)


def _get_stock_bytes(status: Status, reserved_key_count: int = 0) -> int:
    return min(max((status.stored_key_count - reserved_key_count) * status.key_size // 8, 0), 2**62)


def _join_keys(keys: list[Key], size_bytes: int, requested_at: float) -> _JoinedKeys | None:
    """Return the first `size_bytes` of the keys, or None if there are none or they hold fewer. Zero the keys."""
    material = bytearray().join([key.key for key in keys])
    for key in keys:
        zero_buffer(key.key)
    try:
        if not keys or len(material) < size_bytes:
            return None
        return _JoinedKeys(b"".join([key.key_ID.bytes for key in keys]), material[:size_bytes], requested_at)
    finally:
        zero_buffer(material)
