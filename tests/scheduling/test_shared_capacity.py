"""The simulation raises whenever a round takes more than a link or a capacity group holds."""

import math

import numpy as np
import pytest

from padsum.errors import ConfigError
from padsum.masking.layout import Layout
from padsum.masking.policy import Policy
from padsum.scheduling.admission import build_empty_network, compute_paced_load, estimate_demand
from padsum.scheduling.availability import HospitalState
from padsum.scheduling.capacity import SharedCapacity, Trunk
from padsum.scheduling.scheduler import Allocation, Scheduler
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.simulation import Dropouts, Environment, SimulatedJob, Simulation
from padsum.scheduling.stock import LinkStock, StockTable

COUNT = 24
POLICY = Policy(2, 12)
RATES = 10_000 * (1 - np.eye(COUNT))
NEAR_IDS, FAR_IDS = tuple(range(19)), tuple(range(19, COUNT))
TWO_REGIONS = SharedCapacity(100_000, (Trunk(NEAR_IDS, FAR_IDS, 70_000),))


def compute_pad_bytes(contributor_count, holder_count, stripe_count):
    return 100_000 // stripe_count


def simulate(jobs, duration_s, settings=None, **environment):
    environment = Environment(RATES, round_s=0.1, training_s=0.0, min_step_s=0.2, **environment)
    simulation = Simulation(POLICY, settings or RoundSettings(interval_s=0), jobs, environment)
    simulation.run_until(lambda _: simulation.now >= duration_s)
    return simulation


def report_links(table, hospital_id, now=0.0, stock_bytes=1e6, rate=10_000.0, **fields):
    peer_ids = np.arange(hospital_id + 1, COUNT)
    stock = LinkStock(np.full(len(peer_ids), stock_bytes), np.full(len(peer_ids), rate), **fields)
    table.record_report(hospital_id, peer_ids, stock, now, 3.0, 20_000)


def build_network(table):
    return table.build_network(list(range(COUNT)), range(COUNT), (), 0.0)


def propose_buffered_round(table, cohort_ids=None, draw_limits=None, is_split=False):
    """Return the scheduler of a new job, after its first decision on empty buffers."""
    scheduler = Scheduler(POLICY, RoundSettings(interval_s=0), table)
    scheduler.usable_lifetime_s = 270.0
    scheduler.availability.set_members(range(COUNT), 0.0, cohort_ids)
    scheduler.availability.set_states(range(COUNT), HospitalState.READY, 0.0)
    for hospital_id in range(COUNT):
        outgoing_bytes = np.zeros(COUNT - 1 - hospital_id) if is_split else None
        draw_limit = (draw_limits or {}).get(hospital_id)
        report_links(
            table, hospital_id, stock_bytes=0, draw_limit_bytes_per_s=draw_limit, outgoing_bytes=outgoing_bytes
        )
    scheduler.plan_next_round(0.0, compute_pad_bytes, compute_pad_bytes)
    return scheduler


def test_varying_holder_sets_beat_any_fixed_one():
    simulation = simulate([SimulatedJob("study", compute_pad_bytes, cohort_ids=range(15))], 60)

    # With one spare and all 24 holders, a link within the cohort supplies two pads of 21 stripes.
    fixed_round_count = 60 * 10_000 / (2 * 100_000 / 21)
    assert len(simulation.rounds) > 1.2 * fixed_round_count
    assert all(len(item.participant_ids) == 15 for item in simulation.rounds)
    assert all(set(range(15, COUNT)) <= set(item.layout.holder_ids) for item in simulation.rounds)


