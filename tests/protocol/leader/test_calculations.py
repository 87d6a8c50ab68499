"""The leader verifies, adds and merges a large round's payloads in calculations, which may take long."""

import pytest
from msgspec.structs import replace

from padsum.masking import task
from padsum.masking.coder import MaskedSum, RoundCoder
from padsum.protocol.calculations import Calculate
from padsum.protocol.log import RoundAbandoned, RoundSaved
from padsum.protocol.round_messages import Response, Upload
from tests.protocol.scripting import HOSPITAL_COUNT, Script


@pytest.fixture
def script(monkeypatch):
    monkeypatch.setattr(task, "MIN_THREADED_VALUE_COUNT", 0)
    return Script(max_active_rounds=1)


def get_first_saved_round(script):
    script.run_until(lambda: script.get_bodies(RoundSaved))
    script.check_saved_sums()
    assert not script.get_bodies(RoundAbandoned)
    return next(iter(script.get_bodies(RoundSaved).values()))


def test_payloads_are_processed_only_in_calculations(script, monkeypatch):
    items, calls, deliver_item = [], set(), script._deliver_item

    def track_item(hospital_id, item):
        items.append(item)
        deliver_item(hospital_id, item)
        items.pop()

    def track_method(owner, name, method):
        def call_method(*arguments):
            calls.add((name, bool(items) and isinstance(items[-1], Calculate)))
            return method(*arguments)

        monkeypatch.setattr(owner, name, call_method)

    monkeypatch.setattr(script, "_deliver_item", track_item)
    for owner, name in ((MaskedSum, "add_upload"), (MaskedSum, "encode"), (RoundCoder, "decode_responses")):
        track_method(owner, name, getattr(owner, name))
    get_first_saved_round(script)
    assert calls == {("add_upload", True), ("encode", True), ("decode_responses", True)}


def test_slow_verification_drops_no_upload(script):
    script.run_until(lambda: script.job_coordinator.round)
    summation = script.job_coordinator.round.summation
    script.run_until(lambda: len(summation.uploader_ids) == HOSPITAL_COUNT - 2)
    script.delay_messages(Calculate)
    script.run_for(5)
    assert len(summation.unverified_ids) == 2
    script.delay_messages()
    assert len(get_first_saved_round(script).participant_ids) == HOSPITAL_COUNT


def test_slow_verification_of_responses_loses_no_round(script):
    script.run_until(lambda: script.state.closed_entries)
    script.delay_messages(Calculate)
    script.run_for(15)
    assert script.job_coordinator.round.closed_phase.decoder.is_verifying
    script.delay_messages()
    get_first_saved_round(script)


@pytest.mark.parametrize("message_type", [Upload, Response])
def test_wrong_payload_is_attributed_to_its_sender(script, message_type):
    def alter_message(hospital_id, message):
        is_wrong = hospital_id == 0 and isinstance(message, message_type)
        return replace(message, payload=bytes(len(message.payload))) if is_wrong else message

    script.alter_message = alter_message
    assert (0 in get_first_saved_round(script).participant_ids) == (message_type is Response)
    assert script.leader.health.hospital_penalties.keys() == {0}
