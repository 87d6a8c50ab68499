"""The statistic rounds of formats 1 and 2, which had a cumulative histogram and counts per label and class."""

import math
from collections.abc import Sequence
from itertools import pairwise
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.legacy.model.evaluation import LabelResult
from padsum.legacy.model.job import JobSpec
from padsum.legacy.model.progress import JobProgress, RoundKind

# An evaluation's row has +-1 per threshold (is the score below it?), then the count.
_ROW_LENGTH: Final = 32
_COUNT_WEIGHT: Final = math.sqrt(1 / 3)
_THRESHOLD_WEIGHT: Final = math.sqrt(2 / 3 / (_ROW_LENGTH - 1))
_MIN_COUNT_DEVIATIONS: Final = 4
# A final round's row ends with the counts under the class's weight, under its square, and under a shared weight.
FINAL_COLUMN_WEIGHTS: Final = np.sqrt([0.5 / 61] * 61 + [0.25, 0.1, 0.15])


def get_max_weight(job: JobSpec, kind: RoundKind) -> float:
    return job.max_hospital_weight * (0.25 if kind == "evaluation" else 1)


def get_norm_bound(job: JobSpec, kind: RoundKind) -> float:
    """Return the largest norm of an honest hospital's values in an evaluation, calibration or test round."""
    level, label_count = job.hospital_level, len(job.labels)
    if kind == "evaluation":
        return {"off": get_max_weight(job, kind), "vector": 1.0, "label": 8.0 * math.sqrt(2 * label_count)}[level]
    label_weight = (25.0 if kind == "test" else 10.0) * math.sqrt(label_count)
    class_weights = {"off": get_max_weight(job, "evaluation"), "vector": math.sqrt(0.5), "label": label_weight}
    return math.sqrt(2) * class_weights[level]


def get_layout(progress: JobProgress) -> tuple[int, float]:
    """Return the fields of the next round's StatisticLayout."""
    label_count = len(progress.job.labels)
    if progress.kind == "evaluation":
        return 2 * label_count * _ROW_LENGTH + progress.has_votes, _COUNT_WEIGHT / math.sqrt(label_count)
    return 2 * label_count * len(FINAL_COLUMN_WEIGHTS), 0.5 / math.sqrt(2 * label_count)


def compute_label_results(histograms: NDArray[np.float64], noise_deviation: float) -> tuple[LabelResult, ...]:
    """Return a result per label. `noise_deviation` is the standard deviation of each value of `histograms`."""
    rows = histograms.reshape(-1, 2, _ROW_LENGTH)
    scale = math.sqrt(len(rows))
    return tuple(_compute_label_result(row[0], row[1], noise_deviation * scale) for row in (rows * scale).tolist())


def _compute_label_result(negative_row: list[float], positive_row: list[float], deviation: float) -> LabelResult:
    negative_count, positive_count = negative_row[-1] / _COUNT_WEIGHT, positive_row[-1] / _COUNT_WEIGHT
    count_deviation = deviation / _COUNT_WEIGHT
    if min(negative_count, positive_count) < max(_MIN_COUNT_DEVIATIONS * count_deviation, 0.5):
        return LabelResult(None, 0.0, positive_count, negative_count)
    negative_curve, positive_curve = _build_curve(negative_row), _build_curve(positive_row)
    # The noisy curves need not be monotone. Making them so would bias the area, so only the result is clamped.
    area = math.fsum(
        (positive[1] - positive[0]) * (negative[0] + negative[1]) / 2
        for positive, negative in zip(pairwise(positive_curve), pairwise(negative_curve), strict=True)
    )
    auc = min(max(area, 0.0), 1.0)
    variance = 0.0
    for count, other_curve in ((negative_count, positive_curve), (positive_count, negative_curve)):
        curve_error = deviation / _THRESHOLD_WEIGHT / (2 * count)
        count_error = (auc - 0.5) * count_deviation / count
        variance += curve_error * curve_error * _sum_squared_slopes(other_curve) + count_error * count_error
    return LabelResult(auc, math.sqrt(variance), positive_count, negative_count)


def _build_curve(row: Sequence[float]) -> list[float]:
    """Return the share of the class below each threshold, between the end points 0 and 1."""
    count = row[-1] / _COUNT_WEIGHT
    return [0.0, *((value / _THRESHOLD_WEIGHT / count + 1) / 2 for value in row[:-1]), 1.0]


def _sum_squared_slopes(curve: Sequence[float]) -> float:
    return math.fsum((after - before) * (after - before) / 4 for before, after in zip(curve, curve[2:], strict=False))
