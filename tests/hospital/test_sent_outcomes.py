"""The record of sent data names each saved round that has the site's update."""

import pytest

from padsum.hospital.sent_recorder import SentRecorder
from padsum.protocol.log import RoundSaved
from padsum.protocol.round_messages import Upload
from tests.protocol.jobs import JobScript
from tests.support.known_issues import KnownIssueError, mark_known_issue

HOSPITAL_ID = 3


@pytest.mark.parametrize(
    "abstention",
    [
        None,
        pytest.param(
            "refused",
            marks=pytest.mark.xfail(
                strict=True, raises=KnownIssueError, reason="only the acceptance of a subscription repeats an outcome"
            ),
        ),
    ],
)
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
    with mark_known_issue():
        assert recorder.totals.saved_round_id == upload.round_id
