"""The meaning of a label file's cells, for the NIH, CheXpert and plain layouts."""

import re
from dataclasses import dataclass
from functools import lru_cache
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import MAX_LABEL_COUNT, MISSING_LABEL, DataError
from padsum.datasets.label_table import FILE_COLUMNS, LabelTable
from padsum.datasets.source import LABEL_VALUES, NIH_LABEL_NAMES, SourceOptions, normalize_name

PATIENT_COLUMNS: Final = ("patient_id", "patient", "subject_id", "mrn")
SPLIT_COLUMNS: Final = ("split",)
_FINDING_COLUMNS: Final = ("finding_labels", "findings", "finding", "labels", "label", "class", "diagnosis")
_METADATA_COLUMNS: Final = (
    *("age", "patient_age", "sex", "gender", "patient_sex", "patient_gender", "view", "view_position"),
    *("frontal_lateral", "ap_pa", "id", "index", "study_id", "date", "study_date", "comment", "comments", "notes"),
    "unnamed_0",
)
_NO_FINDING_NAMES: Final = {"no_finding", "no_findings", "normal", "none"}

_NEGATIVE, _POSITIVE, _UNCERTAIN, _BLANK, _UNKNOWN = 0, 1, 2, 3, MISSING_LABEL
_CODES_BY_NUMBER: Final = {1.0: _POSITIVE, 0.0: _NEGATIVE, -1.0: _UNCERTAIN}
_CODES_BY_WORD: Final = {
    **dict.fromkeys(("true", "yes", "y", "positive", "present"), _POSITIVE),
    **dict.fromkeys(("false", "no", "n", "negative", "absent"), _NEGATIVE),
    "uncertain": _UNCERTAIN,
    **dict.fromkeys(("", "nan", "na", "n/a", "#n/a", "null"), _BLANK),
    **dict.fromkeys(("missing", "unknown"), _UNKNOWN),
}


@dataclass(frozen=True)
class Labels:
    """One row of `values` for each data row of the table."""

    names: tuple[str, ...]
    values: NDArray[np.int8]
    notes: list[str]


def is_chexpert_layout(table: LabelTable) -> bool:
    return {"path", "frontal_lateral"} <= set(table.columns)


def read_labels(table: LabelTable, options: SourceOptions) -> Labels:
    """Without `options.label_names`, labels are in NIH order for that layout and otherwise sorted by name."""
    names = options.label_names
    if names and all(table.find_column([name]) is not None for name in names):
        return _read_label_columns(table, {name: table.get_column_index(name) for name in names}, options)
    label_columns, other_columns, has_binary_column = _classify_columns(table, options)
    finding_index = table.find_column(_FINDING_COLUMNS)
    has_finding_lists = finding_index is not None and table.columns[finding_index] in other_columns
    prefers_finding_lists = has_finding_lists and (names or not has_binary_column)
    if finding_index is not None and (_is_nih_layout(table) or prefers_finding_lists):
        return _read_finding_lists(table, finding_index, options)
    if finding_index is not None and len(names) == 1:  # A column called "label" takes the name that --label gives.
        return _read_label_columns(table, {names[0]: finding_index}, options)
    if names:
        return _read_label_columns(table, {name: table.get_column_index(name) for name in names}, options)
    labels = _read_label_columns(table, label_columns, options)
    if other_columns:
        labels.notes.append(f"These columns hold no 0 or 1 and are not labels: {', '.join(other_columns)}.")
    return labels


def _is_nih_layout(table: LabelTable) -> bool:
    return {"image_index", "finding_labels"} <= set(table.columns)


@lru_cache(maxsize=256)
def _parse_code(cell: str) -> int | None:
    text = cell.casefold().replace("\N{MINUS SIGN}", "-")
    if re.fullmatch(r"[+-]?\d([.,]0*)?(e[+-]?0*\d)?", text):
        return _CODES_BY_NUMBER.get(float(text.replace(",", ".")))
    return _CODES_BY_WORD.get(text)


def _classify_columns(table: LabelTable, options: SourceOptions) -> tuple[dict[str, int], list[str], bool]:
    """Return the label columns, the columns with other values and no 1 or 0, and whether any column has a 1 or 0."""
    known_names = (*FILE_COLUMNS, *PATIENT_COLUMNS, *SPLIT_COLUMNS, *_METADATA_COLUMNS, options.patient_column)
    known_indices = {table.file_index, *(table.find_column([name]) for name in known_names if name)}
    candidates = {name: index for index, name in enumerate(table.columns) if name and index not in known_indices}
    undecided_indices, invalid_indices = set(candidates.values()), set()
    for _, cells in table.iterate_rows():
        for index in tuple(undecided_indices):
            if (code := _parse_code(cells[index])) is None:
                invalid_indices.add(index)
            elif code in (_NEGATIVE, _POSITIVE):
                undecided_indices.remove(index)
        if not undecided_indices:
            break
    other_names = [table.columns[index] for index in sorted(undecided_indices & invalid_indices)]
    label_names = sorted(candidates.keys() - other_names)
    return {name: candidates[name] for name in label_names}, other_names, len(undecided_indices) < len(candidates)


