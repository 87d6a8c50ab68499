"""The class contrasts of a job without a feature statistic. docs/privacy-proofs.md proves their sensitivity.

Without a center, the features' common offset takes up most of each unit vector, and shifts all logits. The difference
of two images has no offset, so a column averages the unit differences between its class and the others.
See journal/decisions/pair-contrast.md.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.learning.head import iterate_batches
from padsum.learning.privacy.class_contrast import compute_class_masses
from padsum.learning.privacy.hospital_bound import compute_patient_weight
from padsum.learning.trainer import Examples, FloatArray
from padsum.learning.whitening import normalize_rows

_SAMPLE_MASS: Final = 512.0  # Of all classes together. It bounds the number of pairs.
# In deviations of a logit. A pair has no weight above this margin, and full weight from 1 below it.
_MAX_MARGIN: Final = 2.0
_MAX_INTEGER_NORM: Final = 2**11 - 1  # Squared distances then fit the 24 bits of float32.


def sum_pair_contrasts(
    examples: Examples, weights: FloatArray, ranks: FloatArray, model_weights: NDArray[np.float64], max_weight: float
) -> NDArray[np.float64]:
    """Return the columns of `sum_class_contrasts`, also with a sensitivity of 1.

    A large class is represented by its rows with the lowest `ranks`, which must be independent random values.
    A pair gets less weight if `model_weights` (label, feature) already separate it, which replaces the whitening.
    """
    masses, label_count = compute_class_masses(examples.labels, weights), examples.labels.shape[1]
    order, max_mass = np.argsort(ranks, kind="stable"), max(_SAMPLE_MASS / masses.shape[1], 2 * max_weight)
    masses[order] = np.diff(np.minimum(masses[order].cumsum(axis=0), max_mass), axis=0, prepend=0)
    rows = np.flatnonzero(masses.any(axis=1))
    shares = masses[rows] * [compute_patient_weight(mass, max_weight) for mass in masses.sum(axis=0)]
    values = _sum_unit_differences(examples.features[rows], shares, model_weights)
    return values / min(float(shares.sum()) + 2 * max_weight, max_weight * math.sqrt(label_count**2 + len(values) - 1))


def _sum_unit_differences(
    features: FloatArray, shares: NDArray[np.float64], model_weights: NDArray[np.float64]
) -> NDArray[np.float64]:
    """A pair's weight is its first row's share in the column's class, times its second row's in all other classes."""
    label_count, feature_count = model_weights.shape
    inputs, other_shares = _round_unit_rows(features), shares.sum(axis=1, keepdims=True) - shares
    squared_norms, logits = np.square(inputs).sum(axis=1), _round_unit_rows(model_weights) @ inputs.T
    logit_scale = np.float32(math.sqrt(feature_count) / _MAX_INTEGER_NORM)
    coefficients = np.zeros((label_count + (label_count > 1), len(inputs)))
    for batch in iterate_batches(len(inputs)):
        squared_distances = squared_norms[batch, None] + squared_norms - 2 * (inputs[batch] @ inputs.T)
        inverse_distances = 1 / np.sqrt(np.maximum(squared_distances, 1))
        for column, column_coefficients in enumerate(coefficients):
            members = np.flatnonzero(shares[batch, column])
            rows, factors = batch.start + members, inverse_distances[members]
            if column < label_count:
                margins = np.abs(logits[column, rows, None] - logits[column]) * factors * logit_scale
                factors *= np.clip(_MAX_MARGIN - margins, 0, 1)
            column_coefficients[rows] += shares[rows, column] * (factors @ other_shares[:, column])
            column_coefficients -= other_shares[:, column] * (shares[rows, column] @ factors)
    return np.asarray(coefficients @ inputs)


def _round_unit_rows(rows: NDArray[np.floating]) -> FloatArray:
    """Return integers whose products are exact, so that a pair's vector depends on no other row, bit for bit."""
    scale = np.float32(_MAX_INTEGER_NORM - math.sqrt(rows.shape[1]) / 2)
    return np.asarray(np.rint(normalize_rows(rows.astype(np.float32, copy=False)) * scale))
