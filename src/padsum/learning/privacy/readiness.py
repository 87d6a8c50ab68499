"""When a hospital reports that its update is ready. The true duration would reveal its number of images."""

import math
import secrets
import statistics
from collections import defaultdict, deque
from typing import Final

from padsum.learning.progress import RoundKind

# The built-in head takes this long for about 5,000 images, so that smaller hospitals all look alike.
MIN_DURATION_S: Final = 0.1
_MARGIN_RANGE: Final = (1.1, 1.4)
_HISTORY_LENGTH: Final = 15


def round_duration(duration_s: float) -> float:
    """Round up to MIN_DURATION_S times a power of sqrt(2). With the margin, no duration is more than doubled."""
    return MIN_DURATION_S * math.exp2(math.ceil(2 * math.log2(max(duration_s / MIN_DURATION_S, 1))) / 2)


def draw_margin() -> float:
    return secrets.SystemRandom().uniform(*_MARGIN_RANGE)


class ReadinessSchedule:
    """Keeps the reported duration on one point of the grid, although the true one varies from round to round.

    Without a margin, the share of the rounds just above a grid point would measure the size finely. The margin is
    secret, so that a step of the reported duration marks no particular size. See journal/decisions/training-time.md.
    """

    def __init__(self, min_duration_s: float = 0.0, margin: float | None = None) -> None:
        self._min_duration_s = min_duration_s
        self._margin = margin or draw_margin()
        self._durations_s: dict[RoundKind, deque[float]] = defaultdict(lambda: deque(maxlen=_HISTORY_LENGTH))

    def choose_duration(self, kind: RoundKind, duration_s: float) -> float:
        """Record a computation that took `duration_s`, and return the time from its start to its release."""
        durations_s = self._durations_s[kind]
        durations_s.append(duration_s)
        usual_s = round_duration(max(self._margin * statistics.median_low(durations_s), self._min_duration_s))
        return usual_s * max(math.ceil(duration_s / usual_s), 1)
