"""The public side of the lifetime budget: what the jobs that may have read an import cost together.

These sums decide whether a site joins a job. No record affects them, nor which patients two imports have in common.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import Final, NamedTuple

from padsum.datasets.dataset import Dataset
from padsum.learning.job import JobSpec
from padsum.learning.privacy.accounts import JobAccount


class Scope(NamedTuple):
    """The patients among whom a job reads: those of one import with stable IDs, or else EVERY_PATIENT."""

    secret_id: str = ""
    revision: str = ""


EVERY_PATIENT: Final = Scope()


def can_select_patients(job: JobSpec) -> bool:
    """An opaque plug-in may read records from anywhere, so only padsum's own computations can leave a patient out."""
    return job.privacy.enabled and job.has_data and job.clips_patients


def get_import_scope(secret_id: str, revision: str) -> Scope:
    return Scope(secret_id, revision) if secret_id else EVERY_PATIENT


def get_job_scope(job: JobSpec, dataset: Dataset | None) -> Scope:
    if dataset is None or not can_select_patients(job):
        return EVERY_PATIENT
    return get_import_scope(dataset.patient_secret_id, dataset.revision)


class LifetimeCosts:
    """The committed costs of `accounts`."""

    def __init__(self, accounts: Iterable[JobAccount] = ()) -> None:
        self._common_cost = 0.0  # That of the jobs which count for every patient.
        self._secret_costs: defaultdict[str, float] = defaultdict(float)
        self._import_costs: defaultdict[Scope, float] = defaultdict(float)
        for account in accounts:
            self.add_cost(account.committed_cost, account.secret_id, account.list_revisions())

    def add_cost(self, cost: float, secret_id: str, revisions: Iterable[str]) -> None:
        if not secret_id:
            self._common_cost += cost
            return
        self._secret_costs[secret_id] += cost
        for revision in revisions:
            self._import_costs[Scope(secret_id, revision)] += cost

    def get_cost(self, scope: Scope) -> float:
        """Leave out only the jobs whose patients are all known, under the secret of `scope` and from other imports."""
        other_cost = sum(cost for secret_id, cost in self._secret_costs.items() if secret_id != scope.secret_id)
        return self._common_cost + other_cost + self._import_costs.get(scope, 0.0)