def _read_label_columns(table: LabelTable, indices_by_name: dict[str, int], options: SourceOptions) -> Labels:
    names = tuple(indices_by_name)
    _check_label_count(table, len(names))
    codes = bytearray()
    for line_number, cells in table.iterate_rows():
        for index in indices_by_name.values():
            if (code := _parse_code(cells[index])) is None:
                raise table.create_error(
                    line_number,
                    f"column {table.columns[index]!r} has the value {cells[index]!r}; a label is 1, 0, -1 (uncertain) "
                    "or empty. If this column is not a label, list the label columns with --label",
                )
            codes.append(code % 256)
    values = np.frombuffer(codes, np.int8).reshape(-1, len(names))
    is_chexpert = is_chexpert_layout(table)
    if not is_chexpert:
        _check_negatives_are_explicit(table, names, values, options)
    notes = []
    for code, option, meaning in (
        (_UNCERTAIN, "uncertain", options.uncertain or "missing"),
        (_BLANK, "blank", options.blank or ("negative" if is_chexpert else "missing")),
    ):
        if count := np.count_nonzero(values == code):
            values[values == code] = LABEL_VALUES[meaning]
            notes.append(f"{count} {option} labels count as {meaning} (--{option}).")
    return Labels(names, values, notes)


def _check_negatives_are_explicit(
    table: LabelTable, names: tuple[str, ...], codes: NDArray[np.int8], options: SourceOptions
) -> None:
    """Some files write a negative as -1 or as an empty cell. Reading those as missing would drop every negative."""
    for name, column in zip(names, codes.T, strict=True):
        if (column == _NEGATIVE).any() or not (column == _POSITIVE).any():
            continue
        for code, description, option, meaning in (
            (_UNCERTAIN, "-1", "--uncertain", options.uncertain),
            (_BLANK, "empty cells", "--blank", options.blank),
        ):
            if meaning is None and (column == code).any():
                raise DataError(
                    f"{table.path}: column {name!r} has 1 and {description} but no 0, which is ambiguous; "
                    f"pass {option} negative or {option} missing"
                )


def _read_finding_lists(table: LabelTable, finding_index: int, options: SourceOptions) -> Labels:
    is_nih = _is_nih_layout(table)
    findings_by_cell: dict[str, frozenset[str] | None] = {}
    rows = []
    for line_number, cells in table.iterate_rows():
        cell = cells[finding_index]
        if cell not in findings_by_cell:
            findings = frozenset(map(normalize_name, re.split("[|;,]", cell))) - _NO_FINDING_NAMES - {""}
            code = _parse_code(cell)
            if code in (_POSITIVE, _NEGATIVE, _UNCERTAIN):
                raise table.create_error(
                    line_number, f"column {table.columns[finding_index]!r} mixes {cell!r} with names of findings"
                )
            if code is None and is_nih and (unknown := findings - {*NIH_LABEL_NAMES, *options.label_names}):
                raise table.create_error(line_number, f"{min(unknown)!r} is not one of the 14 NIH findings")
            is_empty_list = code == _BLANK and options.blank == "negative"
            findings_by_cell[cell] = findings if code is None else frozenset() if is_empty_list else None
        rows.append(findings_by_cell[cell])
    present = {name for findings in findings_by_cell.values() for name in findings or ()}
    names = options.label_names or (NIH_LABEL_NAMES if is_nih else tuple(sorted(present)))
    _check_label_count(table, len(names))
    if is_nih and (unknown_names := set(names) - {*NIH_LABEL_NAMES, *present}):
        raise DataError(f"label {min(unknown_names)!r} is not one of the 14 NIH findings")
    values = np.full((len(rows), len(names)), MISSING_LABEL, np.int8)
    for row_index, row_findings in enumerate(rows):
        if row_findings is not None:
            values[row_index] = [name in (row_findings or _NO_FINDING_NAMES) for name in names]
    notes = []
    if ignored := sorted(present - set(names)):
        notes.append(f"These findings are not among the labels: {', '.join(ignored)}.")
    if blank_count := rows.count(None):
        notes.append(f"{blank_count} rows list no findings; their labels count as missing (--blank).")
    return Labels(names, values, notes)


def _check_label_count(table: LabelTable, label_count: int) -> None:
    if not 1 <= label_count <= MAX_LABEL_COUNT:
        raise DataError(
            f"{table.path} has {label_count} labels; expected 1 to {MAX_LABEL_COUNT}. A label is a column of 1 and 0, "
            "or a name in a column called findings; --label selects among them"
        )
