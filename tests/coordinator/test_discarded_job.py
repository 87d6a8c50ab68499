"""The files that `padsum recover` has given up await no repair."""

import asyncio

import pytest

from padsum.coordinator.discarded_blobs import watch_discarded_entries
from padsum.coordinator.maintenance_requests import ModelLoss
from padsum.legacy.log_state import UNNAMED_JOB_ID
from padsum.protocol.log import JobChanged
from padsum.protocol.signing import compute_digest
from padsum.replication.scrubber import verify_segment
from padsum.tasks import ConditionNotifier
from tests.coordinator.test_job_changes import get_result, log, run_job
from tests.support.waiting import wait_until_async

__all__ = ["log"]


async def wait_for_damaged_count(log, expected_count):
    """Act as a replica after a restart. The count must first be higher, so that the wait includes a check."""
    log.damaged_blobs.clear()
    async for _ in verify_segment(log, first_index=1):
        pass
    assert log.damaged_file_count > expected_count
    task = asyncio.create_task(watch_discarded_entries(log, ConditionNotifier()))
    try:
        await wait_until_async(lambda: log.discarded_hashes)
    finally:
        task.cancel()
    assert log.damaged_file_count == expected_count


async def test_lost_model_of_a_discarded_job_awaits_no_repair(log):
    job_id, digests = await run_job(log, round_count=2, remaining_count=0)
    await log.force_recovery()
    await log.end_jobs(ModelLoss((), (digests[-1],)))
    assert get_result(log, job_id) == ("stopped", b"")
    await wait_for_damaged_count(log, 0)
    # An absent coordinator may still supply it.
    assert digests[0] in log.damaged_blobs


@pytest.mark.parametrize("has_earlier_loss", [False, True])
async def test_only_the_aggregates_after_the_model_to_which_a_job_has_returned_await_no_repair(log, has_earlier_loss):
    job_id = await log.start_job("a")
    bodies = [(await log.save_round(job_id, has_checkpoint=index == 1)).body for index in range(4)]
    log.blobs.delete_blobs([body.aggregate_digest for body in bodies[2:] + bodies[:has_earlier_loss]])
    await log.force_recovery()
    await log.end_jobs(ModelLoss((bodies[1].model_digest,)))
    assert get_result(log, job_id) == ("stopped", bodies[1].model_digest)
    await wait_for_damaged_count(log, int(has_earlier_loss))


@pytest.mark.parametrize("job_id", [UNNAMED_JOB_ID, "named"])
async def test_only_the_last_job_of_an_earlier_release_is_discarded(log, job_id):
    for blob in (b"first", b"second"):
        await log.commit(JobChanged("running", digest := compute_digest(blob), True), [blob])
        log.blobs.delete_blobs([digest])
    await log.force_recovery()
    await log.commit(JobChanged("stopped", b"", False, job_id))
    await wait_for_damaged_count(log, 1)
    assert log.discarded_hashes == {log.damaged_blobs[digest].entry_hash}


async def test_lost_model_of_another_job_awaits_repair(log):
    stopped_id, _ = await run_job(log, round_count=2, remaining_count=0)
    await log.commit(JobChanged("stopped", compute_digest(b"last"), False, stopped_id), [b"last"])
    await log.save_round(job_id := await log.start_job("b"))
    log.blobs.delete_blobs([log.state.jobs[job_id].checkpoint.digest])
    await log.force_recovery()
    await log.commit(JobChanged("stopped", b"", False, job_id))
    await wait_for_damaged_count(log, 1)
