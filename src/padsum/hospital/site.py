"""What a hospital's daemon does for its administrator: consent, the record of sent data, models and the status."""

import asyncio
import hashlib
import logging
import math
import threading
import time
from collections import deque
from collections.abc import Awaitable, Callable, Mapping
from functools import lru_cache
from operator import attrgetter

import msgspec
from cryptography import x509
from msgspec.structs import replace

from padsum.clock import get_monotonic_time
from padsum.config.nodes import HospitalConfig
from padsum.errors import PadsumError
from padsum.hospital.consent import ConsentMonitor, compute_approval_code
from padsum.hospital.model_store import write_model
from padsum.hospital.monitoring import serve_monitoring
from padsum.hospital.sent_log import (
    FORMAT_VERSION,
    RecordKind,
    SentRecord,
    append_record,
    check_writable,
    read_last_records,
    read_totals,
    sync_records,
)
from padsum.hospital.status import STATUS_FILE_NAME, DaemonStatus, LinkStatus, SiteJob, read_stored_status
from padsum.learning.admission import JobRefusedError, JobVerifier, Trust
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel
from padsum.protocol.log import RoundSaved
from padsum.protocol.messages import Abstention, CoordinatorMessage, HospitalMessage, JobAccepted, Publish
from padsum.protocol.operators import get_common_name
from padsum.protocol.round_messages import Response, Upload
from padsum.scheduling.settings import MAX_ACTIVE_ROUND_COUNT
from padsum.storage import encode_with_checksum, write_durably
from padsum.system_errors import describe_error
from padsum.tasks import wait_for_event

# The status shows only stored versions, so fast rounds need not write the model each time.
MIN_STORE_INTERVAL_S = 10.0
MAX_STORE_INTERVAL_S = 60.0
# A status request reports the previous stock or version if the key servers or the disk take longer.
LINK_TIMEOUT_S = 0.25
STORE_TIMEOUT_S = 2.0

logger = logging.getLogger(__name__)


@lru_cache(maxsize=1)
def _parse_signer_name(certificate: bytes) -> str:
    return get_common_name(x509.load_der_x509_certificate(certificate))


