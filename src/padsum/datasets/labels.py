"""The choice of the columns that hold a table's labels. See journal/decisions/label-tables.md."""

import re
from collections import defaultdict
from dataclasses import replace
from functools import lru_cache
from pathlib import PureWindowsPath
from typing import Final

from msgspec import structs

from padsum.datasets.attribute_columns import AGE_COLUMNS, AGE_UNIT_COLUMNS, SEX_COLUMNS, VIEW_COLUMNS
from padsum.datasets.dataset import DataError
from padsum.datasets.denials import NO_FINDING_NAMES
from padsum.datasets.label_cells import (
    BLANK,
    NEGATION_PATTERN,
    NEGATIVE,
    POSITIVE,
    is_list_literal,
    parse_code,
    split_findings,
)
from padsum.datasets.label_layouts import (
    Labels,
    group_sources,
    is_nih_layout,
    is_opposite,
    read_finding_lists,
    read_label_columns,
)
from padsum.datasets.label_map import LabelMap, read_label_map
from padsum.datasets.label_table import FILE_COLUMNS, STUDY_COLUMNS, LabelTable
from padsum.datasets.names import contains_name, get_name_key, is_negation, normalize_name
from padsum.datasets.policy import OTHER_SOURCES
from padsum.datasets.source import NIH_LABEL_NAMES, SourceOptions

# Each in order of preference.
PATIENT_COLUMNS: Final = ("patient_id", "patient", "subject_id", "mrn")
SPLIT_COLUMNS: Final = ("split",)
READER_COLUMNS: Final = (
    "reader",
    "reader_id",
    "rad_id",
    "radiologist",
    "rater",
    "rater_id",
    "annotator",
    "annotator_id",
)
MODALITY_COLUMNS: Final = ("modality", "modality_dicom")
_FINDING_COLUMNS: Final = (
    *("finding_labels", "findings", "finding", "labels", "label", "class", "class_name"),
    *("diagnosis", "pathology", "disease", "observation"),
)
_VALUE_COLUMNS: Final = (
    *("value", "label", "present", "presence", "positive", "status", "result", "target", "answer", "outcome", "flag"),
    *("confirmed", "verified", "validated", "detected", "found", "seen", "exists", "truth", "ground_truth", "gt"),
    *("absent", "negative", "negated", "excluded", "ruled_out", "uncertain", "suspected"),
)
_METADATA_COLUMNS: Final = (
    *(*FILE_COLUMNS, *STUDY_COLUMNS, *PATIENT_COLUMNS, *SPLIT_COLUMNS, *READER_COLUMNS, *VIEW_COLUMNS),
    *(*MODALITY_COLUMNS, *SEX_COLUMNS, *AGE_COLUMNS, *AGE_UNIT_COLUMNS, "male", "female"),
    *("pediatric", "portable", "frontal", "lateral", "id", "index", "unnamed_0", "class_id", "image_dir", "fold"),
    *("follow_up", "date", "study_date", "site", "site_id", "comment", "comments", "notes"),
    *("x", "y", "width", "height", "x_min", "y_min", "x_max", "y_max"),
)
_SENTENCE_COLUMN: Final = "labelslocalizationsbysentence"  # PadChest derives its column of findings from this one.
_ORDINAL_PATTERN: Final = re.compile(
    r"\d+(st|nd|rd|th)?|primary|secondary|tertiary|second|third|other|additional|further|extra"
)
_ANNOTATED_VALUE_PATTERN: Final = re.compile(r"[01]([.,]0*)? +\D+")  # Such as "1 (yes)".


def read_labels(table: LabelTable, options: SourceOptions) -> Labels:
    """Without `options.label_names`, labels are in NIH order for that layout and otherwise sorted by name."""
    label_map = read_label_map(options.label_map_path)
    labels = _read_layout(table, label_map, options)
    for index, column in enumerate(table.columns):
        if label_map.find_unassessed(column, labels.names):
            for row_index, (_, cells) in enumerate(table.iterate_rows()):
                if parse_code(cells[index]) not in (NEGATIVE, BLANK):
                    labels.drop_negatives(row_index, column, label_map)
    unselected_names = _list_unselected_names(table, labels, options)
    return replace(labels, unlisted_sources=structs.replace(labels.unlisted_sources, unselected_names=unselected_names))


