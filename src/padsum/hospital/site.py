"""What a hospital's daemon does for its administrator: consent, the record of sent data, models and the status."""

import asyncio
import hashlib
import logging
import threading
import time
from collections import deque
from collections.abc import Awaitable, Callable
from functools import lru_cache

import msgspec
from cryptography import x509
from msgspec.structs import replace

from padsum.config.nodes import HospitalConfig
from padsum.hospital.consent import ConsentMonitor, compute_approval_code
from padsum.hospital.model_store import list_model_paths, write_model
from padsum.hospital.monitoring import serve_monitoring
from padsum.hospital.sent_log import (
    FORMAT_VERSION,
    RecordKind,
    SentRecord,
    append_record,
    check_writable,
    read_totals,
    sync_records,
)
from padsum.hospital.status import STATUS_FILE_NAME, DaemonStatus, LinkStatus, SiteJob, read_stored_status
from padsum.learning.admission import JobRefusedError, JobVerifier, Trust
from padsum.learning.model import GlobalModel
from padsum.protocol.log import RoundSaved
from padsum.protocol.messages import Abstention, CoordinatorMessage, HospitalMessage, Publish, Welcome
from padsum.protocol.operators import get_common_name
from padsum.protocol.round_messages import Response, Upload
from padsum.scheduling.settings import MAX_ACTIVE_ROUND_COUNT
from padsum.storage import write_durably
from padsum.tasks import wait_for_event

# A crash loses only versions that the leader delivers again, so a running job's model is not written every round.
STORE_INTERVAL_S = 60.0
# A status request reports the previous stock if the key servers take longer.
LINK_TIMEOUT_S = 0.25

logger = logging.getLogger(__name__)


@lru_cache(maxsize=1)
def _parse_signer_name(certificate: bytes) -> str:
    return get_common_name(x509.load_der_x509_certificate(certificate))


