"""A hospital's own accounting: which jobs its lifetime budget admits, and what an upload may spend of a job's."""

import hashlib
import logging
import math
import secrets
import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import nullcontext
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from padsum.datasets.dataset import Dataset
from padsum.errors import PadsumError
from padsum.events import AccountClosed, Event, JobAdmitted, UploadCharged
from padsum.learning.admission import JobRefusedError
from padsum.learning.cohorts import Membership
from padsum.learning.job import JobSpec, PrivacySettings, describe_dataset
from padsum.learning.privacy.accounting import compute_lifetime_limit, describe_lifetime_shortage
from padsum.learning.privacy.accounts import (
    EVERY_PATIENT_ID,
    JobAccount,
    JobRevision,
    PatientSelection,
    compute_accounting_digest,
)
from padsum.learning.privacy.ledger import LEDGER_NAME, PrivacyLedger
from padsum.learning.privacy.lifetime import EVERY_PATIENT, LifetimeCosts, Scope, get_job_scope
from padsum.learning.privacy.patients import PatientRecord, get_record_path
from padsum.learning.privacy.selections import SelectedPatients, collect_patients, compute_patient_costs
from padsum.learning.progress import COST_TOLERANCE, FULL_WEIGHT_ATTEMPT_COUNT, SPLITS, JobProgress
from padsum.learning.settings import LearningSettings
from padsum.learning.signed_job import SignedJob
from padsum.masking.policy import MIN_HONEST_PARTICIPANTS
from padsum.protocol.costs import SELECTION_SEPARATOR, SiteCosts, get_import_revision
from padsum.protocol.messages import BudgetReport
from padsum.protocol.releases import can_reveal_twice
from padsum.protocol.weights import can_afford_limit

# One fsync covers up to 32 uploads, and a crash forfeits at most a thousandth of the budget or two rounds.
_MAX_RESERVED_ROUNDS: Final = 32
_RESERVED_ROUND_SHARE: Final = 0.001
_MAX_STORED_LIMIT: Final = 1e30  # In place of an infinite one.

logger = logging.getLogger(__name__)


class BudgetRequest(NamedTuple):
    """A job that the site will admit if its lifetime budget allows."""

    job_number: int
    job_id: str
    budget: float
    scope: Scope = EVERY_PATIENT


@dataclass
class _JobState:
    """What this process knows of a job beyond its account. `listed_ids` are as of the last session's start."""

    accepted_job: SignedJob | None = None
    patients: PatientRecord | None = None
    selected: SelectedPatients | None = None  # Those of the last reservation, or None for every patient.
    audited_admission: tuple[float, str] | None = None
    has_all_charges: bool = False
    counted_job_ids: frozenset[str] = frozenset()  # Those that had a cost at this process's last admission.
    # Those that the data set's copy had when this process last read the other ledgers there.
    published_selections: Mapping[str, PatientSelection] | None = None
    listed_ids: tuple[int, ...] = ()
    import_ids: tuple[str, ...] = ()  # Those that the job had then read under `listed_ids`.
    # The uploads on the version with `attempted_round_count` rounds.
    attempted_round_count: int | None = None
    attempt_count: int = 0


