"""A successor publishes a round while the deposed leader still awaits etcd's reply to the commit of that round."""

import asyncio

import pytest

from padsum.coordinator.requests import GetModel
from padsum.protocol.log import RoundSaved
from padsum.replication import driver
from padsum.transport.rpc import NotLeaderError
from tests.simulation.loop import ViolationError
from tests.simulation.test_planted_bugs import BUGS
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy
from tests.support.planting import plant_wrappers

PAUSE_S = 12.0


def run_sequence(monkeypatch, restart_files=None):
    """Return the round in flight, and the round IDs in the deposed leader's later SessionAccepted to hospital 0.

    `restart_files(files)` returns the disk on which that hospital restarts. With None, it keeps running.
    """
    [simulation] = create_simulations("striped", 1)
    checker, hospital = simulation.checker, simulation.hospitals[0]
    advance_head, observe_message = driver.advance_head, checker.observe_message
    round_ids, offered_ids, replies = [], [], []

    def run_faults(simulation):
        leader, *followers = run_until_healthy(simulation)

        async def advance_with_late_reply(run_transaction, request):
            await advance_head(run_transaction, request)
            bodies = [record.entry.body for record in request.records if isinstance(record.entry.body, RoundSaved)]
            if bodies and not round_ids:
                round_ids.append(bodies[0].round_id)
                await asyncio.sleep(2 * PAUSE_S)

        def record_acceptance(sender, recipient, message):
            if message["type"] == "SessionAccepted" and (sender.machine, recipient.machine) == (leader, hospital):
                offered_ids.append(message["version_position"][0])
            observe_message(sender, recipient, message)

        async def request_model():
            with pytest.raises(NotLeaderError):
                await leader.handle_operator_request(GetModel(None))
            replies.append("refused")

        monkeypatch.setattr(driver, "advance_head", advance_with_late_reply)
        run_until(simulation, lambda: round_ids)
        leader.process.pause(PAUSE_S)
        simulation.network.add_partition([leader], followers)
        run_until(simulation, lambda: checker.get_shown_round_id(hospital) >= round_ids[0], PAUSE_S)
        # The successor saves no further round, so the deposed leader lacks only the round in flight.
        [successor] = [machine for machine in followers if machine.term]
        release_rounds = successor.quiesce_rounds()
        assert max(checker.saved_rounds) == round_ids[0]
        monkeypatch.setattr(checker, "observe_message", record_acceptance)
        simulation.network.add_partition([hospital], followers)
        if restart_files is not None:
            hospital.stop()
            hospital.disk.restore(restart_files(hospital.disk.files))
            hospital.start()
        run_until(simulation, lambda: simulation.timeline.now >= leader.process.paused_until)
        leader.process.start(request_model(), may_return=True)
        run_until(simulation, lambda: leader.term is None and replies)
        monkeypatch.setattr(checker, "observe_message", observe_message)
        release_rounds()
        simulation.network.partitions.clear()

    simulation.run(run_faults)
    return round_ids[0], offered_ids


@pytest.mark.parametrize("restart_files", [None, dict, lambda _: {}], ids=["running", "intact_disk", "empty_disk"])
def test_deposed_leader_offers_no_version(monkeypatch, restart_files):
    _, offered_ids = run_sequence(monkeypatch, restart_files)
    assert offered_ids == []


def test_checker_catches_a_missing_fence_although_the_hospital_refuses_the_version(monkeypatch):
    plant_wrappers(monkeypatch, BUGS["version_confirmed_without_a_fence"].wrappers)
    with pytest.raises(ViolationError, match="is offered round_id"):
        run_sequence(monkeypatch, dict)
