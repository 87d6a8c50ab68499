"""Adapts a federated head to one site's own records. See journal/decisions/personalization.md.

A label with the prevalence p has the target (label - p) / (p (1 - p)), whose mean is about the centered logit. The
site's weights are a multiple of the federated ones plus a Gaussian deviation. The marginal likelihood weighs each
multiple and each variance of the deviation, so a site with few cases keeps the federated weights.
"""

import itertools
from dataclasses import dataclass
from typing import Final, TypeAlias

import numpy as np
from numpy.typing import NDArray
from scipy import special  # type: ignore[import-untyped]

from padsum.datasets.dataset import MISSING_LABEL, DataError, Dataset
from padsum.learning.head import BIAS_INPUT, BuiltinHead
from padsum.learning.weights import Weights
from padsum.learning.whitening import normalize_rows

Values: TypeAlias = NDArray[np.float64]

# Both grids are standard deviations of a part of the logit: the federated one, and the site's own.
_FEDERATED_DEVIATIONS: Final = np.geomspace(0.03, 4, 22)
_LOCAL_DEVIATIONS: Final = np.geomspace(0.03, 8, 17)
# A weight's prior variance is proportional to its direction's variance to this power. -1 is the whitened prior.
_SPECTRUM_EXPONENTS: Final = (0.0, -0.5, -1.0)
# The deviation of the logarithm of each part, between labels and before any record.
_LABEL_SPREAD: Final = 0.35
_PRIOR_SPREAD: Final = 1.0
_PRIOR_DEVIATIONS: Final = (1.0, 0.3)
# The federated logit can fit a few records perfectly by chance.
_MIN_NOISE_SHARE: Final = 0.1


@dataclass(frozen=True)
class Personalization:
    """`local` has seen only the site's records. Neither it nor `adapted` is differentially private."""

    federated: Weights
    local: Weights
    adapted: Weights


class _Inputs:
    """The principal axes of weighted rows, with the sum of squares along each."""

    def __init__(self, inputs: NDArray[np.float32], row_weights: Values) -> None:
        self.row_weights, self.mean = row_weights, np.average(inputs, 0, row_weights)
        centered = (inputs - self.mean.astype(np.float32)) * np.sqrt(row_weights, dtype=np.float32)[:, None]
        scores, singular_values, axes = np.linalg.svd(centered, full_matrices=False)
        rank = np.count_nonzero(singular_values > max(1e-4 * singular_values[0], 1e-6))
        self.scores, self.singular_values, self.axes = scores[:, :rank], singular_values[:rank], axes[:rank]


class _LabelFit:
    """For each exponent, local and federated deviation: the log marginal likelihood, and the posterior mean."""

    def __init__(self, inputs: _Inputs, labels: NDArray[np.int8], prior_weights: Values) -> None:
        self._inputs, norms = inputs, inputs.singular_values.astype(np.float64)
        self._prevalence = float(np.average(labels, weights=inputs.row_weights))
        noise_variance, patient_count = 1 / (self._prevalence * (1 - self._prevalence)), inputs.row_weights.sum()
        targets = (labels - self._prevalence) * noise_variance * np.sqrt(inputs.row_weights) @ inputs.scores
        prior_logits = norms * (inputs.axes @ prior_weights)
        scale = np.sqrt(patient_count) / max(float(np.linalg.norm(prior_logits)), 1e-30)
        self._prior_weights = prior_weights * scale
        explained_variance = (targets @ prior_logits * scale / patient_count) ** 2
        noise_variance = max(noise_variance - explained_variance, _MIN_NOISE_SHARE * noise_variance)
        self._residuals = targets - np.outer(_FEDERATED_DEVIATIONS, prior_logits * scale)
        shares = norms ** (2 + 2 * np.array(_SPECTRUM_EXPONENTS)[:, None, None])
        variances = patient_count * _LOCAL_DEVIATIONS[:, None] ** 2 * shares / shares.sum(axis=2, keepdims=True)
        # With fewer rows than inputs, the other directions hold the rest of a deviation.
        variances *= len(norms) / inputs.axes.shape[1]
        precisions = 1 / (variances + noise_variance)
        self._gains = variances * precisions / norms
        self.log_likelihoods = (np.log(precisions).sum(axis=2, keepdims=True) - precisions @ self._residuals.T**2) / 2

    def compute_weights(self, posterior: Values) -> Values:
        """Return the mean weights under `posterior`. The last one is that of BIAS_INPUT."""
        weights = ((posterior @ self._residuals) * self._gains).sum(axis=(0, 1)) @ self._inputs.axes
        weights += posterior.sum(axis=(0, 1)) @ _FEDERATED_DEVIATIONS * self._prior_weights
        return np.append(weights, (special.logit(self._prevalence) - weights @ self._inputs.mean) / BIAS_INPUT)


