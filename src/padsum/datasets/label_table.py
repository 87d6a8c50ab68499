"""The table structure of a label file: separator, header row and columns."""

import csv
import itertools
import math
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from functools import lru_cache, partial
from itertools import islice
from pathlib import Path
from typing import Final

from padsum.datasets.dataset import DataError
from padsum.datasets.label_cells import BLANK, UNKNOWN, parse_code
from padsum.datasets.names import get_name_key, normalize_name

# In order of preference, without underscores.
FILE_COLUMNS: Final = (
    "path",
    "filepath",
    "imagepath",
    "filename",
    "file",
    "imageindex",
    "imagefile",
    "imagename",
    "image",
    "imageid",
    "dicomid",
)
STUDY_UID_COLUMNS: Final = ("studyinstanceuid", "studyuid")
ACCESSION_COLUMNS: Final = ("accessionnumber", "accession")
STUDY_COLUMNS: Final = ("studyid", "study", "studyinstanceuid", *ACCESSION_COLUMNS, "studyuid")
SEPARATORS: Final = ",;\t|"
_MAX_TITLE_ROWS: Final = 50
_MAX_COLUMN_COUNT: Final = 16_384  # A full Excel row.
_CODE_KIND: Final = ""


@dataclass(frozen=True)
class LabelTable:
    """`columns` holds the normalized `header`. Rows are read again on each iteration, so memory stays flat.

    The column at `key_index` says what a row is about: a file, a study, or a source of a label map.
    """

    path: Path
    separator: str
    header_line_number: int
    header: tuple[str, ...]
    columns: tuple[str, ...]
    key_index: int
    has_row_per_study: bool = False

    def iterate_rows(self) -> Iterator[tuple[int, list[str]]]:
        """Yield the line number and the cells of each data row, padded to the header's length."""
        header_names = list(map(normalize_name, self.header))
        header_name_set = set(header_names)
        for line_number, cells in iterate_csv_rows(self.path, self.separator, self.header_line_number):
            if line_number <= self.header_line_number:
                continue
            if any(cells[len(self.columns) :]):
                raise self.create_error(line_number, f"has {len(cells)} cells, but the header has {len(self.columns)}")
            cells += [""] * (len(self.columns) - len(cells))
            key = normalize_name(cells[self.key_index])
            names = list(map(normalize_name, cells[: len(header_names)])) if key in header_name_set else []
            if names == header_names:
                continue
            if key == header_names[self.key_index] or set(names) == header_name_set:
                message = f"is a second header whose columns differ from line {self.header_line_number}; align them"
                raise self.create_error(line_number, message)
            yield line_number, cells

    def find_column(self, names: Sequence[str]) -> int | None:
        return _find_column(self.columns, names)

    def get_column_index(self, name: str) -> int:
        index = self.find_column([name])
        if index is None:
            raise DataError(f"{self.path} has no column {name!r}; its columns are {', '.join(self.columns)}")
        return index

    def rename_column(self, name: str, new_name: str) -> "LabelTable":
        return replace(self, columns=tuple(new_name if column == name else column for column in self.columns))

    def create_error(self, line_number: int, message: str) -> DataError:
        return DataError(f"{self.path} line {line_number}: {message}")


def open_label_table(path: Path, file_column: str | None, is_metadata: bool = False) -> LabelTable:
    """Open a table with rows per file or, failing that, per study. A metadata table need not have `file_column`."""
    if file_column and (table := find_table(path, [file_column])):
        return table
    if not file_column or is_metadata:
        if table := find_table(path, FILE_COLUMNS):
            return table
        if table := find_table(path, STUDY_COLUMNS):
            return replace(table, has_row_per_study=True)
    expected = repr(file_column) if file_column else "filename, file, path, image, Image Index or study_id"
    raise DataError(
        f"{path} has no header row with a label column and a column named {expected}; "
        "name the column of file names with --file-column"
    )


def find_table(path: Path, key_columns: Sequence[str]) -> LabelTable | None:
    """Find the header: the first row that has one of `key_columns` and another column, under any separator."""
    tables = []
    for separator in SEPARATORS:
        for line_number, cells in islice(iterate_csv_rows(path, separator), _MAX_TITLE_ROWS):
            columns = tuple(map(normalize_name, cells))
            key_index = _find_column(columns, key_columns)
            if key_index is not None and sum(map(bool, columns)) > 1:
                tables.append(LabelTable(path, separator, line_number, tuple(cells), columns, key_index))
                break
    if not tables:
        return None
    table = min(tables, key=lambda table: table.header_line_number)
    if (column_count := len(table.columns)) > _MAX_COLUMN_COUNT:
        message = f"has {column_count} columns; the limit is {_MAX_COLUMN_COUNT}"
        raise table.create_error(table.header_line_number, message)
    if duplicates := [name for name, count in Counter(table.columns).items() if name and count > 1]:
        raise table.create_error(table.header_line_number, f"column {duplicates[0]!r} occurs more than once")
    _check_short_rows(table)
    return table


