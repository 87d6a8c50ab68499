"""Scripted runs of the Leader and Hospital state machines with several rounds in flight."""

import pytest
from msgspec.structs import replace

from padsum.events import MessageRefused, RoundOpenCommitted
from padsum.protocol.hospital.effects import DrawPads, Send
from padsum.protocol.log import RoundAbandoned, RoundSaved, RoundsReserved
from padsum.protocol.round_messages import Acknowledge, Decline, Open, Response, Unmask
from padsum.scheduling.settings import MAX_ACTIVE_ROUND_COUNT
from tests.protocol.scripting import HOSPITAL_COUNT, Script


@pytest.fixture
def script():
    script = Script()
    script.run_until(lambda: script.state.saved_round_count >= 4)
    return script


def count_saved_rounds(**settings):
    script = Script(**settings)
    script.run_for(5.0)
    script.check_saved_sums()
    assert not script.get_events(MessageRefused)
    return script.state.saved_round_count


def test_overlap_nearly_doubles_the_rounds_in_a_fixed_number_of_message_delays():
    assert count_saved_rounds() >= 1.7 * count_saved_rounds(max_active_rounds=1)


def test_later_round_is_saved_only_after_the_earlier_one(script):
    round_id = max(script.leader.rounds, default=script.state.last_round_id) + 1
    script.is_delayed = lambda _, item: isinstance(item, Response) and item.round_id == round_id
    script.run_until(lambda: script.job_state.active_round_ids == (round_id, round_id + 1, round_id + 2))
    script.run_for(1.0)
    assert list(script.leader.rounds) == [round_id, round_id + 1, round_id + 2]
    script.delay_messages()
    script.run_until(lambda: script.job_state.version.round_id >= round_id + 2)
    assert not script.get_bodies(RoundAbandoned)
    script.check_saved_sums()


def test_round_is_saved_although_its_predecessor_is_abandoned(script):
    round_id = max(script.leader.rounds, default=script.state.last_round_id) + 1
    script.is_delayed = lambda _, item: isinstance(item, Response) and item.round_id == round_id
    script.run_until(lambda: script.job_state.version.round_id > round_id)
    assert list(script.get_bodies(RoundAbandoned)) == [round_id]
    assert round_id + 1 in script.get_bodies(RoundSaved)
    script.check_saved_sums()


@pytest.mark.parametrize("loses_first_masked_sum", [False, True])
def test_new_leader_finishes_two_closed_rounds_and_skips_the_open_one(script, loses_first_masked_sum):
    round_id = max(script.leader.rounds, default=script.state.last_round_id) + 1
    script.is_delayed = lambda _, item: (
        (isinstance(item, Unmask) and item.round_id >= round_id)
        or (isinstance(item, Acknowledge) and item.round_id == round_id + 2)
    )
    script.run_until(lambda: round_id + 2 in script.leader.rounds)
    script.run_for(0.3)
    assert script.job_state.active_round_ids == (round_id, round_id + 1)
    assert script.voided_round_ids[round_id + 2] == 0
    if loses_first_masked_sum:
        del script.masked_sums[round_id]
    script.delay_messages()
    script.replace_leader()
    script.run_until(lambda: script.job_state.version.round_id > round_id + 1)
    saved_rounds = script.get_bodies(RoundSaved)
    assert [round_id + offset in saved_rounds for offset in range(3)] == [not loses_first_masked_sum, True, False]
    assert script.voided_round_ids[round_id + 2] == HOSPITAL_COUNT
    opened_ids = [event.round_id for event in script.get_events(RoundOpenCommitted)]
    assert opened_ids == sorted(set(opened_ids))
    script.check_saved_sums()


def test_no_round_opens_before_its_id_is_reserved():
    script = Script()
    script.delay_messages(RoundsReserved)
    script.run_for(3.0)
    assert not script.get_events(RoundOpenCommitted)
    script.delay_messages()
    script.run_until(lambda: script.job_state.version.round_id == 1)


@pytest.mark.parametrize("attribute_name", ["is_scheduling_paused", "expected_storage_problem"])
def test_active_rounds_end_and_none_opens_while_the_daemon_blocks_them(script, attribute_name):
    setattr(script.leader, attribute_name, "set")
    opened_count = len(script.get_events(RoundOpenCommitted))
    script.run_for(2.0)
    assert script.leader.is_idle
    assert script.state.saved_round_count == opened_count


def test_hospital_gives_one_update_to_one_of_many_plans_and_bounds_its_rounds():
    script = Script()
    script.delay_messages(Open)
    script.run_until(lambda: script.leader.rounds)
    hospital, [message] = script.hospitals[0], script.get_in_transit(0, Open)
    for round_id in range(1, 4):
        hospital.handle_message(0, replace(message, plan=replace(message.plan, round_id=round_id)))
    effects = hospital.poll()
    assert [effect.round_id for effect in effects if isinstance(effect, DrawPads)] == [1]
    sent_messages = [effect.message for effect in effects if isinstance(effect, Send)]
    assert [message.round_id for message in sent_messages if isinstance(message, Decline)] == [2, 3]
    for round_id in range(4, 10):
        hospital.handle_message(0, replace(message, plan=replace(message.plan, round_id=round_id)))
    script.disconnect_hospital(0)
    script.connect_hospital(0)
    script.run_for(0.1)
    assert script.leader.sessions.get_session(0).hello.round_ids == tuple(range(10 - MAX_ACTIVE_ROUND_COUNT, 10))
