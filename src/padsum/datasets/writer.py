"""Streaming, atomic writing of a data set."""

import os
import secrets
from collections.abc import Iterable, Mapping
from pathlib import Path

import msgspec
import numpy as np

from padsum.datasets.dataset import (
    FORMAT_VERSION,
    MANIFEST_NAME,
    SPLIT_NAMES,
    DataError,
    Dataset,
    DatasetManifest,
    Examples,
    get_array_path,
    is_dataset,
    read_manifest,
)
from padsum.storage import create_directory, write_durably


def write_dataset(
    directory: Path,
    backbone: str,
    feature_count: int,
    label_names: tuple[str, ...],
    batches_by_split: Mapping[str, Iterable[Examples]],
) -> None:
    """Write one batch at a time. A data set already in `directory` stays valid until the new one is complete."""
    _check_replaceable(directory)
    create_directory(directory)
    revision = secrets.token_hex(8)
    try:
        example_counts = {
            name: _write_split(directory, revision, name, feature_count, len(label_names), batches_by_split[name])
            for name in SPLIT_NAMES
        }
    except BaseException:
        for path in _find_arrays(directory, revision):
            path.unlink()
        raise
    manifest = DatasetManifest(FORMAT_VERSION, revision, backbone, feature_count, label_names, example_counts)
    write_durably(directory / MANIFEST_NAME, msgspec.json.format(msgspec.json.encode(manifest)) + b"\n")
    for path in _find_arrays(directory, "[0-9a-f]" * len(revision)) - _find_arrays(directory, revision):
        path.unlink()


def save_dataset(directory: Path, dataset: Dataset) -> None:
    batches_by_split = {name: [examples] for name, examples in dataset.splits.items()}
    write_dataset(directory, dataset.backbone, dataset.feature_count, dataset.label_names, batches_by_split)


def _check_replaceable(directory: Path) -> None:
    """Other tools also name a file MANIFEST_NAME, and theirs may be irreplaceable."""
    if is_dataset(directory):
        try:
            read_manifest(directory)
        except DataError as error:
            raise DataError(f"{error}; delete that file or choose another output directory") from error


def _find_arrays(directory: Path, revision_pattern: str) -> set[Path]:
    return {
        path
        for split_name in SPLIT_NAMES
        for array_name in ("features", "labels")
        for path in directory.glob(get_array_path(directory, revision_pattern, split_name, array_name).name)
    }


def _write_split(
    directory: Path, revision: str, split_name: str, feature_count: int, label_count: int, batches: Iterable[Examples]
) -> int:
    with (
        get_array_path(directory, revision, split_name, "features").open("wb") as feature_file,
        get_array_path(directory, revision, split_name, "labels").open("wb") as label_file,
    ):

        def write_headers(row_count: int) -> None:
            # NumPy pads a header so that its size does not depend on the length of the first axis.
            for file, dtype, column_count in ((feature_file, "<f4", feature_count), (label_file, "|i1", label_count)):
                file.seek(0)
                header = {"descr": dtype, "fortran_order": False, "shape": (row_count, column_count)}
                np.lib.format.write_array_header_1_0(file, header)

        write_headers(0)
        row_count = 0
        for batch in batches:
            if batch.features.shape != (len(batch), feature_count) or batch.labels.shape[1:] != (label_count,):
                raise ValueError(
                    f"features {batch.features.shape} and labels {batch.labels.shape} do not match "
                    f"feature_count={feature_count} and label_count={label_count}"
                )
            feature_file.write(batch.features.astype("<f4", copy=False).tobytes())
            label_file.write(batch.labels.astype(np.int8, copy=False).tobytes())
            row_count += len(batch)
        write_headers(row_count)
        for file in (feature_file, label_file):
            file.flush()
            os.fsync(file.fileno())
    return row_count
