"""Keyed hashes of patient IDs, by which a site recognizes a patient in all of its imports."""

import hashlib
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.datasets.backbones.loading import EMBEDDINGS_PREFIX
from padsum.datasets.cache import EmbeddingCache
from padsum.datasets.dataset import (
    ATTRIBUTE_NAMES,
    MISSING_LABEL,
    SPLIT_NAMES,
    UNKNOWN_ATTRIBUTE,
    DataError,
    DatasetManifest,
    compute_feature_digest,
    map_array,
    read_manifest,
)
from padsum.datasets.patient_traits import Traits, are_traits_unrelated, collect_traits
from padsum.datasets.splits import compute_spelling_key, list_padded_spellings, unwrap_text_cell
from padsum.datasets.writer import iterate_row_batches

SECRET_BYTES: Final = 32
# The hashes of 0.5.0 include the leading zeros of an ID that is no number. So a patient is looked up under each
# spelling with fewer zeros than this.
ALIAS_COUNT: Final = 32
_HASH_BYTES: Final = 8


@dataclass(frozen=True)
class HashedPatients:
    """`hashes` has a row per patient: the hash, and then the aliases. `indices` has each example's patient."""

    hashes: NDArray[np.uint64] = field(repr=False)
    indices: NDArray[np.intp] = field(repr=False)

    def get_hashes(self, rows: NDArray[np.intp]) -> NDArray[np.uint64]:
        return self.hashes[:, 0][self.indices[rows]]

    def get_aliases(self, rows: NDArray[np.intp]) -> NDArray[np.uint64]:
        return self.hashes[self.indices[rows], 1:]


@dataclass(frozen=True)
class EarlierImport:
    """`pairs` has the digest of each readable row's features, and its patient's hash. `traits` has those rows too."""

    backbone: str
    pairs: list[tuple[bytes, int]] = field(repr=False)
    traits: Traits = field(default_factory=dict, repr=False)


@dataclass(frozen=True)
class PatientSecret:
    """It is kept outside the data set, whose hashes could otherwise be inverted by trying all IDs."""

    value: bytes = field(repr=False)

    @property
    def secret_id(self) -> str:
        return hashlib.blake2b(key=self.value, digest_size=_HASH_BYTES, person=b"secret ID").hexdigest()

    def hash_patients(
        self,
        patient_ids: Sequence[str],
        earlier: EarlierImport | None,
        wrapped_spellings: Mapping[str, Collection[str]] | None = None,
    ) -> HashedPatients:
        """A patient keeps the hash that they have in the `earlier` import, whatever their leading zeros are now."""
        indices = {patient_id: index for index, patient_id in enumerate(dict.fromkeys(patient_ids))}
        earlier_hashes = {value for _, value in earlier.pairs} if earlier else set()
        hashes = np.zeros((len(indices), 1 + ALIAS_COUNT), np.uint64)
        for patient_id, index in indices.items():
            # 0.5.0 has also hashed a spreadsheet's text syntax with the ID.
            other_spellings = sorted((wrapped_spellings or {}).get(patient_id, ()))
            own_spellings = unwrap_text_cell(patient_id), patient_id, *other_spellings
            spellings = [*dict.fromkeys([*own_spellings, *list_padded_spellings(patient_id, ALIAS_COUNT)])]
            values = list(map(self._hash_spelling, spellings[: 1 + ALIAS_COUNT]))
            values.sort(key=lambda value: value not in earlier_hashes)
            # The order of the aliases would show the number of zeros.
            hashes[index, : len(values)] = np.array([values[0], *sorted(values[1:])], np.uint64)
        return HashedPatients(hashes, np.array([indices[patient_id] for patient_id in patient_ids], np.intp))

    def _hash_spelling(self, spelling: str) -> int:
        key = compute_spelling_key(spelling)
        digest = hashlib.blake2b(key, key=self.value, digest_size=_HASH_BYTES, person=b"patient").digest()
        return int.from_bytes(digest, "little")


