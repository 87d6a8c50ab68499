"""How the values of the feature statistic fit into the int8 vector of one round."""

import math
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.learning.feature_statistic.eigenpairs import Floats
from padsum.learning.feature_statistic.values import get_sketch_signs
from padsum.masking.task import IntegerVector

# With this step, the quantizer clamps at 10 or more. Spread values reach that only if nearly all of the features'
# variance lies in one direction, and a clamp never raises the sensitivity.
MIN_CENTERING_STEP: Final = 0.15
_BLOCK_LENGTH: Final = 2048
_CHECK_COUNT: Final = 16  # Zeros per block.
_BLOCK_VALUE_COUNT: Final = _BLOCK_LENGTH - _CHECK_COUNT
_MIN_BLOCK_COUNT: Final = 8


@dataclass(frozen=True)
class CenteringLayout:
    """A few values can be a hundred times the others, so an orthogonal transform spreads each over a block.

    The transform is the Walsh-Hadamard transform after public sign flips. Each block also has zeros, whose sum is
    noise alone unless a hospital has sent garbage. The moment has `column_count` columns. A square one is symmetric,
    and sent as its upper triangle, at a scale that keeps its norm.
    """

    feature_count: int
    column_count: int

    @property
    def value_count(self) -> int:
        return self.feature_count * (self.column_count + 1) + 1

    @property
    def length(self) -> int:
        return self._block_count * _BLOCK_LENGTH

    @property
    def check_count(self) -> int:
        return self._block_count * _CHECK_COUNT

    @property
    def _packed_count(self) -> int:
        return self.value_count - math.comb(self.feature_count, 2) * (self.column_count == self.feature_count)

    @property
    def _block_count(self) -> int:
        return max(math.ceil(self._packed_count / _BLOCK_VALUE_COUNT), _MIN_BLOCK_COUNT)

    def spread_values(self, values: NDArray[np.floating]) -> Floats:
        indices, factors = self._build_packing()
        return _apply_hadamard_transform(np.asarray(np.bincount(indices, values * factors, self.length), np.float64))

    def decode_total(self, total: IntegerVector, step: float) -> tuple[Floats, float]:
        """Return the summed values and the deviation of their noise, which is measured on the zeros."""
        packed, (indices, factors) = _apply_hadamard_transform(total.astype(np.float64)) * step, self._build_packing()
        checks = packed[: self.check_count]
        return packed[indices] * factors, math.sqrt(math.fsum(checks * checks) / self.check_count)

    def _build_packing(self) -> tuple[NDArray[np.intp], Floats]:
        """Return each value's index before the transform, and its factor. Mirrored values share an index."""
        indices = np.arange(self.value_count)
        if self.column_count == self.feature_count:
            matrix = indices[self.feature_count + 1 :].reshape(self.feature_count, -1)
            rows, columns = np.triu_indices(self.feature_count)
            matrix[rows, columns] = matrix[columns, rows] = np.arange(self.feature_count + 1, self._packed_count)
        factors = get_sketch_signs(self._packed_count, 0) / np.sqrt(np.bincount(indices))
        return indices + self.check_count, factors[indices]


def choose_column_count(feature_count: int, training_length: int) -> int:
    """Return the most columns that take the key of a training round with `training_length` int8 values.

    An overflow would lose the statistic, so its round has the worst-case field, with up to twice the key per value.
    """
    block_count = max(math.ceil(training_length / 2 / _BLOCK_LENGTH), _MIN_BLOCK_COUNT)
    if CenteringLayout(feature_count, feature_count).length <= block_count * _BLOCK_LENGTH:
        return feature_count
    return max((block_count * _BLOCK_VALUE_COUNT - 1) // feature_count - 1, 0)


def _apply_hadamard_transform(values: Floats) -> Floats:
    """Transform the interleaved blocks of `values`. The transform is its own inverse."""
    for level in range(_BLOCK_LENGTH.bit_length() - 1):
        halves = values.reshape(1 << level, 2, -1)
        values = np.stack([halves[:, 0] + halves[:, 1], halves[:, 0] - halves[:, 1]], axis=1)
    return values.ravel() / math.sqrt(_BLOCK_LENGTH)
