"""Empties a device's pool, which dates all later key (journal/decisions/declared-key-facts.md)."""

import contextlib
from collections.abc import Awaitable, Callable

from padsum.keys.buffer import destroy_blocks
from padsum.keys.device import DeviceApi, choose_key_bytes
from padsum.keys.etsi import DeviceStatus
from padsum.keys.link import MAX_OFFER_KEY_COUNT
from padsum.keys.shared_pools import PoolTurns
from padsum.protocol.key_messages import BufferDemand

# Draining ends after this many draws that have not taken the stock below its lowest value so far.
MAX_FUTILE_DRAW_COUNT = 50
NEVER_EMPTY_TEXT = (
    "drain_pools needs a status with stored_key_count=0, but the pool gains key between each draw and the next status; "
    "set max_key_age_s instead"
)


async def drain_pool(
    api: DeviceApi,
    turns: PoolTurns,
    peer_id: int,
    read_status: Callable[[], Awaitable[DeviceStatus | None]],
    count_discard: Callable[[int], object],
) -> bool | None:
    """Discard key until a status shows none. Return whether one did, or None after an error of the device."""
    min_stock_bytes, futile_count = None, 0
    async with contextlib.AsyncExitStack() as stack:
        while (status := await read_status()) is not None:
            if not status.stored_key_count or futile_count == MAX_FUTILE_DRAW_COUNT:
                return not status.stored_key_count
            if min_stock_bytes is None or status.stock_bytes < min_stock_bytes:
                min_stock_bytes = status.stock_bytes
            elif (futile_count := futile_count + 1) == 1:
                # The calls now race the generator, and are quickest while no other link makes any.
                await stack.enter_async_context(turns.take_turn())
                continue
            key_bytes = choose_key_bytes(status, BufferDemand(status.stock_bytes))
            key_count = min(max(status.stock_bytes // key_bytes, 1), MAX_OFFER_KEY_COUNT)
            if (drawn := await api.draw_keys(peer_id, key_count, key_bytes, status)) is not None:
                count_discard(len(drawn.block.material))
                destroy_blocks([drawn.block])
            elif peer_id not in api.empty_peer_ids and not await api.reduce_requests(peer_id):
                break
    return None
