"""Which rows belonged to which patient and split when a job last read them.

Each split has the whole budget, and each patient a sensitivity of 1. Both hold only while no import moves a patient.
A data set need not identify its patients, so a row is recognized by a digest of its features.
"""

from pathlib import Path
from typing import Final, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import SPLIT_NAMES, Dataset
from padsum.storage import decode_with_checksum, encode_with_checksum, write_durably

# Format 1 was one file for the latest job, which an upgrade ends.
FORMAT_VERSION: Final = 2
_ROW_TYPE: Final = np.dtype([("digest", "<u8"), ("patient", "<i4"), ("split", "i1")])

# In place of the number of a removed row's patient.
_KEPT_PATIENT: Final = -1
_REMOVED_PATIENT: Final = -2

# After "unknown", a new patient may be a removed one in another split.
PatientChange = Literal["kept", "unknown", "moved"]


class _StoredPatients(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`rows` also has those that were removed during the job. `split_fractions` have held for all of them.

    `import_ids` are the revisions of the data sets that the job has read.
    """

    format_version: Literal[2]
    rows: bytes
    split_fractions: tuple[float, float] | None
    import_ids: tuple[str, ...] = ()


def get_record_path(data_directory: Path, job_id: str) -> Path:
    return data_directory / f"patient-splits-{job_id}.msgpack"


class PatientRecord:
    """One job's record at `path`, and the `change` from it to `dataset`.

    `earlier` is this process's last object for the job, and takes precedence over the file, which may have been lost or
    replaced since. Without either, `import_ids` is empty. A damaged file counts as none.
    """

    def __init__(self, path: Path, dataset: Dataset, earlier: "PatientRecord | None" = None) -> None:
        self._path = path
        self._stored: _StoredPatients | None = (earlier and earlier._stored) or _read_record(path)
        self.import_id = dataset.revision
        self.change: PatientChange = "kept"
        rows, fractions = _describe_rows(dataset), dataset.split_fractions
        stored, removed_rows = self._stored or _StoredPatients(FORMAT_VERSION, rows.tobytes(), fractions), rows[:0]
        if stored.rows != rows.tobytes():
            old_rows = np.frombuffer(stored.rows, _ROW_TYPE)
            self.change, removed_rows = _compare_rows(old_rows, rows)
            if len(removed_rows) and stored.split_fractions != fractions:
                fractions = None
            # New pseudonyms would move patients too. Known rows that have kept their split rule those out.
            if self.change == "unknown" and fractions and 2 * len(removed_rows) < len(old_rows):
                self.change = "kept"
        self.import_ids = stored.import_ids
        import_ids = tuple(dict.fromkeys((*stored.import_ids, dataset.revision)))
        current = _StoredPatients(FORMAT_VERSION, rows.tobytes() + removed_rows.tobytes(), fractions, import_ids)
        self._unstored = None if current == stored else current

    def store_rows(self) -> None:
        """Make the data set the one that later imports are compared with. `change` must be "kept"."""
        if self._unstored is not None:
            write_durably(self._path, encode_with_checksum(self._unstored, msgspec.msgpack))
            self.import_ids, self._stored, self._unstored = self._unstored.import_ids, self._unstored, None


def _read_record(path: Path) -> _StoredPatients | None:
    try:
        return decode_with_checksum(path.read_bytes(), _StoredPatients, msgspec.msgpack)
    except (FileNotFoundError, msgspec.DecodeError):
        return None


def _describe_rows(dataset: Dataset) -> NDArray[np.void]:
    parts = []
    for split_index, examples in enumerate(dataset.splits.values()):
        rows = np.zeros(len(examples), _ROW_TYPE)
        rows["digest"], rows["split"] = np.frombuffer(b"".join(examples.iterate_digests()), "<u8"), split_index
        if examples.patient_indices is not None:
            rows["patient"] = examples.patient_indices
        parts.append(rows)
    return np.concatenate(parts)


def _compare_rows(old_rows: NDArray[np.void], new_rows: NDArray[np.void]) -> tuple[PatientChange, NDArray[np.void]]:
    """Return the change, and the rows that `new_rows` lacks."""
    old, new = _select_unique_rows(old_rows), _select_unique_rows(new_rows)
    _, old_indices, new_indices = np.intersect1d(old["digest"], new["digest"], True, return_indices=True)
    old, new = old[old_indices], new[new_indices]
    # Each import numbers the patients anew, so the numbers of the common rows need only correspond one to one.
    old_patients, new_patients = (_get_patients(rows[old["patient"] >= 0]).tolist() for rows in (old, new))
    pair_count = len(set(zip(old_patients, new_patients, strict=True)))
    if (old["split"] != new["split"]).any() or not pair_count == len(set(old_patients)) == len(set(new_patients)):
        return "moved", old_rows[:0]
    # A wrapping sum keeps a digest unique within its split.
    old_keys, new_keys = (rows["digest"] + rows["split"].astype(np.uint64) for rows in (old_rows, new_rows))
    is_removed, is_added = ~np.isin(old_keys, new_keys), ~np.isin(new_keys, old_keys)
    removed_rows = old_rows[is_removed]
    is_kept = np.isin(_get_patients(removed_rows), old_patients) | (removed_rows["patient"] == _KEPT_PATIENT)
    removed_rows["patient"] = np.where(is_kept, _KEPT_PATIENT, _REMOVED_PATIENT)
    added_splits = set(new_rows["split"][is_added & ~np.isin(_get_patients(new_rows), _get_patients(new))])
    may_have_moved = any(added_splits - {split} for split in set(removed_rows["split"][~is_kept]))
    return "unknown" if may_have_moved else "kept", removed_rows


def _get_patients(rows: NDArray[np.void]) -> NDArray[np.int64]:
    """Return numbers that also differ between the splits."""
    return np.asarray(rows["patient"].astype(np.int64) * len(SPLIT_NAMES) + rows["split"])


def _select_unique_rows(rows: NDArray[np.void]) -> NDArray[np.void]:
    """An image that occurs twice identifies no patient."""
    _, indices, counts = np.unique(rows["digest"], return_index=True, return_counts=True)
    return np.asarray(rows[indices[counts == 1]])
