"""Only its time orders a forced recovery after saved rounds that no present coordinator or hospital has shown."""

import pytest

from tests.simulation.federation import Simulation
from tests.simulation.old_disks import OldDisks
from tests.simulation.retention import list_work
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy

FORK_ADVICE = "that the other lacks"
ORDER_FIELDS = ("term", "max_id", "wall_time")


class SecondRecoveryError(Exception):
    """The rounds have resumed, but only after a second recovery."""


@pytest.mark.parametrize(
    "offset_s",
    [
        0,
        -1e6,
        pytest.param(
            1e6,
            marks=pytest.mark.xfail(
                reason="the replicas go by times although a majority has run since the recovery",
                strict=True,
                raises=SecondRecoveryError,
            ),
        ),
    ],
)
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
    if advice:
        raise SecondRecoveryError(advice)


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
