"""Conversion between (epsilon, delta) and the additive cost of Gaussian releases.

A release with noise multiplier z costs 1 / z**2. Releases with a total cost c, even adaptively chosen ones, are
as private as one release with noise multiplier c**-0.5. dp-accounting calibrates jobs and reports epsilon. It loads
SciPy (80 MB), so it is imported on first use, and hospitals use `compute_cost_limit` instead.
"""

import math
from functools import lru_cache

from padsum.learning.job import PrivacySettings
from padsum.learning.progress import SPLITS, JobProgress

_CALIBRATION_MARGIN = 1e-6  # Exceeds the tolerance of both root finders, so that a hospital accepts the whole budget.
_BISECTION_STEP_COUNT = 60


@lru_cache(maxsize=16)
def calibrate_budget(privacy: PrivacySettings) -> float:
    """Return the total cost that a job with the settings `privacy` may spend."""
    from dp_accounting import get_sigma_gaussian  # type: ignore[import-untyped]

    return (1 - _CALIBRATION_MARGIN) / float(get_sigma_gaussian(privacy.epsilon, privacy.delta)) ** 2


def compute_epsilon(cost: float, delta: float) -> float:
    """Return the epsilon of releases with a total `cost`."""
    from dp_accounting import get_epsilon_gaussian

    return float(get_epsilon_gaussian(cost**-0.5, delta)) if cost > 0 else 0.0


def compute_spent_epsilon(progress: JobProgress, closed_round_count: int = 0) -> float:
    """Return the job's record-level epsilon so far, which is infinite without privacy.

    `closed_round_count` is the log's count for the job, which may include rounds closed after this version.
    """
    if not progress.job.privacy.enabled:
        return math.inf
    cost = max(progress.get_spent_cost(split, closed_round_count) for split in SPLITS)
    return compute_epsilon(min(cost, progress.budget), progress.job.privacy.delta)


@lru_cache(maxsize=16)
def compute_cost_limit(epsilon: float, delta: float) -> float:
    """Return the largest total cost within (`epsilon`, `delta`), from the Gaussian mechanism's privacy profile."""
    low, high = 0.0, math.sqrt(2 * epsilon) + 1
    for _ in range(_BISECTION_STEP_COUNT):
        shift = (low + high) / 2
        tails = [math.erfc((epsilon / shift + sign * shift / 2) / math.sqrt(2)) / 2 for sign in (-1, 1)]
        if tails[0] - math.exp(epsilon) * tails[1] <= delta:
            low = shift
        else:
            high = shift
    return low**2
