"""The log from which `padsum recover` would continue."""

from typing import TYPE_CHECKING

from padsum.protocol.log import Entry, LogState
from padsum.replication.store import ReplicaStore

if TYPE_CHECKING:
    from padsum.coordinator.replica import RoundReplica


class LocalLogReader:
    """A LogReader of one replica that includes its unconfirmed entries. They may be on no other disk."""

    def __init__(self, replica: "RoundReplica", store: ReplicaStore[Entry, LogState]) -> None:
        self._replica, self._store = replica, store

    @property
    def state(self) -> LogState:
        return self._store.head_state

    async def read_entries(self, first_index: int, count: int) -> list[Entry]:
        return [record.entry for record in await self._store.read_records(first_index, count)]

    async def read_blob(self, digest: bytes) -> bytes:
        return await self._replica.read_blob(digest)
