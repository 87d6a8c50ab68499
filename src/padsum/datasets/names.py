"""The form in which the names of labels, findings and columns are compared and stored."""

import difflib
import re
import unicodedata
from collections.abc import Iterable
from functools import lru_cache
from typing import Final

# A longer phrase may assert the finding, as "non-COVID pneumonia" and "no change in effusion" do.
_NEGATION_PREFIXES: Final = ("no", "non", "not", "noevidenceof", "nosignof", "nosignsof")
_MIN_COMPOUND_PART_LENGTH: Final = 5  # Shorter names occur in unrelated words, as "mass" does in "massive".
_MIN_MISSPELLING_SIMILARITY: Final = 0.87  # "pneumonia" scores 0.89 with "pnuemonia" and 0.80 with "pneumonitis".


@lru_cache(maxsize=2**14)  # Each finding is compared with each label.
def normalize_name(name: str) -> str:
    """Return, for example, "lung_opacity" for "Lung Opacity"."""
    return re.sub(r"[\W_]+", "_", unicodedata.normalize("NFKC", name).casefold()).strip("_")


def get_name_key(name: str) -> str:
    """Return a key under which "LungOpacity" and "Lung Opacity" are equal."""
    return normalize_name(name).replace("_", "")


def contains_name(text: str, name: str) -> bool:
    """Return whether `name` is among the words of `text`, or part of a compound such as "bronchopneumonia"."""
    if len(key := get_name_key(name)) >= _MIN_COMPOUND_PART_LENGTH:
        return key in get_name_key(text)
    return f"_{normalize_name(name)}_" in f"_{normalize_name(text)}_"


def is_negation(text: str, name: str) -> bool:
    key = get_name_key(name)
    return get_name_key(text) in [prefix + key for prefix in _NEGATION_PREFIXES]


def find_related_names(name: str, other_names: Iterable[str], includes_parents: bool = False) -> set[str]:
    """Return the `other_names` that resemble or contain `name` or, with `includes_parents`, are part of it."""
    candidates = [other for other in other_names if not is_negation(other, name) and not is_negation(name, other)]
    # "severity_1" is neither a misspelling nor the parent of "severity_10".
    words = re.split(r"\d+", name)
    candidates = [other for other in candidates if other == name or re.split(r"\d+", other) != words]
    return {
        *(other for other in candidates if contains_name(other, name)),
        *(other for other in candidates if includes_parents and f"_{other}_" in f"_{name}_"),
        *difflib.get_close_matches(name, candidates, cutoff=_MIN_MISSPELLING_SIMILARITY),
    }


def record_spelling(spellings: dict[str, str], name: str) -> None:
    """Add `name` by its key. Raise ValueError if the key hides a difference in a comparison or a number."""

    def list_quantities(text: str) -> list[str]:
        return re.findall(r"[<>≤≥=]|\d+", unicodedata.normalize("NFKC", text))

    if list_quantities(other := spellings.setdefault(get_name_key(name), name)) != list_quantities(name):
        raise ValueError(f"has {name!r}, which differs from {other!r} only by symbols; spell them out")
