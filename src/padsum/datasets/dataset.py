"""The embedded data set and its stored format: `dataset.json` and one `.npy` file per split and array."""

from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any, Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.errors import PadsumError, check_format_version

FORMAT_VERSION: Final = 1
MANIFEST_NAME: Final = "dataset.json"
MISSING_LABEL: Final = -1
SPLIT_NAMES: Final = ("train", "validation", "test")


class DataError(PadsumError):
    """Images, labels or a stored data set cannot be used."""


@dataclass(frozen=True)
class Examples:
    """Rows of `features` (example_count, feature_count) and `labels` (example_count, label_count).

    Each feature row has mean 0 and variance 1. A label is 1, 0 or MISSING_LABEL. The arrays of a stored
    data set are read-only memory maps: index a batch of rows instead of copying them whole.
    """

    features: NDArray[np.float32]
    labels: NDArray[np.int8]

    def __len__(self) -> int:
        return len(self.labels)

    def select_rows(self, indices: NDArray[np.intp] | slice) -> "Examples":
        return Examples(self.features[indices], self.labels[indices])


@dataclass(frozen=True)
class Dataset:
    """The examples of one site. `backbone` is the identity of the backbone that computed the features."""

    backbone: str
    label_names: tuple[str, ...]
    train: Examples
    validation: Examples
    test: Examples

    @property
    def feature_count(self) -> int:
        return int(self.train.features.shape[1])

    @property
    def splits(self) -> Mapping[str, Examples]:
        return dict(zip(SPLIT_NAMES, (self.train, self.validation, self.test), strict=True))


class _Versioned(msgspec.Struct, frozen=True):
    format_version: int


class DatasetManifest(_Versioned, frozen=True):
    """`revision` is part of each array's file name, so that replacing the manifest replaces the whole data set."""

    revision: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]+$")]
    backbone: str
    feature_count: int
    label_names: tuple[str, ...]
    example_counts: dict[str, int]


def get_job_fields(dataset: Dataset | DatasetManifest) -> dict[str, Any]:
    """Return the keys of a job table that must match the data set."""
    return {"backbone": dataset.backbone, "feature_count": dataset.feature_count, "labels": list(dataset.label_names)}


def get_array_path(directory: Path, revision: str, split_name: str, array_name: str) -> Path:
    return directory / f"{split_name}-{array_name}-{revision}.npy"


def is_dataset(path: Path) -> bool:
    return (path / MANIFEST_NAME).is_file()


def read_manifest(directory: Path) -> DatasetManifest:
    path = directory / MANIFEST_NAME
    if not is_dataset(directory):
        raise DataError(f"{directory} is not an imported data set (no {MANIFEST_NAME}); run `padsum data import`")
    try:
        content = path.read_bytes()
        version = msgspec.json.decode(content, type=_Versioned).format_version
        check_format_version(path, version, FORMAT_VERSION, DataError)
        return msgspec.json.decode(content, type=DatasetManifest)
    except (OSError, msgspec.DecodeError) as error:
        raise DataError(f"cannot read {path}: {error}") from error


def load_dataset(directory: Path) -> Dataset:
    """Map the data set in `directory` into memory. No features are read until they are indexed."""
    manifest = read_manifest(directory)

    def map_array(split_name: str, array_name: str, dtype: type, column_count: int) -> NDArray[Any]:
        path = get_array_path(directory, manifest.revision, split_name, array_name)
        try:
            array: NDArray[Any] = np.lib.format.open_memmap(path.absolute(), mode="r")
        except (OSError, ValueError) as error:
            raise DataError(f"cannot read {path}: {error}; import the data again") from error
        expected_shape = (manifest.example_counts.get(split_name), column_count)
        if array.shape != expected_shape or array.dtype != dtype:
            raise DataError(f"{path} holds {array.dtype} {array.shape}; expected {np.dtype(dtype)} {expected_shape}")
        return array

    splits = (
        Examples(
            map_array(name, "features", np.float32, manifest.feature_count),
            map_array(name, "labels", np.int8, len(manifest.label_names)),
        )
        for name in SPLIT_NAMES
    )
    return Dataset(manifest.backbone, manifest.label_names, *splits)
