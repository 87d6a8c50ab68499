"""One replica's copy of the log and its blobs. Disk access runs in threads, never on the event loop."""

import asyncio
import contextlib
import logging
import shutil
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Self, TypeVar

import msgspec

from padsum.clock import get_monotonic_time
from padsum.events import BlobWritten, Observer
from padsum.protocol.log import Entry, LogState, RoundClosed, RoundSaved, apply_entry, get_blob_digests
from padsum.protocol.signing import compute_digest
from padsum.replication.blobs import BlobFiles
from padsum.replication.errors import DamagedLogError, DiskWriteError, ReplicationError
from padsum.replication.recovery import Ballot
from padsum.replication.segments import (
    FORMAT_VERSION,
    Record,
    SegmentFiles,
    Versioned,
    encode_frame,
    read_frames,
)
from padsum.storage import create_directory, remove_temporary_files, write_durably
from padsum.tasks import Notifier

REPLICA_DIRECTORY_NAME = "replica"
CACHED_RECORD_COUNT = 64
READ_BATCH_COUNT = 128
# Blobs are refused below this much free space. The rest lets etcd allocate a 64 MB log file and a prune be committed.
RESERVED_BYTES = 96 * 2**20
PROBE_BYTES = 2**20
WRITE_TIMEOUT_S = 20.0

Result = TypeVar("Result")
logger = logging.getLogger(__name__)


class Progress(Versioned, frozen=True):
    """The highest generation that this replica has promised, and the index up to which it has deleted blobs."""

    promised_generation: int = 0
    pruned_index: int = 0


