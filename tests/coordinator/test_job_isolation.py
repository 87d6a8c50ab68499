"""Jobs that start together count each other, and one job's size or failure does not affect the leader."""

import asyncio
import gc
import weakref
from unittest import mock

import numpy as np
import pytest

from padsum.clock import get_monotonic_time
from padsum.coordinator import requests
from padsum.coordinator.model_loading import ModelLoading
from padsum.coordinator.models import ModelStore
from padsum.coordinator.operator import report_defects
from padsum.errors import PadsumError
from padsum.learning.job import get_schedule_keys
from padsum.learning.model import load_model
from padsum.operations.jobs import build_job
from padsum.protocol import log
from tests.coordinator.test_job_control import set_status, update_job, wait_for_statuses
from tests.support.terms import HOSPITAL_COUNT, MemoryLog, create_job, run_term, start_job


@pytest.fixture
def loaded_arrays(monkeypatch):
    """Weak references to the parameters of each model that a coordinator has decoded."""

    def decode_model(data):
        references.append(weakref.ref((model := original(data)).parameters))
        return model

    from padsum.learning.model import _decode_model as original

    monkeypatch.setattr("padsum.learning.model._decode_model", decode_model)
    return (references := [])


def count_live(references):
    gc.collect()
    return sum(reference() is not None for reference in references)


async def test_concurrent_starts_count_each_others_key():
    async with run_term(MemoryLog()) as control:
        rates, schedule = np.full((HOSPITAL_COUNT,) * 2, 1000.0), log.JobSchedule(interval_s=60)
        models = [await create_job(control, parameter_count=400_000) for _ in range(4)]
        with mock.patch.object(control.term.leader.stock, "get_peak_rates", return_value=rates):
            replies = await asyncio.gather(
                *(control.start_job(requests.StartJob(model.serialize(), schedule)) for model in models)
            )
    assert {any("will be late" in warning for warning in reply.warnings) for reply in replies} == {False, True}


async def test_queued_job_that_starts_before_its_request_returns_keeps_its_slot():
    async with run_term(memory_log := MemoryLog(), max_active_jobs=1) as control:
        first, second = await start_job(control), await create_job(control)
        is_stored = asyncio.Event()
        with mock.patch.object(memory_log, "wait_until_stored", is_stored.wait):
            request = asyncio.create_task(control.start_job(requests.StartJob(second.serialize())))
            await wait_for_statuses(control, "running", "queued")
        with mock.patch.object(memory_log, "append_entry", wraps=memory_log.append_entry) as append_entry:
            memory_log.gates[second.digest] = asyncio.Event()
            reading = mock.patch.object(memory_log, "read_blob", mock.AsyncMock(return_value=second.serialize()))
            with reading:
                await set_status(control, first, "stopped")
                while append_entry.call_count < 2:
                    await asyncio.sleep(0.01)
        is_stored.set()
        await request
        assert not control._has_free_slot()
        memory_log.gates[second.digest].set()
        await wait_for_statuses(control, "stopped", "running")


async def test_interval_returns_to_the_default():
    async with run_term(memory_log := MemoryLog()) as control:
        model, intervals_s = await start_job(control), []
        for assignment in ("interval_s=7", "weight=2", "interval_s=default"):
            keys = get_schedule_keys(build_job(None, [assignment], base_job=model.job))
            await control.change_job(requests.ScheduleJob(model.job_id, **keys), lambda: True)
            intervals_s.append(memory_log.state.jobs[model.job_id].interval_s)
    assert intervals_s == [7, 7, None]


async def test_leader_keeps_no_arrays_of_queued_jobs(loaded_arrays):
    async with run_term(memory_log := MemoryLog(), max_active_jobs=1) as control:
        first, second, third = [await start_job(control) for _ in range(3)]
        await update_job(control, third, rounds=77)
        assert count_live(loaded_arrays) == 1
    loaded_arrays.clear()
    async with run_term(memory_log, max_active_jobs=1) as control:
        assert [(await control.term.wait_for_model(item.job_id)).job.rounds for item in (first, second, third)][2] == 77
        assert count_live(loaded_arrays) == 1
        await set_status(control, first, "stopped")
        await wait_for_statuses(control, "stopped", "running", "queued")
        assert control.term.get_model(second.job_id).serialize() == second.serialize()


