"""The latest saved rounds of the log. They are read only when a status is requested, and survive a change of leader."""

import asyncio
import statistics
from collections import deque
from collections.abc import Collection

import msgspec
import numpy as np

from padsum.coordinator.log_reader import LogReader
from padsum.protocol.log import Entry, JobChanged, RoundSaved

WINDOW_ROUND_COUNT = 40
MAX_SCANNED_ENTRY_COUNT = 1024
READ_BATCH_COUNT = 16
# With an eighth of the hospitals absent at random, this is over five standard deviations below the median.
MIN_SHARE_OF_MEDIAN = 0.6
MIN_JUDGED_ROUND_COUNT = 20


class RecentRounds:
    def __init__(self, log: LogReader) -> None:
        # The time of the last applied round, or of the job's start if that is later.
        self.model_wall_time: float | None = None
        self._version_index = 0
        self._job_round_count: int | None = None
        self._log = log
        self._rounds: deque[RoundSaved] = deque(maxlen=WINDOW_ROUND_COUNT)
        self._last_entry: Entry | None = None
        self._lock = asyncio.Lock()

    async def read_new_entries(self) -> None:
        async with self._lock:
            entries = await self._read_entries_backwards()
            if entries and (self._last_entry is None or entries[-1].previous_hash != self._last_entry.entry_hash):
                self._rounds.clear()
                self._version_index = 0
            for entry in reversed(entries):
                self._last_entry, body = entry, entry.body
                if isinstance(body, RoundSaved):
                    self._rounds.append(body)
                self.observe_version(entry)

    def observe_version(self, entry: Entry) -> None:
        """Update `model_wall_time`. The leader passes its last version, which its own disk may still lack."""
        body = entry.body
        if entry.index <= self._version_index:
            return
        if isinstance(body, JobChanged) and body.is_new_job:
            self._job_round_count = 0
        elif isinstance(body, RoundSaved) and body.job_round_count != self._job_round_count:
            self._job_round_count = None if body.job_round_count is msgspec.UNSET else body.job_round_count
        else:
            return
        self.model_wall_time, self._version_index = entry.wall_time, entry.index

    def find_rarely_included(self, hospital_ids: Collection[int]) -> dict[int, tuple[int, int]]:
        """Return (rounds with it, rounds) for each hospital that is in far fewer rounds than the median one.

        A hospital's longest absence is not held against it, because that is an outage or the time before it joined.
        """
        if len(self._rounds) < MIN_JUDGED_ROUND_COUNT or not hospital_ids:
            return {}
        ids = np.array(sorted(hospital_ids))
        included_counts, absence_lengths, longest_absences = np.zeros((3, len(ids)), int)
        for item in self._rounds:
            is_included = np.isin(ids, tuple(item.participant_ids))
            included_counts += is_included
            absence_lengths = np.where(is_included, 0, absence_lengths + 1)
            longest_absences = np.maximum(longest_absences, absence_lengths)
        judged_counts = len(self._rounds) - longest_absences
        min_share = MIN_SHARE_OF_MEDIAN * statistics.median(included_counts.tolist()) / len(self._rounds)
        is_rare = (judged_counts >= MIN_JUDGED_ROUND_COUNT) & (included_counts < min_share * judged_counts)
        return {int(ids[index]): (int(included_counts[index]), len(self._rounds)) for index in np.flatnonzero(is_rare)}

    async def _read_entries_backwards(self) -> list[Entry]:
        """Return the entries after `_last_entry`, the latest first, but no more than fill the window."""
        entries: list[Entry] = []
        end_index = self._log.state.index + 1
        known_index = self._last_entry.index if self._last_entry and self._last_entry.index < end_index else 0
        min_index, saved_count = max(known_index + 1, end_index - MAX_SCANNED_ENTRY_COUNT), 0
        while end_index > min_index and saved_count < WINDOW_ROUND_COUNT:
            first_index = max(end_index - READ_BATCH_COUNT, min_index)
            batch = await self._log.read_entries(first_index, end_index - first_index)
            saved_count += sum(isinstance(entry.body, RoundSaved) for entry in batch)
            entries += reversed(batch)
            end_index = first_index
        return entries
