"""The built-in multi-label head, whose gradient can be clipped per record. See journal/decisions/private-head.md.

The parameters are the feature center, then a matrix from the centered unit features and a constant to the hidden
units. Each label's logit is a fixed alternating sum of its own leaky ReLU units.
"""

import math
from typing import Final

import numpy as np

from padsum.legacy.model.inputs import FloatArray
from padsum.legacy.model.job import JobSpec
from padsum.masking.task import IntegerVector

# A record's centering vector is its unit features and a constant that counts it, with a total norm of 1.
COUNT_WEIGHT: Final = 0.3
FEATURE_WEIGHT: Final = math.sqrt(1 - COUNT_WEIGHT**2)
_BOUNDED_UNIT_SCALE: Final = 0.2


class BuiltinHead:
    """`center_count` leading parameters come from the centering rounds; training rounds update the others."""

    def __init__(self, job: JobSpec) -> None:
        self.center_count = job.feature_count
        self._label_count = len(job.labels)
        self._units_per_label = max(round(job.parameter_count / ((job.feature_count + 1) * self._label_count)), 1)
        self._matrix_shape = (job.feature_count + 1, self._label_count * self._units_per_label)
        self.parameter_count = self.center_count + math.prod(self._matrix_shape)
        self._signs = np.resize(np.array([1, -1], np.int64), self._units_per_label)

    def sum_units(self, total: IntegerVector) -> IntegerVector:
        """Return the sums (input, label) over each label's units, with their signs in the logit."""
        groups = total[: math.prod(self._matrix_shape)].reshape(-1, self._label_count, self._units_per_label)
        return np.asarray(np.einsum("ilu,u->il", groups, self._signs))

    def precondition_total(self, total: IntegerVector) -> FloatArray:
        """Return a sum of bounded gradients with less noise between a label's units, and a faster bias.

        Integer sums and single float32 operations give the same bits on every machine.
        """
        groups = total[: math.prod(self._matrix_shape)].reshape(-1, self._label_count, self._units_per_label)
        common_part = self.sum_units(total).astype(np.float32)
        common_part *= np.float32((1 - _BOUNDED_UNIT_SCALE) / self._units_per_label)
        result = groups.astype(np.float32)
        result *= np.float32(_BOUNDED_UNIT_SCALE)
        result += common_part[:, :, None] * self._signs.astype(np.float32)
        result[-1] *= np.float32(math.sqrt(self._label_count))
        return result.ravel()


def get_parameter_count(job: JobSpec) -> int:
    """Return the length of the job's parameter vector. The built-in head only approximates `job.parameter_count`."""
    return BuiltinHead(job).parameter_count if job.has_builtin_head else job.parameter_count
