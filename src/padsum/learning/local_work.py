"""The computation on a hospital's own records. Every result has the sensitivity that `encoding` assumes."""

import math
import secrets

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import Dataset
from padsum.errors import PadsumError
from padsum.learning import encoding
from padsum.learning.evaluation import build_histograms, get_histogram_length
from padsum.learning.head import BuiltinHead
from padsum.learning.model import GlobalModel
from padsum.learning.trainer import Examples, FloatArray, PredictionUnsupportedError, Trainer, TrainerError

_NO_EXAMPLES = Examples(np.empty((0, 0), np.float32), np.empty((0, 0), np.int8))


class NonFiniteUpdateError(PadsumError):
    """The local result has a NaN or an infinite value, so the hospital skips its turn."""


def compute_values(model: GlobalModel, dataset: Dataset | None, trainer: Trainer | None) -> NDArray[np.floating]:
    """Return this hospital's exact values for the model's next round. `trainer` is None for the built-in head."""
    kind = model.progress.kind
    examples = _NO_EXAMPLES if dataset is None else dataset.splits[model.progress.split]
    values: NDArray[np.floating]
    if kind == "training" and trainer is not None:
        return _compute_clipped_update(model, examples, trainer)
    if kind == "training":
        values = BuiltinHead(model.job).sum_clipped_gradients(model.parameters, examples, model.job.get_clip_norm())
    elif kind == "centering":
        values = BuiltinHead(model.job).sum_unit_features(examples)
    else:
        values = _compute_histograms(model, examples, trainer)
    if not np.isfinite(values).all():
        raise NonFiniteUpdateError(f"the {kind} result has NaN or infinite values; check the data set's features")
    values *= encoding.compute_record_weight(len(examples), encoding.get_max_weight(model.progress))
    return values


def _compute_clipped_update(model: GlobalModel, examples: Examples, trainer: Trainer) -> FloatArray:
    """Return the plug-in's change of the parameters, clipped to `clip_norm` and divided by it."""
    parameters = np.asarray(trainer.train(model.parameters.copy(), examples, secrets.randbits(32)), np.float32)
    if parameters.shape != model.parameters.shape:
        raise TrainerError(f"the trainer returned shape={parameters.shape}; expected {model.parameters.shape}")
    update = parameters - model.parameters
    norm = math.sqrt(np.einsum("i,i", update, update, dtype=np.float64))
    if not math.isfinite(norm):
        raise NonFiniteUpdateError("the trainer returned NaN or infinite parameters")
    update *= np.float32(1 / max(norm, model.job.get_clip_norm()))
    return update


def _compute_histograms(model: GlobalModel, examples: Examples, trainer: Trainer | None) -> NDArray[np.float64]:
    empty_histograms = np.zeros(get_histogram_length(len(model.job.labels)))
    if not len(examples):
        return empty_histograms
    try:
        scores = (trainer or BuiltinHead(model.job)).predict(model.parameters.copy(), examples.features)
    except PredictionUnsupportedError:
        return empty_histograms
    if scores.shape != examples.labels.shape or not np.isfinite(scores).all():
        raise TrainerError(f"predict returned shape={scores.shape}; expected finite {examples.labels.shape}")
    return build_histograms(scores, examples.labels)
