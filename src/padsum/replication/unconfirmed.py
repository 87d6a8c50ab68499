"""An entry that is not known to be committed may be on one disk only, so it counts only together with its blobs."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

from padsum.replication.records import LogPosition, LogRecord
from padsum.replication.stalls import STALL_CHECK_INTERVAL_S
from padsum.replication.store import AnyStore

BlobFinder = Callable[[bytes], Awaitable[bytes | None]]


async def find_incomplete_index(store: AnyStore, commit_index: int, find_blob: BlobFinder) -> int | None:
    """Return the first entry after `commit_index` with a lost blob. The caller holds `store.lock`.

    A blob that `find_blob` supplies is repaired. Transient ones are ignored, since their loss costs no saved work.
    An unreadable blob is not known to be lost, so DiskReadError is raised unless `find_blob` supplies it.
    """
    first_index = max(commit_index, store.state.index) + 1
    async for entry in store.iterate_entries(first_index, store.head_state.index + 1):
        for digest in () if store.log_format.is_transient(entry) else store.log_format.get_blob_digests(entry):
            if not await _ensure_blob(store, entry, digest, find_blob):
                return int(entry.index)
    return None


async def _ensure_blob(store: AnyStore, entry: object, digest: bytes, find_blob: BlobFinder) -> bool:
    """Return whether `store` holds the blob. A peer's copy replaces one whose verification fails or is late."""
    verification = asyncio.create_task(store.run_read(partial(store.blobs.verify_blob, entry, digest)))
    try:
        while True:
            has_ended, _ = await asyncio.wait([verification], timeout=STALL_CHECK_INTERVAL_S)
            if has_ended and verification.exception() is None and verification.result() is not None:
                return True
            if (data := await find_blob(digest)) is not None:
                await store.write_blob(entry, digest, data)
                return True
            if has_ended:
                return verification.result() is not None
    finally:
        verification.cancel()


async def find_reinstatable_records(store: AnyStore, witnessed: LogPosition, work_index: int) -> list[LogRecord[Any]]:
    """Return the replaced records up to `witnessed`, if they hold work and would replace none of the present log.

    A witness holds only committed entries, so these were replaced as unconfirmed by mistake. The present log's last
    work is at `work_index`. The caller holds `store.lock`.
    """
    log_format = store.log_format
    for archived in await store.read_replaced_records():
        records = [record for record in archived if record.entry.index <= witnessed.index]
        if not records or records[-1].position != witnessed or (first := records[0].entry).index <= work_index:
            continue
        work = [record.entry for record in records if log_format.get_result_digest(record.entry) is not None]
        is_intact = all([await store.verify_blobs(entry) for entry in work])
        if work and is_intact and await store.has_entry(first.index - 1, first.previous_hash):
            return records
    return []
