"""Copies records and blobs from one store to another: for catching up, and for backups."""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine, Iterable, Sequence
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
    FetchSegments,
    RecordBatch,
)
from padsum.replication.records import LogPosition, LogRecord, bind_entry_type
from padsum.replication.store import AnyStore
from padsum.storage import FileReadError

# Together they hold about 32 MiB, which fills a link of 1 Gbit/s up to a round trip of 200 ms.
PREFETCHED_BATCH_COUNT = 4

Reply = TypeVar("Reply")
Item = TypeVar("Item")


class Source(Protocol):
    async def call(self, request: object, reply_type: type[Reply]) -> Reply: ...


async def serve_fetch(store: AnyStore, request: FetchRequest) -> object:
    if isinstance(request, FetchRecords):
        return await read_batch(store, request)
    if isinstance(request, FetchSegments):
        return await _read_segments(store, request)
    if isinstance(request, FetchBlobs):
        groups = await _read_blob_groups(store, [[digest] for digest in request.digests])
        return [data for group in groups for data in group.values()]
    if isinstance(request, FetchBlob):
        if (data := await store.read_blob(request.digest)) is None:
            raise BlobUnavailableError(f"this coordinator has no intact copy of blob {request.digest.hex()}")
        return data
    if not (data := await store.run_read(lambda: store.segments.read_content(request.first_index))):
        raise DamagedLogError(request.first_index)
    return data


async def read_batch(store: AnyStore, request: FetchRecords) -> RecordBatch[Any]:
    await _require_entry(store, request.target)
    indexes = store.state.pruned_indexes
    prunes = max(indexes.values(), default=0), indexes if request.with_pruned_indexes else {}
    records = await store.read_records(request.first_index, request.count)
    if not request.with_blobs:
        omitted_digests = [digest for record in records for digest in store.get_needed_digests(record.entry)]
        return RecordBatch(records, {}, omitted_digests, *prunes)
    needed_digests = [store.get_needed_digests(record.entry) for record in records]
    batch = RecordBatch[Any]([], {}, [], *prunes)
    for record, blobs in zip(records, await _read_blob_groups(store, needed_digests), strict=False):
        batch.records.append(record)
        for digest, data in blobs.items():
            if data is not None:
                batch.blobs[digest] = data
                store.recent_blob_sizes.append(len(data))
            elif store.get_needed_digests(record.entry):
                store.damaged_blobs[digest] = record.entry
                batch.missing_digests.append(digest)
    return batch


async def _read_blob_groups(store: AnyStore, groups: Sequence[Sequence[bytes]]) -> list[dict[bytes, bytes | None]]:
    """Return the blobs of each group of digests, up to the one that takes their size past BATCH_BLOB_BYTES."""
    read_errors: list[FileReadError] = []

    def read_blob(digest: bytes) -> bytes | None:
        """The receiver asks each replica for a missing blob with FetchBlob, whose reply distinguishes a read error."""
        try:
            return store.blobs.read_blob(digest)
        except FileReadError as error:
            read_errors.append(error)
            return None

    blobs = ({digest: read_blob(digest) for digest in digests} for digests in groups)
    result = await store.run_read(lambda: _take_batch(blobs, lambda item: sum(map(len, filter(None, item.values())))))
    for error in read_errors:
        store.record_read_error(error)
    return result


async def _read_segments(store: AnyStore, request: FetchSegments) -> list[bytes]:
    await _require_entry(store, request.target)
    entry_count = store.segments.entry_count
    first_indexes = range(request.first_index, request.first_index + request.count * entry_count, entry_count)
    if first_indexes.stop - 1 > store.state.index:
        raise ReplicationError(f"the source has not committed the entry with index={first_indexes.stop - 1}")
    contents = await store.run_read(lambda: _take_batch(map(store.segments.read_content, first_indexes), len))
    # Another log may have replaced this one during the read.
    await _require_entry(store, request.target)
    return contents


def _take_batch(items: Iterable[Item], get_size: Callable[[Item], int]) -> list[Item]:
    """Return the items up to the one that takes their size past BATCH_BLOB_BYTES."""
    batch, size_bytes = [], 0
    for item in items:
        batch.append(item)
        if (size_bytes := size_bytes + get_size(item)) >= BATCH_BLOB_BYTES:
            break
    return batch


