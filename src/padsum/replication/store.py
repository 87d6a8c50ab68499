"""One replica's copy of the log and its blobs. Disk access runs in threads, never on the event loop."""

import asyncio
import contextlib
import errno
import hashlib
import logging
import math
import operator
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, Generic, Self, TypeVar

import msgspec

from padsum.clock import get_monotonic_time
from padsum.events import BlobWritten, Observer
from padsum.legacy.log_state import UNNAMED_JOB_ID
from padsum.replication.blobs import STAGING_LIFETIME_S, BlobFiles, RecentBlobs, RecentSizes, StagedBlob, has_digest
from padsum.replication.disk import LOCAL_DISK, Disk
from padsum.replication.errors import DamagedLogError, DiskReadError, DiskWriteError, ReplicationError
from padsum.replication.records import Ballot, EntryT, LogFormat, LogPosition, LogRecord, LogSnapshot, StateT
from padsum.replication.segments import (
    FORMAT_VERSION,
    SegmentFiles,
    Versioned,
    encode_frame,
    has_intact_frame,
    read_frames,
)
from padsum.replication.threads import submit_call
from padsum.storage import (
    FileReadError,
    FileWriter,
    list_directory,
    path_exists,
    read_if_exists,
    remove_temporary_files,
)
from padsum.system_errors import describe_error
from padsum.tasks import ConditionNotifier

REPLICA_DIRECTORY_NAME = "replica"
COMMIT_FILE_NAME = "commit"
REPLACED_DIRECTORY_NAME = "replaced"
READ_BATCH_COUNT = 128
MAX_FOREIGN_MARKER_COUNT = 8
# Blobs are refused below this much free space. The rest lets etcd allocate a 64 MB log file and a prune be committed.
RESERVED_BYTES = 96 * 2**20
# The reserve is at least this many of the largest recent blob. One write may take the free space below it, and the
# aggregate and checkpoint of a peer's prune must then still fit.
RESERVED_BLOB_COUNT = 3
# A write counts as failed after this long, plus the time for its blob at the minimum rate.
WRITE_TIMEOUT_S = 20.0
MIN_WRITE_BYTES_PER_S = 1e6
# The same for a read, with the largest recent blob. One that hangs while it holds `lock` lets no write start.
READ_TIMEOUT_S = 45.0
# A failed write of blobs raises the reserve by their size, until no blob has been refused for this long.
REFUSAL_TIMEOUT_S = 15.0
# A probe can succeed while the log's own files fail. Each such failure doubles the delay of the next probe, up to this.
MAX_PROBE_DELAY_S = 30.0

Result = TypeVar("Result")
logger = logging.getLogger(__name__)


class Progress(Versioned, frozen=True):
    """The highest generation that this replica has promised, and how far it has pruned the log of `checkpoint`.

    By series, the blobs before `released_indexes` are released, and those before `deleted_indexes` are deleted.
    A series that the latter lacks starts after `scanned_index`. `checkpoint` is the highest released index.
    Release 0.5.0 has copied the entries in `range(*deferred_range)`, and not yet their blobs.
    """

    promised_generation: int = 0
    checkpoint: LogPosition = LogPosition()
    released_indexes: dict[str, int] = msgspec.field(default_factory=dict)
    deleted_indexes: dict[str, int] = msgspec.field(default_factory=dict)
    scanned_index: int = 0
    deferred_range: tuple[int, int] = (0, 0)


class CommitMarker(Versioned, frozen=True):
    """A committed entry. The hash ties it to one log, so a marker from another log has no effect.

    The file keeps a few of those after its own, because their log may have been moved away and come back.
    """

    position: LogPosition