def _list_unselected_names(table: LabelTable, labels: Labels, options: SourceOptions) -> tuple[str, ...]:
    """A job publishes these, so they follow from the options and the header alone."""
    if not options.label_names or options.other_findings == "missing":
        return ()
    if labels.unlisted_sources.others == "negative" and options.other_findings:
        return (OTHER_SOURCES,)
    excluded_keys = _list_metadata_keys(table, options).union(map(get_name_key, (*labels.names, *NO_FINDING_NAMES)))
    excluded_keys.update(map(get_name_key, (*_FINDING_COLUMNS, *_VALUE_COLUMNS, "frontal_lateral")))
    return tuple(name for name in labels.unlisted_sources.names if get_name_key(name) not in excluded_keys)


def _list_metadata_keys(table: LabelTable, options: SourceOptions) -> set[str]:
    names = (*_METADATA_COLUMNS, *options.metadata_columns, table.columns[table.key_index], "")
    return set(map(get_name_key, names))


def _read_layout(table: LabelTable, label_map: LabelMap, options: SourceOptions) -> Labels:
    names = options.label_names
    if options.findings_column:
        return _read_findings(table, table.get_column_index(options.findings_column), label_map, options)
    all_columns = [column for index, column in enumerate(table.columns) if column and index != table.key_index]
    columns_by_key = group_sources(all_columns, label_map)
    if names and all(get_name_key(name) in columns_by_key for name in names):
        return read_label_columns(table, all_columns, label_map, options)
    binary_columns, text_columns, empty_columns = _classify_columns(table, options)
    binary_columns = list(filter(label_map.get_labels, binary_columns))
    if (finding_index := _choose_finding_column(table, binary_columns, text_columns, bool(names))) is not None:
        labels = _read_findings(table, finding_index, label_map, options)
        other_columns = [name for name in text_columns if name not in (table.columns[finding_index], _SENTENCE_COLUMN)]
        _check_other_columns(table, other_columns, labels, label_map)
        further_columns = list(filter(_is_finding_column, other_columns))
        _apply_unassessed_findings(table, further_columns, labels, label_map)
        if options.other_findings != "negative":
            _check_further_findings(table, further_columns, labels, label_map)
        _check_status_columns(table, [name for name in other_columns if _is_value_column(name)], labels)
        return labels
    if len(names) == len(binary_columns) == 1 and binary_columns[0] in (*_FINDING_COLUMNS, "target"):
        _check_class_names(table, binary_columns[0], text_columns, names[0])
        table = table.rename_column(binary_columns[0], names[0])  # Its own name says nothing about the finding.
        return read_label_columns(table, [names[0]], label_map, options)
    columns = binary_columns + empty_columns if binary_columns or names else []
    if columns or names:
        # Reading a column that is named after a finding reports its first invalid cell.
        finding_keys = {*map(get_name_key, () if names else NIH_LABEL_NAMES), *label_map.sources_by_key}
        columns += [
            column for column in text_columns if get_name_key(column) in finding_keys and label_map.get_labels(column)
        ]
    labels = read_label_columns(table, columns, label_map, options)
    if text_columns:
        labels.notes.append(f"These columns hold no 0 or 1 and are not labels: {', '.join(text_columns)}.")
    return labels


def _check_class_names(table: LabelTable, column: str, text_columns: list[str], label: str) -> None:
    """Many tools number classes alphabetically, so 0 may be "covid". A text column or the directories may show that."""
    code_index, indices = table.columns.index(column), [table.key_index, *map(table.columns.index, text_columns)]
    names_by_key = defaultdict[tuple[int, int | None], set[str]](set)
    for _, cells in table.iterate_rows():
        cells[table.key_index] = PureWindowsPath(cells[table.key_index]).parent.name
        for index in indices:
            names_by_key[index, parse_code(cells[code_index])].add(cells[index])

    def is_label(name: str) -> bool:
        return contains_name(name, label) and not is_opposite(name, label)

    for index in indices:
        negative_names, positive_names = (names_by_key[index, code] for code in (NEGATIVE, POSITIVE))
        if not (negative_names and positive_names) or any(map(is_label, positive_names)):
            continue
        if negative_names.isdisjoint(positive_names) and (
            all(map(is_label, negative_names)) or all(is_opposite(name, label) for name in positive_names)
        ):
            raise DataError(
                f"{table.path}: column {column!r} may number the classes, since column {table.columns[index]!r} has "
                f"{min(negative_names)!r} for 0 and {min(positive_names)!r} for 1. Give {label!r} a column with 1 for "
                f"its cases. If 1 does mean that, write `{column},{label}` in --label-map"
            )


