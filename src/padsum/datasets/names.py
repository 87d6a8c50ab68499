"""The form in which the names of labels, findings and columns are compared and stored."""

import re
import unicodedata


def normalize_name(name: str) -> str:
    """Return, for example, "lung_opacity" for "Lung Opacity"."""
    return re.sub(r"[\W_]+", "_", unicodedata.normalize("NFKC", name).casefold()).strip("_")


def get_name_key(name: str) -> str:
    """Return a key under which "LungOpacity" and "Lung Opacity" are equal."""
    return normalize_name(name).replace("_", "")


def record_spelling(spellings: dict[str, str], name: str) -> None:
    """Add `name` by its key. Raise ValueError if the key hides a difference in a comparison or a number."""

    def list_quantities(text: str) -> list[str]:
        return re.findall(r"[<>≤≥=]|\d+", unicodedata.normalize("NFKC", text))

    if list_quantities(other := spellings.setdefault(get_name_key(name), name)) != list_quantities(name):
        raise ValueError(f"has {name!r}, which differs from {other!r} only by symbols; spell them out")