class ReplicaStore(Generic[EntryT, StateT]):
    """`snapshots` follow the last committed entry and each later one. Those later ones may be replaced.

    A caller of `append_records`, `truncate_log` or `run_write` holds `lock`.
    """

    def __init__(
        self,
        directory: Path,
        log_format: LogFormat[EntryT, StateT],
        observer: Observer | None = None,
        disk: Disk = LOCAL_DISK,
    ) -> None:
        self.directory, self.log_format, self._disk = directory, log_format, disk
        self.segments = SegmentFiles(directory / "log", log_format, disk)
        self.blobs = BlobFiles(directory, log_format.is_transient, disk)
        self.lock = asyncio.Lock()
        self.changed = ConditionNotifier()
        self.snapshots = [LogSnapshot(log_format.initial_state)]
        self.progress = Progress(FORMAT_VERSION)
        self._saved_commit = LogPosition()
        self._foreign_commits: list[LogPosition] = []
        self.released_indexes: dict[str, int] = {}
        # The blobs up to this checkpoint may use the reserve, because it lets this replica follow a peer's prune.
        self.awaited_checkpoint_index = 0
        self._refused_bytes, self._refused_at = 0, 0.0
        # What `open` has found after the last readable entry, and the next write removes from the segments.
        self._unreadable_data = b""
        # Those bytes have intact frames, and the log has not changed since.
        self.has_cut_entries = False
        self._write_error: str | None = None
        # More space would not clear `_write_error`.
        self.is_failing = False
        self._probe_delay_s, self._probe_due_at = 0.0, -math.inf
        # By the function that a thread runs.
        self._read_start_times: dict[object, float] = {}
        self._write_deadlines: dict[object, float] = {}
        self.free_bytes = RESERVED_BYTES
        # What a reader has found damaged and the scrubber has not yet repaired.
        self.damaged_segments: set[int] = set()
        self.damaged_blobs: dict[bytes, EntryT] = {}
        # The entries of `damaged_blobs` whose loss an operator has accepted. A peer may still repair their blobs.
        self.discarded_hashes: set[bytes] = set()
        # The state in a segment's header differs from the result of the previous segment.
        self.has_wrong_header = False
        # The files whose last read has failed, until the scrubber reads or replaces them. Their content is unknown.
        self.unreadable_files: dict[Path, str] = {}
        # By index, the hashes at which the scrubber has found that damaged segments must end.
        self.segment_end_hashes: dict[int, bytes] = {}
        # Only the stored ones raise the reserve: a staged blob may never get its entry.
        self.recent_blob_sizes, self._stored_blob_sizes = RecentSizes(), RecentSizes()
        self.recent_blobs = RecentBlobs()
        self._observer = observer
        self._staged_blobs: dict[bytes, StagedBlob] = {}
        # Held while the files in the staging directory change. It leaves the other threads to the log.
        self._staging_lock = asyncio.Lock()
        self._staged_count, self._has_staged_files = 0, True
        # The uncommitted records and the latest committed ones, by index.
        self._records: dict[int, LogRecord[EntryT]] = {}
        # Writes have their own threads, so that neither a computation nor a hung read can delay a commit.
        self._write_executor: ThreadPoolExecutor | None = ThreadPoolExecutor(4, "replica-write")
        self._read_executor: ThreadPoolExecutor | None = ThreadPoolExecutor(4, "replica-read")

    @property
    def state(self) -> StateT:
        return self.snapshots[0].state

    @property
    def head_state(self) -> StateT:
        return self.snapshots[-1].state

    @property
    def last_ballot(self) -> Ballot:
        return record.ballot if (record := self._records.get(self.head_state.index)) else Ballot()

    @property
    def saved_commit_index(self) -> int:
        """`open` would find this entry committed, from a later record or the commit marker."""
        last = self._records.get(self.head_state.index)
        is_marked = self._saved_commit == self.snapshots[0].position
        return self.state.index if last is None or is_marked else min(last.commit_index, self.state.index)

    @property
    def is_commit_saved(self) -> bool:
        return self.saved_commit_index == self.state.index

    @property
    def damaged_range(self) -> tuple[int, int]:
        """The first and last index of the last damaged segment, or zeros."""
        last_index = self.head_state.index
        first_index = max((index for index in self.damaged_segments if index <= last_index), default=0)
        return first_index, first_index and min(first_index + self.segments.entry_count - 1, last_index)

    @property
    def damaged_file_count(self) -> int:
        """A replica that catches up, or whose disk is full, lacks the transient blobs that its peers have deleted."""
        return len(self.damaged_segments) + sum(
            not (self.log_format.is_transient(entry) or entry.entry_hash in self.discarded_hashes)
            for entry in self.damaged_blobs.values()
        )

    @property
    def deferred_indexes(self) -> range:
        """The entries whose blobs may be absent, although nothing is damaged."""
        return range(*self.progress.deferred_range)

    @property
    def is_stalled(self) -> bool:
        return self._describe_stall() is not None

    @property
    def pending_read_s(self) -> float:
        """The age of the oldest read in progress, or 0."""
        now = get_monotonic_time()
        return now - min(self._read_start_times.values(), default=now)

    @property
    def read_error(self) -> str | None:
        """Why a file cannot be read. Unlike `write_error`, this does not keep the replica from storing entries."""
        return next(iter(self.unreadable_files.values()), None)

    @property
    def write_error(self) -> str | None:
        return self._describe_stall() or self._write_error

    @property
    def has_space(self) -> bool:
        return self._has_free_bytes(get_reserved_bytes(max(self._stored_blob_sizes)))

    @property
    def uncommitted_prunes(self) -> dict[str, int]:
        """The part of `released_indexes` that is ahead of the committed state."""
        committed = self.state.pruned_indexes
        return {key: index for key, index in self.released_indexes.items() if index > committed.get(key, 0)}

    @property
    def pruned_indexes(self) -> dict[str, int]:
        return {**self.state.pruned_indexes, **self.uncommitted_prunes}

    def get_pruned_index(self, series_id: str) -> int:
        """The blobs of the series' entries before this index are released."""
        return max(self.state.pruned_indexes.get(series_id, 0), self.released_indexes.get(series_id, 0))

    def is_pruned(self, entry: EntryT) -> bool:
        series_id = self.log_format.get_series_id(entry)
        return entry.index < self.get_pruned_index(series_id) and not self.log_format.is_permanent(entry)

    def release_blobs(self, series_id: str, index: int) -> None:
        """Prune before the checkpoint `index` ahead of the log, which cannot grow while the disk is full."""
        self.released_indexes = self.released_indexes | {series_id: max(index, self.get_pruned_index(series_id))}
        self.changed.notify()

    def has_space_for(self, index: int) -> bool:
        """Return whether the blobs of the entry `index` may be stored."""
        return self._has_free_bytes(0) if index <= self.awaited_checkpoint_index else self.has_space

    def require_space(self, index: int) -> None:
        if not self.has_space_for(index):
            self._refused_at = get_monotonic_time()
            raise DiskWriteError(self.write_error or f"{self.directory} has only free_bytes={self.free_bytes}")

    def get_needed_digests(self, entry: EntryT) -> tuple[bytes, ...]:
        """Return the blobs of `entry` that this replica must hold."""
        log_format = self.log_format
        is_active = entry.index > self.state.index or entry in log_format.get_active_entries(self.state)
        is_released = not is_active and (log_format.is_transient(entry) or self.is_pruned(entry))
        return () if is_released else log_format.get_blob_digests(entry)

    def list_blob_digests(self, records: Sequence[LogRecord[EntryT]]) -> tuple[bytes, ...]:
        return tuple(digest for record in records for digest in self.log_format.get_blob_digests(record.entry))

    def is_cached(self, first_index: int) -> bool:
        """Return whether `read_records` needs no disk from `first_index` on."""
        return first_index in self._records

    def get_snapshot(self, index: int) -> LogSnapshot[StateT]:
        """`index` is that of the last committed entry or of a later one."""
        return self.snapshots[index - self.state.index]

    async def __aenter__(self) -> Self:
        await self.open()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def open(self) -> None:
        """Load the end of the log. This needs no free disk space. After a DiskReadError no file has changed."""
        # The previous process may have ended between a write and its fsync, or after a failed fsync.
        with contextlib.suppress(DiskWriteError):
            await self.run_write(self.segments.sync_tail)
        await self._load_log()
        await self.run_read(lambda: remove_temporary_files(self.directory))

    async def restore_end(self, peer_data: bytes) -> None:
        """Extend the log past its damage, if a peer's copy of that segment can. The caller holds `lock`."""
        index, outcomes = self.head_state.index, []
        await self.run_write(lambda: outcomes.append(self.segments.restore_end(index, peer_data)))
        if any(outcomes):
            await self._load_log()

    async def close(self) -> None:
        """Wait for running writes. Readers that are cancelled later use the event loop's default executor."""
        write_executor, read_executor = self._write_executor, self._read_executor
        self._write_executor = self._read_executor = None
        if write_executor is not None and read_executor is not None:
            read_executor.shutdown(wait=False)
            await asyncio.to_thread(write_executor.shutdown)

    async def run_read(self, function: Callable[[], Result]) -> Result:
        self._read_start_times[function] = get_monotonic_time()
        try:
            return await self._run_in_thread(self._read_executor, function)
        except MemoryError as error:
            raise DiskReadError(f"no memory for a read from {self.directory}") from error
        finally:
            self._read_start_times.pop(function, None)

    def record_read_error(self, error: FileReadError) -> None:
        if not self.unreadable_files:
            logger.error("%s", error)
        self.unreadable_files[error.path] = str(error)

    async def run_write(self, function: Callable[[], None], size_bytes: int = 0) -> None:
        self._write_deadlines[function] = get_monotonic_time() + WRITE_TIMEOUT_S + size_bytes / MIN_WRITE_BYTES_PER_S
        try:
            await self._run_in_thread(self._write_executor, function)
        except (OSError, MemoryError) as error:
            self.is_failing = getattr(error, "errno", None) not in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
            reason = describe_error(error) if isinstance(error, OSError) else "no memory"
            if self._write_error is None:
                logger.error("cannot write to %s: %s", self.directory, error if isinstance(error, OSError) else reason)
                self._schedule_probe()
            self._write_error = f"cannot write to {self.directory}: {reason}"
            raise DiskWriteError(self._write_error) from error
        finally:
            self._write_deadlines.pop(function, None)

    async def _run_in_thread(self, executor: ThreadPoolExecutor | None, function: Callable[[], Result]) -> Result:
        """Cancellation takes effect after `function` has returned, so writes never overlap."""
        future = submit_call(executor, function)
        try:
            return await asyncio.shield(future)
        except FileReadError as error:
            self.record_read_error(error)
            raise DiskReadError(str(error)) from error
        except DamagedLogError as error:
            self.damaged_segments.add(error.first_index)
            raise
        except asyncio.CancelledError:
            while not future.done():
                with contextlib.suppress(asyncio.CancelledError):
                    await asyncio.wait([future])
            future.exception()
            raise

    async def probe_disk(self) -> None:
        """Refresh `free_bytes`, and clear `write_error` if a write succeeds again."""

        def measure_free_bytes() -> int | None:
            return self._disk.get_free_bytes(self.directory) if path_exists(self.directory) else None

        with contextlib.suppress(DiskReadError, DiskWriteError, OSError):
            is_due = self._write_error is not None and get_monotonic_time() >= self._probe_due_at
            if is_due or (free_bytes := await self.run_read(measure_free_bytes)) is None:
                await self._write_file(self.directory / "probe", bytes(self._disk.probe_bytes))
                await self.run_write((self.directory / "probe").unlink)
                self._write_error, self.is_failing = None, False
                free_bytes = await self.run_read(lambda: self._disk.get_free_bytes(self.directory))
            self.free_bytes = free_bytes
        if get_monotonic_time() > self._refused_at + REFUSAL_TIMEOUT_S:
            self._refused_bytes = 0

    async def save_progress(self, **changes: object) -> None:
        progress = msgspec.structs.replace(self.progress, format_version=FORMAT_VERSION, **changes)
        await self._write_file(self.directory / "progress", encode_frame(progress))
        self.progress = progress

    async def reset_pruning(self) -> None:
        """Forget the prunes of a log that is being replaced. The new log may need those blobs again."""
        await self.save_progress(checkpoint=LogPosition(), released_indexes={}, deleted_indexes={}, scanned_index=0)
        self.released_indexes, self.awaited_checkpoint_index = {}, 0

    async def save_commit(self, position: LogPosition | None = None) -> None:
        """Store a committed position, by default the last one. One caller at a time; it needs no `lock`."""
        position = position or self.snapshots[0].position
        markers = [CommitMarker(FORMAT_VERSION, item) for item in (position, *self._foreign_commits)]
        data = b"".join(map(encode_frame, markers))
        await self._write_file(self.directory / COMMIT_FILE_NAME, data, self._disk.rewrite_durably)
        self._saved_commit = position

    async def append_records(
        self, records: Sequence[LogRecord[EntryT]], blobs: Mapping[bytes, bytes], *, is_proposal: bool = False
    ) -> None:
        """Durably store `blobs`, then `records`, which replace the entries from the first different one on.

        The application verifies the blobs of a proposal first.
        """
        parent_index = records[0].entry.index - 1
        if parent_index > self.head_state.index:
            raise ReplicationError(f"index={parent_index + 1} does not extend last_index={self.head_state.index}")
        snapshots = self._apply_records(await self._read_snapshot(parent_index), records)
        if blobs.keys() - self._staged_blobs.keys():
            self.require_space(records[-1].entry.index)
        if is_proposal and not blobs.keys() >= set(self.list_blob_digests(records)):
            raise ReplicationError(f"the proposal from index={parent_index + 1} on lacks a blob")

        named = [(record.entry, digest) for record in records for digest in self.list_blob_digests([record])]
        staged_digests = await self._install_staged_blobs(named)

        def verify_blobs() -> None:
            for snapshot, record in zip(snapshots, records if is_proposal else (), strict=False):
                if not staged_digests.issuperset(self.list_blob_digests([record])):
                    self.log_format.verify_blobs(snapshot.state, record.entry, blobs)

        unwritten_digests = blobs.keys() - staged_digests
        if items := [(entry, digest, blobs[digest]) for entry, digest in named if digest in unwritten_digests]:
            await self._write_blobs(items, verify_blobs)
        # A crash during the rewriting of an equal record would lose an acknowledged one.
        equal_count = sum(map(operator.eq, await self.read_records(parent_index + 1, len(records)), records))
        if equal_count < len(records):
            await self.truncate_log(parent_index + equal_count)
            if self._unreadable_data:
                await self._archive_bytes(self._unreadable_data)
                self._unreadable_data, self.has_cut_entries = b"", False
            await self._write_records(snapshots[equal_count:], records[equal_count:])
        if is_proposal:
            self.recent_blobs.add_blobs(blobs)
        self.mark_committed(records[-1].commit_index)

    async def correct_header(self, first_index: int) -> bool:
        """Give a segment the state that follows from the previous one. The caller holds `lock`.

        Return whether the state in memory came from the former header, and has been loaded again.
        """
        if (data := await self.run_read(partial(self.segments.derive_content, first_index))) is None:
            return False
        logger.error("correcting the state in the log segment with first_index=%d", first_index)
        await self.run_write(partial(self.segments.replace_content, first_index, data))
        if is_loaded := first_index >= self.segments.get_start(self.state.index):
            await self._load_log()
        return is_loaded

    async def stage_blobs(self, draft: EntryT, blobs: Sequence[bytes]) -> None:
        """Verify and durably store the blobs of a later entry with the body of `draft`. This needs no `lock`."""
        contents, state = dict(zip(self.log_format.get_blob_digests(draft), blobs, strict=False)), self.state
        if contents.keys() != set(self.log_format.get_blob_digests(draft)):
            raise ReplicationError(f"blob_count={len(blobs)} is too low for the entry that is staged")
        self._staged_count += 1
        paths = {digest: self.blobs.staging_directory / f"{self._staged_count}-{digest.hex()}" for digest in contents}

        def write_verified() -> None:
            self.log_format.verify_blobs(state, draft, contents)
            self._disk.create_directory(self.blobs.staging_directory)
            for digest, data in contents.items():
                _require_digest(data, digest)
                self._disk.write_durably(paths[digest], data)

        async with self._staging_lock:
            self.require_space(draft.index)
            self._has_staged_files = True
            self.recent_blob_sizes.append(max(map(len, blobs), default=0))
            await self._run_blob_write(write_verified, sum(map(len, blobs)))
            now = get_monotonic_time()
            self._staged_blobs |= {key: StagedBlob(paths[key], len(data), now) for key, data in contents.items()}

    async def delete_staged_blobs(self) -> None:
        """Delete those of an earlier process, and those whose entry has not followed in time."""
        if self._has_staged_files and not self._staging_lock.locked():
            async with self._staging_lock:
                paths = await self.run_read(lambda: list_directory(self.blobs.staging_directory))
                self._has_staged_files = bool(paths)
                min_time = get_monotonic_time() - (STAGING_LIFETIME_S if self.has_space else REFUSAL_TIMEOUT_S)
                if unused := set(paths) - {
                    item.path for item in self._staged_blobs.values() if item.staged_at > min_time
                }:
                    async with self.lock:
                        self._staged_blobs = {
                            key: item for key, item in self._staged_blobs.items() if item.path not in unused
                        }
                        for path in unused:
                            await self.run_write(partial(path.unlink, missing_ok=True))

    async def _install_staged_blobs(self, named: Sequence[tuple[EntryT, bytes]]) -> set[bytes]:
        """Return the digests of the (entry, digest) pairs whose blobs were staged."""
        items = [(entry, key, self._staged_blobs.pop(key)) for entry, key in named if key in self._staged_blobs]
        if items:
            await self.run_write(partial(self.blobs.install_blobs, items))
        for _, digest, staged in items:
            self._record_blob(digest, staged.size_bytes)
        return {digest for _, digest, _ in items}

    async def truncate_log(self, index: int) -> None:
        """Forget the entries after `index`. The next write removes them from the segments."""
        if not (removed := await self.read_records(index + 1, self.head_state.index - index)):
            return
        kept = [record for record in removed if not self.log_format.is_transient(record.entry)]
        if index < self.state.index or self.list_blob_digests(kept):
            # These records may have been committed, so they are archived. No prune deletes their blobs.
            name = f"{index + 1:012d}-{removed[-1].entry.entry_hash.hex()[:16]}.log"
            data = b"".join(map(encode_frame, (Versioned(FORMAT_VERSION), *removed)))
            await self._write_file(path := self.directory / REPLACED_DIRECTORY_NAME / name, data)
            logger.warning(
                "another log replaces the entries %d..%d, which stay in %s", index + 1, self.head_state.index, path
            )
        await self._forget_entries(index)

    async def discard_damaged_end(self) -> None:
        """Forget the entries from the first damaged segment on, and archive their bytes. The caller holds `lock`."""
        index = min(self.damaged_segments, default=self.head_state.index + 1) - 1
        if index < self.head_state.index:
            await self._archive_bytes(await self.run_read(lambda: self.segments.read_remainder(index)))
            logger.warning("another log replaces the damaged one after index=%d, which stays in replaced/", index)
            await self._forget_entries(index)

    async def _archive_bytes(self, data: bytes) -> None:
        name = f"{hashlib.sha256(data).hexdigest()[:16]}.damaged"
        await self._write_file(self.directory / REPLACED_DIRECTORY_NAME / name, data)

    async def _forget_entries(self, index: int) -> None:
        self.has_cut_entries = False
        if index < max([self.state.index, *self.released_indexes.values()]):
            await self.reset_pruning()
        self.damaged_blobs = {digest: entry for digest, entry in self.damaged_blobs.items() if entry.index <= index}
        if index < self.state.index:
            records = {record.entry.index: record for record in await self.read_records(index, 1)}
            self.snapshots, self._records = [await self._read_snapshot(index)], records
        del self.snapshots[index + 1 - self.state.index :]

    async def read_replaced_records(self) -> list[list[LogRecord[EntryT]]]:
        """Return each end of a log that `truncate_log` has archived."""

        def read_files() -> list[list[LogRecord[EntryT]]]:
            paths = list_directory(self.directory / REPLACED_DIRECTORY_NAME, "*.log")
            return [list(map(self.segments.decode_record, read_frames(path)[1:])) for path in paths]

        return await self.run_read(read_files)

    async def list_replaced_digests(self) -> set[bytes]:
        return {digest for records in await self.read_replaced_records() for digest in self.list_blob_digests(records)}

    async def verify_blobs(self, entry: EntryT) -> bool:
        """Return whether all blobs of `entry` are intact on the device. Needed ones that are not count as damaged."""
        digests = self.log_format.get_blob_digests(entry)
        sizes = [await self.verify_blob(entry, digest) for digest in digests]
        return None not in sizes

    async def verify_blob(self, entry: EntryT, digest: bytes) -> int | None:
        """Return the size of an intact blob. After a DiskReadError, too, the scrubber fetches a peer's copy."""
        try:
            size_bytes = await self.run_read(partial(self.blobs.verify_blob, entry, digest))
        except DiskReadError:
            await self._request_repair(entry, digest)
            raise
        if size_bytes is None:
            await self._request_repair(entry, digest)
        return size_bytes

    async def _request_repair(self, entry: EntryT, digest: bytes) -> None:
        if self.get_needed_digests(entry) and await self.has_entry(entry.index, entry.entry_hash):
            self.damaged_blobs[digest] = entry

    async def retry_read(self, path: Path) -> None:
        """Remove `path` from `unreadable_files` if it is readable or absent now. Otherwise raise DiskReadError."""
        await self.run_read(
            lambda: list_directory(path) if path.is_dir() else read_if_exists(path, self._disk.read_uncached)
        )
        self.unreadable_files.pop(path, None)

    async def write_blob(self, entry: EntryT, digest: bytes, data: bytes) -> None:
        await self.write_blobs([(entry, digest, data)])

    async def write_blobs(self, items: Sequence[tuple[EntryT, bytes, bytes]]) -> None:
        """Durably store each (entry, digest, content)."""
        await self._write_blobs(items, lambda: None)

    def commit_position(self, position: LogPosition) -> None:
        """Mark the entries up to `position` as committed, if the log contains it."""
        if any(snapshot.position == position for snapshot in self.snapshots):
            self.mark_committed(position.index)

    def mark_committed(self, index: int) -> None:
        """Mark the entries up to `index` as committed. The caller knows that they equal the leader's."""
        while len(self.snapshots) > 1 and self.state.index < index:
            del self.snapshots[0]
            self._records.pop(self.state.index - self._disk.cached_record_count, None)
        self.changed.notify()

    async def read_records(self, first_index: int, count: int) -> list[LogRecord[EntryT]]:
        """Return up to `count` records, the pending ones included."""
        indexes = range(max(first_index, 1), min(first_index + count, self.head_state.index + 1))
        recent = [self._records[index] for index in indexes if index in self._records]
        if len(recent) == len(indexes):
            return recent
        return await self.run_read(lambda: self.segments.read_records(indexes[0], len(indexes) - len(recent))) + recent

    async def iterate_entries(self, first_index: int, end_index: int) -> AsyncIterator[EntryT]:
        """Yield the entries from `first_index` up to, and not including, `end_index`."""
        for index in range(max(first_index, 1), end_index, READ_BATCH_COUNT):
            for record in await self.read_records(index, min(READ_BATCH_COUNT, end_index - index)):
                yield record.entry

    async def has_entry(self, index: int, entry_hash: bytes) -> bool:
        if index == self.head_state.index:
            return entry_hash == self.head_state.head_hash
        return index == 0 or any(record.entry.entry_hash == entry_hash for record in await self.read_records(index, 1))

    async def read_blob(self, digest: bytes) -> bytes | None:
        data = await self.run_read(lambda: self.blobs.read_blob(digest))
        self._record_stored_size(len(data or b""))
        return data

    async def delete_transient_blobs(self) -> None:
        """Delete those of the committed entries that are no longer active. A hung listing must not hold `lock`."""
        paths = await self.run_read(self.blobs.list_transient_paths)
        async with self.lock:
            log_format = self.log_format
            entries = [entry for snapshot in self.snapshots for entry in log_format.get_active_entries(snapshot.state)]
            kept_digests = [digest for entry in entries for digest in log_format.get_blob_digests(entry)]
            await self.run_write(lambda: self.blobs.delete_transient_blobs(paths, kept_digests))
        self.damaged_blobs = {
            digest: entry for digest, entry in self.damaged_blobs.items() if self.get_needed_digests(entry)
        }

    def _describe_stall(self) -> str | None:
        if self._write_deadlines and get_monotonic_time() > min(self._write_deadlines.values()):
            return f"a write to {self.directory} has not ended in over {WRITE_TIMEOUT_S:g} s"
        excess_s = self.pending_read_s - READ_TIMEOUT_S
        if excess_s > 0 and excess_s > max(self.recent_blob_sizes) / MIN_WRITE_BYTES_PER_S:
            return f"a read from {self.directory} has not ended in over {READ_TIMEOUT_S:g} s"
        return None

    def _schedule_probe(self) -> None:
        now = get_monotonic_time()
        is_repeated = self.is_failing and now < self._probe_due_at + MAX_PROBE_DELAY_S
        self._probe_delay_s = min(2 * self._probe_delay_s + 1, MAX_PROBE_DELAY_S) if is_repeated else 0.0
        self._probe_due_at = now + self._probe_delay_s

    def _has_free_bytes(self, reserved_bytes: int) -> bool:
        return self.write_error is None and self.free_bytes >= reserved_bytes + self._refused_bytes

    async def _load_log(self) -> None:
        segments = self.segments
        payloads = await self.run_read(lambda: read_frames(self.directory / COMMIT_FILE_NAME))
        commits = [msgspec.msgpack.decode(payload, type=CommitMarker).position for payload in payloads]
        segments.known_hashes = {position.entry_hash for position in commits}
        snapshot, records = await self.run_read(segments.load_tail)
        index = snapshot.state.index
        earlier = await self.run_read(lambda: segments.read_records(index, min(index, 1)))
        data = await self.run_read(lambda: segments.read_remainder(index + len(records)))
        has_cut_entries = bool(data) and await self.run_read(lambda: has_intact_frame(data))
        # Readers see all of this change at once.
        self._unreadable_data, self.has_cut_entries = data, has_cut_entries
        committed, self.snapshots = self.snapshots[0].position, self._apply_records(snapshot, records)
        self._records = {record.entry.index: record for record in (*earlier, *records)}
        for position in (committed, *commits):
            self.commit_position(position)
        await self._load_progress()
        await self._load_commits(commits)

    async def _load_commits(self, positions: Sequence[LogPosition]) -> None:
        self._foreign_commits = []
        for position in positions:
            with contextlib.suppress(DamagedLogError):
                if position == self.snapshots[0].position:
                    self._saved_commit = position
                elif not await self.has_entry(position.index, position.entry_hash):
                    self._foreign_commits.append(position)
        del self._foreign_commits[MAX_FOREIGN_MARKER_COUNT:]

    async def _load_progress(self) -> None:
        """The progress of a prune counts only for the log in which it was made.

        Up to 0.3.0 it has no `checkpoint`, and in 0.4.0 no `released_indexes`.
        """
        if payloads := await self.run_read(lambda: read_frames(self.directory / "progress")):
            self.progress = msgspec.msgpack.decode(payloads[0], type=Progress)
        checkpoint = self.progress.checkpoint
        with contextlib.suppress(DamagedLogError):
            if checkpoint.index and await self.has_entry(checkpoint.index, checkpoint.entry_hash):
                self.released_indexes = self.progress.released_indexes or {UNNAMED_JOB_ID: checkpoint.index}
        if not self.released_indexes:
            generation, deferred_range = self.progress.promised_generation, self.progress.deferred_range
            self.progress = Progress(FORMAT_VERSION, generation, deferred_range=deferred_range)

    async def _read_snapshot(self, index: int) -> LogSnapshot[StateT]:
        if index < self.state.index:
            return await self.run_read(lambda: self.segments.read_state(index))
        return self.get_snapshot(index)

    async def _write_records(
        self, snapshots: Sequence[LogSnapshot[StateT]], records: Sequence[LogRecord[EntryT]]
    ) -> None:
        """A completed write extends the log even if the caller is cancelled, so that `truncate_log` archives it."""
        is_written = False

        def write_records() -> None:
            nonlocal is_written
            self.segments.write_records(snapshots, records)
            is_written = True

        try:
            await self.run_write(write_records)
        finally:
            if is_written:
                self.snapshots += snapshots[1:]
                self._records |= {record.entry.index: record for record in records}

    async def _write_blobs(self, items: Sequence[tuple[EntryT, bytes, bytes]], verify: Callable[[], None]) -> None:
        def write_verified() -> None:
            verify()
            for _, digest, data in items:
                _require_digest(data, digest)
            self.blobs.write_blobs(items)

        await self._run_blob_write(write_verified, sum(len(data) for _, _, data in items))
        for _, digest, data in items:
            self._record_blob(digest, len(data))

    async def _run_blob_write(self, function: Callable[[], None], size_bytes: int) -> None:
        try:
            await self.run_write(function, size_bytes)
        except DiskWriteError:
            self._refused_bytes, self._refused_at = size_bytes, get_monotonic_time()
            raise

    def _record_stored_size(self, size_bytes: int) -> None:
        self.recent_blob_sizes.append(size_bytes)
        self._stored_blob_sizes.append(size_bytes)

    def _record_blob(self, digest: bytes, size_bytes: int) -> None:
        self._record_stored_size(size_bytes)
        self.damaged_blobs.pop(digest, None)
        if self._observer is not None:
            self._observer.record(BlobWritten(digest))

    async def _write_file(self, path: Path, data: bytes, write: FileWriter | None = None) -> None:
        def write_file() -> None:
            self._disk.create_directory(path.parent)
            (write or self._disk.write_durably)(path, data)

        await self.run_write(write_file)

    def _apply_records(
        self, parent: LogSnapshot[StateT], records: Sequence[LogRecord[EntryT]]
    ) -> list[LogSnapshot[StateT]]:
        snapshots = [parent]
        for record in records:
            snapshots.append(snapshots[-1].apply_entry(self.log_format, record.entry))
        return snapshots


def get_reserved_bytes(max_blob_bytes: int) -> int:
    """Return the free space below which a replica that holds a blob of this size is full."""
    return max(RESERVED_BYTES, RESERVED_BLOB_COUNT * max_blob_bytes)


def _require_digest(data: bytes, digest: bytes) -> None:
    if not has_digest(data, digest):
        raise ReplicationError(f"the content of blob {digest.hex()} has another digest")


AnyStore = ReplicaStore[Any, Any]
