"""The statistics under `bounds_hospital_statistics`: any change of a hospital's records moves them by at most 1.

An evaluation is one vote per hospital. A final round has two values per label: "no AUC", an AUC of 0.5 and one of 1 are
the corners of a triangle with sides of 1. See journal/decisions/opaque-plugins.md.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.learning.evaluation import MAX_STANDARD_ERROR, MIN_WEIGHT_DEVIATIONS, compute_exact_auc
from padsum.learning.job import JobSpec
from padsum.protocol.costs import Split

VOTE_SIZE: Final = 0.5
ROW_LENGTH: Final = 2
_HEIGHT: Final = math.sqrt(3) / 2
_MIN_DEVIATIONS: Final = max(MIN_WEIGHT_DEVIATIONS, _HEIGHT / 2 / MAX_STANDARD_ERROR)
_NORMAL_QUANTILE: Final = 1.96
_BUDGET_SHARES: Final[dict[Split, float]] = {"train": 1 / 2, "validation": 1 / 6, "test": 1 / 3}
TEST_WEIGHT: Final = math.sqrt(_BUDGET_SHARES["test"])


def get_split_weight(job: JobSpec, split: Split) -> float:
    """Return the factor on an upload that keeps the cost of all splits together within the highest charged one."""
    has_several_splits = job.bounds_hospital_statistics and job.kind == "training"
    return math.sqrt(_BUDGET_SHARES[split]) if has_several_splits else 1.0


def build_auc_values(scores: NDArray[np.floating], labels: NDArray[np.int8]) -> NDArray[np.float64]:
    """Return a hospital's vector. An AUC below 0.5 counts as 0.5, which halves the noise of the result."""
    aucs = compute_exact_auc(scores, labels)
    rows = [(0.0, 0.0) if auc is None else (_HEIGHT, 2 * max(auc, 0.5) - 1.5) for auc in aucs]
    return np.ravel(rows) / math.sqrt(len(rows))


def estimate_aucs(
    values: NDArray[np.floating], deviation: float, participant_count: int, weight: float = TEST_WEIGHT
) -> list[tuple[float, float, float] | None]:
    """Return each label's mean of the hospitals' AUCs, with Fieller's 95% interval for the noise.

    `deviation` is that of each of the summed `values`. The result for a label is None if it is mostly noise.
    """
    rows = values.reshape(-1, ROW_LENGTH).tolist()
    # Otherwise a sufficient height is noise, and would give a narrow interval around a wrong value.
    is_measurable = deviation < compute_max_deviation(participant_count, len(rows)) * weight
    return [
        _estimate_auc(height, offset, deviation) if is_measurable and height > deviation * _MIN_DEVIATIONS else None
        for height, offset in rows
    ]


def estimate_hospital_counts(
    values: NDArray[np.floating], deviation: float, weight: float
) -> list[tuple[float, float]]:
    """Return, per label, how many hospitals of `weight` have added an AUC, and the deviation of that number."""
    heights = values[::ROW_LENGTH].tolist()
    unit = weight * _HEIGHT / math.sqrt(len(heights))
    return [(height / unit, deviation / unit) for height in heights]


def compute_max_deviation(participant_count: int, label_count: int) -> float:
    """Return the noise from which a final round at full weight has no result, even if all hospitals have an AUC."""
    return participant_count * _HEIGHT / math.sqrt(label_count) / _MIN_DEVIATIONS


def _estimate_auc(height: float, offset: float, deviation: float) -> tuple[float, float, float]:
    margin = _NORMAL_QUANTILE * deviation
    denominator = height * height - margin * margin
    radius = margin * math.sqrt(denominator + offset * offset)
    ratios = offset / height, (height * offset - radius) / denominator, (height * offset + radius) / denominator
    value, low, high = (min(max(0.75 + _HEIGHT * ratio / 2, 0.5), 1.0) for ratio in ratios)
    return value, low, high
