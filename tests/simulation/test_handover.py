"""Planned changes of leader lose no round, and no change of leader makes a replica replay aggregates."""

import pytest
from msgspec.structs import replace

from padsum.coordinator import models
from padsum.coordinator.maintenance_requests import HandOverLeadership
from padsum.replication.machine.handover import MAX_SUCCESSOR_LAG
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy, run_until_sent


def run_until_saved(simulation, count):
    expected_count = len(simulation.checker.saved_rounds) + count
    run_until(simulation, lambda: len(simulation.checker.saved_rounds) >= expected_count)


@pytest.mark.parametrize("is_restart", [False, True], ids=["handover", "rolling restart"])
@pytest.mark.parametrize("message_type", ["Open", "Upload", "Close", "Publish"])
def test_planned_change_of_leader_abandons_no_round(message_type, is_restart):
    async def restart_machine(machine):
        await machine.coordinator.drain()
        stopped.append(machine)

    def run_faults(simulation):
        run_until_healthy(simulation)
        run_until_saved(simulation, 1)
        first_round_id = max(simulation.checker.saved_rounds)
        for _ in simulation.coordinators:
            leader, *_ = run_until_healthy(simulation)
            run_until_sent(simulation, message_type)
            request = restart_machine(leader) if is_restart else leader.handle_operator_request(HandOverLeadership())
            leader.process.start(request, may_return=True)
            run_until(simulation, lambda leader=leader: stopped or (leader.term is None and not is_restart))
            if is_restart:
                stopped.pop().stop()
                leader.start()
            run_until_saved(simulation, 2)
        checker = simulation.checker
        assert [key for key in checker.rounds if first_round_id < key <= max(checker.saved_rounds)] == [
            key for key in checker.saved_rounds if key > first_round_id
        ]

    stopped = []
    [simulation] = create_simulations("striped", 1)
    simulation.settings = replace(simulation.settings, interval_s=0.0)
    simulation.key_service.rates = dict.fromkeys(simulation.key_rates, 1e4)
    simulation.run(run_faults)


@pytest.mark.parametrize("is_crash", [False, True])
def test_change_of_leader_loads_no_checkpoint(monkeypatch, is_crash):
    load_checkpoint, digests = models.load_checkpoint, []

    def run_faults(simulation):
        leader, *followers = run_until_healthy(simulation)
        run_until_saved(simulation, 3)
        run_until_sent(simulation, "Publish")
        with monkeypatch.context() as patch:
            patch.setattr(models, "load_checkpoint", lambda *items: digests.append(items[1]) or load_checkpoint(*items))
            if is_crash:
                leader.stop()
            else:
                leader.process.start(leader.handle_operator_request(HandOverLeadership()), may_return=True)
            run_until(simulation, lambda: any(machine.term for machine in followers))
            run_until_saved(simulation, 1)
        assert not digests
        leader.start()

    for simulation in create_simulations("striped", 5):
        simulation.run(run_faults)


def test_handover_waits_for_a_follower_that_lags_for_a_moment():
    async def request_handover(leader, successor):
        leader_ids.append(await leader.handle_operator_request(HandOverLeadership(successor.node_id)))

    def run_faults(simulation):
        leader, successor, _ = run_until_healthy(simulation)
        successor.disk.is_hung = True
        max_index = successor.replica_machine.view.own.local.last.index + MAX_SUCCESSOR_LAG + 2
        run_until(simulation, lambda: leader.coordinator.replica.state.index > max_index)
        assert successor.replica_state == "follower"
        leader.process.start(request_handover(leader, successor), may_return=True)
        simulation.timeline.run_until(simulation.timeline.now + 0.5)
        successor.disk.is_hung = False
        run_until(simulation, lambda: leader_ids)
        assert leader_ids == [successor.node_id]

    leader_ids = []
    create_simulations("striped", 1)[0].run(run_faults)
