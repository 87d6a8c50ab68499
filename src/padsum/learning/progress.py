"""Everything in a model version except its arrays: the round schedule, the privacy budget and the evaluations."""

import math
from typing import Final, Literal

import msgspec
from msgspec.structs import replace

from padsum.learning.evaluation import Evaluation
from padsum.learning.job import JobSpec
from padsum.learning.signed_job import Amount, Count, JobId, SignedJob, Split
from padsum.protocol.model import RoundSummary

RoundKind = Literal["centering", "training", "evaluation"]

FORMAT_VERSION: Final = 2
SPLITS: Final[tuple[Split, ...]] = ("train", "validation")
COST_TOLERANCE: Final = 1e-6  # Exceeds the relative rounding error of a sum of costs.
# A hospital's later uploads on one version have falling weights, so all of them cost less than 6 rounds together.
FULL_WEIGHT_ATTEMPT_COUNT: Final = 3
_MAX_CHARGED_ATTEMPT_COUNT: Final = 6
CENTERING_SHARE: Final = 0.015
_CENTERING_ATTEMPT_COUNT: Final = 3
_DEFAULT_EVALUATION_COUNT: Final = 10
_MIN_DEFAULT_EVALUATION_INTERVAL: Final = 10


def get_evaluation_interval(job: JobSpec) -> int:
    """Return the number of rounds from one evaluation to the next, or 0 for a job without evaluation."""
    if not job.has_data or job.rounds < 3:
        return 0
    if job.evaluation_interval is not None:
        return job.evaluation_interval
    return max(math.ceil(job.rounds / _DEFAULT_EVALUATION_COUNT), _MIN_DEFAULT_EVALUATION_INTERVAL)


def count_releases(job: JobSpec, split: Split, round_count: int) -> int:
    """Return how many of the job's last `round_count` rounds use the records of `split`."""
    interval = get_evaluation_interval(job)
    evaluation_count = math.ceil(round_count / interval) if interval else 0
    return evaluation_count if split == "validation" else round_count - evaluation_count


class RejectedSums(msgspec.Struct, frozen=True):
    """Saved sums that honest hospitals cannot have produced, and that were not applied.

    `norm_ratio` is the latest one's norm over the largest honest norm. `suspect_ids` are the hospitals that the latest
    rejected sums have in common.
    """

    count: Count
    last_round_id: int
    norm_ratio: float
    suspect_ids: tuple[int, ...]

    def format_problem(self) -> str:
        suspects = ", ".join(f"hospital-{hospital_id}" for hospital_id in self.suspect_ids)
        return (
            f"{self.count} saved sums were not applied to the model: that of round_id={self.last_round_id} has "
            f"{self.norm_ratio:.2f} times the largest norm that honest updates can have"
            + (f"; the latest ones all include {suspects}" if 0 < len(self.suspect_ids) <= 5 else "")
        )


