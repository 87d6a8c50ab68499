"""Streaming, atomic writing of data sets."""

import os
import re
import secrets
import stat
import zlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import (
    ARRAY_NAMES,
    FORMAT_VERSION,
    MANIFEST_NAME,
    SPLIT_NAMES,
    DataError,
    Dataset,
    DatasetManifest,
    Examples,
    encode_manifest,
    find_manifest_path,
    get_array_path,
    get_commit_path,
    get_staged_manifest_path,
    is_dataset,
    read_manifest,
)
from padsum.datasets.ownership import inherit_owner
from padsum.storage import create_directory, sync_directory, write_durably

_BATCH_SIZE: Final = 512
_REVISION_BYTES: Final = 8
_OWN_NAME_PATTERN: Final = re.compile(
    r".*-[0-9a-f]{16}\.\w+|dataset\.json|cache\.sqlite.*|problems\.txt|lost\+found|\.padsum-.*"
)


@dataclass(frozen=True)
class DatasetStream:
    """A data set that is produced in batches. `template` gives its metadata and row shapes; its rows are not used."""

    directory: Path
    template: Dataset
    batches_by_split: Mapping[str, Iterable[Examples]]


def write_datasets(streams: Sequence[DatasetStream]) -> None:
    """Write one batch at a time, into sibling directories. One atomic step replaces all existing data sets."""
    with ExitStack() as stack:
        for stream in streams:
            check_replaceable(stream.directory)
            stack.enter_context(inherit_owner(stream.directory))
        _replace_datasets(streams)


def _replace_datasets(streams: Sequence[DatasetStream]) -> None:
    revision = secrets.token_hex(_REVISION_BYTES)
    try:
        for stream in streams:
            create_directory(stream.directory)
            _restrict_directory(stream.directory)
            _remove_unused_files(stream.directory)  # Those of a killed process may be what fills the disk.
            _write_revision(stream, revision)
        staged_paths = [get_staged_manifest_path(stream.directory, revision) for stream in streams]
        if len(streams) > 1:
            write_durably(get_commit_path(staged_paths[0]), b"")
        for path in staged_paths:
            _install_manifest(path)
        if len(streams) > 1:
            get_commit_path(staged_paths[0]).unlink()
    finally:
        for stream in streams:
            if stream.directory.is_dir():
                _remove_unused_files(stream.directory)


def save_dataset(directory: Path, dataset: Dataset) -> None:
    rows_by_split = {name: np.arange(len(examples)) for name, examples in dataset.splits.items()}
    write_datasets([stream_rows(directory, dataset, rows_by_split)])


def stream_rows(directory: Path, dataset: Dataset, rows_by_split: Mapping[str, NDArray[np.intp]]) -> DatasetStream:
    batches_by_split = {
        name: map(examples.select_rows, iterate_row_batches(rows_by_split[name]))
        for name, examples in dataset.splits.items()
    }
    return DatasetStream(directory, dataset, batches_by_split)


def iterate_row_batches(rows: NDArray[np.intp]) -> Iterator[NDArray[np.intp]]:
    return (rows[start : start + _BATCH_SIZE] for start in range(0, len(rows), _BATCH_SIZE))


def check_replaceable(directory: Path) -> None:
    """Other tools also name a file MANIFEST_NAME, and theirs may be irreplaceable."""
    if is_dataset(directory):
        try:
            read_manifest(directory)
        except DataError as error:
            raise DataError(f"{error}; delete that file or choose another output directory") from error


def _restrict_directory(directory: Path) -> None:
    """Make an existing directory owner-only, unless it has other uses, as /tmp has. Its new files are in any case."""
    status = directory.stat()
    is_dedicated = all(_OWN_NAME_PATTERN.fullmatch(path.name) for path in directory.iterdir())
    if is_dedicated and not status.st_mode & stat.S_ISVTX:
        with suppress(PermissionError):
            directory.chmod(stat.S_IMODE(status.st_mode) & ~0o077)


def _install_manifest(path: Path) -> None:
    if path.name != MANIFEST_NAME:
        os.replace(path, path.with_name(MANIFEST_NAME))
    sync_directory(path.parent)


def _remove_unused_files(directory: Path) -> None:
    """Delete the files of every revision but the manifest's, once that manifest is durable."""

    def find_files(revision: str) -> set[Path]:
        patterns = [get_array_path(directory, revision, split, name) for split in SPLIT_NAMES for name in ARRAY_NAMES]
        patterns.append(get_staged_manifest_path(directory, revision))
        return {path for pattern in patterns for path in directory.glob(pattern.name)}

    _install_manifest(find_manifest_path(directory))
    used_paths = find_files(read_manifest(directory).revision) if is_dataset(directory) else set()
    for path in find_files("[0-9a-f]" * 2 * _REVISION_BYTES) - used_paths:
        path.unlink()


def _write_revision(stream: DatasetStream, revision: str) -> None:
    template = stream.template
    manifest = DatasetManifest(
        format_version=FORMAT_VERSION,
        revision=revision,
        backbone=template.backbone,
        feature_count=template.feature_count,
        label_names=template.label_names,
        example_counts={},
        checksums={},
        has_patients=template.has_patients,
        image_size=template.image_size,
        label_policy=template.label_policy,
        selection=template.selection,
        split_fractions=template.split_fractions,
        requested_fractions=template.requested_fractions,
        importer_version=template.importer_version,
        patient_secret_id=template.patient_secret_id,
        attribute_names=template.attribute_names,
        alias_count=template.alias_count,
        has_absent_labels=template.train.absent_labels is not None,
    )
    for name in SPLIT_NAMES:
        manifest.example_counts[name] = _write_split(stream.directory, manifest, name, stream.batches_by_split[name])
    content = encode_manifest(manifest)
    try:
        msgspec.json.decode(content, type=DatasetManifest)
    except msgspec.DecodeError as error:
        raise DataError(f"{stream.directory} is unchanged, because the new metadata is invalid: {error}") from None
    write_durably(get_staged_manifest_path(stream.directory, revision), content)


def _open_private(path: str, flags: int) -> int:
    return os.open(path, flags, 0o600)


def _write_split(directory: Path, manifest: DatasetManifest, split_name: str, batches: Iterable[Examples]) -> int:
    layouts = manifest.get_array_layouts()
    manifest.checksums[split_name] = checksums = dict.fromkeys(layouts, 0)
    with ExitStack() as stack:
        files = {
            name: stack.enter_context(
                open(get_array_path(directory, manifest.revision, split_name, name), "wb", opener=_open_private)
            )
            for name in layouts
        }

        def write_headers(row_count: int) -> None:
            # NumPy pads a header so that its size does not depend on the length of the first axis.
            for name, (dtype, row_shape) in layouts.items():
                files[name].seek(0)
                header = {"descr": dtype, "fortran_order": False, "shape": (row_count, *row_shape)}
                np.lib.format.write_array_header_1_0(files[name], header)

        write_headers(0)
        row_count = 0
        for batch in batches:
            for name, (dtype, row_shape) in layouts.items():
                array = getattr(batch, name)
                if np.shape(array) != (len(batch), *row_shape):
                    raise ValueError(f"{name} has shape {np.shape(array)}; expected {(len(batch), *row_shape)}")
                data = array.astype(dtype, copy=False).tobytes()
                files[name].write(data)
                checksums[name] = zlib.crc32(data, checksums[name])
            row_count += len(batch)
        write_headers(row_count)
        for file in files.values():
            file.flush()
            os.fsync(file.fileno())
    return row_count
