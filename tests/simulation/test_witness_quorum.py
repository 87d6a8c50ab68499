"""In a federation with over twice the hospitals of a round, those that missed the last rounds verify no log."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from padsum.coordinator.maintenance_requests import AcceptLog, PruneAggregates
from padsum.coordinator.requests import ChangeRoster, SetJobStatus
from padsum.hospital import disk_writer
from padsum.hospital.state import read_state
from padsum.masking.policy import Policy
from padsum.protocol.leader.close_witnesses import CloseWitnesses
from padsum.protocol.roster import Member, sign_roster
from padsum.protocol.signing import Signer
from padsum.scheduling.settings import RoundSettings
from tests.simulation.disk import DiskPath
from tests.simulation.federation import Simulation
from tests.simulation.learning import TinyModel
from tests.simulation.machines import AUTHORITY_KEY, HospitalMachine
from tests.simulation.old_disks import OldDisks
from tests.simulation.test_old_disks import find_leader, find_refusal
from tests.simulation.test_sequences import run_until
from tests.support.latest_job import get_job_state

HOSPITAL_COUNT, MIN_PARTICIPANTS = 23, 10
QUORUM_SIZE = 14


class ScenarioEndedError(Exception):
    """Skips the final check that rounds resume, which expects the original roster and the latest round."""


def create_disks(hospital_count=HOSPITAL_COUNT):
    simulation = Simulation(0, hospital_count=hospital_count, aggregator_node_count=0)
    assert simulation.policy == Policy(simulation.policy.collusion_threshold, MIN_PARTICIPANTS)
    return OldDisks(simulation)


def count_saved_rounds(simulation):
    return find_leader(simulation).coordinator.replica.state.saved_round_count


def restart_coordinators(disks, hospitals):
    disks.stop_machines(disks.simulation.coordinators)
    disks.start_machines(disks.simulation.coordinators + hospitals, 8)


def require_wait(disks):
    simulation = disks.simulation
    saved_count, opened_count = count_saved_rounds(simulation), len(simulation.checker.rounds)
    disks.wait(20)
    assert (count_saved_rounds(simulation), len(simulation.checker.rounds)) == (saved_count, opened_count)
    assert f"waiting for {QUORUM_SIZE} hospitals" in find_leader(simulation).term.leader.storage_problem
    for request in (PruneAggregates(1), SetJobStatus("stopped")):
        assert f"waiting for {QUORUM_SIZE} hospitals" in find_refusal(simulation, request)


def get_roster(simulation):
    return find_leader(simulation).coordinator.replica.state.signed_roster.roster


def change_roster(simulation, **fields):
    leader, roster = find_leader(simulation), get_roster(simulation)
    signed_roster = sign_roster(replace(roster, version=roster.version + 1, **fields), Signer(AUTHORITY_KEY))
    leader.process.start(leader.handle_operator_request(ChangeRoster(signed_roster)), may_return=True)
    run_until(simulation, lambda: leader.coordinator.replica.state.signed_roster == signed_roster)
    return signed_roster


def remove_hospitals(simulation, machines):
    removed_ids = {machine.node_id for machine in machines}
    members = tuple(member for member in get_roster(simulation).hospitals if member.member_id not in removed_ids)
    change_roster(simulation, hospitals=members)
    for machine in machines:
        machine.stop()
        simulation.hospitals.remove(machine)


def enrol_hospital(simulation):
    roster, key_service = get_roster(simulation), simulation.key_service
    machine = HospitalMachine(simulation, new_id := roster.next_hospital_id)
    links = [(key, new_id) for key in range(new_id)]
    key_service.rates |= dict.fromkeys(links, max(key_service.rates.values()))
    key_service.cursors |= dict.fromkeys(links, simulation.timeline.now)
    members = (*roster.hospitals, Member(new_id, machine.name, machine.name.encode()))
    machine.bundled_roster = change_roster(simulation, hospitals=members, next_hospital_id=new_id + 1)
    simulation.hospitals.append(machine)
    machine.start()


def restore_snapshots(disks):
    """Return the hospitals that have missed the lost rounds, their participants, and the snapshots' round count."""
    simulation, coordinators = disks.simulation, disks.simulation.coordinators
    absent, present = simulation.hospitals[:11], simulation.hospitals[11:]
    disks.stop_machines([])
    snapshots = [dict(machine.disk.files) for machine in coordinators]
    saved_count = count_saved_rounds(simulation)
    disks.start_machines(present, 0)
    run_until(simulation, lambda: count_saved_rounds(simulation) > saved_count + 1, 120)
    disks.stop_machines(coordinators)
    for machine, files in zip(coordinators, snapshots, strict=True):
        disks.mount_disk(machine, files)
    return absent, present, saved_count


@pytest.mark.parametrize("has_removal", [False, True])
def test_hospitals_that_missed_the_last_rounds_do_not_verify_snapshots(has_removal):
    def run_faults(disks):
        simulation, coordinators = disks.simulation, disks.simulation.coordinators
        absent, present, saved_count = restore_snapshots(disks)

        disks.start_machines(coordinators + absent, 8)
        if has_removal:
            remove_hospitals(simulation, present[-3:])
            require_wait(disks)
            restart_coordinators(disks, absent)

        require_wait(disks)
        assert count_saved_rounds(simulation) == saved_count

    create_disks().run(run_faults)


