"""Selection of images by view and by modality."""

from collections.abc import Iterable, Sequence
from functools import lru_cache, reduce
from itertools import pairwise
from typing import Final

from padsum.datasets.names import normalize_name
from padsum.datasets.pixels import ImageHeader
from padsum.datasets.policy import UNKNOWN_NAMES, VIEW_NAMES, X_RAY, expand_views
from padsum.datasets.source import SourceOptions

# Includes the defined terms of DICOM's ViewPosition (PS3.3 C.8.1.1) and PadChest's projections.
_VIEWS_BY_NAME: Final = {
    **dict.fromkeys(("pa", "p_a", "posteroanterior", "postero_anterior", "posterior_anterior"), "pa"),
    **dict.fromkeys(("ap", "a_p", "anteroposterior", "antero_posterior", "anterior_posterior"), "ap"),
    **dict.fromkeys(("lateral", "lat", "l", "ll", "rl"), "lateral"),
    **dict.fromkeys((*UNKNOWN_NAMES, "recumbent"), ""),  # MIMIC-CXR has that posture in place of a view.
}
# A code's free text that names no single view. It may describe any, so only another statement decides.
UNRECOGNIZED_VIEW: Final = "unrecognized"
UNRECOGNIZED_VIEW_PROBLEM: Final = (
    "the wording of its view's code is unknown, so --assume-view cannot apply; state PA, AP or lateral in a column "
    "named view, or name another column with --view-column"
)
# A 0 in a column `frontal` or `lateral` only rules views out.
_EXCLUDED_VIEWS: Final[dict[str, set[str]]] = {
    "not_frontal": {"frontal", "pa", "ap"},
    "not_lateral": {"lateral"},
    UNRECOGNIZED_VIEW: set(),
}
_OTHER_VIEW_WORDS: Final = {"oblique", "decubitus", "axial", "lordotic", "tangential", "lao", "rao", "lpo", "rpo"}
_POSTURE_WORDS: Final = {"chest", "erect", "upright", "supine", "horizontal", "portable", "left", "right"}
_PROJECTION_MODALITIES: Final = {"CR", "DX", "DR", "RG", X_RAY}
_RADIOGRAPH_MODALITIES: Final = {*_PROJECTION_MODALITIES, "OT", "SC", ""}  # Converted images name no modality.


@lru_cache(maxsize=256)
def normalize_view(text: str) -> str:
    """Return one of VIEW_NAMES, the name of another view, or "" if the view is unknown."""
    name = "_".join(word for word in normalize_name(text).split("_") if word not in _POSTURE_WORDS)
    name = name.removesuffix("_projection")
    return _VIEWS_BY_NAME.get(name, name)


@lru_cache(maxsize=256)
def parse_code_meaning(text: str) -> str:
    """Like `normalize_view`, for the free text of a DICOM code. It may also return UNRECOGNIZED_VIEW."""
    words = (view := normalize_view(text)).split("_")
    if view in ("", *VIEW_NAMES) or _OTHER_VIEW_WORDS.intersection(words):
        return view
    terms = (*(word for word in words if len(word) > 1), *map("_".join, pairwise(words)))
    named_views = {_VIEWS_BY_NAME.get(term, term) for term in terms}.intersection(VIEW_NAMES)
    return named_views.pop() if len(named_views) == 1 else UNRECOGNIZED_VIEW


def choose_view(texts: Iterable[str], assumed_view: str | None = None) -> str:
    """Return the first view that `texts` state, normalized and refined by the later ones and `assumed_view`, or ""."""
    view = reduce(refine_view, map(normalize_view, texts), "")
    return view if view == UNRECOGNIZED_VIEW else refine_view(view, assumed_view or "")


def refine_view(view: str, other_view: str) -> str:
    """Return the normalized `other_view` if it is a special case of `view`, and otherwise `view`."""
    if other_view == UNRECOGNIZED_VIEW:
        return view or other_view
    if view in _EXCLUDED_VIEWS:
        return other_view if other_view and other_view not in _EXCLUDED_VIEWS[view] else view
    return other_view if not view or other_view in expand_views([view]) else view


def describe_exclusion(view: str, modality: str, options: SourceOptions) -> str | None:
    """Return the known view or modality because of which the filters leave an image out."""
    if _match_modality(modality, options.modalities) is False:
        return f"modality {modality!r}"
    return f"view {view!r}" if _match_view(view, options.views) is False else None


def is_view_undecided(view: str, options: SourceOptions) -> bool:
    return _match_view(view, options.views) is None


def describe_filter_problem(header: ImageHeader, options: SourceOptions) -> str | None:
    """Return why an image that `describe_exclusion` does not leave out is unusable."""
    if _match_modality(header.modality, options.modalities) is None:
        if header.modality:
            return f"its modality is X-ray, which may or may not be {options.modalities[0]}; pass --modality X-ray"
        return "--modality needs its modality, from a column named modality or the DICOM file"
    if is_view_undecided(header.view, options):
        if header.view == UNRECOGNIZED_VIEW:
            return UNRECOGNIZED_VIEW_PROBLEM
        return (
            f"its view is {header.view or 'unknown'}; --view needs it from a column (--view-column) or DICOM's "
            f"ViewPosition{'' if header.view == 'frontal' else ', or declared with --assume-view'}"
        )
    return describe_header_problem(header, options)


def describe_header_problem(header: ImageHeader, options: SourceOptions) -> str | None:
    """Return why neither an import nor a prediction can use a file. Radiographs need no `options.modalities`."""
    if header.other_content:
        return f"the file has {header.other_content}; expected an image for presentation"
    if header.modality not in _RADIOGRAPH_MODALITIES and header.modality not in options.modalities:
        return (
            f"Modality={header.modality!r} is not a radiograph (CR, DX or RG); --modality selects the modalities to use"
        )
    if header.has_polarity_conflict and not options.trust_monochrome1:
        return (
            "PhotometricInterpretation=MONOCHROME1 contradicts PresentationLUTShape=IDENTITY; "
            "pass --trust-monochrome1 if bones have low values in such files"
        )
    if header.size_conflict and not options.trust_dicom_size:
        return f"{header.size_conflict}; pass --trust-dicom-size if its header is intact, and the excess is padding"
    return None


def _match_view(view: str, selected_views: Sequence[str]) -> bool | None:
    """Return whether a normalized `view` is selected, or None if it is too unspecific to decide."""
    views, selected = expand_views([view]), expand_views(selected_views)
    if not selected or views <= selected:
        return True
    if view in _EXCLUDED_VIEWS:
        return False if selected <= _EXCLUDED_VIEWS[view] else None
    return None if not view or views & selected else False


def _match_modality(modality: str, selected_modalities: Sequence[str]) -> bool | None:
    """Return whether a normalized `modality` is selected, or None if it is too unspecific to decide."""
    selected = set(selected_modalities)
    if not selected or not modality:
        return None if selected else True
    if modality in selected or (X_RAY in selected and modality in _RADIOGRAPH_MODALITIES):
        return True
    if modality == X_RAY and selected & _PROJECTION_MODALITIES:
        return True if "RG" in selected else None  # RG is DICOM's general code for radiography.
    return False
