"""A site whose line breaks during uploads, holders that never answer a new leader, and a leader far from all sites."""

import itertools
from collections import Counter

import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

from padsum.coordinator.maintenance_requests import HandOverLeadership
from tests.simulation.federation import Simulation
from tests.simulation.network import Endpoint
from tests.simulation.test_handover import run_until_saved
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy, run_until_sent
from tests.support.latest_job import get_job_state


@pytest.fixture
def simulation():
    """Each round needs all hospitals."""
    simulations = (Simulation(seed, hospital_count=10, aggregator_node_count=0) for seed in itertools.count())
    return next(item for item in simulations if item.settings.scheme == "striped" and len(item.coordinators) == 3)


def wait(simulation, duration_s):
    simulation.timeline.run_until(simulation.timeline.now + duration_s)


def break_uploads(simulation, monkeypatch, is_affected, part_count=0, is_reset=True):
    """Cut each connection that `is_affected` at a whole upload, or after `part_count` parts. Other frames pass."""
    write_parts, part_counts, cut_endpoints = Endpoint.writelines, Counter(), set()

    def write_unless_upload(endpoint, parts):
        if endpoint.process.machine.role == "hospital" and is_affected(endpoint) and endpoint not in cut_endpoints:
            part_counts[endpoint] += b"BlobPart" in parts[1][:24]
            if b"Upload" in parts[1][:24] or part_counts[endpoint] > part_count:
                cut_endpoints.add(endpoint)
                # The checker must know every masked message, and the parts before the cut must arrive.
                simulation.network.observe_frame(endpoint.process, endpoint.peer.process, parts[1])
                if is_reset:
                    endpoint.close()
        if endpoint not in cut_endpoints:
            write_parts(endpoint, parts)

    monkeypatch.setattr(Endpoint, "writelines", write_unless_upload)


def test_leader_counts_a_site_that_keeps_reconnecting_as_reachable(simulation, monkeypatch):
    """Otherwise it would blame its own route, and hand over."""

    def run_faults(simulation):
        leader, *_ = run_until_healthy(simulation)
        run_until_sent(simulation, "Publish")
        hospitals, site = leader.coordinator.hospitals, simulation.hospitals[-1]
        break_uploads(simulation, monkeypatch, lambda endpoint: endpoint.process.machine is site)
        run_until(simulation, lambda: hospitals.service.aggregator.session_count < len(simulation.hospitals))
        for link in hospitals.links.values():
            link.hospital_ids -= {site.node_id}
        assert hospitals.count_hospitals() == len(simulation.hospitals)
        monkeypatch.undo()

    simulation.run(run_faults)


def test_site_contributes_although_no_connection_carries_a_whole_upload(simulation, monkeypatch):
    def run_faults(simulation):
        run_until_healthy(simulation)
        run_until_sent(simulation, "Publish")
        site = simulation.hospitals[-1]
        break_uploads(simulation, monkeypatch, lambda endpoint: endpoint.process.machine is site, part_count=3)
        run_until_saved(simulation, 3)
        assert (
            len(encode(simulation.checker.rounds[max(simulation.checker.saved_rounds)].uploads[site.node_id])) > 6 * 64
        )
        monkeypatch.undo()

    simulation.run(run_faults)


def test_new_leader_opens_a_round_although_the_holders_of_an_inherited_one_never_answer(monkeypatch):
    [simulation] = create_simulations("striped", 1)
    write_parts = Endpoint.writelines

    def drop_responses(endpoint, parts):
        if b"Response" not in parts[1][:24]:
            write_parts(endpoint, parts)

    def run_faults(simulation):
        leader, *followers = run_until_healthy(simulation)
        run_until_sent(simulation, "Close")
        monkeypatch.setattr(Endpoint, "writelines", drop_responses)
        leader.stop()
        round_id = max(simulation.checker.rounds)
        run_until(simulation, lambda: any(machine.term for machine in followers))
        run_until(simulation, lambda: max(simulation.checker.rounds) > round_id, 10.0)
        monkeypatch.undo()
        leader.start()

    simulation.settings = replace(simulation.settings, timeout_s=50.0)
    simulation.key_service.lifetime_s += 50
    simulation.run(run_faults)


def test_handover_restores_the_rate_of_unpaced_rounds_if_only_the_leader_is_far(simulation):
    """No leader hands over by itself because of its latency."""

    def count_rounds():
        saved_count = len(simulation.checker.saved_rounds)
        wait(simulation, 5)
        return len(simulation.checker.saved_rounds) - saved_count

    def run_faults(simulation):
        leader, *followers = run_until_healthy(simulation)
        earlier_count = count_rounds()
        leader.latency_s = 0.1
        wait(simulation, 30)
        assert leader.term is not None and 0 < count_rounds() < 0.7 * earlier_count
        request = HandOverLeadership(min(followers, key=lambda machine: machine.latency_s).node_id)
        leader.process.start(leader.handle_operator_request(request), may_return=True)
        run_until(simulation, lambda: leader.term is None)
        run_until_saved(simulation, 3)
        assert count_rounds() >= 0.7 * earlier_count

    simulation.settings = replace(simulation.settings, interval_s=0.0)
    simulation.key_service.rates = dict.fromkeys(simulation.key_rates, 1e4)
    simulation.run(run_faults)


def test_rounds_go_on_if_only_the_route_to_the_leader_breaks_uploads(simulation, monkeypatch):
    def run_faults(simulation):
        leader, *_ = run_until_healthy(simulation)
        wait(simulation, 12)
        break_uploads(simulation, monkeypatch, lambda endpoint: endpoint.peer.process is leader.process)
        run_until_saved(simulation, 3)
        monkeypatch.undo()

    simulation.run(run_faults)


def test_site_leaves_a_route_that_stalls_at_its_uploads(monkeypatch):
    """The others suffice for a round, so the leader has no reason to hand over."""

    def run_faults(simulation):
        (leader, *_), site = run_until_healthy(simulation), simulation.hospitals[-1]
        processes, state = (site.process, leader.process), lambda: leader.term.leader.state
        break_uploads(simulation, monkeypatch, lambda end: (end.process, end.peer.process) == processes, is_reset=False)
        wait(simulation, 10)
        round_id = state().last_round_id
        run_until(simulation, lambda: get_job_state(state()).get_included_round_id(site.node_id) > round_id, 120)
        monkeypatch.undo()

    simulations = (Simulation(seed, hospital_count=14, aggregator_node_count=0) for seed in itertools.count())
    next(item for item in simulations if item.settings.scheme == "striped" and item.settings.interval_s).run(run_faults)
