"""What all jobs at one hospital share: its limits, data sets, trainers, trust and privacy budget."""

from collections.abc import Callable, Collection, Iterable, Mapping
from contextlib import suppress
from pathlib import Path

from cryptography import x509

from padsum.datasets.dataset import Dataset
from padsum.datasets.integrity import IntegrityCheck
from padsum.learning.admission import JobRefusedError, Trust, check_compatibility
from padsum.learning.cohorts import Membership
from padsum.learning.feature_statistic.record import StatisticRecord
from padsum.learning.job import JobSpec
from padsum.learning.plugins.change_record import get_change_record_path
from padsum.learning.plugins.hosting import PluginHost
from padsum.learning.privacy.accounting import calibrate_budget
from padsum.learning.privacy.budget import BudgetRequest, HospitalBudget
from padsum.learning.privacy.ledger import PrivacyLedger
from padsum.learning.privacy.lifetime import get_job_scope
from padsum.learning.privacy.patients import get_record_path
from padsum.learning.privacy.readiness import draw_margin
from padsum.learning.settings import LearningSettings
from padsum.learning.trainer import Plugin
from padsum.masking.policy import Policy
from padsum.protocol.roster import Roster
from padsum.storage import list_directory


def get_feedback_path(data_directory: Path, job_id: str) -> Path:
    return data_directory / f"feedback-{job_id}.msgpack"


class LearningSite:
    """Training threads read the attributes, so each is replaced as a whole.

    An object from `get_trainer` runs in this process, in place of the job's plug-in. With `data_directory=None` nothing
    is stored, which suits simulations only.
    """

    def __init__(
        self,
        settings: LearningSettings,
        policy: Policy,
        data_directory: Path | None,
        hospital_id: int,
        datasets: Mapping[str, Dataset],
        get_trainer: Callable[[JobSpec], Plugin | None] = lambda _: None,
        ledger: PrivacyLedger | None = None,
    ) -> None:
        self.settings = settings
        self.policy = policy
        self.data_directory = data_directory
        self.datasets = datasets
        self.unavailable_datasets: Collection[str] = ()  # The configured names that are not loaded.
        self.integrity_checks: Collection[IntegrityCheck] = ()  # For those of `datasets` that files hold.
        self.trainers: Collection[str] = (settings.trainer,)
        self.min_cohort_size = 0
        self.get_trainer = get_trainer
        self.trust: Trust | None = None
        self.simulated_hospital_count = policy.min_participants  # The size of every cohort, until `set_trust`.
        self.plugins = PluginHost(settings, hospital_id)
        self.budget = HospitalBudget(settings, data_directory, hospital_id, ledger, policy.collusion_threshold)
        self.statistics = StatisticRecord()  # A daemon replaces it with that of its bundle.
        # With a margin per job, many jobs would together measure the site's size finely.
        self.readiness_margin = draw_margin()

    def set_trust(self, authority_certificate: x509.Certificate, roster: Roster) -> None:
        """Accept only jobs signed by an operator of this authority. Only a simulation omits this call."""
        self.budget.membership = Membership(frozenset(roster.hospital_ids), roster.next_hospital_id)
        self.trust = authority_certificate, roster

    def count_cohort(self, job: JobSpec) -> int:
        if self.trust is None:
            return self.simulated_hospital_count
        return len(self.budget.membership.select_cohort(job.hospital_ids))

    def get_import_id(self, job_id: str, job: JobSpec) -> str:
        """Return the ID under which the log records the job's next upload."""
        dataset = self.datasets.get(job.dataset)
        return self.budget.get_selection_id(job_id) or ("" if dataset is None else dataset.revision)

    def check_settings(self, job: JobSpec) -> Dataset | None:
        """Return the job's data set. Raise JobRefusedError unless `job` fits this site's limits and resources."""
        dataset = self.datasets.get(job.dataset)
        if dataset is None and job.dataset in self.unavailable_datasets:
            raise JobRefusedError(f"job.dataset={job.dataset!r} is not loaded; this hospital's status has the cause")
        check_compatibility(job, self.settings.privacy, self.trainers, dataset, self.get_trainer(job))
        if (cohort_size := self.count_cohort(job)) < self.min_cohort_size:
            raise JobRefusedError(
                f"the job's cohort has {cohort_size} hospitals, below this hospital's "
                f"min_cohort_size={self.min_cohort_size}"
            )
        return dataset

    def verify_dataset(
        self,
        job: JobSpec,
        dataset: Dataset | None,
        array_names: Collection[str],
        delay_report: Callable[[], object] = lambda: None,
    ) -> None:
        """Raise JobRefusedError if a file of `dataset` is truncated, or one of `array_names` has changed."""
        for check in self.integrity_checks:
            if check.dataset is dataset and not check.verify_arrays(array_names, delay_report):
                raise JobRefusedError(f"job.dataset={job.dataset!r} is damaged; this hospital's status has the cause")

    def set_candidates(self, jobs: Iterable[tuple[int, str, JobSpec]]) -> None:
        """Take the number, ID and settings of each signed, active job to which the site consents."""
        requests = []
        for job_number, job_id, job in jobs:
            with suppress(JobRefusedError):
                scope = get_job_scope(job, self.check_settings(job))
                requests.append(BudgetRequest(job_number, job_id, calibrate_budget(job.privacy), scope))
        self.budget.requests = sorted(requests)

    def remove_closed_files(self) -> None:
        """Delete the patient records, the feedback and the change record of each job, once its closing is durable."""
        if (directory := self.data_directory) is None:
            return
        accounts, paths = self.budget.ledger.accounts, []
        for path in list_directory(directory, "*-*.msgpack"):
            job_id = path.stem.rpartition("-")[2]
            is_closed = job_id in accounts and accounts[job_id].state == "closed"
            path_functions = get_record_path, get_feedback_path, get_change_record_path
            if is_closed and any(path == get_path(directory, job_id) for get_path in path_functions):
                paths.append(path)
        if paths:
            self.budget.ledger.store_changes()
        for path in paths:
            path.unlink(missing_ok=True)

    def close(self) -> None:
        self.plugins.close()
        # The stored ledger overstates the cost, and so is safe as it is.
        with suppress(OSError):
            self.budget.ledger.flush()