async def test_follower_loads_no_queued_model():
    async with run_term(memory_log := MemoryLog(), max_active_jobs=1) as control:
        first, _ = await start_job(control), await start_job(control)

    async def wait_for_entry(index):
        await (asyncio.Future() if index > memory_log.state.index else asyncio.sleep(0))

    memory_log.wait_for_entry, memory_log.read_blob = wait_for_entry, mock.AsyncMock(wraps=memory_log.read_blob)
    models = ModelStore(memory_log, load_model)
    task = asyncio.create_task(ModelLoading(memory_log, models, float).follow_log())
    while not models.is_current(memory_log.state, first.job_id):
        await asyncio.sleep(0.01)
    task.cancel()
    memory_log.read_blob.assert_called_once_with(first.digest)


async def test_defect_in_the_start_of_a_queued_job_is_retried(monkeypatch):
    async with run_term(MemoryLog(), max_active_jobs=1) as control:
        first, second = await start_job(control), await start_job(control)
        attach_statistic = mock.AsyncMock(side_effect=[KeyError("defect"), second])
        monkeypatch.setattr("padsum.coordinator.job_control.attach_statistic", attach_statistic)
        await set_status(control, first, "stopped")
        await wait_for_statuses(control, "stopped", "running")


async def test_leader_that_cannot_adopt_a_committed_change_stops():
    with pytest.raises(ExceptionGroup) as errors:
        async with run_term(MemoryLog()) as control:
            with mock.patch.object(control.term.leader, "handle_change", side_effect=KeyError("defect")):
                with pytest.raises(PadsumError, match="KeyError"):
                    await report_defects(start_job(control))
                await asyncio.sleep(0.1)
    assert errors.group_contains(RuntimeError, match="cannot adopt")


@pytest.mark.parametrize("interval_s", [1e-320, 1e-20])
async def test_tiny_interval_in_the_log_stops_no_leader(interval_s):
    async with run_term(memory_log := MemoryLog()) as control:
        model = await start_job(control)
    memory_log.apply_body(log.JobScheduled(model.job_id, "running", log.JobSchedule(interval_s=interval_s)))
    async with run_term(memory_log) as control:
        await asyncio.wait_for(control.term.wait_for_model(model.job_id), 30)
        (leader := control.term.leader).poll(now := get_monotonic_time())
        assert not leader.jobs[model.job_id].model_problem
        assert leader.get_standing(model.job_id, now + 86_400).interval_count < 2**63


@pytest.mark.usefixtures("job_boundaries")
async def test_lack_of_memory_for_an_inherited_model_affects_only_its_job():
    async def read_blob(digest):
        if digest == large.digest:
            raise MemoryError
        return memory_log.blobs[digest]

    async with run_term(memory_log := MemoryLog()) as control:
        large, small = await start_job(control), await start_job(control)
    memory_log.read_blob = read_blob
    async with run_term(memory_log) as control, asyncio.timeout(30):
        with pytest.raises(PadsumError, match="MemoryError"):
            await control.term.wait_for_model(large.job_id)
        assert (await control.term.wait_for_model(small.job_id)).digest == small.digest
        await set_status(control, large, "stopped")
        await wait_for_statuses(control, "stopped", "running")


async def test_start_whose_reply_lacks_memory_says_that_the_job_has_started(monkeypatch):
    monkeypatch.setattr("padsum.coordinator.job_control._build_reply", mock.Mock(side_effect=MemoryError))
    async with run_term(MemoryLog()) as control:
        with pytest.raises(PadsumError, match="job 1 has been started"):
            await report_defects(start_job(control))
        await wait_for_statuses(control, "running")
