"""Reads that fail or hang lose nothing, and those of one disk delay no commit."""

import contextlib
import itertools
from collections import Counter
from types import SimpleNamespace

import pytest

from padsum.protocol.log import RoundSaved
from tests.simulation.federation import Simulation
from tests.simulation.loop import ViolationError
from tests.simulation.read_faults import READ_FAULT_KINDS, ReadFaults
from tests.simulation.test_handover import run_until_saved
from tests.simulation.test_old_disks import find_leader
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy, run_until_sent
from tests.simulation.test_witness_quorum import ScenarioEndedError, create_disks, enrol_hospital
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.planting import plant_wrappers

SEED_COUNT = 5
MAX_SEED_COUNT = 200  # About one seed in 20 finds the planted bug.
FAULT_DURATION_S = 40.0
# Under half of the time after which a hung read would count as a stalled disk.
RESUMPTION_TIMEOUT_S = 20.0


@pytest.mark.parametrize("kind", READ_FAULT_KINDS)
def test_promises_hold_while_reads_fail_or_hang(kind):
    counts = Counter()
    for seed in range(SEED_COUNT):
        counts += Simulation(seed, fault_kinds=(kind, kind, "prune", "handover", "total_power_loss")).run().counts
    assert counts["faulty_reads"] > 0


@pytest.mark.parametrize("role", ["coordinator", "hospital"])
def test_each_read_of_a_start_may_fail(role):
    def restart_with_failed_read(simulation, machine, failed_index):
        """Record whether that has ended the start. Return whether the start has had so many reads."""
        indexes, failure_count = itertools.count(), simulation.faults.counts["failed_starts"]
        machine.stop()
        simulation.faults.add_read_fault(machine, 0.1, is_hung=False, matches=lambda _: next(indexes) == failed_index)
        machine.start()
        simulation.timeline.run_until(simulation.timeline.now + 0.2)
        outcomes.append(simulation.faults.counts["failed_starts"] > failure_count)
        return next(indexes) > failed_index

    def run_faults(simulation):
        _, follower, _ = run_until_healthy(simulation)
        run_until_saved(simulation, 4)
        machine = follower if role == "coordinator" else simulation.hospitals[0]
        while restart_with_failed_read(simulation, machine, len(outcomes)):
            pass

    outcomes = []
    create_simulations("striped", 1)[0].run(run_faults)
    assert any(outcomes)


def ignore_error(read_if_exists, *arguments):
    with contextlib.suppress(OSError):
        return read_if_exists(*arguments)


def test_random_faults_of_the_log_find_a_read_error_that_counts_as_an_empty_log(monkeypatch):
    def draw_log_selector(faults, machine):
        names = [name for name in machine.disk.files if name.endswith(".log")]
        return draw_selector(faults, SimpleNamespace(disk=SimpleNamespace(files=names)))

    draw_selector = ReadFaults._draw_selector
    monkeypatch.setattr(ReadFaults, "_draw_selector", draw_log_selector)
    plant_wrappers(monkeypatch, {"replication.segments.read_if_exists": ignore_error})
    for seed in range(MAX_SEED_COUNT):
        try:
            Simulation(seed, fault_kinds=("read_faults_at_start",)).run()
        except ViolationError as violation:
            # The planted bug can also crash a daemon, which does not show that the checker notices a loss.
            if "is overwritten, and not kept aside" in str(violation):
                return
    pytest.fail(f"none of MAX_SEED_COUNT={MAX_SEED_COUNT} seeds reports an overwritten log")


@pytest.mark.parametrize("has_bug", [False, True])
def test_simulation_catches_a_read_error_that_counts_as_an_empty_log(monkeypatch, has_bug):
    def restart_with_unreadable_segments(simulation):
        _, follower, _ = run_until_healthy(simulation)
        run_until_saved(simulation, 4)
        follower.stop()
        simulation.faults.add_read_fault(follower, 5.0, is_hung=False, matches=lambda name: name.endswith(".log"))
        follower.start()
        simulation.timeline.run_until(simulation.timeline.now + 5.0)

    if has_bug:
        plant_wrappers(monkeypatch, {"replication.segments.read_if_exists": ignore_error})
    with pytest.raises(ViolationError, match="overwritten, and not kept") if has_bug else contextlib.nullcontext():
        create_simulations("striped", 1)[0].run(restart_with_unreadable_segments)


def reconnect_hospital(simulation, break_reads):
    """The entry that it presents is no longer in the leader's memory."""
    leader, *_ = run_until_healthy(simulation)
    run_until_saved(simulation, 1)
    hospital = simulation.hospitals[0]
    files = dict(hospital.disk.files)
    run_until_saved(simulation, 5)
    hospital.stop()
    hospital.disk.restore(files)
    break_reads(leader)
    hospital.start()


def hand_over(simulation, break_reads):
    leader, successor, _ = run_until_healthy(simulation)
    break_reads(successor)
    run_until_saved(simulation, 1)
    leader.process.start(leader.coordinator.replica.hand_over(successor.node_id, 10.0), may_return=True)
    run_until(simulation, lambda: successor.replica_state == "leader")


