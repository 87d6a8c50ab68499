"""Connects the jobs of a hospital's state machine to the site's consent, data sets, budget and training workers."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import cast

from msgspec import structs

from padsum.config.nodes import HospitalConfig
from padsum.config.site import SiteSettings, get_dataset_directories
from padsum.errors import PadsumError
from padsum.events import Observer
from padsum.heap import prepare_heap
from padsum.hospital.consent import ConsentMonitor
from padsum.hospital.datasets import DatasetCatalog
from padsum.hospital.earlier_cohorts import record_earlier_cohorts
from padsum.hospital.environment import HospitalEnvironment
from padsum.hospital.job_descriptions import read_revision, read_settings, read_signed_job
from padsum.hospital.job_runner import JobRunner
from padsum.hospital.masked_sender import UNRECORDED_REASON
from padsum.hospital.restrictions import decode_restrictions, encode_restrictions
from padsum.hospital.site import Site
from padsum.hospital.training import TrainingExecutor
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel
from padsum.learning.privacy.readiness import round_duration
from padsum.protocol.costs import SiteCosts
from padsum.protocol.hospital.updates import Updates
from padsum.protocol.messages import Abstention, BudgetReport, JobAccepted, JobOffer
from padsum.protocol.model import Model
from padsum.protocol.roster import Roster
from padsum.storage import HUNG_WRITE_TEXT

LEDGER_STORE_INTERVAL_S = 1.0
LEDGER_REFRESH_INTERVAL_S = 2.0
# A call is short if it takes at most this long, or as long as `learning.min_training_s` makes every call.
SHORT_CALL_S = 2.0

logger = logging.getLogger(__name__)


class HospitalJobs:
    """Implements protocol.hospital.host.JobHost. `request_recheck` must lead to `Hospital.recheck_jobs`."""

    def __init__(
        self,
        config: HospitalConfig,
        observer: Observer,
        environment: HospitalEnvironment,
        site: Site | None,
        request_recheck: Callable[[], None],
    ) -> None:
        # Whether the write of the hospital's state hangs. Each response awaits it.
        self.has_hung_write: Callable[[], bool] = lambda: False
        self._config = config
        self._environment = environment
        self._site = site
        self._request_recheck = request_recheck
        self._authority_certificate = config.load_authority_certificate()
        self._learning = learning = environment.create_learning_site(config, environment.get_trainer)
        if site is not None:
            record_earlier_cohorts(config, learning.budget.ledger)
        self.former_hospital_ids = learning.settings.former_hospital_ids
        short_call_s = max(SHORT_CALL_S, round_duration(learning.settings.min_training_s or 0.0))
        self._executor = TrainingExecutor(SiteSettings().training_workers, short_call_s)
        self._runners: dict[str, JobRunner] = {}
        self._active_ids: frozenset[str] = frozenset()  # The jobs with a model that have not ended.
        self._job_costs: Mapping[str, SiteCosts] = {}
        self._update_ids = itertools.count(1)
        self._catalog: DatasetCatalog | None = None
        self._consent_revision: int | None = None
        if site is not None:
            learning.statistics = site.statistics
            site.check_limits = self._check_limits
            site.has_dataset = lambda name: name in learning.datasets
            learning.budget.record_event = observer.record
            directories = get_dataset_directories(config, site.consent.settings)
            self._catalog = DatasetCatalog(learning, directories, self._handle_change)

    async def run(self) -> None:
        if self._site is not None and self._catalog is not None:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._catalog.run())
                tasks.create_task(self._site.sent.run())
                tasks.create_task(self._site.sent_copier.run())
                tasks.create_task(self._store_ledger())
                tasks.create_task(self._refresh_ledger())
                tasks.create_task(_copy_restrictions(self._site.consent))

    def close(self) -> None:
        self._learning.close()
        for runner in self._runners.values():
            with contextlib.suppress(OSError):  # Feedback can be recomputed.
                runner.contributor.store_feedback()

    def load_model(self, data: bytes) -> Model:
        """A large model is loaded off the event loop, so this also hashes the first version's signed parameters."""
        if isinstance(model := self._environment.load_model(data), GlobalModel) and not model.round_count:
            _ = model.parameter_digest
        return model

    def create_updates(self, job_id: str) -> Updates:
        contributor = self._environment.create_contributor(self._learning)
        check_storage = (lambda: None) if self._site is None else self._site.sent.check_record
        self._runners[job_id] = JobRunner(contributor, self._executor, self._environment, check_storage)
        return Updates(contributor, self._config.max_staleness_s, self._update_ids)

    def get_abstention(self, job: Model | JobOffer | None) -> Abstention | None:
        return None if self._site is None else self._site.get_abstention(cast(GlobalModel | JobOffer | None, job))

    def find_refusal(self, job: Model | JobOffer) -> str:
        """A job whose costs are closed has ended. Its last model is for the sites that have taken part."""
        if self._site is None or self._job_costs.get(job.job_id, SiteCosts()).state != "open":
            return ""
        try:
            self._runners[job.job_id].contributor.check_statement(read_signed_job(cast(GlobalModel | JobOffer, job)))
        except PadsumError as error:
            return str(error)
        return ""

    def get_approved_revision(self, job: Model | JobOffer) -> int | None:
        """A leader reads it from cluster version 2 on."""
        trust = self._learning.trust
        if self._site is None or not self._site.consent.requires_approval or not trust or trust[1].cluster_version < 2:
            return None
        return read_revision(cast(GlobalModel | JobOffer, job))

    def get_import_id(self, job: Model | JobOffer) -> str:
        settings = None if self._site is None else read_settings(cast(GlobalModel | JobOffer, job))
        return "" if settings is None else self._learning.get_import_id(job.job_id, settings)

    def get_stored_digest(self, job_id: str) -> bytes | None:
        return None if self._site is None else self._site.get_stored_digest(job_id)

    def synchronize_costs(self, job_costs: Mapping[str, SiteCosts], offered_ids: Iterable[str] = ()) -> None:
        self._job_costs = job_costs
        self._learning.budget.synchronize_costs(job_costs, offered_ids)
        ended_ids = {job_id for job_id, costs in job_costs.items() if costs.state != "open"}
        if self._site is not None and self._site.set_ended_jobs(ended_ids):
            self._handle_change()
        self._request_recheck()

    def encode_restrictions(self) -> bytes:
        return b"" if self._site is None else encode_restrictions(self._site.consent.restrictions)

    def adopt_restrictions(self, content: bytes) -> None:
        if self._site is not None:
            self._site.consent.add_restrictions(decode_restrictions(content))
            self.reload_settings()

    def find_holder_problem(self) -> str:
        if self.has_hung_write():
            return HUNG_WRITE_TEXT
        return "" if self._site is None or self._site.sent.can_record else UNRECORDED_REASON

    def has_slow_disk(self) -> bool:
        return self.has_hung_write() or (self._site is not None and self._site.sent.is_slow)

    def build_budget_report(self) -> BudgetReport:
        revisions = {name: dataset.revision for name, dataset in self._learning.datasets.items()}
        return structs.replace(self._learning.budget.build_report(), dataset_revisions=revisions)

    def set_roster(self, roster: Roster) -> None:
        """It may revoke a job's signer, or change its cohort."""
        self._learning.set_trust(self._authority_certificate, roster)
        if self._site is not None:
            self._site.set_trust((self._authority_certificate, roster))
        self._handle_change()

    def reload_settings(self) -> None:
        """Apply the administrator's latest decisions and settings."""
        if self._site is not None:
            self._site.consent.reload_changed_files()
            self._apply_settings()

    def _apply_settings(self) -> None:
        if self._site is None or self._catalog is None:
            return
        if (consent := self._site.consent).revision != self._consent_revision:
            self._consent_revision, settings = consent.revision, consent.settings
            self._learning.trainers = settings.get_trainers(self._learning.settings.trainer)
            self._learning.min_cohort_size = settings.min_cohort_size
            self._executor.set_worker_count(settings.training_workers)
            self._catalog.set_directories(get_dataset_directories(self._config, settings))
            self._handle_change()

    def observe_offer(self, offer: JobOffer) -> None:
        if self._site is not None and self._site.observe_offer(offer):
            self._handle_change()
        if self._site is not None and (job := self._site.jobs.get(offer.job_id)) and job.signer_name is not None:
            self._learning.budget.bound_lost_job(job.job_id, job.settings)
        if offer.status == "stopped":
            self._set_active(offer.job_id, False)

    def observe_model(self, model: Model, acceptance: JobAccepted) -> None:
        prepare_heap(model.task.length)
        self._runners[model.job_id].contributor.logged_import_ids = acceptance.import_ids
        if self._site is not None and self._site.observe_model(cast(GlobalModel, model), acceptance):
            self._handle_change()
        self._set_active(model.job_id, acceptance.status != "stopped" and not model.is_finished)

    def remove_job(self, job_id: str) -> None:
        self._set_active(job_id, False)
        del self._runners[job_id]
        self.retain_jobs(self._site.jobs.keys() - {job_id} if self._site else ())

    def retain_jobs(self, job_ids: Collection[str]) -> None:
        """Drop all other jobs from the site's status, which may have them from before a restart."""
        if self._site is not None and self._site.retain_jobs(job_ids):
            self._handle_change()

    def record_release(self, plan_hash: bytes, participant_ids: Collection[int]) -> None:
        self._learning.statistics.record_release(plan_hash, participant_ids)

    def get_runner(self, job_id: str) -> JobRunner:
        return self._runners[job_id]

    def list_problems(self) -> list[str]:
        """Return those that only the site's administrator may see."""
        dataset_problems = [] if self._catalog is None else self._catalog.list_problems()
        return dataset_problems + [runner.contributor.local_problem for runner in self._runners.values()]

    def _check_limits(self, job: JobSpec) -> None:
        self._apply_settings()
        self._learning.check_settings(job)

    def _set_active(self, job_id: str, is_active: bool) -> None:
        if is_active != (job_id in self._active_ids):
            self._active_ids ^= {job_id}
            self._end_unused_calls()

    def _end_unused_calls(self) -> None:
        """A job that has ended, or that the site no longer permits, keeps neither a plug-in process nor a worker."""
        permitted_ids = self._active_ids
        if self._site is not None:
            permitted_ids &= {request.job_id for request in self._learning.budget.requests}
        self._learning.plugins.retain_jobs(permitted_ids, self._active_ids - permitted_ids)
        for job_id, runner in self._runners.items():
            if job_id not in permitted_ids:
                runner.release_worker()

    def _handle_change(self) -> None:
        """The jobs compete for the lifetime budget, so a change of one can admit another."""
        if (site := self._site) is not None:
            for job in site.jobs.values():
                if job.signer_name is not None:
                    is_closed = self._job_costs.get(job.job_id, SiteCosts()).state == "closed"
                    self._learning.budget.record_offer(job.job_id, job.revision, is_closed and job.status == "stopped")
                    self._learning.budget.record_update(job.job_id, job.revision, job.settings.privacy)
            self._learning.set_candidates(
                (job.number or 0, job.job_id, job.settings) for job in site.jobs.values() if site.may_admit(job)
            )
            self._end_unused_calls()
        self._request_recheck()

    async def _refresh_ledger(self) -> None:
        """A job of another federation on one of the data sets takes budget when it starts, and may release some."""
        budget, problems = self._learning.budget, dict[str, str]()
        while True:
            await asyncio.sleep(LEDGER_REFRESH_INTERVAL_S)
            for name in budget.ledger.list_covered_datasets():
                try:
                    if await asyncio.to_thread(budget.refresh_ledger, name):
                        self._handle_change()
                    problems.pop(name, None)
                except (PadsumError, OSError) as error:
                    if problems.get(name) != str(error):
                        logger.error("cannot read the other privacy ledgers of data set %s: %s", name, error)
                    problems[name] = str(error)

    async def _store_ledger(self) -> None:
        """Store restored costs and accepted revisions also while no update is computed. The status reads the file."""
        ledger = self._learning.budget.ledger
        while True:
            if ledger.has_unstored_changes:
                try:
                    await asyncio.to_thread(ledger.store_changes)
                except OSError as error:
                    logger.error("cannot store the privacy ledger: %s", error)
            await asyncio.sleep(LEDGER_STORE_INTERVAL_S)


async def _copy_restrictions(consent: ConsentMonitor) -> None:
    stored_revision, problem = None, ""
    while True:
        if (revision := consent.revision) != stored_revision:
            try:
                await asyncio.to_thread(consent.store_copies)
                stored_revision, problem = revision, ""
            except OSError as error:
                if problem != (problem := str(error)):
                    logger.error("cannot store a copy of the site's refusals: %s", problem)
        await asyncio.sleep(LEDGER_STORE_INTERVAL_S)
