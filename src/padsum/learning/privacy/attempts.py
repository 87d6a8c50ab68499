"""What repeated attempts at one round may cost, and the weight that an honest leader plans for each.

All participants of a round other than a training round use the plan's weight. With weights of their own, the leader
could exhaust all hospitals but one and read that one's values from the sum (journal/public-weights.md).
"""

import math
from typing import Final

from padsum.learning.progress import FULL_WEIGHT_ATTEMPT_COUNT, JobProgress

MAX_WEIGHTED_ATTEMPT_COUNT: Final = 12  # Later plans have weight 0, which every hospital can afford.
# One centering or test sum reveals no single hospital, but the difference of two does, so repeats get little weight.
_REPEATED_COST_RATIO: Final = 0.25
_AFFORDABLE_COST_RATIO: Final = 1.001  # Each restart forfeits the margin of a reservation.


def compute_attempt_cost(progress: JobProgress, spent_cost: float, attempt_count: int) -> float:
    """Return the highest cost of a hospital's upload after `attempt_count` others on the same version."""
    if _is_single_release(progress) and spent_cost:
        return _compute_repeat_cost(progress, spent_cost, attempt_count)
    cost = progress.compute_round_cost(spent_cost)
    if progress.kind == "centering":
        return cost
    return cost * min(FULL_WEIGHT_ATTEMPT_COUNT / (attempt_count + 1), 1) ** 2


def can_afford_weight(progress: JobProgress, spent_cost: float, attempt_count: int, weight: float) -> bool:
    """A single release at `weight` < 1 counts as a repeat, since two equal halves give the most precise difference."""
    max_cost = compute_attempt_cost(progress, spent_cost, attempt_count)
    if _is_single_release(progress) and weight < 1:
        max_cost = _compute_repeat_cost(progress, spent_cost, attempt_count)
    return weight * weight * progress.max_round_cost <= max_cost * _AFFORDABLE_COST_RATIO


def plan_weight(progress: JobProgress, attempt_count: int) -> float:
    """Return the weight that a hospital can afford after every earlier round and `attempt_count` failed attempts."""
    if not has_public_weight(progress):
        return 1.0
    if attempt_count >= MAX_WEIGHTED_ATTEMPT_COUNT:
        return 0.0
    spent_cost = progress.get_spent_cost(progress.split)
    for earlier_count in range(attempt_count):
        spent_cost += compute_attempt_cost(progress, spent_cost, earlier_count)
    return math.sqrt(compute_attempt_cost(progress, spent_cost, attempt_count) / progress.max_round_cost)


def has_public_weight(progress: JobProgress) -> bool:
    return progress.job.privacy.enabled and progress.kind != "training"


def _is_single_release(progress: JobProgress) -> bool:
    return progress.kind in ("centering", "test") and progress.job.hospital_level != "off"


def _compute_repeat_cost(progress: JobProgress, spent_cost: float, attempt_count: int) -> float:
    """Return half of what is left for repeats. A `spent_cost` above their total includes an upload at full weight."""
    total_cost = _REPEATED_COST_RATIO * progress.max_round_cost
    repeated_cost = max(spent_cost - progress.max_round_cost, 0.0) if spent_cost > total_cost else spent_cost
    return min(max(total_cost - repeated_cost, 0.0) / 2, math.ldexp(total_cost, -attempt_count))
