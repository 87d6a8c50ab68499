"""Matching of the rows of a table to image files."""

import filecmp
import os
import re
import unicodedata
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path
from typing import Final

from padsum.datasets.images import IMAGE_SUFFIXES
from padsum.datasets.pixels import ImageHeader
from padsum.datasets.splits import canonicalize_id

AMBIGUOUS: Final = -1


class ImageIndex:
    """Finds the image that a label row names, in constant time.

    A name may lack leading directories or the suffix, have more leading directories, or differ in case and slashes.
    """

    def __init__(self, relative_paths: Sequence[str]) -> None:
        self._relative_paths = relative_paths
        self._by_exact_path = {path: index for index, path in enumerate(relative_paths)}
        self._by_partial_path: dict[str, int] | None = None

    def find_image(self, name: str) -> int | None:
        """Return an index into `relative_paths`, AMBIGUOUS, or None."""
        if (index := self._by_exact_path.get(name)) is not None:
            return index
        by_partial_path = self._get_partial_paths()
        parts = _split_path(name)
        for start in range(len(parts)):
            index = by_partial_path.get("/".join(parts[start:]))
            # Leading directories of the name may be dropped only when they lie above the image directory.
            if index is not None and (
                start == 0 or (index != AMBIGUOUS and self._relative_paths[index].count("/") == len(parts) - start - 1)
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
                        self._by_partial_path[variant] = AMBIGUOUS if variant in self._by_partial_path else index
        return self._by_partial_path


class DirectoryCheck:
    """Decides whether the directories that a row names above its image can mean `directory`, which may have moved."""

    def __init__(self, directory: Path, table_path: Path, matches: Iterable[tuple[str, str]]) -> None:
        """`matches` has the name and the image's relative path of each row."""
        self._directory, self._table_path = Path(os.path.abspath(directory)), table_path
        self._own_names = {_split_path(f"root/{path.name}")[-1] for path in (self._directory, directory.resolve())}
        self._is_named = any(self._own_names & set(_list_outer_directories(*match)[-1:]) for match in matches)

    def describe_conflict(self, name: str, relative_path: str) -> str | None:
        if not (outer_names := _list_outer_directories(name, relative_path)):
            return None
        if self._is_named and outer_names[-1] not in self._own_names:
            return f"{name!r} is outside of {self._directory.name}/, which other rows name"
        for base in (self._table_path.parent, *self._directory.parents[len(outer_names) - 1 : len(outer_names)]):
            path = base / name.replace("\\", "/")
            if os.path.isfile(path) and not filecmp.cmp(path, self._directory / relative_path, shallow=False):
                return (
                    f"{name!r} is {path}, which differs from {relative_path}; "
                    "if that is a converted copy, remove the directories from the table"
                )
        return None


def _list_outer_directories(name: str, relative_path: str) -> list[str]:
    return _split_path(name)[: -relative_path.count("/") - 1]


def are_directories_compatible(first_name: str, second_name: str) -> bool:
    """Return whether two names of an image can mean one file: the directories of one end with those of the other."""
    first, second = (reversed(_split_path(name)[:-1]) for name in (first_name, second_name))
    return all(map(str.__eq__, first, second))


class StudyIndex:
    """Finds the images of a study. Each result has one list of image indices per candidate. All IDs are canonical."""

    def __init__(self, relative_paths: Sequence[str], headers: Iterable[ImageHeader]) -> None:
        # The outer key is the ID and whether the directory's name has a prefix.
        self._directories: dict[tuple[str, bool], dict[str, list[int]]] = defaultdict(lambda: defaultdict(list))
        self._by_uid: dict[str, list[int]] = defaultdict(list)
        self._by_accession_number: dict[str, dict[str, list[int]]] = defaultdict(lambda: defaultdict(list))
        for index, (path, header) in enumerate(zip(relative_paths, headers, strict=True)):
            parts = _split_path(path)[:-1]
            for depth, name in enumerate(parts):
                directory = "/".join(parts[: depth + 1])
                self._directories[canonicalize_id(name), False][directory].append(index)
                if match := re.fullmatch(r"s(?:tudy)?[-_ ]?(\d.*)", name):
                    self._directories[canonicalize_id(match[1]), True][directory].append(index)
            if header.study_uid:
                self._by_uid[canonicalize_id(header.study_uid)].append(index)
            if header.accession_number:
                self._by_accession_number[canonicalize_id(header.accession_number)][header.study_uid].append(index)

    def find_directories(self, study_id: str, patient_id: str, patient_ids: Collection[str]) -> list[list[int]]:
        """Search the directories named ID, sID (as in MIMIC-CXR) or studyID."""
        directories = self._directories.get((study_id, True))
        # Without a prefix, a directory of this name may be another patient's.
        if not directories and (study_id == patient_id or study_id not in patient_ids):
            directories = self._directories.get((study_id, False))
        return list(directories.values()) if directories else []

    def find_in_headers(self, study_uid: str, accession_number: str) -> list[list[int]]:
        """Search the DICOM headers. Their StudyID is not searched, since each device assigns its own."""
        if study_uid in self._by_uid:
            return [self._by_uid[study_uid]]
        return list(self._by_accession_number.get(accession_number, {}).values())


def _split_path(path: str) -> list[str]:
    parts = unicodedata.normalize("NFC", path).casefold().replace("\\", "/").split("/")
    return [part for part in parts if part not in ("", ".")]
