"""Finds links that draw from one pool: a draw on one of them lowers the stock of the others."""

import asyncio
from collections.abc import Collection, Mapping
from typing import NamedTuple

from padsum.clock import get_monotonic_time
from padsum.keys.buffer import destroy_blocks
from padsum.keys.device import DeviceApi, choose_key_bytes
from padsum.keys.etsi import DeviceStatus
from padsum.protocol.key_messages import BufferDemand

MAX_PROBE_COUNT = 8
# A probe takes what the pool generates in PROBE_S, within these bounds and a third of its stock. A full pool shows no
# rate, and is discarding key anyway.
PROBE_S = 0.5
MIN_PROBE_KEY_COUNT = 8
MAX_PROBE_REQUEST_COUNT = 8
MAX_PROBE_BYTES = 32 << 10


class StatusSample(NamedTuple):
    status: DeviceStatus
    read_at: float


async def read_statuses(api: DeviceApi, peer_ids: Collection[int]) -> dict[int, StatusSample]:
    async def read_status(peer_id: int) -> tuple[int, DeviceStatus | None, float]:
        return peer_id, await api.read_status(peer_id), get_monotonic_time()

    results = await asyncio.gather(*map(read_status, peer_ids))
    return {peer_id: StatusSample(status, read_at) for peer_id, status, read_at in results if status is not None}


async def find_shared_pools(api: DeviceApi, peer_ids: list[int], rates: Mapping[int, float]) -> list[frozenset[int]]:
    """Return the peers of each pool that has several. `rates` has the bytes/s of the links that showed growth."""
    pools: list[frozenset[int]] = []
    for peer_id in peer_ids[:: -(-len(peer_ids) // MAX_PROBE_COUNT)]:
        sharing_ids = frozenset(() if any(peer_id in pool for pool in pools) else peer_ids)
        # Another application's draw can coincide with one probe.
        for _ in range(2):
            if len(sharing_ids) > 1:
                sharing_ids = await _probe_link(api, peer_id, sharing_ids, rates)
        if len(sharing_ids) > 1:
            pools.append(sharing_ids)
    return pools


async def _probe_link(
    api: DeviceApi, peer_id: int, candidate_ids: frozenset[int], rates: Mapping[int, float]
) -> frozenset[int]:
    """Draw and destroy key of one link. Return the candidates whose stock has lost at least half as much."""
    before = await read_statuses(api, candidate_ids)
    if peer_id not in before:
        return frozenset()
    status = before[peer_id].status
    size_bytes = int(min(PROBE_S * rates.get(peer_id, MAX_PROBE_BYTES / PROBE_S), MAX_PROBE_BYTES))
    key_bytes = choose_key_bytes(status, BufferDemand(size_bytes))
    key_count = min(size_bytes // key_bytes, MAX_PROBE_REQUEST_COUNT * status.max_key_per_request)
    key_count = min(max(key_count, MIN_PROBE_KEY_COUNT), status.stock_bytes // 3 // key_bytes)
    if key_count < MIN_PROBE_KEY_COUNT or (drawn := await api.draw_keys(peer_id, key_count, key_bytes, status)) is None:
        return frozenset()
    destroy_blocks([drawn.block])
    lowered_ids = set()
    for other_id, after in (await read_statuses(api, before)).items():
        first = before[other_id]
        expected_bytes = first.status.stock_bytes + rates.get(other_id, 0.0) * (after.read_at - first.read_at)
        if first.status.max_key_count > 0:
            expected_bytes = min(expected_bytes, first.status.capacity_bytes)
        if expected_bytes - after.status.stock_bytes >= len(drawn.block.material) / 2:
            lowered_ids.add(other_id)
    return frozenset(lowered_ids if peer_id in lowered_ids else ())
