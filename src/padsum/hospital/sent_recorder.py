"""Records each masked update and share before it leaves a running hospital, and the rounds that were saved with it."""

import asyncio
import contextlib
import hashlib
import logging
import math
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from padsum.clock import get_monotonic_time
from padsum.hospital.sent_log import (
    FORMAT_VERSION,
    RecordKind,
    SentRecord,
    SentTotals,
    append_record,
    check_writable,
    read_last_records,
    sync_records,
    sync_timestamp,
)
from padsum.protocol.log import RoundSaved
from padsum.protocol.messages import (
    MAX_JOB_COUNT,
    CoordinatorMessage,
    HospitalMessage,
    JobAccepted,
    LogHead,
    Publish,
    SessionAccepted,
)
from padsum.protocol.round_messages import Response, Upload
from padsum.scheduling.settings import MAX_ACTIVE_ROUND_COUNT
from padsum.storage import HUNG_WRITE_S
from padsum.system_errors import describe_error

# Other jobs' records may lie between an upload and its outcome.
_RECENT_RECORD_COUNT = 2 * MAX_ACTIVE_ROUND_COUNT * MAX_JOB_COUNT
# A disk whose fsync has taken this long counts as failed, until that returns.
SYNC_TIMEOUT_S = HUNG_WRITE_S
# A slower fsync can outlast the leader's wait for a response.
SLOW_SYNC_S = 1.0
PROBE_INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


class _RoundOrigin(NamedTuple):
    """`revision` is 0 for a share, which needs no knowledge of the job, and if the upload's record is lost."""

    job_id: str
    revision: int
    coordinator_id: int


