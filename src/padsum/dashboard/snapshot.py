"""The data behind the dashboard page. A follower takes it from the leader."""

import asyncio
import math

import msgspec
import numpy as np

from padsum.clock import get_monotonic_time
from padsum.config.nodes import CoordinatorConfig
from padsum.coordinator.operator import OperatorService
from padsum.coordinator.replica import RoundReplica
from padsum.coordinator.requests import RoundInfo
from padsum.coordinator.status import FederationStatus
from padsum.coordinator.status_text import iterate_problems
from padsum.errors import PadsumError
from padsum.transport.rpc import RpcClient
from padsum.transport.tls import Identity, create_client_context

ROUND_COUNT = 100
LEADER_TIMEOUT_S = 3.0
# The cache bounds the leader's work for any number of viewers. Its lifetime grows with the link table.
MIN_CACHE_S = 1.0
CACHE_S_PER_HOSPITAL = 0.01


class GetSnapshot(msgspec.Struct, frozen=True, tag=True):
    """A follower's request to the leader."""


class Snapshot(msgspec.Struct, frozen=True):
    """`stock_bytes` and `rates_bytes_per_s` are little-endian float32 arrays, with NaN for a link without a report.

    They hold the upper triangle, row by row, of the matrix whose axes are `status.hospitals`.
    """

    status: FederationStatus
    problems: list[str]
    rounds: list[RoundInfo]
    stock_bytes: bytes
    rates_bytes_per_s: bytes


class SnapshotSource:
    def __init__(self, config: CoordinatorConfig, replica: RoundReplica, operators: OperatorService) -> None:
        context = create_client_context(config.credentials)
        self._peers = {
            peer.coordinator_id: RpcClient(peer.address, context, Identity("coordinator", str(peer.coordinator_id)))
            for peer in config.peers
            if peer.coordinator_id != config.coordinator_id
        }
        self._replica = replica
        self._operators = operators
        self._lock = asyncio.Lock()
        self._cached: Snapshot | None = None
        self._expires_at = -math.inf

    async def get_snapshot(self) -> Snapshot:
        """Return the leader's snapshot, or this replica's own if no leader answers."""
        if (leader_id := self._replica.leader_id) is not None and leader_id in self._peers:
            try:
                return await self._peers[leader_id].call(GetSnapshot(), Snapshot, LEADER_TIMEOUT_S)
            except PadsumError:
                pass
        return await self.get_local_snapshot(GetSnapshot())

    async def get_local_snapshot(self, _: GetSnapshot) -> Snapshot:
        async with self._lock:
            if self._cached is None or get_monotonic_time() >= self._expires_at:
                status = await self._operators.get_status(include_links=True)
                rounds = await self._operators.read_rounds(ROUND_COUNT) if self._replica.is_caught_up else []
                self._cached = Snapshot(
                    msgspec.structs.replace(status, links=()),
                    list(iterate_problems(status)),
                    rounds,
                    *_pack_links(status),
                )
                self._expires_at = get_monotonic_time() + max(MIN_CACHE_S, CACHE_S_PER_HOSPITAL * len(status.hospitals))
            return self._cached


def _pack_links(status: FederationStatus) -> tuple[bytes, bytes]:
    indexes = {hospital.hospital_id: index for index, hospital in enumerate(status.hospitals)}
    links = [link for link in status.links if link.link[0] in indexes and link.link[1] in indexes]
    rows, columns = ([indexes[link.link[end]] for link in links] for end in (0, 1))
    matrices = np.full((2, len(indexes), len(indexes)), np.nan, "<f4")
    matrices[:, rows, columns] = [link.stock_bytes for link in links], [link.rate_bytes_per_s for link in links]
    triangle = np.triu_indices(len(indexes), 1)
    return matrices[0][triangle].tobytes(), matrices[1][triangle].tobytes()
