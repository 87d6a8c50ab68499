"""A data set whose labels are the findings that occur in it, read with other labels.

One patient can add such a label, so each row's values follow from that row, and no difference causes an error.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import MISSING_LABEL, Dataset, Examples
from padsum.datasets.policy import has_labels_from_records


def align_labels(dataset: Dataset, label_names: Sequence[str]) -> Dataset:
    """Return `dataset` with `label_names` if its labels are from its records, and otherwise unchanged.

    A further finding may be another spelling or a subtype of any of `label_names`, so its rows have no negatives.
    """
    names = dataset.label_names
    if not has_labels_from_records(dataset.selection) or tuple(label_names) == names:
        return dataset
    indices = [names.index(name) if name in names else -1 for name in label_names]
    is_further = np.array([name not in label_names for name in names], bool)

    def align_split(examples: Examples) -> Examples:
        labels = np.column_stack([examples.labels, compute_absent_label(examples.labels)]).take(indices, axis=1)
        labels[(labels == 0) & examples.labels[:, is_further].any(axis=1, keepdims=True)] = MISSING_LABEL
        return replace(examples, labels=labels)

    train, validation, test = map(align_split, dataset.splits.values())
    return replace(dataset, label_names=tuple(label_names), train=train, validation=validation, test=test)


def compute_absent_label(labels: NDArray[np.int8]) -> NDArray[np.int8]:
    """Return each row's value for a finding that no row names. A row that was not assessed has no negative."""
    is_assessed = (labels == 0).any(axis=1) | (labels != MISSING_LABEL).all(axis=1)
    return np.where(is_assessed, 0, MISSING_LABEL).astype(np.int8)
