"""Carries what a leader has learned outside the log, the key stock and the failure history, to its successor.

It only affects scheduling. A successor that lacks it learns the same from the hospitals, more slowly.
"""

import asyncio
import contextlib
import logging
from collections.abc import Iterator

from padsum.clock import get_monotonic_time
from padsum.errors import PadsumError
from padsum.protocol.leader.machine import Leader
from padsum.replication.messages import Request
from padsum.replication.peers import PeerSet

# A successor after a crash gets the last periodic copy. Large copies are sent less often.
MIN_INTERVAL_S = 2.0
MAX_BYTES_PER_S = 20_000
SEND_TIMEOUT_S = 1.0

logger = logging.getLogger(__name__)


class ReplicateSchedulerState(Request, frozen=True):
    data: bytes


class SchedulerStateReplicator:
    def __init__(self, peers: PeerSet) -> None:
        self._leader: Leader | None = None
        self._peers = peers
        self._latest: tuple[bytes, float] | None = None

    @contextlib.contextmanager
    def attach_leader(self, leader: Leader) -> Iterator[None]:
        """Give `leader` the memory of its predecessor, and share its own until the block ends."""
        if self._latest is not None:
            (data, received_at), now = self._latest, get_monotonic_time()
            try:
                leader.import_scheduler_state(data, now - received_at, now)
            except PadsumError as error:
                logger.warning("the previous leader's memory is ignored: %s", error)
        self._leader = leader
        try:
            yield
        finally:
            self._leader = None

    async def store_state(self, request: ReplicateSchedulerState) -> None:
        self._latest = request.data, get_monotonic_time()

    async def send_state(self, *replica_ids: int) -> int:
        """Return the size of the memory, once those replicas have it or after SEND_TIMEOUT_S."""
        if self._leader is None:
            return 0
        await self.store_state(
            request := ReplicateSchedulerState(self._leader.export_scheduler_state(get_monotonic_time()))
        )
        calls = [self._peers.by_id[key].call(request, type(None)) for key in replica_ids]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SEND_TIMEOUT_S):
                await asyncio.gather(*calls, return_exceptions=True)
        return len(request.data)

    async def run(self) -> None:
        while True:
            size_bytes = await self.send_state(*(peer.replica_id for peer in self._peers.get_live_peers()))
            await asyncio.sleep(max(size_bytes / MAX_BYTES_PER_S, MIN_INTERVAL_S))
