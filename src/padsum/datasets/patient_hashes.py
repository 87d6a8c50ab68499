"""Keyed hashes of patient IDs, by which a site recognizes a patient in all of its imports."""

import hashlib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import DataError, Examples, load_dataset, read_manifest

SECRET_BYTES: Final = 32
_HASH_BYTES: Final = 8


@dataclass(frozen=True)
class PatientSecret:
    """It is kept outside the data set, whose hashes could otherwise be inverted by trying all IDs."""

    value: bytes = field(repr=False)

    @property
    def secret_id(self) -> str:
        return hashlib.blake2b(key=self.value, digest_size=_HASH_BYTES, person=b"secret ID").hexdigest()

    def hash_keys(self, patient_keys: NDArray[np.uint64]) -> NDArray[np.uint64]:
        """`patient_keys` are the unkeyed hashes of the IDs' canonical forms."""
        hashes = (
            hashlib.blake2b(key.to_bytes(8, "little"), key=self.value, digest_size=_HASH_BYTES, person=b"patient")
            for key in patient_keys.tolist()
        )
        return np.frombuffer(b"".join(item.digest() for item in hashes), "<u8")


def compare_earlier_import(directory: Path, secret_id: str, batches: Iterable[Examples]) -> str | None:
    """Return a note if the import in `directory` has hashes that those of `batches` cannot be compared with.

    Raise DataError if most of their common images have another patient ID now. A few IDs may have been corrected.
    """
    try:
        if not read_manifest(directory).patient_secret_id:
            return None
        earlier = load_dataset(directory)
    except DataError:
        return None
    if not secret_id:
        return "The earlier import had --stable-patient-ids. Without it, all jobs count for all patients of this one."
    if secret_id != earlier.patient_secret_id:
        return (
            "The earlier import had another bundle's patient secret, so its jobs count for all patients of this one. "
            "If you still have that secret, copy it into this bundle and import again."
        )
    earlier_pairs = set(_iterate_pairs(earlier.splits.values()))
    earlier_digests = {digest for digest, _ in earlier_pairs}
    matches = [pair in earlier_pairs for pair in _iterate_pairs(batches) if pair[0] in earlier_digests]
    if 2 * (changed_count := matches.count(False)) > len(matches):
        raise DataError(
            f"nothing was imported, because the patient IDs are not stable: {changed_count} of the {len(matches)} "
            f"images that are already in {directory} have another ID there; export the same IDs, or omit "
            "--stable-patient-ids"
        )
    return None


def _iterate_pairs(batches: Iterable[Examples]) -> Iterator[tuple[bytes, int]]:
    """Yield the digest of each row's features, and its patient's hash."""
    for examples in batches:
        assert examples.patient_hashes is not None
        yield from zip(examples.iterate_digests(), examples.patient_hashes.tolist(), strict=True)
