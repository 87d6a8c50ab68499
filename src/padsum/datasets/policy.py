"""The label policy: the import options that must agree between the sites of one job."""

from typing import Final, Literal, TypeAlias

import msgspec

LabelMeaning: TypeAlias = Literal["missing", "negative", "positive"]
VoteRule: TypeAlias = Literal["none", "majority", "any", "all", "unanimous"]

# Format 1 stores labels after the policy was applied, so no policy can be inferred from them (journal/label-policy.md).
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


class Selection(msgspec.Struct, frozen=True):
    """The values of `--label-map`, `--view` and `--modality`. They depend on a site's tables, so sites may differ."""

    label_map: dict[str, tuple[str, ...]] = {}
    views: tuple[str, ...] = ()
    modalities: tuple[str, ...] = ()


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


def format_options(values: dict[str, str]) -> str:
    return " ".join(f"--{name} {value}" for name, value in values.items())
