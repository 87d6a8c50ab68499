"""The sex, age and view of each image, by which a job may group its results. They decide nothing else."""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.ages import contradicts_zero_age, parse_age
from padsum.datasets.dataset import ATTRIBUTE_NAMES, MAX_AGE, SEX_NAMES, SPECIFIC_VIEW_NAMES, UNKNOWN_ATTRIBUTE
from padsum.datasets.filters import UNRECOGNIZED_VIEW, normalize_view, refine_view
from padsum.datasets.names import get_name_key
from padsum.datasets.policy import UNKNOWN_NAMES

# Unlike UNKNOWN_ATTRIBUTE, these are statements, which no later source replaces. All are stored as unknown.
_CONTRADICTED, _OTHER, _UNREADABLE = -2, -3, -4
_GENERAL_VIEW_CODES: Final = {"frontal": -5, "not_frontal": -6, "not_lateral": -7}
# Beyond this share of unreadable values, a column has another coding or unit, in which the rest may be misread.
_MAX_UNREADABLE_SHARE: Final = 0.2
_MAX_QUOTED_COUNT: Final = 3
_SEX_CODES: Final = {
    **dict.fromkeys(("f", "female", "w", "woman"), SEX_NAMES.index("female")),
    **dict.fromkeys(("m", "male", "man"), SEX_NAMES.index("male")),
    **dict.fromkeys((*map(get_name_key, UNKNOWN_NAMES), "u"), UNKNOWN_ATTRIBUTE),
    **dict.fromkeys(("o", "other", "x", "d", "divers", "diverse", "intersex", "nonbinary", "nb"), _OTHER),
    **dict.fromkeys(("indeterminate", "undifferentiated", "ambiguous", "transgender"), _OTHER),
}
_VIEW_CODES: Final = {"": UNKNOWN_ATTRIBUTE, UNRECOGNIZED_VIEW: UNKNOWN_ATTRIBUTE, **_GENERAL_VIEW_CODES} | {
    name: index for index, name in enumerate(SPECIFIC_VIEW_NAMES)
}
_REFINEMENTS_BY_CODE: Final = {
    code: [
        other_code for name, other_code in (*_VIEW_CODES.items(), ("other", _OTHER)) if refine_view(view, name) == name
    ]
    for view, code in _GENERAL_VIEW_CODES.items()
}
_EXPECTED_VALUES: Final = {"sex": "F or M", "age": "age in years", "view": "name of a view"}


@lru_cache(maxsize=256)
def _parse_sex(text: str) -> int | None:
    """Numbers are unreadable: exports differ in which sex is 1."""
    return _SEX_CODES.get(get_name_key(text))


def _parse_view(text: str) -> int | None:
    return None if get_name_key(text).isdigit() else _VIEW_CODES.get(normalize_view(text), _OTHER)


_PARSERS: Final[dict[str, Callable[[str], int | None]]] = {"sex": _parse_sex, "age": parse_age, "view": _parse_view}


def read_attribute(
    name: str, source_name: str, image_count: int, cells: Iterable[tuple[int, str]], notes: list[str]
) -> NDArray[np.int8]:
    """Return each image's code from `cells` of an image index and a text. `notes` gets what is left unknown."""
    parse_text, codes = _PARSERS[name], [UNKNOWN_ATTRIBUTE] * image_count
    unreadable_counts, known_count = Counter[str](), 0
    for index, text in cells:
        if (code := parse_text(text)) is None:
            unreadable_counts[text] += 1
            codes[index] = _combine_codes(codes[index], _UNREADABLE)
        elif code != UNKNOWN_ATTRIBUTE:
            known_count += 1
            codes[index] = _combine_codes(codes[index], code)
    if unreadable_count := unreadable_counts.total():
        is_discarded = unreadable_count > _MAX_UNREADABLE_SHARE * (known_count + unreadable_count)
        examples = ", ".join(repr(text[:20]) for text, _ in unreadable_counts.most_common(_MAX_QUOTED_COUNT))
        notes.append(
            f"{source_name} has {unreadable_count} values that are no {_EXPECTED_VALUES[name]}, "
            f"such as {examples}, so {'none of its values is used' if is_discarded else f'their {name} is unknown'}."
        )
        codes = [UNKNOWN_ATTRIBUTE] * image_count if is_discarded else codes
    if contradicted_count := codes.count(_CONTRADICTED):
        notes.append(f"{source_name} gives {contradicted_count} images a second {name}, so theirs is unknown.")
    return np.array(codes, np.int8)


def _combine_codes(first: int, second: int) -> int:
    """Return what two rows of one column state about an image."""
    for general, specific in ((first, second), (second, first)):
        if general in (specific, UNKNOWN_ATTRIBUTE) or specific in _REFINEMENTS_BY_CODE.get(general, ()):
            return specific
    return first if second == _UNREADABLE else second if first == _UNREADABLE else _CONTRADICTED


def merge_attributes(
    image_count: int, columns: Sequence[tuple[str, NDArray[np.int8]]], assumed_view: str | None, notes: list[str]
) -> NDArray[np.int8]:
    """Return `Examples.attributes` from results of `read_attribute` and their names. The first statement decides."""
    attributes = np.full((len(ATTRIBUTE_NAMES), image_count), UNKNOWN_ATTRIBUTE, np.int8)
    contradicting_ages = list(filter(contradicts_zero_age, range(MAX_AGE + 1)))
    placeholder_count = 0
    for name, codes in (*columns, ("view", np.array(_VIEW_CODES[assumed_view or ""], np.int8))):
        row = attributes[ATTRIBUTE_NAMES.index(name)]
        if name == "age":
            is_placeholder = (row == 0) & np.isin(codes, contradicting_ages)
            row[is_placeholder] = _CONTRADICTED
            placeholder_count += int(is_placeholder.sum())
        is_replaced = row == UNKNOWN_ATTRIBUTE
        for code, refinements in _REFINEMENTS_BY_CODE.items():
            is_replaced |= (row == code) & np.isin(codes, refinements)
        np.copyto(row, codes, where=is_replaced)
    if placeholder_count:
        notes.append(f"{placeholder_count} images have an age of 0 that another source contradicts, so it is unknown.")
    return np.maximum(attributes.T, UNKNOWN_ATTRIBUTE, order="C")


def list_known_attributes(attributes: NDArray[np.int8]) -> tuple[str, ...]:
    is_known = (attributes != UNKNOWN_ATTRIBUTE).any(axis=0)
    return tuple(name for name, has_value in zip(ATTRIBUTE_NAMES, is_known, strict=True) if has_value)
