"""A directory of image files with a label file, and optional tables of metadata."""

import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import chain
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.attribute_columns import find_attribute_columns
from padsum.datasets.attributes import merge_attributes, read_attribute
from padsum.datasets.dataset import ATTRIBUTE_NAMES, SPLIT_NAMES, DataError
from padsum.datasets.filters import (
    choose_view,
    describe_exclusion,
    describe_filter_problem,
    describe_header_problem,
    refine_view,
)
from padsum.datasets.image_index import AMBIGUOUS, DirectoryCheck, ImageIndex, StudyIndex, are_directories_compatible
from padsum.datasets.images import find_images, is_dicom_file, read_image_header
from padsum.datasets.label_layouts import Labels, is_chexpert_layout
from padsum.datasets.label_table import ACCESSION_COLUMNS, STUDY_UID_COLUMNS, LabelTable, open_label_table
from padsum.datasets.labels import MODALITY_COLUMNS, PATIENT_COLUMNS, READER_COLUMNS, SPLIT_COLUMNS, read_labels
from padsum.datasets.pixels import ImageError, ImageHeader
from padsum.datasets.policy import VoteRule, normalize_modality
from padsum.datasets.source import SPLIT_INDICES, UNASSIGNED_SPLIT, Source, SourceOptions
from padsum.datasets.splits import canonicalize_id, is_unknown_patient, normalize_id
from padsum.datasets.voting import apply_vote, merge_findings

_CHEXPERT_PATIENT_PATTERN: Final = r"(?i)patient\d+"
_ROUNDED_ID_PATTERN: Final = re.compile(r"\d[.,]\d+[eE]\+\d+")


class _Attributes(NamedTuple):
    """What tables say about an image, normalized. An empty value means unknown."""

    patient_id: str = ""
    split: str = ""
    view: str = ""
    modality: str = ""


class _Row(NamedTuple):
    """`problem` says why `image_indices` is empty. `studies` has the images of each study that matches.

    `attribute_cells` has a text by one of ATTRIBUTE_NAMES and the column's description, in order of preference.
    """

    line_number: int
    name: str
    image_indices: list[int]
    attributes: _Attributes
    reader: str
    problem: str | None
    studies: list[list[int]]
    attribute_cells: list[tuple[tuple[str, str], str]]