class Site:
    def __init__(self, config: HospitalConfig) -> None:
        self.consent = ConsentMonitor(config.bundle_directory)
        self._config = config
        stored = read_stored_status(config)
        self._job = self._stored_job = stored.job
        # Of the model files, by job ID.
        self._stored_round_counts = {} if stored.job is None else {stored.job.job_id: stored.job.round_count}
        self._stored_at = -math.inf
        self._totals = read_totals(config.data_directory)
        self._totals.sent_bytes = max(self._totals.sent_bytes, stored.sent_bytes)
        round_ids = dict.fromkeys(record.totals.update_round_id for record in read_last_records(config.data_directory))
        self._uploaded_round_ids = deque(round_ids, maxlen=2 * MAX_ACTIVE_ROUND_COUNT)
        # The coordinator's ID by round ID, while a full disk delays the records of saved rounds.
        self._unrecorded_inclusions: dict[int, int] = {}
        self._verifier: JobVerifier
        self._observed: tuple[GlobalModel, JobAccepted, bool] | None = None
        self._unstored_models: dict[str, GlobalModel] = {}
        self._is_store_due = asyncio.Event()
        self._store_lock = threading.Lock()
        # The keys are fixed, because two threads use it.
        self._storage_problems = dict.fromkeys(("record", "model", "status"), "")
        self._is_record_linked = False
        self._metrics_port: int | None = None
        self._links: tuple[LinkStatus, ...] = ()

    @property
    def job_id(self) -> str:
        """The ID of the last job that this site has seen, also before a restart."""
        return "" if self._job is None else self._job.job_id

    def set_trust(self, trust: Trust) -> None:
        self._verifier, self._observed = JobVerifier(trust), None

    def get_abstention(self, model: GlobalModel | None) -> Abstention | None:
        return self.consent.get_abstention(None if model is None else model.progress)

    def observe_model(self, model: GlobalModel, acceptance: JobAccepted) -> None:
        """A site that has left stores no further version, but its decisions must still name the current job."""
        has_left = self.get_abstention(None) == "left"
        if (model, acceptance, has_left) == self._observed:
            return
        self._observed = model, acceptance, has_left
        previous, job = self._job, self._describe_job(model, acceptance)
        self._job = job
        if job.keeps_models and not has_left:
            self._unstored_models[job.job_id] = model
        is_changed = previous is None or replace(previous, round_count=job.round_count) != job
        if is_changed or get_monotonic_time() >= self._stored_at + MIN_STORE_INTERVAL_S:
            self._is_store_due.set()

    def record_message(self, coordinator_id: int, message: HospitalMessage, frame: bytes) -> bool:
        """Return whether `frame` may be sent. Masked data may not, unless its record has been written."""
        if not isinstance(message, Upload | Response):
            self._totals.sent_bytes += len(frame)
            return True
        kind: RecordKind = "share"
        if isinstance(message, Upload):
            kind = "resent update" if message.round_id in self._uploaded_round_ids else "update"
        return self._append_record(kind, message.round_id, coordinator_id, frame)

    async def sync_record(self) -> bool:
        """Return whether the record so far is durable. Masked data may leave only then."""
        try:
            await asyncio.to_thread(sync_records, self._config.data_directory, not self._is_record_linked)
        except OSError as error:
            self._set_storage_problem(
                "record", f"cannot write the record of sent data, so none is sent: {describe_error(error)}"
            )
            return False
        self._is_record_linked = True
        return True

    def check_record(self) -> None:
        """Raise OSError while the record cannot be written, so that no key or budget is spent on an unsent update."""
        if self._storage_problems.get("record"):
            check_writable(self._config.data_directory)

    def record_inclusion(self, coordinator_id: int, message: CoordinatorMessage) -> None:
        """Record the saved rounds that `message` lists this hospital in."""
        round_ids: tuple[int, ...] = ()
        if isinstance(message, JobAccepted):
            round_ids = message.included_round_ids
        elif isinstance(message, Publish) and isinstance(body := message.entry.body, RoundSaved):
            round_ids = (body.round_id,) if self._config.hospital_id in body.participant_ids else ()
        for round_id in round_ids:
            if round_id > self._totals.saved_round_id and round_id in self._uploaded_round_ids:
                self._unrecorded_inclusions.setdefault(round_id, coordinator_id)
        for round_id in sorted(self._unrecorded_inclusions):
            if not self._append_record("saved", round_id, self._unrecorded_inclusions[round_id], b""):
                return
            del self._unrecorded_inclusions[round_id]

    async def run(
        self, describe_daemon: Callable[[], DaemonStatus], read_links: Callable[[], Awaitable[tuple[LinkStatus, ...]]]
    ) -> None:
        """Serve the status and store the models, until cancelled."""
        link_task: asyncio.Task[None] | None = None
        store_task: asyncio.Task[None] | None = None

        async def update_links() -> None:
            self._links = await read_links()

        async def store_files() -> None:
            self._stored_at = get_monotonic_time()
            await asyncio.to_thread(self._write_files, describe_daemon())

        async def read_status() -> DaemonStatus:
            nonlocal link_task, store_task
            if link_task is None or link_task.done():
                link_task = asyncio.create_task(update_links())
            if (store_task is None or store_task.done()) and (
                self._job != self._stored_job or self._storage_problems.get("status")
            ):
                store_task = asyncio.create_task(store_files())
            await asyncio.wait([link_task], timeout=LINK_TIMEOUT_S)
            if store_task is not None:
                await asyncio.wait([store_task], timeout=STORE_TIMEOUT_S)
            stored = self._stored_job
            round_counts = {} if stored is None else {stored.job_id: stored.round_count}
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
            self._write_files(describe_daemon())

    def _complete_status(self, status: DaemonStatus, round_counts: Mapping[str, int]) -> DaemonStatus:
        """`round_counts` has the stored version of each job, and the status shows no later one."""
        job, problems = self._job, [*status.problems, *self._storage_problems.values(), self.consent.problem]
        if job is not None and not job.keeps_models:
            problems.append("the job's models are not kept, because it has no valid signature")
        return replace(
            status,
            wall_time=time.time(),
            metrics_port=self._metrics_port,
            links=self._links,
            problems=tuple(filter(None, problems)),
            job=job and replace(job, round_count=round_counts.get(job.job_id, 0)),
            sent_bytes=self._totals.sent_bytes,
            has_unreadable_decisions=bool(self.consent.problem),
        )

    def _describe_job(self, model: GlobalModel, acceptance: JobAccepted) -> SiteJob:
        progress, signed_job, signer_name = model.progress, model.progress.signed_job, None
        try:
            self._verifier.verify_model(model)
        except JobRefusedError:
            pass
        else:
            assert signed_job is not None and signed_job.signature is not None
            signer_name = _parse_signer_name(signed_job.signature.certificate)
        job = SiteJob(
            progress.job_id,
            progress.revision,
            _spell_out_infinities(progress.job),
            signer_name,
            "" if signed_job is None else compute_approval_code(signed_job.content),
            "finished" if model.is_finished else "running" if acceptance.status == "running" else "paused or stopped",
            progress.round_count,
            is_paused=acceptance.status == "paused",
            statistic_key=progress.statistic_key if signer_name and model.is_release() else "",
        )
        # A job is kept only with a signature, so that a coordinator cannot fill the disk. The exception is one
        # whose signer's key was revoked after this site had verified the same settings.
        previous, get_statement = self._job, attrgetter("job_id", "approval_code", "settings")
        if signer_name is None and previous is not None and get_statement(previous) == get_statement(job):
            return replace(job, has_former_signature=previous.has_former_signature or previous.signer_name is not None)
        return job

    def _append_record(self, kind: RecordKind, round_id: int, coordinator_id: int, frame: bytes) -> bool:
        totals = replace(self._totals, sent_bytes=self._totals.sent_bytes + len(frame))
        totals.update_bytes += len(frame) * (kind != "share")
        if kind == "update":
            totals.update_count, totals.update_round_id = totals.update_count + 1, round_id
        elif kind == "saved":
            totals.saved_count, totals.saved_round_id = totals.saved_count + 1, round_id
        job_id, revision = ("", 0) if self._job is None else (self._job.job_id, self._job.revision)
        digest, now = hashlib.sha256(frame).hexdigest() if frame else "", round(time.time(), 3)
        record = SentRecord(
            FORMAT_VERSION, now, kind, round_id, job_id, revision, coordinator_id, len(frame), digest, totals
        )
        try:
            append_record(self._config.data_directory, record)
        except OSError as error:
            self._set_storage_problem(
                "record", f"cannot write the record of sent data, so none is sent: {describe_error(error)}"
            )
            return False
        self._set_storage_problem("record", "")
        self._totals = totals
        if kind == "update":
            self._uploaded_round_ids.append(round_id)
        return True

    def _write_files(self, status: DaemonStatus) -> None:
        """Runs in a thread, except at shutdown."""
        with self._store_lock:
            problem = ""
            for job_id in list(self._unstored_models):
                model = self._unstored_models.pop(job_id)
                try:
                    write_model(self._config.data_directory, model)
                except OSError as error:
                    self._unstored_models.setdefault(job_id, model)
                    problem = f"cannot store the model: {error.strerror}"
                else:
                    self._stored_round_counts[job_id] = model.progress.round_count
            self._set_storage_problem("model", problem)
            status = self._complete_status(status, self._stored_round_counts)
            try:
                content = encode_with_checksum(status, msgspec.json)
                write_durably(self._config.data_directory / STATUS_FILE_NAME, content)
            except OSError as error:
                self._set_storage_problem("status", f"cannot store the status: {error.strerror}")
            else:
                self._stored_job = status.job
                self._set_storage_problem("status", "")

    def _set_storage_problem(self, key: str, problem: str) -> None:
        if problem and problem != self._storage_problems.get(key):
            logger.error("%s", problem)
        self._storage_problems[key] = problem


def _spell_out_infinities(job: JobSpec) -> JobSpec:
    """JSON has no infinity or NaN, and the null that would replace one is no valid trainer option."""
    options = {
        name: str(value) if isinstance(value, float) and not math.isfinite(value) else value
        for name, value in job.trainer_options.items()
    }
    return replace(job, trainer_options=options)