class ReplicaStore:
    """`state` is committed. `pending` holds the later records with the state after each, and may be replaced.

    A caller of `append` or `run_write` holds `lock`.
    """

    def __init__(self, directory: Path, observer: Observer | None = None) -> None:
        self.directory = directory
        self.segments = SegmentFiles(directory / "log")
        self.blobs = BlobFiles(directory)
        self.lock = asyncio.Lock()
        self.changed = Notifier()
        self.state = LogState()
        self.pending: list[tuple[Record, LogState]] = []
        self.progress = Progress(FORMAT_VERSION)
        # A replica with a full disk cannot catch up to the AggregatesPruned entry before it has deleted blobs.
        self.leader_pruned_index = 0
        self._write_error: str | None = None
        self._write_start_times: list[float] = []
        self.free_bytes = RESERVED_BYTES
        # What a reader has found damaged and the scrubber has not yet repaired.
        self.damaged_segments: set[int] = set()
        self.damaged_blobs: dict[bytes, Entry] = {}
        self._observer = observer
        self._cache: dict[int, Record] = {}
        # The thread pool is not shared, so that no computation can delay a commit.
        self._executor = ThreadPoolExecutor(4, "replica-store")

    @property
    def head_state(self) -> LogState:
        return self.pending[-1][1] if self.pending else self.state

    @property
    def last_ballot(self) -> Ballot:
        record = self.pending[-1][0] if self.pending else self._cache.get(self.state.index)
        return Ballot() if record is None else record.ballot

    @property
    def excluded_id_sets(self) -> tuple[tuple[int, ...], ...]:
        return (self.state.excluded_ids, *(state.excluded_ids for _, state in self.pending))

    @property
    def write_error(self) -> str | None:
        if self._write_start_times and get_monotonic_time() - self._write_start_times[0] > WRITE_TIMEOUT_S:
            return f"a write to {self.directory} has not ended in {WRITE_TIMEOUT_S:g} s"
        return self._write_error

    @property
    def has_space(self) -> bool:
        return self.write_error is None and self.free_bytes >= RESERVED_BYTES

    @property
    def pruned_index(self) -> int:
        """The blobs of the entries before this index are released."""
        return max(self.state.pruned_index, min(self.leader_pruned_index, self.state.index + 1))

    def get_needed_digests(self, entry: Entry) -> tuple[bytes, ...]:
        """Return the blobs of `entry` that this replica must hold."""
        closed_entry = self.state.closed_entry
        is_active = entry.index > self.state.index or (closed_entry is not None and closed_entry.index == entry.index)
        if not is_active and (isinstance(entry.body, RoundClosed) or entry.index < self.pruned_index):
            return ()
        return get_blob_digests(entry.body)

    def get_state(self, index: int) -> LogState:
        """Return the state after the last committed entry or a pending one."""
        return self.state if index == self.state.index else self.pending[index - self.state.index - 1][1]

    async def __aenter__(self) -> Self:
        await self.open()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def open(self) -> None:
        """Load the end of the log. This needs no free disk space."""
        self.state, records = await self.run(self.segments.open)
        self.pending = _apply_records(self.state, records)
        self._cache = {record.entry.index: record for record in await self.read_records(self.state.index, 1)}
        if payloads := await self.run(lambda: read_frames(self.directory / "progress")):
            self.progress = msgspec.msgpack.decode(payloads[0], type=Progress)
        await self.run(lambda: remove_temporary_files(self.directory))

    async def close(self) -> None:
        await asyncio.to_thread(self._executor.shutdown)

    async def run(self, function: Callable[[], Result]) -> Result:
        """Run `function` in a thread. Cancellation takes effect after it has returned, so writes never overlap."""
        future = asyncio.get_running_loop().run_in_executor(self._executor, function)
        try:
            return await asyncio.shield(future)
        except DamagedLogError as error:
            self.damaged_segments.add(error.first_index)
            raise
        except asyncio.CancelledError:
            while not future.done():
                with contextlib.suppress(asyncio.CancelledError):
                    await asyncio.wait([future])
            future.exception()
            raise

    async def run_write(self, function: Callable[[], None]) -> None:
        self._write_start_times.append(started_at := get_monotonic_time())
        try:
            await self.run(function)
        except OSError as error:
            if self._write_error is None:
                logger.error("cannot write to %s: %s", self.directory, error)
            self._write_error = f"cannot write to {self.directory}: {error}"
            raise DiskWriteError(self._write_error) from error
        finally:
            self._write_start_times.remove(started_at)

    async def probe_disk(self) -> None:
        """Refresh `free_bytes`, and clear `write_error` if a write succeeds again."""

        def write_probe() -> None:
            create_directory(self.directory)
            write_durably(self.directory / "probe", bytes(PROBE_BYTES))
            (self.directory / "probe").unlink()

        with contextlib.suppress(DiskWriteError, OSError):
            if self._write_error is not None or not self.directory.exists():
                await self.run_write(write_probe)
                self._write_error = None
            self.free_bytes = (await self.run(lambda: shutil.disk_usage(self.directory))).free

    async def save_progress(self, **changes: int) -> None:
        progress = msgspec.structs.replace(self.progress, **changes)
        await self.run_write(lambda: write_durably(self.directory / "progress", encode_frame(progress)))
        self.progress = progress

    async def append(self, records: Sequence[Record], blobs: Mapping[bytes, bytes]) -> None:
        """Durably store `blobs`, then `records`, which replace all entries from the first one's index on."""
        parent_index = records[0].entry.index - 1
        if parent_index > self.head_state.index:
            raise ReplicationError(f"index={parent_index + 1} does not extend last_index={self.head_state.index}")
        parent = await self._read_state(parent_index)
        applied = _apply_records(parent, records)
        if blobs and not self.has_space:
            raise DiskWriteError(self.write_error or f"{self.directory} has only free_bytes={self.free_bytes}")
        for record in records:
            for digest in get_blob_digests(record.entry.body):
                if digest in blobs:
                    await self.write_blob(record.entry, digest, blobs[digest])
        await self._truncate(parent)
        await self.run_write(lambda: self.segments.write(parent, records))
        self.pending += applied
        self.commit(records[-1].commit_index)

    async def write_blob(self, entry: Entry, digest: bytes, data: bytes) -> None:
        def write_verified() -> None:
            if compute_digest(data) != digest:
                raise ReplicationError(f"the content of blob {digest.hex()} has another digest")
            self.blobs.write(entry, digest, data)

        await self.run_write(write_verified)
        self.damaged_blobs.pop(digest, None)
        if self._observer is not None:
            self._observer.record(BlobWritten(digest))

    def commit(self, index: int) -> None:
        """Mark the entries up to `index` as committed. The caller knows that they equal the leader's."""
        while self.pending and self.pending[0][0].entry.index <= index:
            record, self.state = self.pending.pop(0)
            self._cache[self.state.index] = record
            self._cache.pop(self.state.index - CACHED_RECORD_COUNT, None)
        self.changed.notify()

    async def read_records(self, first_index: int, count: int) -> list[Record]:
        """Return up to `count` records, the pending ones included."""
        indexes = range(max(first_index, 1), min(first_index + count, self.head_state.index + 1))
        recent = self._cache | {record.entry.index: record for record, _ in self.pending}
        uncached = [index for index in indexes if index not in recent]
        older = await self.run(lambda: self.segments.read_records(uncached[0], len(uncached))) if uncached else []
        return older + [recent[index] for index in indexes if index in recent]

    async def iterate_entries(self, first_index: int, end_index: int) -> AsyncIterator[Entry]:
        """Yield the entries from `first_index` up to, and not including, `end_index`."""
        for index in range(max(first_index, 1), end_index, READ_BATCH_COUNT):
            for record in await self.read_records(index, min(READ_BATCH_COUNT, end_index - index)):
                yield record.entry

    async def contains(self, index: int, entry_hash: bytes) -> bool:
        if index == self.head_state.index:
            return entry_hash == self.head_state.head_hash
        return index == 0 or any(record.entry.entry_hash == entry_hash for record in await self.read_records(index, 1))

    async def read_blob(self, digest: bytes) -> bytes | None:
        return await self.run(lambda: self.blobs.read(digest))

    async def delete_masked_sums(self) -> None:
        """Delete the masked sums of the rounds that have ended."""
        async with self.lock:
            entries = [self.state.closed_entry, *(record.entry for record, _ in self.pending)]
            bodies = [entry.body for entry in entries if entry is not None]
            kept_digests = [body.masked_sum_digest for body in bodies if isinstance(body, RoundClosed)]
            await self.run_write(lambda: self.blobs.delete_masked_sums(kept_digests))
        self.damaged_blobs = {
            digest: entry for digest, entry in self.damaged_blobs.items() if self.get_needed_digests(entry)
        }

    async def _read_state(self, index: int) -> LogState:
        if index < self.state.index:
            return await self.run(lambda: self.segments.read_state(index))
        return self.get_state(index)

    async def _truncate(self, parent: LogState) -> None:
        """Forget the entries after `parent`. The next write removes them from the segments."""
        if parent.index == self.head_state.index:
            return
        removed = await self.read_records(parent.index + 1, self.head_state.index - parent.index)
        if parent.index < self.state.index or any(isinstance(record.entry.body, RoundSaved) for record in removed):
            await self._archive_records(removed)
        if parent.index < self.state.index:
            logger.error("a recovery has dropped the committed entries %d..%d", parent.index + 1, self.state.index)
            cache = {record.entry.index: record for record in await self.read_records(parent.index, 1)}
            self.state, self._cache = parent, cache
        self.pending = [item for item in self.pending if item[0].entry.index <= parent.index]

    async def _archive_records(self, records: Sequence[Record]) -> None:
        """Keep replaced records that may name saved rounds. Their blobs stay too."""
        first = records[0].entry
        path = self.directory / "replaced" / f"{first.index:012d}-{first.entry_hash.hex()[:16]}.log"

        def write_archive() -> None:
            create_directory(path.parent)
            write_durably(path, b"".join(map(encode_frame, (Versioned(FORMAT_VERSION), *records))))

        await self.run_write(write_archive)


def _apply_records(state: LogState, records: Sequence[Record]) -> list[tuple[Record, LogState]]:
    applied = []
    for record in records:
        state = apply_entry(state, record.entry)
        applied.append((record, state))
    return applied
