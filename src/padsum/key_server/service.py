"""Key delivery for both APIs: draws key from the pools, gives each end its copy once, and records the deliveries."""

import asyncio
import os
from collections import defaultdict
from collections.abc import Sequence
from typing import Literal, NamedTuple

import numpy as np

from padsum.events import KeysDelivered, Observer
from padsum.key_server.copies import Copy, CopyStore, Draw
from padsum.key_server.draining import Drain
from padsum.key_server.links import NO_POOL, LinkTable
from padsum.key_server.plan_draws import PlanDraws
from padsum.keys.wire import KEY_ID_SIZE, MAX_VOID_AFTER_S, DeliveryHeader, split_key_ids

# From this size on (3 ms) the kernel's generator runs in a worker thread, so that it does not block other requests.
# For smaller draws the thread costs more than it gains (journal/decisions/key-delivery-speed.md).
MIN_THREADED_RANDOM_BYTES = 1 << 20


class DrawOptions(NamedTuple):
    """The conditions of a draw."""

    round_id: int | None
    min_lifetime_s: float
    void_after_s: float


class Delivery(NamedTuple):
    header: DeliveryHeader
    # The keys back to back, in the header's order.
    material: memoryview


class KeyNotFoundError(Exception):
    """A key is unknown, delivered, voided or expired."""


class NotRecipientError(Exception):
    """A key was drawn for another hospital."""


_NO_DELIVERY = Delivery(DeliveryHeader([], b"", []), memoryview(b""))


