"""What the round protocol needs to know about learning."""

from collections.abc import Collection
from typing import Protocol, Self

import msgspec

from padsum.masking.task import IntegerVector, Task
from padsum.protocol.costs import RoundCost, Split
from padsum.protocol.releases import Release


class RoundSummary(msgspec.Struct, frozen=True):
    """Public facts of a saved round. `closed_round_count` covers the job, this round and abandoned ones included.

    `encoding` is the plan's result of `Model.plan_encoding`. It is empty for the rounds of a model of format 1.
    """

    round_id: int
    participant_count: int
    closed_round_count: int
    encoding: bytes = b""
    participant_ids: tuple[int, ...] = ()
    abandoned_round_count: int | None = None  # Of the whole log. Releases up to 0.3.0 did not record it.
    # The job's costs in the log, by split. An in-process simulation has no log.
    spent_costs: dict[Split, float] | None = None


class Model(Protocol):
    """An immutable model version with its job and optimizer state."""

    @property
    def digest(self) -> bytes:
        """The SHA-256 of `serialize()`."""

    @property
    def job_id(self) -> str: ...

    @property
    def revision(self) -> int:
        """That of the job's signed settings."""

    @property
    def cohort_ids(self) -> frozenset[int] | None:
        """The signed set of hospitals that may contribute and get the model, or None for the whole roster."""

    @property
    def task(self) -> Task: ...

    @property
    def round_count(self) -> int:
        """The job's applied rounds. A probe or a rejected sum is saved, but not applied."""

    @property
    def spent_cost(self) -> float:
        """The privacy cost of the rounds up to this version."""

    @property
    def is_finished(self) -> bool: ...

    @property
    def is_statistic_round(self) -> bool:
        """Whether the next round measures the federation instead of training, and so should cover all of it."""

    @property
    def statistic_key(self) -> str:
        """The name of the job's release."""

    def shares_statistic(self, statistic_key: str, /) -> bool:
        """Return whether one release serves this job and one with `statistic_key`, which may be an alias."""

    @property
    def has_statistic(self) -> bool:
        """Whether the model has the result of that release."""

    @property
    def repeated_release(self) -> Release | None:
        """The earlier release whose sum this job computes again, in place of a new one."""

    @property
    def rejected_round_id(self) -> int | None:
        """The latest saved round whose sum healthy hospitals cannot have produced."""

    @property
    def size_bytes(self) -> int:
        """The length of `serialize()`."""

    def serialize(self) -> bytes: ...

    def describe_job(self) -> bytes:
        """Return what a site needs to approve the job. It has no parameter or metric, and rarely changes."""

    def is_release(self, encoding: bytes = b"", /) -> bool:
        """Return whether the next round falls under `protocol.releases`. Without `encoding`, it has full weight."""

    def needs_probe(self, sender_ids: Collection[int], /) -> bool:
        """Return whether a noise-only sum should first check these senders, since a spoiled round would lose budget."""

    def plan_encoding(self, honest_count: int, weight_limit: float = 1.0) -> bytes:
        """Return the scale of a round whose list will have at least `honest_count` honest hospitals."""

    def get_round_cost(self, encoding: bytes, /) -> RoundCost:
        """Return a bound on the privacy cost of an upload for this or an earlier version with the same task."""

    def predict_deviation(self, encoding: bytes, participant_count: int, /) -> float:
        """Return the deviation of the noise in each value of the sum, or 0 if that says little of its range."""

    def can_overlap(self, pending_count: int) -> bool:
        """Return whether a round for `task` stays valid, whichever of `pending_count` earlier rounds are saved."""

    def apply_aggregate(self, total: IntegerVector, summary: RoundSummary) -> Self:
        """Return the next version. The result is the same on every machine."""
