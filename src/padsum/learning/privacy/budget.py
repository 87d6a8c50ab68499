"""A hospital's own accounting: how much of each job's budget and of its lifetime budget an upload may spend."""

import hashlib
import logging
import math
from pathlib import Path
from typing import Final

from padsum.datasets.dataset import Dataset
from padsum.errors import PadsumError
from padsum.learning.admission import JobRefusedError
from padsum.learning.privacy.accounting import compute_lifetime_limit, describe_lifetime_shortage
from padsum.learning.privacy.ledger import JobRevision, PrivacyLedger
from padsum.learning.privacy.patients import PATIENTS_NAME, PatientChange, PatientRecord
from padsum.learning.progress import COST_TOLERANCE, FULL_WEIGHT_ATTEMPT_COUNT, SPLITS, JobProgress
from padsum.learning.settings import LearningSettings
from padsum.learning.signed_job import ParticipationCosts, SignedJob, Split
from padsum.protocol.messages import MAX_UNLOGGED_JOB_COUNT, LedgerSummary
from padsum.protocol.weights import can_afford_limit

LEDGER_NAME: Final = "privacy-ledger.json"
# One fsync covers up to 32 uploads, and a crash forfeits at most a thousandth of the budget or two rounds.
_MAX_RESERVED_ROUNDS: Final = 32
_RESERVED_ROUND_SHARE: Final = 0.001
# On the validation split, a lower weight costs its product with this, or many sums would average out their jitter.
_MIN_CHARGED_WEIGHT: Final = 0.75

logger = logging.getLogger(__name__)


