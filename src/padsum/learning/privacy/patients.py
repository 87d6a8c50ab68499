"""Which rows belonged to which patient and split when a job last read them.

Each split has the whole budget, and each patient a sensitivity of 1. So a job leaves out whom an import has moved.
A data set need not identify its patients, so a row is recognized by a digest of its features. A patient who was not in
the last import may have been read with other images, and so can join only the train split, while that has cost as much
as any other.
"""

from collections.abc import Collection, Sequence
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
_TRAIN_INDEX: Final = SPLIT_NAMES.index("train")

# In place of the number of a patient whom the last import lacked. Releases up to 0.5.0 also wrote -2.
_UNKNOWN_PATIENT: Final = -1


class _StoredPatients(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`rows` are all that the job has read, also removed ones. `split_fractions` are those of the last import.

    `import_ids` are the revisions of the data sets that the job has read.
    """

    format_version: Literal[2]
    rows: bytes
    split_fractions: tuple[float, float] | None
    import_ids: tuple[str, ...] = ()


def get_record_path(data_directory: Path, job_id: str) -> Path:
    return data_directory / f"patient-splits-{job_id}.msgpack"


class PatientRecord:
    """One job's record at `path`, and which rows of `dataset` the job may read.

    `earlier` is this process's last object for the job, and takes precedence over the file, which may have been lost or
    replaced since. Without either, `import_ids` is empty. A damaged file counts as none. `split_costs` are the job's
    charges so far, in the order of SPLIT_NAMES, and `logged_ids` the imports that it is known to have read.

    `row_masks` has one mask per split, or is None if the job may read all rows. With `has_other_fractions`, the
    two imports have other options for the splits' sizes.
    """

    def __init__(
        self,
        path: Path,
        dataset: Dataset,
        split_costs: Sequence[float],
        logged_ids: Collection[str] = (),
        earlier: "PatientRecord | None" = None,
    ) -> None:
        self._path = path
        self._stored: _StoredPatients | None = (earlier and earlier._stored) or _read_record(path)
        self.import_id = dataset.revision
        rows, fractions = _describe_rows(dataset), dataset.requested_fractions or dataset.split_fractions
        stored = self._stored or _StoredPatients(FORMAT_VERSION, rows.tobytes(), fractions)
        self.has_other_fractions = len({fractions, stored.split_fractions} - {None}) > 1
        is_read, unread_rows = np.ones(len(rows), bool), rows[:0]
        import_ids = tuple(dict.fromkeys((*stored.import_ids, dataset.revision)))
        has_last_import = set(logged_ids).issubset(import_ids)
        if stored.rows != rows.tobytes() or not has_last_import:
            old_rows = np.frombuffer(stored.rows, _ROW_TYPE)
            is_admitted = (rows["split"] == _TRAIN_INDEX) & (split_costs[_TRAIN_INDEX] == max(split_costs))
            if has_last_import:
                is_admitted |= _find_remaining_patients(old_rows, rows)
            is_read, unread_rows = _compare_rows(old_rows, rows, is_admitted)
        split_ends = np.cumsum([len(examples) for examples in dataset.splits.values()])
        self.row_masks = None if is_read.all() else np.split(is_read, split_ends[:-1])
        self.import_ids = stored.import_ids
        current = _StoredPatients(
            FORMAT_VERSION, rows[is_read].tobytes() + unread_rows.tobytes(), fractions, import_ids
        )
        self._unstored = None if current == stored else current

    def store_rows(self) -> None:
        """Make the data set the one that later imports are compared with."""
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


def _find_remaining_patients(old_rows: NDArray[np.void], new_rows: NDArray[np.void]) -> NDArray[np.bool_]:
    """Select the new rows of each patient who had a row in the same split of the last import."""
    is_known = np.isin(_get_keys(new_rows), _get_keys(old_rows[old_rows["patient"] >= 0]))
    return np.isin(patients := _get_patients(new_rows), patients[is_known])


def _compare_rows(
    old_rows: NDArray[np.void], new_rows: NDArray[np.void], is_admitted: NDArray[np.bool_]
) -> tuple[NDArray[np.bool_], NDArray[np.void]]:
    """Return `is_admitted` without the patients who have moved, and the old rows that it then lacks.

    A patient has moved if a known row has another split or patient.
    """
    old, new = _select_unique_rows(old_rows), _select_unique_rows(new_rows)
    _, old_indices, new_indices = np.intersect1d(old["digest"], new["digest"], True, return_indices=True)
    old, new = old[old_indices], new[new_indices]
    # Each import numbers the patients anew, so the numbers of the common rows need only correspond one to one.
    pairs = np.unique(np.stack([_get_patients(rows[old["patient"] >= 0]) for rows in (old, new)]), axis=1)
    is_regrouped = _is_repeated(pairs[0]) | _is_repeated(pairs[1])
    moved_patients = np.union1d(pairs[1, is_regrouped], _get_patients(new[old["split"] != new["split"]]))
    is_read = is_admitted & ~np.isin(_get_patients(new_rows), moved_patients)
    is_left_out = np.isin(_get_patients(old_rows), pairs[0, np.isin(pairs[1], moved_patients)])
    is_unread = is_left_out | ~np.isin(_get_keys(old_rows), _get_keys(new_rows[is_read]))
    unread_rows, is_left_out = old_rows[is_unread], is_left_out[is_unread]
    old_patients = _get_patients(unread_rows)
    # A removed row stays with its patient while that is read, since it may return as another patient's.
    numbers = dict(pairs[:, np.isin(pairs[1], _get_patients(new_rows[is_read]))].T.tolist())
    unread_rows["patient"] = [
        numbers[patient] // len(SPLIT_NAMES) if patient in numbers else _UNKNOWN_PATIENT
        for patient in old_patients.tolist()
    ]
    # The rows of a patient who is left out stay grouped, so that the next import is compared with them.
    offsets = np.unique(old_patients[is_left_out], return_inverse=True)[1]
    unread_rows["patient"][is_left_out] = new_rows["patient"].max(initial=0) + 1 + offsets
    return is_read, unread_rows


def _get_keys(rows: NDArray[np.void]) -> NDArray[np.uint64]:
    """A wrapping sum keeps a digest unique within its split."""
    return np.asarray(rows["digest"] + rows["split"].astype(np.uint64))


def _is_repeated(values: NDArray[np.int64]) -> NDArray[np.bool_]:
    _, inverse, counts = np.unique(values, return_inverse=True, return_counts=True)
    return np.asarray(counts[inverse] > 1)


def _get_patients(rows: NDArray[np.void]) -> NDArray[np.int64]:
    """Return numbers that also differ between the splits."""
    return np.asarray(rows["patient"].astype(np.int64) * len(SPLIT_NAMES) + rows["split"])


def _select_unique_rows(rows: NDArray[np.void]) -> NDArray[np.void]:
    """An image that occurs twice identifies no patient."""
    _, indices, counts = np.unique(rows["digest"], return_index=True, return_counts=True)
    return np.asarray(rows[indices[counts == 1]])
