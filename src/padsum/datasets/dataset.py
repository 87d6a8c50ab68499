"""The embedded data set and its stored format: `dataset.json` and one `.npy` file per split and array."""

import hashlib
import zlib
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Annotated, Any, Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.datasets.policy import LabelPolicy, Selection, UnlistedSources, build_job_label_map
from padsum.errors import PadsumError, check_format_version
from padsum.storage import decode_with_checksum, encode_with_checksum

FORMAT_VERSION: Final = 2
MANIFEST_NAME: Final = "dataset.json"
# The privacy ledgers that have covered the data set. An import leaves them in place.
LEDGER_DIRECTORY_NAME: Final = "ledgers"
MISSING_LABEL: Final = -1
SPLIT_NAMES: Final = ("train", "validation", "test")
ARRAY_NAMES: Final = (
    "features",
    "labels",
    "patient_indices",
    "images",
    "patient_hashes",
    "patient_aliases",
    "attributes",
    "absent_labels",
)
ATTRIBUTE_NAMES: Final = ("sex", "age", "view")
SEX_NAMES: Final = ("female", "male")
SPECIFIC_VIEW_NAMES: Final = ("pa", "ap", "lateral")
MAX_AGE: Final = 90  # It stands for all higher ones, which could identify a patient.
UNKNOWN_ATTRIBUTE: Final = -1
MAX_FEATURE_COUNT: Final = 16_384
MAX_LABEL_COUNT: Final = 256


class DataError(PadsumError):
    """Images, labels or a stored data set cannot be used."""


@dataclass(frozen=True)
class Examples:
    """Rows of `features` (example_count, feature_count) and `labels` (example_count, label_count).

    Each feature row has mean 0 and variance 1. A label is 1, 0 or MISSING_LABEL. The arrays of a stored
    data set are read-only memory maps: index a batch of rows instead of copying them whole.

    `patient_indices` (example_count,) is equal for the rows of one patient, or None if the patients are unknown. In a
    stored data set it never decreases, so a patient's rows are adjacent. `images` (example_count, size, size) holds
    gray values from 0 to 255, or is None unless the import kept them. `patient_hashes` (example_count,) identifies a
    row's patient in all imports with the same `Dataset.patient_secret_id`, and is None without one.
    `patient_aliases` (example_count, alias_count) has the hashes that other imports may have for the same ID with other
    leading zeros, or 0. Imports up to 0.5.0 have none.

    `attributes` (example_count, 3) has an index into SEX_NAMES, an age in years and an index into SPECIFIC_VIEW_NAMES,
    or UNKNOWN_ATTRIBUTE for each. It is None without `Dataset.attribute_names`.

    `absent_labels` (example_count,) has each row's value for a finding that no row names. It is None unless the labels
    are the findings that occur.
    """

    features: NDArray[np.float32]
    labels: NDArray[np.int8]
    patient_indices: NDArray[np.int32] | None = None
    images: NDArray[np.uint8] | None = None
    patient_hashes: NDArray[np.uint64] | None = None
    attributes: NDArray[np.int8] | None = None
    patient_aliases: NDArray[np.uint64] | None = None
    absent_labels: NDArray[np.int8] | None = None

    def __len__(self) -> int:
        return len(self.labels)

    def select_rows(self, indices: NDArray[np.intp] | slice) -> "Examples":
        return Examples(**{name: array[indices] for name, array in vars(self).items() if array is not None})

    def iterate_digests(self) -> Iterator[bytes]:
        """Yield 8 bytes per row, which identify its image in all imports with the same backbone."""
        return (compute_feature_digest(row.tobytes()) for row in np.asarray(self.features))


def compute_feature_digest(features: bytes) -> bytes:
    return hashlib.blake2b(features, digest_size=8).digest()


