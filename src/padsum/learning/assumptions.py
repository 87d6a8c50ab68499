"""The prevalences that a user states. The federation measures none, because its sums would reveal a hospital's."""

import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np

from padsum.datasets.dataset import is_dataset, load_dataset
from padsum.errors import ConfigError

# One prevalence for all labels, one by label, an imported data set to count them in, or a list in which later items
# win. A text is a number, LABEL=NUMBER or a path.
_Statement: TypeAlias = float | Mapping[str, float] | str | os.PathLike[str]
Prevalence: TypeAlias = _Statement | Sequence[_Statement] | None


def resolve_prevalences(prevalence: Prevalence, labels: Sequence[str]) -> dict[str, float]:
    """Return the prevalence of each label that `prevalence` covers."""
    if prevalence is None:
        return {}
    if isinstance(prevalence, str | os.PathLike):
        return _parse_statement(os.fspath(prevalence), labels)
    if isinstance(prevalence, Sequence | np.ndarray):
        if sum(map(_is_number, prevalence)) > 1:
            raise ConfigError(
                "prevalence has several numbers, each for all labels; give LABEL=NUMBER or a dict by label"
            )
        return {label: value for item in prevalence for label, value in resolve_prevalences(item, labels).items()}
    values = dict(prevalence) if isinstance(prevalence, Mapping) else dict.fromkeys(labels, prevalence)
    for label, value in values.items():
        if label not in labels:
            raise ConfigError(f"prevalence names label={label!r}, but the model has labels={list(labels)}")
        if not 0 < value < 1:
            raise ConfigError(f"prevalence={value:g} for label={label!r} is not between 0 and 1; write 5% as 0.05")
    return {label: float(value) for label, value in values.items()}


def _is_number(item: Any) -> bool:
    try:
        float(item)
    except (TypeError, ValueError):
        return False
    return True


def _parse_statement(text: str, labels: Sequence[str]) -> dict[str, float]:
    label, separator, number = text.rpartition("=")
    try:
        value = float(number)
    except ValueError:
        return _count_prevalences(Path(text), labels)
    return resolve_prevalences({label: value} if separator else value, labels)


def _count_prevalences(directory: Path, labels: Sequence[str]) -> dict[str, float]:
    if not is_dataset(directory):
        raise ConfigError(f"prevalence={str(directory)!r} is not a number such as 0.05, LABEL=NUMBER or a data set")
    dataset = load_dataset(directory)
    if tuple(dataset.label_names) != tuple(labels):
        raise ConfigError(f"{directory} has labels={list(dataset.label_names)}, but the model has {list(labels)}")
    values = np.concatenate([split.labels for split in dataset.splits.values()])
    # Half a patient of each class keeps the prevalence of a label that lacks a class between 0 and 1.
    prevalences = ((values == 1).sum(axis=0) + 0.5) / ((values >= 0).sum(axis=0) + 1)
    return dict(zip(labels, prevalences.tolist(), strict=True))
