"""Operators' requests to a coordinator, and their replies. The replication layer adds its maintenance requests."""

from typing import Annotated, Literal

import msgspec

from padsum.learning.job import JobSpec
from padsum.protocol.log import RoundSaved
from padsum.protocol.roster import SignedRoster

MAX_OPERATOR_FRAME_BYTES = 64 * 2**20
MAX_ROUND_COUNT = 1000
NOT_LEADER = "is not the leader"


class BaseRequest(msgspec.Struct, frozen=True, tag=True):
    pass


class GetStatus(BaseRequest, frozen=True):
    """Any coordinator replies with a FederationStatus; the leader's is complete."""

    include_links: bool = False


class GetRounds(BaseRequest, frozen=True):
    """Replies with up to `count` RoundInfo of rounds that ended before entry `before_index`, the latest first."""

    count: Annotated[int, msgspec.Meta(ge=1, le=MAX_ROUND_COUNT)]
    before_index: int | None = None


class GetModel(BaseRequest, frozen=True):
    """Replies with a StoredModel: the current one, or the one after a saved round."""

    round_id: int | None = None


class GetAggregate(BaseRequest, frozen=True):
    """Replies with a StoredAggregate."""

    round_id: int


class StartJob(BaseRequest, frozen=True):
    """`model` is the serialized initial model, which contains the JobSpec."""

    model: bytes


class UpdateJob(BaseRequest, frozen=True):
    job: JobSpec


class SetJobStatus(BaseRequest, frozen=True):
    status: Literal["running", "paused", "stopped"]


class ChangeRoster(BaseRequest, frozen=True):
    signed_roster: SignedRoster


LeaderRequest = GetRounds | GetModel | GetAggregate | StartJob | UpdateJob | SetJobStatus | ChangeRoster


class RoundInfo(msgspec.Struct, frozen=True):
    """`abandon_reason` is None for a saved round."""

    round_id: int
    entry_index: int
    wall_time: float
    participant_ids: tuple[int, ...]
    drawn_key_bytes: int
    abandon_reason: str | None


class StoredModel(msgspec.Struct, frozen=True):
    round_id: int
    model: bytes


class StoredAggregate(msgspec.Struct, frozen=True):
    record: RoundSaved
    aggregate: bytes