@dataclass(frozen=True)
class Dataset:
    """The examples of one site. `backbone` is the identity of the backbone that computed the features."""

    backbone: str
    label_names: tuple[str, ...]
    train: Examples
    validation: Examples
    test: Examples
    label_policy: LabelPolicy | None = field(default_factory=LabelPolicy)  # None if format 1 has not recorded it.
    selection: Selection = field(default_factory=lambda: Selection(unlisted_sources=UnlistedSources()))
    # The validation and test fractions, if they and the canonical form of each patient's ID give these splits.
    split_fractions: tuple[float, float] | None = None
    # Those of the manifest.
    revision: str = field(default="", compare=False)
    importer_version: str = field(default="", compare=False)
    patient_secret_id: str = ""
    attribute_names: tuple[str, ...] = ()
    # The import's two options, which no record affects. Releases up to 0.5.0 stored only `split_fractions`.
    requested_fractions: tuple[float, float] | None = None

    @property
    def has_patients(self) -> bool:
        return all(examples.patient_indices is not None for examples in self.splits.values() if len(examples))

    @property
    def image_size(self) -> int | None:
        return None if self.train.images is None else int(self.train.images.shape[1])

    @property
    def alias_count(self) -> int:
        return 0 if self.train.patient_aliases is None else int(self.train.patient_aliases.shape[1])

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
    # The defaults describe a data set of format 1.
    has_patients: bool = False
    image_size: int | None = None
    label_policy: LabelPolicy | None = None
    selection: Selection = msgspec.field(default_factory=Selection)
    split_fractions: tuple[float, float] | None = None
    # By split and array, the CRC-32 of the values. Releases up to 0.3.0 wrote none.
    checksums: dict[str, dict[str, int]] = {}
    # The release that has assigned the splits. It is empty for releases up to 0.3.0, also after `padsum data upgrade`.
    importer_version: str = ""
    # That of the secret which keys `Examples.patient_hashes`. It is empty unless the IDs were declared stable.
    patient_secret_id: str = ""
    # Those that the import has found for any image. Releases up to 0.4.0 kept none.
    attribute_names: tuple[str, ...] = ()
    alias_count: int = 0
    has_absent_labels: bool = False
    requested_fractions: tuple[float, float] | None = None

    def get_array_layouts(self) -> dict[str, tuple[str, tuple[int, ...]]]:
        """Return the dtype and the row shape of each stored field of `Examples`."""
        layouts: dict[str, tuple[str, tuple[int, ...]]] = {
            "features": ("<f4", (self.feature_count,)),
            "labels": ("|i1", (len(self.label_names),)),
        }
        if self.has_patients:
            layouts["patient_indices"] = ("<i4", ())
        if self.image_size is not None:
            layouts["images"] = ("|u1", (self.image_size, self.image_size))
        if self.patient_secret_id:
            layouts["patient_hashes"] = ("<u8", ())
        if self.alias_count:
            layouts["patient_aliases"] = ("<u8", (self.alias_count,))
        if self.attribute_names:
            layouts["attributes"] = ("|i1", (len(ATTRIBUTE_NAMES),))
        if self.has_absent_labels:
            layouts["absent_labels"] = ("|i1", ())
        return layouts


def check_patients(dataset: Dataset, source: object = "the data set") -> None:
    """Raise DataError if the patients of `dataset` are unknown. `source` names it in the message."""
    if not dataset.has_patients:
        raise DataError(
            f"{source} has no patient index; run its `padsum data import` again, "
            "or `padsum data upgrade DATASET --one-image-per-patient` if no patient has two images"
        )


def assume_one_image_per_patient(dataset: Dataset) -> Dataset:
    """Return `dataset` with a different patient in each row, unless its patients are known."""
    if dataset.has_patients:
        return dataset
    splits, start = [], 0
    for examples in dataset.splits.values():
        splits.append(replace(examples, patient_indices=np.arange(start, start + len(examples), dtype=np.int32)))
        start += len(examples)
    return replace(dataset, train=splits[0], validation=splits[1], test=splits[2])


