"""Selection of images by view and by modality."""

import re
from collections.abc import Sequence
from functools import lru_cache
from typing import Final

from padsum.datasets.cache import ItemAttributes
from padsum.datasets.names import normalize_name
from padsum.datasets.policy import FRONTAL_VIEWS
from padsum.datasets.source import SourceOptions

_UNKNOWN_NAMES: Final = ("", "na", "n_a", "nan", "none", "null", "unk", "unknown")
# Includes the defined terms of DICOM's ViewPosition (PS3.3 C.8.1.1) and PadChest's projections.
_VIEWS_BY_NAME: Final = {
    **dict.fromkeys(("pa", "p_a", "posteroanterior", "postero_anterior"), "pa"),
    **dict.fromkeys(("ap", "a_p", "anteroposterior", "antero_posterior"), "ap"),
    **dict.fromkeys(("lateral", "lat", "l", "ll", "rl"), "lateral"),
    **dict.fromkeys(_UNKNOWN_NAMES, ""),
}
_POSTURE_WORDS: Final = {"chest", "erect", "upright", "supine", "horizontal", "portable", "left", "right"}
# Projection radiography, and the values of converted or scanned images, which name no modality.
_RADIOGRAPH_MODALITIES: Final = ("CR", "DX", "DR", "RG", "OT", "SC", "")


@lru_cache(maxsize=256)
def normalize_view(text: str) -> str:
    """Return one of VIEW_NAMES, the name of another view, or "" if the view is unknown."""
    name = "_".join(word for word in normalize_name(text).split("_") if word not in _POSTURE_WORDS)
    return _VIEWS_BY_NAME.get(name, name)


@lru_cache(maxsize=256)
def normalize_modality(text: str) -> str:
    name = normalize_name(text)
    if re.search("^c?xr$|x_?ray|radiograph", name):  # Tables use words instead of DICOM's codes.
        return "RG"
    return "" if name in _UNKNOWN_NAMES else name.replace("_", "").upper()


def describe_exclusion(view: str, modality: str, options: SourceOptions) -> str | None:
    """Return the known view or modality because of which the filters leave an image out."""
    if modality and options.modalities and modality not in options.modalities:
        return f"modality {modality!r}"
    return f"view {view!r}" if _match_view(view, options.views) is False else None


def describe_filter_problem(view: str, modality: str, options: SourceOptions) -> str | None:
    """Return why an image that `describe_exclusion` does not leave out is unusable."""
    if options.modalities and not modality:
        return "--modality needs its modality, from a column named modality or the DICOM file"
    if _match_view(view, options.views) is None:
        return f"its view is {view or 'unknown'}; --view needs it from a column (--view-column) or DICOM's ViewPosition"
    return describe_modality_problem(modality, options.modalities)


def _match_view(view: str, selected_views: Sequence[str]) -> bool | None:
    """Return whether a normalized `view` is selected, or None if it is too unspecific to decide."""
    if not selected_views or view in selected_views or (view in FRONTAL_VIEWS and "frontal" in selected_views):
        return True
    if not view or (view == "frontal" and any(selected in FRONTAL_VIEWS for selected in selected_views)):
        return True if view and set(FRONTAL_VIEWS) <= set(selected_views) else None
    return False


def describe_modality_problem(modality: str, selected_modalities: Sequence[str]) -> str | None:
    """Return why an image is refused: it is no radiograph, and its `modality` is not explicitly selected."""
    if modality in _RADIOGRAPH_MODALITIES or modality in selected_modalities:
        return None
    return f"Modality={modality!r} is not a radiograph (CR, DX or RG); --modality selects the modalities to use"


def describe_polarity_problem(attributes: ItemAttributes, trust_monochrome1: bool) -> str | None:
    if trust_monochrome1 or not attributes.has_polarity_conflict:
        return None
    return (
        "PhotometricInterpretation=MONOCHROME1 contradicts PresentationLUTShape=IDENTITY; "
        "pass --trust-monochrome1 if bones have low values in such files"
    )
