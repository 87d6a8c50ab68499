"""Liveness and fairness of several jobs on one key budget, in simulated time."""

from functools import partial

import numpy as np
import pytest

from padsum.keys.health import MIN_BIAS_TEST_BYTES
from padsum.masking.policy import Policy
from padsum.scheduling.buffers import MIN_BUFFERED_PAD_BYTES
from padsum.scheduling.capacity import SharedCapacity
from padsum.scheduling.decisions import WaitCause
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.simulated_links import SimulatedLinks
from padsum.scheduling.simulation import Environment, Outages, SimulatedJob, Simulation
from tests.scheduling.test_simulated_schedules import create_rates

HOSPITAL_COUNT = 16
RATE = 10_000
TOTAL_RATE = RATE * HOSPITAL_COUNT * (HOSPITAL_COUNT - 1) / 2


def compute_pad_bytes(key_s, contributor_count, holder_count, stripe_count):
    """With 13 stripes, the two pads of a link take `key_s` seconds of its key."""
    return int(key_s * RATE / 2 * 13 / stripe_count)


def create_job(name, key_s, **fields):
    return SimulatedJob(name, partial(compute_pad_bytes, key_s), **fields)


def simulate(jobs, duration_s, rates=None, seed=0, **conditions):
    rates = create_rates(HOSPITAL_COUNT) if rates is None else rates
    environment = Environment(rates, report_interval_s=0.5, min_step_s=0.05, **conditions)
    simulation = Simulation(Policy(1, 10), RoundSettings(), jobs, environment, seed)
    return run_until(simulation, duration_s)


def run_until(simulation, end_s):
    simulation.run_until(lambda _: simulation.now >= end_s)
    return simulation


def list_rounds(simulation, name, start_s=0.0):
    return [item for item in simulation.rounds if item.job_name == name and item.opened_at >= start_s]


def get_key_fraction(simulation, name, start_s=0.0):
    drawn_bytes = sum(item.drawn_bytes for item in list_rounds(simulation, name, start_s))
    return drawn_bytes / (TOTAL_RATE * (simulation.now - start_s))


def get_longest_gap(simulation, name):
    return np.diff([0, *(item.opened_at for item in list_rounds(simulation, name)), simulation.now]).max()


