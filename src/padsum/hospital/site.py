"""What a hospital's daemon does for its administrator: consent, the record of sent data, models and the status."""

import asyncio
import logging
import math
import threading
import time
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping, Set
from functools import partial
from typing import Literal

import msgspec
from msgspec.structs import replace

from padsum.clock import get_monotonic_time
from padsum.config.nodes import HospitalConfig
from padsum.errors import PadsumError
from padsum.hospital.consent import ConsentMonitor
from padsum.hospital.job_descriptions import describe_model, describe_offer, inherit_signature, read_approval_code
from padsum.hospital.model_store import ModelStore, read_digests, read_statistic
from padsum.hospital.monitoring import serve_monitoring
from padsum.hospital.sent_copies import RecordCopier, restore_records
from padsum.hospital.sent_recorder import SentRecorder
from padsum.hospital.status import STATUS_FILE_NAME, DaemonStatus, LinkStatus, SiteJob, read_stored_status
from padsum.learning.admission import JobRefusedError, JobVerifier, Trust
from padsum.learning.feature_statistic.record import StatisticRecord, StoredUpload
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel
from padsum.protocol.messages import Abstention, JobAccepted, JobOffer
from padsum.storage import encode_with_checksum, write_durably
from padsum.tasks import wait_for_event

# The status shows only stored versions, so fast rounds need not write the model each time.
MIN_STORE_INTERVAL_S = 10.0
MAX_STORE_INTERVAL_S = 60.0
# A status request reports the previous values if the key servers, the leader or the disk take longer.
LINK_TIMEOUT_S = 0.25
STORE_TIMEOUT_S = 2.0

# What a site sends, or with "model" what it stores.
Item = Literal["share", "update", "statistic", "model"]

logger = logging.getLogger(__name__)


