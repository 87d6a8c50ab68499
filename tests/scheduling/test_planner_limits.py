"""Rounds that the holders' memory, dead links or a trunk limit."""

from collections import Counter
from functools import partial

import numpy as np
import pytest

from padsum.coordinator.monitoring.links import divide_groups
from padsum.masking.layout import Layout, compute_pad_bytes
from padsum.masking.policy import Policy
from padsum.masking.task import Task
from padsum.scheduling.capacity import SharedCapacity, Trunk
from padsum.scheduling.scheduler import MAX_RETRIES_PER_S
from padsum.scheduling.settings import MAX_UNVERIFIED_PAD_BYTES, RoundSettings
from padsum.scheduling.simulation import Environment, SimulatedJob, Simulation
from tests.scheduling.test_simulated_schedules import create_rates

POLICY = Policy(1, 11)


def create_job(name, value_count, **fields):
    return SimulatedJob(name, partial(compute_pad_bytes, Task(name, value_count, 127)), **fields)


def run_jobs(jobs, environment, duration_s, scheme="striped"):
    simulation = Simulation(POLICY, RoundSettings(scheme=scheme), jobs, environment)
    simulation.run_until(lambda _: simulation.now >= duration_s)
    return simulation.rounds


@pytest.mark.parametrize("job_count", [1, 2])
def test_senders_and_jobs_take_turns_at_hubs_that_cannot_hold_all_their_pads(job_count):
    jobs = [create_job(str(index), 40_000_000, cohort_ids=range(2, 24)) for index in range(job_count)]
    rounds = run_jobs(jobs, Environment(create_rates(24, rate=1e9), hub_count=2, initial_age_s=10), 10)
    for item in rounds:
        active_rounds = [other for other in rounds if other.opened_at <= item.opened_at < other.ended_at]
        held_bytes = sum(len(other.layout.contributor_ids) * other.pad_bytes for other in active_rounds)
        assert held_bytes <= MAX_UNVERIFIED_PAD_BYTES
    counts = Counter((item.job_name, key) for item in rounds for key in item.participant_ids)
    assert len(counts) == 22 * job_count and min(counts.values()) >= 2


@pytest.mark.parametrize("interval_s", [0, 5])
def test_smaller_jobs_do_not_keep_a_large_one_from_the_memory_of_their_hubs(interval_s):
    jobs = [
        create_job("first", 8_000_000, cohort_ids=range(2, 14), round_s=1.0),
        create_job("second", 8_000_000, cohort_ids=range(2, 14), round_s=1.37),
        create_job("tiny", 1000, cohort_ids=range(2, 14), interval_s=1),
        create_job("large", 60_000_000, cohort_ids=range(2, 14), interval_s=interval_s, start_s=5),
    ]
    environment = Environment(create_rates(14, rate=1e9), hub_count=2, initial_age_s=10, min_step_s=0.05)
    counts = Counter(item.job_name for item in run_jobs(jobs, environment, 20) if item.opened_at >= 5)
    assert min(counts[job.name] for job in jobs) >= 3
    assert counts["tiny"] >= 14


def test_jobs_that_wait_for_hubs_share_a_limit_on_their_decisions():
    jobs = [create_job(str(index), 1000, cohort_ids=range(2, 14)) for index in range(40)]
    simulation = Simulation(POLICY, RoundSettings(), jobs, Environment(create_rates(14), hub_count=2))
    simulation.live_at[0] = 1000
    simulation.run_until(lambda _: simulation.now >= 2)
    initial_count = simulation.decision_count
    simulation.run_until(lambda _: simulation.now >= 10)
    assert simulation.last_wait.reason.startswith("waiting for hubs")
    assert simulation.decision_count - initial_count <= 10 * MAX_RETRIES_PER_S


@pytest.mark.parametrize("seed", range(6))
def test_complete_graph_keeps_running_on_the_only_hospitals_without_dead_links_among_them(seed):
    generator, rates = np.random.default_rng(seed), create_rates(18)
    is_dead = np.triu(generator.random(rates.shape) < 0.3)
    clique = generator.choice(18, POLICY.min_participants, replace=False)
    is_dead[np.ix_(clique, clique)] = False
    rates[is_dead | is_dead.T] = 0
    rounds = run_jobs([create_job("job", 1000, interval_s=5)], Environment(rates), 60, scheme="graph")
    assert len(rounds) >= 10


@pytest.mark.parametrize(("bytes_per_s", "has_dead_links"), [(1, False), (100, False), (10**6, False), (10**6, True)])
def test_trunk_is_named_only_if_it_keeps_a_hospital_out_of_paced_rounds(bytes_per_s, has_dead_links):
    rates = create_rates(16)
    if has_dead_links:
        rates[15] = rates[:, 15] = 0
    environment = Environment(rates, capacity=SharedCapacity(trunks=(Trunk(tuple(range(15)), (15,), bytes_per_s),)))
    simulation = Simulation(POLICY, RoundSettings(), [create_job("job", 5000, interval_s=10)], environment)
    simulation.run_until(lambda _: len(simulation.rounds) >= 12)
    network = simulation.scheduler.get_network(range(16), simulation.now)

    is_scarce = bytes_per_s < 10**6
    assert any(15 not in each.layout.contributor_ids for each in simulation.rounds[-4:]) == (
        is_scarce or has_dead_links
    )
    assert len(simulation.scheduler.list_excluding_groups(network, simulation.now)) == is_scarce
    assert simulation.scheduler.list_excluding_groups(network, simulation.now + 3600) == []


def test_busy_trunk_is_not_named_for_hospitals_whose_links_are_dead():
    rates = create_rates(16)
    rates[13:] = rates[:, 13:] = 0
    capacity = SharedCapacity(trunks=(Trunk(tuple(range(12)), (12, 13, 14, 15), 875),))
    environment, jobs = Environment(rates, capacity=capacity, lifetime_s=60), [create_job("job", 5000, interval_s=10)]
    simulation = Simulation(POLICY, RoundSettings(timeout_s=8), jobs, environment)
    simulation.run_until(lambda _: len(simulation.rounds) >= 20)
    assert all(12 in each.layout.contributor_ids for each in simulation.rounds[-4:])
    network = simulation.scheduler.get_network(range(16), simulation.now)
    assert simulation.scheduler.list_excluding_groups(network, simulation.now) == []


def test_only_a_trunk_that_a_delayed_round_uses_limits_it_and_its_links():
    trunk = Trunk(tuple(range(12)), tuple(range(12, 24)), 5000)
    environment = Environment(create_rates(24), capacity=SharedCapacity(trunks=(trunk,)))
    simulation = Simulation(POLICY, RoundSettings(), [create_job("job", 5000, cohort_ids=range(6, 18))], environment)
    simulation.run_until(lambda _: len(simulation.rounds) >= 3)
    network = simulation.scheduler.get_network(range(24), simulation.now)
    local_layout = Layout("striped", tuple(range(11)), tuple(range(11)))

    assert network.list_limiting_groups([]) == network.list_limiting_groups([local_layout]) == []
    [group] = network.list_limiting_groups([simulation.rounds[-1].layout])
    divided = divide_groups(network, [group])
    assert divided.rates[12:, :12].sum() == pytest.approx(trunk.bytes_per_s)
    assert divided.stock_bytes[12:, :12].sum() <= network.group_stock_bytes[0] + 1
    assert (divided.rates[:12, :12] == network.rates[:12, :12]).all()
