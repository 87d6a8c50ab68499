"""Which problems of hospitals stop a count or an evaluation."""

import pytest
from msgspec.structs import replace

from padsum.coordinator.status import HospitalStatus
from padsum.operations.study_jobs import describe_blocking_refusals
from tests.support.statuses import HOSPITAL_COUNT, add_verdict, create_status

PAD_PROBLEM = "9 of the pads that it fetched were missing or corrupt"


@pytest.mark.parametrize(
    ("state", "problem", "is_refusal"),
    [
        ("ready", PAD_PROBLEM, False),
        ("training", PAD_PROBLEM, False),
        ("left out", PAD_PROBLEM, False),
        ("ready", "a second copy of this hospital is running", False),
        ("left out", "its policy is stricter: min_participants=14", True),
        ("idle", "job.dataset='children' is unknown", True),
        ("refused", "", True),
    ],
)
def test_only_refusals_stop_a_study(state, problem, is_refusal):
    hospitals = tuple(HospitalStatus(key, f"hospital-{key}", state, None, problem) for key in range(HOSPITAL_COUNT))
    status = create_status(hospitals=hospitals, closed_round_count=0)
    status = add_verdict(replace(status, jobs=(replace(status.jobs[0], state="running"),)))
    assert bool(describe_blocking_refusals(status, status.job_id)) == is_refusal
