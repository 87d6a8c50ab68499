"""Reads committed entries and blobs from the first replica that answers, so that no commit waits for one disk."""

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any, Generic, TypeVar

from padsum.errors import PadsumError
from padsum.replication.blobs import has_digest
from padsum.replication.errors import BlobUnavailableError, DiskReadError, DiskStalledError
from padsum.replication.messages import FetchBlob
from padsum.replication.peers import Peer, PeerSet
from padsum.replication.records import EntryT, LogRecord, StateT
from padsum.replication.store import READ_BATCH_COUNT, ReplicaStore
from padsum.replication.transfer import fetch_records

# Another replica is asked after this share of the failure timeout, which grows with the load and the size of the blobs.
HEDGE_DELAY_SHARE = 0.25

Result = TypeVar("Result")
Read = Coroutine[Any, Any, Result]


class HedgedReader(Generic[EntryT, StateT]):
    """Asks the own disk first, unless a read of it is already late, and then each live peer."""

    def __init__(self, store: ReplicaStore[EntryT, StateT], peers: PeerSet) -> None:
        self._store, self._peers = store, peers

    async def read_records(self, first_index: int, count: int) -> list[LogRecord[EntryT]]:
        """Return up to `count` committed records. A peer answers only if its log contains this replica's commit."""
        store, committed = self._store, self._store.snapshots[0].position
        indexes = range(max(first_index, 1), min(first_index + count, committed.index + 1))
        if not indexes or store.is_cached(indexes.start):
            return await store.read_records(indexes.start, len(indexes))
        return await self._read_first(
            partial(store.read_records, indexes.start, len(indexes)),
            lambda peer: fetch_records(peer, indexes.start, len(indexes), store.log_format.entry_type, committed),
        )

    async def read_state_field(
        self, index: int, get_from_state: Callable[[StateT], Result], get_from_entry: Callable[[EntryT], Result | None]
    ) -> Result:
        """Return a field of the state after the committed entry `index`.

        No hash covers a peer's states, so its entries are searched for the last one that sets the field.
        `get_from_entry` returns None for all others.
        """
        store, committed = self._store, self._store.snapshots[0].position

        async def read_own() -> Result:
            return get_from_state((await store.run_read(partial(store.segments.read_state, index))).state)

        async def search_peer(peer: Peer) -> Result:
            for end_index in range(index + 1, 1, -READ_BATCH_COUNT):
                start = max(end_index - READ_BATCH_COUNT, 1)
                records = await fetch_records(peer, start, end_index - start, store.log_format.entry_type, committed)
                for record in reversed(records):
                    if (value := get_from_entry(record.entry)) is not None:
                        return value
            return get_from_state(store.log_format.initial_state)

        return await self._read_first(read_own, search_peer)

    async def has_entry(self, index: int, entry_hash: bytes) -> bool:
        """Unconfirmed entries count too. The store has them in memory."""
        if not 0 < index < self._store.state.index:
            return await self._store.has_entry(index, entry_hash)
        return any(record.entry.entry_hash == entry_hash for record in await self.read_records(index, 1))

    async def read_blob(self, digest: bytes) -> bytes:
        """Return the verified content. BlobUnavailableError means that every reachable disk was read and lacks it."""

        async def verify_content(read: Callable[[], Read[bytes | None]], is_verified: bool) -> bytes:
            if (data := await read()) is None or not (is_verified or has_digest(data, digest)):
                raise BlobUnavailableError(f"no reachable coordinator has an intact copy of blob {digest.hex()}")
            return data

        return await self._read_first(
            lambda: verify_content(partial(self._store.read_blob, digest), is_verified=True),
            lambda peer: verify_content(partial(peer.call, FetchBlob(digest), bytes), is_verified=False),
        )

    async def _read_first(
        self, read_own: Callable[[], Read[Result]], read_peer: Callable[[Peer], Read[Result]]
    ) -> Result:
        """Start the next source when one fails or is late. While one is late, those that have failed are asked again.

        If all fail, raise the error of a disk that may hold the data, or else that of the own disk, source None.
        """
        delay_s = HEDGE_DELAY_SHARE * self._peers.failure_timeout_s
        sources = deque[Peer | None]([None, *self._peers.get_live_peers()])
        if self._store.pending_read_s > delay_s:
            sources.rotate(-1)
        pending: dict[asyncio.Task[Result], Peer | None] = {}
        errors: dict[Peer | None, PadsumError] = {}
        try:
            while sources or pending:
                if sources:
                    source = sources.popleft()
                    pending[asyncio.create_task(read_own() if source is None else read_peer(source))] = source
                done, _ = await asyncio.wait(pending, timeout=delay_s, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    source = pending.pop(task)
                    try:
                        return task.result()
                    except PadsumError as error:
                        errors[source] = error
                if not (done or sources):
                    sources += [item for item in (None, *self._peers.get_live_peers()) if item not in pending.values()]
        finally:
            # A read of the own disk ends only with its thread, so the cancellation is not awaited.
            for task in pending:
                if not task.cancel():
                    task.exception()
        disk_errors = (error for error in errors.values() if isinstance(error, DiskReadError | DiskStalledError))
        raise next(disk_errors, errors[None])
