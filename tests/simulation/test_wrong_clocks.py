"""Only its time orders a forced recovery after saved rounds that no present coordinator or hospital has shown."""

import pytest

from tests.simulation.federation import Simulation
from tests.simulation.old_disks import OldDisks
from tests.simulation.retention import list_work
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy

FORK_ADVICE = "that the other lacks"
ORDER_FIELDS = ("term", "max_id", "wall_time")


@pytest.mark.parametrize("offset_s", [0, -1e6, 1e6])
def test_one_recovery_suffices_while_its_coordinators_run(offset_s):
    """`offset_s` is the error of the clock that has dated the lost rounds."""

    def run_faults(simulation):
        run_until_healthy(simulation)
        faults.inject_fault("forced_recovery", 2.0)
        simulation.run_until_faults_end(simulation.timeline.now + 1)
        assert faults.counts["forced_generations"] == 1
        faults.repair_all()
        run_until(
            simulation, lambda: are_all_replicas_joined(simulation) or FORK_ADVICE in faults.get_recovery_advice()
        )
        if not are_all_replicas_joined(simulation):
            advice.append(faults.get_recovery_advice())
            faults.request_recovery()

    simulation, advice = Simulation(8), []
    # This keeps the simulated operator from repeating the recovery.
    faults, simulation.has_correct_clocks = simulation.faults, True
    simulation.get_wall_time = lambda: 1e9 + simulation.timeline.now + (0 if faults.is_loss_accepted else offset_s)
    simulation.run(run_faults)
    assert not advice


@pytest.mark.parametrize(
    ("interruption", "returning_role"),
    [
        *((name, "coordinator") for name in ("none", "rolling restart", "etcd failure")),
        *((name, "hospital") for name in ("none", "etcd failure")),
    ],
)
def test_rounds_go_on_when_a_node_returns_with_lost_rounds_from_a_clock_that_was_ahead(interruption, returning_role):
    def run_faults(disks):
        simulation = disks.simulation
        (ahead, *others), hospitals = simulation.coordinators, simulation.hospitals
        disks.stop_machines(simulation.coordinators)
        old_disks = {machine: dict(machine.disk.files) for machine in (*simulation.coordinators, *hospitals)}
        simulation.get_wall_time = lambda: simulation.timeline.now + 3600
        disks.start_machines([*simulation.coordinators, *hospitals], 15)
        disks.stop_machines(simulation.coordinators)
        simulation.get_wall_time = lambda: simulation.timeline.now
        returning = ahead if returning_role == "coordinator" else hospitals[-1]
        restored = [machine for machine in old_disks if machine is not returning]
        for machine in restored:
            machine.disk.restore(old_disks[machine])
        simulation.checker.forget_saved_rounds()
        simulation.checker.shown_round_ids.clear()
        disks.start_machines([machine for machine in restored if machine is not ahead], 10)
        disks.recover_log()
        if interruption != "none":
            for machine in others:
                machine.etcd.kill()
            if interruption == "rolling restart":
                ahead_disk = dict(ahead.disk.files)
                ahead.disk.restore({})
                disks.start_machines([ahead], 20)
                for machine in others:
                    machine.stop()
                    disks.start_machines([machine], 20)
                ahead.stop()
                ahead.disk.restore(ahead_disk)
            disks.wait(20)

        disks.start_machines([ahead, returning], 20)

        assert are_all_replicas_joined(simulation) and not simulation.faults.get_recovery_advice()
        saved_count = len(simulation.checker.saved_rounds)
        run_until(simulation, lambda: len(simulation.checker.saved_rounds) > saved_count)

    disks = OldDisks(simulation := create_simulations("striped", 1)[0])
    simulation.run(lambda _: (run_until_healthy(simulation), run_faults(disks)))


def are_all_replicas_joined(simulation):
    return all(
        machine.is_serving and machine.replica_state in ("leader", "follower") for machine in simulation.coordinators
    )


def get_lineage(machine):
    return machine.replica_machine.view.own.local.lineage


def run_fork(is_recovery_first):
    """Return the fields by which the rounds of coordinator 0 follow the recovery of the others. All must wait.

    Both branches start from the same disks, which exclude coordinator 2. The clocks date the rounds later in any case.
    """
    disks = OldDisks(simulation := create_simulations("striped", 1)[0])
    (first, second, third), hospitals = simulation.coordinators, simulation.hospitals
    branch_disks, later_fields = {}, []

    def restore_disks(files_by_machine):
        for machine, files in files_by_machine.items():
            machine.disk.restore(files)
        simulation.checker.forget_saved_rounds()
        simulation.checker.shown_round_ids.clear()

    def run_branch(base_disks, machines, offset_s, run_step):
        restore_disks({machine: base_disks[machine] for machine in (*machines, *hospitals)})
        simulation.get_wall_time = lambda: simulation.timeline.now + offset_s
        disks.start_machines([*machines, *hospitals], 5)
        run_step()
        run_until(simulation, lambda: len(simulation.checker.saved_rounds) >= 2)
        disks.stop_machines(machines)
        return {machine: dict(machine.disk.files) for machine in machines}

    def run_faults(simulation):
        run_until_healthy(simulation)
        third.stop()
        disks.wait(10)
        disks.stop_machines([first, second])
        base_disks = {machine: dict(machine.disk.files) for machine in (*simulation.coordinators, *hospitals)}
        branches = {
            "rounds": ([first, second], 1000, lambda: None),
            "recovery": ([second, third], 0, disks.recover_log),
        }
        for name in ("recovery", "rounds") if is_recovery_first else ("rounds", "recovery"):
            branch_disks[name] = run_branch(base_disks, *branches[name])
        restore_disks(base_disks | branch_disks["rounds"] | branch_disks["recovery"])
        expected_work = list_work(first.disk, "log")
        disks.start_machines([*simulation.coordinators, *hospitals], 20)
        work, recovery = get_lineage(first).last_model_entry, get_lineage(third).recovery
        later_fields.extend(name for name in ORDER_FIELDS if getattr(work, name) > getattr(recovery, name))
        assert FORK_ADVICE in simulation.faults.get_recovery_advice()
        assert list_work(first.disk, "log") == expected_work
        disks.recover_log()

    simulation.run(run_faults)
    return later_fields


def test_after_a_restart_a_wrong_clock_looks_like_rounds_that_were_saved_after_the_recovery():
    """One recovery could suffice in the first history only by dropping, in the second, rounds saved after it."""
    assert run_fork(is_recovery_first=False) == run_fork(is_recovery_first=True) == ["wall_time"]
