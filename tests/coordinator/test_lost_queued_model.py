"""If no coordinator can rebuild a job's model, the other jobs continue."""

import asyncio

import pytest

from padsum.coordinator import job_control
from tests.coordinator.test_job_control import list_statuses, set_status
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.terms import MemoryLog, run_term, start_job
from tests.support.waiting import wait_until_async

RETRY_COUNT = 200


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="only the first queued job may start")
async def test_queued_job_starts_behind_one_whose_model_is_lost(monkeypatch):
    monkeypatch.setattr(job_control, "RETRY_INTERVAL_S", 0.005)
    async with run_term(memory_log := MemoryLog(), max_active_jobs=1) as control:
        running, lost, _ = [await start_job(control) for _ in range(3)]
    del memory_log.blobs[lost.digest]
    async with run_term(memory_log, max_active_jobs=1) as control:
        await set_status(control, running, "stopped")
        await wait_until_async(lambda: lost.job_id in control.term.load_errors)
        for _ in range(RETRY_COUNT):
            await asyncio.sleep(job_control.RETRY_INTERVAL_S)
        with mark_known_issue():
            assert list_statuses(control)[-1] == "running"
