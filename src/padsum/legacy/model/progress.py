"""Everything in a model version except its arrays: the round schedule, the privacy budget and the evaluations."""

import math
from typing import Final, Literal

import msgspec
from msgspec.structs import replace

from padsum.legacy.model.evaluation import Evaluation
from padsum.legacy.model.inputs import RoundSummary
from padsum.legacy.model.job import JobSpec
from padsum.legacy.model.signed_job import Amount, Count, JobId, ParticipationCosts, SignedJob, Split
from padsum.legacy.model.statistic import FinalEvaluation

RoundKind = Literal["centering", "training", "evaluation", "calibration", "test"]

FORMAT_VERSION: Final = 5
SPLITS: Final[tuple[Split, ...]] = ("train", "validation", "test")
FINAL_KINDS: Final = ("calibration", "test")
MIN_FINAL_JOB_ROUNDS: Final = 20  # A shorter job has no final evaluation.
_MAX_CHARGED_ATTEMPT_COUNT: Final = 6
# One centering or test sum reveals no single hospital, but the difference of two does, so repeats get little weight.
_MAX_REPEATED_COST_RATIO: Final = 7 / 6
_REPEAT_SHARE: Final = 0.75  # Of what the repeats have left. The first is by far the most likely.
_TEST_SHARE: Final = 2 / 3  # With its repeats, the test round stays within the budget.
CENTERING_SHARE: Final = 0.015
_CENTERING_ATTEMPT_COUNT: Final = 3
# A sender that is on none of this many lists delays the centering round no further.
MAX_PROBED_LIST_COUNT: Final = 3
_DEFAULT_EVALUATION_COUNT: Final = 10
_PRIVATE_EVALUATION_COUNT: Final = 5
_MIN_DEFAULT_EVALUATION_INTERVAL: Final = 10
_CALIBRATION_RELEASE_COUNT: Final = 2  # The calibration round has the budget of this many evaluations.
_SPLITS_BY_KIND: Final[dict[RoundKind, Split]] = {
    "evaluation": "validation",
    "calibration": "validation",
    "test": "test",
}


class RejectedSums(msgspec.Struct, frozen=True):
    """Saved sums that honest hospitals cannot have produced, and that were not applied.

    `norm_ratio` is the latest one's norm over the largest honest norm; if it is at most 1, the sum's check symbols
    were wrong. `suspect_ids` are the hospitals that the latest rejected sums have in common.
    """

    count: Count
    last_round_id: int
    norm_ratio: float
    suspect_ids: tuple[int, ...]


