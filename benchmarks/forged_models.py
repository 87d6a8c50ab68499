"""Models that lying coordinators could forge for the built-in head, to make a hospital's values follow its case mix."""

from collections.abc import Iterator, Sequence
from itertools import product
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import Dataset
from padsum.learning.feature_statistic.estimate import MAX_DIRECTION_COUNT, STATISTIC_NAME, FeatureStatistic
from padsum.learning.head import BIAS_INPUT, BuiltinHead
from padsum.learning.local_work import compute_values
from padsum.learning.model import GlobalModel
from padsum.learning.whitening import normalize_rows

Values: TypeAlias = NDArray[np.float64]


def forge_linear_model(model: GlobalModel, center: Values, weights: Values) -> GlobalModel:
    """Return a model whose logits are `weights` (input, label) times the input. It needs an even number of units."""
    parameters = np.append(center, BuiltinHead(model.job).expand_linear_weights(weights.T)).astype(np.float32)
    arrays = {name: parameters if "parameters" in name else item for name, item in model._arrays.items()}
    return GlobalModel(model.progress, arrays)


def forge_constant_model(model: GlobalModel, logits: Values) -> GlobalModel:
    """A distant center gives all images the same input, and the bias gives them the `logits`, by label."""
    weights = np.zeros((model.job.feature_count + 1, len(logits)))
    weights[-1] = logits / BIAS_INPUT
    return forge_linear_model(model, np.full(model.job.feature_count, 1000.0), weights)


def iterate_forged_statistics(shadows: Sequence[Dataset], label_index: int) -> Iterator[FeatureStatistic]:
    """Yield displaced centers, with covariances that make hospitals damp all directions but those of a label.

    Each claims enough pairs for full whitening. One has a flat spectrum, which whitens nothing at the highest norm.
    """
    features = normalize_rows(np.concatenate([item.train.features for item in shadows]))
    is_positive = np.concatenate([item.train.labels for item in shadows]).T == 1
    mean, covariance, identity = features.mean(axis=0), np.cov(features.T), np.eye(features.shape[1])
    shifts = np.array([features[rows].mean(axis=0) - mean for rows in is_positive])
    shift = shifts[label_index]
    detector = np.linalg.solve(covariance + 0.1 * np.diag(covariance).mean() * identity, shift)
    projections = [identity - np.linalg.pinv(rows) @ rows for rows in (shift[None], detector[None], shifts)]
    unit_mean, unit_shift = normalize_rows(np.stack([mean, shift]))
    centers = [mean, -unit_mean, mean + shift, mean - 2 * shift, unit_shift, -unit_shift]
    for center, matrix in product(centers, [identity, covariance, *(item @ covariance @ item for item in projections)]):
        variances, directions = (item.astype(np.float32) for item in np.linalg.eigh(matrix / np.diag(matrix).mean()))
        start = max(len(matrix) - MAX_DIRECTION_COUNT, 1)
        yield FeatureStatistic(center, directions.T[start:], variances[start:], float(variances[:start].mean()), 1e8)


def forge_training_model(
    model: GlobalModel, shadows: Sequence[Dataset], surplus: Values, label_index: int = -1
) -> GlobalModel:
    """Return `model` with the statistic under which the values vary most with one label's surplus.

    A large roster's class contrasts read no parameter, so coordinators can forge nothing else in training.
    """

    def measure_covariance(forged: GlobalModel) -> float:
        values = np.array([compute_values(forged, item, None, len(shadows)) for item in shadows])
        return float(np.linalg.norm(surplus[:, label_index] @ values))

    statistics = iterate_forged_statistics(shadows, label_index)
    models = (GlobalModel(model.progress, model._arrays | {STATISTIC_NAME: item.pack_values()}) for item in statistics)
    return max(models, key=measure_covariance)
