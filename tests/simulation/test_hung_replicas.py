"""A coordinator that runs, but whose disk, catch-up, outgoing connections or successor do not, stops no rounds."""

import asyncio
import itertools

import pytest
from msgspec.structs import replace

from padsum.replication import driver, replica
from padsum.replication.messages import FetchRecords
from padsum.replication.peers import TRANSFER_IDLE_TIMEOUT_S
from padsum.replication.store import WRITE_TIMEOUT_S
from tests.simulation.federation import Simulation
from tests.simulation.test_handover import run_until_saved
from tests.simulation.test_old_disks import commit_roster
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy, run_until_sent


@pytest.fixture
def simulation():
    [simulation] = create_simulations("striped", 1)
    simulation.has_correct_clocks = True
    return simulation


def create_five_coordinator_simulation(interval_s):
    simulation = next(item for item in map(Simulation, itertools.count()) if len(item.coordinators) == 5)
    simulation.settings = replace(simulation.settings, interval_s=interval_s)
    simulation.key_service.rates = dict.fromkeys(simulation.key_rates, 1e4)
    return simulation


def restart_machines(*machines):
    for machine in machines:
        machine.stop()
        machine.disk.latency_s = 0.001
        machine.start()


def test_replica_that_is_still_copying_blocks_no_later_generation(simulation, monkeypatch):
    copy_log = driver.copy_log

    def run_faults(simulation):
        _, follower, slow = run_until_healthy(simulation)

        async def copy_slowly(store, *arguments):
            if store is slow.coordinator.replica._store:
                await asyncio.sleep(1000)
            await copy_log(store, *arguments)

        slow.stop()
        slow.disk.restore({})
        simulation.timeline.run_until(simulation.timeline.now + 5)
        monkeypatch.setattr(driver, "copy_log", copy_slowly)
        slow.start()
        for _ in range(2):
            run_until_saved(simulation, 2)
            restart_machines(follower)
        run_until_saved(simulation, 2)
        monkeypatch.undo()
        restart_machines(slow)

    simulation.run(run_faults)


def test_follower_with_a_hung_disk_is_excluded_so_that_the_others_can_restart(simulation):
    def run_faults(simulation):
        *others, hung = run_until_healthy(simulation)
        hung.disk.latency_s = 1000.0
        simulation.timeline.run_until(simulation.timeline.now + WRITE_TIMEOUT_S + 5)
        restart_machines(*others)
        run_until_saved(simulation, 2)
        restart_machines(hung)

    simulation.run(run_faults)


def test_catch_up_outlasts_a_read_that_hangs_at_its_source(simulation, monkeypatch):
    serve_fetch = replica.serve_fetch

    def run_faults(simulation):
        *_, empty = run_until_healthy(simulation)
        run_until_saved(simulation, 6)

        async def hang_at_source(store, request):
            if isinstance(request, FetchRecords) and not hung_requests:
                hung_requests.append(request)
                await asyncio.sleep(1000)
            return await serve_fetch(store, request)

        monkeypatch.setattr(replica, "serve_fetch", hang_at_source)
        empty.stop()
        empty.disk.restore({})
        empty.start()
        run_until(simulation, lambda: empty.replica_state == "follower", 3 * TRANSFER_IDLE_TIMEOUT_S)
        monkeypatch.undo()

    hung_requests = []
    simulation.run(run_faults)
    assert hung_requests


def test_leader_that_cannot_dial_its_followers_resigns(simulation, monkeypatch):
    def run_faults(simulation):
        leader, *followers = run_until_healthy(simulation)
        connect = simulation.network.connect

        async def drop_outgoing(process, create_protocol, host):
            if process is leader.process:
                await asyncio.sleep(1000)
            return await connect(process, create_protocol, host)

        monkeypatch.setattr(simulation.network, "connect", drop_outgoing)
        for peer in leader.coordinator.replica._peers.by_id.values():
            leader.process.call_soon(peer.control.close)
            leader.process.call_soon(peer.transfer.close)
        run_until(simulation, lambda: any(machine.term for machine in followers), 15.0)
        run_until_saved(simulation, 2)
        monkeypatch.undo()
        restart_machines(leader)

    simulation.run(run_faults)


