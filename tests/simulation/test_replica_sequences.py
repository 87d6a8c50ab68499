"""Specific failures of the coordinators' blobs, lines and answers."""

import pytest
from msgspec.structs import replace

from padsum.coordinator.maintenance_requests import GetReplicationStatus
from padsum.protocol.log import RoundSaved
from padsum.replication.machine.proposer import WITNESS_DELAY_S
from tests.simulation.checker import decode_frame
from tests.simulation.network import Endpoint
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy, run_until_sent
from tests.support.latest_job import get_job_state

# 64 MB, an aggregate of 32 million values, at 3 Mbit/s.
SLOW_TRANSFER_S = 170


@pytest.fixture
def simulation():
    return create_simulations("striped", 1)[0]


def test_round_whose_masked_sum_is_missing_everywhere_is_abandoned(simulation):
    def run_faults(simulation):
        run_until_healthy(simulation)
        run_until_sent(simulation, "Close")
        round_ids.append(max(simulation.checker.rounds))
        for machine in simulation.coordinators:
            machine.stop()
            machine.disk.restore({path: data for path, data in machine.disk.files.items() if "masked-sums" not in path})
            machine.start()

    round_ids = []
    simulation.run(run_faults)
    assert round_ids[0] not in simulation.checker.saved_rounds


def test_term_outlasts_an_aggregate_that_takes_minutes_to_reach_the_followers(simulation, monkeypatch):
    write_parts = Endpoint.writelines

    def write_slowly(endpoint, parts):
        if b"Append" not in parts[1][:24] or RoundSaved.__name__.encode() not in parts[1]:
            write_parts(endpoint, parts)
            return
        data = b"".join(parts)
        for index in range(SLOW_TRANSFER_S):
            endpoint._last_arrival_time = simulation.timeline.now + index + 1
            endpoint.transmit(data[index : index + 1 if index < SLOW_TRANSFER_S - 1 else None])

    def run_faults(simulation):
        leader, *_ = run_until_healthy(simulation)
        run_until_sent(simulation, "Open")
        term, round_id, started_at = leader.term, max(simulation.checker.rounds), simulation.timeline.now
        monkeypatch.setattr(Endpoint, "writelines", write_slowly)
        run_until(simulation, lambda: round_id in simulation.checker.saved_rounds, SLOW_TRANSFER_S + 10)
        monkeypatch.undo()
        assert simulation.timeline.now > started_at + SLOW_TRANSFER_S
        assert leader.term is term

    simulation.run(run_faults)


def test_deposed_leader_does_not_answer_as_the_leader(simulation):
    def run_faults(simulation):
        leader, *followers = run_until_healthy(simulation)
        statuses = []

        async def request_status():
            assert leader.term is not None
            statuses.append(await leader.handle_operator_request(GetReplicationStatus()))

        leader.process.start(request_status(), may_return=True)
        run_until(simulation, lambda: statuses)
        leader.process.pause(10.0)
        simulation.network.add_partition([leader], followers)
        leader.process.start(request_status(), may_return=True)
        run_until(simulation, lambda: len(statuses) == 2)
        assert [status.leader_id for status in statuses] == [leader.node_id, None]

    simulation.run(run_faults)


def test_new_leader_saves_two_closed_rounds_in_order(simulation):
    def run_faults(simulation):
        leader, *_ = run_until_healthy(simulation)
        write_parts = Endpoint.writelines

        def drop_late_responses(endpoint, parts):
            """A round stays unsaved once its successor is open."""
            is_response = b"Response" in parts[1][:24]
            if not is_response or decode_frame(parts[1])["round_id"] == max(simulation.checker.rounds):
                write_parts(endpoint, parts)

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Endpoint, "writelines", drop_late_responses)
            run_until(simulation, lambda: len(leader.term.leader.state.closed_entries) > 1)
        round_ids = get_job_state(leader.term.leader.state).active_round_ids
        leader.stop()
        run_until(simulation, lambda: round_ids[-1] in simulation.checker.saved_rounds)
        assert tuple(simulation.checker.saved_rounds)[-2:] == round_ids
        leader.start()

    simulation.settings = replace(simulation.settings, interval_s=0.0)
    simulation.key_service.rates = dict.fromkeys(simulation.key_rates, 1e5)
    simulation.run(run_faults)


@pytest.mark.parametrize("is_hospital_silent", [False, True])
def test_recovery_without_an_excluded_replica_waits_only_for_silent_hospitals(simulation, is_hospital_silent):
    def run_faults(simulation):
        *voters, excluded = run_until_healthy(simulation)
        excluded.stop()
        simulation.timeline.run_until(simulation.timeline.now + 8)
        simulation.network.add_partition(simulation.hospitals[:is_hospital_silent], voters)
        for machine in voters:
            machine.stop()
            machine.start()
        simulation.timeline.run_until(simulation.timeline.now + 0.001)
        run_until(simulation, lambda: all(machine.replica_machine.view.own.is_fenced for machine in voters))
        fenced_at = simulation.timeline.now
        run_until(simulation, lambda: any(machine.replica_machine.view.own.generation for machine in voters))
        assert (simulation.timeline.now - fenced_at > WITNESS_DELAY_S) == is_hospital_silent
        simulation.network.partitions.clear()
        excluded.start()

    simulation.run(run_faults)
