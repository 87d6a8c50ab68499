import numpy as np
import pytest

from padsum.errors import PadsumError
from padsum.masking.layout import Layout
from padsum.scheduling.stock import LinkStock, StockTable

NAN = float("nan")


def report_links(table, stock_bytes, outgoing_bytes, drawn_round_ids=(), now=0.0):
    """Report the links 0-1, 0-2 and 0-3."""
    stock = LinkStock(np.array(stock_bytes), np.full(3, 10.0), outgoing_bytes=np.array(outgoing_bytes))
    table.record_draws(0, drawn_round_ids)
    table.record_report(0, [1, 2, 3], stock, now, 3.0, 0)


def count_pads(table, blocked_links=()):
    """Return the whole pads of 100 bytes that hospital 0 can send to each peer, and that each peer can send to it."""
    table.record_report(1, [2, 3], LinkStock(np.zeros(2), np.zeros(2)), 0.0, 3.0, 0)
    table.record_report(2, [3], LinkStock(np.zeros(1), np.zeros(1)), 0.0, 3.0, 0)
    network = table.build_network([0, 1, 2, 3], [], blocked_links, 0.0)
    pad_counts = network.count_pads(network.stock_bytes, 100).astype(int)
    return pad_counts[0, 1:].tolist(), pad_counts[1:, 0].tolist()


def test_each_direction_of_a_split_link_has_only_its_own_key():
    table = StockTable()
    report_links(table, [390, 190, 190], [300, 90, NAN])
    assert count_pads(table) == ([6, 0, 1], [0, 2, 1])
    assert count_pads(table, [(0, 1)]) == ([0, 0, 1], [0, 2, 1])


def test_reservation_debits_the_direction_of_its_sender_until_a_report_includes_the_draw():
    table = StockTable()
    report_links(table, [400, 400, 400], [200, 200, NAN])
    table.reserve_round(1, Layout("graph", (0, 1, 2, 3), (0, 1, 2, 3), recipients={0: (1,), 2: (0,), 3: (0,)}), 100)
    assert count_pads(table) == ([2, 4, 3], [4, 2, 3])
    report_links(table, [400, 400, 400], [200, 200, NAN])
    assert count_pads(table) == ([2, 4, 3], [4, 2, 3])
    report_links(table, [400, 400, 400], [200, 200, NAN], drawn_round_ids=[1])
    assert count_pads(table) == ([4, 4, 4], [4, 4, 4])


def reserve_rounds(*round_ids):
    table = StockTable()
    report_links(table, [400] * 3, [NAN] * 3)
    for round_id in round_ids:
        table.reserve_round(round_id, Layout("graph", (0, 1), (0, 1), recipients={0: (1,)}), 100)
    return table


def test_draw_of_a_later_round_does_not_release_an_earlier_reservation():
    table = reserve_rounds(1, 2)
    report_links(table, [300] * 3, [NAN] * 3, drawn_round_ids=[2])
    assert count_pads(table)[0] == [2, 3, 3]


def test_report_that_may_precede_a_pruned_round_is_ignored_until_the_next_session():
    table = reserve_rounds(1, 2)
    table.end_round(2, 0.0)
    table.end_round(1, 10.0)
    report_links(table, [900] * 3, [NAN] * 3, drawn_round_ids=[1])
    assert count_pads(table)[0] == [2, 4, 4]
    table.start_session(0)
    report_links(table, [900] * 3, [NAN] * 3)
    assert count_pads(table)[0] == [9, 9, 9]


@pytest.mark.parametrize("is_pruned", [False, True])
def test_round_that_a_hospital_never_reports_as_drawn_stops_counting(is_pruned):
    table = reserve_rounds(1, 2)
    table.end_round(2, 0.0)
    table.end_round(1, 10.0 * is_pruned)
    for now in (20.0, 22.0):
        report_links(table, [900] * 3, [NAN] * 3, drawn_round_ids=[1], now=now)
        assert count_pads(table)[0][0] < 9
    report_links(table, [900] * 3, [NAN] * 3, now=24.0)
    assert count_pads(table)[0] == [9, 9, 9]


def test_small_pad_is_debited_with_its_overhead_on_a_split_link():
    """The buffers hold two pads of up to 100 bytes each, since a smaller one takes as much key."""
    table = StockTable()
    report_links(table, [400, 400, 400], [200, 200, NAN])
    for round_id in (1, 2):
        table.reserve_round(round_id, Layout("graph", (0, 1, 3), (0, 1, 3), recipients={0: (1, 3)}), 10, 100)
    assert count_pads(table) == ([0, 4, 3], [4, 4, 3])


def test_successor_gets_the_capacities_but_no_stock_and_no_report():
    table, successor = StockTable(), StockTable()
    for now in range(0, 200, 2):
        table.record_report(0, [1, 2], LinkStock(np.array([400.0, 10.0 * now]), np.full(2, 10.0)), now, 3.0, 10**6)
    successor.import_state(table.export_state(), 0.0)
    network = successor.build_network([0, 1, 2], [], (), 0.0)
    assert (network.capacity_bytes[1:, 0].tolist(), network.stock_bytes.any()) == ([400, np.inf], False)
    assert successor.select_reporting([0, 1], 0.0) == [1]
    with pytest.raises(PadsumError, match="malformed"):
        successor.import_state(table.export_state()[:-1], 0.0)


def test_key_that_is_left_in_one_direction_does_not_hide_that_the_other_has_stopped():
    table = StockTable()
    for now in range(0, 200, 2):
        stock = LinkStock(np.full(2, 900.0), np.full(2, 10.0), outgoing_bytes=np.array([0.0, 450.0]))
        table.record_report(0, [1, 2], stock, now, 3.0, 200)
    network = table.build_network([0, 1, 2], [], (), 200.0)
    assert network.project_stock(100.0)[1:, 0].tolist() == [900, 1900]
