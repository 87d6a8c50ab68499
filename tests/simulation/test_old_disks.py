"""More than a minority of the coordinators' disks is old, empty, restored or damaged."""

from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.coordinator.job_control import JobControl
from padsum.coordinator.maintenance_requests import PruneAggregates
from padsum.coordinator.requests import GetRounds, SetJobStatus
from padsum.protocol.log import JobChanged, RosterChanged, RoundSaved
from padsum.protocol.roster import sign_roster
from padsum.protocol.signing import Signer
from padsum.replication.machine.recovery import MAX_IDS_PER_S
from padsum.transport.rpc import NotLeaderError
from tests.simulation.federation import Simulation
from tests.simulation.machines import AUTHORITY_KEY
from tests.simulation.old_disks import OldDisks
from tests.simulation.retention import has_intact_blob, list_work
from tests.simulation.test_outcomes import change_job
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy, run_until_sent
from tests.support.latest_job import get_job_state
from tests.support.recovery import build_permit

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
    run_until(simulation, lambda: get_job_state(store.head_state).version != get_job_state(store.state).version)
    body = get_job_state(store.head_state).version_entry.body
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
        resume_rounds = leader.quiesce_rounds()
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
            assert get_job_state(new_state).closed_round_count == get_job_state(state).closed_round_count

    disks = OldDisks(create_simulations("striped", 1)[0])
    disks.run(run_faults)
    assert disks.recovery_count == 0


@pytest.mark.parametrize("has_later_rounds", [False, True])
def test_roster_change_on_a_restored_log_needs_no_recovery(has_later_rounds):
    """Either log can lose its roster entry. One hospital, which had been absent, connects to the restored log."""

    def run_faults(disks):
        simulation, coordinators = disks.simulation, disks.simulation.coordinators
        (leader, *_), newcomer = run_until_healthy(simulation), simulation.hospitals[0]
        resume_rounds = leader.quiesce_rounds()
        disks.wait(5)
        backup = disks.back_up_log()
        newcomer.stop()
        commit_roster(simulation, leader)
        if has_later_rounds:
            resume_rounds()
        disks.wait(10)
        disks.stop_machines(coordinators)
        intact_disk, version = dict(leader.disk.files), get_job_state(leader.coordinator.replica.state).version
        for machine in coordinators:
            disks.mount_disk(machine, backup)
        disks.start_machines([*coordinators, newcomer], 8)
        commit_roster(simulation, find_leader(simulation), 3)
        disks.wait(5)
        leader.stop()
        disks.mount_disk(leader, intact_disk)
        disks.start_machines([leader], 15)
        assert all(get_job_state(machine.coordinator.replica.state).version == version for machine in coordinators)

    disks = OldDisks(Simulation(0, hospital_count=12))
    disks.run(run_faults)
    assert disks.recovery_count == 0
    assert disks.simulation.coordinators[0].coordinator.replica.state.signed_roster.roster.version == 3


def find_refusal(simulation, request):
    """Return why the leader does not answer `request`, or "" if it does."""

    async def send_request():
        try:
            await leader.handle_operator_request(request)
        except NotLeaderError as error:
            refusals.append(str(error))
        else:
            refusals.append("")

    leader, refusals = find_leader(simulation), []
    leader.process.start(send_request(), may_return=True)
    run_until(simulation, lambda: refusals)
    return refusals[0]


def require_wait_for_hospitals(machines):
    for own in (machine.replica_machine.view.own for machine in machines):
        assert own.generation is None and "or for the hospitals" in own.waiting_for


@pytest.mark.parametrize("is_restarted", [True, False])
def test_replica_that_missed_a_recovery_answers_no_operator_with_one_old_disk(is_restarted):
    def run_faults(disks):
        simulation = disks.simulation
        absent, excluded, third = simulation.coordinators
        excluded.stop()
        disks.wait(10)
        disks.stop_machines([absent, third] if is_restarted else [third])
        simulation.network.add_partition([absent], [excluded, third, *simulation.hospitals])
        old_disk = dict(third.disk.files)
        disks.start_machines([excluded, third, *simulation.hospitals], 5)
        disks.recover_log()
        disks.stop_machines([excluded, third])
        simulation.network.partitions.clear()
        disks.mount_disk(third, old_disk)
        disks.start_machines([absent, third], 25)
        if is_restarted:
            require_wait_for_hospitals([absent, third])
        else:
            assert "to compare the coordinators' log" in find_refusal(simulation, GetRounds(1))

    OldDisks(create_simulations("striped", 1)[0]).run(run_faults)