def personalize_weights(federated: Weights, dataset: Dataset) -> Personalization:
    """Fit on the train and validation splits. A label without both classes there keeps its federated weights."""
    job = federated.job
    if not job.has_builtin_head:
        raise DataError(f"only the built-in head can be personalized, not job.trainer={job.trainer!r}")
    head, splits = BuiltinHead(job), (dataset.train, dataset.validation)
    center, prior = federated.parameters[: head.center_count], head.compute_linear_weights(federated.parameters)
    inputs = np.concatenate([normalize_rows(normalize_rows(split.features) - center) for split in splits])
    labels = np.concatenate([split.labels for split in splits])
    row_weights = np.concatenate([_weigh_rows(len(split), split.patient_indices) for split in splits])
    local_fits, adapted_fits = {}, {}
    masks = {index: column != MISSING_LABEL for index, column in enumerate(labels.T) if 0 in column and 1 in column}
    get_key = {index: mask.tobytes() for index, mask in masks.items()}.__getitem__
    for _, group in itertools.groupby(sorted(masks, key=get_key), get_key):
        mask = masks[(indexes := list(group))[0]]
        if not len((group_inputs := _Inputs(inputs[mask], row_weights[mask])).axes):
            continue
        for index in indexes:
            local_fits[index] = _LabelFit(group_inputs, labels[mask, index], np.zeros(head.center_count))
            adapted_fits[index] = _LabelFit(group_inputs, labels[mask, index], prior[index, :-1])

    def build_weights(fits: dict[int, _LabelFit], weights: Values) -> Weights:
        posteriors = _compute_posteriors(np.array([fit.log_likelihoods for fit in fits.values()])) if fits else ()
        for (index, fit), posterior in zip(fits.items(), posteriors, strict=True):
            weights[index] = fit.compute_weights(posterior)
        parameters = np.concatenate([center, head.expand_linear_weights(weights)])
        personalized = Weights(federated.job_settings, parameters, federated.round_count, is_personalized=True)
        return personalized.remove_privacy_claim()

    return Personalization(
        federated, build_weights(local_fits, np.zeros_like(prior)), build_weights(adapted_fits, prior)
    )


def _weigh_rows(row_count: int, patient_indices: NDArray[np.int32] | None) -> Values:
    """A patient's images are not independent, so together they count once."""
    if patient_indices is None:
        return np.ones(row_count)
    _, inverse, counts = np.unique(patient_indices, return_inverse=True, return_counts=True)
    return np.asarray(1 / counts[inverse])


def _compute_posteriors(log_likelihoods: Values) -> Values:
    """The labels share the exponent, and their two deviations scatter around common ones. Axis 0 is the label."""
    grids = _LOCAL_DEVIATIONS, _FEDERATED_DEVIATIONS
    local, federated = (special.softmax(_compute_log_density(grid, grid[:, None], _LABEL_SPREAD), 1) for grid in grids)
    likelihoods = np.exp(log_likelihoods - log_likelihoods.max(axis=(1, 2, 3), keepdims=True))
    evidence = np.maximum(local @ likelihoods @ federated.T, 1e-300)
    log_prior = _compute_log_density(_FEDERATED_DEVIATIONS, _PRIOR_DEVIATIONS[0], _PRIOR_SPREAD / 2)
    log_prior = log_prior + _compute_log_density(_LOCAL_DEVIATIONS[:, None], _PRIOR_DEVIATIONS[1], _PRIOR_SPREAD)
    common = special.softmax(np.log(evidence).sum(axis=0) + log_prior)
    return np.asarray(likelihoods * (local.T @ (common / evidence) @ federated))


def _compute_log_density(values: Values, median: Values | float, spread: float) -> Values:
    return np.asarray(-((np.log(values / median) / spread) ** 2) / 2)
