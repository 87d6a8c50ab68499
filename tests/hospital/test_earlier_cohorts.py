"""A site knows the members of a job without privacy that 0.5.0 has run, also if one was added before the upgrade."""

import contextlib
import os
import time

import pytest
from msgspec.structs import replace

from padsum.audit.log import open_audit_log
from padsum.config.nodes import ROSTER_FILE_NAME, load_hospital_config, read_latest_roster
from padsum.events import ListConfirmed, PlanAccepted
from padsum.hospital.environment import HospitalEnvironment
from padsum.hospital.jobs import HospitalJobs
from padsum.hospital.ledger_copies import list_copy_directories, open_ledger
from padsum.hospital.site import Site
from padsum.hospital.state import write_roster
from padsum.learning.admission import JobRefusedError
from padsum.learning.cohorts import Membership
from padsum.learning.model import create_model
from padsum.learning.privacy.accounts import JobAccount
from padsum.learning.privacy.budget import HospitalBudget
from padsum.learning.settings import LearningSettings
from padsum.protocol.round_messages import Upload
from tests.support.cluster import run_padsum, write_dataset
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.learning import NO_PRIVACY, build_job

JOB_ID, ROUND_ID = "ab", 2


def complete_ledger(config, events, roster_delay_s=0.0):
    """Return the job's cohort. The roster with a 13th member arrives `roster_delay_s` after the upload."""
    (ledger := open_ledger(config)).merge_accounts({JOB_ID: JobAccount("closed", is_unprotected=True)})
    ledger.store_changes()
    (site := Site(config)).sent.record_message(0, Upload(ROUND_ID, None, b""), b"frame", JOB_ID)
    directory = config.bundle_directory.parent
    run_padsum("member", "add", directory, "--offline")
    write_roster(config.data_directory, load_hospital_config(directory / "hospital-12").signed_roster)
    os.utime(config.data_directory / ROSTER_FILE_NAME, (time.time() + roster_delay_s,) * 2)
    with contextlib.closing(open_audit_log(config.audit_directory, None)) as audit_log:
        for event in events:
            audit_log.record(event)
        with contextlib.closing(HospitalJobs(config, audit_log, HospitalEnvironment(), site, lambda: None)) as jobs:
            jobs.set_roster(read_latest_roster(config).roster)
            (budget := jobs._learning.budget).synchronize_costs({})
            budget.ledger.flush()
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
    assert complete_ledger(config, events) == tuple(range(expected_count))


def check_next_job(config, cluster_version, roster_delay_s=0.0, holder_ids=range(1, 7), lost_pattern=None, **fields):
    """The site is no hub, and checks the job with the ledger that it has stored, less the `lost_pattern` files."""
    plan = PlanAccepted(ROUND_ID, b"", "striped", 1, 11, tuple(holder_ids), 1, 1, job_id=JOB_ID)
    complete_ledger(config, [plan], roster_delay_s)
    for path in list(config.bundle_directory.rglob(lost_pattern)) if lost_pattern else ():
        path.unlink()
    budget = HospitalBudget(LearningSettings(), config.data_directory, 0, open_ledger(config))
    budget.membership = Membership(frozenset(range(13)), 13)
    model = create_model(build_job(privacy=NO_PRIVACY, **fields), cluster_version=cluster_version)
    budget.check_admission(model.progress)


@pytest.mark.parametrize("fields", [{}, {"hospital_ids": tuple(range(13))}])
def test_site_that_is_no_hub_refuses_if_a_member_may_have_been_added_after_the_job(config, fields):
    with pytest.raises(JobRefusedError, match="from hospital_id=12 on may have been added"):
        check_next_job(config, 1, roster_delay_s=60.0, **fields)


@pytest.mark.parametrize("lost_pattern", ["privacy-ledger*", "privacy-ledger*.added"])
def test_copy_in_the_data_set_keeps_the_members_that_may_have_been_added(config, tmp_path, lost_pattern):
    write_dataset(tmp_path / "dataset")
    config = replace(config, learning=replace(config.learning, data=tmp_path / "dataset"))
    with pytest.raises(JobRefusedError, match="from hospital_id=12 on may have been added"):
        check_next_job(config, 1, roster_delay_s=60.0, lost_pattern=lost_pattern)
    [path] = list_copy_directories(config)[0].glob("*.json")
    assert "first_unproven_id" not in path.read_text()


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="only the .added files have first_unproven_id")
def test_site_that_has_lost_all_added_files_refuses_if_a_member_may_have_been_added(config):
    refusal = ""
    try:
        check_next_job(config, 1, roster_delay_s=60.0, lost_pattern="*.added")
    except JobRefusedError as error:
        refusal = str(error)
    with mark_known_issue():
        assert refusal
    assert "may have been added" in refusal


@pytest.mark.parametrize(
    ("cluster_version", "roster_delay_s", "holder_ids"),
    [
        pytest.param(1, -60.0, range(1, 7), id="added before the job"),
        pytest.param(1, 60.0, range(7, 13), id="a holder of the job"),
        pytest.param(2, 60.0, range(1, 7), id="checked by the leader"),
    ],
)
def test_site_that_is_no_hub_admits_a_cohort_that_is_known_to_be_equal(
    config, cluster_version, roster_delay_s, holder_ids
):
    check_next_job(config, cluster_version, roster_delay_s, holder_ids)
