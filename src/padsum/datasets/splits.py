"""Assignment of patients to the train, validation and test splits."""

import hashlib
import re
import unicodedata
from collections.abc import Iterable, Sequence
from decimal import Decimal
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import DataError
from padsum.datasets.names import get_name_key
from padsum.datasets.source import UNASSIGNED_SPLIT

DIGEST_SIZE: Final = 16
_KEY_SIZE: Final = DIGEST_SIZE // 2
# What anonymizers, exports and failed lookups write for any patient, without punctuation. As an ID it would merge
# unrelated images, and separate each from its patient's others.
_PLACEHOLDER_KEYS: Final = {
    *("", "anon", "anonymous", "anonymized", "anonymised", "redacted", "removed"),
    *("na", "nan", "nat", "none", "null", "nil", "unknown", "undefined", "missing", "blank", "empty"),
    *("notavailable", "notfound", "notapplicable"),
}
# A spreadsheet's error value in any language, the NULL of database dumps, and the sentinel of numeric columns.
_PLACEHOLDER_PATTERN: Final = re.compile(r"#(\D+|div/0)[!?]|#(\D/\D|nv)|err:\d{3}|\\n|-1([.,]0+)?")
_NUMERIC_ID_PATTERN: Final = re.compile(r"(\d+)([.,]0{1,2})?")
_FLOAT_ID_PATTERN: Final = re.compile(r"[0-9](\.[0-9]+)?e\+[0-9]{2}")
# A formula or a leading apostrophe keeps a spreadsheet from reading an ID as a number.
_TEXT_CELL_PATTERN: Final = re.compile(r"=\"(.*)\"|'([^']*)")
_PADDING_CHARACTERS: Final = "".join(map(chr, (*range(0x21), *range(0x7F, 0xA0))))  # Control characters and the space.
_TRAIN, _VALIDATION, _TEST = range(3)


def is_unknown_patient(patient_id: str) -> bool:
    text = unwrap_text_cell(canonicalize_spelling(patient_id))
    return get_name_key(text) in _PLACEHOLDER_KEYS or _PLACEHOLDER_PATTERN.fullmatch(text) is not None


def normalize_id(text: str) -> str:
    """Undo what spreadsheets do to an ID: 007, 7 and 7.0 are equal."""
    text = text.strip().casefold()
    return (match[1].lstrip("0") or "0") if (match := _NUMERIC_ID_PATTERN.fullmatch(text)) else text


def canonicalize_spelling(text: str) -> str:
    """Also undo Unicode's equivalent forms, invisible characters, padding, and a floating-point column's exponent."""
    if not text.isascii():
        visible_text = "".join(character for character in text if unicodedata.category(character) != "Cf")
        text = unicodedata.normalize("NFKC", unicodedata.normalize("NFKC", visible_text).casefold())
    text = normalize_id(text.strip(_PADDING_CHARACTERS))
    return f"{Decimal(text):f}" if _FLOAT_ID_PATTERN.fullmatch(text) else text


def unwrap_text_cell(spelling: str) -> str:
    """Return the result of `canonicalize_spelling` for the text in ="007" or '007, or else `spelling`."""
    match = _TEXT_CELL_PATTERN.fullmatch(spelling)
    return canonicalize_spelling(match[1] or match[2] or "") if match else spelling


def canonicalize_id(text: str) -> str:
    """Also remove the leading zeros of an ID that is no number: 007A and 7a are equal."""
    spelling = unwrap_text_cell(canonicalize_spelling(text))
    return spelling[:-1].lstrip("0") + spelling[-1:]


def compute_spelling_key(spelling: str) -> bytes:
    return hashlib.sha256(spelling.encode()).digest()[:_KEY_SIZE]


def list_padded_spellings(spelling: str, count: int) -> list[str]:
    """Return the results of `canonicalize_spelling` for the same ID with fewer than `count` leading zeros."""
    canonical_id = canonicalize_id(spelling)
    return [canonical_id] if canonical_id.isdecimal() else ["0" * length + canonical_id for length in range(count)]


def has_fixed_width(spellings: Iterable[str]) -> bool:
    """Return whether all IDs that are no numbers have one length, as hashes do. Their leading zeros are then fixed."""
    return len({len(spelling) for spelling in spellings if not spelling.isdecimal()}) <= 1


def hash_patient_id(patient_id: str) -> bytes:
    """Return the keys of the normalized ID and of its canonical form, or an empty value if the patient is unknown."""
    if is_unknown_patient(patient_id):
        return b""
    return compute_spelling_key(normalize_id(patient_id)) + compute_spelling_key(canonicalize_id(patient_id))


def list_canonical_keys(patient_digests: Sequence[tuple[bytes, bytes]]) -> list[bytes]:
    """Return the canonical key of each pair of digests from the tables and the file, or b"" for an unknown patient.

    The tables' ID comes first. An image without one takes that of the other images with its DICOM ID, unless they have
    several.
    """
    canonical_pairs = [(in_table[_KEY_SIZE:], in_file[_KEY_SIZE:]) for in_table, in_file in patient_digests]
    table_keys: dict[bytes, bytes] = {}
    for in_table, in_file in canonical_pairs:
        if in_table and in_file and table_keys.setdefault(in_file, in_table) != in_table:
            table_keys[in_file] = b""
    return [in_table or table_keys.get(in_file, in_file) for in_table, in_file in canonical_pairs]


def choose_patient_keys(patient_digests: Sequence[tuple[bytes, bytes]]) -> list[bytes]:
    """Return the canonical keys, but an ID with one spelling keeps that one's key and its split of earlier releases."""
    keys: dict[bytes, bytes] = {}  # By canonical key.
    for in_table, in_file in patient_digests:
        digest = in_table or in_file
        key, canonical_key = digest[:_KEY_SIZE], digest[_KEY_SIZE:]
        if keys.setdefault(canonical_key, key) != key:
            keys[canonical_key] = canonical_key
    return [keys.get(key, b"") for key in list_canonical_keys(patient_digests)]


def convert_patient_ids(values: NDArray[Any], name: str) -> list[str]:
    """Return the array `name` as text. Raise DataError if its type may have rounded an ID."""
    if values.dtype.kind == "f" and (is_rounded := np.abs(values) >= 2.0 ** (np.finfo(values.dtype).nmant + 1)).any():
        raise DataError(
            f"{name} has type {values.dtype}, which may have rounded the ID {values[is_rounded][0]:.0f}; "
            "save the original IDs as integers or strings"
        )
    texts: list[str] = values.astype(str).tolist()
    return texts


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
