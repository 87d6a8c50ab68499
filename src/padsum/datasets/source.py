"""What an import reads, in one form for every kind of input."""

import os
import re
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field, fields
from pathlib import Path
from typing import Any, Final, TypeAlias, get_args

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.ages import UNITS_PER_YEAR
from padsum.datasets.dataset import MISSING_LABEL
from padsum.datasets.names import normalize_name
from padsum.datasets.policy import (
    VIEW_NAMES,
    X_RAY,
    LabelMeaning,
    LabelPolicy,
    UnlistedSources,
    VoteRule,
    normalize_modality,
)
from padsum.errors import ConfigError

SourceItem: TypeAlias = Path | NDArray[Any]

LABEL_VALUES: Final = {"missing": MISSING_LABEL, "negative": 0, "positive": 1}
UNASSIGNED_SPLIT: Final = -1
SPLIT_INDICES: Final = {
    **dict.fromkeys(("train", "training"), 0),
    **dict.fromkeys(("val", "valid", "validate", "validation"), 1),
    **dict.fromkeys(("test", "testing"), 2),
}
NIH_LABEL_NAMES: Final = (
    "atelectasis",
    "cardiomegaly",
    "effusion",
    "infiltration",
    "mass",
    "nodule",
    "pneumonia",
    "pneumothorax",
    "consolidation",
    "edema",
    "emphysema",
    "fibrosis",
    "pleural_thickening",
    "hernia",
)
_OPTION_VALUES: Final[dict[str, tuple[object, ...]]] = {
    **dict.fromkeys(("uncertain", "blank", "absent"), (*LABEL_VALUES, None)),
    **dict.fromkeys(("one_image_per_patient", "trust_monochrome1", "trust_dicom_size"), (False, True)),
    "other_findings": ("missing", "negative", None),
    "vote": get_args(VoteRule),
    "assume_view": (*VIEW_NAMES, None),
    "age_unit": (*UNITS_PER_YEAR, None),
}


@dataclass(frozen=True)
class SourceOptions:
    """The options of `padsum data import` that decide examples, labels and splits. None selects by layout."""

    labels_path: Path | None = None
    label_names: tuple[str, ...] = ()
    file_column: str | None = None
    patient_column: str | None = None
    patient_pattern: str | None = None
    uncertain: LabelMeaning | None = None
    blank: LabelMeaning | None = None
    validation_fraction: float = 0.1
    test_fraction: float = 0.1
    one_image_per_patient: bool = False
    label_map_path: Path | None = None
    metadata_paths: tuple[Path, ...] = ()
    findings_column: str | None = None
    reader_column: str | None = None
    view_column: str | None = None
    absent: LabelMeaning | None = None
    vote: VoteRule = "none"
    views: tuple[str, ...] = ()
    modalities: tuple[str, ...] = ()
    trust_monochrome1: bool = False
    assume_view: str | None = None
    sex_column: str | None = None
    age_column: str | None = None
    age_unit: str | None = None
    trust_dicom_size: bool = False
    other_findings: LabelMeaning | None = None

    def __post_init__(self) -> None:
        for name, values in _OPTION_VALUES.items():
            if getattr(self, name) not in values:
                raise ConfigError(f"{name}={getattr(self, name)!r} must be one of {', '.join(map(repr, values))}")
        fractions = (self.validation_fraction, self.test_fraction)
        if not (min(fractions) >= 0 and sum(fractions) < 1):
            raise ConfigError(
                f"validation_fraction={self.validation_fraction} and test_fraction={self.test_fraction} "
                "must not be negative, and their sum must be below 1"
            )
        names = tuple(map(normalize_name, self.label_names))
        if "" in names or len(set(names)) != len(names):
            raise ConfigError(f"label names {list(self.label_names)} must be distinct and not empty")
        object.__setattr__(self, "label_names", names)
        views = set(map(normalize_name, self.views)) or set(filter(None, [self.assume_view]))
        object.__setattr__(self, "views", tuple(sorted(views)))
        if not views <= set(VIEW_NAMES):
            raise ConfigError(f"views={list(self.views)} must be among {', '.join(VIEW_NAMES)}")
        modalities = {name: normalize_modality(name) for name in self.modalities}
        if any(not code or re.search("[,;]" if code == X_RAY else "[,; ]", name) for name, code in modalities.items()):
            raise ConfigError(f"modalities={list(self.modalities)} must be single codes, such as DX; repeat --modality")
        object.__setattr__(self, "modalities", tuple(sorted(set(modalities.values()))))
        try:
            re.compile(self.patient_pattern or "")
        except re.error as error:
            raise ConfigError(f"patient_pattern={self.patient_pattern!r} is invalid: {error}") from error

    @property
    def metadata_columns(self) -> list[str]:
        names = self.patient_column, self.reader_column, self.view_column, self.sex_column, self.age_column
        return list(filter(None, names))

    def create_policy(self, default_blank: LabelMeaning) -> LabelPolicy:
        return LabelPolicy(self.uncertain or "missing", self.blank or default_blank, self.vote)


@dataclass(frozen=True)
class Source:
    """Labelled examples whose items (image files, pixel arrays or embeddings) are read on demand, in order.

    `problems` names the inputs that are neither among the examples nor filtered. An empty patient ID means unknown.
    """

    label_names: tuple[str, ...]
    labels: NDArray[np.int8]
    split_indices: NDArray[np.int8]
    patient_ids: list[str]
    iterate_items: Callable[[], Iterator[SourceItem]]
    get_item_name: Callable[[int], str]
    label_policy: LabelPolicy
    attributes: NDArray[np.int8]
    embedding_length: int | None = None
    has_dicom_file: Callable[[], bool] = lambda: False
    problems: list[str] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)
    unlisted_sources: UnlistedSources = field(default_factory=UnlistedSources)
    absent_labels: NDArray[np.int8] | None = None  # As in `Examples`.


def build_options(values: Mapping[str, Any]) -> SourceOptions:
    """Take the fields of SourceOptions from `values`. A path may be a string, and one item may stand for a tuple."""
    options = {item.name: value for item in fields(SourceOptions) if (value := values.get(item.name)) is not None}
    for name in options.keys() & {"label_names", "metadata_paths", "views", "modalities"}:
        options[name] = (options[name],) if isinstance(options[name], str | os.PathLike) else tuple(options[name])
    options |= {name: Path(options[name]) for name in ("labels_path", "label_map_path") if name in options}
    options["metadata_paths"] = tuple(map(Path, options.get("metadata_paths", ())))
    return SourceOptions(**options)
