"""From the noisy sum of the hospitals' values to a center and a covariance, with the same bits on every machine."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import MAX_FEATURE_COUNT
from padsum.learning.feature_statistic.eigenpairs import Floats, compute_eigenpairs, sum_rows
from padsum.learning.feature_statistic.values import (
    CENTER_WEIGHT,
    COUNT_WEIGHT,
    FEATURE_WEIGHT,
    MOMENT_WEIGHT,
    get_pair_sensitivity,
    get_sketch_signs,
)

STATISTIC_NAME: Final = "statistic"  # Among a model's arrays.
MAX_DIRECTION_COUNT: Final = 128
# A divisor within this many deviations of 0 would amplify the noise.
_MIN_DIVISOR_DEVIATIONS: Final = 3
_MIN_REST_VARIANCE: Final = 0.01
_MAX_COUNT: Final = 1e8  # Within the range of a model's arrays.
_MAX_FACTOR: Final = math.isqrt(2**53 // MAX_FEATURE_COUNT)


@dataclass(frozen=True, eq=False)
class FeatureStatistic:
    """The mean of the unit features, and their within-class covariance, scaled to a mean eigenvalue of 1.

    The covariance has `variances` along the orthonormal rows of `directions`, and `rest_variance` along all others.
    Coordinators can forge every value, so no bound on a sensitivity may depend on them.
    """

    center: NDArray[np.float32]
    directions: NDArray[np.float32]
    variances: NDArray[np.float32]
    rest_variance: float
    pair_count: float = 0.0  # A noisy count of the pairs of patients behind the covariance.

    def pack_values(self) -> NDArray[np.float32]:
        parts = self.center, [self.rest_variance], np.column_stack([self.directions, self.variances]).ravel()
        return np.concatenate([*parts, [self.pair_count]], dtype=np.float32)


def get_packed_length(feature_count: int, direction_count: int) -> int:
    return (feature_count + 1) * (direction_count + 1) + 1


def read_statistic(arrays: Mapping[str, NDArray[np.float32]], feature_count: int) -> FeatureStatistic | None:
    """Return the statistic among a model's `arrays`, or None if the job has none."""
    if STATISTIC_NAME not in arrays:
        return None
    rows, pair_count = arrays[STATISTIC_NAME][:-1].reshape(-1, feature_count + 1), float(arrays[STATISTIC_NAME][-1])
    return FeatureStatistic(rows[0, :-1], rows[1:, :-1], rows[1:, -1], float(rows[0, -1]), pair_count)


def estimate_statistic(total: Floats, deviation: float, feature_count: int) -> FeatureStatistic:
    """`total` is a sum of results of `compute_statistic_values`, with noise of `deviation` in each value."""
    center = _estimate_center(total[: feature_count + 1] / CENTER_WEIGHT, deviation / CENTER_WEIGHT)
    moment = total[feature_count + 1 :].reshape(feature_count, -1)
    if not moment.any():
        return FeatureStatistic(center, np.zeros((0, feature_count), np.float32), np.zeros(0, np.float32), 1.0)
    indices, column_count = np.arange(feature_count), moment.shape[1]
    trace = math.fsum(moment[indices, indices % column_count] * get_sketch_signs(feature_count, column_count))
    pair_count = min(max(trace, 0) * get_pair_sensitivity(feature_count, column_count) / MOMENT_WEIGHT, _MAX_COUNT)
    directions, excesses = _estimate_spikes(moment, trace, deviation)
    rest_variance = 1 - math.fsum(excesses) / feature_count
    variances = (excesses + rest_variance).astype(np.float32)
    return FeatureStatistic(center, directions, variances, rest_variance, pair_count)


def _estimate_center(total: Floats, deviation: float) -> NDArray[np.float32]:
    """Return the James-Stein estimate, which is near 0 if the sum is mostly noise."""
    weight = max(float(total[-1]), _MIN_DIVISOR_DEVIATIONS * deviation, COUNT_WEIGHT) / COUNT_WEIGHT
    feature_sum = total[:-1]
    squared_norm = max(math.fsum(feature_sum * feature_sum), 1e-30)
    shrinkage = max(1 - len(feature_sum) * deviation * deviation / squared_norm, 0.0)
    # A mean of unit vectors has a norm of at most 1.
    return (feature_sum * min(shrinkage / (FEATURE_WEIGHT * weight), 1 / math.sqrt(squared_norm))).astype(np.float32)


def _estimate_spikes(moment: Floats, trace: float, deviation: float) -> tuple[NDArray[np.float32], Floats]:
    """Return the directions that stand out of the noise, and by how much their variances exceed that of the others.

    Noise alone has singular values up to deviation * (sqrt(rows) + sqrt(columns)), so a small federation gets few
    directions or none. A larger singular value is shrunk by the rule that minimizes the expected Frobenius error.
    """
    feature_count, column_count = moment.shape
    trace = max(trace, _MIN_DIVISOR_DEVIATIONS * deviation * math.sqrt(feature_count))
    if column_count == feature_count:
        moment, deviation = (moment + moment.T) / 2, deviation / math.sqrt(2)
    low_edge, high_edge = (deviation * (math.sqrt(feature_count) + sign * math.sqrt(column_count)) for sign in (-1, 1))
    squares, vectors = compute_eigenpairs(_multiply(moment.T, moment), high_edge * high_edge, MAX_DIRECTION_COUNT)
    if not len(squares):
        return np.zeros((0, feature_count), np.float32), np.zeros(0)
    directions = _multiply(moment, vectors)
    directions /= np.maximum(np.sqrt(sum_rows(directions * directions)), 1e-30)
    spikes = np.sqrt((squares - low_edge * low_edge) * np.maximum(1 - high_edge * high_edge / squares, 0))
    trace = max(trace, math.fsum(spikes) / (1 - _MIN_REST_VARIANCE), 1e-30)
    if column_count == feature_count:
        spikes *= _compute_dispersion_factor(moment, deviation, spikes)
    return directions.T.astype(np.float32), spikes * (feature_count / trace)


def _compute_dispersion_factor(moment: Floats, deviation: float, spikes: Floats) -> float:
    """Return the factor of at most 1 at which `spikes` spread the eigenvalues no more than the symmetric `moment` does.

    If the mean eigenvalue is near the noise's edge, noise alone lifts half of the eigenvalues above it.
    """
    count, trace, spike_sum = len(moment), math.fsum(moment.diagonal()), math.fsum(spikes)
    measured = math.fsum(sum_rows(moment * moment)) - trace * trace / count - moment.size * deviation * deviation
    implied = math.fsum(spikes * spikes) - spike_sum * spike_sum / count
    return math.sqrt(min(max(measured, 0.0) / max(implied, 1e-30), 1.0))


def _multiply(left: Floats, right: Floats) -> Floats:
    """Return the product of the factors after rounding them. It is exact, so the order of BLAS's sums is irrelevant."""
    left_unit, right_unit = (float(np.abs(factor).max()) / _MAX_FACTOR for factor in (left, right))
    integers = (np.rint(left / left_unit) @ np.rint(right / right_unit)).astype(np.int64)
    return np.asarray(integers * (left_unit * right_unit))
