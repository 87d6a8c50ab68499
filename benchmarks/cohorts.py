"""Synthetic feature cohorts, from which any number of fresh patients can be drawn, and ways to divide a data set."""

from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from scipy.special import ndtr, ndtri

from padsum.datasets.dataset import Dataset, Examples, assume_one_image_per_patient, load_dataset
from padsum.learning.job import JobSpec


@dataclass(frozen=True)
class Cohort:
    """Features have a common offset and a decaying spectrum. A positive label moves them along its own direction.

    Each finding has a random severity, so scores are skewed and the classes have unequal variances.
    """

    prevalences: NDArray[np.float64]
    directions: NDArray[np.float32]  # (label, feature), in deviations of each feature.
    deviations: NDArray[np.float32]
    offset: NDArray[np.float32]
    label_correlation: float = 0.0  # Of normal variables, whose lowest values are the positives.

    def draw_examples(self, count: int, generator: np.random.Generator) -> Examples:
        ranks = generator.random((count, len(self.prevalences)))
        if share := self.label_correlation:
            ranks = ndtr(ndtri(ranks) * (1 - share) ** 0.5 + generator.standard_normal((count, 1)) * share**0.5)
        labels = ranks < self.prevalences
        severities = (labels * generator.gamma(4, 1 / 4, labels.shape)).astype(np.float32)
        features = generator.standard_normal((count, len(self.offset)), np.float32) + severities @ self.directions
        return Examples(features * self.deviations + self.offset, labels.astype(np.int8))

    def draw_dataset(self, train_count: int, test_count: int, generator: np.random.Generator) -> Dataset:
        """The validation split is as large as the test split."""
        names = tuple(f"label{index}" for index in range(len(self.prevalences)))
        splits = (self.draw_examples(count, generator) for count in (train_count, test_count, test_count))
        return assume_one_image_per_patient(Dataset("cohort", names, *splits))


def create_cohort(
    prevalences: NDArray[np.float64], separations: NDArray[np.float64], feature_count: int, seed: int
) -> Cohort:
    """`separations` are the distances between each label's class means, in deviations."""
    generator = np.random.default_rng(seed)
    deviations = (1 + np.arange(feature_count)) ** -0.5
    directions = generator.standard_normal((len(prevalences), feature_count)) * deviations**0.5
    directions *= (separations / np.linalg.norm(directions, axis=1))[:, None]
    offset = generator.standard_normal(feature_count) * np.linalg.norm(deviations) / feature_count**0.5
    return Cohort(prevalences, *(array.astype(np.float32) for array in (directions, deviations, offset)))


def open_dataset(source: str, seed: int) -> Dataset:
    """`source` is an imported data set, or a cohort of 40,000 train patients: PREVALENCE, or LOW,HIGH for 14 labels.

    LOW,HIGH,CORRELATION gives labels that occur together. A suffix such as x384 replaces the 64 features.
    DATASET@PREVALENCE makes the negatives of a data set's one label the positives, and thins them in the train split.
    """
    directory, _, prevalence = source.partition("@")
    if prevalence:
        return _invert_and_thin(load_dataset(Path(directory)), float(prevalence), np.random.default_rng(seed))
    if Path(source).is_dir():
        return load_dataset(Path(source))
    source, _, feature_count = source.partition("x")
    prevalences = np.array(source.split(","), float)
    label_correlation = float(prevalences[2:].sum())
    prevalences = np.geomspace(prevalences[0], prevalences[1], 14) if len(prevalences) > 1 else prevalences
    cohort = create_cohort(prevalences, np.full(len(prevalences), 2.0), int(feature_count or 64), seed)
    return replace(cohort, label_correlation=label_correlation).draw_dataset(40_000, 6_000, np.random.default_rng(seed))


def _invert_and_thin(dataset: Dataset, prevalence: float, generator: np.random.Generator) -> Dataset:
    train, validation, test = (replace(item, labels=1 - item.labels) for item in dataset.splits.values())
    negative_rows, positive_rows = (np.flatnonzero(train.labels[:, 0] == value) for value in (0, 1))
    kept_rows = generator.choice(positive_rows, round(len(negative_rows) * prevalence / (1 - prevalence)), False)
    return replace(
        dataset, train=train.select_rows(np.union1d(negative_rows, kept_rows)), validation=validation, test=test
    )


def build_job(dataset: Dataset, round_count: int, unit_count: int = 1) -> JobSpec:
    """Return a job with default privacy, whose head has `unit_count` units per label."""
    return JobSpec(
        rounds=round_count,
        backbone=dataset.backbone,
        feature_count=dataset.feature_count,
        labels=dataset.label_names,
        parameter_count=(dataset.feature_count + 1) * len(dataset.label_names) * unit_count,
    )


def partition_by_prevalence(dataset: Dataset, hospital_count: int, seed: int) -> list[Dataset]:
    """Return hospitals of about equal size, whose odds of each label differ by a lognormal(0, 0.7) factor."""
    generator = np.random.default_rng(seed)
    log_odds = generator.normal(0, 0.7, (len(dataset.label_names), hospital_count))

    def divide_rows(examples: Examples) -> list[Examples]:
        affinities = (examples.labels == 1) @ log_odds + generator.gumbel(size=(len(examples), hospital_count))
        return [
            examples.select_rows(np.flatnonzero(affinities.argmax(axis=1) == index)) for index in range(hospital_count)
        ]

    parts = zip(*map(divide_rows, dataset.splits.values()), strict=True)
    return [replace(dataset, train=train, validation=validation, test=test) for train, validation, test in parts]
