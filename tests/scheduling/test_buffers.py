import numpy as np
import pytest

from padsum.scheduling.stock import LinkStock, StockTable


@pytest.mark.parametrize(("peer_pad_bytes", "expected_capacity_bytes"), [(1000, np.inf), (50_000, 2200)])
def test_direction_that_has_reached_its_senders_target_shows_no_capacity(peer_pad_bytes, expected_capacity_bytes):
    table = StockTable()
    table.buffers.set_target(0, 50_000, ())
    table.buffers.set_target(1, peer_pad_bytes, ())
    stock = LinkStock(np.array([56_100.0]), np.array([1000.0]), outgoing_bytes=np.array([55_000.0]))
    for now in range(30):
        table.record_report(0, [1], stock, now, 3.0, 100_000)
    assert table.build_network([0, 1], [0], (), 30).capacity_bytes[1, 0] == expected_capacity_bytes
