"""More than a minority of the coordinators' disks is old, empty, restored or damaged."""

import pytest

from padsum.protocol.log import RoundSaved
from tests.simulation.federation import Simulation
from tests.simulation.old_disks import OldDisks
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy, run_until_sent

SEED_COUNT = 24


def return_intact_disk(disks):
    """All coordinators lead on a backup until the hospitals connect. Only the last step brings an intact disk back."""
    coordinators, backup = disks.simulation.coordinators, disks.back_up_log()
    disks.wait(6)
    disks.stop_machines(coordinators)
    for machine in coordinators:
        disks.mount_disk(machine, backup)
    disks.start_machines(coordinators, 8)


def recover_twice(disks):
    """The first recovery starts from an older log than the second, and only coordinator 0 remembers it."""
    (first, second, third), backup = disks.simulation.coordinators, disks.back_up_log()
    disks.wait(60)
    for old_disks, present in (({first: backup, second: backup}, first), ({second: {}}, third)):
        disks.stop_machines([first, second, third])
        for machine, files in old_disks.items():
            disks.mount_disk(machine, files)
        disks.start_machines([present, second, *disks.simulation.hospitals], 5)
        disks.recover_log()
        disks.wait(5)
    disks.stop_machines([second, third])


def damage_unconfirmed_aggregate(simulation):
    """All coordinators crash while only the leader has stored a saved round, whose aggregate is then damaged."""
    leader, *followers = run_until_healthy(simulation)
    store = leader.coordinator.replica._store
    run_until_sent(simulation, "Unmask")
    simulation.network.add_partition([leader], followers)
    run_until(simulation, lambda: store.head_state.version != store.state.version)
    body = store.head_state.version_entry.body
    assert isinstance(body, RoundSaved)
    for machine in simulation.coordinators:
        machine.stop()
    [path] = [path for path in leader.disk.files if body.aggregate_digest.hex() in path]
    leader.disk.files[path] += b"damage"
    simulation.network.partitions.clear()
    for machine in simulation.coordinators:
        machine.start()


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_no_work_is_dropped_and_the_advice_of_the_status_works(seed):
    OldDisks(Simulation(seed)).run(OldDisks.run_random_episodes)


@pytest.mark.parametrize(("run_faults", "recovery_count"), [(return_intact_disk, 0), (recover_twice, 2)])
def test_rounds_resume_from_the_newest_log_without_a_further_recovery(run_faults, recovery_count):
    disks = OldDisks(create_simulations("striped", 1)[0])

    disks.run(run_faults)

    assert disks.recovery_count == recovery_count


def test_unconfirmed_round_without_an_intact_aggregate_is_not_committed():
    assert create_simulations("striped", 1)[0].run(damage_unconfirmed_aggregate).counts["forced_recoveries"] == 0
