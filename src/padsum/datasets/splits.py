"""Assignment of patients to the train, validation and test splits."""

import hashlib
import re
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.source import UNASSIGNED_SPLIT

DIGEST_SIZE: Final = 16
# What anonymizers and exports write for every patient. As an ID it would put all images into one split.
_PLACEHOLDER_IDS: Final = {"", "-", "anon", "anonymous", "anonymized", "n/a", "na", "nan", "none", "null", "unknown"}
_NUMERIC_ID_PATTERN: Final = re.compile(r"(\d+)([.,]0{1,2})?")
_TRAIN, _VALIDATION, _TEST = range(3)


def is_unknown_patient(patient_id: str) -> bool:
    return patient_id.strip().casefold() in _PLACEHOLDER_IDS


def normalize_id(text: str) -> str:
    """Undo what spreadsheets do to an ID: 007, 7 and 7.0 are equal."""
    text = text.strip().casefold()
    return (match[1].lstrip("0") or "0") if (match := _NUMERIC_ID_PATTERN.fullmatch(text)) else text


def hash_patient_id(patient_id: str) -> bytes:
    """Return a digest of the normalized ID, or an empty value if the patient is unknown."""
    if is_unknown_patient(patient_id):
        return b""
    return hashlib.sha256(normalize_id(patient_id).encode()).digest()[:DIGEST_SIZE]


def assign_splits(
    group_keys: NDArray[np.uint64], given_splits: NDArray[np.int8], validation_fraction: float, test_fraction: float
) -> NDArray[np.int8]:
    """Return a split index per example. `group_keys` are uniform hashes, equal for the examples of one patient.

    The split depends only on the key, so that no patient changes split when data is added. Given splits are kept
    and extend to the patient's other examples; if none is a validation split, it is taken from the train split.
    """
    splits = given_splits.copy()
    _, group_indices = np.unique(group_keys, return_inverse=True)
    split_by_group = np.full(len(splits), UNASSIGNED_SPLIT, np.int8)
    np.maximum.at(split_by_group, group_indices, splits)
    splits = np.where(splits == UNASSIGNED_SPLIT, split_by_group[group_indices], splits)
    quantiles = group_keys / 2.0**64
    is_unassigned = splits == UNASSIGNED_SPLIT
    splits[is_unassigned] = np.where(quantiles[is_unassigned] > 1 - test_fraction, _TEST, _TRAIN)
    is_candidate = is_unassigned if (given_splits == _VALIDATION).any() else splits == _TRAIN
    splits[is_candidate & (quantiles < validation_fraction)] = _VALIDATION
    return splits


def number_patients(group_keys: NDArray[np.uint64], splits: NDArray[np.int8]) -> NDArray[np.int32]:
    """Number the keys by split and then by first occurrence, so that no number reveals anything about an ID."""
    patient_indices = np.empty(len(splits), np.int32)
    patient_count = 0
    for split in (_TRAIN, _VALIDATION, _TEST):
        _, first_rows, group_indices = np.unique(group_keys[splits == split], return_index=True, return_inverse=True)
        patient_indices[splits == split] = patient_count + first_rows.argsort().argsort()[group_indices]
        patient_count += len(first_rows)
    return patient_indices


def find_split_conflicts(keys: NDArray[np.uint64], splits: NDArray[np.int8]) -> NDArray[np.intp]:
    """Return the indices of the examples whose key also occurs in a later split."""
    _, group_indices = np.unique(keys, return_inverse=True)
    last_split_by_group = np.zeros(len(splits), np.int8)
    np.maximum.at(last_split_by_group, group_indices, splits)
    return np.flatnonzero(splits < last_split_by_group[group_indices])
