"""`padsum recover --discard-job` gives up a job's lost files."""

import pytest

from padsum.coordinator.maintenance_requests import ModelLoss
from padsum.replication.scrubber import verify_segment
from tests.coordinator.test_job_changes import get_result, log, run_job

__all__ = ["log"]


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_lost_model_of_a_discarded_job_awaits_no_repair(log, is_restarted):
    job_id, digests = await run_job(log, round_count=2, remaining_count=0)
    await log.force_recovery()
    await log.end_jobs(ModelLoss((), (digests[-1],)))
    assert get_result(log, job_id) == ("stopped", b"")
    log.damaged_blobs.clear()
    if is_restarted:
        log.discard_indexes.clear()
    async for _ in verify_segment(log, first_index=1):
        pass
    assert log.damaged_file_count == 0
    # An absent coordinator may still supply it.
    assert digests[0] in log.damaged_blobs


async def test_lost_model_of_another_job_awaits_repair(log):
    await run_job(log, round_count=2, remaining_count=0)
    async for _ in verify_segment(log, first_index=1):
        pass
    assert log.damaged_file_count > 0