@pytest.mark.parametrize("is_refused", [True, False], ids=["refused", "dropped"])
def test_lagging_follower_that_cannot_dial_the_leader_copies_from_the_other(simulation, monkeypatch, is_refused):
    async def connect_unless_blocked(process, create_protocol, host):
        if (process.machine.name, host) in blocked_routes:
            await asyncio.sleep(0 if is_refused else 5)
            raise ConnectionRefusedError
        return await connect(process, create_protocol, host)

    def block_dials(source, target):
        blocked_routes[:] = [(source.name, target.name)]
        peer = source.coordinator.replica._peers.by_id[target.node_id]
        for client in (peer.control, peer.transfer):
            source.process.call_soon(client.close)

    def run_faults(simulation):
        leader, lagging, _ = run_until_healthy(simulation)
        block_dials(leader, lagging)
        # A longer copy would come from the other follower in any case.
        resume_rounds = leader.quiesce_rounds()
        commit_roster(simulation, leader)
        block_dials(lagging, leader)
        index = leader.coordinator.replica.state.index
        assert lagging.coordinator.replica.state.index < index
        run_until(simulation, lambda: lagging.coordinator.replica.state.index >= index)
        assert leader.term is not None
        resume_rounds()
        blocked_routes.clear()

    connect, blocked_routes = simulation.network.connect, []
    monkeypatch.setattr(simulation.network, "connect", connect_unless_blocked)
    simulation.run(run_faults)


def test_followers_whose_dials_are_refused_keep_their_leader_until_it_stops(simulation, monkeypatch):
    def run_faults(simulation):
        leader, *followers = run_until_healthy(simulation)
        connect, deadline = simulation.network.connect, simulation.timeline.now + 6

        async def refuse_followers(process, create_protocol, host):
            if process.machine in followers and host == leader.name:
                raise ConnectionRefusedError
            return await connect(process, create_protocol, host)

        def has_lost_leader():
            return any(machine.coordinator.replica.leader_id != leader.node_id for machine in followers)

        monkeypatch.setattr(simulation.network, "connect", refuse_followers)
        for machine in followers:
            machine.process.call_soon(machine.coordinator.replica._peers.by_id[leader.node_id].control.close)
        simulation.timeline.run_until(simulation.timeline.now + 2)
        run_until(simulation, lambda: has_lost_leader() or simulation.timeline.now > deadline)
        assert not has_lost_leader()
        leader.stop()
        run_until(simulation, lambda: leader.node_id in followers[0].replica_machine.view.own.local.excluded_id_sets[0])
        monkeypatch.undo()
        leader.start()

    simulation.run(run_faults)


def test_stopping_leader_hands_over_although_its_first_successor_stops_too():
    async def stop_machine(machine):
        await machine.coordinator.drain()
        assert machine.replica_machine.leader is None
        simulation.timeline.schedule(simulation.timeline.now, None, machine.stop)

    def run_faults(simulation):
        checker, (leader, *_) = simulation.checker, run_until_healthy(simulation)
        run_until_saved(simulation, 1)
        first_round_id = max(checker.saved_rounds)
        run_until_sent(simulation, "Open")
        handover = leader.replica_machine.leader.handover
        leader.process.start(stop_machine(leader), may_return=True)
        run_until(simulation, lambda: handover.successor_id is not None)
        successor = simulation.coordinators[handover.successor_id]
        successor.process.start(stop_machine(successor), may_return=True)
        run_until(simulation, lambda: not leader.process.is_alive)
        run_until_saved(simulation, 2)
        opened_ids = {key for key in checker.rounds if first_round_id < key <= max(checker.saved_rounds)}
        assert opened_ids <= checker.saved_rounds.keys()
        for machine in simulation.coordinators:
            machine.start()

    simulation = create_five_coordinator_simulation(interval_s=0.0)
    simulation.run(run_faults)


@pytest.mark.parametrize("stops_follower", [False, True])
def test_rounds_continue_on_three_of_five_coordinators_if_the_leaders_disk_hangs(stops_follower):
    def run_faults(simulation):
        leader, *_, follower = run_until_healthy(simulation)
        run_until_saved(simulation, 2)
        saved_at = simulation.timeline.now
        simulation.timeline.run_until(saved_at + 0.8)
        leader.disk.is_hung = True
        if stops_follower:
            follower.stop()
        run_until_saved(simulation, 1)
        gaps_s.append(simulation.timeline.now - saved_at)
        leader.disk.is_hung = False
        follower.start()

    simulation, gaps_s = create_five_coordinator_simulation(interval_s=4.0), []
    simulation.run(run_faults)
    assert max(gaps_s) < 10
