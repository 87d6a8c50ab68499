"""The rotating audit log that every role keeps."""

import contextlib
import fcntl
import hashlib
import logging
import os
import threading
import time
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from padsum.audit.writer_thread import WriterThread
from padsum.clock import get_monotonic_time
from padsum.events import AuditRecord, Event, EventsLost

MAX_FILE_BYTES = 32 * 2**20
MAX_FILE_COUNT = 64
# A new process continues a file below this size, so that a restart loop leaves few files.
MAX_CONTINUED_BYTES = 2**20
FILE_PATTERN = "events-*.jsonl"
# A caller, which is usually the event loop, waits this long for the write of its event.
WRITE_TIMEOUT_S = 5.0
MAX_BACKLOG_COUNT = 1024
LOSS_MARKER_FILE_NAME = "audit-incomplete"
MARKER_TIMEOUT_S = 1.0

logger = logging.getLogger(__name__)


class ChainedRecord(AuditRecord, frozen=True):
    """`previous_hash` is `hash_line` of the node's last whole line, in any file. Releases up to 0.4.0 wrote none."""

    previous_hash: bytes = b""


def hash_line(line: bytes) -> bytes:
    return hashlib.sha256(line.rstrip()).digest()


class AuditLog:
    """Appends hash-chained JSON lines to `events-NNNNNNNN.jsonl`, unbuffered so that they survive SIGKILL.

    A torn line can only be the last one of a file. The oldest files are deleted when the log would exceed the size of
    `max_file_count` full files; None keeps every file.

    `marker_path` exists while events are neither stored nor counted in the log, so that the next process can record
    their loss. It belongs outside `directory`, whose disk is the one that fails.
    """

    def __init__(
        self,
        directory: Path,
        max_file_bytes: int = MAX_FILE_BYTES,
        max_file_count: int | None = MAX_FILE_COUNT,
        marker_path: Path | None = None,
    ) -> None:
        self.directory = directory
        self._max_file_bytes = max_file_bytes
        self._max_file_count = max_file_count
        self._encoder = msgspec.json.Encoder()
        self._descriptor: int | None = None
        self._file_bytes = 0
        self._previous_hash: bytes | None = None
        self._failed_count = self._dropped_count = 0
        self._lock = threading.Lock()
        self._writer, self._marker_writer = WriterThread("audit-log"), WriterThread("audit-marker")
        self._marker_path = marker_path
        self._is_marked = self._has_earlier_loss = marker_path is not None and os.path.exists(marker_path)

    @property
    def lost_count(self) -> int:
        """The events that are lost, and that no stored EventsLost has counted yet."""
        return self._failed_count + self._dropped_count

    @property
    def is_incomplete(self) -> bool:
        """Whether the end of this process would leave events that the log neither holds nor counts."""
        return bool(self._writer.is_stalled or self.lost_count or self._has_earlier_loss)

    def record(self, event: Event) -> None:
        """Append `event`, from any thread. A full or hung disk costs the event, and never the daemon.

        This returns after the write, unless the disk has stalled: then up to MAX_BACKLOG_COUNT events wait in memory.
        """
        with self._lock:
            if (backlog_count := self._writer.count_backlog()) >= MAX_BACKLOG_COUNT:
                self._dropped_count += 1
                return
            record = ChainedRecord(time.time(), get_monotonic_time(), event)
            dropped_count, self._dropped_count = self._dropped_count, 0
            task = partial(self._store_record, record, dropped_count)
            if not self._writer.run_task(task, 0 if backlog_count else WRITE_TIMEOUT_S) and not backlog_count:
                message = "a write has hung for %g s, so audit events wait in memory and may be lost: directory=%s"
                logger.error(message, WRITE_TIMEOUT_S, self.directory)
            self._update_marker()

    def record_update(self, round_id: int, vector: Any) -> None:
        """Discard `vector`: an audit log holds no updates."""

    def close(self) -> None:
        """Wait for the backlog, but for at most WRITE_TIMEOUT_S."""
        with self._lock:
            self._writer.run_task(self._close_file, WRITE_TIMEOUT_S)
            if self.is_incomplete:
                logger.error("the audit log lacks its last events: directory=%s", self.directory)
            self._update_marker()

    def _update_marker(self) -> None:
        if self._marker_path is not None and (is_incomplete := self.is_incomplete) != self._is_marked:
            self._is_marked = is_incomplete
            timeout_s = 0 if self._marker_writer.count_backlog() else MARKER_TIMEOUT_S
            self._marker_writer.run_task(partial(_set_marker, self._marker_path, is_incomplete), timeout_s)

    def _store_record(self, record: ChainedRecord, dropped_count: int) -> None:
        self._failed_count += dropped_count
        try:
            if self._failed_count or self._has_earlier_loss:
                self._append_record(replace(record, event=EventsLost(self._failed_count)))
                self._failed_count, self._has_earlier_loss = 0, False
            self._append_record(record)
        except OSError as error:
            if not self._failed_count:
                logger.error("audit events are being lost: directory=%s: %s", self.directory, error)
            self._failed_count += 1

    def _close_file(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def _append_record(self, record: ChainedRecord) -> None:
        if self._previous_hash is None:
            self._previous_hash = _read_last_hash(self.directory)
        record = replace(record, previous_hash=self._previous_hash)
        line = self._encoder.encode(record) + b"\n"
        if self._descriptor is None or self._file_bytes >= self._max_file_bytes:
            if self._descriptor is not None:
                _sync_file(self._descriptor)
            self._close_file()
            self._descriptor = self._open_next_file()
            self._file_bytes = os.fstat(self._descriptor).st_size
        if os.write(self._descriptor, line) < len(line):
            os.ftruncate(self._descriptor, self._file_bytes)
            raise OSError("short write")
        self._file_bytes += len(line)
        self._previous_hash = hash_line(line)

    def _open_next_file(self) -> int:
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        paths = sorted(self.directory.glob(FILE_PATTERN))
        index = int(paths[-1].stem.removeprefix("events-")) + 1 if paths else 0
        if paths and (descriptor := self._continue_file(paths[-1])) is not None:
            return descriptor
        if self._max_file_count is not None:
            free_bytes = (self._max_file_count - 1) * self._max_file_bytes
            for path in reversed(paths):
                # A full file ends with a line that crosses the limit. Retention may delete files at any time.
                with contextlib.suppress(FileNotFoundError):
                    free_bytes -= min(path.stat().st_size, self._max_file_bytes)
                    if free_bytes < 0:
                        path.unlink()
        return _open_locked(self.directory / f"events-{index:08d}.jsonl", os.O_CREAT | os.O_EXCL)

    def _continue_file(self, path: Path) -> int | None:
        """Return a descriptor if the file is small, ends with a whole line, and has no other writer."""
        try:
            descriptor = _open_locked(path, 0)
        except OSError:
            return None
        size_bytes = os.fstat(descriptor).st_size
        is_small = size_bytes < min(MAX_CONTINUED_BYTES, self._max_file_bytes)
        if is_small and os.pread(descriptor, 1, max(size_bytes - 1, 0)) in (b"", b"\n"):
            return descriptor
        os.close(descriptor)
        return None


def _set_marker(path: Path, is_present: bool) -> None:
    with contextlib.suppress(OSError):
        if is_present:
            path.touch()
        else:
            path.unlink()


def open_audit_log(directory: Path, retention_days: float | None, data_directory: Path | None = None) -> AuditLog:
    """With `retention_days`, only its age ends a file's life, since key devices fill the size limit within weeks."""
    max_file_count = MAX_FILE_COUNT if retention_days is None else None
    marker_path = data_directory and data_directory / LOSS_MARKER_FILE_NAME
    return AuditLog(directory, max_file_count=max_file_count, marker_path=marker_path)


def estimate_growth_bytes(directory: Path, retention_days: float) -> float:
    """Return how much the record will still grow, at the rate of its last files. Return 0 in the first hour."""
    statuses = [path.stat() for path in sorted(directory.glob(FILE_PATTERN))]
    recent = statuses[-MAX_FILE_COUNT:]
    if not recent or (elapsed_s := recent[-1].st_mtime - recent[0].st_mtime) < 3600:
        return 0.0
    bytes_per_day = sum(status.st_size for status in recent[1:]) / elapsed_s * 86400
    return max(bytes_per_day * retention_days - sum(status.st_size for status in statuses), 0.0)


def _sync_file(descriptor: int) -> None:
    """Call this before a new file refers to the end of this one, or a power loss would break the chain."""
    with contextlib.suppress(OSError):
        os.fsync(descriptor)


def _read_last_hash(directory: Path) -> bytes:
    for path in sorted(directory.glob(FILE_PATTERN), reverse=True):
        with contextlib.suppress(FileNotFoundError, PermissionError), path.open("rb") as file:
            _sync_file(file.fileno())
            content = file.read()
            if (end := content.rfind(b"\n")) >= 0:
                return hash_line(content[content.rfind(b"\n", 0, end) + 1 : end])
    return hash_line(b"")


def _open_locked(path: Path, flags: int) -> int:
    descriptor = os.open(path, flags | os.O_RDWR | os.O_APPEND, 0o600)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        os.close(descriptor)
        raise
    return descriptor