class Site:
    def __init__(self, config: HospitalConfig) -> None:
        self.consent = ConsentMonitor(config.bundle_directory)
        self._config = config
        stored = read_stored_status(config)
        self._job = stored.job
        self._totals = read_totals(config.data_directory)
        self._totals.sent_bytes = max(self._totals.sent_bytes, stored.sent_bytes)
        self._uploaded_round_ids = deque([self._totals.update_round_id], maxlen=2 * MAX_ACTIVE_ROUND_COUNT)
        self._first_job_id = next(iter(list_model_paths(config.data_directory)), None)
        self._verifier: JobVerifier
        self._observed: tuple[GlobalModel, bool] | None = None
        self._unstored_models: dict[str, GlobalModel] = {}
        self._is_store_due = asyncio.Event()
        self._store_lock = threading.Lock()
        self._storage_problems: dict[str, str] = {}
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
        inherited_job_id = self._job.job_id if self._job is not None and self._job.is_inherited else None
        return self.consent.get_abstention(None if model is None else model.progress, inherited_job_id)

    def observe_model(self, model: GlobalModel, is_job_running: bool) -> None:
        """A site that has left keeps the version that it had."""
        if (model, is_job_running) == self._observed or self.get_abstention(None) == "left":
            return
        self._observed = model, is_job_running
        self._first_job_id = self._first_job_id or model.progress.job_id
        previous, job = self._job, self._describe_job(model, is_job_running)
        self._job = job
        # Only a job from before signatures is stored without one, so that a coordinator cannot fill the disk.
        if job.signer_name is not None or job.is_inherited:
            self._unstored_models[job.job_id] = model
        if previous is None or replace(previous, round_count=job.round_count) != job:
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
            self._set_storage_problem("record", f"cannot write the record of sent data, so none is sent: {error}")
            return False
        self._is_record_linked = True
        return True

    def check_record(self) -> None:
        """Raise OSError while the record cannot be written, so that no key or budget is spent on an unsent update."""
        if self._storage_problems.get("record"):
            check_writable(self._config.data_directory)

    def record_inclusion(self, coordinator_id: int, message: CoordinatorMessage) -> None:
        """Record the saved round that `message` lists this hospital in, if there is one."""
        round_id = message.included_round_id if isinstance(message, Welcome) else 0
        if isinstance(message, Publish) and isinstance(body := message.entry.body, RoundSaved):
            round_id = body.round_id if self._config.hospital_id in body.participant_ids else 0
        if round_id > self._totals.saved_round_id and round_id in self._uploaded_round_ids:
            self._append_record("saved", round_id, coordinator_id, b"")

    async def run(
        self, describe_daemon: Callable[[], DaemonStatus], read_links: Callable[[], Awaitable[tuple[LinkStatus, ...]]]
    ) -> None:
        """Serve the status and store the models, until cancelled."""
        link_task: asyncio.Task[None] | None = None

        def get_status() -> DaemonStatus:
            status = describe_daemon()
            return replace(
                status,
                wall_time=time.time(),
                metrics_port=self._metrics_port,
                links=self._links,
                problems=tuple(filter(None, (*status.problems, *self._storage_problems.values()))),
                job=self._job,
                sent_bytes=self._totals.sent_bytes,
            )

        async def update_links() -> None:
            self._links = await read_links()

        async def read_status() -> DaemonStatus:
            nonlocal link_task
            if link_task is None or link_task.done():
                link_task = asyncio.create_task(update_links())
            await asyncio.wait([link_task], timeout=LINK_TIMEOUT_S)
            return get_status()

        async def store_files() -> None:
            await asyncio.to_thread(self._write_files, get_status())

        try:
            async with serve_monitoring(
                self._config, self.consent.settings.metrics_port, read_status, store_files
            ) as self._metrics_port:
                while True:
                    self._is_store_due.clear()
                    await store_files()
                    await wait_for_event(self._is_store_due, STORE_INTERVAL_S)
        finally:
            self._metrics_port = None
            self._write_files(get_status())

    def _describe_job(self, model: GlobalModel, is_job_running: bool) -> SiteJob:
        progress, signed_job, signer_name = model.progress, model.progress.signed_job, None
        try:
            self._verifier.verify_model(model)
        except JobRefusedError:
            pass
        else:
            assert signed_job is not None and signed_job.signature is not None
            signer_name = _parse_signer_name(signed_job.signature.certificate)
        has_started_unsigned = signed_job is None or not signed_job.decode_statement().parameter_digest
        return SiteJob(
            progress.job_id,
            progress.revision,
            progress.job,
            signer_name,
            "" if signed_job is None else compute_approval_code(signed_job.content),
            "finished" if model.is_finished else "running" if is_job_running else "paused or stopped",
            progress.round_count,
            is_inherited=has_started_unsigned and progress.job_id == self._first_job_id,
        )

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
            self._set_storage_problem("record", f"cannot write the record of sent data, so none is sent: {error}")
            return False
        self._set_storage_problem("record", "")
        self._totals = totals
        if kind == "update":
            self._uploaded_round_ids.append(round_id)
        return True

    def _write_files(self, status: DaemonStatus) -> None:
        """Runs in a thread, except at shutdown."""
        with self._store_lock:
            try:
                for job_id in list(self._unstored_models):
                    model = self._unstored_models.pop(job_id)
                    try:
                        write_model(self._config.data_directory, model)
                    except OSError:
                        self._unstored_models.setdefault(job_id, model)
                        raise
                write_durably(self._config.data_directory / STATUS_FILE_NAME, msgspec.json.encode(status))
            except OSError as error:
                self._set_storage_problem("model", f"cannot store the model and the status: {error.strerror}")
            else:
                self._set_storage_problem("model", "")

    def _set_storage_problem(self, key: str, problem: str) -> None:
        if problem and problem != self._storage_problems.get(key):
            logger.error("%s", problem)
        self._storage_problems[key] = problem