def count_rounds_by_interval(simulation, job):
    """Return the saved rounds in each complete interval."""
    times = [item.ended_at - job.start_s for item in list_rounds(simulation, job.name) if item.participant_ids]
    count = int((simulation.now - job.start_s) // job.interval_s)
    return np.bincount(np.floor_divide(times, job.interval_s).astype(int), minlength=count)[:count].tolist()


@pytest.mark.parametrize(
    "conditions",
    [
        {},
        {"has_split_pools": True},
        {"rates": create_rates(HOSPITAL_COUNT, rate=1e6), "capacity": SharedCapacity(RATE * (HOSPITAL_COUNT - 1))},
    ],
    ids=["links", "split_links", "site_devices"],
)
def test_large_and_small_unpaced_job_share_equally_and_the_small_one_never_stops(conditions):
    simulation = simulate([create_job("large", 20), create_job("small", 1)], 220, **conditions)

    assert 0.38 < get_key_fraction(simulation, "large") < 0.55
    assert 0.42 < get_key_fraction(simulation, "small") < 0.58
    assert get_longest_gap(simulation, "small") < 8


def test_unpaced_jobs_share_what_a_paced_one_leaves_by_weight():
    paced = create_job("paced", 4, interval_s=10)
    simulation = simulate([create_job("light", 1), create_job("heavy", 1, weight=3), paced], 150)

    assert count_rounds_by_interval(simulation, paced) == [1] * 15
    fractions = {name: get_key_fraction(simulation, name) for name in ("light", "heavy", "paced")}
    assert fractions["heavy"] / fractions["light"] == pytest.approx(3, rel=0.15)
    assert sum(fractions.values()) > 0.95
    for name, fraction in fractions.items():
        assert simulation.allocator.get_key_share(name) == pytest.approx(fraction, abs=0.03)


def test_paced_jobs_that_fit_together_are_on_time_although_one_needs_more_than_half():
    jobs = [create_job("frequent", 3, interval_s=5), create_job("rare", 10, interval_s=50), create_job("unpaced", 1)]
    simulation = simulate(jobs, 150)

    assert [min(count_rounds_by_interval(simulation, job)) for job in jobs[:2]] == [1, 1]


def test_overload_is_shared_max_min_fairly_by_weight():
    modest = create_job("modest", 3, interval_s=30)
    greedy = [create_job("light", 2, interval_s=1), create_job("heavy", 2, interval_s=2, weight=2)]
    simulation = simulate([modest, *greedy, create_job("unpaced", 1)], 180)

    assert count_rounds_by_interval(simulation, modest) == [1] * 6
    assert get_key_fraction(simulation, "light") == pytest.approx(0.3, abs=0.04)
    assert get_key_fraction(simulation, "heavy") == pytest.approx(0.6, abs=0.04)
    assert [simulation.allocator.is_above_share(job.name) for job in (modest, *greedy)] == [False, True, True]
    assert not list_rounds(simulation, "unpaced", 10)
    assert simulation.get_wait("unpaced").cause is WaitCause.KEY


def test_overload_that_the_reported_rates_hide_starves_no_modest_job(monkeypatch):
    """A buffered link in a capacity group reports the group's rate, although its own may be lower."""
    generate_key = SimulatedLinks.generate_key
    monkeypatch.setattr(SimulatedLinks, "generate_key", lambda links, duration_s: generate_key(links, duration_s / 2))
    modest = create_job("modest", 1.5, interval_s=12)
    simulation = simulate([modest, create_job("greedy", 0.6, interval_s=1)], 120)

    assert count_rounds_by_interval(simulation, modest)[1:] == [1] * 9
    assert simulation.allocator.is_above_share("greedy")


def test_tiny_pads_count_with_the_key_that_they_take_from_a_device():
    jobs = [SimulatedJob("tiny", lambda *counts: 70, interval_s=0.05), create_job("modest", 2, interval_s=12)]
    simulation = simulate(jobs, 5, has_split_pools=True)

    assert simulation.scheduler.key_demand.pad_bytes >= MIN_BUFFERED_PAD_BYTES == MIN_BIAS_TEST_BYTES
    assert [simulation.allocator.is_above_share(job.name) for job in jobs] == [True, False]


def test_large_paced_job_with_ample_time_stops_no_unpaced_one():
    paced = create_job("paced", 20, interval_s=600)
    simulation = simulate([paced, create_job("small", 1)], 80)

    assert len(list_rounds(simulation, "paced")) == 1
    assert get_longest_gap(simulation, "small") < 8


def test_large_paced_round_opens_early_enough_for_a_repetition_and_stops_no_unpaced_job():
    paced = create_job("paced", 20, interval_s=60)
    simulation = simulate([paced, create_job("other", 3, interval_s=10), create_job("small", 0.5)], 240)

    assert count_rounds_by_interval(simulation, paced) == [1] * 4
    assert max(item.opened_at % 60 for item in list_rounds(simulation, "paced", 120)) < 20
    assert get_longest_gap(simulation, "small") < 15


def test_large_round_precedes_a_small_one_whose_interval_ends_slightly_earlier():
    large, small = create_job("large", 22, interval_s=60, start_s=3), create_job("small", 8, interval_s=30)
    simulation = simulate([large, small], 63)

    assert [item.job_name for item in simulation.rounds[:3]] == ["small", "large", "small"]
    assert count_rounds_by_interval(simulation, small) == [1, 1]


def test_key_for_a_later_interval_leaves_room_in_a_small_store():
    """The links hold 12 s of key, and the paced rounds take more than that together."""
    paced = [create_job(str(index), 4, interval_s=40) for index in range(4)]
    simulation = simulate([*paced, create_job("small", 2)], 160, lifetime_s=42)

    assert [count_rounds_by_interval(simulation, job) for job in paced] == [[1] * 4] * 4
    assert sum(item.drawn_bytes for item in simulation.rounds) > 0.93 * 160 * TOTAL_RATE


@pytest.mark.parametrize("sigma", [0.4, 0.6])
def test_large_paced_job_is_on_time_on_very_uneven_links(sigma):
    large = create_job("large", 14, interval_s=60)
    paced = [create_job(str(index), 1.5, interval_s=15) for index in range(3)]
    rates = create_rates(HOSPITAL_COUNT, sigma)
    simulation = simulate([large, *paced, create_job("small", 0.5)], 180, rates, outages=Outages(0.03, 8))

    assert count_rounds_by_interval(simulation, large) == [1] * 3


@pytest.mark.parametrize(("key_s", "expected_spare_count"), [(0.2, 2), (2, 4), (3.3, 2)])
def test_paced_round_keeps_more_spares_after_a_quiet_time_if_it_cannot_be_repeated(key_s, expected_spare_count):
    jobs = [create_job("paced", key_s, interval_s=2), create_job("unpaced", 2)]
    simulation = simulate(jobs, 90, create_rates(32))

    assert list_rounds(simulation, "paced")[-1].layout.spare_count == expected_spare_count


def test_paced_job_that_barely_fits_does_without_that_margin():
    paced = create_job("paced", 2.75, interval_s=3)
    simulation = simulate([paced], 240)

    assert count_rounds_by_interval(simulation, paced)[-30:] == [1] * 30


def test_first_paced_round_takes_fewer_spares_if_it_would_otherwise_miss_its_interval():
    paced = create_job("paced", 26, interval_s=30)
    simulation = simulate([paced, create_job("unpaced", 1)], 60)

    assert count_rounds_by_interval(simulation, paced) == [1, 1]


def test_paced_job_accumulates_its_key_while_its_hospitals_train():
    paced = create_job("paced", 12, interval_s=30, training_s=20)
    simulation = simulate([paced, create_job("small", 1)], 60)

    assert count_rounds_by_interval(simulation, paced) == [1, 1]


@pytest.mark.parametrize("interval_s", [0, 30])
@pytest.mark.parametrize(
    "fields", [{"key_s": 200}, {"key_s": 8, "training_s": 1e6}, {"key_s": 8, "cohort_ids": range(9)}], ids=str
)
def test_job_that_cannot_open_takes_no_key_from_another(fields, interval_s):
    """The links hold 12 s of key."""
    simulation = simulate(
        [create_job("stuck", interval_s=interval_s, **fields), create_job("small", 3)], 120, lifetime_s=42
    )

    assert not list_rounds(simulation, "stuck")
    assert get_key_fraction(simulation, "small", 40) > 0.95


def test_job_that_stops_fitting_releases_its_reservation():
    jobs = [create_job("large", 30, interval_s=60), create_job("small", 0.2)]
    simulation = simulate(jobs, 10, lifetime_s=90)
    simulation.rates[:] *= 0.2
    run_until(simulation, 25)

    assert simulation.get_wait("large").is_endless
    assert len(list_rounds(simulation, "small", 10)) >= 15


def test_key_that_a_reservation_does_not_need_in_time_is_used():
    """The large job waits 90 s for the slow links of hospitals 12 to 15. The others hold its key after 18 s."""
    rates = create_rates(HOSPITAL_COUNT)
    rates[:12, :12] *= 5
    large = create_job("large", 70, interval_s=150, cohort_ids=range(4, 16))
    simulation = simulate([large, create_job("small", 3, cohort_ids=range(12))], 150, rates)

    assert count_rounds_by_interval(simulation, large) == [1]
    assert sum(item.opened_at < 50 for item in list_rounds(simulation, "small")) >= 30


def test_job_that_starts_late_or_returns_has_saved_up_no_share():
    jobs = [create_job("first", 1), create_job("returning", 1, cohort_ids=range(12)), create_job("late", 1, start_s=80)]
    simulation = simulate(jobs, 10)
    simulation.live_at[:3] = 80
    run_until(simulation, 120)

    fractions = [get_key_fraction(simulation, job.name, 80) for job in jobs]
    assert min(fractions) > 0.75 * max(fractions)


@pytest.mark.parametrize(("other_interval_s", "has_surplus"), [(60, True), (0, False)])
def test_surplus_buys_a_wider_field_and_spares_only_while_no_other_job_wants_it(other_interval_s, has_surplus):
    paced = create_job("paced", 1, interval_s=20, wide_sizer=partial(compute_pad_bytes, 2), start_s=3)
    simulation = simulate([paced, create_job("other", 1, interval_s=other_interval_s)], 50, initial_age_s=200)

    for item in list_rounds(simulation, "paced"):
        stripe_count = len(item.layout.holder_ids) - item.layout.spare_count - item.layout.skip_limit - 1
        assert item.pad_bytes == compute_pad_bytes(1 + has_surplus, 0, 0, stripe_count)
        assert (item.layout.spare_count > 5) == has_surplus
    assert len(list_rounds(simulation, "paced")) == 3


def test_many_jobs_on_one_small_cohort_take_turns_with_few_decisions():
    jobs = [create_job(str(index), 0.7, cohort_ids=range(12)) for index in range(24)]
    simulation = simulate(jobs, 100)

    counts = [len(list_rounds(simulation, job.name)) for job in jobs]
    assert min(counts) >= max(max(counts) - 1, 4)
    assert simulation.decision_count < 20 * len(simulation.rounds)


@pytest.mark.parametrize("seed", range(6))
def test_random_mix_keeps_paced_jobs_on_time_and_unpaced_ones_alive(seed):
    generator = np.random.default_rng(seed)
    jobs = []
    for index, load in enumerate([*(0.4 * generator.dirichlet(np.ones(4))), 0, 0]):
        interval_s = float(generator.choice([10, 20, 40])) * (load > 0)
        cohort_ids = generator.permutation(HOSPITAL_COUNT)[: generator.integers(13, 17)].tolist()
        key_s = max(load * interval_s, 0.1) if load else generator.uniform(0.5, 4)
        jobs.append(create_job(str(index), key_s, interval_s=interval_s, cohort_ids=cohort_ids, start_s=index))
    rates = create_rates(HOSPITAL_COUNT, sigma=0.15 * (seed % 3))
    simulation = simulate(jobs, 130, rates, seed, outages=Outages(0.03, 8))

    assert [min(count_rounds_by_interval(simulation, job)) for job in jobs[:4]] == [1] * 4
    fractions = [get_key_fraction(simulation, job.name) for job in jobs[4:]]
    assert min(fractions) > 0.5 * max(fractions) > 0
