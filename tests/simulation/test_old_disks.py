"""More than a minority of the coordinators' disks is old, empty, restored or damaged."""

import pytest
from msgspec.structs import replace

from padsum.protocol.log import RosterChanged, RoundSaved
from padsum.protocol.roster import sign_roster
from padsum.protocol.signing import Signer
from tests.simulation.federation import Simulation
from tests.simulation.machines import AUTHORITY_KEY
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


def find_leader(simulation):
    return next(machine for machine in simulation.coordinators if machine.term)


def commit_roster(simulation, leader, version=2):
    signed_roster = sign_roster(replace(simulation.signed_roster.roster, version=version), Signer(AUTHORITY_KEY))
    leader.process.start(leader.term.commit_change(RosterChanged(signed_roster)), may_return=True)
    run_until(simulation, lambda: leader.coordinator.replica.state.signed_roster == signed_roster)


@pytest.mark.parametrize("change", ["roster", "repeated roster", "closed round"])
def test_disk_with_no_later_version_prevails_if_hospitals_hold_its_other_entries(change):
    def run_faults(disks):
        simulation, coordinators = disks.simulation, disks.simulation.coordinators
        leader, *_ = run_until_healthy(simulation)
        resume_rounds = leader.hold_rounds()
        disks.wait(5)
        backup = disks.back_up_log()
        if change == "closed round":
            resume_rounds()
            run_until_sent(simulation, "Confirm")
            for machine in simulation.hospitals:
                machine.stop()
        else:
            commit_roster(simulation, leader)
            disks.wait(5)
        disks.stop_machines(coordinators)
        intact_disk, state = dict(leader.disk.files), leader.coordinator.replica.state
        for machine in coordinators:
            disks.mount_disk(machine, backup)
        disks.start_machines(coordinators, 8)
        if change == "repeated roster":
            commit_roster(simulation, find_leader(simulation))
        leader.stop()
        disks.mount_disk(leader, intact_disk)
        disks.start_machines([leader], 15)
        for machine in coordinators:
            new_state = machine.coordinator.replica.state
            assert new_state.witness_entry == state.witness_entry
            assert new_state.job_closed_round_count == state.job_closed_round_count

    disks = OldDisks(create_simulations("striped", 1)[0])
    disks.run(run_faults)
    assert disks.recovery_count == 0


@pytest.mark.parametrize("has_later_rounds", [False, True])
def test_roster_change_on_a_restored_log_needs_no_recovery(has_later_rounds):
    """Either log can lose its roster entry. One hospital, which had been absent, connects to the restored log."""

    def run_faults(disks):
        simulation, coordinators = disks.simulation, disks.simulation.coordinators
        (leader, *_), newcomer = run_until_healthy(simulation), simulation.hospitals[0]
        resume_rounds = leader.hold_rounds()
        disks.wait(5)
        backup = disks.back_up_log()
        newcomer.stop()
        commit_roster(simulation, leader)
        if has_later_rounds:
            resume_rounds()
        disks.wait(10)
        disks.stop_machines(coordinators)
        intact_disk, version = dict(leader.disk.files), leader.coordinator.replica.state.version
        for machine in coordinators:
            disks.mount_disk(machine, backup)
        disks.start_machines([*coordinators, newcomer], 8)
        commit_roster(simulation, find_leader(simulation), 3)
        disks.wait(5)
        leader.stop()
        disks.mount_disk(leader, intact_disk)
        disks.start_machines([leader], 15)
        assert all(machine.coordinator.replica.state.version == version for machine in coordinators)

    disks = OldDisks(Simulation(0, hospital_count=12))
    disks.run(run_faults)
    assert disks.recovery_count == 0
    assert disks.simulation.coordinators[0].coordinator.replica.state.signed_roster.roster.version == 3


@pytest.mark.xfail(
    reason="without a hospital, these disks equal those of a restart without an excluded coordinator",
    strict=True,
    raises=AssertionError,
)
def test_replica_that_missed_a_recovery_elects_no_leader_with_one_old_disk():
    def run_faults(disks):
        absent, excluded, third = disks.simulation.coordinators
        excluded.stop()
        disks.wait(10)
        disks.stop_machines([absent, third])
        old_disk = dict(third.disk.files)
        disks.start_machines([excluded, third, *disks.simulation.hospitals], 5)
        disks.recover_log()
        disks.stop_machines([excluded, third])
        disks.mount_disk(third, old_disk)
        disks.start_machines([absent, third], 15)
        assert absent.term is None and third.term is None

    OldDisks(create_simulations("striped", 1)[0]).run(run_faults)


@pytest.mark.xfail(reason="an entry counts as work only once its commit is on disk", strict=True, raises=AssertionError)
def test_last_job_change_stays_although_its_only_disk_has_not_recorded_the_commit():
    def run_faults(disks):
        coordinators = disks.simulation.coordinators
        leader, *_ = run_until_healthy(disks.simulation)
        disks.stop_machines([])
        disks.wait(10)
        backup = disks.back_up_log()
        disks.change_job()
        disks.stop_machines(coordinators)
        version = leader.coordinator.replica.state.version
        crashed_disk = {path: data for path, data in leader.disk.files.items() if not path.endswith("/commit")}
        for machine in coordinators:
            disks.mount_disk(machine, backup)
        disks.start_machines(coordinators, 8)
        leader.stop()
        disks.mount_disk(leader, crashed_disk)
        disks.start_machines([leader], 15)
        assert leader.coordinator.replica.state.version == version

    OldDisks(create_simulations("striped", 1)[0]).run(run_faults)


@pytest.mark.xfail(
    reason="only the clock exceeds a recovery that all have forgotten", strict=True, raises=AssertionError
)
def test_recovery_exceeds_a_forgotten_one_although_the_clock_has_stopped():
    def run_faults(disks):
        simulation, backup, round_ids = disks.simulation, disks.back_up_log(), []
        present = simulation.coordinators[:2]
        for _ in range(2):
            disks.stop_machines(simulation.coordinators)
            for machine in present:
                disks.mount_disk(machine, backup)
            disks.start_machines(present, 5)
            disks.recover_log()
            round_ids.append(present[0].coordinator.replica.state.version.round_id)
        assert round_ids[1] > round_ids[0]

    [simulation] = create_simulations("striped", 1)
    simulation.get_wall_time = lambda: 1000.0
    OldDisks(simulation).run(run_faults)


def test_unconfirmed_round_without_an_intact_aggregate_is_not_committed():
    assert create_simulations("striped", 1)[0].run(damage_unconfirmed_aggregate).counts["forced_recoveries"] == 0


@pytest.mark.parametrize("seed", [8, 9])
def test_one_recovery_suffices_with_correct_clocks(seed):
    """With random clocks the operator repeats it when advised, which would hide one that covers nothing."""
    simulation = Simulation(seed, fault_kinds=("forced_recovery", "interrupted_recovery"))
    simulation.has_correct_clocks = True

    assert simulation.run().counts["forced_generations"] == 1