@pytest.mark.parametrize("remedy", ["hospitals", "recovery"])
def test_each_advice_ends_the_wait_of_a_restart_without_a_coordinator(remedy):
    def run_faults(disks):
        simulation = disks.simulation
        excluded, *others = simulation.coordinators
        excluded.stop()
        disks.wait(10)
        disks.stop_machines(others)
        disks.start_machines(others, 15)
        require_wait_for_hospitals(others)
        if remedy == "recovery":
            disks.recover_log()
        quorum_size = len(simulation.hospitals) - simulation.policy.min_participants + 1
        disks.start_machines(simulation.hospitals[:quorum_size] if remedy == "hospitals" else [], 8)
        assert not find_refusal(simulation, GetRounds(1))

    OldDisks(create_simulations("striped", 1)[0]).run(run_faults)


def test_each_generation_answers_no_operator_until_a_quorum_of_hospitals_has_compared_its_log():
    def run_faults(disks):
        simulation, coordinators = disks.simulation, disks.simulation.coordinators
        quorum_size = len(simulation.hospitals) - simulation.policy.min_participants + 1
        for _ in range(2):
            disks.stop_machines(coordinators)
            disks.start_machines(coordinators + simulation.hospitals[1:quorum_size], 8)
            for request in (GetRounds(1), PruneAggregates(1), SetJobStatus("stopped")):
                assert f"waiting for {quorum_size} hospital" in find_refusal(simulation, request)
            disks.start_machines(simulation.hospitals[:1], 8)
            assert not find_refusal(simulation, GetRounds(1))
        # The comparison outlasts the hospitals and the leader.
        disks.stop_machines([find_leader(simulation)])
        disks.wait(8)
        assert not find_refusal(simulation, GetRounds(1))

    OldDisks(create_simulations("striped", 1)[0]).run(run_faults)


@pytest.mark.parametrize("is_empty", [False, True])
def test_coordinators_that_all_start_from_snapshots_answer_no_operator(is_empty):
    def run_faults(disks):
        simulation, coordinators = disks.simulation, disks.simulation.coordinators
        snapshots = [{} if is_empty else dict(machine.disk.files) for machine in coordinators]
        disks.wait(6)
        disks.stop_machines(coordinators)
        for machine, files in zip(coordinators, snapshots, strict=True):
            disks.mount_disk(machine, files)
        disks.start_machines(coordinators, 8)
        refusals.append(find_refusal(simulation, GetRounds(1)))

    refusals = []
    OldDisks(create_simulations("striped", 1)[0]).run(run_faults)
    assert all(refusals)


@pytest.mark.parametrize("is_witnessed", [True, False])
def test_last_job_change_stays_although_its_only_disk_has_crashed_at_once(is_witnessed):
    """Either that disk has not recorded the commit and the hospitals hold it, or the operator has had the reply."""

    def run_faults(disks):
        simulation, coordinators = disks.simulation, disks.simulation.coordinators
        leader, crashed, _ = run_until_healthy(simulation)
        leader.quiesce_rounds()
        disks.wait(10)
        backup = disks.back_up_log()
        if is_witnessed:
            disks.change_job()
            disks.stop_machines(coordinators)
            crashed_disk = {path: data for path, data in crashed.disk.files.items() if not path.endswith("/commit")}
        else:
            disks.stop_machines([])
            assert not find_refusal(simulation, SetJobStatus("running"))
            for machine in coordinators:
                machine.stop(is_power_loss=True)
            crashed_disk = dict(crashed.disk.files)
        entry = get_job_state(leader.coordinator.replica.state).version_entry
        for machine in coordinators:
            disks.mount_disk(machine, backup)
        disks.start_machines(coordinators, 8)
        crashed.stop()
        disks.mount_disk(crashed, crashed_disk)
        disks.start_machines([crashed], 15)
        for machine in simulation.hospitals if is_witnessed else ():
            machine.start()
        run_until(simulation, lambda: all(entry in list_work(machine.disk, "log") for machine in coordinators))

    async def set_status(control, job_id, status):
        model = control.term.get_model(job_id)
        await control.term.commit_change(JobChanged(status, model.digest, False, job_id), model)

    disks = OldDisks(create_simulations("striped", 1)[0])
    with mock.patch.object(JobControl, "_set_status", set_status):
        disks.run(run_faults)
    assert disks.recovery_count == 0