class HospitalBudget:
    """Every `progress` must be verified against its signed job.

    Only `bind_patients`, `reserve_round` and the ledger's own methods write to disk.
    """

    def __init__(self, settings: LearningSettings, data_directory: Path | None, hospital_id: int) -> None:
        self._settings = settings
        self._hospital_ids = {hospital_id, *settings.former_hospital_ids}
        self._data_directory = data_directory
        self.ledger = PrivacyLedger(data_directory and data_directory / LEDGER_NAME)
        self._patients: PatientRecord | None = None
        # By synchronized job, its own ID and those of its earlier jobs.
        self._logged_job_ids: dict[str, set[str]] = {}
        self._accepted_job: SignedJob | None = None
        self._attempted_version: tuple[str, int] | None = None
        self._attempt_count = 0

    def synchronize_ledger(self, progress: JobProgress, closed_round_count: int | None) -> None:
        """Charge every earlier round that may have included this hospital, since the ledger may be old or lost.

        Without `closed_round_count`, this covers only the jobs that this process has not seen before.
        """
        job_id = progress.job_id
        known_ids = set(self._logged_job_ids) if closed_round_count is None else set()
        if job_id in known_ids:
            return
        settled = progress.charge_unsaved_rounds(closed_round_count or 0)
        spent_costs = {split: settled.get_spent_cost(split) for split in SPLITS}
        costs_by_job = {job_id: self._limit_costs(spent_costs, settled.participation)}
        logged_ids = {job_id}
        if progress.signed_job is not None:
            statement = progress.signed_job.decode_statement()
            logged_ids |= statement.earlier_costs.keys()
            for key in statement.earlier_costs.keys() - known_ids:
                participation = statement.earlier_participation.get(key, {})
                costs_by_job[key] = self._limit_costs(statement.earlier_costs[key], participation)
        for key, costs in costs_by_job.items():
            if self._data_directory and costs.get("train") and not self.ledger.get_job_cost("train", key):
                logger.warning("the privacy ledger lacks job_id=%s; its cost is restored from the model", key)
            for split, cost in costs.items():
                self.ledger.raise_job_cost(split, key, cost)
        self._logged_job_ids[job_id] = logged_ids

    def has_accepted(self, signed_job: SignedJob) -> bool:
        digest = hashlib.sha256(signed_job.content).hexdigest()
        return any(accepted.digest == digest for accepted in self.ledger.revisions.values())

    def accept_revision(self, signed_job: SignedJob) -> None:
        """Raise JobRefusedError for a statement that a later one has replaced, which may have lowered epsilon."""
        if signed_job == self._accepted_job:
            return
        statement, digest = signed_job.decode_statement(), hashlib.sha256(signed_job.content).hexdigest()
        accepted = self.ledger.revisions.get(statement.job_id)
        if accepted is not None and statement.revision <= accepted.revision and digest != accepted.digest:
            raise JobRefusedError(
                f"the job's revision={statement.revision} does not follow revision={accepted.revision}, which this "
                "hospital has accepted and the coordinators have lost; repeat its changes with `padsum job update`"
            )
        self.ledger.revisions[statement.job_id] = JobRevision(statement.revision, digest, statement.job_number or 0)
        self._accepted_job = signed_job

    def bind_patients(self, progress: JobProgress, dataset: Dataset) -> None:
        """Raise JobRefusedError if an import has moved a patient whom this job has read."""
        if self._data_directory is None:
            return
        if self._patients is None:
            missing_change: PatientChange = "unknown" if self._has_read_other_import(progress, dataset) else "kept"
            self._patients = PatientRecord(self._data_directory / PATIENTS_NAME, dataset, missing_change)
        patients, job_id = self._patients, progress.job_id
        if (change := patients.get_change(job_id)) == "moved":
            raise JobRefusedError(
                "learning.data was imported again during this job, and gives images another split or patient, so "
                "their budget would be spent twice; import it with the earlier options and restart the hospital"
            )
        if change == "unknown":
            self.ledger.merge_splits()
            self.ledger.store_changes()
        patients.store_rows(job_id)

    def summarize_ledger(self, job_id: str) -> LedgerSummary:
        def get_costs(key: str) -> dict[str, float]:
            return {split: cost for split in SPLITS if (cost := self.ledger.get_job_cost(split, key))}

        revisions = dict(self.ledger.revisions)
        logged_ids = self._logged_job_ids.get(job_id, {job_id})
        unlogged_costs = [(key, costs) for key in revisions if key not in logged_ids and (costs := get_costs(key))]
        return LedgerSummary(
            job_id,
            get_costs(job_id),
            revisions[job_id].revision if job_id in revisions else 0,
            max((item.job_number for item in revisions.values()), default=0),
            dict(unlogged_costs[-MAX_UNLOGGED_JOB_COUNT:]),
        )

    def get_remaining_cost(self) -> float:
        """Return what is left of `learning.lifetime_epsilon`, which is infinite if this hospital sets no limit."""
        return max(compute_lifetime_limit(self._settings) - self.ledger.get_lifetime_cost(), 0.0)

    def find_shortage(self, progress: JobProgress) -> str | None:
        """Return a message if the lifetime budget does not cover the whole job."""
        other_cost = self.ledger.get_lifetime_cost(excluded_job_id=progress.job_id)
        return describe_lifetime_shortage(progress, compute_lifetime_limit(self._settings) - other_cost)

    def reserve_round(self, progress: JobProgress, upload_count: int = 1) -> None:
        """Durably reserve the cost of the next `upload_count` uploads, and of some later ones in a long job."""
        if not progress.job.privacy.enabled:
            return
        round_count = int(progress.job.rounds * _RESERVED_ROUND_SHARE) if progress.kind == "training" else 1
        round_count = min(max(round_count, upload_count), _MAX_RESERVED_ROUNDS)
        cost = progress.max_round_cost * (1 + COST_TOLERANCE)
        rest = max(progress.budget - self.ledger.get_job_cost(progress.split, progress.job_id), 0.0)
        required_cost, reserved_cost = min(cost * upload_count, rest), min(cost * round_count, rest)
        self.ledger.reserve_cost(progress.split, progress.job_id, required_cost, reserved_cost)

    def get_weight(self, progress: JobProgress) -> float:
        """Return the highest weight that the next upload can have."""
        if not progress.job.privacy.enabled:
            return 1.0
        cost = progress.compute_round_cost(self.ledger.get_job_cost(progress.split, progress.job_id))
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
                spent_cost = self.ledger.get_job_cost(progress.split, progress.job_id)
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
        if not self.ledger.charge_cost(progress.split, progress.job_id, cost):
            raise PadsumError(f"round_cost={cost:.3g} is not reserved; the update is computed again")
        self._attempt_count = self._count_attempts(progress)
        self._attempted_version = progress.job_id, progress.round_count
        return weight

    def _has_read_other_import(self, progress: JobProgress, dataset: Dataset) -> bool:
        """Return whether the job lists this hospital and is older than `dataset`. Neither fact needs its disk."""
        started_at = progress.signed_job and progress.signed_job.decode_statement().start_wall_time
        is_listed = any(self._hospital_ids & item.listed_costs.keys() for item in progress.participation.values())
        return is_listed and isinstance(started_at, float) and started_at < dataset.import_wall_time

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
