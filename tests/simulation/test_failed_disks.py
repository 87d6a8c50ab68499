"""A disk or a voter fails around the return of an excluded coordinator, or at the start of a generation."""

import asyncio
import errno

import pytest

from padsum.coordinator.replica import RoundReplica
from padsum.replication import driver
from padsum.replication.machine.recovery import RECOVERY_JUMP
from padsum.replication.store import WRITE_TIMEOUT_S
from tests.simulation.test_handover import run_until_saved
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy


def fail_disk(monkeypatch, machine, fault):
    def fail_write(path, *arguments, write=machine.disk.write):
        if fault == "failing" or "/log/" in path.text:
            raise OSError(errno.EIO, "Input/output error")
        write(path, *arguments)

    name, value = {"stalled": ("is_hung", True), "full": ("free_bytes", 0)}.get(fault, ("write", fail_write))
    monkeypatch.setattr(machine.disk, name, value)
    run_until(machine.simulation, lambda: machine.replica_state.startswith("disk"), 2 * WRITE_TIMEOUT_S)


def run_until_excluded(simulation):
    """Return the leader, the other voter, and a stopped coordinator without which rounds have been saved."""
    leader, voter, excluded = run_until_healthy(simulation)
    excluded.stop()
    run_until(simulation, lambda: voter.replica_machine.view.own.local.excluded_id_sets[0])
    run_until_saved(simulation, 2)
    return leader, voter, excluded


def collect_reasons(machine):
    return "\n".join(report.waiting_for or "" for report in machine.replica_machine.view.reports)


@pytest.fixture
def delayed_machines():
    """The coordinators in this list do not finish copying a log."""

    async def copy_when_released(store, *arguments):
        while any(store is machine.coordinator.replica._store for machine in machines):
            await asyncio.sleep(0.5)
        await copy_log(store, *arguments)

    copy_log, machines = driver.copy_log, []
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(driver, "copy_log", copy_when_released)
        yield machines


def run_until_copying(simulation, delayed_machines, is_excluded=True):
    """Return the leader, the other voter, and a restarted coordinator, which is added to `delayed_machines`."""
    leader, voter, joiner = (run_until_excluded if is_excluded else run_until_healthy)(simulation)
    if not is_excluded:
        joiner.stop()
    joiner.start()
    run_until(simulation, lambda: joiner.is_serving)
    delayed_machines.append(joiner)
    run_until_saved(simulation, 3)
    return leader, voter, joiner


@pytest.mark.parametrize("joiner_state", ["silent", "writing"])
@pytest.mark.parametrize("restarted_role", ["leader", "follower"])
def test_restart_of_a_voter_does_not_wait_for_a_joiner(delayed_machines, restarted_role, joiner_state):
    def run_faults(simulation):
        leader, voter, joiner = run_until_copying(simulation, delayed_machines)
        if joiner_state == "silent":
            simulation.network.add_partition([joiner], [leader, voter])
        joiner.disk.is_hung = joiner_state == "writing"
        delayed_machines.clear()
        simulation.timeline.run_until(simulation.timeline.now + 1)
        restarted = leader if restarted_role == "leader" else voter
        restarted.stop()
        restarted.start()
        expected_count = len(simulation.checker.saved_rounds) + 2
        run_until(simulation, lambda: len(simulation.checker.saved_rounds) >= expected_count, WRITE_TIMEOUT_S - 2)
        simulation.network.partitions.clear()
        joiner.disk.is_hung = False

    create_simulations("striped", 1)[0].run(run_faults)


@pytest.mark.parametrize("fault", ["failing", "stalled", "full"])
def test_returned_coordinator_that_is_still_copying_replaces_the_failed_disk_of_the_leader(
    monkeypatch, delayed_machines, fault
):
    def run_faults(simulation):
        leader, voter, returned = run_until_copying(simulation, delayed_machines, is_excluded=False)
        fail_disk(monkeypatch, leader, fault)
        simulation.timeline.run_until(simulation.timeline.now + 10)
        reasons = collect_reasons(voter)
        delayed_machines.clear()
        run_until_saved(simulation, 3)
        assert f"waiting for coordinator {returned.node_id} to catch up" in reasons
        assert leader.replica_state == f"disk {fault}"
        monkeypatch.undo()

    create_simulations("striped", 1)[0].run(run_faults)


