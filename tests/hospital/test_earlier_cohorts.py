"""A site knows the members of a job without privacy that 0.5.0 has run, also if one was added before the upgrade."""

import contextlib

import pytest

from padsum.audit.log import open_audit_log
from padsum.config.nodes import load_hospital_config, read_latest_roster
from padsum.events import ListConfirmed, PlanAccepted
from padsum.hospital.environment import HospitalEnvironment
from padsum.hospital.jobs import HospitalJobs
from padsum.hospital.ledger_copies import open_ledger
from padsum.hospital.site import Site
from padsum.hospital.state import write_roster
from padsum.learning.privacy.accounts import JobAccount
from padsum.protocol.round_messages import Upload
from tests.support.cluster import run_padsum
from tests.support.known_issues import KnownIssueError, mark_known_issue

JOB_ID, ROUND_ID = "ab", 2


def find_cohort_ids(config, events):
    (ledger := open_ledger(config)).merge_accounts({JOB_ID: JobAccount("closed", is_unprotected=True)})
    ledger.store_changes()
    (site := Site(config)).sent.record_message(0, Upload(ROUND_ID, None, b""), b"frame", JOB_ID)
    directory = config.bundle_directory.parent
    run_padsum("member", "add", directory, "--offline")
    write_roster(config.data_directory, load_hospital_config(directory / "hospital-12").signed_roster)
    with contextlib.closing(open_audit_log(config.audit_directory, None)) as audit_log:
        for event in events:
            audit_log.record(event)
        with contextlib.closing(HospitalJobs(config, audit_log, HospitalEnvironment(), site, lambda: None)) as jobs:
            jobs.set_roster(read_latest_roster(config).roster)
            (budget := jobs._learning.budget).synchronize_costs({})
            return budget.ledger.get_account(JOB_ID).cohort_ids


@pytest.mark.parametrize(
    ("lists_by_round", "expected_count"),
    [
        pytest.param({ROUND_ID: range(12), 3: range(13)}, 12, id="added after the job"),
        pytest.param({ROUND_ID: range(13)}, 13, id="added before the job"),
        pytest.param({1: range(13), ROUND_ID: range(12)}, 13, id="added before the job, and absent in it"),
        pytest.param({ROUND_ID: range(11)}, 12, id="first member is absent"),
        pytest.param({1: range(12)}, 13, id="no list of the job"),
    ],
)
def test_cohort_has_the_members_that_the_site_had_seen_at_the_job(config, lists_by_round, expected_count):
    events = [ListConfirmed(round_id, b"", tuple(hospital_ids)) for round_id, hospital_ids in lists_by_round.items()]
    assert find_cohort_ids(config, events) == tuple(range(expected_count))


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="only a holder has the lists in its audit log")
def test_site_that_is_no_hub_omits_a_member_that_was_added_after_the_job(config):
    plan = PlanAccepted(ROUND_ID, b"", "striped", 1, 11, tuple(range(1, 7)), 1, 1, job_id=JOB_ID)
    cohort_ids = find_cohort_ids(config, [plan])
    with mark_known_issue():
        assert cohort_ids == tuple(range(12))
