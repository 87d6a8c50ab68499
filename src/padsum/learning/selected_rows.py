"""A computation on the selected patients of a data set, which takes about as long as one on all of them."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any, cast

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import Dataset, Examples
from padsum.learning.local_work import LocalResult, hide_failure
from padsum.learning.model import GlobalModel
from padsum.learning.privacy.selections import SelectedPatients
from padsum.learning.trainer import ClipSettings, FloatArray, GradientTrainer, Inputs, Plugin, select_inputs

Computation = Callable[[GlobalModel, Dataset, Plugin | None], LocalResult]


def compute_on_selection(
    compute: Computation,
    model: GlobalModel,
    dataset: Dataset,
    trainer: Plugin | None,
    patients: SelectedPatients | None,
    row_masks: list[NDArray[np.bool_]] | None = None,
) -> LocalResult:
    """Return the result of `compute` for only those rows of `dataset` that `patients` and `row_masks` both select.

    None selects all rows. `row_masks` has one mask per split.
    """
    try:
        return _compute_on_copies(compute, model, dataset, trainer, patients, row_masks)
    except MemoryError as error:  # One patient can decide whether the rows are copied.
        return hide_failure(model, dataset.splits[model.progress.split], error)


def _compute_on_copies(
    compute: Computation,
    model: GlobalModel,
    dataset: Dataset,
    trainer: Plugin | None,
    patients: SelectedPatients | None,
    row_masks: list[NDArray[np.bool_]] | None,
) -> LocalResult:
    splits = list(dataset.splits.values())
    masks = row_masks or [np.ones(len(examples), bool) for examples in splits]
    if patients is not None:
        masks = [
            mask & patients.match_hashes(cast(Any, item.patient_hashes))
            for item, mask in zip(splits, masks, strict=True)
        ]
    if model.job.has_opaque_plugin:  # It takes no weights, and has a fixed duration.
        train, validation, test = map(Examples.select_rows, splits, map(np.flatnonzero, masks))
        return compute(model, replace(dataset, train=train, validation=validation, test=test), trainer)
    selected = _Subset(model, dataset, trainer, masks)
    result = compute(model, selected.dataset, selected.trainer)
    # The time until the site is ready must not count the patients who are left out, so they take their time too, and
    # that result is discarded. A module spends that time in any call, but gets none for an empty split.
    others = _Subset(model, dataset, trainer, [~mask & (trainer is None or not mask.any()) for mask in masks])
    compute(model, others.dataset, others.trainer)
    return result


class _Subset:
    """`dataset` has only the rows in `masks`, and `trainer` accepts the inputs of its splits.

    A module's process maps and caches whole files, and a copy of the images could exceed the size of a message. So it
    gets each whole split, with a weight of 0 for the other rows, and their scores are dropped.
    """

    def __init__(
        self, model: GlobalModel, dataset: Dataset, trainer: Plugin | None, masks: list[NDArray[np.bool_]]
    ) -> None:
        self._module = cast(GradientTrainer, trainer)
        self._origins: dict[int, tuple[Inputs, NDArray[np.int8], NDArray[np.bool_]]] = {}  # By the ID of the inputs.
        splits = []
        for examples, mask in zip(dataset.splits.values(), masks, strict=True):
            splits.append(subset := _select_rows(examples, mask))
            origin = select_inputs(model.job, examples), examples.labels, mask
            self._origins[id(select_inputs(model.job, subset))] = origin
        self.dataset = replace(dataset, train=splits[0], validation=splits[1], test=splits[2])
        self.trainer = None if trainer is None else cast(GradientTrainer, self)

    def sum_features(self, parameters: FloatArray, inputs: Inputs, weights: FloatArray) -> FloatArray:
        all_inputs, _, mask = self._origins[id(inputs)]
        return self._module.sum_features(parameters, all_inputs, _spread_weights(weights, mask))

    def sum_gradients(
        self, parameters: FloatArray, inputs: Inputs, labels: NDArray[np.int8], weights: FloatArray, clip: ClipSettings
    ) -> FloatArray:
        all_inputs, all_labels, mask = self._origins[id(inputs)]
        return self._module.sum_gradients(parameters, all_inputs, all_labels, _spread_weights(weights, mask), clip)

    def get_failed_weight(self) -> float:
        return self._module.get_failed_weight()

    def compute_logits(self, parameters: FloatArray, inputs: Inputs) -> FloatArray:
        all_inputs, _, mask = self._origins[id(inputs)]
        return self._module.compute_logits(parameters, all_inputs)[mask]


def _select_rows(examples: Examples, mask: NDArray[np.bool_]) -> Examples:
    """The result has a placeholder for the images, which occupies no memory."""
    subset = replace(examples, images=None, patient_aliases=None).select_rows(np.flatnonzero(mask))
    if examples.images is None:
        return subset
    return replace(subset, images=np.broadcast_to(np.uint8(0), (len(subset), *examples.images.shape[1:])))


def _spread_weights(weights: FloatArray, mask: NDArray[np.bool_]) -> FloatArray:
    all_weights = np.zeros(len(mask), weights.dtype)
    all_weights[mask] = weights
    return all_weights