class JobProgress(msgspec.Struct, frozen=True):
    """`budget` and `spent_costs` are in the units of privacy.accounting; `budget` is 0 without privacy.

    The splits have disjoint patients, so each has the whole budget. `revision` counts job updates.
    `clipped_fraction` is None where it cannot be published. With `format_version=1` the job has no signature.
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
    final_evaluation: FinalEvaluation | None = None
    participation: dict[Split, ParticipationCosts] = {}
    centering_round_id: int | None = None
    # By split, the spent cost if 1, 2, ... rounds were closed and lost before the job's settings changed.
    unsaved_costs: dict[Split, tuple[Amount, ...]] = {}
    # The last round that counted, if later ones were saved but not applied.
    counted_round_id: int | None = None
    # The lists of the first probes that have passed since the last round that counted.
    probed_lists: tuple[tuple[int, ...], ...] = ()
    # That of the last charged round's summary.
    abandoned_round_count: Count | None = None
    # What jobs have cost according to the hospitals' ledgers, where a forced recovery has left the log with less.
    lost_costs: dict[JobId, dict[Split, Amount]] = {}
    # The log's count at the last job change that followed an abandoned round. The next saved round charges those.
    logged_closed_count: Count = 0
    # For each job that has started after a forced recovery, that recovery's term. Only a later one can lose its rounds.
    start_recovery_terms: dict[JobId, Count] | msgspec.UnsetType = msgspec.UNSET

    @property
    def is_finished(self) -> bool:
        return self.round_count >= self.job.rounds

    @property
    def started_in_format1(self) -> bool:
        """If so, the job's first rounds had no hospital-level protection, whatever `job.hospital_level` is now."""
        signed_job = self.signed_job
        return self.format_version == 1 if signed_job is None else not signed_job.decode_statement().parameter_digest

    @property
    def has_additive_splits(self) -> bool:
        """Whether an earlier release has let patients spend a whole budget in training and another in statistics."""
        if not self.job.has_overlapping_splits:
            return False
        return self.signed_job is None or not self.signed_job.decode_statement().has_overlap_weight

    @property
    def remaining_round_count(self) -> int:
        return max(self.job.rounds - self.round_count, 0)

    @property
    def evaluation_interval(self) -> int:
        """The number of rounds from one evaluation to the next, or 0 for a job without evaluation."""
        job = self.job
        if not job.has_data or job.rounds < 3:
            return 0
        if job.evaluation_interval is not None:
            return job.evaluation_interval
        count = _PRIVATE_EVALUATION_COUNT if self.has_votes else _DEFAULT_EVALUATION_COUNT
        return max(math.ceil(job.rounds / count), _MIN_DEFAULT_EVALUATION_INTERVAL)

    @property
    def has_votes(self) -> bool:
        """Whether each evaluation also asks the hospitals to compare the latest parameters with the best."""
        return self.format_version > 1 and self.job.privacy.enabled

    @property
    def final_round_count(self) -> int:
        has_final = self.format_version > 1 and self.evaluation_interval and self.job.rounds >= MIN_FINAL_JOB_ROUNDS
        return len(FINAL_KINDS) if has_final else 0

    @property
    def earlier_best_evaluation(self) -> Evaluation | None:
        """The best evaluation, unless the round before has found the latest parameters to be the best."""
        latest = self.evaluations[-1] if self.evaluations else None
        if self.format_version < 4 and (not self._is_evaluated or latest is None or latest.mean_auc is None):
            return None
        return None if latest == self.best_evaluation else self.best_evaluation

    @property
    def is_best_tested(self) -> bool:
        final, best = self.final_evaluation, self.best_evaluation
        return (
            final is not None and final.test is not None and best is not None and best.round_count == final.round_count
        )

    @property
    def _is_evaluated(self) -> bool:
        return bool(self.evaluations) and self.evaluations[-1].round_count == self.round_count

    @property
    def kind(self) -> RoundKind:
        """The kind of the next round. Evaluations are counted back from the one that precedes the final rounds."""
        if self._needs_centering():
            return "centering"
        interval, remaining_count = self.evaluation_interval, self.remaining_round_count
        if not interval or not self.training_count or not remaining_count:
            return "training"
        if remaining_count <= self.final_round_count:
            # An extended job has too little budget left to match the test that its best version has.
            if self.format_version > 3 and self.is_best_tested:
                return "training"
            final, counted_round_id = self.final_evaluation, self.counted_round_id or self.last_round_id
            is_calibrated = final is not None and final.validation.round_id == counted_round_id
            return "test" if is_calibrated and remaining_count == 1 else "calibration"
        return "evaluation" if (remaining_count - self.final_round_count) % interval == 1 else "training"

    @property
    def is_released_once(self) -> bool:
        """Whether the next round is the job's only one of its kind, so that only its repeats give differences."""
        return self.kind in ("centering", "test") and self.job.hospital_level != "off"

    @property
    def split(self) -> Split:
        return _SPLITS_BY_KIND.get(self.kind, "train")

    @property
    def max_round_cost(self) -> float:
        """The cost of the next round at full weight. It depends only on the round's kind and the signed settings."""
        if self.kind == "centering":
            return self.budget * CENTERING_SHARE
        return self._share_budget(self.budget, self.job.rounds)

    def compute_round_cost(self, spent_cost: float) -> float:
        """Return the next round's cost after `spent_cost`: the rest, spread over the remaining rounds and one more.

        The noise is fixed, so a hospital reaches a cost below `max_round_cost` by scaling its values down. No number of
        abandoned rounds exhausts the budget.
        """
        if self.is_released_once and spent_cost and self.format_version > 2:
            # Any cost counts as a whole first attempt, or a forged small one would leave repeats at a high weight.
            spent_cost = max(spent_cost, self.max_round_cost)
            share = (_MAX_REPEATED_COST_RATIO * self.max_round_cost - spent_cost) * _REPEAT_SHARE
        elif self.kind == "centering":
            share = max(_CENTERING_ATTEMPT_COUNT * self.max_round_cost - spent_cost, 0.0) / 2
            # The weight of attempt n is about 2 / n. With halving costs, the count would soon be lost in the noise.
            share *= share / self.max_round_cost if self.format_version > 3 and self.budget else 1
        else:
            share = self._share_budget(self.budget - spent_cost, self.remaining_round_count)
        return min(max(share, 0.0), self.max_round_cost)

    def get_spent_cost(self, split: Split, closed_round_count: int = 0) -> float:
        """Return the cost so far, with the rounds closed since this version if `closed_round_count` is higher."""
        cost = min(self.spent_costs.get(split, 0.0), self.budget)
        unsaved_count = min(closed_round_count - self.closed_round_count, _MAX_CHARGED_ATTEMPT_COUNT)
        if unsaved_count > 0 and (costs := self.unsaved_costs.get(split)):
            earlier_cost = min(costs[:unsaved_count][-1], self.budget)
        else:
            earlier_cost = 0.0
        if split == self.split:
            # Hospitals repeat a lost centering round by what centering has cost them, which `cost` does not tell.
            is_centering_lost = self.kind == "centering" and self.job_id in self.lost_costs
            for _ in range(unsaved_count):
                cost += (
                    min(self.max_round_cost, self.budget - cost) if is_centering_lost else self.compute_round_cost(cost)
                )
        return max(cost, earlier_cost)

    def charge_unsaved_rounds(self, closed_round_count: int) -> "JobProgress":
        """Charge every hospital for the rounds that were closed since this version, up to `closed_round_count`."""
        spent_costs, participation = dict(self.spent_costs), dict(self.participation)
        for split in SPLITS:
            if (cost := self.get_spent_cost(split, closed_round_count) - self.get_spent_cost(split)) > 0:
                spent_costs[split] = self.get_spent_cost(split, closed_round_count)
                costs = participation.get(split) or ParticipationCosts(self.get_spent_cost(split))
                participation[split] = costs.add_rounds(cost, 1, ())
        count = max(closed_round_count, self.closed_round_count)
        return replace(
            self, spent_costs=spent_costs, participation=participation, closed_round_count=count, unsaved_costs={}
        )

    def get_job_cost(self, closed_round_count: int = 0) -> float:
        """Return a patient's highest cost. Only a lost revision or `has_additive_splits` exceeds `budget`."""
        closed_round_count = max(closed_round_count, self.logged_closed_count)
        costs = {split: min(self.get_spent_cost(split, closed_round_count), self.budget) for split in SPLITS}
        return max([*self.get_patient_costs(costs).values(), *self.lost_costs.get(self.job_id, {}).values()])

    def get_patient_costs(self, costs: dict[Split, float]) -> dict[Split, float]:
        """Return what the rounds on each split, which have cost `costs`, have cost the patients of that split."""
        if not self.has_additive_splits:
            return costs
        return {split: cost + costs["train"] * (split != "train") for split, cost in costs.items()}

    def get_patient_participation(self) -> dict[Split, ParticipationCosts]:
        """Return the bounds on each hospital's part of `get_patient_costs`."""
        if not self.has_additive_splits:
            return self.participation
        if (train := self.participation.get("train")) is None:
            return {}
        return {split: bounds.add_costs(train) for split, bounds in self.participation.items()} | {"train": train}

    def list_logged_costs(self) -> dict[str, dict[Split, float]]:
        """Return the costs of this job and of the earlier ones that its statement names, by job ID."""
        earlier_costs = {} if self.signed_job is None else self.signed_job.decode_statement().earlier_costs
        return earlier_costs | {self.job_id: {split: self.get_spent_cost(split) for split in SPLITS}}

    def list_unprotected_jobs(self, hospital_ids: set[int]) -> list[str]:
        """Return the IDs of this and the earlier jobs without privacy that have listed one of `hospital_ids`."""
        jobs = {} if self.job.privacy.enabled else {self.job_id: self.participation}
        if self.signed_job is not None:
            statement = self.signed_job.decode_statement()
            earlier_items = statement.earlier_participation.items()
            jobs |= {job_id: bounds for job_id, bounds in earlier_items if job_id not in statement.earlier_costs}
        return [
            job_id
            for job_id, bounds in jobs.items()
            if any(hospital_ids & item.listed_costs.keys() for item in bounds.values())
        ]

    def record_round(self, summary: RoundSummary) -> "JobProgress":
        """Count a saved round, and charge it and every round attempted since the previous one."""
        if not self.unsaved_costs:
            return self._charge_round(summary)
        # Any of the lost rounds may have been closed under the earlier settings.
        lost_count = max(summary.closed_round_count - 1 - self.closed_round_count, 0)
        progress = self.charge_unsaved_rounds(self.closed_round_count + lost_count)
        last_round_id = None if self.last_round_id is None else self.last_round_id + lost_count
        return replace(progress, last_round_id=last_round_id)._charge_round(summary)

    def skip_round(self, summary: RoundSummary, is_probe: bool) -> "JobProgress":
        """Record a saved round that is not applied, and so is none of the job's `rounds`. A probe costs nothing."""
        progress = (
            self.charge_unsaved_rounds(summary.closed_round_count - 1) if is_probe else self.record_round(summary)
        )
        return replace(
            progress,
            round_count=self.round_count,
            centering_count=self.centering_count,
            training_count=self.training_count,
            last_round_id=summary.round_id,
            closed_round_count=summary.closed_round_count,
            counted_round_id=self.counted_round_id or self.last_round_id,
        )

    def _charge_round(self, summary: RoundSummary) -> "JobProgress":
        attempt_count = max(summary.closed_round_count - self.closed_round_count, 1)
        if self.last_round_id is not None:
            attempt_count = max(attempt_count, summary.round_id - self.last_round_id)
        unlisted_count = min(attempt_count - bool(summary.participant_ids), _MAX_CHARGED_ATTEMPT_COUNT)
        costs = self.participation.get(self.split) or ParticipationCosts(self.get_spent_cost(self.split))
        skipped_count = max(unlisted_count - self._count_lost_rounds(summary), 0)
        costs = costs.add_rounds(self.max_round_cost, unlisted_count - skipped_count, summary.participant_ids)
        if skipped_count:
            # A failed leader may have opened such an ID, but closed none: a site that no round lists revealed nothing.
            listed_ids = {key for item in (costs, *self.participation.values()) for key in item.listed_costs}
            costs = costs.add_rounds(self.max_round_cost * skipped_count, 0, tuple(listed_ids))
        progress = self.count_round(summary, self.get_spent_cost(self.split, self.closed_round_count + attempt_count))
        if not self.budget and self.format_version < 5:
            return progress
        return replace(progress, participation=self.participation | {self.split: costs})

    def _count_lost_rounds(self, summary: RoundSummary) -> int:
        """Return a bound on the rounds that were abandoned before `summary`. Leaders have skipped the other IDs."""
        if self.format_version < 4 or self.abandoned_round_count is None or summary.abandoned_round_count is None:
            return _MAX_CHARGED_ATTEMPT_COUNT
        closed_count = summary.closed_round_count - self.closed_round_count - 1
        return max(summary.abandoned_round_count - self.abandoned_round_count, closed_count, 0)

    def count_round(self, summary: RoundSummary, spent_cost: float) -> "JobProgress":
        return replace(
            self,
            round_count=self.round_count + 1,
            centering_count=self.centering_count + (self.kind == "centering"),
            training_count=self.training_count + (self.kind == "training"),
            last_round_id=summary.round_id,
            counted_round_id=None,
            probed_lists=(),
            abandoned_round_count=summary.abandoned_round_count if self.format_version > 3 else None,
            closed_round_count=summary.closed_round_count,
            spent_costs=self.spent_costs | {self.split: spent_cost},
        )

    def _count_releases(self, round_count: int) -> dict[Split, int]:
        """Return the number of shares of each split's budget that the job's last `round_count` rounds spend."""
        interval, earlier_count = self.evaluation_interval, max(round_count - self.final_round_count, 0)
        evaluation_count = math.ceil(earlier_count / interval) if interval else 0
        return {
            "train": earlier_count - evaluation_count,
            "validation": evaluation_count + (_CALIBRATION_RELEASE_COUNT if self.final_round_count else 0),
            "test": 1,
        }

    def _share_budget(self, budget: float, round_count: int) -> float:
        """Return the next round's part of a split's `budget` for the job's last `round_count` rounds and one more."""
        own_count = _CALIBRATION_RELEASE_COUNT if self.kind == "calibration" else 1
        if self.kind == "test" and self.is_released_once and self.format_version > 3:
            return budget * _TEST_SHARE
        return budget * own_count / (max(self._count_releases(round_count)[self.split], 1) + 1)

    def _needs_centering(self) -> bool:
        if not self.job.has_center or self.training_count:
            return False
        if self.format_version == 1:
            return self.centering_count < max(round(self.job.rounds * CENTERING_SHARE), 1)
        # With hospital-level noise on the whole vector, the error of the center would exceed its norm.
        if self.job.hospital_level == "vector":
            return False
        return not self.centering_update_count and self.centering_count < _CENTERING_ATTEMPT_COUNT
