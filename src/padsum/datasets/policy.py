"""The label policy: the import options that must agree between the sites of one job."""

import re
from collections.abc import Collection, Iterable
from functools import lru_cache
from typing import Final, Literal, TypeAlias

import msgspec

from padsum.datasets.names import get_name_key, is_negation, normalize_name

LabelMeaning: TypeAlias = Literal["missing", "negative", "positive"]
VoteRule: TypeAlias = Literal["none", "majority", "any", "all", "unanimous"]

VIEW_NAMES: Final = ("frontal", "pa", "ap", "lateral")
X_RAY: Final = "XR"  # Any kind of radiograph.
OTHER_SOURCES: Final = "*"  # In a job's label map, every source without its own row.
UNKNOWN_NAMES: Final = (
    *("", "na", "n_a", "nan", "none", "null", "unk", "unknown", "missing", "unspecified"),
    *("not_specified", "not_stated", "not_recorded", "not_available", "not_known"),
)

# Format 1 stores labels after the policy was applied, so no policy can be inferred from them
# (journal/decisions/label-policy.md).
UNKNOWN_POLICY_MESSAGE: Final = (
    "records no label policy; import it again, or give `padsum data upgrade DATASET` the --uncertain and --blank "
    "of its import. By default these were `--uncertain missing --blank missing`, or `--blank negative` for CheXpert"
)


