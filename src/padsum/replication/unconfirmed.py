"""An entry that is not known to be committed may be on one disk only, so it counts only together with its blobs."""

from collections.abc import Awaitable, Callable
from functools import partial

from padsum.replication.store import AnyStore

BlobFinder = Callable[[bytes], Awaitable[bytes | None]]


async def find_incomplete_index(store: AnyStore, commit_index: int, find_blob: BlobFinder) -> int | None:
    """Return the first entry after `commit_index` with a lost blob. The caller holds `store.lock`.

    A blob that `find_blob` supplies is repaired. Transient ones are ignored, since their loss costs no saved work.
    """
    first_index = max(commit_index, store.state.index) + 1
    async for entry in store.iterate_entries(first_index, store.head_state.index + 1):
        for digest in () if store.log_format.is_transient(entry) else store.log_format.get_blob_digests(entry):
            if await store.run_in_thread(partial(store.blobs.verify_blob, entry, digest)) is None:
                if (data := await find_blob(digest)) is None:
                    return int(entry.index)
                await store.write_blob(entry, digest, data)
    return None
