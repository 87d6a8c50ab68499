"""A directory of image files with a label file."""

import os
import re
import unicodedata
from collections.abc import Sequence
from pathlib import Path
from typing import Final

import numpy as np

from padsum.datasets.dataset import DataError
from padsum.datasets.images import IMAGE_SUFFIXES, find_images
from padsum.datasets.label_table import open_label_table
from padsum.datasets.labels import PATIENT_COLUMNS, SPLIT_COLUMNS, is_chexpert_layout, read_labels
from padsum.datasets.policy import LabelPolicy
from padsum.datasets.source import SPLIT_INDICES, UNASSIGNED_SPLIT, Source, SourceOptions
from padsum.datasets.splits import is_unknown_patient

_CHEXPERT_PATIENT_PATTERN: Final = r"(?i)patient\d+"
_AMBIGUOUS: Final = -1


class ImageIndex:
    """Finds the image that a label row names, in constant time.

    A name may lack leading directories or the suffix, have more leading directories, or differ in case and slashes.
    """

    def __init__(self, relative_paths: Sequence[str]) -> None:
        self._relative_paths = relative_paths
        self._by_exact_path = {path: index for index, path in enumerate(relative_paths)}
        self._by_partial_path: dict[str, int] | None = None

    def find_image(self, name: str) -> int | None:
        """Return an index into `relative_paths`, _AMBIGUOUS, or None."""
        if (index := self._by_exact_path.get(name)) is not None:
            return index
        by_partial_path = self._get_partial_paths()
        parts = _split_path(name)
        for start in range(len(parts)):
            index = by_partial_path.get("/".join(parts[start:]))
            # Leading directories of the name may be dropped only when they lie above the image directory.
            if index is not None and (
                start == 0 or (index != _AMBIGUOUS and self._relative_paths[index].count("/") == len(parts) - start - 1)
            ):
                return index
        return None

    def _get_partial_paths(self) -> dict[str, int]:
        if self._by_partial_path is None:
            self._by_partial_path = {}
            for index, path in enumerate(self._relative_paths):
                parts = _split_path(path)
                for start in range(len(parts)):
                    key = "/".join(parts[start:])
                    for variant in {key, os.path.splitext(key)[0] if key.endswith(IMAGE_SUFFIXES) else key}:
                        self._by_partial_path[variant] = _AMBIGUOUS if variant in self._by_partial_path else index
        return self._by_partial_path


def open_directory_source(directory: Path, options: SourceOptions) -> Source:
    table = open_label_table(options.labels_path or _find_label_file(directory), options.file_column)
    labels = read_labels(table, options)
    relative_paths = find_images(directory)
    if not relative_paths:
        raise DataError(f"{directory} contains no DICOM, PNG or JPEG files")
    image_index = ImageIndex(relative_paths)
    patient_column = options.patient_column
    patient_index = table.get_column_index(patient_column) if patient_column else table.find_column(PATIENT_COLUMNS)
    patient_pattern = options.patient_pattern or (_CHEXPERT_PATIENT_PATTERN if is_chexpert_layout(table) else None)
    split_index = table.find_column(SPLIT_COLUMNS)

    row_indices = np.full(len(relative_paths), -1)
    line_numbers = np.zeros(len(relative_paths), int)
    split_indices = np.full(len(relative_paths), UNASSIGNED_SPLIT, np.int8)
    patient_ids = [""] * len(relative_paths)
    is_usable = np.zeros(len(relative_paths), bool)
    problems = []
    for row_index, (line_number, cells) in enumerate(table.iterate_rows()):
        name = cells[table.file_index]
        location = f"{table.path.name} line {line_number}"
        index = image_index.find_image(name)
        if index is None or index == _AMBIGUOUS:
            problems.append(f"{location}: {'no image' if index is None else 'more than one image'} matches {name!r}")
            continue
        patient_id = "" if patient_index is None else cells[patient_index]
        if patient_pattern and is_unknown_patient(patient_id) and (match := re.search(patient_pattern, name)):
            patient_id = match[match.lastindex or 0]
        split_name = "" if split_index is None else cells[split_index].casefold()
        if split_name and split_name not in SPLIT_INDICES:
            raise table.create_error(line_number, f"split={split_name!r} must be train, validation, test or empty")
        split = SPLIT_INDICES.get(split_name, UNASSIGNED_SPLIT)
        if row_indices[index] < 0:
            row_indices[index], line_numbers[index], is_usable[index] = row_index, line_number, True
            patient_ids[index], split_indices[index] = patient_id, split
        elif (patient_ids[index], split_indices[index]) != (patient_id, split) or not np.array_equal(
            labels.values[row_index], labels.values[row_indices[index]]
        ):
            is_usable[index] = False
            problems.append(f"{location}: contradicts line {line_numbers[index]} for {relative_paths[index]}")
    problems += [f"{relative_paths[index]}: no row in {table.path.name}" for index in np.flatnonzero(row_indices < 0)]

    usable_indices = np.flatnonzero(is_usable)
    usable_paths = [relative_paths[index] for index in usable_indices]
    return Source(
        label_names=labels.names,
        labels=labels.values[row_indices[usable_indices]],
        split_indices=split_indices[usable_indices],
        patient_ids=[patient_ids[index] for index in usable_indices],
        iterate_items=lambda: (directory / path for path in usable_paths),
        get_item_name=usable_paths.__getitem__,
        label_policy=LabelPolicy(
            options.uncertain or "missing", options.blank or ("negative" if is_chexpert_layout(table) else "missing")
        ),
        problems=problems,
        notes=labels.notes,
    )


def _split_path(path: str) -> list[str]:
    parts = unicodedata.normalize("NFC", path).casefold().replace("\\", "/").split("/")
    return [part for part in parts if part not in ("", ".")]


def _find_label_file(directory: Path) -> Path:
    paths = sorted(path for path in directory.glob("[!.]*") if path.suffix.lower() in (".csv", ".tsv"))
    if len(paths) != 1:
        found = ", ".join(path.name for path in paths) or "no CSV file"
        raise DataError(f"{directory} contains {found}; name one label file with --labels")
    return paths[0]
