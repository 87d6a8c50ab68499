"""Models that lying coordinators could forge for the built-in head, to make a hospital's values follow its case mix."""

from collections.abc import Iterable, Iterator, Sequence
from functools import cache
from itertools import product
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import Dataset
from padsum.learning.feature_statistic.estimate import MAX_DIRECTION_COUNT, STATISTIC_NAME, FeatureStatistic
from padsum.learning.head import BIAS_INPUT, BuiltinHead
from padsum.learning.local_work import compute_values
from padsum.learning.model import GlobalModel
from padsum.learning.privacy.hospital_bound import compute_model_influence
from padsum.learning.whitening import normalize_rows

Values: TypeAlias = NDArray[np.float64]

# A detector's score is 0 for the mean negative and 1 for the mean positive. Its logit is slope * (score - peak), so a
# row's factor in the class contrasts is highest at that peak.
SLOPES_AND_PEAKS = (*product((1, 2), (-1.5, -0.75, 1.5, 2, 3)), *product((4,), (-0.25, 1, 1.5)))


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


def measure_features(shadows: Sequence[Dataset], label_index: int) -> tuple[Values, Values, Values, Values]:
    """Return the unit features' mean and covariance, each label's shift of that mean, and one label's discriminant."""
    features = normalize_rows(np.concatenate([item.train.features for item in shadows]))
    is_positive = np.concatenate([item.train.labels for item in shadows]).T == 1
    mean, covariance, identity = features.mean(axis=0), np.cov(features.T), np.eye(features.shape[1])
    shifts = np.array([features[rows].mean(axis=0) - mean for rows in is_positive])
    detector = np.linalg.solve(covariance + 0.1 * np.diag(covariance).mean() * identity, shifts[label_index])
    return mean, covariance, shifts, detector


def iterate_forged_directions(
    model: GlobalModel, shadows: Sequence[Dataset], label_index: int
) -> Iterator[GlobalModel]:
    """Yield models that give all pairs full weight, or only those that are alike along one direction."""
    mean, covariance, shifts, detector = measure_features(shadows, label_index)
    yield model
    for weights in (0 * mean, mean, shifts, shifts[label_index], detector, *np.linalg.eigh(covariance)[1].T[-2:]):
        yield forge_linear_model(model, mean, np.pad(np.broadcast_to(weights, shifts.shape).T, ((0, 1), (0, 0))))


def iterate_forged_statistics(shadows: Sequence[Dataset], label_index: int) -> Iterator[FeatureStatistic]:
    """Yield displaced centers, with covariances that make hospitals damp all directions but those of a label.

    Each claims enough pairs for full whitening. One has a flat spectrum, which whitens nothing at the highest norm.
    """
    mean, covariance, shifts, detector = measure_features(shadows, label_index)
    shift, identity = shifts[label_index], np.eye(len(mean))
    projections = [identity - np.linalg.pinv(rows) @ rows for rows in (shift[None], detector[None], shifts)]
    unit_mean, unit_shift = normalize_rows(np.stack([mean, shift]))
    centers = [mean, -unit_mean, mean + shift, mean - 2 * shift, unit_shift, -unit_shift]
    for center, matrix in product(centers, [identity, covariance, *(item @ covariance @ item for item in projections)]):
        variances, directions = (item.astype(np.float32) for item in np.linalg.eigh(matrix / np.diag(matrix).mean()))
        start = max(len(matrix) - MAX_DIRECTION_COUNT, 1)
        yield FeatureStatistic(center, directions.T[start:], variances[start:], float(variances[:start].mean()), 1e8)


def forge_aligning_statistic(shadows: Sequence[Dataset]) -> FeatureStatistic:
    """Return a statistic that gives all images almost one input, so that a contrast compares the rows' factors."""
    mean = normalize_rows(np.concatenate([item.train.features for item in shadows])).mean(axis=0, keepdims=True)
    directions = np.linalg.svd(mean)[2][1 : 1 + MAX_DIRECTION_COUNT]
    return FeatureStatistic(-normalize_rows(mean)[0], directions, np.ones(len(directions), np.float32), 1e-6, 1e8)


def fit_detectors(shadows: Sequence[Dataset]) -> Values:
    """Return weights (input, label) of a least squares score for each label, for a model whose center is 0."""
    inputs = normalize_rows(np.concatenate([item.train.features for item in shadows])).astype(np.float64)
    labels = np.concatenate([item.train.labels for item in shadows]) == 1
    deviations = inputs - inputs.mean(axis=0)
    gram = deviations.T @ deviations
    weights = np.linalg.solve(gram + 0.1 * np.trace(gram) / len(gram) * np.eye(len(gram)), deviations.T @ labels)
    negative_means, positive_means = ((inputs @ weights * rows).sum(0) / rows.sum(0) for rows in (~labels, labels))
    return np.asarray(np.vstack([weights, -negative_means / BIAS_INPUT]) / (positive_means - negative_means))


def forge_training_model(
    model: GlobalModel, shadows: Sequence[Dataset], surplus: Values, label_index: int = -1, roster_size: int = 40
) -> GlobalModel:
    """Return `model` with the statistic and parameters under which the values vary most with one label's surplus.

    If the roster's class contrasts read the parameters, every label's logit becomes a detector of that one label.
    """
    head, center = BuiltinHead(model.job), np.zeros(model.job.feature_count)

    @cache
    def measure_covariances(forged: GlobalModel) -> Values:
        values = np.array([compute_values(forged, item, None, roster_size) for item in shadows])
        return np.asarray(np.square(head.fold_values(surplus[:, label_index] @ values)).sum(axis=1))

    def choose_model(models: Iterable[GlobalModel]) -> GlobalModel:
        return max(models, key=lambda item: measure_covariances(item).sum())

    def replace_statistic(statistic: FeatureStatistic) -> GlobalModel:
        forged = GlobalModel(model.progress, model._arrays | {STATISTIC_NAME: statistic.pack_values()})
        return forge_constant_model(forged, np.zeros(len(model.job.labels)))

    def add_detectors(base: GlobalModel) -> GlobalModel:
        detectors = fit_detectors(shadows)[:, [label_index] * len(model.job.labels)]
        candidates = np.array([slope * detectors for slope, _ in SLOPES_AND_PEAKS])
        candidates[:, -1] -= np.prod(SLOPES_AND_PEAKS, axis=1)[:, None] / BIAS_INPUT
        indices = np.argmax(
            [measure_covariances(forge_linear_model(base, center, item)) for item in candidates], axis=0
        )
        columns = [candidates[indices[index], :, index] for index in range(len(model.job.labels))]
        return forge_linear_model(base, center, np.column_stack(columns))

    if model.statistic is None:
        return choose_model(iterate_forged_directions(model, shadows, label_index))
    best = choose_model(map(replace_statistic, iterate_forged_statistics(shadows, label_index)))
    if not compute_model_influence(roster_size):
        return best
    return choose_model([best, *map(add_detectors, (best, replace_statistic(forge_aligning_statistic(shadows))))])