def _check_short_rows(table: LabelTable) -> None:
    """A short row may lack trailing empty cells, or an inner cell. See journal/decisions/label-tables.md."""
    width = max(index for index, name in enumerate(table.columns) if name) + 1

    def iterate_rows() -> Iterator[tuple[int, list[str]]]:
        rows = iterate_csv_rows(table.path, table.separator, table.header_line_number)
        return ((line_number, cells[:width]) for line_number, cells in rows if line_number > table.header_line_number)

    short_count, has_empty_cell, has_empty_last_cell = 0, False, False
    # By a column and a kind of value, the first short row whose last value may belong in that column.
    rows_by_value: dict[tuple[int, str], tuple[int, list[str]]] = {}
    for line_number, cells in iterate_rows():
        has_empty_cell |= "" in cells[table.key_index :]
        has_empty_last_cell |= not cells[-1]
        if missing_count := width - len(cells):
            short_count += 1
            last_index = max(index for index, cell in enumerate(cells) if cell)
            kind = _classify_cell(cells[last_index])
            for index in range(last_index + 1, last_index + 1 + missing_count) if last_index > table.key_index else ():
                rows_by_value.setdefault((index, kind), (line_number, cells))
    omits_trailing_cells = short_count > 1 and has_empty_cell and not has_empty_last_cell
    matches: set[tuple[int, str]] = set()
    code_margins = Counter[int]()  # By column, the number of labels' codes minus that of other values.
    for _, cells in iterate_rows() if rows_by_value and not omits_trailing_cells else ():
        for index, cell in enumerate(cells):
            if parse_code(cell) not in (BLANK, UNKNOWN):
                code_margins[index] += 1 if (kind := _classify_cell(cell)) == _CODE_KIND else -1
                if (index, kind) in rows_by_value:
                    matches.add((index, kind))
    for (index, kind), (line_number, cells) in rows_by_value.items():
        # An age of 1, or a note "uncertain", does not make its column one of labels.
        if (index, kind) in matches and (kind != _CODE_KIND or code_margins[index] >= 0):
            raise table.create_error(
                line_number,
                f"has {len(cells)} cells, but the header has {width}, so {next(filter(None, reversed(cells)))!r} "
                f"may belong in column {table.columns[index]!r}; write {table.separator!r} for each empty cell",
            )


@lru_cache(maxsize=4096)
def _classify_cell(cell: str) -> str:
    """Return a key that is equal for values such as 1 and "no", or "P7" and "P12"."""
    return _CODE_KIND if parse_code(cell) is not None else re.sub(r"\d+(\.\d+)?", "0", cell.casefold())


def _find_column(columns: Sequence[str], names: Sequence[str]) -> int | None:
    keys = [column.replace("_", "") for column in columns]
    for name in names:
        if (key := get_name_key(name)) in keys:
            return keys.index(key)
    return None


def iterate_csv_rows(
    path: Path, separator: str, header_line_number: float = math.inf
) -> Iterator[tuple[int, list[str]]]:
    """Below `header_line_number`, a stray quote is an error. Elsewhere it joins the following lines into its cell."""
    line_number = 0
    parse_lines = partial(csv.reader, delimiter=separator, skipinitialspace=True)
    try:
        with path.open(encoding="utf-8-sig", newline="") as file:
            lines, checked_lines = itertools.tee(file)
            reader = parse_lines(lines)
            for row in reader:
                row_lines = list(itertools.islice(checked_lines, reader.line_num - line_number))
                if reader.line_num > header_line_number and '"' in row_lines[0]:
                    # Strict mode also refuses spaces after a closing quote, which join nothing.
                    list(parse_lines((re.sub('" +', '"', line) for line in row_lines), strict=True))
                line_number, cells = reader.line_num, [cell.strip() for cell in row]
                if any(cells):
                    yield line_number, cells
    except UnicodeDecodeError as error:
        raise DataError(f'{path} is not UTF-8 text; save it as "CSV UTF-8"') from error
    except csv.Error as error:
        raise DataError(
            f"cannot read {path} from line {line_number + 1}: {error}; "
            "put the cell in quotes and double each quote inside it, without backslashes"
        ) from error
    except OSError as error:
        raise DataError(f"cannot read {path}: {error}") from error
