"""Jobs on key devices whose links share a trunk or a draw limit."""

import itertools
from dataclasses import replace
from functools import partial

import pytest

from padsum.keys.device_peer import PAD_MARGIN_FACTOR
from padsum.masking.layout import compute_pad_bytes
from padsum.masking.policy import create_policy
from padsum.masking.task import Task
from padsum.scheduling.buffers import is_draw_queued
from padsum.scheduling.capacity import SharedCapacity, Trunk
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.simulation import Environment, SimulatedJob, Simulation
from tests.scheduling.test_simulated_schedules import create_rates

SETTINGS = RoundSettings(timeout_s=8)


def create_job(name, value_count, **fields):
    return SimulatedJob(name, partial(compute_pad_bytes, Task(name, value_count, 127)), **fields)


def run_jobs(jobs, rates, trunk, duration_s, **fields):
    environment = Environment(rates, has_split_pools=True, capacity=SharedCapacity(trunks=(trunk,)), **fields)
    simulation = Simulation(create_policy(len(rates)), SETTINGS, jobs, environment)
    simulation.run_until(lambda _: simulation.now >= duration_s)
    return simulation


def test_unpaced_job_goes_on_without_a_site_whose_draw_limit_paced_jobs_exhaust():
    jobs = [
        create_job("frequent", 6000, interval_s=5),
        create_job("rare", 20_000, interval_s=15, cohort_ids=range(2, 15)),
        create_job("unpaced", 40_000, cohort_ids=range(13)),
    ]
    # Like a draw limit, this group has all links of one site.
    trunk = Trunk((4,), tuple(key for key in range(15) if key != 4), 1500)
    simulation = run_jobs(jobs, create_rates(15, rate=4000), trunk, 100, lifetime_s=100, initial_age_s=30)
    unpaced_rounds = [item for item in simulation.rounds if item.job_name == "unpaced" and item.participant_ids]
    assert any(4 not in item.participant_ids for item in unpaced_rounds)
    assert unpaced_rounds[-1].ended_at > simulation.now - 60


def test_devices_buffer_no_more_for_a_round_than_a_trunk_generates_before_expiry():
    """Otherwise the first buffers expire before enough of them hold a whole pad, and no round opens."""
    trunk, lifetime_s = Trunk(tuple(range(8)), tuple(range(8, 16)), 40_000), 52
    jobs = [create_job("large", 160_000, cohort_ids=range(14))]
    simulation = run_jobs(jobs, create_rates(16), trunk, 10, lifetime_s=lifetime_s, initial_age_s=lifetime_s)
    # The simulated links need no buffers, so this shows that a round fits the trunk.
    assert simulation.rounds
    buffered_bytes = sum(
        simulation.scheduler.stock.groups.get_link_demands(sender_id).get(holder_id, (0, 0))[1]
        for link in itertools.product(trunk.side_a, trunk.side_b)
        for sender_id, holder_id in (link, link[::-1])
    )
    assert buffered_bytes
    assert PAD_MARGIN_FACTOR * buffered_bytes <= trunk.bytes_per_s * (lifetime_s - SETTINGS.stock_lifetime_s)


@pytest.mark.parametrize(
    ("due_in_s", "other_s", "is_expected"), [(40, 30, True), (15, 30, False), (40, 5, False), (40, 0, False)]
)
def test_paced_round_leaves_a_scarce_trunk_to_others_until_it_must_draw(due_in_s, other_s, is_expected):
    """The round takes 20 s of the trunk, whose key is usable for 50 s."""
    trunk = Trunk(tuple(range(8)), tuple(range(8, 16)), 1000)
    simulation = run_jobs([create_job("job", 100)], create_rates(16), trunk, 1)
    network = replace(simulation.scheduler.get_network(range(16), simulation.now), group_lifetime_s=50.0)
    group_bytes, other_bytes = network.group_index.map_to_names(20 * network.group_rates), other_s * network.group_rates
    assert is_draw_queued(network, group_bytes, (), other_bytes, due_in_s) == is_expected
