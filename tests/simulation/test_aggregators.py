"""Specific faults of the data path. The checker holds every saved sum against the hospitals' updates."""

import pytest
from msgspec.structs import replace

from padsum.datapath.aggregator import Aggregator
from padsum.protocol.messages import decode_hospital_message
from tests.simulation.aggregator_faults import SUM_FAULTS
from tests.simulation.test_handover import run_until_saved
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy, run_until_sent
from tests.support.planting import plant_wrappers


def create_simulation(aggregator_node_count=2, interval_s=1.0):
    """Key is ample, and rounds are paced, so that they do not overlap."""
    [simulation] = create_simulations("striped", 1, aggregator_node_count)
    simulation.settings = replace(simulation.settings, interval_s=interval_s, timeout_s=20.0)
    simulation.key_service.rates = dict.fromkeys(simulation.key_rates, 1e4)
    simulation.key_service.lifetime_s = 900
    return simulation


def run_until_spread(simulation):
    """Return the leader, once every aggregator node has sessions."""
    leader, *_ = run_until_healthy(simulation)
    run_until(simulation, lambda: all(machine.session_count for machine in simulation.aggregators))
    run_until_saved(simulation, 2)
    return leader


def run_until_listed(simulation):
    """Return the ID of the round whose partial sums have just been requested."""
    run_until_sent(simulation, "GetPartialSum")
    return max(simulation.checker.rounds)


def list_avoided_names(simulation, leader):
    statuses = []
    leader.process.call_later(0, lambda: statuses.extend(leader.coordinator.hospitals.list_aggregators()))
    run_until(simulation, lambda: statuses)
    return {item.name for item in statuses if item.problem}


def require_complete_round(simulation, round_id):
    run_until(simulation, lambda: max(simulation.checker.saved_rounds) >= round_id)
    assert len(simulation.checker.rounds[round_id].participant_ids) == len(simulation.hospitals)
    assert round_id in simulation.checker.saved_rounds


@pytest.mark.parametrize("fault", ["crash", "power loss", "pause", "cut from coordinators"])
def test_uploads_of_a_failed_aggregator_are_sent_again_through_another(fault):
    def run_faults(simulation):
        run_until_spread(simulation)
        round_id, machine = run_until_listed(simulation), simulation.aggregators[0]
        if fault == "pause":
            machine.process.pause(10.0)
        elif fault == "cut from coordinators":
            simulation.network.add_partition([machine], simulation.coordinators)
        else:
            machine.stop(is_power_loss=fault == "power loss")
        require_complete_round(simulation, round_id)
        simulation.network.partitions.clear()
        machine.start()
        run_until(simulation, lambda: machine.session_count)

    create_simulation().run(run_faults)


def test_list_is_selected_anew_if_a_lost_upload_does_not_return():
    def run_faults(simulation):
        run_until_spread(simulation)
        round_id, machine = run_until_listed(simulation), simulation.aggregators[0]
        connections = machine.node.service.aggregator.connections.values()
        hospital = simulation.hospitals[next(item.hospital_id for item in connections if item.has_session)]
        machine.stop()
        hospital.stop()
        run_until(simulation, lambda: max(simulation.checker.saved_rounds) >= round_id)
        assert hospital.node_id in simulation.checker.rounds[round_id].uploads
        assert round_id in simulation.checker.saved_rounds
        assert set(simulation.checker.rounds[round_id].participant_ids) == {
            item.node_id for item in simulation.hospitals if item is not hospital
        }
        machine.start()
        hospital.start()

    simulation = create_simulation()
    simulation.run(run_faults)


@pytest.mark.parametrize("fault", SUM_FAULTS)
def test_wrong_partial_sum_is_replaced_within_its_round(fault):
    def run_faults(simulation):
        leader = run_until_spread(simulation)
        machine = simulation.aggregators[0]
        machine.sum_fault = fault
        round_id = run_until_listed(simulation)
        if fault == "forgotten_upload":
            run_until_sent(simulation, "Resend")
            machine.sum_fault = None
        require_complete_round(simulation, round_id)
        run_until_saved(simulation, 3)
        assert list_avoided_names(simulation, leader) == (set() if fault == "forgotten_upload" else {machine.name})

    create_simulation().run(run_faults)


def test_faulty_upload_is_blamed_on_its_hospital_and_on_no_aggregator():
    def run_faults(simulation):
        leader = run_until_spread(simulation)
        simulation.hospitals[-1].corruption_probability = 1.0
        run_until(simulation, lambda: simulation.network.faulty_ids)
        run_until_saved(simulation, 3)
        simulation.hospitals[-1].corruption_probability = 0.0
        assert not list_avoided_names(simulation, leader)
        round_id = max(simulation.checker.saved_rounds)
        assert simulation.hospitals[-1].node_id not in simulation.checker.rounds[round_id].participant_ids

    create_simulation().run(run_faults)


def test_wrong_sum_from_an_upload_with_valid_tags_is_blamed_on_no_aggregator(monkeypatch):
    def build_inconsistent_stripes(build_stripes, coder, sender_id, update):
        stripes = build_stripes(coder, sender_id, update)
        if sender_id == 3:
            stripes[1] = build_stripes(coder, sender_id, 0 * update)[1]
        return stripes

    def run_faults(simulation):
        leader = run_until_spread(simulation)
        with monkeypatch.context() as patch:
            plant_wrappers(patch, {"masking.coder.RoundCoder.build_stripes": build_inconsistent_stripes})
            run_until_sent(simulation, "Open")
            round_id = run_until_listed(simulation)
        run_until_saved(simulation, 2)
        assert 3 in simulation.checker.rounds[round_id].participant_ids
        assert round_id not in simulation.checker.saved_rounds
        assert not list_avoided_names(simulation, leader)
        assert all(machine.session_count for machine in simulation.aggregators)

    create_simulation().run(run_faults)


