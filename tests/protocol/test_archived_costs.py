"""A hospital gets the costs of the jobs that have left the log's state."""

from msgspec.structs import replace

from padsum.coordinator.cost_archive import build_archive_entry
from padsum.protocol import log
from padsum.protocol.roster import sign_roster
from tests.protocol.scripting import AUTHORITY, Script


def test_new_session_has_the_archived_costs():
    script, received = Script(), {}
    script.disconnect_hospital(0)
    roster = replace(script.state.signed_roster.roster, version=2, cluster_version=2)
    script.commit_change(log.RosterChanged(sign_roster(roster, AUTHORITY)))
    for index in range(70):
        script.commit_change(start := log.JobChanged("running", b"", True, f"{index:016x}"))
        script.commit_change(replace(start, status="stopped", is_new_job=False))
    expected_costs = script.state.privacy_costs.select_site_costs([0])
    script.commit_change(build_archive_entry(script.state))
    assert len(script.state.privacy_costs.jobs) < len(expected_costs)
    script.hosts[0].synchronize_costs = lambda job_costs, offered_ids=(): received.update(job_costs)
    script.connect_hospital(0)
    script.run_until(lambda: received)
    assert received == expected_costs
