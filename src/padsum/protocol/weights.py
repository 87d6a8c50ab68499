"""The plan's limit on the weight of an update. Each participant has from half of it to all of it, or declines.

A hospital that has spent much of its privacy budget scales its update down. Without the limit, coordinators could drain
the others' budgets and list them with one hospital at full weight, whose update the sum would then be.
See journal/decisions/weight-limit.md.
"""

from collections.abc import Mapping
from typing import Final

PROBE_LIMIT: Final = 0.0  # Healthy hospitals send only noise, and the sum is not applied.
# Below the rounding error of any sum. No hospital declines it, so a job ends even if all budgets are spent.
NEGLIGIBLE_LIMIT: Final = 1e-3
_MIN_SHARE: Final = 0.5
# A reported weight may be a few rounds old.
_MIN_REPORTED_SHARE: Final = 0.55
_MAX_HOLDER_ONLY_SHARE: Final = 0.1


def can_afford_limit(weight: float, weight_limit: float) -> bool:
    return weight_limit <= NEGLIGIBLE_LIMIT or weight >= _MIN_SHARE * weight_limit


def is_weight_low(weight: float) -> bool:
    return weight < _MIN_REPORTED_SHARE


def estimate_weight(weight_limit: float) -> float:
    """Return the weight of the hospitals for which `choose_weight_limit` has chosen `weight_limit`."""
    return weight_limit * _MIN_REPORTED_SHARE if weight_limit < 1 else 1.0


def choose_weight_limit(
    low_weights: Mapping[int, float], hospital_count: int, min_count: int
) -> tuple[float, set[int]]:
    """Return the highest limit that nine in ten of `hospital_count` hospitals can afford, and the IDs of the others.

    `low_weights` are by hospital ID. Those of 0 are not counted. At least `min_count` hospitals remain.
    """
    weights = sorted(filter(is_weight_low, low_weights.values()))
    zero_count = weights.count(0.0)
    max_holder_only_count = zero_count + int(_MAX_HOLDER_ONLY_SHARE * (hospital_count - zero_count))
    index = max(min(max_holder_only_count, hospital_count - min_count), 0)
    min_weight = weights[index] if index < len(weights) else _MIN_REPORTED_SHARE
    if (limit := min_weight / _MIN_REPORTED_SHARE) <= NEGLIGIBLE_LIMIT:
        return NEGLIGIBLE_LIMIT, set()
    return limit, {hospital_id for hospital_id, weight in low_weights.items() if weight < min_weight}
