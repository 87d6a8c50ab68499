"""A job stays late until three rounds fall within 3.3 intervals, whichever coordinator leads."""

import pytest

from tests.protocol.scripting import Script
from tests.support.known_issues import KnownIssueError, mark_known_issue


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a new leader counts from the last saved round")
def test_job_with_one_round_since_its_gap_is_late_after_a_change_of_leader():
    script = Script(interval_s=5.0)
    script.run_until(lambda: script.state.saved_round_count == 2)
    script.is_delayed = lambda hospital_id, _: hospital_id in range(8)
    script.run_for(20)
    script.delay_messages()
    script.run_until(lambda: script.state.saved_round_count == 3)
    script.run_for(0.5)
    assert script.job_coordinator.lateness.find_lateness(script.now) is not None
    script.replace_leader()
    script.run_for(0.5)
    assert script.state.saved_round_count == 3
    with mark_known_issue():
        assert script.job_coordinator.lateness.find_lateness(script.now) is not None