def test_running_replica_of_a_forgotten_generation_joins_a_lower_one():
    def run_faults(disks):
        simulation = disks.simulation
        cut_off, *others = coordinators = simulation.coordinators
        cut_off.stop()
        disks.wait(10)
        disks.stop_machines(others)
        old_disks = [dict(machine.disk.files) for machine in others]
        for _ in range(2):
            disks.stop_machines(coordinators)
            disks.start_machines(coordinators, 8)
        simulation.network.add_partition([cut_off], others)
        disks.stop_machines(others)
        for machine, files in zip(others, old_disks, strict=True):
            disks.mount_disk(machine, files)
        quorum_size = len(simulation.hospitals) - simulation.policy.min_participants + 1
        disks.start_machines(others + simulation.hospitals[:quorum_size], 15)
        generation_number = find_leader(simulation).replica_machine.view.own.generation_number
        assert generation_number < cut_off.replica_machine.view.own.generation_number
        simulation.network.partitions.clear()
        run_until(simulation, lambda: cut_off.replica_machine.view.own.generation_number == generation_number)

    OldDisks(create_simulations("striped", 1)[0]).run(run_faults)


@pytest.mark.parametrize("has_copy", [True, False])
def test_advice_works_if_the_only_newest_log_has_a_damaged_segment(has_copy):
    def run_faults(disks):
        simulation, backup = disks.simulation, disks.back_up_log()
        newest, *restored = coordinators = simulation.coordinators
        disks.wait(30)
        disks.stop_machines(coordinators)
        for machine in restored:
            disks.mount_disk(machine, backup)
        path, *later_paths = sorted(path for path in newest.disk.files if "/log/" in path)[-3:]
        content = newest.disk.files[path]
        newest.disk.files[path] = content[:-1]
        disks.start_machines(coordinators + simulation.hospitals, 20)
        advice = simulation.faults.get_recovery_advice()
        assert f"{path.removeprefix('data/')} of coordinator {newest.node_id} is damaged" in advice
        if has_copy:
            newest.disk.files[path] = content
            return
        newest.stop()
        for name in (path, *later_paths):
            del newest.disk.files[name]
        disks.start_machines([newest], 10)
        disks.recover_log()
        assert find_leader(simulation).coordinator.replica.state.forced_recovery_term

    disks = OldDisks(create_simulations("striped", 1)[0])
    disks.run(run_faults)
    assert disks.recovery_count == (not has_copy)


@pytest.mark.parametrize("has_correct_permit", [True, False])
def test_recovery_exceeds_a_forgotten_one_unless_all_clocks_have_stopped(monkeypatch, has_correct_permit):
    """No disk or hospital remembers the first recovery, so only the operator's clock can order the two."""

    def build_dated_permit(reports):
        return replace(build_permit(reports), wall_time=1000.0 + has_correct_permit * simulation.timeline.now)

    def run_faults(disks):
        simulation, backup = disks.simulation, disks.back_up_log()
        present = simulation.coordinators[:2]
        for _ in range(2):
            disks.stop_machines(simulation.coordinators)
            for machine in present:
                disks.mount_disk(machine, backup)
            disks.start_machines(present, 5)
            disks.recover_log()
            round_ids.append(get_job_state(present[0].coordinator.replica.state).version.round_id)

    round_ids = []
    [simulation] = create_simulations("striped", 1)
    simulation.get_wall_time = lambda: 1000.0
    monkeypatch.setattr("tests.simulation.staged_faults.build_permit", build_dated_permit)
    OldDisks(simulation).run(run_faults)
    assert round_ids[1] > round_ids[0] or not has_correct_permit
    assert abs(round_ids[1] - round_ids[0]) > (3600 if has_correct_permit else 365 * 86_400) * MAX_IDS_PER_S


