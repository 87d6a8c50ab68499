"""Which rows belonged to which patient and split when a job last read them.

Each split has the whole budget, and each patient a sensitivity of 1. Both hold only while no import moves a patient.
A data set has no patient IDs, so a row is recognized by a digest of its features.
"""

import hashlib
from contextlib import suppress
from pathlib import Path
from typing import Final, Literal

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from padsum.datasets.dataset import SPLIT_NAMES, Dataset
from padsum.storage import decode_with_checksum, encode_with_checksum, write_durably

PATIENTS_NAME: Final = "patient-splits.msgpack"
FORMAT_VERSION: Final = 1
_ROW_TYPE: Final = np.dtype([("digest", "<u8"), ("patient", "<i4"), ("split", "i1")])

# In place of the number of a removed row's patient.
_KEPT_PATIENT: Final = -1
_REMOVED_PATIENT: Final = -2

# After "unknown", a new patient may be a removed one in another split.
PatientChange = Literal["kept", "unknown", "moved"]


class _StoredPatients(msgspec.Struct, frozen=True):
    """`rows` also has those that were removed during the job `job_id`. `split_fractions` have held for all of them.

    `import_ids` are the revisions of the data sets that each job has read, by job ID.
    """

    format_version: Literal[1]
    job_id: str
    rows: bytes
    split_fractions: tuple[float, float] | None = None
    import_ids: dict[str, tuple[str, ...]] = {}


class PatientRecord:
    """Compares `dataset` with the file at `path`. A damaged file counts as none."""

    def __init__(self, path: Path, dataset: Dataset) -> None:
        self._path = path
        self._import_id = dataset.revision
        self._rows = _describe_rows(dataset)
        self._current = _StoredPatients(FORMAT_VERSION, "", self._rows.tobytes(), dataset.split_fractions)
        self._stored, self._removed_rows = self._current, self._rows[:0]
        self._change: PatientChange = "kept"
        with suppress(FileNotFoundError, msgspec.DecodeError):
            self._stored = decode_with_checksum(path.read_bytes(), _StoredPatients, msgspec.msgpack)
        self._has_same_fractions = self._stored.split_fractions == dataset.split_fractions
        if self._stored.rows != self._current.rows:
            old_rows = np.frombuffer(self._stored.rows, _ROW_TYPE)
            self._change, self._removed_rows = _compare_rows(old_rows, self._rows)
            # New pseudonyms would move patients too. Known rows that have kept their split rule those out.
            has_same_ids = 2 * len(self._removed_rows) < len(old_rows)
            if self._change == "unknown" and self._has_same_fractions and dataset.split_fractions and has_same_ids:
                self._change = "kept"
        self._bound_job_ids: set[str] = set()

    def get_change(self, job_id: str) -> PatientChange:
        """Return the change since `job_id` last read the data. Only the latest job's rows can be compared."""
        if job_id == self._stored.job_id:
            return self._change
        import_ids, latest_ids = self.get_import_ids(job_id), self.get_import_ids(self._stored.job_id)
        is_repeat = len(latest_ids) == 1 and latest_ids[0] in import_ids and self._stored.rows == self._current.rows
        return "kept" if not import_ids or self._import_id in import_ids or is_repeat else "unknown"

    def get_import_ids(self, job_id: str) -> tuple[str, ...]:
        return self._stored.import_ids.get(job_id, ())

    def store_rows(self, job_id: str) -> None:
        """Make the data set the one that later imports are compared with. `get_change` must be "kept".

        An earlier job that has read several imports stays limited to those, since their removed rows are not stored.
        """
        if job_id in self._bound_job_ids or (job_id != self._stored.job_id and len(self.get_import_ids(job_id)) > 1):
            return
        removed_rows = self._removed_rows if job_id == self._stored.job_id else self._rows[:0]
        import_ids = tuple(dict.fromkeys((*self.get_import_ids(job_id), self._import_id)))
        stored = replace(
            self._current,
            job_id=job_id,
            rows=self._current.rows + removed_rows.tobytes(),
            import_ids=self._stored.import_ids | {job_id: import_ids},
        )
        if len(removed_rows) and not self._has_same_fractions:
            stored = replace(stored, split_fractions=None)
        if stored != self._stored:
            write_durably(self._path, encode_with_checksum(stored, msgspec.msgpack))
        self._stored, self._removed_rows, self._change = stored, removed_rows, "kept"
        self._bound_job_ids.add(job_id)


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
