"""The preconditioner of training, from the feature statistic. See journal/decisions/whitened-head.md.

Hospitals apply it to each record's vector before they clip, and the step applies it again, so a model reads plain
features. Each row of a result depends on its own input row alone, and has the same bits on every machine.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.learning.exact_product import ExactProduct
from padsum.learning.feature_statistic.estimate import FeatureStatistic
from padsum.learning.trainer import FloatArray

# Added to each variance, whose mean is 1, so that no direction gains more than a factor of 2 over an average one.
_VARIANCE_OFFSET: Final = 0.3
# With this many pairs of patients per feature, the covariance has equal weight with the identity. Fewer patients
# cannot resolve a class difference along the weak directions.
_HALF_WEIGHT_PAIR_RATIO: Final = 6.0
_ORTHONORMAL_TOLERANCE: Final = 0.02


class Whitening:
    """A spectrum has one value per direction of `statistic`, then one for all other directions.

    `variances` is the measured spectrum, `damped_variances` the one that training assumes, and `gains` that of the
    preconditioner. Without `statistic` it is the identity.
    Coordinators can forge a statistic, so it is first limited to what an honest estimate can be.
    """

    def __init__(self, statistic: FeatureStatistic | None, feature_count: int) -> None:
        self.center = np.zeros(feature_count, np.float32)
        directions, variances, pair_ratio = np.zeros((0, feature_count), np.float32), np.ones(1), 0.0
        if statistic is not None:
            self.center = statistic.center / max(compute_row_norms(statistic.center[None])[0], np.float32(1))
            if 0 < len(statistic.directions) <= feature_count and _is_orthonormal(statistic.directions):
                directions, pair_ratio = statistic.directions, statistic.pair_count / feature_count
                variances = np.maximum(np.append(statistic.variances, 0.0), max(statistic.rest_variance, 1e-6))
        self._multiplicities = np.append(np.ones(len(directions)), feature_count - len(directions))
        self.variances: NDArray[np.float64] = variances / self.average_spectrum(variances)
        share = pair_ratio * pair_ratio / (pair_ratio * pair_ratio + _HALF_WEIGHT_PAIR_RATIO * _HALF_WEIGHT_PAIR_RATIO)
        self.damped_variances = share * self.variances + (1 - share)
        self.gains = self.normalize_gains(1 / np.sqrt(self.damped_variances + _VARIANCE_OFFSET))
        self._products = [ExactProduct(item, np.float32) for item in (directions.T, directions) if item.size]

    @property
    def effective_rank(self) -> float:
        """The participation ratio of the whitened features' spectrum, or 1 if that spectrum is unknown."""
        variances = self.gains * self.gains * self.variances
        return len(self.center) / self.average_spectrum(variances * variances) if self._products else 1.0

    def average_spectrum(self, spectrum: NDArray[np.float64]) -> float:
        return math.fsum(spectrum * self._multiplicities) / len(self.center)

    def normalize_gains(self, gains: NDArray[np.float64]) -> NDArray[np.float64]:
        """Return the multiple of the spectrum `gains` that keeps the mean squared norm of the features."""
        return gains / math.sqrt(self.average_spectrum(gains * gains * self.variances))

    def compute_unit_inputs(self, features: FloatArray) -> FloatArray:
        """Return the centered and whitened rows of `features`, each with a norm of 1, or 0 if it is not finite."""
        return normalize_rows(self.scale_rows(normalize_rows(features) - self.center, self.gains))

    def scale_rows(self, rows: NDArray[np.floating], spectrum: NDArray[np.float64]) -> FloatArray:
        """Return `rows` times the symmetric matrix with the eigenvalues `spectrum`, of which each row may have one."""
        values, factors = rows.astype(np.float32, copy=False), np.atleast_2d(spectrum).astype(np.float32)
        result = values * factors[:, -1:]
        if not self._products:
            return result
        coordinates = _multiply_rows(values, self._products[0]) * (factors[:, :-1] - factors[:, -1:])
        result += _multiply_rows(coordinates, self._products[1])
        return result


def compute_row_norms(rows: FloatArray) -> FloatArray:
    """NumPy adds each contiguous row by itself, in one fixed order."""
    with np.errstate(over="ignore"):
        norms: FloatArray = np.sqrt(np.square(rows, order="C").sum(axis=1))
    return norms


def normalize_rows(rows: FloatArray) -> FloatArray:
    """A row without a finite norm becomes 0, since an error would cost the other patients' vectors too."""
    norms: FloatArray = np.maximum(compute_row_norms(rows), np.float32(1e-12))
    if not (is_finite := np.isfinite(norms)).all():
        rows, norms = np.where(is_finite[:, None], rows, np.float32(0)), np.where(is_finite, norms, np.float32(1))
    return rows / norms[:, None]


def _multiply_rows(rows: FloatArray, product: ExactProduct) -> FloatArray:
    norms: FloatArray = np.maximum(compute_row_norms(rows), np.float32(1e-12))[:, None]
    result = product.multiply_rows(rows / norms).astype(np.float32, copy=False)
    result += np.float32(0)  # The sign of a zero depends on the order of summation.
    result *= norms * np.float32(product.unit)
    return result


def _is_orthonormal(directions: FloatArray) -> bool:
    if not (np.abs(compute_row_norms(directions) - 1) < _ORTHONORMAL_TOLERANCE).all():
        return False
    product = ExactProduct(directions.T, np.float64)
    errors = np.abs(product.multiply_rows(directions) * product.unit - np.eye(len(directions)))
    return bool(errors.sum(axis=1).max() < _ORTHONORMAL_TOLERANCE)