def load_earlier_import(directory: Path, secret_id: str, notes: list[str]) -> EarlierImport | None:
    """Return the import in `directory` if its hashes have `secret_id`. Add to `notes` if they have another one."""
    try:
        manifest = read_manifest(directory)
    except DataError:
        return None
    if not manifest.patient_secret_id:
        return None
    if secret_id == manifest.patient_secret_id:
        # A damaged row only fails to match, so the others are compared although the checksum is wrong.
        manifest = msgspec.structs.replace(manifest, checksums={})
        pairs: list[tuple[bytes, int]] = []
        parts: list[Traits] = []
        for split in SPLIT_NAMES:
            try:
                features, hashes = (
                    map_array(directory, manifest, split, key) for key in ("features", "patient_hashes")
                )
            except DataError:
                notes.append(f"The earlier import's {split} split is unreadable, so its patient IDs were not compared.")
            else:
                digests = (compute_feature_digest(row.tobytes()) for row in np.asarray(features))
                pairs += zip(digests, hashes.tolist(), strict=True)
                parts.append(_read_traits(directory, manifest, split))
        traits = {name: np.concatenate([part[name] for part in parts]) for name in (parts[0] if parts else ())}
        return EarlierImport(manifest.backbone, pairs, traits)
    notes.append(
        "The earlier import had another bundle's patient secret, so its jobs count for all patients of this one. "
        "If you still have that secret, copy it into this bundle and import again."
        if secret_id
        else "The earlier import had --stable-patient-ids. Without it, all jobs count for all patients of this one."
    )
    return None


def _read_traits(directory: Path, manifest: DatasetManifest, split: str) -> Traits:
    """The values of a missing or unreadable array are unknown."""
    row_count = manifest.example_counts[split]
    labels = np.full((row_count, len(manifest.label_names)), MISSING_LABEL, np.int8)
    attributes = np.full((row_count, len(ATTRIBUTE_NAMES)), UNKNOWN_ATTRIBUTE, np.int8)
    with suppress(DataError):
        labels = map_array(directory, manifest, split, "labels")
        attributes = map_array(directory, manifest, split, "attributes") if manifest.attribute_names else attributes
    return collect_traits(manifest.label_names, labels, attributes)


def check_stable_ids(
    directory: Path,
    earlier: EarlierImport,
    backbone: str,
    patients: HashedPatients,
    content_digests: NDArray[np.uint8],
    cache: EmbeddingCache,
    has_dicom_file: Callable[[], bool],
    traits: Traits,
) -> None:
    """Raise DataError if most images that `earlier` has too have another patient ID now. A few may be corrections.

    An image is recognized by its features under any backbone in `cache`. That links two backbones by a file's content,
    which a new ID in a DICOM header changes, or by that file's pixels, unless a release up to 0.5.0 has embedded it.
    If no image can be recognized, the patients' `traits` are compared.
    """
    hashes_by_features: dict[bytes, set[int]] = {}
    for digest, value in earlier.pairs:
        hashes_by_features.setdefault(digest, set()).add(value)
    hashes_by_content = {
        content_digest: values
        for content_digest, features in cache.iterate_other_features()
        if (values := hashes_by_features.get(compute_feature_digest(features)))
    }
    matches = []
    for rows in iterate_row_batches(np.arange(len(content_digests))):
        digests = [digest.tobytes() for digest in content_digests[rows]]
        features = cache.read_features(digests).reshape(len(rows), -1)
        pixel_digests = cache.read_pixel_digests(digests) if hashes_by_content else {}
        for digest, row, own_hashes in zip(digests, features, patients.hashes[patients.indices[rows]], strict=True):
            values = hashes_by_features.get(compute_feature_digest(row.tobytes())) or hashes_by_content.get(digest)
            if values := values or hashes_by_content.get(pixel_digests.get(digest, b"")):
                matches.append(not values.isdisjoint(own_hashes.tolist()))
    if 2 * (changed_count := matches.count(False)) > len(matches):
        raise DataError(
            f"nothing was imported, because the patient IDs are not stable: {changed_count} of the {len(matches)} "
            f"images that are already in {directory} have another ID there; export the same IDs, or omit "
            "--stable-patient-ids"
        )
    has_embeddings = any(name.startswith(EMBEDDINGS_PREFIX) for name in (backbone, earlier.backbone))
    if matches or backbone == earlier.backbone or (hashes_by_content and not has_embeddings and not has_dicom_file()):
        return
    if set(patients.hashes[:, 0].tolist()).isdisjoint(value for _, value in earlier.pairs):
        raise DataError(
            f"nothing was imported, because the patient IDs may not be stable: {directory} has none of them, and its "
            f"images of backbone={earlier.backbone!r} cannot be compared with these; export the same IDs, or omit "
            "--stable-patient-ids. If all patients are new, import them into a new directory, and copy ledgers/ there"
        )
    earlier_hashes = np.array([value for _, value in earlier.pairs], np.uint64)
    if are_traits_unrelated(earlier_hashes, earlier.traits, patients.hashes[patients.indices, 0], traits):
        raise DataError(
            f"nothing was imported, because the patient IDs may not be stable: the images of {directory} with "
            f"backbone={earlier.backbone!r} cannot be compared with these, and the same IDs have other findings or "
            "another sex or age there; export the same IDs, import with the earlier backbone first, or omit "
            "--stable-patient-ids"
        )