class Site:
    def __init__(self, config: HospitalConfig) -> None:
        self.consent = ConsentMonitor(config)
        # Raises JobRefusedError unless the site's current limits, data sets and trainers permit a job.
        self.check_limits: Callable[[JobSpec], object] = lambda _: None
        # Takes a data set's name. `check_limits` applies the latest settings to it.
        self.has_dataset: Callable[[str], bool] = lambda _: True
        self.statistics = StatisticRecord(
            config.bundle_directory,
            self.consent.approves_statistic,
            partial(read_statistic, config.data_directory),
            self._permits_upload,
        )
        self._config = config
        stored = read_stored_status(config)
        restore_records(config)
        self.sent_copier = RecordCopier(config)
        self.sent = SentRecorder(config.data_directory, config.hospital_id, stored.sent_bytes)
        # By job ID. It is replaced as a whole, because the thread that stores it reads it too.
        self.jobs: Mapping[str, SiteJob] = {job.job_id: job for job in stored.jobs}
        self._stored_jobs = self.jobs
        self._ended_job_ids: Set[str] = frozenset()
        self._models = ModelStore(config.data_directory)
        # Of the model files, by job ID.
        self._stored_round_counts = {job.job_id: job.round_count for job in stored.jobs}
        self._stored_digests = read_digests(config.data_directory)
        self._stored_at = -math.inf
        self._trust: Trust
        self._verifiers: dict[str, JobVerifier] = {}
        self._unstored_models: dict[str, GlobalModel] = {}
        self._is_store_due = asyncio.Event()
        self._store_lock = threading.Lock()
        # The keys are fixed, because two threads use it.
        self._storage_problems = dict.fromkeys(("model", "status"), "")
        self._metrics_port: int | None = None
        self._links: tuple[LinkStatus, ...] = ()

    def set_trust(self, trust: Trust) -> None:
        """Each job must then be observed again."""
        self._trust, self._verifiers = trust, {}

    def get_abstention(self, job: GlobalModel | JobOffer | None) -> Abstention | None:
        if job is None:
            return self.consent.get_abstention()
        return self.consent.get_abstention(job.job_id, read_approval_code(job))

    def find_denial(self, item: Item, model: GlobalModel | None = None) -> str:
        """Return why the site must not send or store `item` of the job revision of `model` now, or an empty string.

        Ask before each write. A share needs no model. A pause stops only uploads, and the limits cover no ended job.
        """
        self.consent.reload_changed_files()
        abstention = self.get_abstention(model)
        if item == "share" or model is None:
            return abstention if abstention == "left" else ""
        if abstention and (item, abstention) != ("model", "paused"):
            return abstention
        if item == "statistic" and not self.consent.approves_statistic(model.statistic_key):
            return "the feature statistic is not approved"
        if item != "model" or (model.job_id in self.jobs and self.jobs[model.job_id].is_unfinished):
            try:
                self.check_limits(model.job)
            except JobRefusedError as error:
                return str(error)
        upload = self.statistics.get_upload(model.statistic_key) if item == "statistic" else None
        if upload is not None and not self._permits_upload(upload):
            return "the job, data set or cohort of the feature statistic is no longer permitted"
        return ""

    def get_stored_digest(self, job_id: str) -> bytes | None:
        """Return that of the job's latest model, no bytes if the site has none, or None if it takes none."""
        if self.consent.excludes_job(job_id):
            return None
        unstored = self._unstored_models.get(job_id)
        return self._stored_digests.get(job_id, b"") if unstored is None else unstored.digest

    def may_admit(self, job: SiteJob) -> bool:
        """Return whether `job` is signed, active and has the site's consent, which a pause does not end."""
        has_consent = self.consent.get_abstention(job.job_id, job.approval_code) in (None, "paused")
        return has_consent and job.signer_name is not None and job.status in ("running", "paused")

    def observe_offer(self, offer: JobOffer) -> bool:
        """Return whether the job has changed."""
        if (job := describe_offer(offer, self._trust)) is None:
            return False
        previous = self.jobs.get(job.job_id)
        return self._update_job(replace(job, round_count=previous.round_count) if previous else job)

    def observe_model(self, model: GlobalModel, acceptance: JobAccepted) -> bool:
        """Return whether more than the job's version has changed."""
        verifier = self._verifiers.setdefault(model.job_id, JobVerifier(self._trust))
        is_changed = self._update_job(describe_model(model, acceptance.status, verifier))
        if self.jobs[model.job_id].keeps_models and not self.find_denial("model", model):
            self._unstored_models[model.job_id] = model
        return is_changed

    def set_ended_jobs(self, job_ids: Set[str]) -> bool:
        """Take the jobs that can have no further round, and return whether one of them was unfinished.

        The leader sends no offer or version of a job without a model, so its end may be known only from its costs.
        """
        self._ended_job_ids = job_ids
        unfinished_jobs = [job for job in self.jobs.values() if job.job_id in job_ids and job.is_unfinished]
        for job in unfinished_jobs:
            self._update_job(job)
        return bool(unfinished_jobs)

    def retain_jobs(self, job_ids: Collection[str]) -> bool:
        """Drop all other jobs from the status, and return whether there were any. Their models stay.

        The leader stops serving an ended job to a site that none of its rounds has listed. The latest such job stays,
        or an earlier one would become the current job.
        """
        removed_ids, jobs = self.jobs.keys() - job_ids, sorted(self.jobs.values(), key=lambda job: job.number or 0)
        if len(removed_ids) < len(jobs) and jobs[-1].job_id in self._ended_job_ids:
            removed_ids.discard(jobs[-1].job_id)
        if not removed_ids:
            return False
        self.jobs = {job_id: job for job_id, job in self.jobs.items() if job_id not in removed_ids}
        self._verifiers = {job_id: item for job_id, item in self._verifiers.items() if job_id not in removed_ids}
        self._is_store_due.set()
        return True

    async def run(
        self,
        describe_daemon: Callable[[], DaemonStatus],
        read_links: Callable[[], Awaitable[tuple[LinkStatus, ...]]],
        read_standings: Callable[[float], Awaitable[None]],
    ) -> None:
        """Serve the status and store the models, until cancelled."""
        link_task: asyncio.Task[None] | None = None
        store_task: asyncio.Task[None] | None = None

        async def update_links() -> None:
            self._links = await read_links()

        async def store_files() -> None:
            self._stored_at = get_monotonic_time()
            problems = [await asyncio.to_thread(self._write_model, key) for key in self._iterate_storable_ids()]
            await asyncio.to_thread(self._write_status, describe_daemon(), problems)

        async def read_status() -> DaemonStatus:
            nonlocal link_task, store_task
            if link_task is None or link_task.done():
                link_task = asyncio.create_task(update_links())
            if (store_task is None or store_task.done()) and (
                self.jobs != self._stored_jobs or self._storage_problems.get("status")
            ):
                store_task = asyncio.create_task(store_files())
            await asyncio.gather(asyncio.wait([link_task], timeout=LINK_TIMEOUT_S), read_standings(LINK_TIMEOUT_S))
            if store_task is not None:
                await asyncio.wait([store_task], timeout=STORE_TIMEOUT_S)
            round_counts = {job_id: job.round_count for job_id, job in self._stored_jobs.items()}
            return self._complete_status(describe_daemon(), round_counts)

        async def flush_files() -> None:
            await store_files()
            if problem := self._storage_problems.get("status"):
                raise PadsumError(problem)

        try:
            async with serve_monitoring(
                self._config, self.consent.settings.metrics_port, read_status, flush_files
            ) as self._metrics_port:
                while True:
                    self._is_store_due.clear()
                    await store_files()
                    while not await wait_for_event(self._is_store_due, MIN_STORE_INTERVAL_S):
                        if self._unstored_models or get_monotonic_time() >= self._stored_at + MAX_STORE_INTERVAL_S:
                            break
        finally:
            self._metrics_port = None
            self._write_status(describe_daemon(), list(map(self._write_model, self._iterate_storable_ids())))

    def _permits_upload(self, upload: StoredUpload) -> bool:
        """A repeat of the statistic sends the values of an earlier job, so the decisions on that job apply too."""
        return (
            not self.consent.excludes_job(upload.job_id)
            and self.has_dataset(upload.dataset_name)
            and upload.release.site_count >= self.consent.settings.min_cohort_size
        )

    def _update_job(self, job: SiteJob) -> bool:
        roster_ids, signed_ids = self._trust[1].hospital_ids, job.settings.cohort_ids
        job = replace(job, cohort_size=len(roster_ids if signed_ids is None else signed_ids & roster_ids))
        if job.job_id in self._ended_job_ids and job.is_unfinished:
            job = replace(job, state="paused or stopped", is_paused=False)
        if (previous := self.jobs.get(job.job_id)) is not None:
            job = inherit_signature(job, previous)
        self.jobs = {**self.jobs, job.job_id: job}
        is_changed = previous is None or replace(previous, round_count=job.round_count) != job
        if is_changed or get_monotonic_time() >= self._stored_at + MIN_STORE_INTERVAL_S:
            self._is_store_due.set()
        return is_changed

    def _complete_status(self, status: DaemonStatus, round_counts: Mapping[str, int]) -> DaemonStatus:
        """`round_counts` has the stored version of each job, and the status shows no later one."""
        jobs = [replace(job, round_count=round_counts.get(job.job_id, 0)) for job in self.jobs.values()]
        jobs.sort(key=lambda job: job.number or 0)
        problems = [*status.problems, self.sent.problem, *self._storage_problems.values(), self.consent.problem]
        problems += (
            f"the models of job {job.settings.name!r} are not kept, because it has no valid signature"
            for job in jobs
            if not job.keeps_models
        )
        return replace(
            status,
            wall_time=time.time(),
            metrics_port=self._metrics_port,
            links=self._links,
            problems=tuple(filter(None, problems)),
            job=max(reversed(jobs), key=lambda job: job.is_unfinished, default=None),
            jobs=tuple(jobs),
            sent_bytes=self.sent.totals.sent_bytes,
            has_unreadable_decisions=bool(self.consent.problem),
        )

    def _iterate_storable_ids(self) -> Iterator[str]:
        """Yield each job whose unstored model may be written at that moment, and drop the others' models."""
        for job_id in list(self._unstored_models):
            if (model := self._unstored_models.get(job_id)) is not None and self.find_denial("model", model):
                self._unstored_models.pop(job_id, None)
            else:
                yield job_id

    def _write_model(self, job_id: str) -> str:
        """Return the problem, if any. This and `_write_status` run in a thread, except at shutdown."""
        with self._store_lock:
            if (model := self._unstored_models.pop(job_id, None)) is not None:
                try:
                    self._models.write_model(model)
                except OSError as error:
                    self._unstored_models.setdefault(job_id, model)
                    return f"cannot store the model: {error.strerror}"
                self._stored_round_counts[job_id] = model.progress.round_count
                self._stored_digests[job_id] = model.digest
            return ""

    def _write_status(self, status: DaemonStatus, model_problems: Collection[str]) -> None:
        with self._store_lock:
            self._set_storage_problem("model", max(model_problems, default=""))
            status = self._complete_status(status, self._stored_round_counts)
            try:
                content = encode_with_checksum(status, msgspec.json)
                write_durably(self._config.data_directory / STATUS_FILE_NAME, content)
            except OSError as error:
                self._set_storage_problem("status", f"cannot store the status: {error.strerror}")
            else:
                self._stored_jobs = {job.job_id: job for job in status.jobs}
                self._set_storage_problem("status", "")

    def _set_storage_problem(self, key: str, problem: str) -> None:
        if problem and problem != self._storage_problems.get(key):
            logger.error("%s", problem)
        self._storage_problems[key] = problem
