"""How far a round overlaps its successor (journal/quorum-scheduler.md)."""

from collections import deque
from statistics import median

from padsum.scheduling.availability import SAMPLE_COUNT
from padsum.scheduling.decisions import Overlap
from padsum.scheduling.settings import RoundSettings

# A cycle of at most this multiple of the time to the last confirmation shows that no round waits for hospitals.
MAX_LATENCY_BOUND_FACTOR = 1.2


class OverlapRule:
    """Takes the least overlap with which rounds keep up with the key and the pacing."""

    def __init__(self, settings: RoundSettings) -> None:
        # From a round's opening until no later failure can affect it, and until its result is known.
        self.confirmations_s: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self.durations_s: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._settings = settings

    @property
    def confirmation_s(self) -> float:
        return median(self.confirmations_s or [0.0])

    def choose_overlap(self, period_s: float, cycle_s: float, training_s: float, failure_rate: float) -> Overlap:
        """`period_s` is what the key allows, and `cycle_s` the measured time between two openings."""
        if self._settings.max_active_rounds == 1 or not self.durations_s:
            return Overlap.NONE
        period_s = max(period_s, self._settings.interval_s)
        # Rounds that share their failures need that many more spares, of the three quarters that are stripes.
        shared_period_s = period_s / (1 - failure_rate / 0.75)
        if max(shared_period_s, cycle_s / MAX_LATENCY_BOUND_FACTOR) < self.confirmation_s:
            return Overlap.UNMASKING
        return Overlap.TRAINING if median(self.durations_s) + training_s > period_s else Overlap.NONE
