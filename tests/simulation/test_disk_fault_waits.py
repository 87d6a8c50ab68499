"""What waits for one coordinator's failed disk: no command, and rounds only while another one is excluded."""

import contextlib

import pytest

from padsum.coordinator.maintenance_requests import PruneAggregates
from padsum.errors import PadsumError
from padsum.replication.machine.leader import LeaderRole
from padsum.replication.store import WRITE_TIMEOUT_S
from tests.simulation.test_failed_disks import delayed_machines, fail_disk, run_until_copying
from tests.simulation.test_handover import run_until_saved
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy
from tests.simulation.test_witness_quorum import ScenarioEndedError

__all__ = ["delayed_machines"]


def test_both_voters_restart_without_an_excluded_coordinator_that_was_catching_up(delayed_machines):
    """The first history of the proof that an excluded coordinator cannot stand in."""

    def run_faults(simulation):
        leader, voter, joiner = run_until_copying(simulation, delayed_machines)
        for machine in (leader, voter, joiner):
            machine.stop()
        delayed_machines.clear()
        saved_count = len(simulation.checker.saved_rounds)
        leader.start()
        voter.start()
        run_until(simulation, lambda: len(simulation.checker.saved_rounds) > saved_count + 1)
        joiner.start()

    create_simulations("striped", 1)[0].run(run_faults)


@pytest.mark.parametrize("may_stand_in", [False, True])
def test_one_old_disk_loses_commits_only_if_an_excluded_coordinator_stands_in(
    monkeypatch, delayed_machines, may_stand_in
):
    """The second history: it leaves both voters with the same disks as the first one."""

    def count_saved_rounds(machine):
        return machine.coordinator.replica.state.saved_round_count

    def run_faults(simulation):
        leader, voter, joiner = run_until_copying(simulation, delayed_machines)
        fail_disk(monkeypatch, voter, "failing")
        old_disk = dict(leader.disk.files)
        if may_stand_in:
            monkeypatch.setattr(LeaderRole, "_get_voter_ids", lambda _, view: view.replica_ids)
        delayed_machines.clear()
        simulation.timeline.run_until(simulation.timeline.now + 40)
        saved_count = count_saved_rounds(leader)
        for machine in (*simulation.hospitals, leader, voter, joiner):
            machine.stop()
        monkeypatch.undo()
        leader.disk.restore(old_disk)
        simulation.checker.forget_saved_rounds()
        for machine in simulation.hospitals:
            machine.disk.restore({})
        for machine in (leader, voter, *simulation.hospitals):
            machine.start()
        run_until(simulation, lambda: leader.term or voter.term)
        raise ScenarioEndedError(saved_count - count_saved_rounds(leader if leader.term else voter))

    with pytest.raises(ScenarioEndedError) as ended:
        create_simulations("striped", 1)[0].run(run_faults)
    assert (ended.value.args[0] > 0) == may_stand_in


def test_prune_ends_once_the_hung_disk_of_its_leader_counts_as_stalled():
    async def request_prune(leader):
        with contextlib.suppress(PadsumError):
            await leader.handle_operator_request(PruneAggregates(1))
        end_times.append(leader.simulation.timeline.now)

    def run_faults(simulation):
        leader, *followers = run_until_healthy(simulation)
        leader.quiesce_rounds()
        run_until(simulation, lambda: leader.term.leader.is_idle)
        simulation.timeline.run_until(simulation.timeline.now + 1)
        leader.disk.is_hung = True
        leader.process.start(request_prune(leader), may_return=True)
        run_until(simulation, lambda: any(machine.term for machine in followers), 6 * WRITE_TIMEOUT_S)
        run_until_saved(simulation, 1)
        simulation.timeline.run_until(simulation.timeline.now + WRITE_TIMEOUT_S)
        assert leader.replica_state == "disk stalled"
        repair_times.append(simulation.timeline.now)
        leader.disk.is_hung = False

    end_times, repair_times = [], []
    create_simulations("striped", 1)[0].run(run_faults)
    [end_time], [repair_time] = end_times, repair_times
    assert end_time < repair_time