async def _require_entry(store: AnyStore, position: LogPosition) -> None:
    if not await store.has_entry(position.index, position.entry_hash):
        raise ReplicationError(f"the source lacks the requested entry with index={position.index}")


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
) -> None:
    """Make `store` hold the entries of `source` up to `index`, with their blobs. The caller holds `store.lock`.

    Entries that conflict with them are replaced. A blob that `find_blob` cannot supply either is left to the scrubber.
    """
    copied_index, backoff_count, target = min(store.head_state.index, index - 1), 1, LogPosition(index, entry_hash)
    while not await store.has_entry(index, entry_hash):
        async with contextlib.aclosing(_prefetch_batches(store, source, copied_index + 1, target)) as batches:
            async for batch in batches:
                if not await store.has_entry(copied_index, batch.records[0].entry.previous_hash):
                    copied_index, backoff_count = max(copied_index - backoff_count, 0), 2 * backoff_count
                    break
                await _append_batch(store, batch, find_blob)
                copied_index = batch.records[-1].entry.index
            else:
                if not await store.has_entry(index, entry_hash):
                    raise ReplicationError(f"the source has sent another entry with index={index}")


async def _append_batch(
    store: AnyStore, batch: RecordBatch[Any], find_blob: Callable[[bytes], Awaitable[bytes | None]]
) -> None:
    for digest in batch.missing_digests:
        store.require_space(batch.records[-1].entry.index)
        if (data := await find_blob(digest)) is not None:
            batch.blobs[digest] = data
    await store.append_records(batch.records, batch.blobs)
    # Pruned entries are committed. As unconfirmed ones without blobs, a recovery would drop them after its listing.
    store.mark_committed(min(batch.last_pruned_index, batch.records[-1].entry.index))
    for record in batch.records if batch.missing_digests else ():
        for digest in store.get_needed_digests(record.entry):
            if digest in batch.missing_digests and digest not in batch.blobs:
                store.damaged_blobs[digest] = record.entry


def _prefetch_batches(
    store: AnyStore, source: Source, first_index: int, target: LogPosition
) -> AsyncGenerator[RecordBatch[Any], None]:
    """Yield the records from `first_index` to `target`, in order."""

    def fetch_batch(indexes: range) -> Coroutine[Any, Any, RecordBatch[Any]]:
        request = FetchRecords(indexes.start, len(indexes), store.has_space_for(indexes[-1]), target)
        return _fetch_batch(source, store.log_format.entry_type, request)

    return prefetch_replies(
        range(first_index, target.index + 1),
        fetch_batch,
        lambda batch: (len(batch.records), sum(map(len, batch.blobs.values()))),
        # Without space only entries without blobs can be stored, so a whole batch would be discarded.
        lambda: MAX_FETCHED_RECORD_COUNT if store.has_space else 1,
    )


async def prefetch_replies(
    indexes: range,
    fetch_reply: Callable[[range], Coroutine[Any, Any, Reply]],
    measure_reply: Callable[[Reply], tuple[int, int]],
    get_max_count: Callable[[], int],
) -> AsyncGenerator[Reply, None]:
    """Yield the replies for `indexes`, in order. The next ones travel while the caller writes.

    `measure_reply` returns for how many of the requested indexes a reply has an item, and the bytes of those items.
    """
    pending: deque[tuple[range, asyncio.Task[Reply]]] = deque()
    # The first request travels alone. It shows the size of the items, and whether the two logs meet there.
    item_count, request_count = len(indexes), 1
    try:
        while True:
            while len(pending) < request_count and indexes:
                requested_indexes = indexes[: min(item_count, get_max_count())]
                pending.append((requested_indexes, asyncio.create_task(fetch_reply(requested_indexes))))
                indexes = indexes[len(requested_indexes) :]
            if not pending:
                return
            received_count, size_bytes = measure_reply(reply := await pending[0][1])
            remaining_indexes = pending.popleft()[0][received_count:]
            if remaining_indexes and pending:
                pending.appendleft((remaining_indexes, asyncio.create_task(fetch_reply(remaining_indexes))))
            elif remaining_indexes:
                indexes = range(remaining_indexes.start, max(indexes.stop, remaining_indexes.stop), indexes.step)
            # Requests aim at half of the source's limit, so that it seldom shortens a reply.
            item_count = max(received_count * BATCH_BLOB_BYTES // (2 * size_bytes + 1), 1)
            request_count = PREFETCHED_BATCH_COUNT
            yield reply
    finally:
        for _, task in pending:
            task.cancel()
        await asyncio.gather(*(task for _, task in pending), return_exceptions=True)


async def _fetch_batch(source: Source, entry_type: type, request: FetchRecords) -> RecordBatch[Any]:
    batch: RecordBatch[Any] = await source.call(request, bind_entry_type(RecordBatch, entry_type))
    if not batch.records:
        raise ReplicationError(f"the source has no entry with index={request.first_index}")
    return batch
