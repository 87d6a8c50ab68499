"""How far a round overlaps its successor (journal/decisions/quorum-scheduler.md)."""

from collections import deque
from statistics import median

from padsum.scheduling.availability import SAMPLE_COUNT
from padsum.scheduling.decisions import Overlap
from padsum.scheduling.settings import RoundSettings

# Rounds share their failures only if that shortens the cycle by this factor.
MIN_GAIN_FACTOR = 1.1
MAX_QUIET_FAILURE_RATE = 0.05


class OverlapRule:
    """Takes the least overlap with which rounds keep up with the key and the pacing."""

    def __init__(self, settings: RoundSettings) -> None:
        # From a round's opening until its uploads end, until no later failure can affect it, and until its result.
        self.collections_s: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self.confirmations_s: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self.durations_s: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self.settings = settings

    @property
    def collection_s(self) -> float:
        return median(self.collections_s or [0.0])

    @property
    def confirmation_s(self) -> float:
        return median(self.confirmations_s or [0.0])

    def choose_overlap(
        self, period_s: float, training_s: float, slow_upload_s: float, failure_rate: float, cycle_s: float = 0.0
    ) -> Overlap:
        """`period_s` is what the key allows.

        `slow_upload_s` is the longest upload that some rounds await although it takes much longer than the others.
        `cycle_s` is the measured time between two openings, or 0 if recent rounds have waited for key or an interval.
        """
        if self.settings.max_active_rounds == 1:
            return Overlap.NONE
        if not self.durations_s:
            return Overlap.NONE if self.settings.interval_s else Overlap.TRAINING
        period_s = max(period_s, self.settings.interval_s)
        # Rounds that share their failures need that many more spares, and so more key.
        shared_period_s = period_s * (1 + failure_rate)
        if MIN_GAIN_FACTOR * shared_period_s < slow_upload_s:
            return Overlap.UPLOADS
        if MIN_GAIN_FACTOR * max(shared_period_s, self.collection_s) < self.confirmation_s:
            return Overlap.UNMASKING
        # A cycle also has the hospitals' replies to a round. Many failures add waits that no overlap shortens.
        min_cycle_s = max(shared_period_s, self.collection_s + training_s)
        if failure_rate < MAX_QUIET_FAILURE_RATE and MIN_GAIN_FACTOR * min_cycle_s < cycle_s:
            return Overlap.UNMASKING
        return Overlap.TRAINING if median(self.durations_s) + training_s > period_s else Overlap.NONE
