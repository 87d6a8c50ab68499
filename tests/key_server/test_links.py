from collections import deque

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from padsum.config.keys import KeySupply, compute_shard_boundaries
from padsum.key_server.links import NO_POOL, LinkTable
from padsum.key_server.pools import Totals
from padsum.scheduling.capacity import Trunk
from tests.support.keys import ManualClock

LIFETIME_S = 20


def create_table(hospital_count=2, first_hospital_id=0, end_hospital_id=None, **supply_fields):
    clock = ManualClock()
    supply = KeySupply(rate_bytes_per_s=4, lifetime_s=LIFETIME_S, **supply_fields)
    table = LinkTable(supply, first_hospital_id, end_hospital_id, clock=clock)
    table.set_hospitals(range(hospital_count))
    return table, clock


@settings(deadline=None, max_examples=150)
@given(
    st.lists(
        st.tuples(st.integers(0, 12), st.sampled_from([0, 1, 4, 8]), st.integers(1, 60), st.integers(0, 22)),
        max_size=30,
    )
)
def test_pool_matches_a_queue_of_dated_bytes(steps):
    table, clock = create_table()
    pools = table.find_pools(0, [1])
    expiry_times, generated_bytes, delivered_bytes = deque(), 0, 0
    for duration_s, rate, size_bytes, min_lifetime_s in steps:
        table.set_rates({(1, 0): rate})
        expiry_times.extend(clock.now + index / rate + LIFETIME_S for index in range(duration_s * rate))
        generated_bytes += duration_s * rate
        clock.now += duration_s
        usable = deque(time for time in expiry_times if time >= clock.now + min_lifetime_s)
        assert table.get_stock(pools, min_lifetime_s, clock.now)[0] == len(usable)
        has_stock, lifetimes_s = table.take_key(pools, size_bytes, min_lifetime_s, clock.now)
        assert has_stock[0] == (len(usable) >= size_bytes)
        if has_stock[0]:
            assert lifetimes_s[0] == usable[0] - clock.now
            expiry_times = deque(list(usable)[size_bytes:])
            delivered_bytes += size_bytes
        live_bytes = sum(time >= clock.now for time in expiry_times)
        expired_bytes = generated_bytes - delivered_bytes - live_bytes
        assert table.get_totals() == Totals(generated_bytes, delivered_bytes, expired_bytes)


def test_shard_holds_the_links_of_its_lower_hospitals():
    table, _ = create_table(5, first_hospital_id=1, end_hospital_id=3)
    assert table.get_links() == [(1, 2), (1, 3), (1, 4), (2, 3), (2, 4)]
    assert (table.find_pools(3, [0, 1, 3, 4, 65535]) != NO_POOL).tolist() == [False, True, False, False, False]


@pytest.mark.parametrize(("standard_only", "expected_stocks"), [(False, [30, 30]), (True, [10, 20])])
def test_directions_share_a_pool_unless_standard_only(standard_only, expected_stocks):
    table, clock = create_table(standard_only=standard_only)
    table.reset_pools(10)
    table.take_key(table.find_pools(0, [1]), 10, 0, clock.now)
    stocks = [table.get_stock(table.find_pools(sender, [1 - sender]), 0, clock.now)[0] for sender in (0, 1)]
    assert stocks == expected_stocks


def test_membership_change_keeps_stock_and_starts_new_links_empty():
    table, clock = create_table(3)
    clock.now += 5
    table.set_hospitals([0, 1, 7])
    clock.now += 1
    assert table.get_links() == [(0, 1), (0, 7), (1, 7)]
    assert table.get_stock(table.find_pools(0, [1, 7]), 0, clock.now).tolist() == [24, 4]
    assert table.get_totals().generated_bytes == 3 * 20 + 3 * 4


@pytest.mark.parametrize("standard_only", [False, True])
def test_draw_takes_from_its_link_and_every_group_that_contains_it(standard_only):
    trunks = (Trunk((0, 1), (2, 3), 1), Trunk((0,), (3,), 2))
    table, clock = create_table(4, site_bytes_per_s=3, trunks=trunks, standard_only=standard_only)
    table.reset_pools(10)
    assert table.take_key(table.find_pools(3, [0, 1, 2]), 4, 0, clock.now)[0].all()
    assert table.get_group_stock(3, 0, clock.now) == {"device of hospital 3": 18, "trunk 1": 2, "trunk 2": 16}
    assert table.get_group_stock(1, 0, clock.now) == {"device of hospital 1": 26, "trunk 1": 2}
    assert [table.get_deliverable_bytes(pool, 0, clock.now) for pool in table.find_pools(2, [0, 3])] == [2, 18]


def test_short_group_supplies_none_of_its_links_and_loses_nothing():
    table, clock = create_table(4, site_bytes_per_s=3, trunks=(Trunk((0, 1), (2, 3), 1),))
    table.reset_pools(10)
    pools = table.find_pools(0, [1, 2, 3])
    assert table.take_key(pools, 6, 0, clock.now)[0].tolist() == [True, False, False]
    assert table.get_stock(pools, 0, clock.now).tolist() == [34, 40, 40]
    assert table.get_group_stock(0, 0, clock.now) == {"device of hospital 0": 24, "trunk 1": 10}


def test_group_key_expires_like_a_links_and_limits_the_pads_lifetime():
    table, clock = create_table(2, site_bytes_per_s=8)
    clock.now += 100
    table.set_hospitals(range(3))
    clock.now += 2
    assert table.get_group_stock(0, 5, clock.now) == {"device of hospital 0": 8 * (LIFETIME_S - 5)}
    assert table.get_group_stock(2, 5, clock.now) == {"device of hospital 2": 16}
    assert table.take_key(table.find_pools(0, [2]), 8, 5, clock.now)[1].tolist() == [5]


def test_unknown_links_are_ignored_and_invalid_rates_refused():
    table, _ = create_table()
    table.set_rates({(0, 9): 1, (1, 1): 1})
    table.set_rates({})
    assert table.get_rates(table.find_pools(0, [1])).tolist() == [4]
    with pytest.raises(ValueError, match="at least 0"):
        table.set_rates({(0, 1): -1})


@pytest.mark.parametrize("shard_by", [None, "higher_id"])
def test_shards_hold_only_the_links_of_hubs_in_equal_parts(shard_by):
    boundaries = compute_shard_boundaries(1000, 8, 64, shard_by)
    shard_links = []
    for first_id, end_id in zip(boundaries, [*boundaries[1:], None], strict=True):
        links = LinkTable(KeySupply(hub_count=64, shard_by=shard_by), first_id, end_id)
        links.set_hospitals(range(1000))
        assert links.find_pools(64, [65, 999]).tolist() == [NO_POOL, NO_POOL]
        shard_links.append(links.get_links())
    expected_links = [(hub_id, peer_id) for hub_id in range(64) for peer_id in range(hub_id + 1, 1000)]
    assert sorted(link for links in shard_links for link in links) == expected_links
    assert all(abs(len(links) - len(expected_links) / 8) < 1000 for links in shard_links)  # Within one hub.


def test_every_shard_needs_a_hub():
    assert compute_shard_boundaries(100, 3, hub_count=3) == [0, 1, 2]
    with pytest.raises(ValueError, match="hub_count=3"):
        compute_shard_boundaries(100, 4, hub_count=3)
