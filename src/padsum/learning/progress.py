"""Everything in a model version except its arrays: the round schedule, the privacy budget and the evaluations."""

import math
from collections.abc import Mapping
from typing import Final, Literal

import msgspec
from msgspec.structs import replace

from padsum.learning.counts import CountResult
from padsum.learning.evaluation import Evaluation
from padsum.learning.feature_statistic.identity import StatisticOrigin, get_statistic_cost, get_statistic_key
from padsum.learning.final.statistic import FinalEvaluation
from padsum.learning.final.subgroups import list_groups
from padsum.learning.job import MIN_FINAL_JOB_ROUNDS, JobSpec
from padsum.learning.plugins.failures import FailureEvidence
from padsum.learning.signed_job import Count, SignedJob
from padsum.protocol.costs import Amount, JobId, RoundCost, Split
from padsum.protocol.model import RoundSummary
from padsum.protocol.releases import Release
from padsum.protocol.weights import estimate_weight

RoundKind = Literal["centering", "training", "evaluation", "calibration", "test", "count"]

FORMAT_VERSION: Final = 7
SPLITS: Final[tuple[Split, ...]] = ("train", "validation", "test")
FINAL_KINDS: Final = ("calibration", "test")
COST_TOLERANCE: Final = 1e-6  # Exceeds the relative rounding error of a sum of costs.
# A hospital's later uploads on one version have falling weights, so all of them cost less than 6 rounds together.
FULL_WEIGHT_ATTEMPT_COUNT: Final = 3
_MAX_CHARGED_ATTEMPT_COUNT: Final = 6
# On the validation split, a lower weight costs its product with this, or many sums would average out their jitter.
_MIN_CHARGED_WEIGHT: Final = 0.75
# One test sum reveals no single hospital, but the difference of two does, so repeats get little weight.
_MAX_REPEATED_COST_RATIO: Final = 7 / 6
_REPEAT_SHARE: Final = 0.75  # Of what the repeats have left. The first is by far the most likely.
_TEST_SHARE: Final = 2 / 3  # With its repeats, the test round stays within the budget.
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
    "count": "test",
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

    def format_problem(self) -> str:
        suspects = ", ".join(f"hospital-{hospital_id}" for hospital_id in self.suspect_ids)
        defect = (
            f"{self.norm_ratio:.2f} times the largest norm that honest updates can have"
            if self.norm_ratio > 1
            else "nonzero values where every honest update has zeros"
        )
        return (
            f"{self.count} saved sums were not applied to the model: that of round_id={self.last_round_id} has {defect}"
            + (f"; the latest ones all include {suspects}" if 0 < len(self.suspect_ids) <= 5 else "")
        )


