"""Specific orders of events. The checker and the progress requirement apply as in the random seeds."""

import itertools

import pytest

from padsum.replication.machine.recovery import RECOVERY_JUMP
from tests.simulation.federation import Simulation


def create_simulations(scheme, count=2, aggregator_node_count=0):
    """Return the first simulations with three coordinators and this scheme."""
    simulations = (Simulation(seed, aggregator_node_count=aggregator_node_count) for seed in itertools.count())
    matches = (item for item in simulations if item.settings.scheme == scheme and len(item.coordinators) == 3)
    return list(itertools.islice(matches, count))


def run_until(simulation, condition, timeout_s=30.0):
    timeline = simulation.timeline
    deadline = timeline.now + timeout_s
    while not condition():
        assert timeline.now < deadline, f"the condition is false after timeout_s={timeout_s}"
        timeline.run_until(timeline.now + 0.001)


def run_until_healthy(simulation):
    """Return the leader and the followers, after a saved round."""
    machines = simulation.coordinators
    run_until(simulation, lambda: simulation.checker.saved_rounds)
    run_until(simulation, lambda: all(machine.replica_state in ("leader", "follower") for machine in machines))
    return sorted(machines, key=lambda machine: machine.term is None)


def run_until_sent(simulation, message_type):
    senders = []
    simulation.faults.add_trigger(message_type, senders.append)
    run_until(simulation, lambda: senders)


@pytest.mark.parametrize("scheme", ["striped", "graph"])
@pytest.mark.parametrize("message_type", ["Close", "Unmask", "Response"])
def test_new_leader_finishes_a_closed_round_without_new_key(scheme, message_type):
    def run_faults(simulation):
        leader, *_ = run_until_healthy(simulation)
        run_until_sent(simulation, message_type)
        while max(simulation.checker.rounds) in simulation.checker.saved_rounds:
            run_until_sent(simulation, message_type)
        leader.stop()
        round_id, key_count = max(simulation.checker.rounds), len(simulation.key_service.keys)
        assert round_id not in simulation.checker.saved_rounds
        run_until(simulation, lambda: round_id in simulation.checker.saved_rounds)
        assert len(simulation.key_service.keys) == key_count
        leader.start()

    for simulation in create_simulations(scheme, 1):
        simulation.run(run_faults)


def test_deposed_leader_neither_saves_nor_confirms_a_version_for_an_empty_disk():
    def run_faults(simulation):
        checker, hospital = simulation.checker, simulation.hospitals[0]
        leader, *followers = run_until_healthy(simulation)
        run_until_sent(simulation, "Response")
        round_id = max(checker.rounds)
        leader.process.pause(15.0)
        run_until(simulation, lambda: checker.get_shown_round_id(hospital) > round_id, 15.0)
        # The old leader wakes without news, and is the only coordinator that the restarted hospital reaches.
        simulation.network.add_partition(followers, [leader, hospital])
        hospital.stop()
        hospital.disk.restore({})
        hospital.start()
        assert leader.term is not None
        run_until(simulation, lambda: leader.term is None)
        assert not hospital.disk.files
        simulation.network.partitions.clear()

    for simulation in create_simulations("striped"):
        simulation.run(run_faults)


def test_round_on_one_absent_and_one_old_disk_is_awaited():
    def run_faults(simulation):
        saved_rounds = simulation.checker.saved_rounds
        first, second, stale = run_until_healthy(simulation)
        old_files, saved_count = dict(second.disk.files), len(saved_rounds)
        simulation.network.add_partition([stale], [first, second])
        run_until(simulation, lambda: len(saved_rounds) >= saved_count + 2)
        first.stop()
        second.stop()
        second.disk.restore(old_files)
        second.start()
        simulation.network.partitions.clear()
        simulation.timeline.run_until(simulation.timeline.now + 20)
        assert second.term is None
        assert stale.term is None
        assert len(saved_rounds) == saved_count + 2
        first.start()

    for simulation in create_simulations("striped"):
        simulation.run(run_faults)


@pytest.mark.parametrize("message_type", ["Open", "Close", "Publish"])
def test_forced_recovery_after_the_loss_of_saved_rounds_resumes_with_higher_versions(message_type):
    def run_faults(simulation):
        checker, machines = simulation.checker, simulation.coordinators
        run_until_healthy(simulation)
        run_until_sent(simulation, message_type)
        old_disks, saved_count = [dict(machine.disk.files) for machine in machines], len(checker.saved_rounds)
        run_until(simulation, lambda: len(checker.saved_rounds) >= saved_count + 2)
        for machine in machines:
            machine.stop()
        simulation.timeline.run_until(simulation.timeline.now + 0.3)  # The last Publish arrives.
        checker.forget_saved_rounds()
        for machine, files in zip(machines, old_disks, strict=True):
            machine.disk.restore(files)
            machine.start()
        opened_count = len(checker.rounds)
        simulation.timeline.run_until(simulation.timeline.now + 10)
        assert len(checker.rounds) == opened_count
        simulation.faults.request_recovery()

    for simulation in create_simulations("striped", 1):
        simulation.run(run_faults)


def test_second_recovery_from_the_same_old_log_repeats_no_round_id():
    def run_faults(simulation):
        rounds, timeline = simulation.checker.saved_rounds, simulation.timeline
        stale, first, second = run_until_healthy(simulation)
        run_until_sent(simulation, "Open")
        old_disks = {machine: dict(machine.disk.files) for machine in (stale, second, *simulation.hospitals)}
        for present in (first, stale):
            min_round_id = max(RECOVERY_JUMP, *rounds)
            for machine in simulation.coordinators + simulation.hospitals:
                machine.stop()
            for machine, files in old_disks.items():
                machine.disk.restore(files)
            for machine in (present, second, *simulation.hospitals):
                machine.start()
            timeline.run_until(timeline.now + 15)
            assert not any(machine.term for machine in simulation.coordinators)
            simulation.faults.request_recovery()
            run_until(simulation, lambda: max(rounds, default=0) > min_round_id)  # noqa: B023
        first.start()

    for simulation in create_simulations("striped"):
        simulation.has_correct_clocks = True
        simulation.run(run_faults)


def test_roster_change_on_one_absent_and_one_old_disk_is_awaited():
    def run_faults(simulation):
        timeline = simulation.timeline
        first, second, stale = run_until_healthy(simulation)
        leader = first.term.leader
        first.quiesce_rounds()
        run_until(simulation, lambda: leader.is_idle)
        timeline.run_until(timeline.now + 1)
        old_files = dict(second.disk.files)
        simulation.network.add_partition([stale], [first])
        simulation.faults.counts["roster_change"] = 1
        simulation.faults.inject_roster_change(0)
        run_until(simulation, lambda: leader.sessions.roster.version == 2)
        timeline.run_until(timeline.now + 1)
        first.stop()
        second.stop()
        second.disk.restore(old_files)
        second.start()
        timeline.run_until(timeline.now + 20)
        assert [machine.term.leader.sessions.roster.version for machine in (second, stale) if machine.term] == []
        simulation.network.partitions.clear()
        first.start()

    for simulation in create_simulations("striped"):
        simulation.run(run_faults)
