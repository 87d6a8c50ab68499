"""One coordinator's failed disk holds up neither the rounds nor a command."""

import contextlib

import pytest

from padsum.coordinator.maintenance_requests import PruneAggregates
from padsum.errors import PadsumError
from padsum.replication.store import WRITE_TIMEOUT_S
from tests.simulation.test_failed_disks import delayed_machines, fail_disk, run_until_copying
from tests.simulation.test_handover import run_until_saved
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy
from tests.support.known_issues import KnownIssueError, mark_known_issue

__all__ = ["delayed_machines"]


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="only a majority of the voters can end an exclusion")
def test_rounds_resume_if_the_disk_of_a_follower_fails_while_the_other_catches_up(monkeypatch, delayed_machines):
    def run_faults(simulation):
        _, voter, _ = run_until_copying(simulation, delayed_machines)
        fail_disk(monkeypatch, voter, "failing")
        delayed_machines.clear()
        saved_count = len(simulation.checker.saved_rounds)
        simulation.timeline.run_until(simulation.timeline.now + 90)
        new_counts.append(len(simulation.checker.saved_rounds) - saved_count)
        monkeypatch.undo()
        run_until(simulation, lambda: len(simulation.checker.saved_rounds) > saved_count, 90.0)

    new_counts = []
    create_simulations("striped", 1)[0].run(run_faults)
    with mark_known_issue():
        assert new_counts[0] > 0


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="the prune writes the job index without a timeout")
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
    with mark_known_issue():
        assert end_time < repair_time
