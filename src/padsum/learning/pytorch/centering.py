"""Local centering of a dense layer's summed gradient. See journal/decisions/balanced-training.md."""

import math
from typing import Final

import numpy as np

from padsum.learning.trainer import FloatArray

# Bounds on the norms of a hospital's mean input and mean error, which halve the sensitivity of local centering.
_MAX_MEAN_INPUT: Final = 0.3
_MAX_MEAN_ERROR: Final = 0.5


def compute_mean_product(
    input_sum: FloatArray, error_sum: FloatArray, patient_count: float, label_count: int
) -> FloatArray:
    """Return the part of a dense layer's summed gradient that the hospital's mean input and mean error explain.

    With several labels it mostly reflects the other labels' prevalences, and would use up the hospital's norm bound.
    Each patient must add a norm of at most 1 to each sum.
    """
    scale = (1 - 1 / label_count) * patient_count
    for total, limit in ((input_sum, _MAX_MEAN_INPUT), (error_sum, _MAX_MEAN_ERROR)):
        scale /= max(patient_count, float(np.linalg.norm(total)) / limit)
    return np.outer(input_sum * np.float32(scale), error_sum)


def get_centered_sensitivity(label_count: int) -> float:
    """Return how far one patient can move a sum less its `compute_mean_product` (docs/privacy-proofs.md)."""
    inputs, errors = _MAX_MEAN_INPUT, _MAX_MEAN_ERROR
    product_sensitivity = errors * math.hypot(1, inputs) + inputs * math.hypot(1, errors) + inputs * errors
    return 1 + (1 - 1 / label_count) * product_sensitivity