def test_upload_at_two_aggregators_is_added_once(monkeypatch):
    copies = []

    def record_copy(add_copy, summation, hospital_id, upload, aggregator_id):
        if hospital_id in summation.uploader_ids:
            copies.append(hospital_id)
        add_copy(summation, hospital_id, upload, aggregator_id)

    def run_faults(simulation):
        leader = run_until_spread(simulation)
        run_until(simulation, lambda: leader.term.leader.is_idle)
        first, second = (machine.node.service.aggregator for machine in simulation.aggregators)
        handle_frame = Aggregator.handle_frame

        def send_through_both(aggregator, connection, frame):
            """The leader takes an upload only on its sender's session, so the copy's notice is passed by hand."""
            handle_frame(aggregator, connection, frame)
            if aggregator is first and b"Upload" in frame[:16]:
                upload = decode_hospital_message(frame)
                results = []
                second._attachment.rounds.add_upload(connection.hospital_id, upload, results.append)
                assert results == [True]
                uploads.append((connection.hospital_id, replace(upload, payload=b"")))

        def select_with_copies(select_list, summation, *arguments, **options):
            [leader] = [machine for machine in simulation.coordinators if machine.term]
            attachments = leader.term.dispatcher._attachments
            [second_id] = [item.aggregator_id for key, item in attachments.items() if key.name == "aggregator-1"]
            while uploads:
                summation.add_copy(*uploads.pop(), second_id)
            return select_list(summation, *arguments, **options)

        uploads = []
        with monkeypatch.context() as patch:
            patch.setattr(Aggregator, "handle_frame", send_through_both)
            plant_wrappers(patch, {"protocol.leader.summation.Summation.add_copy": record_copy})
            plant_wrappers(patch, {"protocol.leader.listing.Listing.select_list": select_with_copies})
            require_complete_round(simulation, run_until_listed(simulation))
        assert copies

    create_simulation().run(run_faults)


@pytest.mark.parametrize("message_type", ["Upload", "GetPartialSum", "Close", "Response"])
def test_connections_to_aggregators_outlive_a_change_of_leader_in_mid_round(message_type):
    def list_sessions(machine):
        connections = machine.node.service.aggregator.connections
        return {key for key, connection in connections.items() if connection.has_session}

    def run_faults(simulation):
        leader = run_until_spread(simulation)
        checker, is_closed, round_ids = simulation.checker, message_type in ("Close", "Response"), []
        # Rounds overlap, so the latest one need not be the one in that phase.
        while not round_ids:
            run_until_sent(simulation, message_type)
            unsaved_ids = checker.rounds.keys() - checker.saved_rounds.keys()
            round_ids = [key for key in unsaved_ids if bool(checker.rounds[key].participant_ids) == is_closed]
        round_id, machine = max(round_ids), simulation.aggregators[0]
        connection_ids = list_sessions(machine)
        leader.stop(is_power_loss=True)
        run_until(simulation, lambda: any(item.term for item in simulation.coordinators))
        run_until(simulation, lambda: max(simulation.checker.saved_rounds) >= round_id)
        assert (round_id in simulation.checker.saved_rounds) == is_closed
        assert list_sessions(machine) & connection_ids
        leader.start()

    create_simulation().run(run_faults)


def test_hospitals_that_reach_only_followers_are_in_every_round():
    def run_faults(simulation):
        leader, *followers = run_until_healthy(simulation)
        run_until(simulation, lambda: leader.session_count == len(simulation.hospitals), timeout_s=10.0)
        simulation.network.add_partition(simulation.hospitals[:2], [leader])
        run_until(simulation, lambda: sum(machine.session_count for machine in followers) == 2, timeout_s=3.0)
        run_until_saved(simulation, 2)
        for _ in range(5):
            run_until_sent(simulation, "Open")
            require_complete_round(simulation, max(simulation.checker.rounds))
        simulation.network.partitions.clear()
        run_until(
            simulation,
            lambda: any(item.session_count == len(simulation.hospitals) for item in (leader, *followers)),
            90.0,
        )

    # A round takes about 0.9 s here, and the next one rightly leaves out any hospital that exceeds the interval.
    create_simulation(aggregator_node_count=0, interval_s=2.0).run(run_faults)


@pytest.mark.parametrize("message_type", ["Open", "Upload", "Close"])
def test_rolling_restart_of_coordinators_and_aggregators_abandons_no_round(message_type):
    async def drain_machine(machine):
        await (machine.node.service.drain() if machine.role == "aggregator" else machine.coordinator.drain())
        drained.append(machine)

    def run_faults(simulation):
        run_until_spread(simulation)
        first_round_id = max(simulation.checker.saved_rounds)
        for machine in simulation.aggregators + simulation.coordinators:
            run_until_healthy(simulation)
            run_until_sent(simulation, message_type)
            machine.process.start(drain_machine(machine), may_return=True)
            run_until(simulation, lambda: drained, timeout_s=10.0)
            drained.pop().stop()
            machine.start()
            run_until_saved(simulation, 3)
        checker = simulation.checker
        assert set(checker.saved_rounds) >= {
            key for key in checker.rounds if first_round_id < key < max(checker.saved_rounds)
        }

    drained = []
    simulation = create_simulation()
    simulation.settings = replace(simulation.settings, interval_s=0.0)
    simulation.run(run_faults)
