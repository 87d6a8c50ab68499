"""Copies records and blobs from one store to another: for catching up, and for backups."""

import contextlib
from collections.abc import Awaitable, Callable, Iterable
from typing import Any, Protocol, TypeVar

from msgspec import Raw

from padsum.errors import PadsumError
from padsum.replication.blobs import has_digest
from padsum.replication.errors import BlobUnavailableError, DamagedLogError, ReplicationError
from padsum.replication.messages import (
    BATCH_BLOB_BYTES,
    MAX_FETCHED_RECORD_COUNT,
    FetchBlob,
    FetchRecords,
    FetchRequest,
    RecordBatch,
)
from padsum.replication.records import LogPosition, Record, bind_entry_type
from padsum.replication.store import AnyStore

Reply = TypeVar("Reply")


class Source(Protocol):
    async def call(self, request: object, reply_type: type[Reply]) -> Reply: ...


async def serve_fetch(store: AnyStore, request: FetchRequest) -> object:
    if isinstance(request, FetchRecords):
        return await read_batch(store, request)
    if isinstance(request, FetchBlob):
        if (data := await store.read_blob(request.digest)) is None:
            raise BlobUnavailableError(f"this coordinator has no intact copy of blob {request.digest.hex()}")
        return data
    try:
        return await store.run_in_thread(store.segments.get_path(request.first_index).read_bytes)
    except OSError as error:
        raise DamagedLogError(request.first_index) from error


async def read_batch(store: AnyStore, request: FetchRecords) -> RecordBatch[Any]:
    if not await store.has_entry(request.target.index, request.target.entry_hash):
        raise ReplicationError(f"the source lacks the requested entry with index={request.target.index}")
    batch, size_bytes = RecordBatch[Any]([], {}, []), 0
    for record in await store.read_records(request.first_index, request.count):
        batch.records.append(record)
        for digest in store.get_needed_digests(record.entry) if request.with_blobs else ():
            if (data := await store.read_blob(digest)) is not None:
                batch.blobs[digest] = data
                size_bytes += len(data)
            elif store.get_needed_digests(record.entry):
                store.damaged_blobs[digest] = record.entry
                batch.missing_digests.append(digest)
        if size_bytes >= BATCH_BLOB_BYTES:
            break
    return batch


async def fetch_blob(sources: Iterable[Source], digest: bytes) -> bytes | None:
    """Return the first intact copy."""
    for source in sources:
        with contextlib.suppress(PadsumError):
            if has_digest(data := await source.call(FetchBlob(digest), bytes), digest):
                return data
    return None


async def fetch_records(source: Source, first_index: int, count: int) -> list[Record[Any]]:
    """Return exactly `count` records, with their entries still encoded and without their blobs."""
    records: list[Record[Any]] = []
    while len(records) < count:
        index, batch_count = first_index + len(records), min(count - len(records), MAX_FETCHED_RECORD_COUNT)
        records += (await _fetch_batch(source, Raw, FetchRecords(index, batch_count, with_blobs=False))).records
    return records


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
        # Without space only entries without blobs can be stored, so a whole batch would be discarded.
        count = min(index - copied_index, MAX_FETCHED_RECORD_COUNT if store.has_space else 1)
        request = FetchRecords(copied_index + 1, count, target=target)
        batch = await _fetch_batch(source, store.log_format.entry_type, request)
        if not await store.has_entry(copied_index, batch.records[0].entry.previous_hash):
            copied_index, backoff_count = max(copied_index - backoff_count, 0), 2 * backoff_count
            continue
        for digest in batch.missing_digests:
            if (data := await find_blob(digest)) is not None:
                batch.blobs[digest] = data
        await store.append_records(batch.records, batch.blobs)
        for record in batch.records:
            for digest in store.get_needed_digests(record.entry):
                if digest in batch.missing_digests and digest not in batch.blobs:
                    store.damaged_blobs[digest] = record.entry
        copied_index = batch.records[-1].entry.index


async def _fetch_batch(source: Source, entry_type: type, request: FetchRecords) -> RecordBatch[Any]:
    batch: RecordBatch[Any] = await source.call(request, bind_entry_type(RecordBatch, entry_type))
    if not batch.records:
        raise ReplicationError(f"the source has no entry with index={request.first_index}")
    return batch
