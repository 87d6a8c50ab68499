"""The built-in head's weights from the summed class contrasts, without a learning rate.

They are Fisher's linear discriminant after a Wiener filter. See journal/decisions/whitened-head.md.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.learning.whitening import Whitening, compute_row_norms, normalize_rows

# The signal's squared norm is taken this many standard errors below its estimate, or noise would dilute a warm start.
_SIGNAL_MARGIN: Final = 2
_MIN_SIGNAL_SHARE: Final = 0.001  # Of the noise's squared norm.


def solve_weights(
    contrast_sums: NDArray[np.floating], deviation: float, initial_weights: NDArray[np.floating], whitening: Whitening
) -> NDArray[np.float32]:
    """Return weights (label, feature) whose logits have a variance of about 1, or zeros if both inputs are zero.

    `contrast_sums` (column, feature) is the sum of all training rounds so far, with noise of `deviation` in each value.
    The result keeps the multiple of `initial_weights` that explains the sums best, and filters only the remainder.
    """
    label_count, feature_count = initial_weights.shape
    contrasts = contrast_sums[:label_count].astype(np.float64)
    if label_count > 1:
        # Each label is contrasted with the other classes, so only "no finding" shows what all findings share.
        contrasts -= contrast_sums[-1] / math.sqrt(label_count)
        deviation *= math.sqrt(1 + 1 / label_count)
    # In units of the noise. The lower limit on that keeps every later value within the range of float32.
    contrasts /= max(deviation, float(np.abs(contrasts).max()) * 1e-6, 1e-30)
    variances, gains = whitening.damped_variances, whitening.gains

    initial_directions = normalize_rows(initial_weights.astype(np.float32))
    predicted = whitening.scale_rows(initial_directions, gains * variances).astype(np.float64)
    predicted_norms = np.maximum(np.sqrt(_sum_rows(predicted * predicted)), 1e-6)
    initial_factors = np.maximum(_sum_rows(contrasts * predicted) / predicted_norms, 1) / predicted_norms
    contrasts -= initial_factors * predicted

    # The prior variance of a class difference along a direction is the power 1.5 of the features' variance there.
    prior = gains * gains * variances * np.sqrt(variances)
    noise_level = 1 + _SIGNAL_MARGIN * math.sqrt(2 / feature_count)
    signal_shares = np.maximum(_sum_rows(contrasts * contrasts) / feature_count - noise_level, _MIN_SIGNAL_SHARE)
    signal_variances = signal_shares * (prior / whitening.average_spectrum(prior))
    filtered = whitening.scale_rows(contrasts, signal_variances / (signal_variances + 1) / (gains * variances))
    weights = normalize_rows((initial_factors * initial_directions + filtered).astype(np.float32))
    logit_deviations = compute_row_norms(whitening.scale_rows(weights, np.sqrt(whitening.variances / feature_count)))
    return np.asarray(weights / np.maximum(logit_deviations, np.float32(1e-6))[:, None], np.float32)


def _sum_rows(values: NDArray[np.float64]) -> NDArray[np.float64]:
    """NumPy adds each contiguous row in one fixed order, so every machine gets the same bits."""
    return np.asarray(np.ascontiguousarray(values).sum(axis=1, keepdims=True))