def open_directory_source(directory: Path, options: SourceOptions) -> Source:
    table = open_label_table(options.labels_path or _find_label_file(directory, options), options.file_column)
    labels = read_labels(table, options)
    paths = find_images(directory)
    if not paths:
        raise DataError(f"{directory} contains no DICOM, PNG or JPEG files")
    headers, header_problems = zip(*(_read_header(directory / path) for path in paths), strict=True)
    attributes = [_Attributes()] * len(paths)
    is_usable = np.ones(len(paths), bool)
    problems: list[str] = []
    attribute_cells = defaultdict[tuple[str, str], tuple[list[int], list[str]]](lambda: ([], []))

    def add_attributes(index: int, row: _Row, table: LabelTable) -> None:
        for key, text in row.attribute_cells:
            attribute_cells[key][0].append(index)
            attribute_cells[key][1].append(sys.intern(text))
        known, stated = attributes[index], row.attributes
        if known.view != stated.view:
            view = refine_view(known.view, stated.view)
            known, stated = known._replace(view=view), stated._replace(view=refine_view(stated.view, view))
        pairs = list(zip(known, stated, strict=True))
        attributes[index] = _Attributes(*(old or new for old, new in pairs))
        for name, (old, new) in zip(_Attributes._fields, pairs, strict=True):
            if old and new and canonicalize_id(old) != canonicalize_id(new):
                is_usable[index] = False
                problems.append(f"{table.path.name} line {row.line_number}: gives {paths[index]} a second {name}")

    # Per image and reader: the first line number, and the indices of the rows that together are the reading.
    readings: list[dict[str, tuple[int, list[int]]]] = [{} for _ in paths]
    for row_index, row in enumerate(_iterate_rows(table, directory, paths, headers, options)):
        if row.problem and not describe_exclusion(row.attributes.view, row.attributes.modality, options):
            problems.append(f"{table.path.name} line {row.line_number}: {row.problem}")
        # Without a reader, each complete row is a vote.
        reader = row.reader or (f"#{row_index}" if options.vote != "none" and labels.is_normal is None else "")
        for index in row.image_indices:
            add_attributes(index, row, table)
            first_line, row_indices = readings[index].setdefault(reader, (row.line_number, []))
            if row_indices and not reader and options.vote not in ("none", "any"):
                message = f"repeats {paths[index]} without a reader; pass --reader-column, or omit --vote"
                raise table.create_error(row.line_number, message)
            if row_indices and _is_contradiction(labels, row_indices[0], row_index):
                is_usable[index] = False
                location = f"{table.path.name} line {row.line_number}"
                problems.append(f"{location}: contradicts line {first_line} for {paths[index]}")
            row_indices.append(row_index)
    metadata_tables = [open_label_table(path, options.file_column, is_metadata=True) for path in options.metadata_paths]
    _check_columns_exist([table, *metadata_tables], options)
    for metadata_table in metadata_tables:
        matched_indices, unmatched_rows = set(), []
        for row in _iterate_rows(metadata_table, directory, paths, headers, options):
            matched_indices.update(row.image_indices)
            if row.problem:
                unmatched_rows.append(row)
            for index in row.image_indices:
                add_attributes(index, row, metadata_table)
        # The table may describe other images too, but no rejected row may be an image's only one.
        unmatched_images = ImageIndex([path for index, path in enumerate(paths) if index not in matched_indices])
        for row in unmatched_rows:
            is_matched = matched_indices.issuperset(chain.from_iterable(row.studies))
            if not is_matched or unmatched_images.find_image(row.name) is not None:
                raise metadata_table.create_error(row.line_number, str(row.problem))
        if not matched_indices:
            raise DataError(f"no row of {metadata_table.path} matches an image, such as {paths[0]}")
        if unmatched_count := len(paths) - len(matched_indices):
            labels.notes.append(f"{unmatched_count} images have no row in {metadata_table.path.name}.")

    exclusion_counts: Counter[str] = Counter()
    values = np.empty((len(paths), len(labels.names)), np.int8)
    absent_labels = np.empty(len(paths), np.int8)
    has_image = np.zeros(len(labels.values), bool)  # By row.
    other_files: list[tuple[list[int], str]] = []  # The rows of each, and its problem if they have no image.
    for index, path in enumerate(paths):
        header, problem = headers[index], header_problems[index]
        view = choose_view([attributes[index].view, header.view], options.assume_view)
        header = header._replace(view=view, modality=header.modality or attributes[index].modality)
        row_indices = [row_index for _, indices in readings[index].values() for row_index in indices]
        if not header.other_content:
            has_image[row_indices] = True
        if exclusion := describe_exclusion(header.view, header.modality, options):
            exclusion_counts[f"images with {exclusion}"] += 1
        elif header.other_content:
            exclusion_counts[f"files with {header.other_content}"] += 1
            other_files.append((row_indices, f"{path}: {describe_header_problem(header, SourceOptions())}"))
        elif not row_indices:
            problems.append(f"{path}: {problem or f'no row in {table.path.name}'}")
        elif problem := problem or describe_filter_problem(header, options):
            problems.append(f"{path}: {problem}")
        elif is_usable[index]:
            values[index] = _combine_readings(table, labels, list(readings[index].values()))
            if labels.absent_labels is not None:
                parts = [labels.absent_labels[rows] for _, rows in readings[index].values()]
                absent_labels[index] = _combine_absent_labels(parts, labels.policy.vote)
            continue
        is_usable[index] = False
    problems += [problem for row_indices, problem in other_files if not has_image[row_indices].all()]
    labels.notes.extend(f"{count} {kind} are left out." for kind, count in sorted(exclusion_counts.items()))
    usable_paths = [paths[index] for index in np.flatnonzero(is_usable)]
    usable_attributes = [attributes[index] for index in np.flatnonzero(is_usable)]
    for name in ATTRIBUTE_NAMES:
        attribute_cells[name, f"DICOM's {name}"] = list(range(len(paths))), [getattr(item, name) for item in headers]
    columns = [
        (name, read_attribute(name, source_name, len(paths), zip(*cells, strict=True), labels.notes))
        for (name, source_name), cells in attribute_cells.items()
    ]
    return Source(
        label_names=labels.names,
        labels=values[is_usable],
        split_indices=np.array(
            [SPLIT_INDICES.get(item.split, UNASSIGNED_SPLIT) for item in usable_attributes], np.int8
        ),
        patient_ids=[item.patient_id for item in usable_attributes],
        iterate_items=lambda: (directory / path for path in usable_paths),
        get_item_name=usable_paths.__getitem__,
        label_policy=labels.policy,
        attributes=merge_attributes(len(paths), columns, options.assume_view, labels.notes)[is_usable],
        has_dicom_file=lambda: any(is_dicom_file(directory / path) for path in usable_paths),
        problems=problems,
        notes=labels.notes,
        unlisted_sources=labels.unlisted_sources,
        absent_labels=None if labels.absent_labels is None else absent_labels[is_usable],
    )


