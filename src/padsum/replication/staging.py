"""Replicates large blobs before their entry is proposed, so that no other entry waits behind them.

No safety rests on it: a replica acknowledges an entry once the blobs are at their final paths, and an append that
fails without them is repeated with them. An entry is proposed only once a majority has taken its blobs.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Sequence
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from padsum.clock import get_monotonic_time
from padsum.errors import PadsumError
from padsum.replication.blobs import STAGING_LIFETIME_S
from padsum.replication.messages import Append, StageBlobs
from padsum.replication.peers import PeerSet
from padsum.replication.records import LogRecord
from padsum.replication.store import AnyStore
from padsum.transport.rpc import RequestTooLargeError, RpcUnavailableError

# Smaller blobs delay other entries by less than the round trip and the fsync that staging adds to their own.
MIN_STAGED_BYTES = 2**20


@dataclass
class Staging:
    """The transfers of one entry's blobs, by replica ID. Each returns its error, if any."""

    tasks: dict[int, asyncio.Task[PadsumError | None]]
    started_at: float
    is_awaited: bool = True

    def has_ended(self, majority: int) -> bool:
        results = [_has_succeeded(task) for task in self.tasks.values() if task.done()]
        return sum(results) >= majority or len(results) == len(self.tasks)

    def collect_errors(self) -> dict[int, PadsumError]:
        ended_tasks = {key: task for key, task in self.tasks.items() if task.done() and not task.cancelled()}
        return {key: error for key, task in ended_tasks.items() if (error := task.result()) is not None}


def is_refusal(error: PadsumError) -> bool:
    """A transfer without a reply shows nothing about what the replica can take."""
    return isinstance(error, RequestTooLargeError) or not isinstance(error, RpcUnavailableError)


def _has_succeeded(task: asyncio.Task[PadsumError | None]) -> bool:
    return not task.cancelled() and task.result() is None


class BlobStager:
    """The leader's side."""

    def __init__(self, store: AnyStore, peers: PeerSet, on_change: Callable[[], None]) -> None:
        self._store, self._peers, self._on_change = store, peers, on_change
        self._stagings: dict[tuple[bytes, ...], Staging] = {}

    def start_staging(self, draft: Any, blobs: tuple[bytes, ...], replica_ids: Collection[int]) -> Staging:
        """`draft` has the body of the entry. A replica that is over one transfer behind the majority is left out."""
        now = get_monotonic_time()
        self.cancel_stagings(now - STAGING_LIFETIME_S)
        late_ids = [
            replica_id
            for staging in self._stagings.values()
            for replica_id, task in staging.tasks.items()
            if not (staging.is_awaited or task.done())
        ]
        staging = self._stagings[self._store.log_format.get_blob_digests(draft)] = Staging({}, now)
        self.start_transfers(staging, draft, blobs, [key for key in replica_ids if late_ids.count(key) <= 1])
        return staging

    def start_transfers(
        self, staging: Staging, draft: Any, blobs: tuple[bytes, ...], replica_ids: Collection[int]
    ) -> None:
        """These replace the replicas' earlier transfers in `staging`, which must have ended."""
        staging.started_at = get_monotonic_time()
        for replica_id in replica_ids:
            task = asyncio.create_task(self._transfer_blobs(replica_id, StageBlobs(draft, blobs)))
            task.add_done_callback(lambda _: self._on_change())
            staging.tasks[replica_id] = task

    def get_free_bytes(self, replica_id: int) -> int:
        heartbeat = self._peers.heartbeats.get(replica_id)
        return self._store.free_bytes if heartbeat is None else heartbeat.status.free_bytes

    def cancel_stagings(self, max_started_at: float) -> None:
        for digests, staging in list(self._stagings.items()):
            if staging.started_at <= max_started_at or not staging.tasks:
                for task in self._stagings.pop(digests).tasks.values():
                    task.cancel()

    async def take_staged_digests(self, replica_id: int, records: Sequence[LogRecord[Any]]) -> set[bytes]:
        """Wait for the transfers of `records` to that replica, and return the blobs that it has. Each counts once."""
        staged_digests = set[bytes]()
        for record in records if self._stagings else ():
            staging = self._stagings.get(digests := self._store.log_format.get_blob_digests(record.entry))
            if staging is not None and (task := staging.tasks.get(replica_id)) is not None:
                await asyncio.wait([task])
                del staging.tasks[replica_id]
                staged_digests.update(digests if _has_succeeded(task) else ())
        return staged_digests

    async def omit_staged_blobs(self, replica_id: int, request: Append[Any]) -> Append[Any]:
        if not (staged_digests := await self.take_staged_digests(replica_id, request.records)):
            return request
        blobs = zip(self._store.list_blob_digests(request.records), request.blobs, strict=True)
        return replace(request, blobs=tuple(b"" if digest in staged_digests else data for digest, data in blobs))

    async def _transfer_blobs(self, replica_id: int, request: StageBlobs[Any]) -> PadsumError | None:
        peer = self._peers.by_id.get(replica_id)
        transfer: Awaitable[None] = (
            self._store.stage_blobs(request.draft, request.blobs)
            if peer is None
            else peer.call(request, type(None), is_staging=True)
        )
        try:
            await transfer
        except PadsumError as error:
            # Its traceback would keep the encoded request in memory.
            error.__context__ = error.__cause__ = None
            return error.with_traceback(None)
        return None
