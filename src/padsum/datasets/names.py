"""The form in which the names of labels, findings and columns are compared and stored."""

import re
import unicodedata


def normalize_name(name: str) -> str:
    """Return, for example, "lung_opacity" for "Lung Opacity"."""
    return re.sub(r"[\W_]+", "_", unicodedata.normalize("NFKC", name).casefold()).strip("_")


def get_name_key(name: str) -> str:
    """Return a key under which "LungOpacity" and "Lung Opacity" are equal."""
    return normalize_name(name).replace("_", "")
