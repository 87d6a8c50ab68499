"""A data set whose labels are the findings that occur in it, read with other labels.

One patient can add such a label, so each row's values follow from that row, and no difference causes an error.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import MISSING_LABEL, Dataset, Examples
from padsum.datasets.denials import (
    NO_FINDING_NAMES,
    decide_normal_value,
    denies_finding,
    find_denial_pairs,
    may_include_normal,
)
from padsum.datasets.names import find_related_names, get_name_key, is_negation
from padsum.datasets.policy import Selection, has_labels_from_records, list_target_keys, list_undeclared_labels


def align_labels(dataset: Dataset, label_names: Sequence[str]) -> Dataset:
    """Return `dataset` with `label_names` if its labels are from its records, and otherwise unchanged.

    The rows of a further finding keep only the negatives that `_may_imply_label` permits.
    """
    if not has_labels_from_records(dataset.selection):
        return dataset
    aligned = dataset
    if tuple(label_names) != dataset.label_names:
        may_imply_label = partial(_may_imply_label, dataset.selection)
        aligned = _select_labels(dataset, label_names, find_further_indices(dataset, label_names), may_imply_label)
    return _correct_denials(dataset, aligned)


def _may_imply_label(selection: Selection, finding: str, label: str) -> bool:
    """Return whether `finding` may be a synonym or a subtype of `label`, given the import's options and both names."""
    is_negative = selection.unlisted_sources is not None and selection.unlisted_sources.are_further_labels_negative
    is_mapped = get_name_key(finding) in list_target_keys(selection) and not list_undeclared_labels(selection, [label])
    if not (is_negative or is_mapped) or may_include_normal(label):  # An image of "edema" may be one of "no_mass".
        return True
    return bool(find_related_names(label, [finding], includes_parents=True))


def list_undecided_findings(dataset: Dataset, label_names: Sequence[str]) -> list[str]:
    """Return the further findings whose rows `align_labels` may leave without a negative."""
    names = [dataset.label_names[index] for index in find_further_indices(dataset, label_names)]
    return [name for name in names if any(_may_imply_label(dataset.selection, name, label) for label in label_names)]


def align_counted_labels(dataset: Dataset, label_names: Sequence[str]) -> Dataset:
    """Return `dataset` with `label_names`. An image with a finding is a negative only for a declared label."""
    undeclared_names = list_undeclared_labels(dataset.selection, label_names)
    finding_indices = find_further_indices(dataset, ())
    aligned = _select_labels(dataset, label_names, finding_indices, lambda _, label: label in undeclared_names)
    return _correct_denials(dataset, aligned) if has_labels_from_records(dataset.selection) else aligned


def declare_own_labels(dataset: Dataset) -> Dataset:
    """Return `dataset` as assessed for each finding that occurs in it. No hospital may send a result of that."""
    unlisted = dataset.selection.unlisted_sources
    if unlisted is None or not list_undeclared_labels(dataset.selection, dataset.label_names):
        return dataset
    unlisted = msgspec.structs.replace(unlisted, assessed_labels=dataset.label_names)
    return replace(dataset, selection=msgspec.structs.replace(dataset.selection, unlisted_sources=unlisted))


def _select_labels(
    dataset: Dataset,
    label_names: Sequence[str],
    finding_indices: Sequence[int],
    may_imply_label: Callable[[str, str], bool],
) -> Dataset:
    """A row with a finding of `finding_indices` is negative for no label that it may imply and does not negate."""
    indices = find_label_indices(dataset, label_names)
    may_imply = np.zeros((len(dataset.label_names), len(label_names)), bool)
    for index in finding_indices:
        name = dataset.label_names[index]
        may_imply[index] = [
            may_imply_label(name, label) and not (is_negation(name, label) or denies_finding(label, name))
            for label in label_names
        ]

    def align_split(examples: Examples) -> Examples:
        labels = _append_absent_labels(examples).take(indices, axis=1)
        if may_imply.any():
            labels[(labels == 0) & ((examples.labels != 0) @ may_imply)] = MISSING_LABEL
        return replace(examples, labels=labels)

    train, validation, test = map(align_split, dataset.splits.values())
    return replace(dataset, label_names=tuple(label_names), train=train, validation=validation, test=test)


def _correct_denials(dataset: Dataset, aligned: Dataset) -> Dataset:
    """Return `aligned`, in which no normal image, and no negative for "mass", is negative for a label "no_mass"."""
    names, label_map = aligned.label_names, dataset.selection.label_map
    normal_values = {index: decide_normal_value(name, label_map) for index, name in enumerate(names)}
    normal_values = {index: value for index, value in normal_values.items() if value != 0}
    pairs = find_denial_pairs(names, label_map)
    if not (normal_values or pairs):
        return aligned
    indices = find_further_indices(dataset, ())
    # A row with an ignored finding is stored as a normal one is.
    ignores_findings = any(not labels for source, labels in label_map.items() if source not in NO_FINDING_NAMES)

    def correct_split(stored: Examples, examples: Examples) -> Examples:
        findings, labels = _append_absent_labels(stored)[:, [*indices, -1]], np.array(examples.labels)
        has_no_finding, is_normal = (findings != 1).all(axis=1), (findings == 0).all(axis=1) & (not ignores_findings)
        for index, value in normal_values.items():
            is_selected = has_no_finding & (labels[:, index] == 0)
            labels[is_selected, index] = np.where(is_normal[is_selected], value or MISSING_LABEL, MISSING_LABEL)
        for index, denial_index in pairs:
            labels[(labels[:, index] == 0) & (labels[:, denial_index] == 0), denial_index] = MISSING_LABEL
        return replace(examples, labels=labels)

    train, validation, test = map(correct_split, dataset.splits.values(), aligned.splits.values())
    return replace(aligned, train=train, validation=validation, test=test)


def _append_absent_labels(examples: Examples) -> NDArray[np.int8]:
    # Without `absent_labels`, the source may have had no column for a label.
    absent_labels = np.int8(MISSING_LABEL) if examples.absent_labels is None else examples.absent_labels
    return np.column_stack([examples.labels, np.broadcast_to(absent_labels, len(examples))])


def find_label_indices(dataset: Dataset, label_names: Sequence[str]) -> list[int]:
    """Return each label's column in `dataset`, or -1. As in an import, "covid19" and "covid_19" are one name."""
    names, keys = dataset.label_names, list(map(get_name_key, dataset.label_names))
    return [
        names.index(name) if name in names else keys.index(key) if (key := get_name_key(name)) in keys else -1
        for name in label_names
    ]


def find_further_indices(dataset: Dataset, label_names: Sequence[str]) -> list[int]:
    """Return the columns of the findings outside `label_names`. A map can add the label "normal", which is none."""
    indices, names = find_label_indices(dataset, label_names), dataset.label_names
    return [index for index, name in enumerate(names) if index not in indices and name not in NO_FINDING_NAMES]


def describe_dropped_label(dataset: Dataset, label_names: Sequence[str]) -> str | None:
    """Return one of `label_names` that `dataset` lacks even if records have it. That follows from options alone."""
    dropped_keys = set(map(get_name_key, dataset.selection.label_map)) - list_target_keys(dataset.selection)
    for name in label_names:
        if get_name_key(name) in dropped_keys:
            return f"job.labels has {name!r}, which the data set's --label-map renames or ignores"
        if name in NO_FINDING_NAMES and name not in dataset.label_names:
            return f"job.labels has {name!r}, which is a label of the data set only if its import has it as --label"
    return None
