"""Whether a paced job gets a round in each interval, and what delays it. See journal/decisions/late-jobs.md."""

import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Final

from padsum.scheduling.intervals import IntervalGrid

# A job is on schedule while this many rounds in a row take at most `MAX_PERIOD_FACTOR` intervals on average. The
# excess is what a round may wait for more hospitals.
ON_SCHEDULE_ROUND_COUNT: Final = 3
MAX_PERIOD_FACTOR: Final = 1.1


@dataclass(frozen=True)
class Lateness:
    """In the `duration_s` since the job was last on schedule, it has saved `saved_count` of `due_count` rounds."""

    duration_s: float
    due_count: int
    saved_count: int
    reason: str


class LatenessMonitor:
    """A job is late while more intervals have ended than rounds were saved, since it was last on schedule."""

    def __init__(self, grid: IntervalGrid) -> None:
        self._grid, self._interval_s = grid, grid.interval_s
        # The start of the first interval that this monitor has seen, how many have had a round, and the last one's end.
        self._started_at, self._served_count, self._served_until = math.inf, 0, -math.inf
        # The start of the first counted interval, or infinity while no round is due.
        self._counted_since = math.inf
        self._saved_count = 0
        self._saved_times: deque[float] = deque(maxlen=ON_SCHEDULE_ROUND_COUNT + 1)
        # By cause: the time that the job has recently spent on it, and its latest description.
        self._durations_s: dict[str, float] = {}
        self._reasons: dict[str, str] = {}
        self._cause, self._observed_at = "", 0.0
        # Whether earlier leaders' rounds may still decide the lateness, and `replay_rounds` has not supplied them.
        self.lacks_rounds = False

    def start_intervals(self, started_at: float) -> None:
        """The job runs. This has no effect on an unpaced job, or if its intervals are already counted."""
        if self._interval_s and math.isinf(self._counted_since):
            self._counted_since = self._started_at = self._served_until = self._grid.get_start(started_at)
            self._saved_times.append(started_at)

    def replay_rounds(self, started_at: float, saved_times: Sequence[float]) -> None:
        """Count from `started_at` instead, since which earlier leaders have saved rounds at `saved_times`."""
        replayed = LatenessMonitor(self._grid)
        replayed.start_intervals(started_at)
        for saved_at in (*saved_times, *list(self._saved_times)[1:]):
            replayed.record_saved_round(saved_at)
        self._counted_since, self._saved_count = replayed._counted_since, replayed._saved_count
        self._saved_times, self.lacks_rounds = replayed._saved_times, False

    def record_delay(self, cause: str, reason: str, now: float) -> None:
        """From `now` on, the job waits for `cause`. An empty one means that no round is due."""
        if self._cause:
            self._durations_s[self._cause] += now - self._observed_at
        self._cause, self._observed_at = cause, now
        if cause:
            self._durations_s.setdefault(cause, 0.0)
            self._reasons[cause] = reason

    def record_saved_round(self, now: float) -> None:
        if math.isinf(self._counted_since):
            return
        if self._grid.get_end(now) > self._served_until:
            self._served_count, self._served_until = self._served_count + 1, self._grid.get_end(now)
        times = self._saved_times
        self.lacks_rounds &= len(times) <= ON_SCHEDULE_ROUND_COUNT
        times.append(now)
        self._saved_count += 1
        if now - times[0] <= (len(times) - 1) * MAX_PERIOD_FACTOR * self._interval_s:
            self._counted_since, self._saved_count = self._served_until, 0
        decay = 1 - 1 / ON_SCHEDULE_ROUND_COUNT if self._saved_count else 0.0
        self._durations_s = {cause: decay * duration_s for cause, duration_s in self._durations_s.items()}

    def count_intervals(self, now: float) -> tuple[int, int]:
        """Return how many intervals have had a saved round, and how many have ended or had one."""
        if now < self._started_at:
            return 0, 0
        counted_s = max(self._grid.get_start(now), self._served_until) - self._started_at
        return self._served_count, round(counted_s / self._interval_s)

    def find_lateness(self, now: float) -> Lateness | None:
        if now < self._counted_since + (self._saved_count + 1) * self._interval_s:
            return None
        duration_s, durations_s = now - self._counted_since, dict(self._durations_s)
        if self._cause:
            durations_s[self._cause] += now - self._observed_at
        cause = max(durations_s, key=durations_s.__getitem__, default="")
        return Lateness(duration_s, int(duration_s / self._interval_s), self._saved_count, self._reasons.get(cause, ""))
