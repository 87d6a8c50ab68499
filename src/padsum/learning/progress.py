"""Everything in a model version except its arrays: the round schedule, the privacy budget and the evaluations."""

import math
from typing import Annotated, Final, Literal

import msgspec
from msgspec.structs import replace

from padsum.learning.evaluation import Evaluation
from padsum.learning.job import JobSpec
from padsum.protocol.model import RoundSummary

RoundKind = Literal["centering", "training", "evaluation"]
Split = Literal["train", "validation"]
Count = Annotated[int, msgspec.Meta(ge=0)]
Amount = Annotated[float, msgspec.Meta(ge=0, le=1e30)]

SPLITS: Final[tuple[Split, ...]] = ("train", "validation")
# Within one job revision, a later round costs no more than an earlier one, but for this relative rounding error.
COST_TOLERANCE: Final = 1e-6
_CENTERING_SHARE: Final = 0.015
_DEFAULT_EVALUATION_COUNT: Final = 10
_MIN_DEFAULT_EVALUATION_INTERVAL: Final = 10
_SPARE_EVALUATION_COUNT: Final = 2
_MIN_SPARE_ROUND_COUNT: Final = 5
_SPARE_ROUND_SHARE: Final = 0.02
_MIN_ROUND_COST: Final = 1e-18  # Keeps the noise finite once the budget is spent.
# Round IDs also jump after a log recovery, so a gap is evidence of only so many unclosed rounds.
_MAX_UNCLOSED_ROUND_COUNT: Final = 8


def get_evaluation_interval(job: JobSpec) -> int:
    """Return the number of rounds from one evaluation to the next, or 0 for a job without evaluation."""
    if not job.has_data or job.rounds < 3:
        return 0
    if job.evaluation_interval is not None:
        return job.evaluation_interval
    return max(math.ceil(job.rounds / _DEFAULT_EVALUATION_COUNT), _MIN_DEFAULT_EVALUATION_INTERVAL)


class JobProgress(msgspec.Struct, frozen=True):
    """`budget` and `spent_costs` are in the units of privacy.accounting; `budget` is 0 without privacy.

    Training and validation records are disjoint, so each split has the whole budget. `revision` counts job updates.
    """

    job: JobSpec
    job_id: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{1,32}$")]
    budget: Amount
    revision: Count = 0
    round_count: Count = 0
    centering_count: Count = 0
    training_count: Count = 0
    last_round_id: int | None = None
    closed_round_count: Count = 0
    spent_costs: dict[Split, Amount] = {}
    adaptive_step: Amount = 0.0
    clipped_fraction: float = 0.0
    centering_weight: float = 0.0
    centering_update_count: Count = 0
    evaluations: tuple[Evaluation, ...] = ()
    best_evaluation: Evaluation | None = None
    highest_auc: float = 0.0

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
    def round_cost(self) -> float:
        """The privacy cost of the next round: the remaining budget, spread over the remaining and a few spare rounds.

        An abandoned round therefore raises the later noise slightly, and the budget always lasts to the job's end.
        """
        if not self.job.privacy.enabled:
            return 0.0
        interval = get_evaluation_interval(self.job)
        evaluation_count = math.ceil(self.remaining_round_count / interval) if interval else 0
        if self.split == "validation":
            release_count = evaluation_count + _SPARE_EVALUATION_COUNT
        else:
            spare_count = _MIN_SPARE_ROUND_COUNT + int(self.job.rounds * _SPARE_ROUND_SHARE)
            release_count = self.remaining_round_count - evaluation_count + spare_count + self.restore_round_count
        return max((self.budget - self.get_spent_cost(self.split)) / release_count, _MIN_ROUND_COST)

    @property
    def restore_round_count(self) -> int:
        """The spare rounds that pay for reloading error feedback after a restart."""
        return 2 * self.job.block_count if self.job.block_count > 1 else 0

    @property
    def noise_multiplier(self) -> float:
        """The standard deviation of the noise in the next sum, over its sensitivity. It is 0 without privacy."""
        return 1 / math.sqrt(self.round_cost) if self.job.privacy.enabled else 0.0

    def get_spent_cost(self, split: Split, closed_round_count: int = 0) -> float:
        """Return the cost so far, with the rounds closed since this version if `closed_round_count` is higher."""
        pending_count = max(closed_round_count - self.closed_round_count, 0) if split == self.split else 0
        return self.spent_costs.get(split, 0.0) + (pending_count * self.round_cost if pending_count else 0.0)

    def record_round(self, summary: RoundSummary) -> "JobProgress":
        """Count a saved round, and charge it and every round attempted since the previous one."""
        attempt_count = max(summary.closed_round_count - self.closed_round_count, 1)
        if self.last_round_id is not None:
            unclosed_count = summary.round_id - self.last_round_id - attempt_count
            attempt_count += min(max(unclosed_count, 0), _MAX_UNCLOSED_ROUND_COUNT)
        # Hospitals stop at the budget on their own, so a long series of attempts cannot have cost more than all of it.
        spent_cost = self.get_spent_cost(self.split) + attempt_count * self.round_cost
        spent_cost = min(spent_cost, self.budget)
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
        planned_count = max(round(self.job.rounds * _CENTERING_SHARE), 1)
        return self.job.has_builtin_head and not self.training_count and self.centering_count < planned_count
