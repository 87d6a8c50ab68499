"""Labels that state the absence of a finding, such as "no_pneumonia", for which a normal image is no negative."""

import re
from collections.abc import Mapping, Sequence
from functools import lru_cache
from typing import Final

from padsum.datasets.names import get_name_key, normalize_name
from padsum.datasets.source import NIH_LABEL_NAMES

NO_FINDING_NAMES: Final = frozenset({"no_finding", "no_findings", "nofinding", "normal", "none"})
# Their absence is normal. That of any other name may be a finding, as "no_lung_sliding" is.
_DISEASE_KEYS: Final = frozenset(
    get_name_key(name)
    for name in (
        *NIH_LABEL_NAMES,
        *("pleural_effusion", "pulmonary_edema", "oedema", "opacity", "lung_opacity", "infiltrate", "lung_nodule"),
        *("lesion", "lung_lesion", "fracture", "covid", "covid_19", "tb", "tuberculosis", "infection", "pneumonie"),
        *("cancer", "lung_cancer", "tumor", "tumour", "disease", "pathology", "abnormality", "abnormalities"),
    )
)
_PREFIXES: Final = (
    "(no|without)(_(evidence|signs?)_of)?|non|not|w_o|(absence|free)_of|neg(ative)?(_for)?|absent|ohne|keine?"
)
_SUFFIXES: Final = "no|none|neg|negative|absent|free|excluded|ruled_out|not_(seen|present|found|detected)"
_PREFIX_KEY_PATTERN: Final = re.compile(_PREFIXES.replace("_", ""))
_SUFFIX_KEY_PATTERN: Final = re.compile(_SUFFIXES.replace("_", ""))
_WORD_PATTERN: Final = re.compile(rf"({_PREFIXES})_.+|.+_({_SUFFIXES})|healthy|unremarkable")
# As "non_small_cell_carcinoma", "gram_negative" and RSNA's "no_lung_opacity_not_normal" do, these name a finding.
_FINDING_PATTERN: Final = re.compile(r"non_[^_]+_\D.*|(gram|triple)_neg.*|(.+_)?no[nt]?_(normal|healthy)(_.+)?")


@lru_cache(maxsize=2**10)
def _list_denied_keys(label: str) -> frozenset[str]:
    """Return what each negating prefix or suffix leaves of the label's key, also in the singular."""
    key = get_name_key(label)
    splits = [(key[:index], key[index:]) for index in range(1, len(key))]
    keys = {end for start, end in splits if _PREFIX_KEY_PATTERN.fullmatch(start)}
    keys |= {start for start, end in splits if _SUFFIX_KEY_PATTERN.fullmatch(end)}
    return frozenset(keys | {item.removesuffix("s") for item in keys})


def denies_finding(label: str, finding: str) -> bool:
    return get_name_key(finding) in _list_denied_keys(label)


def find_denial_pairs(names: Sequence[str], labels_by_source: Mapping[str, Sequence[str]]) -> list[tuple[int, int]]:
    """Return the indices of each finding and of a label that denies it. No image is negative for both."""
    indices = {get_name_key(name): index for index, name in enumerate(names)}
    pairs = [(indices[key], index) for index, name in enumerate(names) for key in _list_denied_keys(name) & {*indices}]
    return [pair for pair in pairs if not _is_known_finding(names[pair[1]], labels_by_source)]


def _is_known_finding(label: str, labels_by_source: Mapping[str, Sequence[str]]) -> bool:
    """Return whether a negation is a finding by its name, as "non_covid_pneumonia" is, or by the row for "normal"."""
    is_decided = bool(labels_by_source.keys() & NO_FINDING_NAMES or _FINDING_PATTERN.fullmatch(normalize_name(label)))
    return is_decided and decide_normal_value(label, labels_by_source) == 0


def may_include_normal(label: str) -> bool:
    """Return whether a normal image may be positive for `label`, other than for one of NO_FINDING_NAMES."""
    if (name := normalize_name(label)) in NO_FINDING_NAMES:
        return False
    is_denial = bool(_WORD_PATTERN.fullmatch(name)) and not _FINDING_PATTERN.fullmatch(name)
    return is_denial or not _DISEASE_KEYS.isdisjoint(_list_denied_keys(name))


def includes_normal(label: str) -> bool:
    """Return whether a normal image is certainly positive for `label`. Some tables have "non_covid" beside "normal"."""
    key = get_name_key(label)
    return any(not key.startswith(f"non{disease}") for disease in _DISEASE_KEYS & _list_denied_keys(label))


def decide_normal_value(label: str, labels_by_source: Mapping[str, Sequence[str]]) -> int | None:
    """Return the value of a normal image for `label`, or None if only a row of the label map could decide it."""
    if not may_include_normal(label):
        return 0
    sources = labels_by_source.keys() & NO_FINDING_NAMES
    mapped_keys = {get_name_key(name) for source in sources for name in labels_by_source[source]}
    if includes_normal(label) or get_name_key(label) in mapped_keys:
        return 1
    return 0 if sources else None
