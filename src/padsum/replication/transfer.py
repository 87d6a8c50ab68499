"""Copies records and blobs from one store to another: for catching up, and for backups."""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Sequence
from typing import Any, Protocol, TypeVar

from msgspec import Raw

from padsum.errors import PadsumError
from padsum.replication.blobs import has_digest
from padsum.replication.errors import BlobUnavailableError, DamagedLogError, ReplicationError
from padsum.replication.messages import (
    BATCH_BLOB_BYTES,
    MAX_FETCHED_RECORD_COUNT,
    FetchBlob,
    FetchBlobs,
    FetchRecords,
    FetchRequest,
    RecordBatch,
)
from padsum.replication.records import LogPosition, LogRecord, bind_entry_type
from padsum.replication.store import AnyStore
from padsum.storage import FileReadError

# Together they hold about 32 MiB, which fills a link of 1 Gbit/s up to a round trip of 200 ms.
PREFETCHED_BATCH_COUNT = 4
# After this long, a read of blobs that are all still in memory is no longer awaited.
RECENT_BLOB_READ_TIMEOUT_S = 0.5

Reply = TypeVar("Reply")
MissingBlobCheck = Callable[[Any, bytes], Awaitable[None]]


class Source(Protocol):
    async def call(self, request: object, reply_type: type[Reply]) -> Reply: ...


async def serve_fetch(store: AnyStore, request: FetchRequest) -> object:
    """Answer a peer, for which a commit may wait."""
    if isinstance(request, FetchRecords):
        return await read_batch(store, request, dict(store.recent_blobs.contents))
    return await serve_stored_fetch(store, request)


async def serve_stored_fetch(store: AnyStore, request: FetchRequest) -> object:
    """Blobs come only from the disk, so that a backup reports reads that fail."""
    if isinstance(request, FetchRecords):
        return await read_batch(store, request)
    if isinstance(request, FetchBlobs):
        groups = await _read_blob_groups(store, [[digest] for digest in request.digests], {})
        return [data for group in groups for data in group.values()]
    if isinstance(request, FetchBlob):
        if (data := await store.read_blob(request.digest)) is None:
            raise BlobUnavailableError(f"this coordinator has no intact copy of blob {request.digest.hex()}")
        return data
    if not (data := await store.run_read(lambda: store.segments.read_content(request.first_index))):
        raise DamagedLogError(request.first_index)
    return data


async def read_batch(
    store: AnyStore, request: FetchRecords, recent_blobs: dict[bytes, bytes] | None = None
) -> RecordBatch[Any]:
    if not await store.has_entry(request.target.index, request.target.entry_hash):
        raise ReplicationError(f"the source lacks the requested entry with index={request.target.index}")
    indexes = store.state.pruned_indexes
    prunes = max(indexes.values(), default=0), indexes if request.with_pruned_indexes else {}
    records = await store.read_records(request.first_index, request.count)
    if not request.with_blobs:
        omitted_digests = [digest for record in records for digest in store.get_needed_digests(record.entry)]
        return RecordBatch(records, {}, omitted_digests, *prunes)
    needed_digests = [store.get_needed_digests(record.entry) for record in records]
    batch = RecordBatch[Any]([], {}, [], *prunes)
    for record, blobs in zip(records, await _read_blob_groups(store, needed_digests, recent_blobs or {}), strict=False):
        batch.records.append(record)
        for digest, data in blobs.items():
            if data is not None:
                batch.blobs[digest] = data
                store.recent_blob_sizes.append(len(data))
            elif store.get_needed_digests(record.entry):
                store.damaged_blobs[digest] = record.entry
                batch.missing_digests.append(digest)
    return batch


async def _read_blob_groups(
    store: AnyStore, groups: Sequence[Sequence[bytes]], recent_blobs: dict[bytes, bytes]
) -> list[dict[bytes, bytes | None]]:
    """Return the blobs of each group of digests, up to the one that takes their size past BATCH_BLOB_BYTES.

    The disk comes first, because its read finds damage. `recent_blobs` replace a read that fails or is late.
    """
    read_errors: list[FileReadError] = []

    def read_blob(digest: bytes) -> bytes | None:
        """The receiver asks each replica for a missing blob with FetchBlob, whose reply distinguishes a read error."""
        try:
            return store.blobs.read_blob(digest)
        except FileReadError as error:
            read_errors.append(error)
            return recent_blobs.get(digest)

    def read_groups() -> list[dict[bytes, bytes | None]]:
        batch, size_bytes = [], 0
        for digests in groups:
            batch.append({digest: read_blob(digest) for digest in digests})
            if (size_bytes := size_bytes + sum(map(len, filter(None, batch[-1].values())))) >= BATCH_BLOB_BYTES:
                break
        return batch

    if not recent_blobs or not all(digest in recent_blobs for digests in groups for digest in digests):
        result = await store.run_read(read_groups)
    else:
        task = asyncio.create_task(store.run_read(read_groups))
        try:
            await asyncio.wait([task], timeout=RECENT_BLOB_READ_TIMEOUT_S)
        finally:
            # A read ends only with its thread, so the cancellation is not awaited.
            if not (is_late := task.cancel()):
                task.exception()
        result = [{digest: recent_blobs[digest] for digest in group} for group in groups] if is_late else task.result()
    for error in read_errors:
        store.record_read_error(error)
    return result


async def fetch_blob(sources: Iterable[Source], digest: bytes) -> bytes | None:
    """Return the first intact copy."""
    for source in sources:
        with contextlib.suppress(PadsumError):
            if has_digest(data := await source.call(FetchBlob(digest), bytes), digest):
                return data
    return None