@pytest.mark.parametrize("fault", ["failing", "stalled", "full"])
def test_rounds_wait_for_a_disk_that_fails_while_an_excluded_coordinator_is_copying(
    monkeypatch, delayed_machines, fault
):
    """Only a majority of the voters can end an exclusion."""

    def run_faults(simulation):
        leader, voter, returned = run_until_copying(simulation, delayed_machines)
        fail_disk(monkeypatch, leader, fault)
        delayed_machines.clear()
        saved_count = len(simulation.checker.saved_rounds)
        simulation.timeline.run_until(simulation.timeline.now + 40)
        assert len(simulation.checker.saved_rounds) == saved_count
        expected = f"coordinator {leader.node_id}, because rounds were saved without coordinator {returned.node_id}"
        assert f"waiting for {expected}" in collect_reasons(voter)
        monkeypatch.undo()
        run_until(simulation, lambda: len(simulation.checker.saved_rounds) > saved_count, 60.0)

    assert create_simulations("striped", 1)[0].run(run_faults).counts["forced_recoveries"] == 0


@pytest.mark.parametrize("fault", ["failing", "stalled", "full"])
def test_recovery_loses_no_round_if_the_disk_of_the_leader_fails_during_a_catch_up(
    monkeypatch, delayed_machines, fault
):
    def run_faults(simulation):
        simulation.has_correct_clocks = True
        leader, voter, _ = run_until_copying(simulation, delayed_machines)
        fail_disk(monkeypatch, leader, fault)
        delayed_machines.clear()
        simulation.timeline.run_until(simulation.timeline.now + 40)
        saved_count = len(simulation.checker.saved_rounds)
        assert "`padsum recover`" in collect_reasons(voter)
        simulation.faults.request_recovery()
        run_until_saved(simulation, 2)
        new_count = sum(round_id > RECOVERY_JUMP for round_id in simulation.checker.saved_rounds)
        states = [machine.coordinator.replica.state for machine in simulation.coordinators]
        assert max(state.saved_round_count for state in states) == saved_count + new_count
        monkeypatch.undo()

    create_simulations("striped", 1)[0].run(run_faults)


@pytest.mark.parametrize("remedy", ["recovery", "empty disk"])
@pytest.mark.parametrize("fault", ["failing", "failing log files", "stalled"])
def test_advice_works_if_a_voter_cannot_write_before_the_excluded_coordinator_returns(monkeypatch, fault, remedy):
    def run_faults(simulation):
        simulation.has_correct_clocks = True
        leader, voter, excluded = run_until_excluded(simulation)
        fail_disk(monkeypatch, leader, fault)
        saved_count = len(simulation.checker.saved_rounds)
        excluded.start()
        simulation.timeline.run_until(simulation.timeline.now + 40)
        assert len(simulation.checker.saved_rounds) == saved_count
        assert f"waiting for coordinator {leader.node_id}, because rounds were saved without" in collect_reasons(voter)
        if remedy == "recovery":
            simulation.faults.request_recovery()
        else:
            leader.stop()
            monkeypatch.undo()
            leader.disk.restore({})
            leader.start()
        run_until_saved(simulation, 2)
        monkeypatch.undo()

    create_simulations("striped", 1)[0].run(run_faults)


def test_others_start_the_generation_if_a_read_of_its_proposer_hangs(monkeypatch):
    async def hang_first_read(replica, since):
        if not hung_disks:
            hung_disks.append(disk := asyncio.get_running_loop().machine.disk)
            disk.is_hung = True
            await replica._store.read_blob(bytes(32))
        return await collect_evidence(replica, since)

    def run_faults(simulation):
        leader, *_ = machines = run_until_healthy(simulation)
        leader.quiesce_rounds()
        simulation.timeline.run_until(simulation.timeline.now + 10)
        monkeypatch.setattr(RoundReplica, "_collect_evidence", hang_first_read)
        saved_count = len(simulation.checker.saved_rounds)
        for machine in machines:
            machine.etcd.kill()
        run_until(simulation, lambda: len(simulation.checker.saved_rounds) > saved_count, 90.0)
        hung_disks[0].is_hung = False

    collect_evidence, hung_disks = RoundReplica._collect_evidence, []
    create_simulations("striped", 1)[0].run(run_faults)
