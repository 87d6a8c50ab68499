"""The form in which the names of labels, findings and columns are compared and stored."""

import re
import unicodedata
from typing import Final

# A longer phrase may assert the finding, as "non-COVID pneumonia" and "no change in effusion" do.
_NEGATION_PREFIXES: Final = ("no", "non", "not", "noevidenceof", "nosignof", "nosignsof")
_MIN_COMPOUND_PART_LENGTH: Final = 5  # Shorter names occur in unrelated words, as "mass" does in "massive".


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
    return get_name_key(text) in (prefix + key for prefix in _NEGATION_PREFIXES)


def record_spelling(spellings: dict[str, str], name: str) -> None:
    """Add `name` by its key. Raise ValueError if the key hides a difference in a comparison or a number."""

    def list_quantities(text: str) -> list[str]:
        return re.findall(r"[<>≤≥=]|\d+", unicodedata.normalize("NFKC", text))

    if list_quantities(other := spellings.setdefault(get_name_key(name), name)) != list_quantities(name):
        raise ValueError(f"has {name!r}, which differs from {other!r} only by symbols; spell them out")
