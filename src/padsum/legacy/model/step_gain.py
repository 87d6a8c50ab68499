"""Longer steps for a balanced job whose sums stand out from their noise. See journal/decisions/constant-rate.md.

The model's array `STATE_NAME` holds the sum of all training rounds by input and label, then the variance of each value.
"""

import math
from typing import Final

import numpy as np

from padsum.legacy.model import encoding
from padsum.legacy.model.head import BuiltinHead
from padsum.legacy.model.inputs import FloatArray
from padsum.legacy.model.optimizers import MAX_MAGNITUDE
from padsum.legacy.model.progress import JobProgress
from padsum.masking.task import IntegerVector

STATE_NAME: Final = "training_sum"
# A label's squared signal, in variances of one value, above which the step grows in proportion.
_MIN_SIGNAL_RATIO: Final = 200.0
_MAX_GAIN: Final = 2.0


def add_round(
    progress: JobProgress, state: FloatArray, total: IntegerVector, step: float, deviation: float
) -> FloatArray:
    """Return `state` with the next training round's `total`, whose noise has `deviation`, in units of `step`."""
    job = progress.job
    values = np.zeros(encoding.get_trained_count(job), total.dtype)
    block = values[encoding.get_block(progress)]
    block[:] = total[: len(block)]
    sums = BuiltinHead(job).sum_units(values).ravel()
    # The scale gives each sum the variance of one value, whatever the number of units.
    increments = np.append(sums * (step * math.sqrt(len(sums) / len(block))), deviation * step * deviation * step)
    return np.asarray(np.clip(state + increments, -MAX_MAGNITUDE, MAX_MAGNITUDE), np.float32)


def compute_gain(state: FloatArray, label_count: int) -> float:
    """Return the factor on the next step."""
    squared_norm = math.fsum(np.square(state[:-1], dtype=np.float64).tolist())
    signal_ratio = (squared_norm / max(float(state[-1]), 1e-30) - (len(state) - 1)) / label_count
    # The learning rate already grows with the fourth root of `label_count`.
    return max(min(signal_ratio / _MIN_SIGNAL_RATIO, _MAX_GAIN / math.sqrt(math.sqrt(label_count))), 1.0)