@pytest.mark.parametrize("remedy", ["hospital", "operator"])
def test_rounds_resume_with_the_last_witness_or_when_the_operator_accepts_the_log(remedy):
    def run_faults(disks):
        simulation = disks.simulation
        restart_coordinators(disks, simulation.hospitals[: QUORUM_SIZE - 1])
        require_wait(disks)
        saved_count, leader = count_saved_rounds(simulation), find_leader(simulation)

        if remedy == "hospital":
            simulation.hospitals[-1].start()
        else:
            assert not find_refusal(simulation, AcceptLog(leader.replica_machine.view.own.generation_number))

        run_until(simulation, lambda: count_saved_rounds(simulation) > saved_count)
        state = leader.coordinator.replica.state
        assert state.get_job(TinyModel.job_id).is_running and not state.forced_recovery_term
        # The verdict outlasts the leader.
        leader.stop()
        disks.wait(8)
        assert find_leader(simulation).coordinator.replica.get_unverified_reason() is None

    create_disks().run(run_faults)


@pytest.mark.parametrize("restart_count", [0, 1, 2])
def test_new_generation_awaits_the_hospitals_only_after_a_restart_of_a_majority(restart_count):
    def run_faults(disks):
        simulation, coordinators = disks.simulation, disks.simulation.coordinators
        assert len(coordinators) == 3
        for machine in simulation.hospitals[QUORUM_SIZE - 1 :]:
            machine.stop()
        generation_number = find_leader(simulation).replica_machine.view.own.generation_number
        for machine in coordinators[restart_count:]:
            machine.etcd.kill()
        for machine in coordinators[:restart_count]:
            machine.stop()
        disks.start_machines(coordinators[:restart_count], 15)

        assert find_leader(simulation).replica_machine.view.own.generation_number > generation_number
        if restart_count == 2:
            require_wait(disks)
        else:
            saved_count = count_saved_rounds(simulation)
            run_until(simulation, lambda: count_saved_rounds(simulation) > saved_count)

    create_disks().run(run_faults)


@pytest.mark.parametrize("has_later_roster", [False, True])
def test_hospitals_that_were_removed_before_the_last_round_are_not_awaited(has_later_roster):
    def run_faults(disks):
        simulation = disks.simulation
        remove_hospitals(simulation, simulation.hospitals[-3:])
        saved_count = count_saved_rounds(simulation)
        run_until(simulation, lambda: count_saved_rounds(simulation) > saved_count + 1)
        if has_later_roster:
            disks.stop_machines([])
            remove_hospitals(simulation, simulation.hospitals[-1:])

        restart_coordinators(disks, simulation.hospitals[: QUORUM_SIZE - 3])

        assert find_leader(simulation).coordinator.replica.get_unverified_reason() is None

    create_disks().run(run_faults)


def test_remaining_hospitals_do_not_verify_snapshots_after_the_removal_of_a_whole_round():
    def run_faults(disks):
        simulation = disks.simulation
        absent, present, _ = restore_snapshots(disks)
        disks.start_machines(simulation.coordinators, 8)
        remove_hospitals(simulation, present)
        disks.start_machines(absent, 8)

        for _ in range(2):
            saved_count = count_saved_rounds(simulation)
            disks.wait(20)
            assert "12 hospitals have been removed" in find_refusal(simulation, SetJobStatus("stopped"))
            assert count_saved_rounds(simulation) == saved_count
            restart_coordinators(disks, absent)
        generation_number = find_leader(simulation).replica_machine.view.own.generation_number
        assert not find_refusal(simulation, AcceptLog(generation_number))
        assert find_leader(simulation).coordinator.replica.get_unverified_reason() is None
        raise ScenarioEndedError

    with pytest.raises(ScenarioEndedError):
        create_disks().run(run_faults)


def run_with_enrolment(run_faults):
    """`run_faults` gets the absent hospitals. They would verify a log from before two others were enrolled."""

    def enrol_and_run(disks):
        simulation = disks.simulation
        absent = simulation.hospitals[:3]
        for machine in absent:
            machine.stop()
        disks.wait(15)
        saved_count = count_saved_rounds(simulation)
        for _ in range(2):
            enrol_hospital(simulation)
        disks.wait(40)
        assert count_saved_rounds(simulation) == saved_count
        run_faults(disks, absent)
        raise ScenarioEndedError

    with pytest.raises(ScenarioEndedError):
        create_disks(12).run(enrol_and_run)


def wait_for_rounds(simulation):
    saved_count = count_saved_rounds(simulation)
    run_until(simulation, lambda: count_saved_rounds(simulation) > saved_count + 1, 120)


def replace_leader(disks):
    (leader := find_leader(disks.simulation)).stop()
    disks.wait(8)
    disks.start_machines([leader], 8)


