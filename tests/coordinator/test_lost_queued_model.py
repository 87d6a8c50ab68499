"""If no coordinator can rebuild a job's model, the other jobs continue."""

import pytest

from padsum.coordinator import job_control
from tests.coordinator.test_job_control import set_status, wait_for_statuses
from tests.support.terms import MemoryLog, run_term, start_job


@pytest.fixture(autouse=True)
def short_retry_interval(monkeypatch):
    monkeypatch.setattr(job_control, "RETRY_INTERVAL_S", 0.005)


async def test_queued_job_starts_behind_one_whose_model_is_lost():
    async with run_term(memory_log := MemoryLog(), max_active_jobs=1) as control:
        running, lost, _ = [await start_job(control) for _ in range(3)]
    del memory_log.blobs[lost.digest]
    async with run_term(memory_log, max_active_jobs=1) as control:
        await set_status(control, running, "stopped")
        await wait_for_statuses(control, "stopped", "queued", "running")


async def test_queued_job_starts_once_its_lost_model_is_back():
    async with run_term(memory_log := MemoryLog(), max_active_jobs=1) as control:
        running, lost, passing = [await start_job(control) for _ in range(3)]
        blob = memory_log.blobs.pop(lost.digest)
        await set_status(control, running, "stopped")
        await wait_for_statuses(control, "stopped", "queued", "running")
        memory_log.blobs[lost.digest] = blob
        await set_status(control, passing, "stopped")
        await wait_for_statuses(control, "stopped", "running", "stopped")
