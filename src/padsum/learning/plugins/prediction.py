"""Scores of an exported model, with the built-in head or a plug-in."""

from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from functools import partial
from typing import Final, TypeAlias, cast

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import Dataset
from padsum.datasets.label_alignment import (
    align_labels,
    declare_own_labels,
    describe_dropped_label,
    find_further_indices,
    find_label_indices,
)
from padsum.datasets.policy import describe_undeclared_labels, has_labels_from_records
from padsum.errors import ConfigError, PadsumError
from padsum.formatting import format_names
from padsum.learning.admission import get_data_fields
from padsum.learning.calibration import convert_to_logits
from padsum.learning.head import BuiltinHead
from padsum.learning.job import JobSpec
from padsum.learning.plugins.isolation import IsolatedTrainer, check_values
from padsum.learning.trainer import GradientTrainer, Inputs, Plugin, create_context
from padsum.learning.weights import Weights

# A model on pixels may need hours for a whole data set, and the user can interrupt it.
LOCAL_TIMEOUT_S: Final = 86_400.0

Predictor: TypeAlias = Callable[[Inputs], NDArray[np.floating]]


@contextmanager
def open_predictor(weights: Weights, trainer_path: str | None) -> Iterator[Predictor]:
    """Yield a function from features, or images, to logits before calibration. Probabilities would saturate."""
    job = weights.job
    if job.has_builtin_head:
        if trainer_path not in (None, job.trainer):
            raise ConfigError(f"--trainer={trainer_path!r} does not apply: the model has the built-in head")
        yield create_predictor(weights, None)
        return
    with open_plugin(job, trainer_path) as trainer:
        yield create_predictor(weights, trainer)


def create_predictor(weights: Weights, plugin: Plugin | None) -> Predictor:
    """`plugin` is None for the built-in head. Only that and a module give logits; others give probabilities."""
    if plugin is None:
        return partial(BuiltinHead(weights.job).compute_logits, weights.parameters)
    has_module = weights.job.has_module
    predict = cast(GradientTrainer, plugin).compute_logits if has_module else plugin.predict

    def compute_logits(inputs: Inputs) -> NDArray[np.floating]:
        values = predict(weights.parameters, inputs)
        check_values(values, is_probability=not has_module)
        return values if has_module else convert_to_logits(values)

    return compute_logits


def open_plugin(job: JobSpec, trainer_path: str | None) -> closing[IsolatedTrainer]:
    return closing(IsolatedTrainer(check_trainer_path(job, trainer_path), create_context(job), LOCAL_TIMEOUT_S))


def check_trainer_path(job: JobSpec, trainer_path: str | None) -> str:
    """`trainer_path` must come from the user: a model file never decides which code runs."""
    if trainer_path is None:
        raise ConfigError(
            f"the model was trained with the plug-in {job.trainer!r}; if you trust that code, name it with --trainer"
        )
    return trainer_path


def align_dataset(job: JobSpec, dataset: Dataset) -> Dataset:
    """Return `dataset` with the labels of `job`, as a hospital reads it. Raise if it does not fit the model."""
    if has_labels_from_records(dataset.selection) and dataset.label_names != job.labels:
        dataset = declare_own_labels(dataset)
        if problem := describe_undeclared_labels(dataset.selection, job.labels):
            raise PadsumError(f"the model has the labels {list(job.labels)}, but the data set {problem}")
        if problem := describe_dropped_label(dataset, job.labels):
            raise PadsumError(problem)
        aligned = align_labels(dataset, job.labels)
        _check_negatives(dataset, aligned)
        dataset = aligned
    elif dataset.label_names == job.labels:
        dataset = align_labels(dataset, job.labels)
    for name, value in get_data_fields(job, dataset).items():
        if value != getattr(job, name):
            raise PadsumError(f"{name}={value!r} differs from the model's {getattr(job, name)!r}")
    return dataset


def _check_negatives(dataset: Dataset, aligned: Dataset) -> None:
    """Images with another finding are the hard negatives, so metrics without them would overstate a model."""
    further_indices = find_further_indices(dataset, aligned.label_names)
    for column, index in enumerate(find_label_indices(dataset, aligned.label_names)):
        pairs = zip(dataset.splits.values(), aligned.splits.values(), strict=True) if index >= 0 else ()
        changed_rows = (old.labels[old.labels[:, index] != new.labels[:, column]] for old, new in pairs)
        if count := sum(np.count_nonzero(rows[:, further_indices].any(axis=1)) for rows in changed_rows):
            findings = [dataset.label_names[item] for item in further_indices]
            raise PadsumError(
                f"{count} images have findings that the model lacks ({format_names(findings, len(findings))}), "
                f"and may or may not be negative for {aligned.label_names[column]!r}; import the data set with a "
                "--label for each of the model's labels, and with --other-findings negative or --other-findings missing"
            )