@pytest.mark.parametrize("remedy", ["hospital", "operator", "removal"])
def test_first_round_after_an_enrolment_awaits_a_round_of_earlier_hospitals(remedy):
    def run_faults(disks, absent):
        simulation = disks.simulation
        replace_leader(disks)
        leader = find_leader(simulation)
        assert "10 hospitals from before the enrolment of hospital-12" in leader.term.leader.storage_problem
        if remedy == "hospital":
            absent[0].start()
        elif remedy == "operator":
            assert not find_refusal(simulation, AcceptLog(leader.replica_machine.view.own.generation_number))
        else:
            remove_hospitals(simulation, absent)
        wait_for_rounds(simulation)

        # Later rounds await nobody.
        absent[0].stop()
        replace_leader(disks)
        wait_for_rounds(simulation)

    run_with_enrolment(run_faults)


def test_replacement_of_absent_hospitals_needs_no_operator():
    def run_faults(disks):
        simulation = disks.simulation
        for machine in (replaced := simulation.hospitals[:3]):
            machine.stop()
        for _ in range(3):
            enrol_hospital(simulation)
        remove_hospitals(simulation, replaced)
        wait_for_rounds(simulation)
        raise ScenarioEndedError

    with pytest.raises(ScenarioEndedError):
        create_disks(12).run(run_faults)


@pytest.mark.parametrize("disk_latency_s", [0.001, 0.2])
@pytest.mark.parametrize("reply_type", ["Response", "CloseStored"])
def test_holder_stores_the_closed_round_before_it_responds(disk_latency_s, reply_type, monkeypatch):
    """After a crash before `Publish`, nothing else shows that a snapshot may lack a saved round."""
    if reply_type == "CloseStored":
        # Every hospital is then asked for an acknowledgement at the close.
        monkeypatch.setattr(CloseWitnesses, "record_response", lambda *_: None)
        monkeypatch.setattr(CloseWitnesses, "send_entry", CloseWitnesses._request_storage)
    simulation = Simulation(0, hospital_count=12, aggregator_node_count=0)
    observe_message, close_indexes, index_pairs = simulation.checker.observe_message, {}, []

    def record_indexes(sender, recipient, message):
        observe_message(sender, recipient, message)
        if message["type"] == "Close":
            close_indexes[message["round_id"]] = message["entry"]["index"]
        elif message["type"] == reply_type:
            witness = read_state(DiskPath(sender, "data")).witness
            index_pairs.append((witness.index, close_indexes[message["round_id"]]))

    def run_faults(simulation):
        for machine in simulation.hospitals:
            machine.disk.latency_s = disk_latency_s
        run_until(simulation, lambda: len(simulation.checker.saved_rounds) >= 5, 120)

    monkeypatch.setattr(simulation.checker, "observe_message", record_indexes)
    simulation.run(run_faults)

    assert index_pairs
    assert all(stored_index >= close_index for stored_index, close_index in index_pairs)


@pytest.mark.parametrize(("write_s", "is_awaited"), [(3.8, True), (1000.0, False)])
def test_closed_round_awaits_holders_that_store_its_entry_unless_they_hang(write_s, is_awaited, monkeypatch):
    """An earlier write and the entry's own have two fsyncs each, which together outlast the leader's idle timeout."""
    settings = RoundSettings(interval_s=10.0, timeout_s=30.0)
    monkeypatch.setattr("tests.simulation.federation.RoundSettings", lambda **_: settings)
    simulation = Simulation(0, hospital_count=12, aggregator_node_count=0)
    observe_message, close_times = simulation.checker.observe_message, {}

    def record_close(sender, recipient, message):
        observe_message(sender, recipient, message)
        if message["type"] == "Close":
            close_times.setdefault(message["round_id"], simulation.timeline.now)

    async def write_slowly(function, *arguments):
        await asyncio.sleep(write_s)
        return await asyncio.to_thread(function, *arguments)

    def run_faults(simulation):
        run_until(simulation, lambda: len(simulation.checker.saved_rounds) >= 3, 120)
        monkeypatch.setattr(disk_writer, "asyncio", SimpleNamespace(Event=asyncio.Event, to_thread=write_slowly))
        monkeypatch.setattr(simulation.checker, "observe_message", record_close)
        run_until(simulation, lambda: close_times, 300)
        [(round_id, first_time)] = close_times.items()
        if is_awaited:
            run_until(simulation, lambda: len(close_times) >= 2, 300)
        else:
            # No later round closes while all hospitals report hung disks.
            leader = next(machine.term.leader for machine in simulation.coordinators if machine.term)
            assert get_job_state(leader.state).closed_entries
            run_until(simulation, lambda: not get_job_state(leader.state).closed_entries, 300)
            run_until(simulation, lambda: len(leader.health.reported_penalties) == len(simulation.hospitals), 300)
        assert (round_id in simulation.checker.saved_rounds) == is_awaited
        assert simulation.timeline.now - first_time < settings.timeout_s / 2
        raise ScenarioEndedError

    with pytest.raises(ScenarioEndedError):
        simulation.run(run_faults)