@pytest.mark.parametrize("has_split_pools", [False, True])
def test_regional_job_leaves_the_trunk_to_the_job_that_needs_it(has_split_pools):
    jobs = [
        SimulatedJob("all", compute_pad_bytes, interval_s=15),
        SimulatedJob("regional", compute_pad_bytes, cohort_ids=range(15)),
    ]
    simulation = simulate(jobs, 90, capacity=TWO_REGIONS, has_split_pools=has_split_pools)

    paced = [item for item in simulation.rounds if item.job_name == "all"][:6]
    assert [(item.ended_at // 15, len(item.participant_ids)) for item in paced] == [(i, COUNT) for i in range(6)]
    # If all held, the trunk would leave key for two regional rounds.
    assert len(simulation.rounds) - len(paced) >= 30
    limiting_groups = simulation.scheduler.get_network(range(COUNT), simulation.now).list_limiting_groups()
    assert "device of hospital 0" in [group.name for group in limiting_groups]
    assert "device of hospital 23" not in [group.name for group in limiting_groups]


@pytest.mark.parametrize(
    "settings", [RoundSettings(interval_s=0), RoundSettings("graph", 6, 0), RoundSettings("graph", 0, 0)]
)
def test_rounds_stay_within_overlapping_groups(settings):
    trunks = (Trunk(tuple(range(8)), tuple(range(8, COUNT)), 400_000), Trunk(NEAR_IDS, tuple(range(12, 30)), 600_000))
    capacity, dropouts = SharedCapacity(150_000, trunks), (Dropouts(1, duration_s=0.2),)

    assert len(simulate(compute_pad_bytes, 90, settings, capacity=capacity, dropouts=dropouts).rounds) >= 2


def test_wait_names_the_group_and_no_link():
    wait = simulate(compute_pad_bytes, 2, capacity=SharedCapacity(20_000)).last_wait

    assert "from the device of hospital" in wait.reason and "20.0 KB/s" in wait.reason
    assert not wait.links


def test_report_of_an_outsider_does_not_restore_a_trunks_reserved_key():
    table = StockTable(TWO_REGIONS)
    report_links(table, 5, group_bytes={"trunk 1": 10_000})
    table.reserve_round(1, Layout("striped", (0, 1, 20), (0, 1, 20)), 1000)

    report_links(table, 5, group_bytes={"trunk 1": 10_500})
    assert build_network(table).group_stock_bytes[-1] == 6500
    table.record_draws(0, [1])
    report_links(table, 0, group_bytes={"trunk 1": 7000})
    report_links(table, 5, group_bytes={"trunk 1": 7100})
    assert build_network(table).group_stock_bytes[-1] == 7000


def test_hospital_reports_only_its_own_groups():
    table = StockTable(TWO_REGIONS)
    report_links(table, 0, group_bytes={"device of hospital 0": 500, "device of hospital 1": 0})

    assert build_network(table).group_stock_bytes[:2].tolist() == [500, math.inf]


def test_pool_no_longer_limits_a_site_that_has_begun_to_buffer():
    table = StockTable(TWO_REGIONS)
    report_links(table, 0, group_bytes={"device of hospital 0": 0, "trunk 1": 0})
    report_links(table, 1, now=9.0, group_bytes={"trunk 1": 700})
    report_links(table, 0, now=10.0, buffered_bytes=5000)

    assert build_network(table).group_stock_bytes[[0, -1]].tolist() == [math.inf, 700]


def test_idle_link_in_a_group_does_not_count_as_full():
    table = StockTable(SharedCapacity(trunks=TWO_REGIONS.trunks))
    for now in range(20):
        report_links(table, 0, now, stock_bytes=0)

    assert build_network(table).capacity_bytes[[1, 20], 0].tolist() == [0, math.inf]


def test_hospitals_refill_only_what_the_next_rounds_use():
    table = StockTable(TWO_REGIONS)
    everywhere = propose_buffered_round(table)
    regional = propose_buffered_round(table, range(15))

    pad_sizes = [scheduler.key_demand.pad_bytes for scheduler in (everywhere, regional)]
    assert table.groups.get_link_demands(0) == dict.fromkeys(NEAR_IDS[1:], (min(pad_sizes), sum(pad_sizes)))
    assert tuple(table.groups.get_link_demands(20)) == NEAR_IDS
    everywhere.release_demand()
    assert not table.groups.get_link_demands(20)


def test_trunk_whose_key_would_expire_first_is_not_drawn():
    table = StockTable(SharedCapacity(trunks=(Trunk(NEAR_IDS, FAR_IDS, 100),)))
    propose_buffered_round(table)

    assert tuple(table.groups.get_link_demands(0)) == NEAR_IDS[1:]
    assert not any(map(table.groups.get_link_demands, FAR_IDS))


def test_site_with_a_low_draw_limit_stops_holding_and_slows_no_round():
    table = StockTable()
    scheduler = propose_buffered_round(table, draw_limits={3: 5000})

    assert set(range(COUNT)) - set(scheduler.key_demand.layout.holder_ids) == {3}
    assert scheduler.period_s < 1.2 * propose_buffered_round(StockTable()).period_s
    assert len(table.groups.get_link_demands(3)) == COUNT - 1


def test_outage_does_not_lower_the_usual_rates():
    table = StockTable()
    assert table.get_peak_rates(list(range(COUNT)), COUNT) is None
    for rate in (10_000, 0):
        report_links(table, 0, rate=rate)

    assert (table.get_peak_rates(list(range(COUNT)), COUNT) == 10_000).all()


def test_buffered_link_without_a_rate_counts_with_that_of_its_trunk():
    """At a start, the only rate may be a first estimate of a link outside the trunk."""
    table = StockTable(SharedCapacity(trunks=(Trunk((0, 1), tuple(range(2, COUNT)), 40_000),)))
    for hospital_id in (0, 1):
        peer_ids = np.arange(hospital_id + 1, COUNT)
        zeros = np.zeros(len(peer_ids))
        stock = LinkStock(zeros, 100.0 * (peer_ids == 1), outgoing_bytes=zeros)
        table.record_report(hospital_id, peer_ids, stock, 0.0, 3.0, 20_000)
    rates = table.get_peak_rates(list(range(COUNT)), 2)
    assert rates[1, 0] == 100 and (rates[2:] == 40_000).all()


def test_paced_round_does_not_move_to_the_trunk_while_it_waits_for_it():
    network = build_empty_network(range(COUNT), RATES, TWO_REGIONS.list_groups(range(COUNT)), 800)
    # Regional rounds have used their devices meanwhile, beside which the unused trunk looks cheap.
    network.group_usages_s[:19] = 50

    demand = estimate_demand(network, POLICY, RoundSettings(interval_s=9), compute_pad_bytes, None)

    assert demand.key_demand.layout.holder_ids == NEAR_IDS


def test_waiting_round_keeps_the_holders_for_which_key_is_buffered():
    table = StockTable(SharedCapacity(100_000))
    scheduler = propose_buffered_round(table, range(12), is_split=True)
    holder_ids = scheduler.key_demand.layout.holder_ids
    # Another job's rounds make the devices of two of these holders expensive.
    table.groups.subtract_pads(np.array([22]), np.array([23]), 10**8)
    scheduler.plan_next_round(1.0, compute_pad_bytes, compute_pad_bytes)

    assert scheduler.key_demand.layout.holder_ids == holder_ids
    assert propose_buffered_round(table, range(12), is_split=True).key_demand.layout.holder_ids != holder_ids


def test_hospitals_behind_a_slow_trunk_take_turns():
    simulation = simulate(compute_pad_bytes, 200, capacity=SharedCapacity(100_000, (Trunk(NEAR_IDS, FAR_IDS, 50_000),)))

    counts = np.bincount(np.concatenate([item.participant_ids for item in simulation.rounds]))[list(FAR_IDS)]
    assert counts.max() < len(simulation.rounds) / 2
    assert counts.min() > 0.8 * counts.max()


@pytest.mark.parametrize(("connected_count", "dead_id"), [(13, None), (COUNT, 20)])
def test_no_key_is_buffered_while_hospitals_or_links_may_be_starting(connected_count, dead_id):
    table = StockTable(TWO_REGIONS)
    scheduler = Scheduler(POLICY, RoundSettings(interval_s=60), table)
    scheduler.availability.set_members(range(COUNT), 0.0)
    scheduler.availability.set_states(range(connected_count), HospitalState.TRAINING, 0.0)
    has_demands = []
    for now in (0.0, 2.0, 4.0):
        for hospital_id in range(COUNT):
            report_links(table, hospital_id, now, stock_bytes=0, rate=10_000.0 * (hospital_id != dead_id))
        scheduler.plan_next_round(now, compute_pad_bytes, compute_pad_bytes, allocation=Allocation(job_count=2))
        has_demands.append(bool(table.groups.get_link_demands(0)))

    assert has_demands == [False, False, True]


def test_paced_loads_add_up_per_pool():
    network = build_empty_network(range(COUNT), RATES, TWO_REGIONS.list_groups(range(COUNT)), 800)
    everywhere, regional = (
        estimate_demand(network, POLICY, RoundSettings(interval_s=interval_s), compute_pad_bytes, cohort_ids)
        for interval_s, cohort_ids in ((12, None), (6, range(15)))
    )

    load = compute_paced_load(network, [everywhere])
    assert load.group.name == "trunk 1"
    assert load.utilization == pytest.approx(5 * 19 * everywhere.key_demand.pad_bytes / 12 / 70_000)
    assert everywhere.period_s / 12 + regional.period_s / 6 > 1
    assert compute_paced_load(network, [everywhere, everywhere]).utilization == 2 * load.utilization
    assert compute_paced_load(network, [everywhere, regional]).utilization < load.utilization + regional.period_s / 6


@pytest.mark.parametrize(
    ("hospital_count", "hub_count", "expected_count"), [(300, 128, 128), (140, 128, 64), (150, 150, 64)]
)
def test_more_hubs_hold_only_for_many_other_hospitals(hospital_count, hub_count, expected_count):
    network = build_empty_network(range(hospital_count), np.full((hospital_count, hub_count), 10_000.0), (), 800)
    demand = estimate_demand(network, Policy(8, 18), RoundSettings(interval_s=0), compute_pad_bytes, None)

    assert len(demand.key_demand.layout.holder_ids) == expected_count


@pytest.mark.parametrize("arguments", [((), (1,), 1), ((0,), (-1,), 1), ((0,), (1,), 0), ((0,), (1,), math.nan)])
def test_invalid_trunk_is_refused(arguments):
    with pytest.raises(ConfigError, match=r"key\.trunk"):
        Trunk(*arguments)
