"""Searches in the round log, at a replica or in a backup."""

from collections.abc import AsyncIterator, Callable
from typing import Protocol

from padsum.protocol.log import Entry, RoundSaved

ENTRY_BATCH_COUNT = 256
_PROBE_BATCH_COUNT = 8


class LogExtent(Protocol):
    @property
    def index(self) -> int: ...

    @property
    def pruned_index(self) -> int: ...


class LogReader(Protocol):
    """The committed entries up to `state.index`, and the blobs of those from `state.pruned_index` on."""

    @property
    def state(self) -> LogExtent: ...

    async def read_entries(self, first_index: int, count: int) -> list[Entry]: ...

    async def read_blob(self, digest: bytes) -> bytes: ...


async def iterate_entries(
    log: LogReader, first_index: int, last_index: int, batch_count: int = ENTRY_BATCH_COUNT
) -> AsyncIterator[Entry]:
    """`batch_count` is the size of the first read."""
    while first_index <= last_index:
        for entry in await log.read_entries(first_index, min(batch_count, last_index + 1 - first_index)):
            yield entry
        first_index, batch_count = first_index + batch_count, ENTRY_BATCH_COUNT


async def iterate_entries_backwards(log: LogReader, first_index: int, last_index: int) -> AsyncIterator[Entry]:
    for end_index in range(last_index + 1, first_index, -ENTRY_BATCH_COUNT):
        start_index = max(end_index - ENTRY_BATCH_COUNT, first_index)
        for entry in reversed(await log.read_entries(start_index, end_index - start_index)):
            yield entry


async def bisect_saved_rounds(
    log: LogReader, is_reached: Callable[[Entry, RoundSaved], bool]
) -> tuple[Entry, RoundSaved] | None:
    """Return the first saved round for which `is_reached` is true. It must be true for all later ones too."""
    low_index, high_index, found = 1, log.state.index, None
    while low_index <= high_index:
        middle_index, probe = (low_index + high_index) // 2, None
        async for entry in iterate_entries(log, middle_index, high_index, _PROBE_BATCH_COUNT):
            if isinstance(entry.body, RoundSaved):
                probe = entry, entry.body
                break
        if probe is None or is_reached(*probe):
            found, high_index = probe or found, middle_index - 1
        else:
            low_index = probe[0].index + 1
    return found
