"""Scripted runs of the Leader and Hospital state machines with slow, silent and interrupted connections."""

from dataclasses import replace

import pytest

from padsum.events import MessageRefused, UpdateMasked
from padsum.protocol.leader.timing import Timing
from padsum.protocol.leader.traffic import Traffic
from padsum.protocol.log import RoundAbandoned, RoundSaved
from padsum.protocol.round_messages import Acknowledge, Close, Confirm, Manifests, Response, Unmask, Upload
from padsum.scheduling.availability import AvailabilityTable, HospitalState
from padsum.scheduling.settings import STOCK_LIFETIME_FACTOR, RoundSettings
from padsum.scheduling.stock import LinkStock
from tests.protocol import scripting
from tests.protocol.scripting import HOSPITAL_COUNT, Script
from tests.support.known_issues import KnownIssueError, mark_known_issue

ALL_IDS = tuple(range(HOSPITAL_COUNT))


def run_first_round(script, message_type, hospital_ids, delay_s, *, is_sending):
    """Return the participants of the first round, or None if it is abandoned."""
    script.delay_messages(message_type, hospital_ids)
    script.run_until(lambda: script.leader.rounds)
    script.sending_ids = set(hospital_ids) if is_sending else set()
    end_time = script.now + delay_s
    script.run_until(lambda: script.now > end_time or script.job_state.ended_round_id)
    script.delay_messages()
    script.run_until(lambda: script.job_state.ended_round_id)
    return None if 1 in script.get_bodies(RoundAbandoned) else script.get_bodies(RoundSaved)[1].participant_ids


@pytest.mark.parametrize("is_sending", [True, False])
def test_paced_round_waits_for_a_slow_upload_only_while_its_bytes_arrive(is_sending):
    participant_ids = run_first_round(Script(interval_s=180.0), Upload, [0], 40.0, is_sending=is_sending)
    assert participant_ids == (ALL_IDS if is_sending else ALL_IDS[1:])


@pytest.mark.parametrize("is_sending", [True, False])
def test_closed_round_waits_for_slow_responses_only_while_their_bytes_arrive(is_sending):
    assert run_first_round(Script(), Response, ALL_IDS, 10.0, is_sending=is_sending) == (
        ALL_IDS if is_sending else None
    )


@pytest.mark.parametrize("lost_type", [Upload, Manifests, Acknowledge, Close, Confirm, Unmask, Response])
def test_round_survives_the_loss_of_every_connection(lost_type):
    script = Script(interval_s=180.0)
    script.delay_messages(lost_type)
    script.run_until(lambda: script.leader.rounds)
    script.run_for(1.0)
    for hospital_id in ALL_IDS:
        script.disconnect_hospital(hospital_id)
    script.delay_messages()
    script.run_for(2.0)
    for hospital_id in ALL_IDS:
        script.connect_hospital(hospital_id)
    script.run_until(lambda: script.job_state.ended_round_id)
    assert script.get_bodies(RoundSaved)[1].participant_ids == ALL_IDS
    assert len(script.get_events(UpdateMasked)) == HOSPITAL_COUNT
    assert not script.get_events(MessageRefused)
    script.check_saved_sums()


def test_hung_hospital_is_left_out_of_plans_until_it_answers():
    script = Script()
    script.run_until(lambda: script.state.saved_round_count == 3)
    script.is_delayed = lambda hospital_id, _: hospital_id == 0
    script.run_until(lambda: script.state.saved_round_count >= 7 and script.leader.rounds)
    assert all(0 not in round_.plan.layout.member_ids for round_ in script.leader.rounds.values())
    script.delay_messages()
    script.run_until(lambda: script.job_state.get_included_round_id(0) > 7)
    assert not script.get_bodies(RoundAbandoned)


