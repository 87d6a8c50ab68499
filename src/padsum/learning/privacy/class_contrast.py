"""The built-in head's training values under the hospital bound. journal/decisions/class-contrast.md proves their
sensitivity.

Per label, they are a weight times the difference between the classes' means of one vector that reads no label. So no
model can make their sign follow a prevalence.
"""

import math
from typing import Final

import numpy as np

from padsum.learning.head import MAX_UNIT_DIFFERENCE, BuiltinHead
from padsum.learning.job import JobSpec
from padsum.learning.privacy.hospital_bound import compute_patient_weight, get_max_norm
from padsum.learning.trainer import Examples, FloatArray

# P positives give a label a weight of at most P / _POSITIVE_DIVISOR, so one of them moves it by 2 / _POSITIVE_DIVISOR.
_POSITIVE_DIVISOR: Final = 2.4
_MAX_CONTRAST_WEIGHT: Final = 16.0  # Hospitals that reach it look alike under every model.
# With one label, the rest of the sensitivity lets a hospital with almost one class send its mean vector instead.
_ONE_CLASS_GAIN: Final = 0.075
_ONE_CLASS_NORM: Final = 0.36
_ONE_CLASS_PAIR_COUNT: Final = 4.0


def sum_class_contrasts(job: JobSpec, parameters: FloatArray, examples: Examples, weights: FloatArray) -> FloatArray:
    """Return the values (input, label, unit), whose sensitivity is 1 after `limit_values`. `weights` are by row."""
    head, label_count = BuiltinHead(job), len(job.labels)
    is_positive, is_negative = examples.labels == 1, examples.labels == 0
    # A row's squared masses add up to 1 over its positive labels. Both classes get them, and so stay comparable.
    masses = weights[:, None] / np.sqrt(1.0 + is_positive.sum(axis=1, keepdims=True) - is_positive)
    positive_masses, negative_masses = masses * is_positive, masses * is_negative
    positives, negatives = (np.maximum(item.sum(axis=0), 1e-30) for item in (positive_masses, negative_masses))
    negative_divisor = _compute_negative_divisor(label_count)
    pair_counts = 1 / (_POSITIVE_DIVISOR / positives + negative_divisor / negatives)
    label_weights = pair_counts * [compute_patient_weight(count, _MAX_CONTRAST_WEIGHT) for count in pair_counts]
    factors = label_weights * (positive_masses / positives - negative_masses / negatives)
    values, (positive_sums, negative_sums) = head.sum_probability_gradients(
        parameters, examples.features, job.get_clip_norm(), factors, (positive_masses, negative_masses)
    )
    # A new vector is at most 1 + |mean| from the mean, where the divisors assume 2. The margin pays for a patient's
    # effect on this gain and on the weight.
    counts, radius = positives + negatives, get_max_norm(job, "training") / math.sqrt(label_count) + _ONE_CLASS_NORM
    mean_norms = np.linalg.norm(positive_sums + negative_sums, axis=0) / counts + MAX_UNIT_DIFFERENCE
    margins = radius * ((2 * negative_divisor - _POSITIVE_DIVISOR) / counts + 1 / (2 * _MAX_CONTRAST_WEIGHT))
    values *= (2 / np.minimum(1 + mean_norms + margins, 2)).astype(np.float32)[:, None]
    if label_count == 1:
        signed_sums = _ONE_CLASS_GAIN * (positive_sums - negative_sums)
        signed_sums[-1] = 0  # The bias input's row would only say which class it is.
        signed_sums *= _ONE_CLASS_NORM / max(float(np.linalg.norm(signed_sums)), _ONE_CLASS_NORM)
        signed_sums *= np.maximum(1 - positives * negatives / counts / _ONE_CLASS_PAIR_COUNT, 0)
        values += signed_sums[:, :, None].astype(np.float32) * head.output_weights
    return values


def _compute_negative_divisor(label_count: int) -> float:
    """A patient can be negative in all labels, so several labels share what the positives leave of the sensitivity."""
    return math.sqrt(label_count / (1 / 4 - 1 / _POSITIVE_DIVISOR**2)) if label_count > 1 else _POSITIVE_DIVISOR
