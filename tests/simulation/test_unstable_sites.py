"""A site whose line breaks during uploads, holders that never answer a new leader, and a leader far from all sites."""

import itertools

import pytest
from msgspec.structs import replace

from tests.simulation.federation import Simulation
from tests.simulation.network import Endpoint
from tests.simulation.test_handover import run_until_saved
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy, run_until_sent


@pytest.fixture
def simulation():
    """Each round needs all hospitals."""
    simulations = (Simulation(seed, hospital_count=10, aggregator_node_count=0) for seed in itertools.count())
    return next(item for item in simulations if item.settings.scheme == "striped" and len(item.coordinators) == 3)


def wait(simulation, duration_s):
    simulation.timeline.run_until(simulation.timeline.now + duration_s)


def break_uploads(simulation, machine, monkeypatch):
    """Reset each connection of `machine` that carries a whole upload. Smaller frames pass."""
    write_parts = Endpoint.writelines

    def write_unless_upload(endpoint, parts):
        if endpoint.process.machine is machine and b"Upload" in parts[1][:24]:
            simulation.network.reset_connection(endpoint)
        else:
            write_parts(endpoint, parts)

    monkeypatch.setattr(Endpoint, "writelines", write_unless_upload)


def test_leader_counts_a_site_that_keeps_reconnecting_as_reachable(simulation, monkeypatch):
    """Otherwise it would blame its own route, and hand over."""

    def run_faults(simulation):
        leader, *_ = run_until_healthy(simulation)
        run_until_sent(simulation, "Publish")
        hospitals, site = leader.coordinator.hospitals, simulation.hospitals[-1]
        break_uploads(simulation, site, monkeypatch)
        run_until(simulation, lambda: hospitals.service.aggregator.session_count < len(simulation.hospitals))
        for link in hospitals.links.values():
            link.hospital_ids -= {site.node_id}
        assert hospitals.count_hospitals() == len(simulation.hospitals)
        monkeypatch.undo()

    simulation.run(run_faults)


@pytest.mark.xfail(reason="an interrupted upload starts again from its first byte", strict=True, raises=AssertionError)
def test_site_contributes_although_no_connection_carries_a_whole_upload(simulation, monkeypatch):
    def run_faults(simulation):
        run_until_healthy(simulation)
        run_until_sent(simulation, "Publish")
        break_uploads(simulation, simulation.hospitals[-1], monkeypatch)
        run_until_saved(simulation, 3)
        monkeypatch.undo()

    simulation.run(run_faults)


@pytest.mark.xfail(
    reason="a new leader opens no round while it awaits an inherited one's holders", strict=True, raises=AssertionError
)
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


@pytest.mark.xfail(reason="no leader hands over because of its latency", strict=True, raises=AssertionError)
def test_rounds_keep_most_of_their_rate_if_only_the_leader_is_far(simulation):
    def count_rounds():
        saved_count = len(simulation.checker.saved_rounds)
        wait(simulation, 5)
        return len(simulation.checker.saved_rounds) - saved_count

    def run_faults(simulation):
        leader, *_ = run_until_healthy(simulation)
        earlier_count = count_rounds()
        leader.latency_s = 0.1
        wait(simulation, 30)
        assert count_rounds() >= 0.7 * earlier_count

    simulation.settings = replace(simulation.settings, interval_s=0.0)
    simulation.key_service.rates = dict.fromkeys(simulation.key_rates, 1e4)
    simulation.run(run_faults)


@pytest.mark.xfail(reason="broken uploads cause no handover and no other route", strict=True, raises=AssertionError)
def test_rounds_go_on_if_only_the_route_to_the_leader_breaks_uploads(simulation, monkeypatch):
    write_parts = Endpoint.writelines

    def run_faults(simulation):
        leader, *_ = run_until_healthy(simulation)
        wait(simulation, 12)

        def write_unless_upload(endpoint, parts):
            is_from_site = endpoint.process.machine.role == "hospital"
            if is_from_site and b"Upload" in parts[1][:24] and endpoint.peer.process is leader.process:
                simulation.network.reset_connection(endpoint)
            else:
                write_parts(endpoint, parts)

        monkeypatch.setattr(Endpoint, "writelines", write_unless_upload)
        run_until_saved(simulation, 3)
        monkeypatch.undo()

    simulation.run(run_faults)