@pytest.mark.parametrize(
    ("interval_s", "upload_s", "key_lifetime_s", "expected_timeout_s"),
    [
        (0, 0.1, 900, 25),
        (0, 13, 900, 100),
        (180, 0.1, 900, 180),
        (180, 0.1, 60, 25),
        (0, 200, 900, 450),
        (0, None, 900, 225),
    ],
)
def test_plan_timeout_follows_most_uploads_the_interval_and_key_lifetime(
    interval_s, upload_s, key_lifetime_s, expected_timeout_s
):
    availability = AvailabilityTable()
    availability.set_members(ALL_IDS, 0.0)
    availability.set_states(ALL_IDS, HospitalState.READY, 0.0)
    timing = Timing(RoundSettings(interval_s=interval_s), availability, Traffic())
    if upload_s is not None:
        timing.record_open(ALL_IDS, 1_500_000, requires_full_participation=False)
        timing.record_upload(0, 1_500_000, 600.0)
        for hospital_id in ALL_IDS[1:]:
            timing.record_upload(hospital_id, 1_500_000, upload_s)
            timing.record_upload(hospital_id, 16_000, 0.1)
    timeout_s = timing.choose_timeout(1_500_000, 10, key_lifetime_s)
    assert timeout_s == expected_timeout_s
    assert timing.split_timeout(timeout_s)[0] > 1.5 * (upload_s or 0)


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="only the uploads of the largest round are measured")
def test_timeout_of_a_small_round_follows_needed_uploads_that_are_late():
    script = Script(max_active_rounds=1)
    script.run_until(lambda: script.state.saved_round_count >= 2)
    job, value_count = script.job_coordinator, 100 * script.model_type.task.length
    # As after the feature statistic's round of a small model, or before an evaluation of a large one.
    job.timing.record_open(ALL_IDS, value_count, requires_full_participation=False)
    for hospital_id in ALL_IDS:
        job.timing.record_upload(hospital_id, value_count, 0.1)

    def is_delayed(hospital_id, message):
        round_ = script.leader.rounds.get(message.round_id) if isinstance(message, Upload) else None
        return round_ is not None and hospital_id >= 2 and script.now < round_.started_at + 10

    script.is_delayed = is_delayed
    script.run_for(60)
    with mark_known_issue():
        assert script.state.saved_round_count >= 5


def test_uploads_that_were_slow_once_do_not_keep_the_key_from_sufficing(monkeypatch):
    monkeypatch.setattr(scripting, "TICK_S", 0.5)
    script = Script(max_active_rounds=1)
    script.run_until(lambda: script.state.saved_round_count >= 2)
    # A round then needs 750 s of key, and even the smallest one more than the 360 s that the longest timeout leaves.
    rate = 2 * script.job_coordinator.scheduler.required_pad_bytes / 750
    emptied_at = script.now

    def read_stock(hospital_id, peer_ids):
        age_s = min(script.now - emptied_at, 900 - script.leader.sessions.stock_lifetime_s)
        return LinkStock([rate * age_s] * len(peer_ids), [rate] * len(peer_ids))

    script.read_stock = read_stock
    script.delay_messages(RoundSaved)
    script.run_for(20)
    for hospital_id in ALL_IDS:
        script.job_coordinator.timing.record_upload(hospital_id, script.model_type.task.length, 120.0)
    script.delay_messages()
    script.run_for(20)
    saved_count = script.state.saved_round_count
    script.run_until(lambda: script.state.saved_round_count > saved_count, timeout_s=900)


@pytest.mark.parametrize(
    ("lifetimes_s", "upload_s", "expected_timeout_s"),
    [((20, 900, 900), 0.1, 180), ((20,), 0.1, 180), ((200, 900, 900), 0.1, 50), ((200,), 40, 200)],
)
def test_one_sites_short_key_lifetime_limits_no_other_link_and_no_needed_timeout(
    lifetimes_s, upload_s, expected_timeout_s
):
    script = Script(interval_s=180.0)
    script.disconnect_hospital(5)
    script.hospitals[5]._identity = replace(script.hospitals[5]._identity, key_lifetimes_s=lifetimes_s)
    script.connect_hospital(5)
    script.run_until(lambda: script.state.saved_round_count == 1)
    for hospital_id in ALL_IDS:
        script.job_coordinator.timing.record_upload(hospital_id, script.model_type.task.length, upload_s)
    script.run_for(2)
    assert script.leader.sessions.stock_lifetime_s == STOCK_LIFETIME_FACTOR * expected_timeout_s
    script.read_stock = lambda _, peer_ids: LinkStock([0.0] * len(peer_ids), [1e3] * len(peer_ids))
    script.run_for(10)
    scheduler = script.job_coordinator.scheduler
    assert scheduler.expected_shortage is None
    assert {item.hospital_id for item in scheduler.get_excluded_hospitals(script.now)} <= {5}


def test_site_that_repeats_an_interrupted_upload_is_asked_for_no_second_one():
    script = Script()
    script.run_until(lambda: script.state.saved_round_count == 5)
    script.delay_messages(Upload, [0])
    script.run_until(lambda: script.get_in_transit(0, Upload))
    [upload] = script.get_in_transit(0, Upload)
    phase, script.sending_ids = script.leader.rounds[upload.round_id].open_phase, {0}
    script.disconnect_hospital(0)
    script.connect_hospital(0)
    script.run_until(lambda: script.get_in_transit(0, Upload))
    assert phase.accepts_uploads
    assert 0 not in script.job_coordinator.get_live_ids(script.now)
    script.delay_messages()
    script.run_until(lambda: script.job_state.get_included_round_id(0) > upload.round_id)