def _read_header(path: Path) -> tuple[ImageHeader, str | None]:
    """Return an empty header and the problem if the file is unreadable."""
    try:
        return read_image_header(path), None
    except ImageError as error:
        return ImageHeader(), str(error)


def _iterate_rows(
    table: LabelTable, directory: Path, paths: list[str], headers: Sequence[ImageHeader], options: SourceOptions
) -> Iterator[_Row]:
    def find_columns(option: str | None, default_names: tuple[str, ...]) -> list[int]:
        indices = (table.find_column([name]) for name in ([option] if option else default_names))
        return [index for index in indices if index is not None]

    def get_cell(cells: list[str], indices: list[int]) -> str:
        return cells[indices[0]] if indices else ""

    patient_indices = find_columns(options.patient_column, PATIENT_COLUMNS)
    reader_indices = find_columns(options.reader_column, READER_COLUMNS)
    split_indices, modality_indices = find_columns(None, SPLIT_COLUMNS), find_columns(None, MODALITY_COLUMNS)
    attribute_columns = {
        (column.attribute, f"Column {column.name!r} of {table.path.name}"): column
        for column in find_attribute_columns(table.header, options)
    }
    patient_pattern = options.patient_pattern or (_CHEXPERT_PATIENT_PATTERN if is_chexpert_layout(table) else None)
    if table.has_row_per_study:
        study_index = StudyIndex(paths, headers)
        id_indices = find_columns(None, STUDY_UID_COLUMNS) or [table.key_index], find_columns(None, ACCESSION_COLUMNS)
        patient_ids = {canonicalize_id(get_cell(cells, patient_indices)) for _, cells in table.iterate_rows()}
    else:
        image_index = ImageIndex(paths)
        names = (cells[table.key_index] for _, cells in table.iterate_rows())
        indices_by_name = {name: image_index.find_image(name) for name in names}
        matches = (
            (name, paths[index]) for name, index in indices_by_name.items() if index is not None and index != AMBIGUOUS
        )
        directory_check = DirectoryCheck(directory, table.path, matches)
    names_by_index: dict[int, str] = {}

    for line_number, cells in table.iterate_rows():
        name, patient_id = cells[table.key_index], get_cell(cells, patient_indices)
        problem, studies = None, []
        if table.has_row_per_study:
            studies = study_index.find_directories(canonicalize_id(name), canonicalize_id(patient_id), patient_ids)
            stated = study_index.find_in_headers(*(canonicalize_id(get_cell(cells, item)) for item in id_indices))
            if len(studies) != 1:
                studies = stated or studies
            elif stated and set(studies[0]).isdisjoint(chain.from_iterable(stated)):
                studies += stated  # The name of a numbered directory may equal the ID by chance.
            if image_indices := studies[0] if len(studies) == 1 else []:
                name = paths[image_indices[0]]
            else:
                problem = f"{'more than one' if studies else 'no'} directory or DICOM study matches the study {name!r}"
        else:
            index = indices_by_name[name]
            if not (image_indices := [] if index is None or index == AMBIGUOUS else [index]):
                problem = f"{'no image' if index is None else 'more than one image'} matches {name!r}"
            elif problem := directory_check.describe_conflict(name, paths[image_indices[0]]):
                image_indices = []
            elif not are_directories_compatible(other_name := names_by_index.setdefault(image_indices[0], name), name):
                message = (
                    f"{name!r} and {other_name!r} both match {paths[image_indices[0]]}; import the directory above"
                )
                raise table.create_error(line_number, message)
        if _ROUNDED_ID_PATTERN.fullmatch(patient_id):
            raise table.create_error(
                line_number, f"a spreadsheet rounded the patient ID {patient_id!r}; save it as text"
            )
        if patient_pattern and is_unknown_patient(patient_id) and (match := re.search(patient_pattern, name)):
            if any(value is not None for value in match.groups()[: (match.lastindex or 1) - 1]):
                raise DataError(f"--patient-pattern={patient_pattern!r} captures several parts of {name!r}; expected 1")
            patient_id = match[match.lastindex or 0]
        split = get_cell(cells, split_indices).casefold()
        if split and split not in SPLIT_INDICES:
            raise table.create_error(line_number, f"split={split!r} must be train, validation, test or empty")
        attribute_cells = [(key, column.get_text(cells)) for key, column in attribute_columns.items()]
        views = (text for (attribute, _), text in attribute_cells if attribute == "view" and options.views)
        attributes = _Attributes(
            "" if is_unknown_patient(patient_id) else normalize_id(patient_id),
            split and SPLIT_NAMES[SPLIT_INDICES[split]],
            choose_view(views),
            normalize_modality(get_cell(cells, modality_indices)),
        )
        reader = get_cell(cells, reader_indices).casefold()
        yield _Row(line_number, name, image_indices, attributes, reader, problem, studies, attribute_cells)