def _read_findings(table: LabelTable, column_index: int, label_map: LabelMap, options: SourceOptions) -> Labels:
    """Read a column of findings, which must agree with each label's own column of 1 and 0."""
    labels = read_finding_lists(table, column_index, label_map, options)
    pairs = [
        (label_index, index)
        for label_index, name in enumerate(labels.names)
        for index, column in enumerate(table.columns)
        if index != table.key_index
        if any(contains_name(item, name) and not is_negation(item, name) for item in label_map.get_labels(column))
        if not (options.findings_column and POSITIVE in labels.values[:, label_index])
    ]
    if not pairs:
        return labels
    # One image may have a row per finding.
    rows = list(zip(table.iterate_rows(), labels.values, strict=True))
    for label_index, index in pairs:
        positive_keys = {cells[table.key_index] for (_, cells), values in rows if values[label_index] == POSITIVE}
        name, column = labels.names[label_index], table.columns[index]
        for (line_number, cells), _ in rows:
            is_named, code = cells[table.key_index] in positive_keys, parse_code(cells[index])
            # Under another name, a column may hold only a subtype, whose 0 contradicts nothing.
            if (code == NEGATIVE and get_name_key(column) == get_name_key(name)) if is_named else code == POSITIVE:
                raise table.create_error(
                    line_number,
                    f"column {column!r} has {cells[index]!r}, but column {table.columns[column_index]!r} "
                    f"{'names' if is_named else 'does not name'} it. To read only columns of 1 and 0, select them as "
                    f"in --label {column}; to ignore this one, "
                    + (
                        f"pass --findings-column {table.columns[column_index]}"
                        if positive_keys
                        else "map it to no label with --label-map"
                    ),
                )
    return labels


def _check_other_columns(table: LabelTable, columns: list[str], labels: Labels, label_map: LabelMap) -> None:
    """A second column of findings, such as a secondary diagnosis, would be dropped. "Normal" there adds no finding."""
    label_indices = {
        get_name_key(name): index for index, name in enumerate(labels.names) if name not in NO_FINDING_NAMES
    }
    column_indices = {column: table.columns.index(column) for column in columns}

    # Other text, such as an indication or a report, may mention a finding without asserting it.
    finding_columns = set(filter(_is_finding_column, columns))

    @lru_cache(maxsize=4096)
    def list_label_indices(cell: str, has_variants: bool) -> list[int]:
        keys = group_sources(findings := split_findings(cell), label_map)
        names = [name for name in findings if not label_map.find_source(normalize_name(name))] if has_variants else []
        return [
            index
            for key, index in label_indices.items()
            if key in keys or any(contains_name(name, key) and not is_negation(name, key) for name in names)
        ]

    for (line_number, cells), values in zip(table.iterate_rows(), labels.values, strict=True) if columns else ():
        for column, column_index in column_indices.items():
            for index in list_label_indices(cells[column_index], column in finding_columns):
                if values[index] == NEGATIVE:
                    raise table.create_error(
                        line_number,
                        f"column {column!r} names {labels.names[index]!r}, but the column of findings does not; "
                        "join the two columns, or select one with --findings-column",
                    )


def _apply_unassessed_findings(table: LabelTable, columns: list[str], labels: Labels, label_map: LabelMap) -> None:
    """In place, make a negative missing if `label_map` says that a finding in `columns` does not rule it out."""
    for index in map(table.columns.index, columns if label_map.unassessed_keys_by_source else ()):
        for row_index, (_, cells) in enumerate(table.iterate_rows()):
            for name in split_findings(cells[index]):
                labels.drop_negatives(row_index, name, label_map)


def _check_further_findings(table: LabelTable, columns: list[str], labels: Labels, label_map: LabelMap) -> None:
    """As in the first column of findings, a name that is no label may be a subtype of one."""
    decided_keys = set(map(get_name_key, (*labels.names, *NO_FINDING_NAMES)))

    @lru_cache(maxsize=4096)
    def find_undecided_name(cell: str) -> str | None:
        names = (name for name in split_findings(cell) if parse_code(name) is None and not label_map.find_source(name))
        names = (name for name in names if not any(is_negation(name, label) for label in labels.names))
        return next((name for name in names if get_name_key(name) not in {"", *decided_keys}), None)

    for column in columns:
        index = table.columns.index(column)
        for (line_number, cells), values in zip(table.iterate_rows(), labels.values, strict=True):
            if NEGATIVE in values and (name := find_undecided_name(cells[index])):
                raise table.create_error(
                    line_number,
                    f"column {column!r} names {name!r}, which may or may not rule out the labels; join the two columns "
                    "of findings, give it a row in --label-map, or pass --other-findings negative",
                )