def test_unconfirmed_round_without_an_intact_aggregate_is_not_committed():
    assert create_simulations("striped", 1)[0].run(damage_unconfirmed_aggregate).counts["forced_recoveries"] == 0


@pytest.mark.parametrize("kind", ["forced_recovery", "interrupted_recovery"])
@pytest.mark.parametrize("seed", [8, 9])
def test_one_recovery_suffices_with_correct_clocks(seed, kind):
    """With random clocks the operator repeats it when advised, which would hide one that covers nothing."""

    def run_faults(simulation):
        run_until_healthy(simulation)
        simulation.faults.inject_fault(kind, 2.0)
        simulation.run_until_faults_end(simulation.timeline.now + 1)

    simulation = Simulation(seed)
    simulation.has_correct_clocks = True

    assert simulation.run(run_faults).counts["forced_generations"] == 1


def test_one_recovery_suffices_among_overlapping_faults():
    """Every seed must resume. In only some do the faults leave the coordinators a reason for `padsum recover`."""
    recovered_count = 0
    for seed in range(8, 60):
        simulation = Simulation(seed, fault_kinds=("forced_recovery", "interrupted_recovery"))
        simulation.has_correct_clocks = True
        generation_count = simulation.run().counts["forced_generations"]
        assert generation_count <= 1
        if (recovered_count := recovered_count + generation_count) == 3:
            return
    pytest.fail(f"only {recovered_count} seeds have forced a recovery")


def test_job_change_moves_to_replaced_if_its_only_disk_has_not_recorded_the_commit():
    """That disk equals one whose command has failed, and no hospital holds the entry."""

    def run_faults(disks):
        coordinators = disks.simulation.coordinators
        leader, *_ = run_until_healthy(disks.simulation)
        disks.stop_machines([])
        disks.wait(10)
        backup = disks.back_up_log()
        disks.change_job()
        disks.stop_machines(coordinators)
        version = get_job_state(leader.coordinator.replica.state).version
        crashed_disk = {path: data for path, data in leader.disk.files.items() if not path.endswith("/commit")}
        for machine in coordinators:
            disks.mount_disk(machine, backup)
        disks.start_machines(coordinators, 8)
        leader.stop()
        disks.mount_disk(leader, crashed_disk)
        disks.start_machines([leader], 15)
        [entry] = [item for item in list_work(leader.disk, "replaced") if item.index == version.entry_index]
        assert entry not in list_work(leader.disk, "log") and has_intact_blob(leader.disk, version.digest)

    OldDisks(create_simulations("striped", 1)[0]).run(run_faults)


def test_job_change_that_was_never_committed_does_not_return_with_an_old_disk():
    """The coordinators get the same disks as in the previous test, but only one of them has lost writes."""

    def run_faults(simulation):
        def stop_followers():
            for machine in followers:
                machine.stop()

        leader, *followers = run_until_healthy(simulation)
        for machine in simulation.hospitals:
            machine.stop()
        simulation.timeline.run_until(simulation.timeline.now + 12)
        version, earlier_disk = get_job_state(leader.coordinator.replica.state).version, dict(leader.disk.files)
        assert "outcome is unknown" in change_job(simulation, leader, stop_followers)
        assert get_job_state(leader.coordinator.replica._store.head_state).version != version
        for files in (earlier_disk, dict(leader.disk.files)):
            leader.stop()
            leader.disk.restore(files)
            for machine in simulation.coordinators:
                machine.start()
            simulation.timeline.run_until(simulation.timeline.now + 15)
            assert all(
                get_job_state(machine.coordinator.replica.state).version == version
                for machine in simulation.coordinators
            )
        for machine in simulation.hospitals:
            machine.start()

    create_simulations("striped", 1)[0].run(run_faults)