def _check_columns_exist(tables: list[LabelTable], options: SourceOptions) -> None:
    """Raise DataError for a column that an option names and that no table has."""
    for name in options.metadata_columns:
        if all(table.find_column([name]) is None for table in tables[1:]):
            tables[0].get_column_index(name)


def _is_contradiction(labels: Labels, first_index: int, second_index: int) -> bool:
    if labels.is_normal is None:
        return not np.array_equal(labels.values[first_index], labels.values[second_index])
    return bool(labels.is_normal[first_index] != labels.is_normal[second_index])


def _combine_readings(table: LabelTable, labels: Labels, readings: list[tuple[int, list[int]]]) -> NDArray[np.int8]:
    """Disagreement is an error instead of a problem, because skipping such images would drop mostly abnormal ones."""
    values: list[NDArray[np.int8]] = [
        labels.values[rows[0]] if len(rows) == 1 else merge_findings(labels.values[rows]) for _, rows in readings
    ]
    for (line_number, _), reading in zip(readings[1:], values[1:], strict=True):
        if reading.tobytes() == values[0].tobytes():
            continue
        if labels.policy.vote == "none":
            message = f"its reader disagrees with line {readings[0][0]}; pass --vote majority, any, all or unanimous"
            raise table.create_error(line_number, message)
        return apply_vote(np.stack(values), labels.policy.vote)
    return values[0]


def _combine_absent_labels(readings: list[NDArray[np.int8]], vote: VoteRule) -> int:
    """Return what `_combine_readings` gives for a label that no row names, and missing instead of its error."""
    if len(readings) == len(readings[0]) == 1:
        return int(readings[0][0])
    values = np.stack(list(map(merge_findings, readings)))
    return int(values.min() if vote == "none" else apply_vote(values, vote))


def _find_label_file(directory: Path, options: SourceOptions) -> Path:
    other_paths = {path.resolve() for path in (options.label_map_path, *options.metadata_paths) if path}
    paths = sorted(path for path in directory.glob("[!.]*.[cCtT][sS][vV]") if path.resolve() not in other_paths)
    if len(paths) != 1:
        found = ", ".join(path.name for path in paths) or "no CSV file"
        raise DataError(f"{directory} contains {found}; name one label file with --labels")
    return paths[0]
