"""A hospital's own accounting: how much of each job's budget and of its lifetime budget an upload may spend."""

import hashlib
import logging
import math
from pathlib import Path
from typing import Final, TypeAlias

from padsum.datasets.dataset import Dataset
from padsum.errors import PadsumError
from padsum.learning.admission import JobRefusedError
from padsum.learning.privacy.accounting import compute_lifetime_limit, describe_lifetime_shortage
from padsum.learning.privacy.ledger import JobRevision, PrivacyLedger
from padsum.learning.privacy.patients import PATIENTS_NAME, PatientRecord
from padsum.learning.progress import COST_TOLERANCE, FULL_WEIGHT_ATTEMPT_COUNT, SPLITS, JobProgress, select_higher_costs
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

_CHANGE_TEXTS: Final = {
    "moved": "gives images another split or patient",
    "unknown": "has new patients who may be removed ones in another split",
    "kept": "no record shows that its patients have kept their splits",
}

_JobCosts: TypeAlias = dict[str, dict[Split, float]]

logger = logging.getLogger(__name__)


class HospitalBudget:
    """Every `progress` must be verified against its signed job.

    Only `bind_patients`, `reserve_round` and the ledger's own methods write to disk.
    """

    def __init__(self, settings: LearningSettings, data_directory: Path | None, hospital_id: int) -> None:
        self._settings = settings
        self._hospital_id = hospital_id
        self._hospital_ids = {hospital_id, *settings.former_hospital_ids}
        self._data_directory = data_directory
        self.ledger = PrivacyLedger(data_directory and data_directory / LEDGER_NAME)
        self._patients: PatientRecord | None = None
        # By the ID of each job that this process has restored, its lost costs at that time.
        self._synchronized_costs: dict[str, dict[Split, float]] = {}
        # The last synchronized model's job ID and lost costs, and the costs of its earlier jobs.
        self._synchronized_model: tuple[str, _JobCosts] = "", {}
        self._logged_costs: _JobCosts = {}
        self._accepted_job: SignedJob | None = None
        self._attempted_version: tuple[str, int] | None = None
        self._attempt_count = 0
        self._has_uploaded = False
        # The ledger's `centering_costs`, without the reservation for the next upload.
        self._centering_costs = dict(self.ledger.centering_costs)

    def synchronize_ledger(self, progress: JobProgress, closed_round_count: int | None) -> None:
        """Charge every earlier round that may have included this hospital, since the ledger may be old or lost.

        Without `closed_round_count`, this covers only the jobs that this process has not seen, or not with these
        `lost_costs`.
        """
        job_id, lost_costs = progress.job_id, progress.lost_costs
        for split in SPLITS:
            self.ledger.raise_federation_cost(split, job_id, progress.get_spent_cost(split), progress.budget)
        known_ids = set()
        if closed_round_count is None:
            known_ids = {key for key, costs in self._synchronized_costs.items() if costs == lost_costs.get(key, {})}
        elif not self._has_uploaded and (unsaved_count := closed_round_count - progress.closed_round_count) > 0:
            # An earlier process may have uploaded in each of them, and in one that was still open.
            self._attempted_version, self._attempt_count = (job_id, progress.round_count), unsaved_count + 1
        if job_id in known_ids and (job_id, lost_costs) == self._synchronized_model:
            return
        own_costs, unsigned_costs = self._compute_own_costs(progress, closed_round_count or 0)
        for key in own_costs.keys() - known_ids:
            if self._data_directory and own_costs[key].get("train") and not self.ledger.get_job_cost("train", key):
                logger.warning("the privacy ledger lacks job_id=%s; its cost is restored from the model", key)
            for split, cost in own_costs[key].items():
                self.ledger.raise_job_cost(split, key, cost)
        self.ledger.unsigned_costs = unsigned_costs
        self.ledger.add_unprotected_jobs(progress.list_unprotected_jobs(self._hospital_ids))
        self._synchronized_costs = self._synchronized_costs | {key: lost_costs.get(key, {}) for key in own_costs}
        self._synchronized_model, self._logged_costs = (job_id, lost_costs), progress.list_logged_costs()

    def record_unsigned_costs(self, progress: JobProgress, closed_round_count: int) -> None:
        """Count what `synchronize_ledger` would charge, for a job whose signature is no longer valid."""
        own_costs, unsigned_costs = self._compute_own_costs(progress, closed_round_count)
        costs = {key: max(item.values(), default=0.0) for key, item in own_costs.items()}
        self.ledger.unsigned_costs, self._synchronized_model = costs | unsigned_costs, ("", {})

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

    def bind_patients(self, progress: JobProgress, dataset: Dataset, logged_import_ids: tuple[str, ...]) -> None:
        """Raise JobRefusedError unless every patient whom this job has read here is known to have kept their split.

        `logged_import_ids` are the revisions of the data sets that it has read according to the log.
        """
        if self._data_directory is None:
            return
        if self._patients is None:
            self._patients = PatientRecord(self._data_directory / PATIENTS_NAME, dataset)
        patients, job_id = self._patients, progress.job_id
        change, recorded_ids = patients.get_change(job_id), set(patients.get_import_ids(job_id))
        listed_ids = self._hospital_ids & {key for item in progress.participation.values() for key in item.listed_costs}
        # An old record lacks the patients of later imports. `logged_import_ids` omits those of former hospital IDs.
        former_ids = listed_ids - {self._hospital_id}
        untraced_hospital_ids = former_ids if recorded_ids else listed_ids
        is_record_complete = recorded_ids.issuperset(logged_import_ids) and not untraced_hospital_ids
        # Only releases up to 0.3.0 have listed the own ID without its data set, which no later release has imported.
        is_upgraded = not (logged_import_ids or former_ids or dataset.importer_version)
        is_import_read = is_upgraded or dataset.revision in logged_import_ids
        if former_ids and change == "kept" and not is_import_read:
            raise JobRefusedError(
                f"this job has read hospital IDs {sorted(former_ids)}, which learning.former_hospital_ids names as "
                "this site, so its patients' budget could be spent twice; if they were other sites, delete them there, "
                "run `padsum limits BUNDLE --accept` and restart the hospital; else restore their data set (only "
                "rounds of releases after 0.3.0 record it), or await the next job"
            )
        if change != "kept" or not (is_record_complete or is_import_read):
            raise JobRefusedError(
                f"learning.data is another import than this job has read, and {_CHANGE_TEXTS[change]}, so their "
                "budget could be spent twice; restore the earlier data set and restart the hospital, or await the "
                "next job"
            )
        patients.store_rows(job_id)

    def summarize_ledger(self, job_id: str) -> LedgerSummary:
        def get_costs(key: str) -> dict[str, float]:
            return {split: cost for split in SPLITS if (cost := self.ledger.get_federation_cost(split, key))}

        def is_unlogged(key: str) -> bool:
            costs = {split: self.ledger.get_federation_cost(split, key) for split in SPLITS}
            known_costs = self._logged_costs.get(key, {}), self._synchronized_model[1].get(key, {})
            return key != job_id and bool(select_higher_costs(costs, *known_costs))

        revisions = dict(self.ledger.revisions)
        unlogged_ids = list(filter(is_unlogged, revisions))[-MAX_UNLOGGED_JOB_COUNT:]
        return LedgerSummary(
            job_id,
            get_costs(job_id),
            revisions[job_id].revision if job_id in revisions else 0,
            max((item.job_number for item in revisions.values()), default=0),
            {key: get_costs(key) for key in unlogged_ids},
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
            self.ledger.record_unprotected_job(progress.job_id)
            return
        round_count = int(progress.job.rounds * _RESERVED_ROUND_SHARE) if progress.kind == "training" else 1
        round_count = min(max(round_count, upload_count), _MAX_RESERVED_ROUNDS)
        cost = progress.max_round_cost * (1 + COST_TOLERANCE)
        rest = max(progress.budget - self.ledger.get_job_cost(progress.split, progress.job_id), 0.0)
        required_cost, reserved_cost = min(cost * upload_count, rest), min(cost * round_count, rest)
        self._reserve_centering_cost(progress)
        self.ledger.reserve_cost(progress.split, progress.job_id, required_cost, reserved_cost)

    def get_weight(self, progress: JobProgress) -> float:
        """Return the highest weight that the next upload can have."""
        if not progress.job.privacy.enabled:
            return 1.0
        cost = progress.compute_round_cost(self._get_spent_cost(progress))
        if progress.is_released_once and progress.job_id not in progress.lost_costs:
            # The model counts a repeat, even for a hospital that missed an attempt under a lower epsilon.
            cost = min(cost, progress.round_cost)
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
                spent_cost = self._get_spent_cost(progress)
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
        job_id = progress.job_id
        centering_cost = self._centering_costs.get(job_id, 0.0) + cost * (progress.kind == "centering")
        is_reserved = centering_cost <= self.ledger.get_stored_centering_cost(job_id)
        if not (is_reserved and self.ledger.charge_cost(progress.split, job_id, cost, progress.round_cost)):
            raise PadsumError(f"round_cost={cost:.3g} is not reserved; the update is computed again")
        if job_id in self._centering_costs:
            self._centering_costs[job_id] = centering_cost
        self._attempt_count, self._has_uploaded = self._count_attempts(progress), True
        self._attempted_version = progress.job_id, progress.round_count
        return weight

    def _compute_own_costs(self, progress: JobProgress, closed_round_count: int) -> tuple[_JobCosts, dict[str, float]]:
        """Return this hospital's highest possible costs by job: within the signed budgets, and with the lost costs."""
        settled = progress.charge_unsaved_rounds(closed_round_count)
        logged_costs, bounds = settled.list_logged_costs(), {progress.job_id: settled.participation}
        if progress.signed_job is not None:
            bounds = progress.signed_job.decode_statement().earlier_participation | bounds
        own_costs = {key: self._limit_costs(costs, bounds.get(key, {})) for key, costs in logged_costs.items()}
        own_costs[progress.job_id] = progress.get_patient_costs(own_costs[progress.job_id])
        unsigned_costs = {}
        for key, costs in progress.lost_costs.items():
            own, logged = own_costs.get(key, {}), logged_costs.get(key, {})
            if excess := select_higher_costs(costs, logged):
                totals = {split: own.get(split, 0.0) + cost - logged.get(split, 0.0) for split, cost in excess.items()}
                unsigned_costs[key] = max((own | totals).values())
        return own_costs, unsigned_costs

    def _get_spent_cost(self, progress: JobProgress) -> float:
        """Return the cost that limits the next upload. Training that a recovery has lost does not limit centering."""
        cost = self.ledger.get_job_cost(progress.split, progress.job_id)
        if progress.kind != "centering" or cost + progress.max_round_cost > progress.budget:
            return cost
        return min(cost, self._centering_costs.get(progress.job_id, math.inf))

    def _reserve_centering_cost(self, progress: JobProgress) -> None:
        """Until a job's first training round, its train cost is that of centering. The next write stores the result."""
        job_id = progress.job_id
        if progress.kind == "training" and progress.job.has_center:
            self._centering_costs.setdefault(job_id, self.ledger.get_job_cost("train", job_id))
            self.ledger.centering_costs.setdefault(job_id, self._centering_costs[job_id])
        elif progress.kind == "centering" and (cost := self._centering_costs.get(job_id)) is not None:
            # A first upload is charged in full at any weight.
            repeat_cost = progress.compute_round_cost(self._get_spent_cost(progress))
            next_cost = max(progress.max_round_cost - cost, repeat_cost) * (1 + COST_TOLERANCE)
            self.ledger.centering_costs[job_id] = cost + next_cost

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