class JobProgress(msgspec.Struct, frozen=True):
    """`budget` and `spent_costs` are in the units of privacy.accounting; `budget` is 0 without privacy.

    The splits have disjoint patients, so each has the whole budget. `revision` counts job updates.
    `clipped_fraction` is None where it cannot be published. With `format_version=1`, the job has no signature, and
    its rounds follow `format1`.
    """

    job: JobSpec
    job_id: JobId
    budget: Amount
    revision: Count = 0
    round_count: Count = 0
    centering_count: Count = 0
    training_count: Count = 0
    last_round_id: int | None = None
    closed_round_count: Count = 0
    spent_costs: dict[Split, Amount] = {}
    adaptive_step: Amount = 0.0
    clipped_fraction: float | None = 0.0
    centering_weight: float = 0.0
    centering_update_count: Count = 0
    evaluations: tuple[Evaluation, ...] = ()
    best_evaluation: Evaluation | None = None
    highest_auc: float = 0.0  # Format 1 only.
    highest_evaluation: Evaluation | None = None
    rejected_sums: RejectedSums | None = None
    signed_job: SignedJob | None = None
    format_version: int = FORMAT_VERSION

    @property
    def is_finished(self) -> bool:
        return self.round_count >= self.job.rounds

    @property
    def remaining_round_count(self) -> int:
        return max(self.job.rounds - self.round_count, 0)

    @property
    def kind(self) -> RoundKind:
        """The kind of the next round. Evaluations are counted back from the job's last round, which is one."""
        if self._needs_centering():
            return "centering"
        interval = get_evaluation_interval(self.job)
        if interval and self.training_count and self.remaining_round_count % interval == 1:
            return "evaluation"
        return "training"

    @property
    def split(self) -> Split:
        return "validation" if self.kind == "evaluation" else "train"

    @property
    def max_round_cost(self) -> float:
        """The cost of the next round at full weight. It depends only on the round's kind and the signed settings."""
        if self.kind == "centering":
            return self.budget * CENTERING_SHARE
        return self.budget / (count_releases(self.job, self.split, self.job.rounds) + 1)

    @property
    def round_cost(self) -> float:
        """The cost of the next round for a hospital that has taken part in every round."""
        return self.compute_round_cost(self.get_spent_cost(self.split))

    @property
    def noise_multiplier(self) -> float:
        """The deviation of the noise in the next sum, over its sensitivity at `round_cost`. It is 0 without privacy."""
        return 1 / math.sqrt(max(self.round_cost, 1e-18)) if self.job.privacy.enabled else 0.0

    def compute_round_cost(self, spent_cost: float) -> float:
        """Return the next round's cost after `spent_cost`: the rest, spread over the remaining rounds and one more.

        The noise is fixed, so a hospital reaches a cost below `max_round_cost` by scaling its values down. No number of
        abandoned rounds exhausts the budget.
        """
        if self.kind == "centering":
            share = (_CENTERING_ATTEMPT_COUNT * self.max_round_cost - spent_cost) / 2
        else:
            release_count = max(count_releases(self.job, self.split, self.remaining_round_count), 1)
            share = (self.budget - spent_cost) / (release_count + 1)
        return min(max(share, 0.0), self.max_round_cost)

    def get_spent_cost(self, split: Split, closed_round_count: int = 0) -> float:
        """Return the cost so far, with the rounds closed since this version if `closed_round_count` is higher."""
        cost = min(self.spent_costs.get(split, 0.0), self.budget)
        if split == self.split:
            for _ in range(min(closed_round_count - self.closed_round_count, _MAX_CHARGED_ATTEMPT_COUNT)):
                cost += self.compute_round_cost(cost)
        return cost

    def record_round(self, summary: RoundSummary) -> "JobProgress":
        """Count a saved round, and charge it and every round attempted since the previous one."""
        attempt_count = max(summary.closed_round_count - self.closed_round_count, 1)
        if self.last_round_id is not None:
            attempt_count = max(attempt_count, summary.round_id - self.last_round_id)
        return self.count_round(summary, self.get_spent_cost(self.split, self.closed_round_count + attempt_count))

    def count_round(self, summary: RoundSummary, spent_cost: float) -> "JobProgress":
        return replace(
            self,
            round_count=self.round_count + 1,
            centering_count=self.centering_count + (self.kind == "centering"),
            training_count=self.training_count + (self.kind == "training"),
            last_round_id=summary.round_id,
            closed_round_count=summary.closed_round_count,
            spent_costs=self.spent_costs | {self.split: spent_cost},
        )

    def _needs_centering(self) -> bool:
        if not self.job.has_center or self.training_count:
            return False
        if self.format_version == 1:
            return self.centering_count < max(round(self.job.rounds * CENTERING_SHARE), 1)
        # With hospital-level noise on the whole vector, the error of the center would exceed its norm.
        if self.job.hospital_level == "vector":
            return False
        return not self.centering_update_count and self.centering_count < _CENTERING_ATTEMPT_COUNT
