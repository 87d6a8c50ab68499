"""What one job has cost one site, and the rules by which that changes."""

import hashlib
from collections.abc import Iterable, Mapping
from typing import Annotated, Final, Literal, get_args

import msgspec
from msgspec.structs import replace

from padsum.learning.feature_statistic.identity import get_statistic_key
from padsum.learning.job import PrivacySettings
from padsum.learning.privacy.accounting import calibrate_budget
from padsum.learning.signed_job import Count, JobStatement
from padsum.protocol.costs import Amount, SiteCosts, Split, UpdatedBudget, get_import_revision
from padsum.protocol.releases import RosterCounts

# In the order of a job's life. "open" reserves the whole budget. "uncertain" counts all of it as spent, because a
# forced recovery has ended the job, and neither the log nor this ledger is known to hold all of the site's uploads.
AccountState = Literal["seen", "open", "uncertain", "closed"]

# A selection's ID is the import ID that the site reports for it, and names its file.
SelectionId = Annotated[str, msgspec.Meta(pattern=r"^(\w*\.[0-9a-f]+)?$")]
EVERY_PATIENT_ID: Final = ""


class PatientSelection(msgspec.Struct, frozen=True, order=True, forbid_unknown_fields=True, omit_defaults=True):
    """One admission of a job: each selected patient could afford `budget` within the site's `lifetime_limit`.

    `secret_id` is that of the patients' hashes, and is empty for the selection of every patient. `restore_count` is the
    account's at that time.
    """

    restore_count: Count = 0
    budget: Amount = 0.0
    lifetime_limit: Amount = 0.0
    secret_id: str = ""


class JobRevision(msgspec.Struct, frozen=True, order=True, forbid_unknown_fields=True):
    """`digest` is that of the signed statement, or empty if it was only offered. `job_number` is 0 if it has none.

    `accounting_digest` is a result of `compute_accounting_digest`, or empty in the account of an earlier release.
    """

    revision: Count = 0
    digest: str = ""
    job_number: Count = 0
    accounting_digest: str = ""


def compute_accounting_digest(statement: JobStatement) -> str:
    """Hash the settings that decide which patients bear a split's cost, and which feature statistic it pays for."""
    job, statistic_key = statement.job, get_statistic_key(statement.job)
    values = job.kind, job.include_train, job.dataset, job.hospital_ids, job.trainer, statistic_key
    return hashlib.sha256(msgspec.msgpack.encode((*values, job.privacy.enabled, job.hospital_level))).hexdigest()[:32]


