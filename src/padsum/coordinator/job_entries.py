"""Where one job's entries lie in the round log, so that no reader has to scan those of other jobs."""

import struct
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from enum import IntEnum
from operator import attrgetter
from typing import NamedTuple

import msgspec

_ROW = struct.Struct("<QQB")


class EntryKind(IntEnum):
    """Kinds from SAVED on are model versions, and those from SAVED_CHECKPOINT on have that model as a blob."""

    OTHER = 0
    SAVED = 1
    SAVED_CHECKPOINT = 2
    CHANGED = 3
    # A change that names a job of an earlier release. It belongs to another series than that job's rounds.
    UPGRADED = 4


class EntryRow(NamedTuple):
    """`round_id` is the job's last saved round up to this entry, or 0. It never falls."""

    entry_index: int
    round_id: int
    kind: int


class JobEntries(msgspec.Struct):
    """Packed rows, in the order of the log."""

    data: bytearray = msgspec.field(default_factory=bytearray)

    def __len__(self) -> int:
        return len(self.data) // _ROW.size

    def __getitem__(self, row_index: int) -> EntryRow:
        return EntryRow(*_ROW.unpack_from(self.data, row_index * _ROW.size))

    def append(self, row: EntryRow) -> None:
        self.data += _ROW.pack(*row)

    def find_saved_index(self, round_id: int) -> int | None:
        """Return the index of the RoundSaved entry of `round_id`, if that is a round of this job."""
        if not (self and 0 < round_id <= self[-1].round_id):
            return None
        row = self[bisect_left(self, round_id, key=attrgetter("round_id"))]
        return row.entry_index if row.round_id == round_id else None

    def find_last_index(self, round_id: int) -> int:
        """Return the index of the last entry before the job's first saved round above `round_id`, or 0."""
        row_count = bisect_right(self, round_id, key=attrgetter("round_id"))
        return self[row_count - 1].entry_index if row_count else 0

    def iterate_backwards(self, first_index: int, last_index: int) -> Iterator[EntryRow]:
        get_index = attrgetter("entry_index")
        start, stop = bisect_left(self, first_index, key=get_index), bisect_right(self, last_index, key=get_index)
        return map(self.__getitem__, reversed(range(start, stop)))

    def iterate_checkpoints(self, first_index: int, last_index: int) -> Iterator[EntryRow]:
        """Yield the latest first."""
        rows = self.iterate_backwards(first_index, last_index)
        return (row for row in rows if row.kind >= EntryKind.SAVED_CHECKPOINT)

    def list_version_indexes(self, first_index: int, last_index: int) -> list[int]:
        """Return the entries in that range that change the model, the oldest first."""
        rows = self.iterate_backwards(first_index, last_index)
        return [row.entry_index for row in rows if row.kind != EntryKind.OTHER][::-1]
