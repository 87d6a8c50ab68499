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


class StatisticOrigin(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The round that has released a statistic. Without directions, the statistic centers but does not whiten."""

    job_id: JobId
    round_id: int
    participant_count: Count
    direction_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_DIRECTION_COUNT)]
    cost: Amount


def get_statistic_key(job: JobSpec, parameter_digest: bytes) -> str:
    """Return the name under which the statistic is released once. A module's own encoder is a backbone by itself.

    It omits `job.dataset`: two data sets of a site may have the same patients, or the same means.
    """
    key = f"{job.backbone}/{job.feature_count}"
    if job.image_size is None:
        return key
    encoder = msgspec.msgpack.encode((job.trainer, job.trainer_options, job.tensors, parameter_digest), order="sorted")
    return f"{key}/{hashlib.sha256(encoder).hexdigest()[:16]}"


def get_statistic_cost(budget: float) -> float:
    """Return the statistic's cost in a job with `budget`, which is 0 without privacy."""
    return min(budget * _BUDGET_SHARE, _MAX_COST) or _MAX_COST