def swap_followers(simulation, break_reads):
    """The restarted follower has to catch up from the other one, which then stops."""
    leader, restarted, other = run_until_healthy(simulation)
    restarted.stop()
    run_until_saved(simulation, 1)
    break_reads(leader)
    restarted.start()
    run_until(simulation, lambda: restarted.replica_state == "follower", RESUMPTION_TIMEOUT_S)
    run_until_saved(simulation, 2)
    other.stop()
    simulation.faults._repair_after(FAULT_DURATION_S, other.start)


def replace_generation(simulation, break_reads):
    """All etcd members end during a commit. The next generation has to verify the aggregate of that entry."""
    leader, *_ = machines = run_until_healthy(simulation)
    run_until(simulation, lambda: leader.is_committing(RoundSaved))
    break_reads(leader)
    for machine in machines:
        machine.etcd.kill()


def restart_others(simulation, break_reads):
    """The follower is then the only replica that can prove the log complete."""
    leader, follower, other = run_until_healthy(simulation)
    run_until(simulation, lambda: leader.is_committing(RoundSaved))
    break_reads(follower)
    for machine in (leader, other):
        machine.stop()
        machine.start()


@pytest.mark.parametrize("is_hung", [True, False], ids=["hung", "failing"])
@pytest.mark.parametrize("disturb", [reconnect_hospital, hand_over, swap_followers, replace_generation, restart_others])
def test_rounds_do_not_wait_for_the_reads_of_one_disk(disturb, is_hung):
    def run_faults(simulation):
        faults, saved_rounds = simulation.faults, simulation.checker.saved_rounds
        disturb(simulation, lambda machine: faults.add_read_fault(machine, FAULT_DURATION_S, is_hung=is_hung))
        expected_count = len(saved_rounds) + 3
        run_until(simulation, lambda: len(saved_rounds) >= expected_count, RESUMPTION_TIMEOUT_S)

    create_simulations("striped", 1)[0].run(run_faults)


@pytest.mark.parametrize("is_hung", [True, False], ids=["hung", "failing"])
@pytest.mark.parametrize("absent_count", [0, 4])
def test_enrolment_does_not_wait_for_the_reads_of_the_leader(absent_count, is_hung, monkeypatch):
    """The roster of the last round is several batches back. With absent hospitals, it still has to delay the rounds."""

    def run_faults(disks):
        simulation, leader = disks.simulation, find_leader(disks.simulation)
        saved_rounds = simulation.checker.saved_rounds
        enrol_hospital(simulation)
        run_until_saved(simulation, 3)
        absent = simulation.hospitals[:absent_count]
        for machine in absent:
            machine.stop()
        disks.wait(15)
        simulation.faults.add_read_fault(leader, FAULT_DURATION_S, is_hung=is_hung)
        enrol_hospital(simulation)
        if absent:
            expected = "before the enrolment of hospital-13"
            run_until(simulation, lambda: expected in (leader.term.leader.storage_problem or ""), RESUMPTION_TIMEOUT_S)
        else:
            expected_count = len(saved_rounds) + 3
            run_until(simulation, lambda: len(saved_rounds) >= expected_count, RESUMPTION_TIMEOUT_S)
        raise ScenarioEndedError

    monkeypatch.setattr("padsum.replication.reading.READ_BATCH_COUNT", 4)
    with pytest.raises(ScenarioEndedError):
        create_disks(12).run(run_faults)


def run_with_lagging_follower(is_hung):
    """The other follower has stopped, so the next commit needs the lagging one."""

    def run_faults(simulation):
        leader, lagging, other = run_until_healthy(simulation)
        saved_rounds = simulation.checker.saved_rounds
        run_until_saved(simulation, 1)
        run_until_sent(simulation, "Manifests")
        lagging.disk.latency_s, latency_s = 0.5, lagging.disk.latency_s
        run_until_saved(simulation, 1)
        simulation.faults.add_read_fault(leader, FAULT_DURATION_S, is_hung=is_hung)
        other.stop()
        lagging.disk.latency_s = latency_s
        simulation.faults._repair_after(FAULT_DURATION_S, other.start)
        expected_count = len(saved_rounds) + 3
        with mark_known_issue():
            run_until(simulation, lambda: len(saved_rounds) >= expected_count, RESUMPTION_TIMEOUT_S)

    create_simulations("striped", 1)[0].run(run_faults)


@pytest.mark.parametrize("is_hung", [True, False], ids=["hung", "failing"])
def test_lagging_follower_gets_recent_blobs_although_the_reads_of_the_leader_fail(is_hung):
    run_with_lagging_follower(is_hung)


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="no readable disk has the blobs")
def test_lagging_follower_gets_blobs_that_exceed_the_memory_limit_although_the_reads_of_the_leader_fail(monkeypatch):
    monkeypatch.setattr("padsum.replication.blobs.MAX_RECENT_BLOB_BYTES", 0)
    run_with_lagging_follower(is_hung=False)
