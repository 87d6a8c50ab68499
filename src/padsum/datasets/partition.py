"""An uneven partition of one data set over simulated hospitals."""

from dataclasses import replace
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import DataError, Dataset, Examples
from padsum.errors import ConfigError

DEFAULT_CONCENTRATION: Final = 0.5
_MIN_TRAIN_EXAMPLES: Final = 8


def partition_dataset(
    dataset: Dataset, hospital_count: int, seed: int = 0, concentration: float = DEFAULT_CONCENTRATION
) -> list[Dataset]:
    """Give each train and validation example to one hospital. The test split stays central, so the parts have none.

    Each class is divided in Dirichlet(`concentration`) shares: a lower value makes sizes and prevalences more uneven.
    An example's class is its rarest positive label. Every hospital gets 8 train examples if there are enough.
    """
    if hospital_count < 1 or not 0 < concentration < np.inf:
        raise ConfigError(f"hospital_count={hospital_count} and concentration={concentration} must be positive")
    if len(dataset.train) < hospital_count:
        raise DataError(f"{len(dataset.train)} train examples are too few for hospital_count={hospital_count}")
    generator = np.random.default_rng(seed)
    positive_counts = (dataset.train.labels == 1).sum(axis=0)
    shares = generator.dirichlet(np.full(hospital_count, concentration), size=len(dataset.label_names) + 1)

    def divide_examples(examples: Examples, min_count: int) -> list[Examples]:
        classes = _choose_classes(examples.labels, positive_counts)
        owners = np.empty(len(examples), int)
        for class_index, class_shares in enumerate(shares):
            is_member = classes == class_index
            owners[is_member] = generator.choice(hospital_count, np.count_nonzero(is_member), p=class_shares)
        while (counts := np.bincount(owners, minlength=hospital_count)).min() < min_count:
            owners[generator.choice(np.flatnonzero(owners == counts.argmax()))] = counts.argmin()
        return [examples.select_rows(np.flatnonzero(owners == index)) for index in range(hospital_count)]

    train_parts = divide_examples(dataset.train, min(_MIN_TRAIN_EXAMPLES, len(dataset.train) // hospital_count))
    validation_parts = divide_examples(dataset.validation, 0)
    no_examples = dataset.test.select_rows(slice(0))
    return [
        replace(dataset, train=train, validation=validation, test=no_examples)
        for train, validation in zip(train_parts, validation_parts, strict=True)
    ]


def _choose_classes(labels: NDArray[np.int8], positive_counts: NDArray[np.int64]) -> NDArray[np.intp]:
    """Return the index of each row's rarest positive label, or the label count for a row without positives."""
    is_positive = labels == 1
    rarest: NDArray[np.intp] = np.where(is_positive, positive_counts, np.inf).argmin(axis=1)
    return np.where(is_positive.any(axis=1), rarest, labels.shape[1]).astype(np.intp)
