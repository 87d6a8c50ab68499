"""An uneven partition of one data set over simulated hospitals."""

from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import SPLIT_NAMES, DataError, Dataset, Examples
from padsum.datasets.label_alignment import declare_own_labels
from padsum.datasets.ownership import inherit_owner
from padsum.datasets.writer import stream_rows, write_datasets
from padsum.errors import ConfigError
from padsum.storage import lock_directory

DEFAULT_CONCENTRATION: Final = 0.5
_MIN_TRAIN_PATIENTS: Final = 8
_FITTING_STEP_COUNT: Final = 200


def partition_dataset(
    dataset: Dataset,
    hospital_count: int,
    seed: int = 0,
    concentration: float = DEFAULT_CONCENTRATION,
    site_sizes: Sequence[float] | None = None,
) -> list[Dataset]:
    """Return one data set in memory per hospital, as `assign_rows` divides them."""
    dataset = declare_own_labels(dataset)
    return [
        replace(
            dataset,
            train=dataset.train.select_rows(rows["train"]),
            validation=dataset.validation.select_rows(rows["validation"]),
            test=dataset.test.select_rows(rows["test"]),
        )
        for rows in assign_rows(dataset, hospital_count, seed, concentration, site_sizes)
    ]


def write_partition(dataset: Dataset, directories: list[Path], seed: int, concentration: float) -> list[int]:
    """Stream one part into each of `directories`, and return the parts' train example counts."""
    dataset = declare_own_labels(dataset)
    parts = assign_rows(dataset, len(directories), seed, concentration)
    with inherit_owner(directories[0]), lock_directory(directories[0]):
        write_datasets([stream_rows(path, dataset, rows) for path, rows in zip(directories, parts, strict=True)])
    return [len(rows["train"]) for rows in parts]


def assign_rows(
    dataset: Dataset, hospital_count: int, seed: int, concentration: float, site_sizes: Sequence[float] | None = None
) -> list[dict[str, NDArray[np.intp]]]:
    """Give each patient to one hospital.

    Each class is divided in Dirichlet(`concentration`) shares: a lower value makes sizes and prevalences more uneven.
    With `site_sizes`, the shares are rescaled so that the hospitals' expected sizes have those proportions.
    A patient's class is their rarest positive label. Every hospital gets 8 train patients if there are enough.
    If the patients are unknown, rows are divided instead, and the patients of the parts are unknown too.
    """
    if hospital_count < 1 or not 0 < concentration < np.inf:
        raise ConfigError(f"hospital_count={hospital_count} and concentration={concentration} must be positive")
    patient_count = _number_patients(dataset.train)[0]
    if patient_count < hospital_count:
        raise DataError(f"{patient_count} train patients are too few for hospital_count={hospital_count}")
    generator = np.random.default_rng(seed)
    positive_counts = (dataset.train.labels == 1).sum(axis=0)
    shares = generator.dirichlet(np.full(hospital_count, concentration), size=len(dataset.label_names) + 1)

    def classify_patients(examples: Examples) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        count, patient_numbers = _number_patients(examples)
        labels = np.zeros((count, len(dataset.label_names)), np.int8)
        np.maximum.at(labels, patient_numbers, examples.labels)
        return _choose_classes(labels, positive_counts), patient_numbers

    if site_sizes is not None:
        class_counts = np.bincount(classify_patients(dataset.train)[0], minlength=len(shares))
        shares = _fit_shares(shares, class_counts, np.array(site_sizes, float))

    def divide_rows(examples: Examples, min_count: int) -> list[NDArray[np.intp]]:
        classes, patient_numbers = classify_patients(examples)
        count = len(classes)
        owners = np.empty(count, int)
        for class_index, class_shares in enumerate(shares):
            is_member = classes == class_index
            owners[is_member] = generator.choice(hospital_count, np.count_nonzero(is_member), p=class_shares)
        while (counts := np.bincount(owners, minlength=hospital_count)).min() < min_count:
            owners[generator.choice(np.flatnonzero(owners == counts.argmax()))] = counts.argmin()
        row_owners = owners[patient_numbers]
        return [np.flatnonzero(row_owners == index) for index in range(hospital_count)]

    train_parts = divide_rows(dataset.train, min(_MIN_TRAIN_PATIENTS, patient_count // hospital_count))
    parts = zip(train_parts, divide_rows(dataset.validation, 0), divide_rows(dataset.test, 0), strict=True)
    return [dict(zip(SPLIT_NAMES, rows, strict=True)) for rows in parts]


def _fit_shares(
    shares: NDArray[np.float64], class_counts: NDArray[np.intp], site_sizes: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Iterative proportional fitting, which keeps the odds ratios between the hospitals' prevalences."""
    if not ((site_sizes > 0) & np.isfinite(site_sizes)).all():
        raise ConfigError(f"site_sizes={site_sizes.tolist()} must be positive")
    shares = shares + 1e-12
    for _ in range(_FITTING_STEP_COUNT):
        shares *= site_sizes / (class_counts @ shares)
        shares /= shares.sum(axis=1, keepdims=True)
    return shares


def _number_patients(examples: Examples) -> tuple[int, NDArray[np.intp]]:
    """Return the patient count, and each row's patient as a number below that count."""
    if examples.patient_indices is None:
        return len(examples), np.arange(len(examples))
    distinct_indices, patient_numbers = np.unique(examples.patient_indices, return_inverse=True)
    return len(distinct_indices), patient_numbers


def _choose_classes(labels: NDArray[np.int8], positive_counts: NDArray[np.int64]) -> NDArray[np.intp]:
    """Return the index of each row's rarest positive label, or the label count for a row without positives."""
    is_positive = labels == 1
    rarest: NDArray[np.intp] = np.where(is_positive, positive_counts, np.inf).argmin(axis=1)
    return np.where(is_positive.any(axis=1), rarest, labels.shape[1]).astype(np.intp)