class LabelPolicy(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The values in effect of `--uncertain`, `--blank` and `--vote`.

    They depend on options and column names, never on records, so a hospital may report them without noise.
    """

    uncertain: LabelMeaning = "missing"
    blank: LabelMeaning = "missing"
    vote: VoteRule = "none"


class UnlistedSources(msgspec.Struct, frozen=True):
    """The findings or columns that an import may have counted as negative without a row in its label map.

    These follow from the options and the header, never from the records, since a refusal shows them. `names` are the
    columns, or the layout's fixed findings. `others` says what any further finding is: it cannot occur or is missing
    ("none"), it is a label of its own ("labels"), or it is negative for all labels.

    With "labels", a finding rules out only the `assessed_labels` that its cell does not name. `is_confirmed` marks an
    import up to 0.5.0, whose layout is unknown. `unselected_names` are the findings that --label has left out, or
    OTHER_SOURCES. `are_further_labels_negative` is --other-findings negative, for the labels that a job lacks.
    """

    names: tuple[str, ...] = ()
    others: Literal["none", "labels", "negative"] = "none"
    assessed_labels: tuple[str, ...] | Literal["all"] = ()
    is_confirmed: bool = False
    unselected_names: tuple[str, ...] = ()
    are_further_labels_negative: bool = False


class Selection(msgspec.Struct, frozen=True):
    """The values of `--label-map`, `--view` and `--modality`. They depend on a site's tables, so sites may differ."""

    label_map: dict[str, tuple[str, ...]] = {}
    views: tuple[str, ...] = ()
    modalities: tuple[str, ...] = ()
    unlisted_sources: UnlistedSources | None = None  # Releases up to 0.5.0 recorded none.


def has_labels_from_records(selection: Selection) -> bool:
    """Return whether a data set's labels are known to be the findings that occur in its records."""
    return selection.unlisted_sources is not None and selection.unlisted_sources.others == "labels"


def may_name_records(selection: Selection) -> bool:
    """Return whether a data set's labels may be the findings that occur in its records, which no text may list."""
    unlisted = selection.unlisted_sources
    return unlisted is None or unlisted.is_confirmed or has_labels_from_records(selection)


def list_target_keys(selection: Selection) -> set[str]:
    """Return the keys of the labels that the import's --label-map gives to any source."""
    return {get_name_key(name) for names in selection.label_map.values() for name in names}


def list_undeclared_labels(selection: Selection, labels: Iterable[str]) -> list[str]:
    """Return the `labels` that an image with another finding may not have been read for. No record affects that."""
    unlisted = selection.unlisted_sources
    if unlisted is None or unlisted.others != "labels" or unlisted.assessed_labels == "all":
        return []
    keys = set(map(get_name_key, unlisted.assessed_labels))
    return [label for label in labels if get_name_key(label) not in keys]


def describe_undeclared_labels(selection: Selection, labels: Collection[str]) -> str | None:
    """Return why a data set's cases of one of `labels` may be false negatives for another, or None."""
    names = [
        name
        for name in list_undeclared_labels(selection, labels)
        if not all(other == name or is_negation(other, name) or is_negation(name, other) for other in labels)
    ]
    if not names:
        return None
    return (
        f"joins no job with several labels, since its import does not say whether other findings rule out {names}; "
        "import it again with --absent negative and --other-findings if each cell names all findings of its image, "
        "or else with a --label for each finding that the images were read for"
    )


def build_job_label_map(selection: Selection) -> dict[str, tuple[str, ...]]:
    """Return the import's map, and an empty row for each unselected finding, so that no site makes that positive."""
    names = selection.unlisted_sources.unselected_names if selection.unlisted_sources else ()
    listed_keys = set(map(get_name_key, selection.label_map))
    return selection.label_map | {name: () for name in names if get_name_key(name) not in listed_keys}


def expand_views(views: Iterable[str]) -> set[str]:
    return {name for view in views for name in (("pa", "ap") if view == "frontal" else (view,))}


@lru_cache(maxsize=256)
def normalize_modality(text: str) -> str:
    """Return a DICOM code, X_RAY, or "" if the modality is unknown. Options, tables and headers all pass through it."""
    name = normalize_name(text)
    if re.search("^c?xr$|x_?ray|radiograph", name):
        return X_RAY
    return "" if name in UNKNOWN_NAMES else name.replace("_", "").upper()


def describe_policy_difference(policy: LabelPolicy | None, job_policy: LabelPolicy) -> str | None:
    """Return why a data set with `policy` does not match `job_policy`, or None if it does."""
    if policy is None:
        return f"the data set {UNKNOWN_POLICY_MESSAGE}"
    job_values, values = map(msgspec.structs.asdict, (job_policy, policy))
    if values["vote"] == "none":  # All readings of an image are equal, so every rule gives the same labels.
        del values["vote"]
    values = {name: value for name, value in values.items() if value != job_values[name]}
    if not values:
        return None
    job_options = format_options({name: job_values[name] for name in values})
    return f"the data set's label policy is {format_options(values)}, but job.label_policy needs {job_options}"


def describe_selection_conflict(selection: Selection, job_selection: Selection, labels: Collection[str]) -> str | None:
    """Return how `selection` contradicts the job's: unknown or further views, or other `labels` for one source."""
    views, job_views = expand_views(selection.views), expand_views(job_selection.views)
    if job_views and not (views and views <= job_views):
        return (
            f"the data set has {f'--view {list(selection.views)}' if views else 'unknown views'}, but "
            f"job.views={list(job_selection.views)}; import it again with --view {' --view '.join(job_selection.views)}"
            ", or with --assume-view if the images state none"
        )
    job_labels_by_key = {get_name_key(source): names for source, names in job_selection.label_map.items()}
    for source, names in selection.label_map.items():
        job_names = job_labels_by_key.get(
            key := get_name_key(source), job_selection.label_map.get(OTHER_SOURCES, names)
        )
        different_keys = set(map(get_name_key, names)) ^ set(map(get_name_key, job_names))
        # A count may select a label that the job's own data has left out.
        if set(map(get_name_key, labels)) & (different_keys if job_names else different_keys - {key}):
            return (
                f"the data set's --label-map has {list(names)} for {source!r}, but job.label_map has {list(job_names)}"
                + ("" if job_names else "; import it again without that row, or add the row to job.label_map")
            )
    return None


def describe_unlisted_source(
    selection: Selection, job_selection: Selection, labels: Collection[str], has_further_labels: bool
) -> str | None:
    """Return a source that the job makes positive for one of its `labels`, and the data set may count as negative.

    `has_further_labels` says whether the job permits the data set to have others than `labels`.
    """
    unlisted = selection.unlisted_sources or UnlistedSources(others="negative")
    has_any_label = unlisted.are_further_labels_negative or has_further_labels
    has_any_source = unlisted.others == "negative" or (unlisted.others == "labels" and has_any_label)
    label_keys, listed_keys = set(map(get_name_key, labels)), set(map(get_name_key, selection.label_map))
    possible_keys = label_keys.union(map(get_name_key, unlisted.names))
    possible_keys.update(list_target_keys(selection) if unlisted.others == "labels" else ())
    for source, names in job_selection.label_map.items():
        is_unlisted = (key := get_name_key(source)) not in listed_keys and (has_any_source or key in possible_keys)
        if is_unlisted and not (label_keys - {key}).isdisjoint(map(get_name_key, names)):
            rows = " and ".join(f"`{source},{name}`" for name in names)
            return (
                f"job.label_map has {list(names)} for {source!r}, which the data set may count as negative; "
                f"import it again with {rows} in its --label-map, also if no image has that finding"
            )
    # A map is applied once, so a site's translation into a source of the job gives none of that source's labels.
    job_labels_by_key = {get_name_key(source): names for source, names in job_selection.label_map.items()}
    for source, targets in selection.label_map.items():
        missing_keys = label_keys - set(map(get_name_key, targets))
        for target in () if get_name_key(source) in job_labels_by_key else targets:
            for name in job_labels_by_key.get(get_name_key(target), ()):
                if get_name_key(name) in missing_keys:
                    return (
                        f"job.label_map has {name!r} for {target!r}, into which the data set translates {source!r}; "
                        f"import it again with `{source},{name}` in its --label-map"
                    )
    return None


def describe_relabeled_source(selection: Selection, job_selection: Selection, labels: Collection[str]) -> str | None:
    """Return one of the job's `labels` that only the data set's map makes positive for another of them."""
    label_keys, job_keys = set(map(get_name_key, labels)), set(map(get_name_key, job_selection.label_map))
    for source, names in selection.label_map.items():
        is_job_label = (key := get_name_key(source)) in label_keys - job_keys
        if is_job_label and not (label_keys - {key}).isdisjoint(map(get_name_key, names)):
            return (
                f"the data set's --label-map has {list(names)} for {source!r}, which is a separate label in the job; "
                "import it again without that row, or add the row to job.label_map"
            )
    return None


def format_options(values: dict[str, str]) -> str:
    return " ".join(f"--{name} {value}" for name, value in values.items())