class JobAccount(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """`budget` is the highest signed one that the site has admitted, and `costs` are its charges by split.

    `logged_costs` are the highest that any leader has reported. No signature bounds them, so the site's administrator
    can drop them. An unprotected job has read the site's records without privacy, which no cost describes.

    `selections` are all under which this ledger has admitted the job. With `has_unknown_selection`, a leader has
    reported an upload under another one, which the administrator can drop too. `restore_count` rises whenever the
    ledger learns of a cost that the job's earlier admissions may not have counted.

    `assumed_budget` is that of the site's own limit per job, or 0 if it permits jobs without privacy. It stands in for
    the budget of an uncertain job of which nothing else is known. `updated_budget` is that of the latest signed update
    that the site has seen, which a recovery may take from the log. `statistic_cost` is what the feature statistic had
    cost at the first reservation for training. The members of `cohort_ids` from `first_unproven_id` on may have been
    added after the job, which 0.5.0 has not recorded. Of those four, a data set's copy has only the last.
    """

    state: AccountState = "seen"
    budget: Amount = 0.0
    costs: dict[Split, Amount] = {}
    is_unprotected: bool = False
    logged_costs: dict[Split, Amount] = {}
    is_logged_unprotected: bool = False
    accepted: JobRevision = JobRevision()
    has_trained: bool = False  # Until then, all of the train split's cost is that of the feature statistic.
    statistic_roster: RosterCounts | None = None  # At the first reservation for the feature statistic.
    cohort_ids: tuple[int, ...] | None = None  # All that have been in the cohort of an unprotected job.
    selections: dict[SelectionId, PatientSelection] = {}
    has_unknown_selection: bool = False
    restore_count: Count = 0
    assumed_budget: Amount | None = None
    updated_budget: UpdatedBudget | None = None
    statistic_cost: Amount | None = None
    first_unproven_id: Count | None = None

    @property
    def lacks_settings(self) -> bool:
        """Whether the job is uncertain, and neither its budget is known, nor that it has none."""
        return self.state == "uncertain" and not (self.budget or self.is_unprotected or self.is_logged_unprotected)

    @property
    def may_be_unprotected(self) -> bool:
        return self.is_unprotected or self.is_logged_unprotected or (self.assumed_budget == 0 and self.lacks_settings)

    @property
    def charged_cost(self) -> float:
        return max(self.costs.values(), default=0.0)

    @property
    def spent_cost(self) -> float:
        """That of the most expensive split, since a new import can give a patient another split in each job."""
        budget = self.assumed_budget if self.assumed_budget and self.lacks_settings else self.budget
        return max(self.charged_cost, *self.logged_costs.values(), budget * (self.state == "uncertain"))

    @property
    def committed_cost(self) -> float:
        """The part of the lifetime budget that no other job can have."""
        return max(self.spent_cost, self.budget * (self.state == "open"))

    @property
    def is_only_offered(self) -> bool:
        """Whether the site knows the job only from offers, which do not show that it has started."""
        has_cost = self.budget or self.spent_cost or self.is_unprotected or self.is_logged_unprotected
        return not (self.accepted.digest or has_cost) and self.state in ("seen", "closed")

    @property
    def secret_id(self) -> str:
        """That of all selections. It is empty unless they name every patient whom the job may have read."""
        secret_ids = {selection.secret_id for selection in self.selections.values()}
        is_complete = self.state != "uncertain" and not self.has_unknown_selection
        return secret_ids.pop() if is_complete and len(secret_ids) == 1 else ""

    def list_revisions(self) -> set[str]:
        return set(map(get_import_revision, self.selections))

    def add_selection(self, selection_id: str, selection: PatientSelection) -> "JobAccount":
        return replace(self, selections=self._get_charged_selections() | {selection_id: selection})

    def add_offer(self, revision: int, is_stopped: bool) -> "JobAccount":
        """Keep the signed revision or the stop of a job that the site has not accepted, since a log can lose them."""
        if not self.is_only_offered:
            return self
        accepted = replace(self.accepted, revision=max(self.accepted.revision, revision))
        return replace(self, state="closed" if is_stopped else self.state, accepted=accepted)

    def add_update(self, revision: int, privacy: PrivacySettings) -> "JobAccount":
        if not privacy.enabled or revision <= (self.updated_budget.revision if self.updated_budget else 0):
            return self
        return replace(self, updated_budget=UpdatedBudget(revision, privacy.epsilon, privacy.delta))

    def add_cohort(self, hospital_ids: Iterable[int]) -> "JobAccount":
        return replace(self, cohort_ids=tuple(sorted({*(self.cohort_ids or ()), *hospital_ids})))

    def charge_all_splits(self) -> "JobAccount":
        """Any patient may have borne the highest charge, in another split."""
        return replace(self, costs=dict.fromkeys(get_args(Split), self.charged_cost))

    def may_exceed(self, earlier: "JobAccount") -> bool:
        """Return whether the job may cost a patient more than in `earlier`."""
        has_other_patients = self.secret_id != earlier.secret_id or self.selections != earlier.selections
        has_more_patients = has_other_patients and bool(earlier.secret_id)  # Without one, it has counted for all.
        return self.committed_cost > earlier.committed_cost or (has_more_patients and self.committed_cost > 0)

    def expire_admissions(self) -> "JobAccount":
        """A "seen" job may be in the middle of its admission."""
        return self if self.state == "closed" else replace(self, restore_count=self.restore_count + 1)

    def get_cost(self, split: Split) -> float:
        return max(self.costs.get(split, 0.0), self.logged_costs.get(split, 0.0))

    def get_statistic_cost(self) -> float:
        return self.get_cost("train") if self.statistic_cost is None else self.statistic_cost

    def add_logged_costs(self, logged: SiteCosts | None, has_all_charges: bool) -> "JobAccount":
        """Follow the log, which lacks the job if `logged` is None.

        `has_all_charges` is whether the running process has made all of the site's uploads. A file may be an old copy.
        """
        if logged is None and self.state == "seen":
            return self
        logged = logged or SiteCosts("lost")
        state, budget = self.state, self.budget
        if state == "closed" or logged.state == "closed":
            state = "closed"
        elif logged.state == "open":
            # The log that lacked the job was an old one, which has been replaced.
            state = "open" if state == "uncertain" else state
        elif has_all_charges or (state == "seen" and not logged.costs):
            state = "closed"
        else:
            state, budget = "uncertain", max(budget, logged.budget)
        return replace(
            self,
            state=state,
            budget=budget,
            logged_costs=merge_costs(self.logged_costs, logged.costs),
            is_logged_unprotected=self.is_logged_unprotected or (bool(logged.listed_ids) and not logged.budget),
            has_unknown_selection=self.has_unknown_selection or self._lacks_selection(logged.import_ids),
        )

    def add_signed_privacy(self, privacy: PrivacySettings) -> "JobAccount":
        """Assume that the site has taken part in a job with these settings."""
        is_unprotected = self.is_logged_unprotected or not privacy.enabled
        return replace(self, budget=max(self.budget, calibrate_budget(privacy)), is_logged_unprotected=is_unprotected)

    def assume_privacy(self, limit: PrivacySettings) -> "JobAccount":
        """The site has admitted no job that promises less than `limit`."""
        is_needed = self.lacks_settings and self.assumed_budget is None
        return replace(self, assumed_budget=calibrate_budget(limit)) if is_needed else self

    def limit_logged_costs(self, signed_budget: float) -> "JobAccount":
        """Charge the logged costs, as far as the job's verified budget permits them."""
        costs = {split: min(cost, signed_budget) for split, cost in self.logged_costs.items()}
        return replace(self, costs=merge_costs(self.costs, costs), logged_costs={}) if costs else self

    def confirm_charges(self) -> "JobAccount":
        """Follow the administrator's declaration that `costs` include every upload."""
        state = "closed" if self.state == "uncertain" else self.state
        return replace(self, state=state, logged_costs={}, is_logged_unprotected=False, has_unknown_selection=False)

    def merge_copy(self, other: "JobAccount") -> "JobAccount":
        """Return an account that is no older than either copy."""
        return JobAccount(
            max(self.state, other.state, key=get_args(AccountState).index),
            max(self.budget, other.budget),
            merge_costs(self.costs, other.costs),
            self.is_unprotected or other.is_unprotected,
            merge_costs(self.logged_costs, other.logged_costs),
            self.is_logged_unprotected or other.is_logged_unprotected,
            max(self.accepted, other.accepted),
            self.has_trained or other.has_trained,
            min(filter(None, (self.statistic_roster, other.statistic_roster)), default=None),
            self.cohort_ids if other.cohort_ids is None else self.add_cohort(other.cohort_ids).cohort_ids,
            self._merge_selections(other),
            self.has_unknown_selection or other.has_unknown_selection,
            max(self.restore_count, other.restore_count),
            max((item for item in (self.assumed_budget, other.assumed_budget) if item is not None), default=None),
            max(filter(None, (self.updated_budget, other.updated_budget)), default=None),
            min((item for item in (self.statistic_cost, other.statistic_cost) if item is not None), default=None),
            max(filter(None, (self.first_unproven_id, other.first_unproven_id)), default=None),
        )

    def _get_charged_selections(self) -> dict[str, PatientSelection]:
        """A cost without a selection is from an earlier release or from the log, and stays that of every patient."""
        return self.selections or ({EVERY_PATIENT_ID: PatientSelection()} if self.committed_cost else {})

    def _lacks_selection(self, import_ids: tuple[str, ...]) -> bool:
        counts_for_all = not self.selections or EVERY_PATIENT_ID in self.selections
        return not counts_for_all and not self.selections.keys() >= set(import_ids)

    def _merge_selections(self, other: "JobAccount") -> dict[str, PatientSelection]:
        if not (self.selections or other.selections):
            return {}
        first, second = self._get_charged_selections(), other._get_charged_selections()
        return first | {key: max(item, first.get(key, item)) for key, item in second.items()}


def merge_costs(first: Mapping[Split, float], second: Mapping[Split, float]) -> dict[Split, float]:
    return {split: max(first.get(split, 0.0), second.get(split, 0.0)) for split in (*first, *second)}