def get_job_fields(dataset: Dataset | DatasetManifest) -> dict[str, Any]:
    """Return the keys of a job table that must match the data set."""
    fields = {"backbone": dataset.backbone, "feature_count": dataset.feature_count, "labels": list(dataset.label_names)}
    selection = dataset.selection
    label_map = build_job_label_map(selection)
    optional_fields = {"label_policy": dataset.label_policy, "views": selection.views, "label_map": label_map}
    return fields | {name: msgspec.to_builtins(value) for name, value in optional_fields.items() if value}


def get_array_path(directory: Path, revision: str, split_name: str, array_name: str) -> Path:
    return directory / f"{split_name}-{array_name}-{revision}.npy"


def get_staged_manifest_path(directory: Path, revision: str) -> Path:
    return directory / f".dataset-{revision}.json"


def get_commit_path(staged_manifest_path: Path) -> Path:
    """Return the file whose creation makes one revision current in several sibling directories at once."""
    return staged_manifest_path.absolute().parent.parent / f"{staged_manifest_path.stem}.committed"


def find_manifest_path(directory: Path) -> Path:
    """Return the current manifest, which is a staged one if a split was killed after its commit."""
    staged_paths = directory.glob(get_staged_manifest_path(directory, "*").name)
    return next((path for path in staged_paths if get_commit_path(path).exists()), directory / MANIFEST_NAME)


def is_dataset(path: Path) -> bool:
    return find_manifest_path(path).is_file()


def encode_manifest(manifest: DatasetManifest) -> bytes:
    """Releases up to 0.5.0 ignore its checksum, and wrote none."""
    return msgspec.json.format(encode_with_checksum(manifest, msgspec.json)) + b"\n"


def read_manifest(directory: Path) -> DatasetManifest:
    path = find_manifest_path(directory)
    if not is_dataset(directory):
        raise DataError(f"{directory} is not an imported data set (no {MANIFEST_NAME}); run `padsum data import`")
    try:
        content = path.read_bytes()
        version = msgspec.json.decode(content, type=_Versioned).format_version
        if version != 1:
            check_format_version(path, version, FORMAT_VERSION, DataError)
        return decode_with_checksum(content, DatasetManifest, msgspec.json)
    except (OSError, msgspec.DecodeError) as error:
        raise DataError(f"cannot read {path}: {error}") from error


def map_array(directory: Path, manifest: DatasetManifest, split_name: str, array_name: str) -> NDArray[Any]:
    """Map one of `manifest.get_array_layouts()` into memory, and verify its checksum."""
    path = get_array_path(directory, manifest.revision, split_name, array_name)
    try:
        array: NDArray[Any] = np.lib.format.open_memmap(path.absolute(), mode="r")
    except (OSError, ValueError) as error:
        raise DataError(f"cannot read {path}: {error}; import the data again") from error
    dtype, row_shape = manifest.get_array_layouts()[array_name]
    expected_shape = (manifest.example_counts.get(split_name), *row_shape)
    if array.shape != expected_shape or array.dtype != dtype:
        raise DataError(f"{path} holds {array.dtype} {array.shape}; expected {np.dtype(dtype)} {expected_shape}")
    checksum = manifest.checksums.get(split_name, {}).get(array_name)
    if checksum is not None and checksum != zlib.crc32(array.ravel().data):
        raise DataError(f"{path} is damaged: it does not have checksum={checksum}; import the data again")
    return array


def load_dataset(directory: Path) -> Dataset:
    """Map the data set in `directory` into memory, and verify its checksums."""
    manifest = read_manifest(directory)
    train, validation, test = (
        Examples(**{name: map_array(directory, manifest, split_name, name) for name in manifest.get_array_layouts()})
        for split_name in SPLIT_NAMES
    )
    return Dataset(
        manifest.backbone,
        manifest.label_names,
        train,
        validation,
        test,
        manifest.label_policy,
        manifest.selection,
        manifest.split_fractions,
        manifest.revision,
        manifest.importer_version,
        manifest.patient_secret_id,
        manifest.attribute_names,
        manifest.requested_fractions,
    )