class JobProgress(msgspec.Struct, frozen=True):
    """`budget` and `spent_costs` are in the units of privacy.accounting; `budget` is 0 without privacy.

    `spent_costs` is a copy of the job's costs in protocol.costs, after `closed_round_count` attempts, saved or
    abandoned. It serves the schedule and readers without the log; no ledger follows it.

    The splits have disjoint patients, so each has the whole budget. `revision` counts job updates.
    `clipped_fraction` is None where it cannot be published.
    """

    job: JobSpec
    job_id: JobId
    budget: Amount
    revision: Count = 0
    round_count: Count = 0
    training_count: Count = 0
    last_round_id: int | None = None
    closed_round_count: Count = 0
    spent_costs: dict[Split, Amount] = {}
    adaptive_step: Amount = 0.0
    clipped_fraction: float | None = 0.0
    is_warm_start: bool = False  # The initial parameters are a trained model, which is evaluated first.
    is_initial_best: bool = False  # `best_evaluation` is that of those parameters.
    evaluations: tuple[Evaluation, ...] = ()
    best_evaluation: Evaluation | None = None
    highest_evaluation: Evaluation | None = None
    rejected_sums: RejectedSums | None = None
    plugin_failures: FailureEvidence = FailureEvidence()
    signed_job: SignedJob | None = None
    format_version: int = FORMAT_VERSION
    # An earlier release has stored the model. It can be read and exported, but the job has no further round.
    is_replay_only: bool = False
    # Its first rounds protected single records, and no hospital, whatever `job.hospital_level` says.
    has_record_level_rounds: bool = False
    final_evaluation: FinalEvaluation | None = None
    count_result: CountResult | None = None
    statistic: StatisticOrigin | None = None
    # The last round that counted, if later ones were saved but not applied.
    counted_round_id: int | None = None
    # The lists of the first probes that have passed since the last round that counted.
    probed_lists: tuple[tuple[int, ...], ...] = ()
    # Until the centering round: the closed release whose sum that round repeats. It needs format 7.
    repeated_release: Release | msgspec.UnsetType = msgspec.UNSET

    @property
    def is_finished(self) -> bool:
        return self.round_count >= self.job.rounds

    @property
    def effective_job(self) -> JobSpec:
        """The job, with the `hospital_level` that has held in all of its rounds."""
        job = self.job
        return replace(job, privacy=replace(job.privacy, hospital_level="off")) if self.has_record_level_rounds else job

    @property
    def remaining_round_count(self) -> int:
        return max(self.job.rounds - self.round_count, 0)

    @property
    def evaluation_interval(self) -> int:
        """The number of rounds from one evaluation to the next, or 0 for a job without evaluation."""
        job = self.job
        if not job.has_data or job.rounds < 3 or job.kind != "training":
            return 0
        if job.evaluation_interval is not None:
            return job.evaluation_interval
        count = _PRIVATE_EVALUATION_COUNT if self.has_votes else _DEFAULT_EVALUATION_COUNT
        return max(math.ceil(job.rounds / count), _MIN_DEFAULT_EVALUATION_INTERVAL)

    @property
    def has_votes(self) -> bool:
        """Whether each evaluation also asks the hospitals to compare the latest parameters with the best."""
        return self.job.privacy.enabled

    @property
    def has_vote_signal(self) -> bool:
        """Whether the next round is an evaluation whose second value says that the plug-in's `predict` has failed."""
        has_bounded_plugin = self.job.has_opaque_plugin and self.job.bounds_hospital_statistics
        return self.format_version >= 7 and has_bounded_plugin and self.kind == "evaluation"

    @property
    def final_round_count(self) -> int:
        has_final = self.evaluation_interval and self.job.rounds >= MIN_FINAL_JOB_ROUNDS
        return len(FINAL_KINDS) if has_final else 0

    @property
    def earlier_best_evaluation(self) -> Evaluation | None:
        """The best evaluation, unless the round before has found the latest parameters to be the best."""
        latest = self.evaluations[-1] if self.evaluations else None
        return None if latest == self.best_evaluation else self.best_evaluation

    @property
    def is_best_tested(self) -> bool:
        final, best = self.final_evaluation, self.best_evaluation
        return (
            final is not None and final.test is not None and best is not None and best.round_count == final.round_count
        )

    @property
    def _lacks_subgroups(self) -> bool:
        """Whether the job names other subgroups than its last test round has measured."""
        final = self.final_evaluation
        tested_names = final.test.subgroups.group_names if final and final.test and final.test.subgroups else ()
        return not {group.name for group in list_groups(self.job)} <= set(tested_names)

    @property
    def min_rounds(self) -> int:
        """The lowest `job.rounds` that leaves room for an evaluation of the latest parameters and the final rounds."""
        if not self.final_round_count or self.kind == "test":
            return self.round_count + 1
        return self.round_count + self.final_round_count + (not self._is_evaluated)

    @property
    def _needs_initial_evaluation(self) -> bool:
        return self.is_warm_start and not self.training_count and not self.evaluations

    @property
    def _is_evaluated(self) -> bool:
        return bool(self.evaluations) and self.evaluations[-1].round_count == self.round_count

    @property
    def kind(self) -> RoundKind:
        """The kind of the next round. Evaluations are counted back from the one that precedes the final rounds."""
        if self.job.kind == "count":
            return "count"
        if self.job.kind == "evaluation":
            return "calibration" if self.remaining_round_count > 1 else "test"
        if self._needs_centering():
            return "centering"
        interval, remaining_count = self.evaluation_interval, self.remaining_round_count
        if self._needs_initial_evaluation and interval and remaining_count:
            return "evaluation"
        if not interval or not self.training_count or not remaining_count:
            return "training"
        if remaining_count <= self.final_round_count:
            # An extended job has too little budget left to match the test that its best version has.
            if self.is_best_tested:
                adds_subgroups = self.format_version >= 7 and remaining_count == 1 and self._lacks_subgroups
                return "test" if adds_subgroups else "training"
            final, counted_round_id = self.final_evaluation, self.counted_round_id or self.last_round_id
            is_calibrated = final is not None and final.validation.round_id == counted_round_id
            return "test" if is_calibrated and remaining_count == 1 else "calibration"
        return "evaluation" if (remaining_count - self.final_round_count) % interval == 1 else "training"

    @property
    def is_released_once(self) -> bool:
        """Whether the next round is the job's only one of its kind, so that only its repeats give differences."""
        if self.kind == "count":
            return self.job.privacy.enabled  # A count also needs the equal weights of such a round's repeats.
        return self.kind == "test" and self.job.hospital_level != "off"

    @property
    def split(self) -> Split:
        return _SPLITS_BY_KIND.get(self.kind, "train")

    @property
    def read_splits(self) -> tuple[Split, ...]:
        """The splits whose patients the next round reads, and who all bear the cost that is charged to `split`."""
        if self.kind == "count":
            return SPLITS
        return ("train", "test") if self.kind == "test" and self.job.include_train else (self.split,)

    @property
    def max_round_cost(self) -> float:
        """The cost of the next round at full weight. It depends only on the round's kind and the signed settings."""
        if self.kind == "centering":
            return self.budget and get_statistic_cost(self.budget)
        return self._share_budget(self._training_budget if self.kind == "training" else self.budget, self.job.rounds)

    @property
    def _training_budget(self) -> float:
        """The noise of training allows for a feature statistic, whether the job computes, reuses or lacks it."""
        return self.budget and self.budget - get_statistic_cost(self.budget) * self.job.has_center

    @property
    def round_cost(self) -> float:
        """The cost of the next round for a hospital that has taken part in every round."""
        return self.compute_round_cost(self.get_spent_cost(self.split))

    @property
    def noise_multiplier(self) -> float:
        """The deviation of the noise in the next sum, over its sensitivity at `round_cost`. It is 0 without privacy."""
        return 1 / math.sqrt(max(self.round_cost, 1e-18)) if self.job.privacy.enabled else 0.0

    @property
    def statistic_key(self) -> str:
        """The key of the feature statistic that the job computes or reuses, or "" if it can use none."""
        if not self.job.has_center or self.job.kind != "training" or self.signed_job is None or self.is_replay_only:
            return ""
        return get_statistic_key(self.job)

    @property
    def can_restore_statistic(self) -> bool:
        """Whether the sites keep their uploads in this job, and report what they have of a lost statistic."""
        return self.format_version >= 7 and self.kind == "centering"

    def describe_statistic(self) -> str:
        """Return the text for the status and the report, or "" if the job can use no feature statistic."""
        if not self.statistic_key:
            return ""
        if (origin := self.statistic) is None:
            is_due = self.kind == "centering"
            return "the feature statistic is due" if is_due else "unwhitened: the job has no feature statistic"
        effect = "centered and whitened by" if origin.direction_count else "unwhitened, and only centered by"
        if self.is_warm_start and not self.job.balances_classes:
            effect = "centered as in the initial model, if at all, and "
            effect += "whitened by" if origin.direction_count else "unchanged by"
        source = "this job" if origin.job_id == self.job_id else f"the earlier job {origin.job_id}"
        return f"{effect} the feature statistic of {origin.participant_count} hospitals, from {source}"

    def compute_round_cost(self, spent_cost: float) -> float:
        """Return the next round's cost after `spent_cost`: the rest, spread over the remaining rounds and one more.

        The noise is fixed, so a hospital reaches a cost below `max_round_cost` by scaling its values down. No number of
        abandoned rounds exhausts the budget.
        """
        if self.is_released_once and spent_cost:
            # Any cost counts as a whole first attempt, or a forged small one would leave repeats at a high weight.
            spent_cost = max(spent_cost, self.max_round_cost)
            share = (_MAX_REPEATED_COST_RATIO * self.max_round_cost - spent_cost) * _REPEAT_SHARE
        elif self.kind == "centering":
            # Only one attempt is ever revealed, so all of them together cost as much as one.
            share = self.max_round_cost - spent_cost
        else:
            share = self._share_budget(
                self.budget - self._get_inherited_cost(self.split) - spent_cost, self.remaining_round_count
            )
        return min(max(share, 0.0), self.max_round_cost)

    @property
    def min_charged_weight(self) -> float:
        return _MIN_CHARGED_WEIGHT * (self.split == "validation" and self.job.hospital_level == "label")

    @property
    def spent_cost(self) -> float:
        return max(self.spent_costs.values(), default=0.0)

    def get_spent_cost(self, split: Split) -> float:
        return min(self.spent_costs.get(split, 0.0), self.budget)

    def describe_round_cost(self, weight_limit: float) -> RoundCost:
        """Return the log's bound on the next round, in which no hospital exceeds the plan's `weight_limit`."""
        if self.kind == "centering":
            cost_ratio = float(weight_limit == 1)
        elif self.is_released_once:
            cost_ratio = estimate_weight(weight_limit) ** 2
        else:
            cost_ratio = weight_limit * max(weight_limit, self.min_charged_weight)
        is_spread = not self.is_released_once and self.kind != "centering"
        remaining_share = self._share_budget(1.0, self.remaining_round_count) if is_spread else 1.0
        # What a centering round leaves unused makes the log charge all of its attempts once.
        unused_cost = (
            self.budget - self.max_round_cost if self.kind == "centering" else self._get_inherited_cost(self.split)
        )
        return RoundCost(
            self.job_id, self.split, self.budget, self.max_round_cost * cost_ratio, remaining_share, unused_cost
        )

    def charge_attempts(
        self, closed_round_count: int, logged_costs: Mapping[Split, float] | None = None
    ) -> "JobProgress":
        """Take the log's costs after the job's `closed_round_count` attempts. Without a log, follow the schedule."""
        if logged_costs is not None:
            costs = {split: logged_costs[split] for split in SPLITS if logged_costs.get(split)}
            return replace(self, spent_costs=costs, closed_round_count=closed_round_count)
        if (attempt_count := closed_round_count - self.closed_round_count) <= 0:
            return self
        cost = self.get_spent_cost(self.split)
        for _ in range(min(attempt_count, _MAX_CHARGED_ATTEMPT_COUNT)):
            cost += self.compute_round_cost(cost)
        return replace(self, spent_costs=self.spent_costs | {self.split: cost}, closed_round_count=closed_round_count)

    def skip_round(self, summary: RoundSummary, is_probe: bool) -> "JobProgress":
        """Record a saved round that is not applied, and so is none of the job's `rounds`. A probe costs nothing."""
        return replace(
            self.charge_attempts(summary.closed_round_count - is_probe, summary.spent_costs),
            last_round_id=summary.round_id,
            closed_round_count=summary.closed_round_count,
            counted_round_id=self.counted_round_id or self.last_round_id,
            probed_lists=self.probed_lists if is_probe else (),
        )

    def record_round(self, summary: RoundSummary) -> "JobProgress":
        """Count a saved round, and charge it and every round closed since the previous one."""
        return replace(
            self.charge_attempts(max(summary.closed_round_count, self.closed_round_count + 1), summary.spent_costs),
            round_count=self.round_count + 1,
            training_count=self.training_count + (self.kind == "training"),
            last_round_id=summary.round_id,
            counted_round_id=None,
            probed_lists=(),
            repeated_release=msgspec.UNSET,
            closed_round_count=summary.closed_round_count,
        )

    def _count_releases(self, round_count: int) -> dict[Split, int]:
        """Return the number of shares of each split's budget that the job's last `round_count` rounds spend."""
        if self.job.kind != "training":
            return {"train": 0, "validation": _CALIBRATION_RELEASE_COUNT, "test": 1}
        interval, earlier_count = self.evaluation_interval, max(round_count - self.final_round_count, 0)
        evaluation_count = math.ceil(earlier_count / interval) if interval else 0
        if interval and (self.is_warm_start if round_count == self.job.rounds else self._needs_initial_evaluation):
            evaluation_count += 1
        return {
            "train": earlier_count - evaluation_count,
            "validation": evaluation_count + (_CALIBRATION_RELEASE_COUNT if self.final_round_count else 0),
            "test": 1,
        }

    def _share_budget(self, budget: float, round_count: int) -> float:
        """Return the next round's part of a split's `budget` for the job's last `round_count` rounds and one more."""
        own_count = _CALIBRATION_RELEASE_COUNT if self.kind == "calibration" else 1
        if self.is_released_once and self.format_version > 3:
            return budget * _TEST_SHARE
        return budget * own_count / (max(self._count_releases(round_count)[self.split], 1) + 1)

    def _get_inherited_cost(self, split: Split) -> float:
        """Return the budget that the job leaves unspent, so that its epsilon covers a reused statistic too."""
        if split != "train" or self.statistic is None or not self.budget:
            return 0.0
        share, is_own = get_statistic_cost(self.budget), self.statistic.job_id == self.job_id
        if self.limits_training_cost:
            return max(share - self.statistic.cost * is_own, 0.0)
        return 0.0 if is_own else min(self.statistic.cost, share)

    @property
    def limits_training_cost(self) -> bool:
        """Whether training never spends the statistic's share, which a hospital's own epsilon assumes."""
        return self.format_version >= 7 and self.job.has_center and self.job.hospital_level == "label"

    def compute_unspent_share(self, statistic_cost: float) -> float:
        """Return what `compute_round_cost` would let training take from a hospital's share for the statistic."""
        if self.kind != "training" or not self.limits_training_cost:
            return 0.0
        return max(get_statistic_cost(self.budget) - self._get_inherited_cost("train") - statistic_cost, 0.0)

    def _needs_centering(self) -> bool:
        # With hospital-level noise on the whole vector, the error of the center would exceed its norm.
        can_release = self.job.has_center and self.job.hospital_level != "vector"
        # An encoder's statistic is only a center, and a warm start keeps its own.
        is_used = self.job.image_size is None or not self.is_warm_start
        return can_release and is_used and not self.round_count and self.statistic is None
