"""Copies records and blobs from one store to another: for catching up, and for backups."""

import contextlib
from collections.abc import Awaitable, Callable, Iterable
from typing import Protocol, TypeVar

from padsum.errors import PadsumError
from padsum.protocol.log import get_blob_digests
from padsum.protocol.signing import compute_digest
from padsum.replication.errors import ReplicationError
from padsum.replication.messages import MAX_FETCHED_RECORD_COUNT, FetchBlob, FetchRecords, RecordBatch
from padsum.replication.segments import Record
from padsum.replication.store import ReplicaStore

# A batch ends with the record that takes its blobs past this size.
BATCH_BLOB_BYTES = 4 * 2**20

Reply = TypeVar("Reply")


class Source(Protocol):
    async def call(self, request: object, reply_type: type[Reply]) -> Reply: ...


async def read_batch(store: ReplicaStore, request: FetchRecords) -> RecordBatch:
    batch, size_bytes = RecordBatch([], {}, []), 0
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
            if compute_digest(data := await source.call(FetchBlob(digest), bytes)) == digest:
                return data
    return None


async def fetch_records(source: Source, first_index: int, count: int) -> list[Record]:
    """Return exactly `count` records, without their blobs."""
    records: list[Record] = []
    while len(records) < count:
        index, batch_count = first_index + len(records), min(count - len(records), MAX_FETCHED_RECORD_COUNT)
        batch = await source.call(FetchRecords(index, batch_count, with_blobs=False), RecordBatch)
        if not batch.records:
            raise ReplicationError(f"the source has no entry with index={index}")
        records += batch.records
    return records


async def copy_log(
    store: ReplicaStore,
    source: Source,
    index: int,
    entry_hash: bytes,
    find_blob: Callable[[bytes], Awaitable[bytes | None]],
    require_current: Callable[[], None] = lambda: None,
) -> None:
    """Make `store` hold the entries of `source` up to `index`, with their blobs. The caller holds `store.lock`.

    Entries that conflict with them are replaced. `require_current` raises if that is no longer permitted.
    A blob that `find_blob` cannot supply either is left to the scrubber.
    """
    if await store.contains(index, entry_hash):
        return
    common_index = min(store.head_state.index, index - 1)
    is_prefix_verified = False
    while common_index < index:
        # Without space only entries without blobs can be stored, so a whole batch would be discarded.
        count = min(index - common_index, MAX_FETCHED_RECORD_COUNT if store.has_space else 1)
        batch = await source.call(FetchRecords(common_index + 1, count), RecordBatch)
        if not batch.records:
            raise ReplicationError(f"the source has no entry with index={common_index + 1}")
        if not await store.contains(common_index, batch.records[0].entry.previous_hash):
            if is_prefix_verified:
                raise ReplicationError("the log of the source has changed during the transfer")
            common_index, is_prefix_verified = await _find_common_index(store, source, common_index), True
            continue
        last = batch.records[-1].entry
        if last.index == index and last.entry_hash != entry_hash:
            raise ReplicationError(f"the source has another entry at index={index}")
        for digest in batch.missing_digests:
            if (data := await find_blob(digest)) is not None:
                batch.blobs[digest] = data
        require_current()
        await store.append(batch.records, batch.blobs)
        for record in batch.records:
            for digest in get_blob_digests(record.entry.body):
                if digest in batch.missing_digests and digest not in batch.blobs:
                    store.damaged_blobs[digest] = record.entry
        common_index, is_prefix_verified = last.index, True


async def _find_common_index(store: ReplicaStore, source: Source, conflict_index: int) -> int:
    """Return the last index at which both logs agree. They differ at `conflict_index`, and usually only there."""
    count = 2
    while conflict_index > 1:
        first_index = max(conflict_index - count, 1)
        request = FetchRecords(first_index, conflict_index - first_index, with_blobs=False)
        theirs = (await source.call(request, RecordBatch)).records
        ours = await store.read_records(first_index, request.count)
        common = [own.entry.index for own, other in zip(ours, theirs, strict=False) if own.entry == other.entry]
        if common:
            return common[-1]
        conflict_index, count = first_index, MAX_FETCHED_RECORD_COUNT
    return 0
