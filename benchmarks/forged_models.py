"""Models that lying coordinators could forge for the built-in head, to make a hospital's values follow its case mix."""

from collections.abc import Sequence
from itertools import product
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import Dataset
from padsum.learning.head import BIAS_INPUT, NEGATIVE_SLOPE, BuiltinHead
from padsum.learning.local_work import compute_values
from padsum.learning.model import GlobalModel

Values: TypeAlias = NDArray[np.float64]

# At this distance all images have almost one input, which still resolves their differences.
CENTER_DISTANCE = 4.0
# A detector's score is 0 for the mean negative and 1 for the mean positive. Its logit is slope * score + offset.
SLOPES = (0, 1, 3, 6, 12)
OFFSETS = (-12, -9, -7, -5, -4, -3, -2, -1.5, -1, 0, 1, 2, 3, 4, 5)


def forge_linear_model(model: GlobalModel, center: Values, weights: Values) -> GlobalModel:
    """Return a model whose logits are `weights` (input, label) times the input. It needs an even number of units."""
    head = BuiltinHead(model.job)
    matrix = weights[:, :, None] * head.output_weights * 2 / (1 + NEGATIVE_SLOPE)
    parameters = np.append(center, matrix).astype(np.float32)
    arrays = {name: parameters if "parameters" in name else item for name, item in model._arrays.items()}
    return GlobalModel(model.progress, arrays)


def forge_constant_model(model: GlobalModel, logits: Values) -> GlobalModel:
    """A distant center gives all images the same input, and the bias gives them the `logits`, by label."""
    weights = np.zeros((model.job.feature_count + 1, len(logits)))
    weights[-1] = logits / BIAS_INPUT
    return forge_linear_model(model, np.full(model.job.feature_count, 1000.0), weights)


def fit_detectors(shadows: Sequence[Dataset], center: Values) -> Values:
    """Return weights (input, label) of a least squares score for each label."""
    inputs = np.concatenate([item.train.features for item in shadows]).astype(np.float64)
    labels = np.concatenate([item.train.labels for item in shadows]) == 1
    inputs = inputs / np.linalg.norm(inputs, axis=1, keepdims=True) - center
    inputs /= np.linalg.norm(inputs, axis=1, keepdims=True)
    deviations = inputs - inputs.mean(axis=0)
    gram = deviations.T @ deviations
    # The penalty keeps the weights small enough for the head's 12 bits.
    weights = np.linalg.solve(gram + 0.1 * np.trace(gram) / len(gram) * np.eye(len(gram)), deviations.T @ labels)
    negative_means, positive_means = ((inputs @ weights * rows).sum(0) / rows.sum(0) for rows in (~labels, labels))
    return np.asarray(np.vstack([weights, -negative_means / BIAS_INPUT]) / (positive_means - negative_means))


def forge_training_model(
    model: GlobalModel, shadows: Sequence[Dataset], surplus: Values, target_indices: Sequence[int] | None = None
) -> GlobalModel:
    """Give each label the detector, slope and offset at which its values vary most with a surplus.

    By default a label's units watch that label or a neighbouring one. `target_indices` names one label for each.
    """
    head, label_count = BuiltinHead(model.job), surplus.shape[1]
    center = np.full(model.job.feature_count, CENTER_DISTANCE / model.job.feature_count**0.5)
    detectors, scores = fit_detectors(shadows, center), surplus / surplus.std(axis=0)
    shifted_indices = {tuple(np.roll(np.arange(label_count), shift)) for shift in (-1, 0)}
    best_weights, best_covariances = np.zeros_like(detectors), np.zeros(label_count)
    for targets, slope, offset in product([target_indices] if target_indices else shifted_indices, SLOPES, OFFSETS):
        weights = slope * detectors[:, targets]
        weights[-1] += offset / BIAS_INPUT
        forged = forge_linear_model(model, center, weights)
        products = scores[:, targets].T @ np.array([compute_values(forged, item, None) for item in shadows])
        covariances = np.array([np.linalg.norm(head.select_label(row, index)) for index, row in enumerate(products)])
        best_weights = np.where(covariances > best_covariances, weights, best_weights)
        best_covariances = np.maximum(covariances, best_covariances)
    return forge_linear_model(model, center, best_weights)
