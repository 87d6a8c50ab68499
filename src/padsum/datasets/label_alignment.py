"""A data set whose labels are the findings that occur in it, read with other labels.

One patient can add such a label, so each row's values follow from that row, and no difference causes an error.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import MISSING_LABEL, Dataset, Examples
from padsum.datasets.label_layouts import NO_FINDING_NAMES
from padsum.datasets.names import get_name_key, is_negation
from padsum.datasets.policy import has_labels_from_records


def align_labels(dataset: Dataset, label_names: Sequence[str]) -> Dataset:
    """Return `dataset` with `label_names` if its labels are from its records, and otherwise unchanged.

    A further finding may be a synonym or a subtype of any of `label_names`, so its rows have no negatives. Only a
    negation, such as "no_mass", leaves that of its label.
    """
    names = dataset.label_names
    if not has_labels_from_records(dataset.selection) or tuple(label_names) == names:
        return dataset
    indices = find_label_indices(dataset, label_names)
    is_further = np.isin(np.arange(len(names)), indices, invert=True)
    # By further finding and label.
    may_imply = np.array([[not is_negation(name, label) for label in label_names] for name in names])[is_further]

    def align_split(examples: Examples) -> Examples:
        labels = np.column_stack([examples.labels, compute_absent_label(examples.labels)]).take(indices, axis=1)
        labels[(labels == 0) & ((examples.labels[:, is_further] != 0) @ may_imply)] = MISSING_LABEL
        return replace(examples, labels=labels)

    train, validation, test = map(align_split, dataset.splits.values())
    return replace(dataset, label_names=tuple(label_names), train=train, validation=validation, test=test)


def find_label_indices(dataset: Dataset, label_names: Sequence[str]) -> list[int]:
    """Return each label's column in `dataset`, or -1. As in an import, "covid19" and "covid_19" are one name."""
    names, keys = dataset.label_names, list(map(get_name_key, dataset.label_names))
    return [
        names.index(name) if name in names else keys.index(key) if (key := get_name_key(name)) in keys else -1
        for name in label_names
    ]


def describe_dropped_label(dataset: Dataset, label_names: Sequence[str]) -> str | None:
    """Return one of `label_names` that `dataset` lacks even if records have it. That follows from options alone."""
    label_map = dataset.selection.label_map
    target_keys = {get_name_key(name) for names in label_map.values() for name in names}
    dropped_keys = set(map(get_name_key, label_map)) - target_keys
    for name in label_names:
        if get_name_key(name) in dropped_keys:
            return f"job.labels has {name!r}, which the data set's --label-map renames or ignores"
        if name in NO_FINDING_NAMES and name not in dataset.label_names:
            return f"job.labels has {name!r}, which is a label of the data set only if its import has it as --label"
    return None


def compute_absent_label(labels: NDArray[np.int8]) -> NDArray[np.int8]:
    """Return each row's value for a finding that no row names. A row that was not assessed has no negative."""
    is_assessed = (labels == 0).any(axis=1) | (labels != MISSING_LABEL).all(axis=1)
    return np.where(is_assessed, 0, MISSING_LABEL).astype(np.int8)
