"""The record of sent data names each saved round that has the site's update."""

import pytest
from msgspec import UNSET

from padsum.hospital.sent_log import iterate_records
from padsum.hospital.sent_recorder import SentRecorder
from padsum.protocol.log import RoundSaved
from padsum.protocol.messages import JobAccepted, Publish
from padsum.protocol.round_messages import Close, Response, Upload
from tests.protocol.jobs import JobScript
from tests.protocol.scripting import HOSPITAL_COUNT
from tests.support.known_issues import KnownIssueError, mark_known_issue

HOSPITAL_ID = 3


@pytest.mark.parametrize("abstention", [None, "refused"])
def test_site_records_the_round_that_was_saved_during_its_outage(tmp_path, abstention):
    def list_uploads():
        return [item for key, item in script.delivered if key == HOSPITAL_ID and isinstance(item, Upload)]

    script, recorder = JobScript(), SentRecorder(tmp_path, HOSPITAL_ID)
    script.start_job("a", interval_s=2.0)
    script.run_until(list_uploads)
    [upload] = list_uploads()
    assert recorder.record_message(0, upload, b"frame", "a")
    script.disconnect_hospital(HOSPITAL_ID)
    script.save_rounds(3, "a")
    assert HOSPITAL_ID in script.get_bodies(RoundSaved)[upload.round_id].participant_ids
    script.set_abstention(HOSPITAL_ID, abstention, "a")
    script.delivered.clear()
    script.connect_hospital(HOSPITAL_ID)
    script.save_rounds(3, "a")
    for hospital_id, message in script.delivered:
        if hospital_id == HOSPITAL_ID:
            recorder.record_inclusion(0, message)
    assert recorder.totals.saved_round_id == upload.round_id


def test_site_with_an_old_record_adds_each_saved_round_that_the_leader_names_once(tmp_path):
    script = JobScript()
    script.start_job("a", interval_s=2.0)
    script.save_rounds(3, "a")
    script.run_until(
        lambda: sum(key == HOSPITAL_ID and isinstance(item, Publish) for key, item in script.delivered) == 3
    )
    for _ in range(2):
        recorder = SentRecorder(tmp_path, HOSPITAL_ID)
        for hospital_id, message in script.delivered * 2:
            if hospital_id == HOSPITAL_ID:
                recorder.record_inclusion(0, message)
    expected_ids = [key for key, body in script.get_bodies(RoundSaved).items() if HOSPITAL_ID in body.participant_ids]
    assert [(item.kind, item.round_id) for item in iterate_records(tmp_path)] == [
        ("gap", 0),
        *(("saved", key) for key in expected_ids),
    ]
    assert recorder.totals.update_count == recorder.totals.saved_count == 3


def test_old_record_has_a_gap_before_the_saved_rounds_that_the_leader_still_names(tmp_path):
    script, recorder = JobScript(), SentRecorder(tmp_path, HOSPITAL_ID)
    script.start_job("a", interval_s=2.0)
    script.save_rounds(6, "a")
    script.disconnect_hospital(HOSPITAL_ID)
    script.delivered.clear()
    script.connect_hospital(HOSPITAL_ID)
    script.run_until(lambda: any(isinstance(item, JobAccepted) for _, item in script.delivered))
    for hospital_id, message in script.delivered:
        if hospital_id == HOSPITAL_ID:
            recorder.record_inclusion(0, message)
    assert [item.kind for item in iterate_records(tmp_path)] == ["gap", "saved", "saved", "saved"]


def test_old_record_has_a_gap_if_the_site_has_since_sent_only_shares(tmp_path):
    def list_messages():
        return [item for key, item in script.delivered if key == HOSPITAL_ID]

    script, recorder = JobScript(), SentRecorder(tmp_path, HOSPITAL_ID)
    script.start_job("a", set(range(HOSPITAL_COUNT)) - {HOSPITAL_ID}, interval_s=2.0)
    script.save_rounds(3, "a")
    assert any(isinstance(item, Response) for item in list_messages())
    script.disconnect_hospital(HOSPITAL_ID)
    script.delivered.clear()
    script.connect_hospital(HOSPITAL_ID)
    script.save_rounds(1, "a")
    for message in list_messages():
        recorder.record_inclusion(0, message)
    assert [item.kind for item in iterate_records(tmp_path)] == ["gap"]


def start_job_without_site():
    script = JobScript()
    script.start_job("a", set(range(HOSPITAL_COUNT)) - {HOSPITAL_ID}, interval_s=2.0)
    return script


def list_responses(script):
    return [item for key, item in script.delivered if key == HOSPITAL_ID and isinstance(item, Response)]


def list_kinds_after_new_leader(script, data_directory, responses):
    recorder = SentRecorder(data_directory, HOSPITAL_ID)
    for response in responses:
        assert recorder.record_message(0, response, b"frame", "a")
    recorder = SentRecorder(data_directory, HOSPITAL_ID)
    script.delivered.clear()
    script.replace_leader()
    script.run_for(1.0)
    for hospital_id, message in script.delivered:
        if hospital_id == HOSPITAL_ID:
            recorder.record_inclusion(0, message)
    return [item.kind for item in iterate_records(data_directory)]


@pytest.mark.parametrize("lost_count", [0, 1])
def test_later_leader_shows_a_gap_only_if_the_record_lacks_a_share(tmp_path, lost_count):
    (script := start_job_without_site()).save_rounds(3, "a")
    responses = list_responses(script)
    script.stop_job("a")
    kept = responses[: len(responses) - lost_count]
    assert list_kinds_after_new_leader(script, tmp_path, kept) == ["share"] * len(kept) + ["gap"] * lost_count


@pytest.mark.parametrize(
    "is_round_saved",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="not in the log"))],
)
def test_later_leader_shows_a_gap_if_the_record_lacks_an_update(tmp_path, is_round_saved):
    script = JobScript()
    script.start_job("a", interval_s=2.0)
    script.run_until(lambda: any(key == HOSPITAL_ID and isinstance(item, Upload) for key, item in script.delivered))
    if is_round_saved:
        script.save_rounds(1, "a")
    assert bool(script.get_bodies(RoundSaved)) == is_round_saved
    # The site sends nothing further, since this test would not record it.
    script.set_abstention(HOSPITAL_ID, "refused", "a")
    kinds = list_kinds_after_new_leader(script, tmp_path, [])
    with mark_known_issue():
        assert "gap" in kinds


def test_holder_that_fails_before_its_response_gets_no_gap(tmp_path):
    (script := start_job_without_site()).save_rounds(1, "a")
    script.run_until(lambda: script.get_in_transit(HOSPITAL_ID, Close))
    script.disconnect_hospital(HOSPITAL_ID)
    script.save_rounds(2, "a")
    responses = list_responses(script)
    script.stop_job("a")
    script.connect_hospital(HOSPITAL_ID)
    assert list_kinds_after_new_leader(script, tmp_path, responses) == ["share"] * len(responses)


def test_log_names_no_senders_before_cluster_version_2(monkeypatch):
    monkeypatch.setattr("tests.protocol.scripting.CLUSTER_VERSION", 1)
    (script := start_job_without_site()).save_rounds(2, "a")
    assert all(body.sender_ids is UNSET for body in script.get_bodies(RoundSaved).values())
    assert script.leader.state.sent_round_ids is UNSET