class KeyService:
    def __init__(self, links: LinkTable, observer: Observer) -> None:
        self.links = links
        self.copies = CopyStore()
        self.plan_draws = PlanDraws()
        self.drain = Drain(self.copies)
        self._observer = observer
        self._draw_locks: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def draw_keys(
        self, sender_id: int, peer_ids: Sequence[int], size_bytes: int, options: DrawOptions, keys_per_link: int = 1
    ) -> Delivery:
        """Draw `keys_per_link` keys on each link to the distinct `peer_ids` that can supply all of them.

        The header has one peer and one lifetime per link, and `keys_per_link` key IDs per link.
        """
        # Copies count against the sender's capacity only once they are generated, so its draws must not overlap.
        async with self._draw_locks[sender_id]:
            return await self._deliver_new_keys(sender_id, peer_ids, size_bytes, options, keys_per_link)

    async def _deliver_new_keys(
        self, sender_id: int, peer_ids: Sequence[int], size_bytes: int, options: DrawOptions, keys_per_link: int
    ) -> Delivery:
        if not self.copies.has_capacity(sender_id, len(peer_ids) * keys_per_link, size_bytes):
            return _NO_DELIVERY
        self.drain.record_draw()
        now = self.links.clock()
        pools = self.links.find_pools(sender_id, peer_ids)
        indexes = np.flatnonzero(pools != NO_POOL)
        has_stock, lifetimes_s = self.links.take_key(
            pools[indexes], size_bytes * keys_per_link, options.min_lifetime_s, now
        )
        indexes = indexes[has_stock]
        if not len(indexes):
            return _NO_DELIVERY
        key_count = len(indexes) * keys_per_link
        material = memoryview(await _generate_random_bytes(key_count * size_bytes))
        header = DeliveryHeader(
            [peer_ids[index] for index in indexes.tolist()], _generate_key_ids(key_count), lifetimes_s.tolist()
        )

        void_at = now + min(options.void_after_s, MAX_VOID_AFTER_S, max(header.lifetimes_s))
        draw = Draw(sender_id, options.round_id, void_at, split_key_ids(header.key_ids), key_count)
        materials = [bytearray(material[start : start + size_bytes]) for start in range(0, len(material), size_bytes)]
        self.links.transmit_keys(pools[indexes].repeat(keys_per_link), materials)
        recipient_ids = np.repeat(header.peer_ids, keys_per_link).tolist()
        expiry_times = (now + lifetimes_s).repeat(keys_per_link).tolist()
        self.copies.add_copies(draw, list(map(Copy, [draw] * key_count, recipient_ids, expiry_times, materials)))
        self._record_delivery(sender_id, "enc_keys", options.round_id, header, size_bytes * keys_per_link)
        return Delivery(header, material)

    def fetch_round_keys(
        self, recipient_id: int, peer_ids: Sequence[int], key_ids: bytes, size_bytes: int, round_id: int
    ) -> tuple[DeliveryHeader, list[bytearray]]:
        """Deliver each key that its peer drew for this recipient, round and size. Leave all others in place."""
        now = self.links.clock()
        sender_ids, found_key_ids, lifetimes_s, materials = [], [], [], []
        for peer_id, key_id in zip(peer_ids, split_key_ids(key_ids), strict=True):
            copy = self.copies.find_copy(key_id, now)
            if (
                copy is not None
                and copy.recipient_id == recipient_id
                and copy.draw.sender_id == peer_id
                and copy.draw.round_id == round_id
                and len(copy.material) == size_bytes
            ):
                sender_ids.append(peer_id)
                found_key_ids.append(key_id)
                lifetimes_s.append(copy.expires_at - now)
                materials.append(self.copies.remove_copy(key_id))
        header = DeliveryHeader(sender_ids, b"".join(found_key_ids), lifetimes_s)
        if materials:
            self._record_delivery(recipient_id, "dec_keys", round_id, header, size_bytes)
        return header, materials

    def fetch_link_keys(self, recipient_id: int, sender_id: int, key_ids: list[bytes]) -> list[Copy]:
        """Deliver all of `key_ids`, which must not be empty, or raise and deliver none."""
        now = self.links.clock()
        copies = []
        for key_id in key_ids:
            copy = self.copies.find_copy(key_id, now)
            if copy is not None and copy.recipient_id != recipient_id:
                raise NotRecipientError
            if copy is None or copy.draw.sender_id != sender_id:
                raise KeyNotFoundError
            copies.append(copy)
        if len(set(key_ids)) < len(key_ids):
            raise KeyNotFoundError
        size_bytes = sum(map(len, map(self.copies.remove_copy, key_ids)))
        round_ids = {copy.draw.round_id for copy in copies}
        header = DeliveryHeader([sender_id], b"".join(key_ids), [min(copy.expires_at for copy in copies) - now])
        round_id = round_ids.pop() if len(round_ids) == 1 else None
        self._record_delivery(recipient_id, "dec_keys", round_id, header, size_bytes)
        return copies

    def _record_delivery(
        self,
        hospital_id: int,
        operation: Literal["enc_keys", "dec_keys"],
        round_id: int | None,
        header: DeliveryHeader,
        bytes_per_link: int,
    ) -> None:
        self._observer.record(
            KeysDelivered(
                hospital_id=hospital_id,
                operation=operation,
                round_id=round_id,
                peer_ids=tuple(header.peer_ids),
                key_ids=tuple(split_key_ids(header.key_ids, len(header.key_ids) // len(header.peer_ids))),
                size_bytes=bytes_per_link,
                remaining_lifetimes_s=tuple(header.lifetimes_s),
            )
        )


async def _generate_random_bytes(size_bytes: int) -> bytes:
    if size_bytes < MIN_THREADED_RANDOM_BYTES:
        return os.urandom(size_bytes)
    return await asyncio.get_running_loop().run_in_executor(None, os.urandom, size_bytes)


_VERSION_TABLE = bytes(value & 0x0F | 0x40 for value in range(256))
_VARIANT_TABLE = bytes(value & 0x3F | 0x80 for value in range(256))


def _generate_key_ids(key_count: int) -> bytes:
    """Return `key_count` version 4 UUIDs, concatenated."""
    key_ids = bytearray(os.urandom(key_count * KEY_ID_SIZE))
    key_ids[6::KEY_ID_SIZE] = key_ids[6::KEY_ID_SIZE].translate(_VERSION_TABLE)
    key_ids[8::KEY_ID_SIZE] = key_ids[8::KEY_ID_SIZE].translate(_VARIANT_TABLE)
    return bytes(key_ids)
