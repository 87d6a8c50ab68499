"""Which rows belonged to which patient and split when a job last read them.

Each split has the whole budget, and each patient a sensitivity of 1. Both hold only while no import moves a patient.
A data set has no patient IDs, so a row is recognized by a digest of its features.
"""

import hashlib
from pathlib import Path
from typing import Final, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import Dataset
from padsum.storage import decode_with_checksum, encode_with_checksum, write_durably

PATIENTS_NAME: Final = "patient-splits.msgpack"
FORMAT_VERSION: Final = 1
_ROW_TYPE: Final = np.dtype([("digest", "<u8"), ("patient", "<i4"), ("split", "i1")])

# "kept" allows new rows. After "unknown", such as a removed row, any patient may be in another split.
PatientChange = Literal["kept", "unknown", "moved"]


class _StoredPatients(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    job_id: str
    rows: bytes


class PatientRecord:
    """Compares `dataset` with the file at `path`. `job_id` is the job that the file is about."""

    def __init__(self, path: Path, dataset: Dataset) -> None:
        self._path = path
        self._rows = _describe_rows(dataset)
        self._is_stored = False
        self.job_id = ""
        self.change: PatientChange = "kept"
        try:
            stored = decode_with_checksum(path.read_bytes(), _StoredPatients, msgspec.msgpack)
        except FileNotFoundError:
            return
        except msgspec.DecodeError:
            self.change = "unknown"
            return
        self.job_id, self._is_stored = stored.job_id, stored.rows == self._rows.tobytes()
        if not self._is_stored:
            self.change = _compare_rows(np.frombuffer(stored.rows, _ROW_TYPE), self._rows)

    def store_rows(self, job_id: str) -> None:
        """Make the data set the one that later imports are compared with."""
        if not self._is_stored or job_id != self.job_id:
            stored = _StoredPatients(FORMAT_VERSION, job_id, self._rows.tobytes())
            write_durably(self._path, encode_with_checksum(stored, msgspec.msgpack))
        self.job_id, self.change, self._is_stored = job_id, "kept", True


def _describe_rows(dataset: Dataset) -> NDArray[np.void]:
    parts = []
    for split_index, examples in enumerate(dataset.splits.values()):
        rows = np.zeros(len(examples), _ROW_TYPE)
        digests = (hashlib.blake2b(row.tobytes(), digest_size=8).digest() for row in np.asarray(examples.features))
        rows["digest"], rows["split"] = np.frombuffer(b"".join(digests), "<u8"), split_index
        if examples.patient_indices is not None:
            rows["patient"] = examples.patient_indices
        parts.append(rows)
    return np.concatenate(parts)


def _compare_rows(old_rows: NDArray[np.void], new_rows: NDArray[np.void]) -> PatientChange:
    old, new = _select_unique_rows(old_rows), _select_unique_rows(new_rows)
    _, old_indices, new_indices = np.intersect1d(old["digest"], new["digest"], True, return_indices=True)
    old, new = old[old_indices], new[new_indices]
    # Each import numbers the patients anew, so the numbers of the common rows need only correspond one to one.
    old_patients, new_patients = (rows[["split", "patient"]].tolist() for rows in (old, new))
    pair_count = len(set(zip(old_patients, new_patients, strict=True)))
    if (old["split"] != new["split"]).any() or not pair_count == len(set(old_patients)) == len(set(new_patients)):
        return "moved"
    old_keys, new_keys = (set(rows[["digest", "split"]].tolist()) for rows in (old_rows, new_rows))
    return "kept" if old_keys <= new_keys else "unknown"


def _select_unique_rows(rows: NDArray[np.void]) -> NDArray[np.void]:
    """An image that occurs twice identifies no patient."""
    _, indices, counts = np.unique(rows["digest"], return_index=True, return_counts=True)
    return np.asarray(rows[indices[counts == 1]])
