"""Conversion between (epsilon, delta) and the additive cost of Gaussian releases.

A release with noise multiplier z costs 1 / z**2. Releases with a total cost c, even adaptively chosen ones, are
as private as one release with noise multiplier c**-0.5.
"""

import math
from collections.abc import Callable
from functools import lru_cache

from padsum.learning.job import MAX_EPSILON, PrivacySettings
from padsum.learning.progress import COST_TOLERANCE, JobProgress
from padsum.learning.settings import LearningSettings

# Both cover the terms that rounding adds to epsilon and delta (docs/privacy-proofs.md), and COST_TOLERANCE.
_EPSILON_MARGIN = 1e-4
_RELATIVE_MARGIN = 1e-4
_BISECTION_STEP_COUNT = 60


def calibrate_budget(privacy: PrivacySettings) -> float:
    """Return the total cost that a job with the settings `privacy` may spend, which is 0 without privacy."""
    if not privacy.enabled:
        return 0.0
    limit = compute_cost_limit(privacy.epsilon - _EPSILON_MARGIN, privacy.delta * (1 - _RELATIVE_MARGIN))
    return limit * (1 - 2 * COST_TOLERANCE)


def compute_lifetime_limit(settings: LearningSettings) -> float:
    """Return the cost that a hospital allows for all jobs together."""
    privacy = settings.privacy
    return compute_cost_limit(settings.lifetime_epsilon, privacy.delta) if privacy.enabled else math.inf


def describe_lifetime_shortage(progress: JobProgress, remaining_cost: float) -> str | None:
    """Return a message if the job's budget exceeds `remaining_cost`, which is left of a lifetime budget."""
    if progress.budget <= max(remaining_cost, 0.0):
        return None
    privacy = progress.job.privacy
    epsilon = math.floor(compute_epsilon(remaining_cost, privacy.delta) * 100) / 100
    return (
        f"job.privacy.epsilon={privacy.epsilon:g} exceeds what earlier jobs have left of learning.lifetime_epsilon, "
        f"which covers one job of epsilon={epsilon:g}; new patients renew it if imports have --stable-patient-ids"
    )


def compute_epsilon(cost: float, delta: float) -> float:
    """Return the epsilon of releases with a total `cost`. No job's budget exceeds MAX_EPSILON."""
    if cost <= 0:
        return 0.0
    return _find_boundary(lambda epsilon: _compute_delta(epsilon, math.sqrt(cost)) > delta, MAX_EPSILON)


def compute_spent_epsilon(progress: JobProgress) -> float:
    """Return the patient-level epsilon of the rounds up to this version, which is infinite without privacy."""
    return (
        compute_epsilon(progress.spent_cost, progress.job.privacy.delta) if progress.job.privacy.enabled else math.inf
    )


@lru_cache(maxsize=1024)
def compute_cost_limit(epsilon: float, delta: float) -> float:
    """Return the largest total cost within (`epsilon`, `delta`), from the Gaussian mechanism's privacy profile."""
    return _find_boundary(lambda shift: _compute_delta(epsilon, shift) <= delta, math.sqrt(2 * epsilon) + 1) ** 2


def _compute_delta(epsilon: float, shift: float) -> float:
    """Return the privacy profile of two unit Gaussians whose means differ by `shift`."""
    tails = [math.erfc((epsilon / shift + sign * shift / 2) / math.sqrt(2)) / 2 for sign in (-1, 1)]
    return tails[0] - math.exp(epsilon) * tails[1]


def _find_boundary(is_below: Callable[[float], bool], high: float) -> float:
    """Return the largest value from 0 to `high` for which `is_below` holds."""
    low = 0.0
    for _ in range(_BISECTION_STEP_COUNT):
        middle = (low + high) / 2
        low, high = (middle, high) if is_below(middle) else (low, middle)
    return low
