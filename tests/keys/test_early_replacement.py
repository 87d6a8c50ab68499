"""A link that still has its pad leaves the last key of a shared pool to the links that have none."""

import math
from types import SimpleNamespace
from unittest import mock

import pytest

from padsum.clock import get_monotonic_time
from padsum.keys.buffer import Block
from padsum.keys.device_peer import DevicePeer
from padsum.keys.etsi import DeviceStatus
from padsum.keys.link import BufferedLink
from padsum.keys.refill import Refiller
from padsum.keys.source import Demand
from padsum.protocol.key_messages import BufferDemand, BufferDemands

KEY_BYTES, PAD_BYTES, GROUP_BYTES_PER_S = 32, 26_000, 20_000
LIFETIME_S, MIN_LIFETIME_S = 300.0, 10.0


@pytest.mark.parametrize(
    ("usable_s", "stock_bytes", "group_bytes_per_s", "is_drawn"),
    [
        (5.5, 40_000, GROUP_BYTES_PER_S, False),
        (5.5, 100_000, GROUP_BYTES_PER_S, True),
        (3.0, 40_000, GROUP_BYTES_PER_S, True),
        (-1.0, 40_000, GROUP_BYTES_PER_S, True),
        (5.5, 40_000, math.inf, True),
    ],
    ids=["scarce pool", "ample pool", "last refill", "no pad", "own pool"],
)
async def test_key_is_replaced_early_only_from_spare_stock(usable_s, stock_bytes, group_bytes_per_s, is_drawn):
    demand = BufferDemand(PAD_BYTES, PAD_BYTES, PAD_BYTES, 0, group_bytes_per_s)
    link = BufferedLink(1, 0, LIFETIME_S)
    link.can_offer = lambda _: True
    peer = DevicePeer(0, link, Demand(0.0, BufferDemands(by_peer={0: demand}), MIN_LIFETIME_S, 10**6))
    status = DeviceStatus(stored_key_count=stock_bytes // KEY_BYTES, key_size=8 * KEY_BYTES, max_key_count=10**5)
    api = SimpleNamespace(read_status=mock.AsyncMock(return_value=status))
    refiller = Refiller(mock.Mock(), SimpleNamespace(drain_pools=False), api, mock.Mock(), mock.Mock())
    requested_at = get_monotonic_time() + usable_s + MIN_LIFETIME_S - LIFETIME_S
    key_ids = [b"%16d" % index for index in range(1000)]
    link._outgoing.add_block(Block(0, b"".join(key_ids), bytearray(len(key_ids) * KEY_BYTES), requested_at))

    draw = await refiller._plan_draw(peer)

    assert (draw is not None and draw.key_count * draw.key_bytes >= PAD_BYTES) if is_drawn else draw is None
