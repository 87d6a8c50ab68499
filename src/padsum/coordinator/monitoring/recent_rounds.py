"""The latest saved rounds of the log. They are read only when a status is requested, and survive a change of leader."""

import asyncio
import statistics
from collections import Counter, deque
from collections.abc import Collection
from dataclasses import dataclass, field

import msgspec
import numpy as np

from padsum.coordinator.log_reader import LogReader
from padsum.protocol.log import Entry, JobChanged, RoundSaved
from padsum.protocol.messages import MAX_JOB_COUNT

WINDOW_ROUND_COUNT = 40
MAX_SCANNED_ENTRY_COUNT = 1024
READ_BATCH_COUNT = 16
# With an eighth of the hospitals absent at random, this is over five standard deviations below the median.
MIN_SHARE_OF_MEDIAN = 0.6
MIN_JUDGED_ROUND_COUNT = 20


@dataclass
class _JobWindow:
    rounds: deque[RoundSaved] = field(default_factory=lambda: deque(maxlen=WINDOW_ROUND_COUNT))
    model_wall_time: float | None = None
    version_index: int = 0
    round_count: int | None = None


class RecentRounds:
    def __init__(self, log: LogReader) -> None:
        self._log = log
        # By job ID, the least recently used first.
        self._windows: dict[str, _JobWindow] = {}
        self._last_entry: Entry | None = None
        self._lock = asyncio.Lock()

    async def read_new_entries(self) -> None:
        async with self._lock:
            entries = await self._read_entries_backwards()
            if entries and (self._last_entry is None or entries[-1].previous_hash != self._last_entry.entry_hash):
                for window in self._windows.values():
                    window.rounds.clear()
                    window.version_index = 0
            for entry in reversed(entries):
                self._last_entry, body = entry, entry.body
                if isinstance(body, RoundSaved):
                    self._use_window(body.job_id).rounds.append(body)
                self.observe_version(entry)

    def get_model_time(self, job_id: str) -> float | None:
        """Return the time of the job's last applied round, or of its start if that is later."""
        return self._use_window(job_id).model_wall_time

    def observe_version(self, entry: Entry) -> None:
        """The leader passes each job's last version, which its own disk may still lack."""
        if not isinstance(body := entry.body, JobChanged | RoundSaved):
            return
        if entry.index <= (window := self._use_window(body.job_id)).version_index:
            return
        if isinstance(body, JobChanged) and body.is_new_job:
            window.round_count = 0
        elif isinstance(body, RoundSaved) and body.job_round_count != window.round_count:
            window.round_count = None if body.job_round_count is msgspec.UNSET else body.job_round_count
        else:
            return
        window.model_wall_time, window.version_index = entry.wall_time, entry.index

    def find_rarely_included(self, job_id: str, hospital_ids: Collection[int]) -> dict[int, tuple[int, int]]:
        """Return (rounds with it, rounds) for each hospital that is in far fewer rounds than the median one.

        A hospital's longest absence is not held against it, because that is an outage or the time before it joined.
        """
        rounds = self._use_window(job_id).rounds
        if len(rounds) < MIN_JUDGED_ROUND_COUNT or not hospital_ids:
            return {}
        ids = sorted(hospital_ids)
        included_counts, absence_lengths, longest_absences = np.zeros((3, len(ids)), int)
        for item in rounds:
            is_included = np.fromiter(map(set(item.participant_ids).__contains__, ids), bool, len(ids))
            included_counts += is_included
            absence_lengths = np.where(is_included, 0, absence_lengths + 1)
            longest_absences = np.maximum(longest_absences, absence_lengths)
        judged_counts = len(rounds) - longest_absences
        min_share = MIN_SHARE_OF_MEDIAN * statistics.median(included_counts.tolist()) / len(rounds)
        is_rare = (judged_counts >= MIN_JUDGED_ROUND_COUNT) & (included_counts < min_share * judged_counts)
        return {ids[index]: (int(included_counts[index]), len(rounds)) for index in np.flatnonzero(is_rare)}

    def _use_window(self, job_id: str) -> _JobWindow:
        window = self._windows[job_id] = self._windows.pop(job_id, _JobWindow())
        if len(self._windows) > MAX_JOB_COUNT:
            del self._windows[next(iter(self._windows))]
        return window

    async def _read_entries_backwards(self) -> list[Entry]:
        """Return the entries after `_last_entry`, the latest first, but no more than fill their jobs' windows."""
        entries: list[Entry] = []
        end_index = self._log.state.index + 1
        known_index = self._last_entry.index if self._last_entry and self._last_entry.index < end_index else 0
        min_index, saved_counts = max(known_index + 1, end_index - MAX_SCANNED_ENTRY_COUNT), Counter[str]()
        while end_index > min_index and min(saved_counts.values(), default=0) < WINDOW_ROUND_COUNT:
            first_index = max(end_index - READ_BATCH_COUNT, min_index)
            batch = await self._log.read_entries(first_index, end_index - first_index)
            saved_counts.update(entry.body.job_id for entry in batch if isinstance(entry.body, RoundSaved))
            entries += reversed(batch)
            end_index = first_index
        return entries
