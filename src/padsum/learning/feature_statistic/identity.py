"""Which feature statistic a job needs, what that costs, and where a model's statistic comes from."""

import hashlib
from typing import Annotated, Final

import msgspec

from padsum.learning.feature_statistic.estimate import MAX_DIRECTION_COUNT
from padsum.learning.job import JobSpec
from padsum.learning.signed_job import Count
from padsum.protocol.costs import Amount, JobId

_BUDGET_SHARE: Final = 0.115
# That share of the budget at epsilon 8. Later jobs inherit the statistic, so it has at least this much noise.
_MAX_COST: Final = 0.32
# A fingerprint's values have a deviation of about 1, and differ by about 1e-6 between machines.
_FINGERPRINT_DIGIT_COUNT: Final = 1
# Coarse, since the centers of similar encoders can be compared. See journal/bugs/reused-statistic-is-unchecked.md.
_PADDED_FINGERPRINT_STEP: Final = 0.5
_PADDED_SEPARATOR: Final = "/padded-"


class StatisticOrigin(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The round that has released a statistic. Without directions, the statistic centers but does not whiten."""

    job_id: JobId
    round_id: int
    participant_count: Count
    direction_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_DIRECTION_COUNT)]
    cost: Amount


class ExportedStatistic(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A model's statistic, with the little-endian float32 `values` of its array."""

    key: str
    origin: StatisticOrigin
    values: bytes


def get_statistic_key(job: JobSpec) -> str:
    """Return the name under which the statistic is released once. A module's own encoder is a backbone by itself.

    It omits `job.dataset`: two data sets of a site may have the same patients, or the same means. An encoder is
    identified by its outputs, so the head, the labels and any option that leaves those unchanged do not matter.
    """
    key = f"{job.backbone}/{job.feature_count}"
    if not job.tensors or (fingerprint := job.tensors[0].encoder_fingerprint) is msgspec.UNSET:
        return key
    rounded = [round(value, _FINGERPRINT_DIGIT_COUNT) + 0.0 for value in fingerprint]  # The sum turns -0.0 into 0.0.
    key = f"{key}/{_hash_values(rounded)}"
    if (padded := job.tensors[0].padded_fingerprint) is msgspec.UNSET:
        return key
    return key + _PADDED_SEPARATOR + _hash_values([round(item / _PADDED_FINGERPRINT_STEP, 0) + 0.0 for item in padded])


def is_same_statistic(first_key: str, second_key: str) -> bool:
    """A key without a padded fingerprint, as of 0.5.0, may be that of any encoder whose other fingerprint is equal."""
    shorter, longer = sorted((first_key, second_key), key=len)
    return shorter == longer or longer.rpartition(_PADDED_SEPARATOR)[:2] == (shorter, _PADDED_SEPARATOR)


def _hash_values(values: list[float]) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(values)).hexdigest()[:16]


def get_statistic_cost(budget: float) -> float:
    """Return the statistic's cost in a job with `budget`, which is 0 without privacy."""
    return min(budget * _BUDGET_SHARE, _MAX_COST) or _MAX_COST
