"""Whole schedules in simulated time. The simulation raises if a round takes key that a link does not hold."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from padsum.masking.layout import compute_pad_bytes
from padsum.masking.policy import create_policy
from padsum.masking.task import Task
from padsum.scheduling.decisions import WaitCause
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.simulation import AFTER_KEY_FETCH, DURING_UNMASK, Dropouts, Environment, Outages, Simulation

FIVE_DROPOUTS = (Dropouts(5),)


def create_rates(count=40, sigma=0.0, dead_count=0, rate=10_000):
    generator = np.random.default_rng(7)
    upper = np.triu_indices(count, 1)
    values = rate * generator.lognormal(0, sigma, len(upper[0]))
    values[generator.choice(len(values), dead_count, replace=False)] = 0
    rates = np.zeros((count, count))
    rates[upper] = values
    return rates + rates.T


def simulate(environment, duration_s, **settings):
    policy = create_policy(len(environment.rates))
    simulation = Simulation(
        policy,
        RoundSettings(interval_s=0, **settings),
        partial(compute_pad_bytes, Task("training", 150_000, 127)),
        environment,
    )
    simulation.run_until(lambda _: simulation.now >= duration_s)
    return simulation


def count_inclusions(simulation):
    participant_ids = [hospital_id for simulated in simulation.rounds for hospital_id in simulated.participant_ids]
    return np.bincount(participant_ids, minlength=len(simulation.rates))


def get_updates_per_hour(simulation):
    return count_inclusions(simulation).sum() * 3600 / simulation.now


@pytest.mark.parametrize(
    ("rates", "min_updates_per_hour"),
    [
        (create_rates(), 77_000),
        (create_rates(sigma=0.3), 63_000),
        (create_rates(sigma=0.6, dead_count=20), 52_000),
        (create_rates(dead_count=40), 64_000),
        (create_rates(sigma=1.2), 44_000),
        (create_rates(sigma=0.3, dead_count=156), 38_000),
    ],
)
def test_striped_rounds_approach_the_key_roofline(rates, min_updates_per_hour):
    simulation = simulate(Environment(rates, dropouts=FIVE_DROPOUTS), 90)

    assert get_updates_per_hour(simulation) >= min_updates_per_hour
    assert all(simulated.participant_ids for simulated in simulation.rounds)
    assert count_inclusions(simulation).min() >= 0.7 * len(simulation.rounds)


@pytest.mark.parametrize(("graph_degree", "min_updates_per_hour"), [(0, 5000), (13, 14_500)])
def test_graph_rounds_approach_the_key_roofline(graph_degree, min_updates_per_hour):
    simulation = simulate(Environment(create_rates()), 300, scheme="graph", graph_degree=graph_degree)

    assert get_updates_per_hour(simulation) >= min_updates_per_hour
    assert all(len(simulated.participant_ids) == 40 for simulated in simulation.rounds)


def test_complete_graph_takes_turns_around_a_dead_link():
    rates = create_rates(16, rate=200_000)
    rates[2, 5] = rates[5, 2] = 0

    inclusions = count_inclusions(simulate(Environment(rates), 40, scheme="graph"))

    assert inclusions.min() >= 4
    assert inclusions[2] + inclusions[5] == inclusions.max()


def test_site_with_slow_links_neither_slows_the_others_nor_is_left_out():
    rates = create_rates()
    rates[0] *= 0.1
    rates[:, 0] *= 0.1

    simulation = simulate(Environment(rates, dropouts=FIVE_DROPOUTS), 90)

    assert get_updates_per_hour(simulation) >= 70_000
    assert count_inclusions(simulation)[0] >= 6


def test_site_with_many_dead_links_gets_rounds_with_fewer_stripes():
    rates = create_rates()
    rates[3, 10:25] = rates[10:25, 3] = 0

    simulation = simulate(Environment(rates, dropouts=FIVE_DROPOUTS), 90)

    assert get_updates_per_hour(simulation) >= 66_000
    assert count_inclusions(simulation)[3] >= 3


@pytest.mark.parametrize(("hospital_count", "keyless_count"), [(12, 1), (13, 1), (16, 1), (40, 25), (40, 29)])
def test_rounds_run_while_min_participants_hospitals_have_key(hospital_count, keyless_count):
    rates = create_rates(hospital_count, rate=100_000)
    rates[:keyless_count] = rates[:, :keyless_count] = 0
    min_participants = create_policy(hospital_count).min_participants

    inclusions = count_inclusions(simulate(Environment(rates), 30))

    assert (inclusions.sum() > 0) == (hospital_count - keyless_count >= min_participants)
    assert not inclusions[:keyless_count].any()


def test_link_whose_key_expires_before_it_fills_a_pad_does_not_stop_the_rounds():
    rates = create_rates()
    rates[1, 2] = rates[2, 1] = 7000

    simulation = simulate(Environment(rates, lifetime_s=32), 60)

    assert len(simulation.rounds) >= 10


def test_rounds_stop_in_an_outage_and_resume_at_full_size():
    simulation = simulate(Environment(create_rates(), lifetime_s=90, dropouts=FIVE_DROPOUTS), 10)
    simulation.rates[:] = 0
    simulation.run_until(lambda _: simulation.now >= 15)
    round_count = len(simulation.rounds)
    simulation.run_until(lambda _: simulation.now >= 60)
    assert len(simulation.rounds) == round_count
    assert simulation.last_wait.cause is WaitCause.KEY_SHORTAGE

    simulation.rates[:] = create_rates()
    simulation.run_until(lambda _: len(simulation.rounds) > round_count)
    assert simulation.now < 64
    assert len(simulation.rounds[-1].layout.contributor_ids) == 40


def test_spares_catch_up_with_more_dropouts_than_expected():
    simulation = simulate(Environment(create_rates(), dropouts=(Dropouts(12),)), 60)

    assert sum(not simulated.participant_ids for simulated in simulation.rounds) == 1


def test_dropouts_miss_at_most_one_fast_round():
    dropouts = (Dropouts(5, duration_s=0.2),)
    simulation = simulate(Environment(create_rates(rate=1e7), training_s=0.02, round_s=0.1, dropouts=dropouts), 15)

    assert count_inclusions(simulation).sum() / len(simulation.rounds) >= 32
    assert len(simulation.rounds) >= 90


def test_wait_that_brings_failed_sites_back_is_not_cut_short():
    """Each round fails five sites for nearly 3 s, so the rounds wait for them in most of their cycle."""
    dropouts = (Dropouts(3, (AFTER_KEY_FETCH,), 2.7), Dropouts(2, (DURING_UNMASK,), 3.0))
    simulation = simulate(Environment(create_rates(rate=20_000), round_s=0.35, dropouts=dropouts), 100)
    assert get_updates_per_hour(simulation) > 83_000


def test_large_federation_rotates_a_subset_of_holders():
    environment = Environment(create_rates(150, sigma=0.6), round_s=0.8, dropouts=(Dropouts(19, zipf_exponent=0.8),))

    simulation = simulate(environment, 60)

    assert get_updates_per_hour(simulation) >= 330_000
    assert count_inclusions(simulation).sum() / len(simulation.rounds) >= 120
    assert max(len(simulated.layout.holder_ids) for simulated in simulation.rounds) <= 64


@pytest.mark.parametrize("zipf_exponent", [0, 0.8])
def test_first_rounds_of_a_leader_have_spares_for_a_subset_of_unreliable_holders(zipf_exponent):
    dropouts = (Dropouts(50, zipf_exponent=zipf_exponent),)
    simulation = simulate(Environment(create_rates(400, sigma=0.3), round_s=0.8, dropouts=dropouts), 0)

    simulation.run_until(lambda _: len(simulation.rounds) >= 4)

    assert all(simulated.participant_ids for simulated in simulation.rounds)
    assert simulation.rounds[0].layout.spare_count >= 1.5 * 64 * 50 / 400


def test_regions_with_slow_links_between_them_take_turns():
    rates = create_rates()
    rates[:20, 20:] *= 0.1
    rates[20:, :20] *= 0.1

    simulation = simulate(Environment(rates, dropouts=FIVE_DROPOUTS), 120)

    assert get_updates_per_hour(simulation) >= 14_000
    assert count_inclusions(simulation).min() >= len(simulation.rounds) / 4


def test_small_federation_does_not_wait_for_its_slowest_links():
    rates = create_rates(12, dead_count=13)
    rates[rates == 0] = 138
    np.fill_diagonal(rates, 0)

    simulation = simulate(Environment(rates, dropouts=(Dropouts(1),)), 200)

    assert len(simulation.rounds) >= 5


def test_rounds_run_with_half_of_the_links_dead():
    simulation = simulate(Environment(create_rates(sigma=0.3, dead_count=390), dropouts=FIVE_DROPOUTS), 180)

    assert get_updates_per_hour(simulation) >= 9000
    assert np.count_nonzero(count_inclusions(simulation)) >= 36


def test_key_that_expires_before_links_hold_a_round_is_named():
    simulation = simulate(Environment(create_rates(), lifetime_s=31), 20)

    for end_s in (25, 30, 35):
        simulation.run_until(lambda state, end_s=end_s: state.now >= end_s)
        assert simulation.last_wait.cause is WaitCause.KEY_SHORTAGE
        assert simulation.last_wait.is_key_expiring
    assert "780 of them hold at most about 10.0 KB" in simulation.last_wait.reason
    assert "key.lifetime_s" in simulation.last_wait.reason


def test_hospital_with_too_few_links_is_named_with_the_links_that_it_needs():
    rates = create_rates(rate=1e7)
    rates[3, 9:] = rates[9:, 3] = 0
    simulation = simulate(Environment(rates, dropouts=FIVE_DROPOUTS), 10)

    (excluded,) = simulation.scheduler.get_excluded_hospitals(simulation.now)
    assert (excluded.hospital_id, excluded.usable_link_count, excluded.peer_ids) == (3, 8, tuple(range(9, 40)))
    assert count_inclusions(simulation)[3] == 0

    peer_ids = list(excluded.peer_ids[: excluded.missing_link_count])
    rates[3, peer_ids] = rates[peer_ids, 3] = 1e7
    simulation = simulate(Environment(rates, dropouts=(Dropouts(5, duration_s=0),)), 10)
    assert not simulation.scheduler.get_excluded_hospitals(simulation.now)
    assert count_inclusions(simulation)[3] > 0


def test_hospital_that_the_planner_never_includes_is_named():
    rates = create_rates()
    rates[3, 13:] = rates[13:, 3] = 0
    simulation = simulate(Environment(rates, dropouts=FIVE_DROPOUTS), 45)

    assert count_inclusions(simulation)[3] == 0
    (excluded,) = simulation.scheduler.get_excluded_hospitals(simulation.now)
    assert (excluded.hospital_id, excluded.usable_link_count) == (3, 12)


def test_hubs_are_the_holders_of_a_sparse_network():
    rates = create_rates(200, sigma=0.3)
    rates[48:, 48:] = 0

    simulation = simulate(Environment(rates, hub_count=48, dropouts=(Dropouts(25),)), 40)

    assert len(simulation.scheduler.get_link_table(simulation.now)) == np.count_nonzero(rates) // 2
    assert all(max(simulated.layout.holder_ids) < 48 for simulated in simulation.rounds)
    assert get_updates_per_hour(simulation) >= 350_000
    assert count_inclusions(simulation).min() >= len(simulation.rounds) / 5


def test_links_that_fail_by_distance_keep_their_spanning_groups():
    positions = np.random.default_rng(1).random((30, 2))
    distances = np.linalg.norm(positions - positions[:, None], axis=2)
    rates = 10 ** (5 - 2 * distances) * (distances > 0) * (distances < 0.8)

    simulation = simulate(Environment(rates, dropouts=(Dropouts(4),)), 200)

    assert sum(not simulated.participant_ids for simulated in simulation.rounds) <= 1
    assert len(simulation.rounds) >= 40
    assert count_inclusions(simulation).all()


@pytest.mark.parametrize("seed", range(12))
def test_faster_links_do_not_lower_the_throughput(seed):
    generator = np.random.default_rng(seed)
    count = int(generator.integers(20, 41))
    rates = create_rates(count, sigma=generator.choice([0, 0.3, 1]), dead_count=count * generator.choice([0, 0, 2]))
    regions = generator.integers(0, generator.integers(2, 4), count)
    is_faster = [
        regions == regions[:, None],
        generator.random(rates.shape) < 0.1,
        np.broadcast_to(generator.random(count) < 0.2, rates.shape),
    ][seed % 3]
    faster_rates = rates * np.where(is_faster | is_faster.T, generator.choice([2, 10]), 1)

    before, after = (
        get_updates_per_hour(simulate(Environment(values, dropouts=(Dropouts(count // 8),), min_step_s=0.26), 90))
        for values in (rates, faster_rates)
    )

    assert after >= 0.94 * before


@pytest.mark.parametrize(("region_count", "site_count", "factor"), [(2, 0, 30), (2, 0, 5), (32, 6, 5)])
def test_faster_regions_or_sites_do_not_slow_a_uniform_network(region_count, site_count, factor):
    rates, regions, is_fast_site = create_rates(32), np.arange(32) % region_count, np.arange(32) < site_count
    is_faster = (regions == regions[:, None]) | is_fast_site | is_fast_site[:, None]

    before, after = (
        get_updates_per_hour(simulate(Environment(values, dropouts=(Dropouts(4),), min_step_s=0.26), 120))
        for values in (rates, rates * np.where(is_faster, factor, 1))
    )

    assert after >= 0.96 * before


def test_pool_per_direction_costs_little_on_uneven_links_with_outages():
    environment = Environment(create_rates(sigma=0.6, dead_count=78), outages=Outages(0.09, 8), min_step_s=0.26)
    shared, split = (simulate(replace(environment, has_split_pools=is_split), 120) for is_split in (False, True))
    assert get_updates_per_hour(split) > 0.92 * get_updates_per_hour(shared)
    assert count_inclusions(split).min() > 0.5 * len(split.rounds)


def test_graph_scheme_draws_only_what_the_sending_direction_holds():
    simulation = simulate(Environment(create_rates(12), has_split_pools=True), 200, scheme="graph")
    assert len(simulation.rounds) >= 4


def test_sparse_graph_waits_instead_of_leaving_out_most_hospitals_with_too_few_links():
    rates = create_rates(16, rate=200_000)
    rates[12:, 12:] = rates[0] = rates[:, 0] = 0

    simulation = simulate(Environment(rates, hub_count=12), 40, scheme="graph", graph_degree=12)

    assert not simulation.rounds
