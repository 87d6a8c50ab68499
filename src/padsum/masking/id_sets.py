"""Sets of hospital IDs as bitmaps: in messages and log entries as `IdSet`, and in memory as the bits of an integer."""

from collections.abc import Collection, Iterator
from functools import cached_property
from typing import Annotated, TypeAlias

import msgspec
import numpy as np

MAX_BITMAP_BYTES = 2**17


class IdSet(msgspec.Struct, frozen=True, dict=True, eq=False, forbid_unknown_fields=True):
    """Bit i of the little-endian `bitmap` stands for the ID i. It reads, and compares, as the sorted tuple of IDs."""

    bitmap: Annotated[bytes, msgspec.Meta(max_length=MAX_BITMAP_BYTES)]

    @cached_property
    def ids(self) -> tuple[int, ...]:
        return tuple(np.unpackbits(np.frombuffer(self.bitmap, np.uint8), bitorder="little").nonzero()[0].tolist())

    def __contains__(self, value: object) -> bool:
        index = int(value) if isinstance(value, int | np.integer) else -1
        return 0 <= index < 8 * len(self.bitmap) and bool(self.bitmap[index >> 3] >> (index & 7) & 1)

    def __iter__(self) -> Iterator[int]:
        return iter(self.ids)

    def __len__(self) -> int:
        return len(self.ids)

    def __getitem__(self, index: int) -> int:
        return self.ids[index]

    def __eq__(self, other: object) -> bool:
        return self.ids == (other.ids if isinstance(other, IdSet) else other)

    def __ne__(self, other: object) -> bool:
        # The base class has its own, which would compare identities.
        return not self == other

    def __hash__(self) -> int:
        return hash(self.ids)

    def __repr__(self) -> str:
        return f"IdSet{self.ids}"


# Entries of releases up to 0.2 list their IDs, and must keep that encoding for their hashes and signatures.
Ids: TypeAlias = tuple[int, ...] | IdSet


def pack_ids(ids: Collection[int]) -> IdSet:
    if isinstance(ids, IdSet):
        return ids
    indexes = np.fromiter(ids, np.int64, len(ids))
    if len(indexes) and not 0 <= indexes.min() <= indexes.max() < 8 * MAX_BITMAP_BYTES:
        raise ValueError(f"an ID is not between 0 and {8 * MAX_BITMAP_BYTES - 1}")
    return IdSet(np.packbits(np.bincount(indexes), bitorder="little").tobytes())


def convert_to_mask(ids: Collection[int]) -> int:
    return int.from_bytes(pack_ids(ids).bitmap, "little")


def convert_from_mask(mask: int) -> IdSet:
    return IdSet(mask.to_bytes(-(-mask.bit_length() // 8), "little"))
