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
    noise alone unless a hospital has sent garbage. The moment has `column_count` columns.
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
    def _block_count(self) -> int:
        return max(math.ceil(self.value_count / _BLOCK_VALUE_COUNT), _MIN_BLOCK_COUNT)

    def spread_values(self, values: NDArray[np.floating]) -> Floats:
        padding = self.check_count, self.length - self.check_count - self.value_count
        return _apply_hadamard_transform(np.pad(values * get_sketch_signs(self.value_count, 0), padding))

    def decode_total(self, total: IntegerVector, step: float) -> tuple[Floats, float]:
        """Return the summed values and the deviation of their noise, which is measured on the zeros."""
        checks, values = np.split(_apply_hadamard_transform(total.astype(np.float64)) * step, [self.check_count])
        deviation = math.sqrt(math.fsum(checks * checks) / self.check_count)
        return values[: self.value_count] * get_sketch_signs(self.value_count, 0), deviation


def choose_column_count(feature_count: int, max_length: int) -> int:
    """Return the most columns that fit into `max_length` symbols, rounded up to whole blocks."""
    block_count = max(math.ceil(max_length / _BLOCK_LENGTH), _MIN_BLOCK_COUNT)
    return min(max((block_count * _BLOCK_VALUE_COUNT - 1) // feature_count - 1, 0), feature_count)


def _apply_hadamard_transform(values: Floats) -> Floats:
    """Transform the interleaved blocks of `values`. The transform is its own inverse."""
    for level in range(_BLOCK_LENGTH.bit_length() - 1):
        halves = values.reshape(1 << level, 2, -1)
        values = np.stack([halves[:, 0] + halves[:, 1], halves[:, 0] - halves[:, 1]], axis=1)
    return values.ravel() / math.sqrt(_BLOCK_LENGTH)
