"""The fixed grid of intervals in each of which a paced job is due once."""

import math
from dataclasses import dataclass

# A time that rounding has put just before the start of an interval belongs to that interval.
ROUNDING_TOLERANCE_S = 1e-6
# No leader opens rounds this fast, and the count of much shorter intervals would overflow.
MIN_INTERVAL_S = 1e-3


def get_effective_interval(interval_s: float) -> float:
    return max(interval_s, MIN_INTERVAL_S) if interval_s else 0.0


@dataclass(frozen=True)
class IntervalGrid:
    """An interval starts at `origin`, which may be in the future. An `interval_s` of 0 stands for an unpaced job."""

    interval_s: float
    origin: float = 0.0

    def get_end(self, time: float) -> float:
        """Return the end of the interval that contains `time`, or `time` itself for an unpaced job."""
        if not self.interval_s:
            return time
        index = math.floor((time - self.origin + ROUNDING_TOLERANCE_S) / self.interval_s)
        return self.origin + (index + 1) * self.interval_s

    def get_start(self, time: float) -> float:
        return self.get_end(time) - self.interval_s