def _is_finding_column(column: str) -> bool:
    return _ORDINAL_PATTERN.sub("", column).strip("_") in _FINDING_COLUMNS


def _check_status_columns(table: LabelTable, columns: list[str], labels: Labels) -> None:
    for column in columns:
        index = table.columns.index(column)
        for (line_number, cells), values in zip(table.iterate_rows(), labels.values, strict=True):
            if NEGATION_PATTERN.fullmatch(normalize_name(cells[index])) and POSITIVE in values:
                raise table.create_error(
                    line_number,
                    f"column {column!r} has {cells[index]!r}, which may negate the row's finding; "
                    "list only findings that are present, or pass --findings-column if it does not",
                )


def _is_value_column(column: str) -> bool:
    """Return whether `column` may say if the row's finding is present, as "is_confirmed" or "finding_status" does."""
    words = [word for word in column.split("_") if word not in ("is", *_FINDING_COLUMNS)]
    return column in _VALUE_COLUMNS or "_".join(words) in _VALUE_COLUMNS


def _classify_columns(table: LabelTable, options: SourceOptions) -> tuple[list[str], list[str], list[str]]:
    """Of the columns that are no metadata, return those with a 1 or 0, those with other text, and the rest."""
    metadata_keys = _list_metadata_keys(table, options)
    candidate_indices = {index for index, name in enumerate(table.columns) if get_name_key(name) not in metadata_keys}
    undecided_indices = set(candidate_indices)
    text_indices: set[int] = set()
    annotated_indices: set[int] = set()
    for _, cells in table.iterate_rows():
        for index in tuple(undecided_indices):
            if (code := parse_code(cells[index])) in (NEGATIVE, POSITIVE):
                undecided_indices.remove(index)
            elif code is None and index not in text_indices:
                (annotated_indices if _ANNOTATED_VALUE_PATTERN.fullmatch(cells[index]) else text_indices).add(index)
        if not undecided_indices:
            break
    undecided_indices -= annotated_indices - text_indices  # Reading such a column names its first value in an error.
    binary_columns, text_columns, empty_columns = (
        [table.columns[index] for index in sorted(indices)]
        for indices in (
            candidate_indices - undecided_indices,
            undecided_indices & text_indices,
            undecided_indices - text_indices,
        )
    )
    return binary_columns, text_columns, empty_columns


def _choose_finding_column(
    table: LabelTable, binary_columns: list[str], text_columns: list[str], has_label_names: bool
) -> int | None:
    """Return the index of the column of findings, or None if the labels are in `binary_columns`."""
    if is_nih_layout(table):
        return table.get_column_index("finding_labels")
    finding_keys = set(map(get_name_key, _FINDING_COLUMNS))
    candidates = [column for column in text_columns if get_name_key(column) in finding_keys]
    if not candidates:
        return None
    index = table.columns.index(candidates[0])
    if len(candidates) == 1 and not binary_columns:
        return index
    rows = [(cells[table.key_index], cells[index]) for _, cells in table.iterate_rows()]
    keys, cells = {key for key, _ in rows}, {cell for _, cell in rows}
    has_values = any(map(_is_value_column, binary_columns))
    if len(candidates) == 1 and not has_values:
        # With several rows per image, or one finding in all rows, a column of 1 and 0 under any name may say whether
        # the row's finding is present.
        if any(map(is_list_literal, cells)) or (
            has_label_names and len(keys) == len(rows) and len({*map(get_name_key, cells)}) > 1
        ):
            return index
        listed_keys = {get_name_key(name) for cell in cells for name in split_findings(cell)}
        if listed_keys.issuperset(map(get_name_key, binary_columns)):
            return None
    raise DataError(
        f"{table.path} is ambiguous: names of findings are in {', '.join(candidates)}, and values of 1 and 0 in "
        f"{', '.join(binary_columns) or 'no column'}. Select only such columns with --label, or with --findings-column "
        "a column that names only findings that are present. If a row pairs a finding with its value, give each "
        "finding its own column"
    )
