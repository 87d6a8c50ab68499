"""A hospital's own accounting: how much of each job's budget and of its lifetime budget an upload may spend."""

import logging
import math
from pathlib import Path
from typing import Final

from padsum.errors import PadsumError
from padsum.learning.privacy.accounting import compute_lifetime_limit, describe_lifetime_shortage
from padsum.learning.privacy.ledger import PrivacyLedger
from padsum.learning.progress import COST_TOLERANCE, FULL_WEIGHT_ATTEMPT_COUNT, SPLITS, JobProgress
from padsum.learning.settings import LearningSettings
from padsum.learning.signed_job import ParticipationCosts, Split
from padsum.protocol.weights import can_afford_limit

LEDGER_NAME: Final = "privacy-ledger.json"
# One fsync covers up to 32 uploads, and a crash forfeits at most a thousandth of the budget or two rounds.
_MAX_RESERVED_ROUNDS: Final = 32
_RESERVED_ROUND_SHARE: Final = 0.001
# On the validation split, a lower weight costs its product with this, or many sums would average out their jitter.
_MIN_CHARGED_WEIGHT: Final = 0.75

logger = logging.getLogger(__name__)


class HospitalBudget:
    """Every `progress` must be verified against its signed job. Only `reserve_round` and `flush` write to disk."""

    def __init__(self, settings: LearningSettings, data_directory: Path | None, hospital_id: int) -> None:
        self._settings = settings
        self._hospital_ids = {hospital_id, *settings.former_hospital_ids}
        self._is_stored = data_directory is not None
        self._ledger = PrivacyLedger(data_directory and data_directory / LEDGER_NAME)
        self._synchronized_jobs: dict[str, bool] = {}  # By job ID, whether the log's count was known.
        self._attempted_version: tuple[str, int] | None = None
        self._attempt_count = 0

    def synchronize_ledger(self, progress: JobProgress, closed_round_count: int | None) -> None:
        """Charge every earlier round that may have included this hospital, since the ledger may be old or lost."""
        job_id, has_count = progress.job_id, closed_round_count is not None
        if job_id in self._synchronized_jobs and (self._synchronized_jobs[job_id] or not has_count):
            return
        settled = progress.charge_unsaved_rounds(closed_round_count or 0)
        spent_costs = {split: settled.get_spent_cost(split) for split in SPLITS}
        costs_by_job = {job_id: self._limit_costs(spent_costs, settled.participation)}
        if progress.signed_job is not None:
            statement = progress.signed_job.decode_statement()
            for key in statement.earlier_costs.keys() - self._synchronized_jobs.keys():
                participation = statement.earlier_participation.get(key, {})
                costs_by_job[key] = self._limit_costs(statement.earlier_costs[key], participation)
        for key, costs in costs_by_job.items():
            if self._is_stored and costs.get("train") and not self._ledger.get_job_cost("train", key):
                logger.warning("the privacy ledger lacks job_id=%s; its cost is restored from the model", key)
            for split, cost in costs.items():
                self._ledger.raise_job_cost(split, key, cost)
        self._synchronized_jobs[job_id] = has_count

    def get_remaining_cost(self) -> float:
        """Return what is left of `learning.lifetime_epsilon`, which is infinite if this hospital sets no limit."""
        spent_cost = max(self._ledger.get_lifetime_cost(split) for split in SPLITS)
        return max(compute_lifetime_limit(self._settings) - spent_cost, 0.0)

    def find_shortage(self, progress: JobProgress) -> str | None:
        """Return a message if the lifetime budget does not cover the whole job."""
        other_cost = max(
            self._ledger.get_lifetime_cost(split) - self._ledger.get_job_cost(split, progress.job_id)
            for split in SPLITS
        )
        return describe_lifetime_shortage(progress, compute_lifetime_limit(self._settings) - other_cost)

    def reserve_round(self, progress: JobProgress, upload_count: int = 1) -> None:
        """Durably reserve the cost of the next `upload_count` uploads, and of some later ones in a long job."""
        if not progress.job.privacy.enabled:
            return
        round_count = int(progress.job.rounds * _RESERVED_ROUND_SHARE) if progress.kind == "training" else 1
        round_count = min(max(round_count, upload_count), _MAX_RESERVED_ROUNDS)
        cost = progress.max_round_cost * (1 + COST_TOLERANCE)
        rest = max(progress.budget - self._ledger.get_job_cost(progress.split, progress.job_id), 0.0)
        required_cost, reserved_cost = min(cost * upload_count, rest), min(cost * round_count, rest)
        self._ledger.reserve_cost(progress.split, progress.job_id, required_cost, reserved_cost)

    def get_weight(self, progress: JobProgress) -> float:
        """Return the highest weight that the next upload can have."""
        if not progress.job.privacy.enabled:
            return 1.0
        cost = progress.compute_round_cost(self._ledger.get_job_cost(progress.split, progress.job_id))
        weight = math.sqrt(cost / progress.max_round_cost)
        if progress.kind == "centering" or (progress.kind == "test" and progress.job.hospital_level != "off"):
            return weight
        weight *= min(FULL_WEIGHT_ATTEMPT_COUNT / self._count_attempts(progress), 1)
        return min(weight, weight * weight / _MIN_CHARGED_WEIGHT) if _has_min_charge(progress) else weight

    def charge_upload(self, progress: JobProgress, weight_limit: float | None = None) -> float:
        """Charge one upload, and return the weight by which its values must be scaled to cost no more.

        Raise PadsumError if that weight is too low for the plan's `weight_limit`.
        """
        weight, cost_floor = self.get_weight(progress), 0.0
        if weight_limit is not None:
            if is_repeat := progress.is_released_once and weight_limit < 1:
                # All participants get the same low weight, even in their first upload, which is charged in full. A
                # higher one would let the repeats reveal a hospital that the first attempt has left out.
                spent_cost = self._ledger.get_job_cost(progress.split, progress.job_id)
                repeat_cost = progress.compute_round_cost(max(spent_cost, progress.max_round_cost))
                # So is each repeat, or many at a low limit would average out `balancing.jitter_label_weights`.
                cost_floor = max(progress.max_round_cost - spent_cost, repeat_cost)
                weight = math.sqrt(repeat_cost / progress.max_round_cost)
            if not can_afford_limit(weight, weight_limit):
                raise PadsumError(
                    f"the privacy budget affords weight={weight:.3g}, under half of weight_limit={weight_limit:.2g}"
                )
            weight = min(weight, weight_limit / 2 if is_repeat else weight_limit)
        if not progress.job.privacy.enabled:
            return weight
        charged_weight = max(weight, _MIN_CHARGED_WEIGHT * _has_min_charge(progress))
        cost = max(weight * charged_weight * progress.max_round_cost, cost_floor)
        if not self._ledger.charge_cost(progress.split, progress.job_id, cost):
            raise PadsumError(f"round_cost={cost:.3g} is not reserved; the update is computed again")
        self._attempt_count = self._count_attempts(progress)
        self._attempted_version = progress.job_id, progress.round_count
        return weight

    def charge_reload(self, progress: JobProgress, cost: float) -> bool:
        """Charge `cost` for stored error feedback and return True, unless later rounds would lose too much weight."""
        total_cost = self._ledger.get_job_cost("train", progress.job_id) + cost
        allowance = (2 * progress.job.block_count + 1) * progress.max_round_cost
        spent_cost = progress.get_spent_cost("train")
        if total_cost > spent_cost + min(allowance, (progress.budget - spent_cost) / 2):
            return False
        self._ledger.raise_job_cost("train", progress.job_id, total_cost)
        return True

    def flush(self) -> None:
        self._ledger.flush()

    def _count_attempts(self, progress: JobProgress) -> int:
        """Return the number of uploads on this version, with the next one."""
        return self._attempt_count + 1 if (progress.job_id, progress.round_count) == self._attempted_version else 1

    def _limit_costs(self, costs: dict[Split, float], bounds: dict[Split, ParticipationCosts]) -> dict[Split, float]:
        """Return this hospital's part of the federation's `costs`, which is all of them for a split without a bound."""
        return {
            split: min(cost, bounds[split].get_hospital_cost(self._hospital_ids)) if split in bounds else cost
            for split, cost in costs.items()
        }


def _has_min_charge(progress: JobProgress) -> bool:
    return progress.split == "validation" and progress.job.hospital_level == "label"
