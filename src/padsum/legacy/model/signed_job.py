"""What an operator signs to start or change a job."""

from typing import Annotated, Literal

import msgspec

from padsum.legacy.model.job import JobSpec

Split = Literal["train", "validation", "test"]
Count = Annotated[int, msgspec.Meta(ge=0)]
Amount = Annotated[float, msgspec.Meta(ge=0, le=1e30)]
JobId = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{1,32}$")]


class ParticipationCosts(msgspec.Struct, frozen=True):
    """Upper bounds on what each hospital has spent of one split's budget.

    `listed_costs` is the cost of each hospital's saved rounds, by hospital ID. `unlisted_cost` is that of the rounds
    whose participants are unknown, such as abandoned ones.
    """

    unlisted_cost: Amount
    listed_costs: dict[int, Amount] = {}

    def add_rounds(self, cost: float, unlisted_count: int, participant_ids: tuple[int, ...]) -> "ParticipationCosts":
        changed_costs = {key: self.listed_costs.get(key, 0.0) + cost for key in sorted(participant_ids)}
        return ParticipationCosts(self.unlisted_cost + unlisted_count * cost, self.listed_costs | changed_costs)

    def add_costs(self, other: "ParticipationCosts") -> "ParticipationCosts":
        changed_costs = {key: self.listed_costs.get(key, 0.0) + cost for key, cost in other.listed_costs.items()}
        return ParticipationCosts(self.unlisted_cost + other.unlisted_cost, self.listed_costs | changed_costs)


class JobStatement(msgspec.Struct, frozen=True):
    """`parameter_digest` is that of the initial parameters, or empty for a job that started unsigned.

    `earlier_costs` is what the federation's earlier jobs have spent, and `earlier_participation` bounds each
    hospital's part of it. They replace a lost or old ledger. A job without privacy is only in the latter.
    """

    job_id: JobId
    revision: Count
    job: JobSpec
    parameter_digest: bytes
    earlier_costs: dict[JobId, dict[Split, Amount]]
    earlier_participation: dict[JobId, dict[Split, ParticipationCosts]] = {}
    # The job's number in `padsum job list`, which a hospital that has missed earlier jobs cannot count.
    job_number: Annotated[int, msgspec.Meta(ge=1)] | msgspec.UnsetType = msgspec.UNSET
    # Set if `job.has_overlapping_splits`, except by releases up to 0.3.0, whose uploads had their full weight.
    has_overlap_weight: bool | msgspec.UnsetType = msgspec.UNSET
    # Set if `job.has_flower_client`, except by releases up to 0.3.0, which guessed `TensorLayout.is_variance`.
    has_traced_variances: bool | msgspec.UnsetType = msgspec.UNSET


class SignedJob(msgspec.Struct, frozen=True):
    """`content` is an encoded JobStatement, so that a signature stays valid when JobSpec gains a field.

    `signature` is None only in a simulation.
    """

    content: bytes
    signature: dict[str, bytes] | None

    def decode_statement(self) -> JobStatement:
        return msgspec.msgpack.decode(self.content, type=JobStatement)