class SentRecorder:
    def __init__(self, data_directory: Path, hospital_id: int, min_sent_bytes: int = 0) -> None:
        self.problem = ""
        self._data_directory = data_directory
        self._hospital_id = hospital_id
        records = read_last_records(data_directory, _RECENT_RECORD_COUNT)
        self.totals = records[-1].totals if records else SentTotals()
        self.totals.sent_bytes = max(self.totals.sent_bytes, min_sent_bytes)
        # By round ID: the uploads without a record of a saved round, and those for which a full disk delays one.
        self._uploads: dict[int, _RoundOrigin] = {}
        self._unrecorded_inclusions: dict[int, _RoundOrigin] = {}
        # A saved round between these two has an upload whose record is lost, as with an old bundle.
        self._last_stored_id = max((record.round_id for record in records), default=0)
        self._first_upload_id = math.inf
        self._restored_ids: set[int] = set()
        # A leader that has masked data of a higher round shows that records are lost, also of shares.
        self._max_round_id = self._last_stored_id
        self._has_lost_records = False
        self._has_gap_record = bool(records) and records[-1].kind == "gap"
        self._appended_count = self._synced_count = 0
        self._sync_lock = asyncio.Lock()
        self._sync_started_at = math.inf
        # From a failed write until a probe succeeds.
        self._has_failed = False
        # Whether the last fsync, of a record or a probe, took more than SLOW_SYNC_S.
        self._was_slow = False
        self._needs_probe = asyncio.Event()
        for record in records:
            self._track_upload(record)

    @property
    def can_record(self) -> bool:
        return not self._has_failed and get_monotonic_time() < self._sync_started_at + SYNC_TIMEOUT_S

    @property
    def is_slow(self) -> bool:
        return self._was_slow or get_monotonic_time() > self._sync_started_at + SLOW_SYNC_S

    def observe_write(self, duration_s: float) -> None:
        """Another file's write has taken `duration_s`. A site whose updates are never ready in time syncs no record."""
        if duration_s > SLOW_SYNC_S:
            self._needs_probe.set()

    async def run(self) -> None:
        """Probe the disk while it fails or is slow, since the site may then be in no plan. Run until cancelled."""
        while await self._needs_probe.wait():
            await asyncio.sleep(PROBE_INTERVAL_S)
            has_failed, started_at = self._has_failed, get_monotonic_time()
            with contextlib.suppress(OSError):
                await asyncio.to_thread(check_writable if has_failed else sync_timestamp, self._data_directory)
                self._has_failed &= not has_failed
                self._record_sync(started_at)

    def record_message(
        self, coordinator_id: int, message: HospitalMessage, frame: bytes, job_id: str = "", revision: int = 0
    ) -> bool:
        """Return whether `frame` may be sent. Masked data may not, unless its record has been written."""
        if not isinstance(message, Upload | Response):
            self.totals.sent_bytes += len(frame)
            return True
        kind: RecordKind = "share"
        if isinstance(message, Upload):
            kind = "resent update" if message.round_id in self._uploads else "update"
        return self._append_record(kind, message.round_id, _RoundOrigin(job_id, revision, coordinator_id), frame)

    async def sync_record(self) -> bool:
        """Return whether the record so far is durable. All calls that arrive during one fsync share the next."""
        required_count = self._appended_count
        async with self._sync_lock:
            if self._synced_count < required_count:
                appended_count, self._sync_started_at = self._appended_count, get_monotonic_time()
                try:
                    await asyncio.to_thread(sync_records, self._data_directory, not self._synced_count)
                    self._record_sync(self._sync_started_at)
                except OSError as error:
                    self._report_error(error)
                    return False
                finally:
                    self._sync_started_at = math.inf
                self._synced_count = appended_count
        return True

    def check_record(self) -> None:
        """Raise OSError while the record cannot be written, so that no key or budget is spent on an unsent update."""
        if self.problem:
            check_writable(self._data_directory)

    def record_inclusion(self, coordinator_id: int, message: CoordinatorMessage) -> None:
        """Record the saved rounds that `message` lists this hospital in, and a gap if it shows lost records."""
        ids_by_job: Mapping[str, Sequence[int]] = {}
        if isinstance(message, SessionAccepted):
            ids_by_job = message.included_round_ids
            self._has_lost_records |= message.sent_round_id > self._max_round_id
        elif isinstance(message, JobAccepted):
            ids_by_job = {message.job_id: message.included_round_ids}
        elif isinstance(message, Publish | LogHead) and isinstance(body := message.entry.body, RoundSaved):
            ids_by_job = {body.job_id: (body.round_id,)} if self._hospital_id in body.participant_ids else {}
        for job_id, round_ids in ids_by_job.items():
            for round_id in round_ids:
                if origin := self._uploads.get(round_id):
                    self._unrecorded_inclusions.setdefault(round_id, origin._replace(coordinator_id=coordinator_id))
                elif self._last_stored_id < round_id < self._first_upload_id and round_id not in self._restored_ids:
                    self._restored_ids.add(round_id)
                    self._unrecorded_inclusions[round_id] = _RoundOrigin(job_id, 0, coordinator_id)
        if (self._restored_ids or self._has_lost_records) and not self._has_gap_record:
            self._has_gap_record = self._append_record("gap", 0, _RoundOrigin("", 0, 0), b"")
            if not self._has_gap_record:
                return
        for round_id in sorted(self._unrecorded_inclusions):
            if not self._append_record("saved", round_id, self._unrecorded_inclusions[round_id], b""):
                return
            del self._unrecorded_inclusions[round_id]

    def _append_record(self, kind: RecordKind, round_id: int, origin: _RoundOrigin, frame: bytes) -> bool:
        totals = replace(self.totals, sent_bytes=self.totals.sent_bytes + len(frame))
        totals.update_bytes += len(frame) * (kind != "share")
        if kind == "update":
            totals.update_count, totals.update_round_id = totals.update_count + 1, round_id
            self._first_upload_id = min(self._first_upload_id, round_id)
        elif kind == "saved":
            totals.update_count += round_id in self._restored_ids
            totals.saved_count, totals.saved_round_id = totals.saved_count + 1, max(round_id, totals.saved_round_id)
        digest, now = hashlib.sha256(frame).hexdigest() if frame else "", round(time.time(), 3)
        record = SentRecord(FORMAT_VERSION, now, kind, round_id, *origin, len(frame), digest, totals)
        try:
            append_record(self._data_directory, record)
        except OSError as error:
            self._report_error(error)
            return False
        self.problem, self.totals, self._appended_count = "", totals, self._appended_count + 1
        self._max_round_id = max(self._max_round_id, round_id)
        self._track_upload(record)
        return True

    def _track_upload(self, record: SentRecord) -> None:
        if record.kind == "saved":
            self._uploads.pop(record.round_id, None)
        elif record.kind == "update":
            self._uploads[record.round_id] = _RoundOrigin(record.job_id, record.revision, record.coordinator_id)
            if len(self._uploads) > _RECENT_RECORD_COUNT:
                del self._uploads[next(iter(self._uploads))]

    def _record_sync(self, started_at: float) -> None:
        self._was_slow = get_monotonic_time() - started_at > SLOW_SYNC_S
        if self._was_slow or self._has_failed:
            self._needs_probe.set()
        else:
            self._needs_probe.clear()

    def _report_error(self, error: OSError) -> None:
        problem = f"cannot write the record of sent data, so none is sent: {describe_error(error)}"
        if problem != self.problem:
            logger.error("%s", problem)
        self.problem, self._has_failed = problem, True
        self._needs_probe.set()
