"""The recipients' copies of drawn keys, held in memory until delivery, voiding or expiry."""

from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass

from msgspec import Struct

from padsum.keys.wire import zero_buffer

MAX_HELD_BYTES_PER_SENDER = 512 << 20
# Approximate memory that a held key needs beside its bytes. It bounds the number of small keys.
KEY_OVERHEAD_BYTES = 256


@dataclass(slots=True, eq=False)
class Draw:
    """The keys of one request. `held_count` of them still have a copy."""

    sender_id: int
    round_id: int | None
    void_at: float
    key_ids: list[bytes]
    held_count: int


class Copy(Struct, gc=False):
    draw: Draw
    recipient_id: int
    expires_at: float
    material: bytearray

    def __repr__(self) -> str:
        return f"Copy(sender_id={self.draw.sender_id}, recipient_id={self.recipient_id})"


class CopyStore:
    def __init__(self) -> None:
        self._copies: dict[bytes, Copy] = {}
        self._draws_by_sender: defaultdict[int, set[Draw]] = defaultdict(set)
        self._held_bytes_by_sender: defaultdict[int, int] = defaultdict(int)

    def __len__(self) -> int:
        return len(self._copies)

    def has_copies(self, sender_id: int) -> bool:
        return bool(self._draws_by_sender[sender_id])

    def has_capacity(self, sender_id: int, key_count: int, size_bytes: int) -> bool:
        added_bytes = key_count * (size_bytes + KEY_OVERHEAD_BYTES)
        return self._held_bytes_by_sender[sender_id] + added_bytes <= MAX_HELD_BYTES_PER_SENDER

    def add_copies(self, draw: Draw, copies: list[Copy]) -> None:
        """Hold `copies`, which have equal sizes and the order of `draw.key_ids`."""
        self._copies.update(zip(draw.key_ids, copies, strict=True))
        self._draws_by_sender[draw.sender_id].add(draw)
        self._held_bytes_by_sender[draw.sender_id] += len(copies) * (len(copies[0].material) + KEY_OVERHEAD_BYTES)

    def find_copy(self, key_id: bytes, now: float) -> Copy | None:
        copy = self._copies.get(key_id)
        return copy if copy is not None and now < copy.expires_at and now < copy.draw.void_at else None

    def remove_copy(self, key_id: bytes) -> bytearray:
        """Return the bytes of a held copy, which the caller must zero."""
        copy = self._copies.pop(key_id)
        draw = copy.draw
        self._held_bytes_by_sender[draw.sender_id] -= len(copy.material) + KEY_OVERHEAD_BYTES
        draw.held_count -= 1
        if not draw.held_count:
            self._draws_by_sender[draw.sender_id].remove(draw)
        return copy.material

    def void_rounds(self, sender_id: int, round_ids: Collection[int]) -> int:
        """Destroy the copies that `sender_id` drew for `round_ids`, and return their number."""
        return self._destroy_draws([draw for draw in self._draws_by_sender[sender_id] if draw.round_id in round_ids])

    def void_overdue(self, now: float) -> int:
        draws = [draw for draws in self._draws_by_sender.values() for draw in draws if draw.void_at <= now]
        return self._destroy_draws(draws)

    def void_nonmembers(self, member_ids: Collection[int]) -> None:
        """Destroy the copies of every link that has an end outside `member_ids`."""
        for key_id, copy in list(self._copies.items()):
            if copy.recipient_id not in member_ids or copy.draw.sender_id not in member_ids:
                zero_buffer(self.remove_copy(key_id))

    def _destroy_draws(self, draws: list[Draw]) -> int:
        key_ids = [key_id for draw in draws for key_id in draw.key_ids if key_id in self._copies]
        for key_id in key_ids:
            zero_buffer(self.remove_copy(key_id))
        return len(key_ids)
