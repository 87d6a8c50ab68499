"""Searches in the round log, at a replica or in a backup."""

import itertools
from collections.abc import AsyncIterator, Iterable, Mapping
from typing import Protocol

from padsum.errors import PadsumError
from padsum.protocol.log import Entry

ENTRY_BATCH_COUNT = 256


class LogExtent(Protocol):
    @property
    def index(self) -> int: ...

    @property
    def pruned_indexes(self) -> Mapping[str, int]: ...


class LogReader(Protocol):
    """The committed entries up to `state.index`, and each job's blobs from `state.pruned_indexes` on."""

    @property
    def state(self) -> LogExtent: ...

    async def read_entries(self, first_index: int, count: int) -> list[Entry]: ...

    async def read_blob(self, digest: bytes) -> bytes: ...


async def iterate_entries(log: LogReader, first_index: int, last_index: int) -> AsyncIterator[Entry]:
    for start_index in range(first_index, last_index + 1, ENTRY_BATCH_COUNT):
        for entry in await log.read_entries(start_index, min(ENTRY_BATCH_COUNT, last_index + 1 - start_index)):
            yield entry


async def iterate_entries_backwards(log: LogReader, first_index: int, last_index: int) -> AsyncIterator[Entry]:
    for end_index in range(last_index + 1, first_index, -ENTRY_BATCH_COUNT):
        start_index = max(end_index - ENTRY_BATCH_COUNT, first_index)
        for entry in reversed(await log.read_entries(start_index, end_index - start_index)):
            yield entry


async def iterate_indexes(log: LogReader, indexes: Iterable[int]) -> AsyncIterator[Entry]:
    """Yield the entries with these rising or falling indexes. Those that are close together share one read."""
    for _, group in itertools.groupby(indexes, lambda index: (index - 1) // ENTRY_BATCH_COUNT):
        first_index = min(selected_indexes := list(group))
        entries = await log.read_entries(first_index, max(selected_indexes) + 1 - first_index)
        by_index = {entry.index: entry for entry in entries}
        for index in selected_indexes:
            if index not in by_index:
                raise PadsumError(f"the log has no readable entry with index={index}")
            yield by_index[index]
