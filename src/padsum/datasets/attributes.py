"""The sex, age and view of each image, by which a job may group its results. They decide nothing else."""

import re
import unicodedata
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import ATTRIBUTE_NAMES, MAX_AGE, SEX_NAMES, SPECIFIC_VIEW_NAMES, UNKNOWN_ATTRIBUTE
from padsum.datasets.filters import normalize_view
from padsum.datasets.names import normalize_name
from padsum.datasets.policy import UNKNOWN_NAMES

_CONTRADICTED: Final = -2
_MAX_PLAUSIBLE_AGE: Final = 120
# Beyond this share of unreadable values, a column has another coding or unit, in which the rest may be misread.
_MAX_UNREADABLE_SHARE: Final = 0.2
_MAX_QUOTED_COUNT: Final = 3
_SEX_CODES: Final = {
    **dict.fromkeys(("f", "female", "w", "woman"), SEX_NAMES.index("female")),
    **dict.fromkeys(("m", "male", "man"), SEX_NAMES.index("male")),
    **dict.fromkeys((*UNKNOWN_NAMES, "o", "other", "u", "x", "d", "diverse"), UNKNOWN_ATTRIBUTE),
}
_UNITS_PER_YEAR: Final = {"": 1, "y": 1, "m": 12, "w": 365.25 / 7, "d": 365.25}
_AGE_PATTERN: Final = re.compile(
    r"(\d{1,5}(?:[.,]\d*)?(?:e[-+]?\d\d?)?) *(|y|yo|yrs?|years?(?: old)?|m|mos?|months?|w|wks?|weeks?|d|days?)",
    re.ASCII,
)
_HIGHEST_AGE_PATTERN: Final = re.compile(r"> *89|(>=?|≥) *90|90 *\+")  # As de-identified exports write it.


@lru_cache(maxsize=256)
def _parse_sex(text: str) -> int | None:
    """Numbers are unreadable: exports differ in which sex is 1."""
    return _SEX_CODES.get(normalize_name(text))


@lru_cache(maxsize=2**16)
def _parse_age(text: str) -> int | None:
    """Return whole years. DICOM's Age String, such as 057Y or 006M, is one of the forms."""
    text = unicodedata.normalize("NFKC", text).strip().casefold()
    if normalize_name(text) in UNKNOWN_NAMES or re.fullmatch(r"-1([.,]0*)?", text):
        return UNKNOWN_ATTRIBUTE
    if _HIGHEST_AGE_PATTERN.fullmatch(text):
        return MAX_AGE
    if (match := _AGE_PATTERN.fullmatch(text)) is None:
        return None
    years = float(match[1].replace(",", ".")) / _UNITS_PER_YEAR[match[2][:1]]
    return min(int(years), MAX_AGE) if years <= _MAX_PLAUSIBLE_AGE else None


def _parse_view(text: str) -> int:
    view = normalize_view(text)
    return SPECIFIC_VIEW_NAMES.index(view) if view in SPECIFIC_VIEW_NAMES else UNKNOWN_ATTRIBUTE


_PARSERS: Final[dict[str, Callable[[str], int | None]]] = {"sex": _parse_sex, "age": _parse_age, "view": _parse_view}


def read_attribute(
    name: str, source_name: str, image_count: int, cells: Iterable[tuple[int, str]], notes: list[str]
) -> NDArray[np.int8]:
    """Return each image's code from `cells` of an image index and a text. `notes` gets what is left unknown."""
    parse_text, codes = _PARSERS[name], [UNKNOWN_ATTRIBUTE] * image_count
    unreadable_counts, known_count = Counter[str](), 0
    for index, text in cells:
        if (code := parse_text(text)) is None:
            unreadable_counts[text] += 1
        elif code != UNKNOWN_ATTRIBUTE:
            known_count += 1
            codes[index] = code if codes[index] in (code, UNKNOWN_ATTRIBUTE) else _CONTRADICTED
    if unreadable_count := unreadable_counts.total():
        is_discarded = unreadable_count > _MAX_UNREADABLE_SHARE * (known_count + unreadable_count)
        examples = ", ".join(repr(text[:20]) for text, _ in unreadable_counts.most_common(_MAX_QUOTED_COUNT))
        notes.append(
            f"{source_name} has {unreadable_count} values that are no {'F or M' if name == 'sex' else 'age in years'}, "
            f"such as {examples}, so {'none of its values is used' if is_discarded else f'their {name} is unknown'}."
        )
        codes = [UNKNOWN_ATTRIBUTE] * image_count if is_discarded else codes
    if contradicted_count := codes.count(_CONTRADICTED):
        notes.append(f"{source_name} gives {contradicted_count} images a second {name}, so theirs is unknown.")
    return np.array(codes, np.int8)


def merge_attributes(
    image_count: int, columns: Sequence[tuple[str, NDArray[np.int8]]], assumed_view: str | None
) -> NDArray[np.int8]:
    """Return `Examples.attributes` from results of `read_attribute` and their names. The first with a value decides."""
    attributes = np.full((len(ATTRIBUTE_NAMES), image_count), UNKNOWN_ATTRIBUTE, np.int8)
    for name, codes in (*columns, ("view", np.array(_parse_view(assumed_view or ""), np.int8))):
        row = attributes[ATTRIBUTE_NAMES.index(name)]
        np.copyto(row, codes, where=row == UNKNOWN_ATTRIBUTE)
    return np.maximum(attributes.T, UNKNOWN_ATTRIBUTE, order="C")


def list_known_attributes(attributes: NDArray[np.int8]) -> tuple[str, ...]:
    is_known = (attributes != UNKNOWN_ATTRIBUTE).any(axis=0)
    return tuple(name for name, has_value in zip(ATTRIBUTE_NAMES, is_known, strict=True) if has_value)
