"""The columns of a table, or arrays of an archive, that state an image's sex, age or view."""

import re
from collections.abc import Mapping, Sequence
from typing import Final, NamedTuple

from padsum.datasets.ages import UNITS_BY_WORD, UNITS_PER_YEAR, find_age_unit
from padsum.datasets.dataset import DataError
from padsum.datasets.filters import normalize_view, parse_code_meaning
from padsum.datasets.label_cells import NEGATIVE, POSITIVE, parse_code
from padsum.datasets.names import get_name_key
from padsum.datasets.policy import VIEW_NAMES
from padsum.datasets.source import SourceOptions

_AGE_STEMS: Final = ("age", "patient_age")
# A table may have a study's number or list of views under such a name, so there it counts only where it names one view.
_PLURAL_VIEW_COLUMNS: Final = ("views", "view_positions", "projections")
_CODE_MEANING_COLUMN: Final = "view_code_sequence_code_meaning"
# Each in order of preference.
VIEW_COLUMNS: Final = (
    *("ap_pa", "view", "view_position", "projection", "frontal_lateral", _CODE_MEANING_COLUMN),
    *_PLURAL_VIEW_COLUMNS,
)
SEX_COLUMNS: Final = ("sex", "patient_sex", "patient_sex_dicom", "gender", "patient_gender", "sexes", "genders")
AGE_COLUMNS: Final = (
    *_AGE_STEMS,
    "ages",
    *(f"{stem}{infix}_{word}" for word in UNITS_BY_WORD for stem in _AGE_STEMS for infix in ("", "_in")),
)
AGE_UNIT_COLUMNS: Final = tuple(f"{stem}_{word}" for stem in _AGE_STEMS for word in ("unit", "units", "uom"))
# Columns of 1 and 0, and the view that each value states.
_VIEWS_BY_INDICATOR: Final[dict[str, dict[int | None, str]]] = {
    **{name: {POSITIVE: "lateral", NEGATIVE: "not lateral"} for name in ("lateral", "is_lateral")},
    **{name: {POSITIVE: "frontal", NEGATIVE: "not frontal"} for name in ("frontal", "is_frontal")},
}
_BARE_NUMBER_PATTERN: Final = re.compile(r"\d[.,+]?$")


class AttributeColumn(NamedTuple):
    """`attribute` is one of ATTRIBUTE_NAMES. `age_unit` is a result of `find_age_unit`, or `--age-unit`."""

    attribute: str
    name: str
    column_index: int
    age_unit: str | None = ""
    unit_index: int | None = None
    views_by_code: dict[int | None, str] | None = None
    may_describe_study: bool = False
    is_code_meaning: bool = False

    def get_text(self, cells: Sequence[str] | Mapping[int, str]) -> str:
        """Return what a row states, in a form that needs no column name."""
        text = cells[self.column_index].strip()
        if self.views_by_code:
            return self.views_by_code.get(parse_code(text), "")
        if self.is_code_meaning:
            return parse_code_meaning(text)
        if self.may_describe_study and normalize_view(text) not in VIEW_NAMES:
            return ""
        if self.attribute != "age" or not _BARE_NUMBER_PATTERN.search(text):
            return text
        unit = ("" if self.unit_index is None else cells[self.unit_index].strip()) or self.age_unit
        if unit is None:
            raise DataError(
                f"the name of column {self.name!r} may state a unit for the age {text!r}; "
                f"pass --age-unit with one of {', '.join(UNITS_PER_YEAR)}"
            )
        return f"{text} {unit}".strip()


def find_attribute_columns(
    header: Sequence[str], options: SourceOptions, is_table: bool = True
) -> list[AttributeColumn]:
    """Return them in order of preference. A column that `options` name replaces the default ones."""
    indices_by_key = {get_name_key(name): index for index, name in reversed(list(enumerate(header)))}

    def find_indices(option: str | None, default_names: Sequence[str]) -> list[int]:
        keys = dict.fromkeys(map(get_name_key, [option] if option else default_names))
        return [indices_by_key[key] for key in keys if key in indices_by_key]

    study_indices = find_indices(None, _PLURAL_VIEW_COLUMNS) if is_table and not options.view_column else []
    meaning_indices = find_indices(_CODE_MEANING_COLUMN, ())
    columns = [
        AttributeColumn(
            attribute,
            header[index],
            index,
            may_describe_study=index in study_indices,
            is_code_meaning=index in meaning_indices,
        )
        for attribute, option, names in (
            ("sex", options.sex_column, SEX_COLUMNS),
            ("view", options.view_column, VIEW_COLUMNS),
        )
        for index in find_indices(option, names)
    ]
    for name, views_by_code in _VIEWS_BY_INDICATOR.items():
        for index in () if options.view_column else find_indices(name, ()):
            columns.append(AttributeColumn("view", header[index], index, views_by_code=views_by_code))
    for index in find_indices(options.age_column, AGE_COLUMNS):
        name = header[index]
        if (unit := find_age_unit(name)) and options.age_unit not in (None, unit):
            raise DataError(f"--age-unit {options.age_unit} contradicts the name of column {name!r}")
        unit_names = f"{name}_unit", f"{name}_units", *AGE_UNIT_COLUMNS
        unit_index = None if unit else next(iter(find_indices(None, unit_names)), None)
        columns.append(AttributeColumn("age", name, index, options.age_unit or unit, unit_index))
    return columns
