"""`padsum recover --discard-job` gives up a job's lost files."""

import pytest

from padsum.coordinator.maintenance_requests import ModelLoss
from padsum.replication.scrubber import verify_segment
from tests.coordinator.test_job_changes import get_result, log, run_job
from tests.support.known_issues import KnownIssueError, mark_known_issue

__all__ = ["log"]


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="the blobs of a discarded job stay needed")
async def test_lost_model_of_a_discarded_job_awaits_no_repair(log):
    job_id, digests = await run_job(log, round_count=2, remaining_count=0)
    await log.force_recovery()
    await log.end_jobs(ModelLoss((), (digests[-1],)))
    assert get_result(log, job_id) == ("stopped", b"")
    log.damaged_blobs.clear()
    async for _ in verify_segment(log, first_index=1):
        pass
    awaited_digests = [key for key, entry in log.damaged_blobs.items() if not log.log_format.is_transient(entry)]
    assert awaited_digests in ([], digests[:1])
    with mark_known_issue():
        assert not awaited_digests