async def fetch_records(
    source: Source, first_index: int, count: int, entry_type: type = Raw, target: LogPosition | None = None
) -> list[LogRecord[Any]]:
    """Return exactly `count` records without their blobs. Raise unless the log of `source` contains `target`."""
    records: list[LogRecord[Any]] = []
    while len(records) < count:
        index, batch_count = first_index + len(records), min(count - len(records), MAX_FETCHED_RECORD_COUNT)
        request = FetchRecords(index, batch_count, with_blobs=False, target=target or LogPosition())
        records += (await _fetch_batch(source, entry_type, request)).records
    return records


async def fetch_pruned_indexes(source: Source, position: LogPosition) -> dict[str, int]:
    """Return the last committed prune of each series at `source`. Raise unless its log contains `position`."""
    request = FetchRecords(max(position.index, 1), 1, with_blobs=False, target=position, with_pruned_indexes=True)
    return (await _fetch_batch(source, Raw, request)).pruned_indexes


async def copy_log(
    store: AnyStore,
    source: Source,
    index: int,
    entry_hash: bytes,
    find_blob: Callable[[bytes], Awaitable[bytes | None]],
    check_missing_blob: MissingBlobCheck | None = None,
) -> None:
    """Make `store` hold the entries of `source` up to `index`, with their blobs. The caller holds `store.lock`.

    Entries that conflict with them are replaced. A blob that `find_blob` cannot supply either is left to the scrubber,
    unless `check_missing_blob` raises for its entry and digest. That entry is then not stored.
    """
    copied_index, backoff_count, target = min(store.head_state.index, index - 1), 1, LogPosition(index, entry_hash)
    while not await store.has_entry(index, entry_hash):
        async with contextlib.aclosing(_prefetch_batches(store, source, copied_index + 1, target)) as batches:
            async for batch in batches:
                if not await store.has_entry(copied_index, batch.records[0].entry.previous_hash):
                    copied_index, backoff_count = max(copied_index - backoff_count, 0), 2 * backoff_count
                    break
                await _append_batch(store, batch, find_blob, check_missing_blob)
                copied_index = batch.records[-1].entry.index
            else:
                if not await store.has_entry(index, entry_hash):
                    raise ReplicationError(f"the source has sent another entry with index={index}")


async def _append_batch(
    store: AnyStore,
    batch: RecordBatch[Any],
    find_blob: Callable[[bytes], Awaitable[bytes | None]],
    check_missing_blob: MissingBlobCheck | None,
) -> None:
    for digest in batch.missing_digests:
        store.require_space(batch.records[-1].entry.index)
        if (data := await find_blob(digest)) is not None:
            batch.blobs[digest] = data
    missing_digests = set(batch.missing_digests) - batch.blobs.keys()
    missing = [
        (item.entry, key) for item in batch.records for key in store.list_blob_digests([item]) if key in missing_digests
    ]
    if check_missing_blob is not None:
        for entry, digest in missing:
            await check_missing_blob(entry, digest)
    await store.append_records(batch.records, batch.blobs)
    # Pruned entries are committed. As unconfirmed ones without blobs, a recovery would drop them after its listing.
    store.mark_committed(min(batch.last_pruned_index, batch.records[-1].entry.index))
    store.damaged_blobs |= {digest: entry for entry, digest in missing if store.get_needed_digests(entry)}


async def _prefetch_batches(
    store: AnyStore, source: Source, first_index: int, target: LogPosition
) -> AsyncGenerator[RecordBatch[Any], None]:
    """Yield the records from `first_index` to `target`, in order. The next ones travel while the caller writes."""

    def start_fetch(indexes: range) -> tuple[range, asyncio.Task[RecordBatch[Any]]]:
        request = FetchRecords(indexes.start, len(indexes), store.has_space_for(indexes[-1]), target)
        return indexes, asyncio.create_task(_fetch_batch(source, store.log_format.entry_type, request))

    indexes = range(first_index, target.index + 1)
    pending: deque[tuple[range, asyncio.Task[RecordBatch[Any]]]] = deque()
    # The first request travels alone. It shows the size of the blobs, and whether the two logs meet there.
    record_count, request_count = len(indexes), 1
    try:
        while True:
            while len(pending) < request_count and indexes:
                # Without space only entries without blobs can be stored, so a whole batch would be discarded.
                count = min(record_count, MAX_FETCHED_RECORD_COUNT if store.has_space else 1)
                pending.append(start_fetch(indexes[:count]))
                indexes = indexes[count:]
            if not pending:
                return
            batch = await pending[0][1]
            remaining_indexes = pending.popleft()[0][len(batch.records) :]
            if remaining_indexes and pending:
                pending.appendleft(start_fetch(remaining_indexes))
            elif remaining_indexes:
                indexes = range(remaining_indexes.start, target.index + 1)
            # Requests aim at half of the source's limit, so that it seldom shortens a reply.
            size_bytes = sum(map(len, batch.blobs.values()))
            record_count = max(len(batch.records) * BATCH_BLOB_BYTES // (2 * size_bytes + 1), 1)
            request_count = PREFETCHED_BATCH_COUNT
            yield batch
    finally:
        for _, task in pending:
            task.cancel()
        await asyncio.gather(*(task for _, task in pending), return_exceptions=True)


async def _fetch_batch(source: Source, entry_type: type, request: FetchRecords) -> RecordBatch[Any]:
    batch: RecordBatch[Any] = await source.call(request, bind_entry_type(RecordBatch, entry_type))
    if not batch.records:
        raise ReplicationError(f"the source has no entry with index={request.first_index}")
    return batch
