"""The built-in head's training values under the hospital bound. docs/privacy-proofs.md proves their sensitivity.

The classes are the labels and "no finding". Each column is a weight times the difference between one class's mean input
and a weighted mean of all classes' means. A class's weight stops growing at MAX_CLASS_WEIGHT, so above it the
expected values depend on the counts only through how often labels occur together.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.learning.head import iterate_batches
from padsum.learning.privacy.hospital_bound import MAX_CLASS_WEIGHT, MAX_CO_OCCURRING_MASS, compute_patient_weight
from padsum.learning.trainer import Examples, FloatArray
from padsum.learning.whitening import Whitening

_FULL_FACTOR_SLOPE: Final = 0.4  # That of tanh at about one deviation of the logits.
# With one label, a hospital with almost one class has no contrast, and sends its signed mean input instead. That term
# fades out at P N / (P + N) = _ONE_CLASS_PAIR_COUNT, and the contrast gets the rest of the sensitivity.
_ONE_CLASS_GAIN: Final = 0.075
_ONE_CLASS_NORM: Final = 0.7
_ONE_CLASS_PAIR_COUNT: Final = 4.0
_CONTRAST_SHARE: Final = 1 - _ONE_CLASS_GAIN - _ONE_CLASS_NORM / _ONE_CLASS_PAIR_COUNT


def compute_row_factors(logits: FloatArray, influence: float) -> NDArray[np.float64]:
    """Return factors (row, label) from 1 - `influence` to 1, which are lower where the model is already confident.

    The next contrast then comes from the rows that the model does not yet separate, which corrects a poor whitening.
    """
    slopes = 1 - np.square(np.tanh(logits.astype(np.float64)))
    return np.asarray(1 - influence + influence * np.minimum(slopes / _FULL_FACTOR_SLOPE, 1))


def sum_class_contrasts(
    examples: Examples,
    weights: FloatArray,
    whitening: Whitening,
    factors: NDArray[np.float64] | float = 1.0,
    max_co_occurring_mass: float = MAX_CO_OCCURRING_MASS,
) -> NDArray[np.float64]:
    """Return the values (column, feature), with a sensitivity of 1.

    The `weights` of a patient's rows add up to 1. Each of `factors` (row, label) is in [0, 1], and depends on its own
    row alone. With one label, the column of "no finding" is omitted, since it is the negative of the label's.
    """
    masses = compute_class_masses(examples.labels, weights, max_co_occurring_mass)
    class_masses, label_count = masses.sum(axis=0), examples.labels.shape[1]
    class_weights = np.minimum(class_masses, MAX_CLASS_WEIGHT)
    total_weight = max(float(class_weights.sum()), 1e-30)
    # Over the rows, column c of `shares` gives class_weights[c] times the class's mean.
    shares = masses * (MAX_CLASS_WEIGHT / np.maximum(class_masses, MAX_CLASS_WEIGHT))
    coefficients = total_weight * shares - np.outer(shares.sum(axis=1), class_weights)
    coefficients[:, :label_count] *= factors
    if label_count > 1:
        divisor = min(math.sqrt(2) * total_weight, total_weight + MAX_CLASS_WEIGHT / 2)
        return _sum_inputs(examples, coefficients / (2 * divisor), whitening)
    coefficients /= 2 * min(total_weight, MAX_CLASS_WEIGHT)
    if not whitening.center.any():  # An uncentered mean shows the features' common offset instead of the class.
        return _sum_inputs(examples, coefficients[:, :1], whitening)
    coefficients[:, 1] = _ONE_CLASS_GAIN * (masses[:, 0] - masses[:, 1])
    contrast, signed_sum = _sum_inputs(examples, coefficients, whitening)
    signed_sum *= _ONE_CLASS_NORM / max(float(np.linalg.norm(signed_sum)), _ONE_CLASS_NORM)
    fading = max(1 - float(class_masses.prod() / max(class_masses.sum(), 1e-30)) / _ONE_CLASS_PAIR_COUNT, 0)
    return np.array([_CONTRAST_SHARE * contrast + fading * signed_sum])


def _sum_inputs(examples: Examples, coefficients: NDArray[np.float64], whitening: Whitening) -> NDArray[np.float64]:
    total = np.zeros((coefficients.shape[1], examples.features.shape[1]))
    for rows in iterate_batches(len(examples)):
        total += coefficients[rows].T @ whitening.compute_unit_inputs(examples.features[rows])
    return total


def compute_class_masses(
    labels: NDArray[np.int8], weights: FloatArray, max_co_occurring_mass: float = math.inf
) -> NDArray[np.float64]:
    """Divide each row's weight equally among its classes. A row whose labels are all missing has no class.

    Rows with several findings share `max_co_occurring_mass`. One patient moves the result by at most 1 (L1 norm).
    """
    is_positive = labels == 1
    is_member = np.column_stack([is_positive, (labels == 0).any(axis=1) & ~is_positive.any(axis=1)])
    class_counts = is_member.sum(axis=1)
    masses, has_several = weights.astype(np.float64) / np.maximum(class_counts, 1), class_counts > 1
    masses[has_several] *= compute_patient_weight(weights[has_several].sum(dtype=np.float64), max_co_occurring_mass)
    return np.asarray(is_member * masses[:, None])