class HospitalBudget:
    """Every `progress` must be verified against its signed job.

    Only `bind_patients`, `reserve_round`, `refresh_ledger` and the ledger's own methods use the disk.
    """

    def __init__(
        self,
        settings: LearningSettings,
        data_directory: Path | None,
        hospital_id: int,
        ledger: PrivacyLedger | None = None,
        collusion_threshold: int = 0,
    ) -> None:
        self.membership = Membership()
        # In the order of their numbers, so that all sites with equal budgets admit the same jobs.
        self.requests: Sequence[BudgetRequest] = ()
        self.dataset_scopes: Mapping[str, Scope] = {}  # By name.
        self.record_event: Callable[[Event], None] = lambda _: None
        self._collusion_threshold = collusion_threshold
        self._settings = settings
        self._hospital_id = hospital_id
        self._data_directory = data_directory
        self.ledger = ledger or PrivacyLedger(data_directory and data_directory / LEDGER_NAME)
        self._jobs: defaultdict[str, _JobState] = defaultdict(_JobState)
        self._first_logged_ids: frozenset[str] | None = None  # The log's jobs in this process's first session.
        self._lost_job_ids: list[str] = []
        self._unlogged_job_ids: list[str] = []  # Those with an account, which the log has as queued or not at all.
        self._unrun_job_ids: list[str] = []  # Those that are closed without a private round, as in the queue.
        self._started_job_ids: set[str] = set()  # Those that have closed a round, or have ended.
        # Two admissions at once could give the same budget of a patient to both jobs.
        self._admission_lock = threading.Lock()

    def synchronize_costs(self, logged_jobs: Mapping[str, SiteCosts], offered_ids: Iterable[str] = ()) -> None:
        """Raise each account to the log's costs, since the ledger may be old or lost, and close the ended jobs.

        `offered_ids` include the queued jobs, which have no costs, and may have run in a log that a recovery has lost.
        """
        changes, old_accounts = {}, self.ledger.accounts
        if self._first_logged_ids is None:
            self._first_logged_ids = frozenset((*logged_jobs, *offered_ids))
        for job_id in dict.fromkeys((*old_accounts, *logged_jobs)):
            logged, job = logged_jobs.get(job_id), self._jobs[job_id]
            has_all_charges = job.has_all_charges
            if logged is not None:
                job.listed_ids, job.import_ids = logged.listed_ids, logged.import_ids
                if job_id not in self.ledger.accounts and not (logged.costs or logged.listed_ids):
                    continue
                account, is_charged = self.ledger.get_account(job_id), any(logged.costs.values())
                if is_charged and not account.spent_cost:
                    logger.warning("the privacy ledger lacks job_id=%s; its cost is restored from the log", job_id)
                # A process that has run since before the job's start knows that it has not admitted the job.
                has_all_charges |= job_id not in self._first_logged_ids and account.state == "seen" and not is_charged
            changes[job_id] = partial(JobAccount.add_logged_costs, logged=logged, has_all_charges=has_all_charges)
        self.ledger.restore_accounts(changes)
        # The log names the site in the cohort of these lost jobs, and may lack all their models and rounds.
        self._assume_limits([key for key, item in logged_jobs.items() if item.costs and not any(item.costs.values())])
        self._record_unknown_cohorts()
        self._started_job_ids.update(key for key, item in logged_jobs.items() if item.budget or item.state != "open")
        self._lost_job_ids = [job_id for job_id, logged in logged_jobs.items() if logged.state == "lost"]
        self._unlogged_job_ids = [job_id for job_id in old_accounts if job_id not in logged_jobs]
        self._unrun_job_ids = [key for key, item in logged_jobs.items() if item.state == "closed" and not item.budget]
        for job_id, old in old_accounts.items():
            if old.state != "closed" and (account := self.ledger.get_account(job_id)).state == "closed":
                self.record_event(AccountClosed(job_id, account.committed_cost))
                self._jobs[job_id].patients = self._jobs[job_id].selected = None

    def _assume_limits(self, lost_job_ids: Sequence[str] = ()) -> None:
        """Also bound the uncertain jobs that have come from a data set's copy, which has no assumed budgets."""
        copied_ids = [key for key, item in self.ledger.accounts.items() if item.lacks_settings and not item.spent_cost]
        assume_limit = partial(JobAccount.assume_privacy, limit=self._settings.privacy)
        self.ledger.restore_accounts(dict.fromkeys((*lost_job_ids, *copied_ids), assume_limit))

    def bound_lost_job(self, job_id: str, job: JobSpec) -> None:
        """Take the bound of an uncertain account from the signed `job`. The log has none without a private round."""
        if job_id in self._lost_job_ids and self.ledger.get_account(job_id).state == "uncertain":
            self.ledger.restore_accounts({job_id: partial(JobAccount.add_signed_privacy, privacy=job.privacy)})

    def refresh_ledger(self, dataset_name: str) -> bool:
        """Read what other daemons have admitted on a data set, and return whether that has changed an account."""
        accounts = self.ledger.accounts
        self.ledger.refresh_copies(dataset_name, frozenset(self._started_job_ids), self.membership)
        if self.ledger.accounts is accounts:
            return False
        self._assume_limits()
        self._yield_to_foreign_jobs(dataset_name)
        return True

    def _yield_to_foreign_jobs(self, dataset_name: str) -> None:
        """Close a job without an upload if another federation has admitted one at the same time, and only one fits.

        The job with the lower ID stays, unless the other one has already been charged.
        """
        for job_id, job in list(self._jobs.items()):
            if job.has_all_charges and self._is_overcommitted(self.ledger.get_account(job_id)):
                foreign_ids = set(self.ledger.list_foreign_jobs()) - job.counted_job_ids
                if any(key < job_id or self.ledger.get_account(key).charged_cost for key in foreign_ids):
                    self.ledger.update_account(job_id, _close_unused_account)
                    self.ledger.store_changes()
                    self.ledger.cover_dataset(dataset_name, job_id)

    def _is_overcommitted(self, account: JobAccount) -> bool:
        """Return whether a private job has sent nothing, and costs that its admission has not counted leave no room."""
        if account.state != "open" or account.spent_cost or account.is_unprotected:
            return False
        return all(
            item.restore_count != account.restore_count
            and self.get_remaining_cost(0, Scope(item.secret_id, get_import_revision(selection_id))) < 0
            for selection_id, item in account.selections.items()
        )

    def restore_attempts(self, progress: JobProgress, closed_round_count: int) -> None:
        """An earlier process may have uploaded in each round closed since this version, and in one that was open."""
        job, unsaved_count = self._jobs[progress.job_id], closed_round_count - progress.closed_round_count
        if job.attempted_round_count is None and unsaved_count > 0:
            job.attempted_round_count, job.attempt_count = progress.round_count, unsaved_count + 1

    def record_offer(self, job_id: str, revision: int, is_stopped: bool) -> None:
        """Refuse from now on the revisions before this signed one, or with `is_stopped` all."""
        if revision or is_stopped:
            self.ledger.update_account(job_id, lambda account: account.add_offer(revision, is_stopped))

    def record_update(self, job_id: str, revision: int, privacy: PrivacySettings) -> None:
        """Keep the budget of a signed revision, for the operator of a recovery that loses it."""
        if revision:
            self.ledger.update_account(job_id, lambda account: account.add_update(revision, privacy))

    def has_accepted(self, job_id: str, signed_job: SignedJob) -> bool:
        return self.ledger.get_account(job_id).accepted.digest == hashlib.sha256(signed_job.content).hexdigest()

    def accept_revision(self, progress: JobProgress) -> None:
        """Raise JobRefusedError for a statement that a later one has replaced, which may have lowered epsilon.

        Also raise it for a revision under which the account's costs would no longer bound a patient's.
        """
        job_id, signed_job = progress.job_id, progress.signed_job
        if signed_job is not None and signed_job != self._jobs[job_id].accepted_job:
            digest, statement = hashlib.sha256(signed_job.content).hexdigest(), signed_job.decode_statement()
            accepted = self.ledger.get_account(job_id).accepted
            is_other_statement = progress.revision == accepted.revision and accepted.digest not in ("", digest)
            if progress.revision < accepted.revision or is_other_statement:
                raise JobRefusedError(
                    f"the job's revision={progress.revision} does not follow revision={accepted.revision}, which this "
                    "hospital has accepted"
                )
            accounting_digest = compute_accounting_digest(statement)
            if accepted.accounting_digest not in ("", accounting_digest):
                raise JobRefusedError(
                    f"revision={progress.revision} changes the job's kind, include_train, dataset, hospital_ids, "
                    "backbone, trainer or level of privacy, on which its privacy costs depend; start a new job"
                )
            revision = JobRevision(progress.revision, digest, statement.job_number or 0, accounting_digest)
            self.ledger.update_account(job_id, lambda account: replace(account, accepted=revision))
            self._jobs[job_id].accepted_job = signed_job
        # An earlier release's job may have cost more than its budget.
        if not progress.is_replay_only:
            self.ledger.update_account(job_id, lambda account: account.limit_logged_costs(progress.budget))

    def bind_patients(self, progress: JobProgress, dataset: Dataset, logged_import_ids: tuple[str, ...]) -> None:
        """Compare `dataset` with the rows that the job has read. Raise JobRefusedError if those are unknown.

        `logged_import_ids` name the data sets that it has read according to the log.
        """
        if self._data_directory is None:
            return
        job, logged_import_ids = self._jobs[progress.job_id], tuple(map(get_import_revision, logged_import_ids))
        read_import_ids = {*logged_import_ids, *map(get_import_revision, job.import_ids)}
        if job.patients is None or job.patients.import_id != dataset.revision:
            path = get_record_path(self._data_directory, progress.job_id)
            split_costs = [self.ledger.get_job_cost(split, progress.job_id) for split in SPLITS]
            job.patients = PatientRecord(path, dataset, split_costs, read_import_ids, job.patients)
        recorded_ids, listed_ids = set(job.patients.import_ids), set(job.listed_ids)
        # An old record lacks the patients of later imports. `logged_import_ids` omits those of former hospital IDs.
        former_ids = listed_ids - {self._hospital_id}
        untraced_hospital_ids = former_ids if recorded_ids else listed_ids
        is_record_complete = recorded_ids.issuperset(logged_import_ids) and not untraced_hospital_ids
        is_import_read = dataset.revision in logged_import_ids
        if former_ids and not is_import_read:
            raise JobRefusedError(
                f"this job has read hospital IDs {sorted(former_ids)}, which learning.former_hospital_ids names as "
                "this site, so its patients' budget could be spent twice; if they were other sites, delete them there, "
                "run `padsum limits BUNDLE --accept` and restart the hospital; else restore their data set, or await "
                "the next job"
            )
        if job.patients.has_other_fractions:
            raise JobRefusedError(
                f"{describe_dataset(progress.job.dataset)} has another --validation-fraction or --test-fraction than "
                "this job has read, so its patients' budget could be spent twice; restore the "
                "earlier data set, or await the next job"
            )
        # The job may have read only some rows of this import, and the other imports decide which.
        unrecorded_ids = read_import_ids - recorded_ids
        can_repeat_masks = dataset.revision in recorded_ids or unrecorded_ids == {dataset.revision}
        if not (is_record_complete or (is_import_read and can_repeat_masks)):
            raise JobRefusedError(
                f"{describe_dataset(progress.job.dataset)} is not the only import that this job has read, and no "
                "record rules out that it gives images another split or patient, so their budget could be spent twice; "
                "restore the earlier data set or the job's patient-splits file, or await the next job"
            )
        if not (recorded_ids or is_import_read) and self.ledger.get_account(progress.job_id).charged_cost:
            # The record is lost, and a round that the log does not have yet may list an upload from another import.
            self.ledger.update_account(progress.job_id, JobAccount.charge_all_splits)
            self.ledger.store_changes()
        job.patients.store_rows()

    def get_row_masks(self, job_id: str) -> list[NDArray[np.bool_]] | None:
        """Return `PatientRecord.row_masks` of the job's last `bind_patients`. They depend on the records."""
        return None if (patients := self._jobs[job_id].patients) is None else patients.row_masks

    def get_selection_id(self, job_id: str) -> str:
        """Return that of the job's last reservation. It is random, and empty if the job reads every patient."""
        return EVERY_PATIENT_ID if (selected := self._jobs[job_id].selected) is None else selected.selection_id

    def get_remaining_cost(self, job_number: float = math.inf, scope: Scope = EVERY_PATIENT) -> float:
        """Return the budget of `scope` that is neither spent, reserved, nor requested by a job before `job_number`.

        It is infinite if this hospital sets no limit. It depends on the jobs and uploads alone, not on any record.
        """
        limit, committed, requested = (
            compute_lifetime_limit(self._settings),
            self.ledger.lifetime_costs,
            LifetimeCosts(),
        )
        for request in self.requests:
            if request.job_number >= job_number:
                break
            account = self.ledger.get_account(request.job_id)
            is_waiting = account.state in ("seen", "open") and (cost := request.budget - account.committed_cost) > 0
            if is_waiting and cost <= limit - committed.get_cost(request.scope) - requested.get_cost(request.scope):
                requested.add_cost(cost, request.scope.secret_id, [request.scope.revision])
        return limit - committed.get_cost(scope) - requested.get_cost(scope)

    def build_report(self) -> BudgetReport:
        job_number = max((account.accepted.job_number for account in self.ledger.accounts.values()), default=0)
        dataset_costs = {
            name: max(self.get_remaining_cost(scope=scope), 0.0)
            for name, scope in self.dataset_scopes.items()
            if scope != EVERY_PATIENT
        }
        offered_revisions = {
            job_id: None if account.state == "closed" else account.accepted.revision
            for job_id in self._unlogged_job_ids
            if (account := self.ledger.get_account(job_id)).is_only_offered
        }
        lost_budgets = {
            job_id: (account.accepted.revision, account.budget)
            for job_id in (*self._lost_job_ids, *self._unlogged_job_ids)
            if job_id not in offered_revisions
            if (account := self.ledger.get_account(job_id)).budget or job_id not in self._lost_job_ids
        }
        remaining_cost, delta = max(self.get_remaining_cost(), 0.0), self._settings.privacy.delta
        updates = {
            job_id: update
            for job_id in (*self._lost_job_ids, *self._unlogged_job_ids, *self._unrun_job_ids)
            if (update := self.ledger.get_account(job_id).updated_budget)
        }
        return BudgetReport(remaining_cost, delta, job_number, dataset_costs, lost_budgets, offered_revisions, updates)

    def find_shortage(self, progress: JobProgress, scope: Scope = EVERY_PATIENT) -> str | None:
        """Return a message unless the budget of `scope` covers the whole job, beside all that the site has admitted."""
        account = self.ledger.get_account(progress.job_id)
        if self.list_admissions(progress, scope):
            return None
        remaining_cost = self.get_remaining_cost(account.accepted.job_number, scope)
        return describe_lifetime_shortage(progress, remaining_cost + LifetimeCosts([account]).get_cost(scope))

    def check_admission(self, progress: JobProgress, scope: Scope = EVERY_PATIENT) -> None:
        if self.ledger.get_account(progress.job_id).state in ("uncertain", "closed"):
            raise JobRefusedError(
                f"job_id={progress.job_id} has ended, and this hospital has closed its account; or the job has read "
                "its data set under another hospital ID, which learning.former_hospital_ids lacked; or another "
                "federation has taken the budget under learning.lifetime_epsilon at the same moment"
            )
        if reason := self.find_shortage(progress, scope):
            raise JobRefusedError(reason)
        if not progress.job.privacy.enabled and self.ledger.get_account(progress.job_id).state == "seen":
            self._check_unprotected_cohort(progress)

    def reserve_round(
        self, progress: JobProgress, upload_count: int = 1, dataset: Dataset | None = None
    ) -> SelectedPatients | None:
        """Durably admit the job, and reserve the next `upload_count` uploads and some later ones in a long job.

        Return the patients of `dataset` whom the job may read, or None for all.
        """
        self._jobs[progress.job_id].selected = selected = self._select_patients(progress, dataset)
        round_count = int(progress.job.rounds * _RESERVED_ROUND_SHARE) if progress.kind == "training" else 1
        round_count = min(max(round_count, upload_count), _MAX_RESERVED_ROUNDS)
        cost = progress.max_round_cost * (1 + COST_TOLERANCE)
        max_cost = cost if progress.kind == "centering" else progress.budget
        rest = max(max_cost - self.ledger.get_job_cost(progress.split, progress.job_id), 0.0)
        required_cost, reserved_cost = min(cost * upload_count, rest), min(cost * round_count, rest)
        self.ledger.reserve_cost(progress.split, progress.job_id, required_cost, reserved_cost)
        self.ledger.cover_dataset(progress.job.dataset, progress.job_id)
        # Each daemon writes its admission and then reads the others', so of two at the same time one sees the other.
        job, selections = self._jobs[progress.job_id], self.ledger.get_account(progress.job_id).selections
        if job.published_selections != selections:
            self.refresh_ledger(progress.job.dataset)
            job.published_selections = selections
            if self.get_selection_id(progress.job_id) not in self.list_admissions(
                progress, get_job_scope(progress.job, dataset)
            ):
                return self.reserve_round(progress, upload_count, dataset)
        return selected

    def get_weight(self, progress: JobProgress) -> float:
        """Return the highest weight that the next upload can have."""
        if not progress.job.privacy.enabled:
            return 1.0
        account = self.ledger.get_account(progress.job_id)
        if progress.kind == "centering":
            # One charge covers all attempts, so at most one of them may be revealed.
            roster = self.membership.count_enrollments(progress.job.hospital_ids)
            is_repeatable = can_reveal_twice(account.statistic_roster or roster, roster, self._collusion_threshold)
            return float(not (account.has_trained or is_repeatable))
        unspent_cost = progress.compute_unspent_share(account.get_statistic_cost())
        cost = progress.compute_round_cost(account.get_cost(progress.split) + unspent_cost)
        if progress.is_released_once:
            # The model counts a repeat, even for a hospital that missed an attempt under a lower epsilon.
            return math.sqrt(min(cost, progress.round_cost) / progress.max_round_cost)
        weight = math.sqrt(cost / progress.max_round_cost)
        weight *= min(FULL_WEIGHT_ATTEMPT_COUNT / self._count_attempts(progress), 1)
        return weight * weight / progress.min_charged_weight if weight < progress.min_charged_weight else weight

    def charge_upload(self, progress: JobProgress, weight_limit: float | None = None) -> float:
        """Charge one upload, and return the weight by which its values must be scaled to cost no more.

        Raise PadsumError if that weight is too low for the plan's `weight_limit`.
        """
        weight, cost_floor, job_id = self.get_weight(progress), 0.0, progress.job_id
        if weight_limit is not None:
            if is_repeat := progress.is_released_once and weight_limit < 1:
                # All participants get the same low weight, even in their first upload, which is charged in full. A
                # higher one would let the repeats reveal a hospital that the first attempt has left out.
                spent_cost = self.ledger.get_job_cost(progress.split, job_id)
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
            self.ledger.update_account(job_id, partial(self._add_unprotected_cohort, progress))
            return weight
        cost = max(weight * max(weight, progress.min_charged_weight) * progress.max_round_cost, cost_floor)
        if progress.kind == "centering":
            cost = min(cost, progress.compute_round_cost(self.ledger.get_job_cost(progress.split, job_id)))
        if self.ledger.get_account(job_id).state != "open" or not self.ledger.charge_cost(progress.split, job_id, cost):
            raise PadsumError(f"round_cost={cost:.3g} is not reserved; the update is computed again")
        job = self._jobs[job_id]
        job.attempt_count, job.attempted_round_count = self._count_attempts(progress), progress.round_count
        budget, revision = self.ledger.get_account(job_id).budget, get_import_revision(self.get_selection_id(job_id))
        if job.audited_admission != (budget, revision):
            job.audited_admission, limit = (budget, revision), compute_lifetime_limit(self._settings)
            self.record_event(JobAdmitted(job_id, budget, limit if math.isfinite(limit) else None, revision))
        self.record_event(UploadCharged(job_id, progress.split, cost))
        return weight

    def _add_unprotected_cohort(self, progress: JobProgress, account: JobAccount) -> JobAccount:
        """A change of the roster after the job's first round is like a dropout, and does not end the job."""
        if not progress.round_count:
            self._check_unprotected_cohort(progress)
        return account.add_cohort(self.membership.select_cohort(progress.job.hospital_ids))

    def _record_unknown_cohorts(self) -> None:
        """Up to 0.5.0, an account did not name the members of a default cohort. Each ID so far may have been one."""
        issued_ids = range(self.membership.next_hospital_id)
        for job_id, account in self.ledger.accounts.items() if issued_ids else ():
            if account.is_unprotected and account.cohort_ids is None:
                self.ledger.update_account(job_id, lambda item: item.add_cohort(issued_ids))

    def _check_unprotected_cohort(self, progress: JobProgress) -> None:
        """Without noise, the difference of two jobs' sums can be the exact sum over the hospitals in only one of them.

        Such a hospital never sees the other job, so the common members protect it.
        """
        cohort_ids = self.membership.select_cohort(progress.job.hospital_ids)
        for job_id, account in self.ledger.accounts.items():
            if not account.is_unprotected or job_id == progress.job_id:
                continue
            other_ids = range(self.membership.next_hospital_id) if account.cohort_ids is None else account.cohort_ids
            difference_size = len(cohort_ids.symmetric_difference(other_ids))
            if 0 < difference_size < MIN_HONEST_PARTICIPANTS:
                raise JobRefusedError(
                    f"job.privacy.enabled=false, and job.hospital_ids differs by only {difference_size} hospitals from "
                    f"the cohort of job_id={job_id}, which has no privacy either; the two jobs' sums could reveal "
                    f"their updates, so use the same cohort, or one that differs by {MIN_HONEST_PARTICIPANTS} or more"
                )
            # A job of format 7 has passed the check of a leader that knows the earlier job's members from the log.
            if account.first_unproven_id is not None and progress.format_version < 7:
                cohorts = (
                    {key for key in other_ids if key < end} for end in other_ids if end >= account.first_unproven_id
                )
                if any(0 < len(cohort_ids ^ item) < MIN_HONEST_PARTICIPANTS for item in cohorts):
                    raise JobRefusedError(
                        f"job.privacy.enabled=false, and the members from hospital_id={account.first_unproven_id} on "
                        f"may have been added after job_id={job_id}, which has no privacy either; the two jobs' sums "
                        "could reveal their updates, so start the job again after `padsum cluster-version --commit`, "
                        "when the leader checks that"
                    )

    def list_admissions(self, progress: JobProgress, scope: Scope) -> list[str]:
        """Return the IDs of the selections under which the job may go on. Each later admission has counted them."""
        account, limit = self.ledger.get_account(progress.job_id), compute_lifetime_limit(self._settings)
        return [
            selection_id
            for selection_id, item in account.selections.items()
            if Scope(item.secret_id, get_import_revision(selection_id)) == scope
            and item.budget >= progress.budget
            and item.lifetime_limit <= limit
            and item.restore_count == account.restore_count
        ]

    def _select_patients(self, progress: JobProgress, dataset: Dataset | None) -> SelectedPatients | None:
        """Admit the job, and return the patients whom it may read, or None for all."""
        scope, selected = get_job_scope(progress.job, dataset), self._jobs[progress.job_id].selected
        selection_ids = self.list_admissions(progress, scope)
        if scope == EVERY_PATIENT:
            selected = None
        elif selected is None or selected.selection_id not in selection_ids:
            selected = next(filter(None, map(self.ledger.selections.load_selection, selection_ids)), None)
        is_new = not selection_ids if scope == EVERY_PATIENT else selected is None
        with self._admission_lock if is_new else nullcontext():
            if is_new:
                if progress.closed_round_count:
                    self._started_job_ids.add(progress.job_id)
                self.refresh_ledger(progress.job.dataset)
            # A restoration during the selection expires it, so the count is read first.
            restore_count = self.ledger.get_account(progress.job_id).restore_count
            limit = min(compute_lifetime_limit(self._settings), _MAX_STORED_LIMIT)
            selection = PatientSelection(restore_count, progress.budget, limit, scope.secret_id) if is_new else None
            if is_new and dataset is not None and scope != EVERY_PATIENT:
                self.check_admission(progress, scope)
                selected = self._create_selection(progress, dataset)
            selection_id = EVERY_PATIENT_ID if selected is None else selected.selection_id
            self.ledger.update_account(
                progress.job_id, partial(self._admit_job, progress, scope, selection_id, selection)
            )
        return selected

    def _create_selection(self, progress: JobProgress, dataset: Dataset) -> SelectedPatients:
        """Durably select the patients who can afford the job's whole budget beside all other jobs."""
        store = self.ledger.selections
        hashes, aliases = collect_patients(
            (item.patient_hashes, item.patient_aliases)
            for item in dataset.splits.values()
            if item.patient_hashes is not None
        )
        others = [account for job_id, account in self.ledger.accounts.items() if job_id != progress.job_id]
        costs = compute_patient_costs(others, store.load_selection, dataset.patient_secret_id, hashes, aliases=aliases)
        selection_id = dataset.revision + SELECTION_SEPARATOR + secrets.token_hex(8)
        is_selected = costs + progress.budget <= compute_lifetime_limit(self._settings)
        selected = SelectedPatients(selection_id, hashes, is_selected)
        store.add_selection(selected, self.ledger.list_selection_ids())
        return selected

    def _admit_job(
        self,
        progress: JobProgress,
        scope: Scope,
        selection_id: str,
        selection: PatientSelection | None,
        account: JobAccount,
    ) -> JobAccount:
        """The write that stores this admission also stores the closing of any job whose budget it takes over."""
        self.check_admission(progress, scope)
        if selection is not None:
            account = account.add_selection(selection_id, selection)
            counted_ids = frozenset(key for key, item in self.ledger.accounts.items() if item.committed_cost)
            self._jobs[progress.job_id].counted_job_ids = counted_ids
        if account.state == "seen":
            self._jobs[progress.job_id].has_all_charges = not account.spent_cost
        budget, is_unprotected = max(account.budget, progress.budget), not progress.job.privacy.enabled
        account = replace(account, has_trained=account.has_trained or progress.kind == "training")
        if progress.kind == "training" and progress.limits_training_cost:
            account = replace(account, statistic_cost=account.get_statistic_cost())
        if progress.kind == "centering":
            roster = self.membership.count_enrollments(progress.job.hospital_ids)
            account = replace(account, statistic_roster=account.statistic_roster or roster)
        if is_unprotected:
            account = self._add_unprotected_cohort(progress, account)
        return replace(account, state="open", budget=budget, is_unprotected=account.is_unprotected or is_unprotected)

    def _count_attempts(self, progress: JobProgress) -> int:
        """Return the number of uploads on this version, with the next one."""
        job = self._jobs[progress.job_id]
        return job.attempt_count + 1 if progress.round_count == job.attempted_round_count else 1


def _close_unused_account(account: JobAccount) -> JobAccount:
    """An upload may have been charged since the caller's check."""
    return account if account.spent_cost else replace(account, state="closed")
