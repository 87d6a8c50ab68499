"""What a coordinator can tell operators without a leader: the log from which `padsum recover` would continue."""

from typing import TYPE_CHECKING

from padsum.protocol.log import Entry, LogState
from padsum.replication.store import ReplicaStore

if TYPE_CHECKING:
    from padsum.coordinator.replica import RoundReplica


class RemainingLog:
    """A LogReader of one replica, which may lack the latest commits.

    A log does not record the commit of its own last entries. So until the replica has caught up, as after a restore,
    this reader includes them, as a recovery would.
    """

    def __init__(self, replica: "RoundReplica", store: ReplicaStore[Entry, LogState]) -> None:
        self._replica, self._store = replica, store

    @property
    def state(self) -> LogState:
        return self._store.state if self._replica.is_caught_up else self._store.head_state

    async def read_entries(self, first_index: int, count: int) -> list[Entry]:
        records = await self._store.read_records(first_index, min(count, self.state.index + 1 - first_index))
        return [record.entry for record in records]

    async def read_blob(self, digest: bytes) -> bytes:
        return await self._replica.read_blob(digest)
