"""Carries what a leader has learned outside the log, the key stock and the failure history, to its successor.

It only affects scheduling. A successor that lacks it learns the same from the hospitals, more slowly.
"""

import asyncio
import contextlib
from collections.abc import Callable

from padsum.clock import get_monotonic_time
from padsum.replication.messages import Request
from padsum.replication.peers import PeerSet

# A successor after a crash gets the last periodic copy. Large copies are sent less often.
MIN_INTERVAL_S = 2.0
MAX_BYTES_PER_S = 20_000
SEND_TIMEOUT_S = 1.0


class ShareMemory(Request, frozen=True):
    data: bytes


class LeaderMemory:
    """`export_memory` is set while this coordinator leads."""

    def __init__(self, peers: PeerSet) -> None:
        self.export_memory: Callable[[], bytes] | None = None
        self._peers = peers
        self._latest: tuple[bytes, float] | None = None

    def get_memory(self) -> tuple[bytes, float] | None:
        """Return the latest leader's memory and its age in seconds."""
        return self._latest and (self._latest[0], get_monotonic_time() - self._latest[1])

    async def store_memory(self, request: ShareMemory) -> None:
        self._latest = request.data, get_monotonic_time()

    async def send_memory(self, *replica_ids: int) -> int:
        """Return the size of the memory, once those replicas have it or after SEND_TIMEOUT_S."""
        if self.export_memory is None:
            return 0
        await self.store_memory(request := ShareMemory(self.export_memory()))
        calls = [self._peers.by_id[key].call(request, type(None)) for key in replica_ids]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SEND_TIMEOUT_S):
                await asyncio.gather(*calls, return_exceptions=True)
        return len(request.data)

    async def run(self) -> None:
        while True:
            size_bytes = await self.send_memory(*(peer.replica_id for peer in self._peers.get_live_peers()))
            await asyncio.sleep(max(size_bytes / MAX_BYTES_PER_S, MIN_INTERVAL_S))
