"""Text summaries and the integrity check of a data set."""

import json
from collections.abc import Iterator, Sequence
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import ATTRIBUTE_NAMES, MISSING_LABEL, SPLIT_NAMES, UNKNOWN_ATTRIBUTE, DataError, Dataset
from padsum.datasets.earlier_imports import UNCONFIRMED_NEGATIVES_MESSAGE, has_unconfirmed_negatives
from padsum.datasets.policy import (
    UNKNOWN_POLICY_MESSAGE,
    build_job_label_map,
    describe_undeclared_labels,
    format_options,
)

_CHECK_BATCH_SIZE: Final = 1024


def describe_dataset(dataset: Dataset) -> str:
    """The first paragraph is the TOML that a job for this data set needs."""
    policy = msgspec.structs.asdict(dataset.label_policy) if dataset.label_policy else {}
    return "\n".join(
        [
            f"backbone = {json.dumps(dataset.backbone, ensure_ascii=False)}",
            f"feature_count = {dataset.feature_count}",
            f"labels = {json.dumps(dataset.label_names, ensure_ascii=False)}",
            *(f'label_policy.{name} = "{value}"' for name, value in policy.items()),
            *([f"views = {json.dumps(dataset.selection.views)}"] if dataset.selection.views else []),
            *(
                f"label_map.{json.dumps(source, ensure_ascii=False)} = {json.dumps(names, ensure_ascii=False)}"
                for source, names in build_job_label_map(dataset.selection).items()
            ),
            "",
            describe_labels(dataset.label_names, [examples.labels for examples in dataset.splits.values()]),
            *_describe_properties(dataset),
        ]
    )


def _describe_properties(dataset: Dataset) -> Iterator[str]:
    counts = [
        f"{len(np.unique(examples.patient_indices))} {name}"
        for name, examples in dataset.splits.items()
        if examples.patient_indices is not None
    ]
    yield f"Patients: {', '.join(counts) or 'unknown; import the data again, or see `padsum data upgrade`'}."
    yield describe_attributes([item.attributes for item in dataset.splits.values() if item.attributes is not None])
    if dataset.patient_secret_id:
        yield "The patient IDs are declared stable, so each patient has their own lifetime budget."
    if dataset.label_policy:
        yield f"Label policy: {format_options(msgspec.structs.asdict(dataset.label_policy))}"
    else:
        yield f"The data set {UNKNOWN_POLICY_MESSAGE}."
    if has_unconfirmed_negatives(dataset):
        yield f"The data set {UNCONFIRMED_NEGATIVES_MESSAGE}."
    if problem := describe_undeclared_labels(dataset.selection, dataset.label_names):
        yield f"The data set {problem}."
    if selected_names := dataset.selection.views + dataset.selection.modalities:
        yield f"Selected views and modalities: {', '.join(selected_names)}."
    if dataset.image_size:
        yield f"Images are kept at {dataset.image_size} x {dataset.image_size} pixels."


def describe_attributes(parts: Sequence[NDArray[np.int8]]) -> str:
    counts = sum(((part != UNKNOWN_ATTRIBUTE).sum(axis=0) for part in parts), np.zeros(len(ATTRIBUTE_NAMES), int))
    texts = (f"{name} {count}" for name, count in zip(ATTRIBUTE_NAMES, counts, strict=True))
    return f"Images with a value for results by subgroup: {', '.join(texts)}."


def describe_labels(label_names: Sequence[str], labels_by_split: Sequence[NDArray[np.int8]]) -> str:
    header = ["positive/negative/missing"]
    header += [f"{name} ({len(labels)})" for name, labels in zip(SPLIT_NAMES, labels_by_split, strict=True)]
    rows = [header]
    for index, name in enumerate(label_names):
        counts = (
            [np.count_nonzero(labels[:, index] == value) for value in (1, 0, MISSING_LABEL)]
            for labels in labels_by_split
        )
        rows.append([name, *("/".join(map(str, split_counts)) for split_counts in counts)])
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join([row[0].ljust(widths[0]), *map(str.rjust, row[1:], widths[1:])]) for row in rows)


def check_dataset(dataset: Dataset) -> None:
    """Read every row, and raise DataError at the first that an import cannot have written."""
    patient_arrays = [split.patient_indices for split in dataset.splits.values() if split.patient_indices is not None]
    if patient_arrays and (np.diff(np.concatenate(patient_arrays)) < 0).any():
        raise DataError("the patient index is damaged; import the data again")
    for name, examples in dataset.splits.items():
        for start in range(0, len(examples), _CHECK_BATCH_SIZE):
            batch = examples.select_rows(slice(start, start + _CHECK_BATCH_SIZE))
            is_valid = np.isfinite(batch.features).all(axis=1)
            is_valid &= np.isin(batch.labels, (1, 0, MISSING_LABEL)).all(axis=1)
            if not is_valid.all():
                raise DataError(f"row {start + is_valid.argmin()} of split {name} is damaged; import the data again")
