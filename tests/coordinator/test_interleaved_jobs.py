"""Prunes, backups and restores of a log in which a fast job runs beside slow and paused ones."""

import random

import pytest

from padsum.coordinator import retention
from padsum.coordinator.archive import Archive
from padsum.coordinator.maintenance_requests import PruneAggregates
from padsum.coordinator.requests import PrunedError
from padsum.protocol.log import JobChanged, JobSchedule, JobScheduled, get_blob_digests
from padsum.replication import pruning
from tests.support.job_log import JobLog


@pytest.fixture
async def log(tmp_path):
    async with JobLog(tmp_path / "replica") as log:
        yield log


async def prune(log, *scope):
    round_id = await retention.prune_aggregates(log, Archive(log, log.directory), PruneAggregates(*scope))
    await pruning.delete_pruned_blobs(log)
    return round_id


def list_intact(log, entries):
    return [all(map(log.blobs.read_blob, get_blob_digests(entry.body))) for entry in entries]


async def test_paused_job_keeps_its_base_and_does_not_hold_back_a_fast_one(log):
    slow_id, fast_id = await log.start_job("slow"), await log.start_job("fast")
    slow_entry = await log.save_round(slow_id)
    await log.commit(JobScheduled(slow_id, "paused", JobSchedule()))
    entries = [await log.save_round(fast_id, has_checkpoint=index == 2) for index in range(4)]

    assert await prune(log, 1000) == entries[2].body.round_id

    assert list_intact(log, entries) == [False, False, True, True]
    stored = await Archive(log, log.directory).get_model(job_number=1)
    assert stored.model == log.models[slow_entry.body.model_digest].serialize()


async def test_prune_of_one_job_leaves_the_others(log):
    job_ids = [await log.start_job(name) for name in "ab"]
    entries = [await log.save_round(job_id, has_checkpoint=True) for job_id in job_ids * 2]

    await prune(log, 1000, 2)
    assert list_intact(log, entries) == [True, False, True, True]
    with pytest.raises(PrunedError):
        await Archive(log, log.directory).get_aggregate(entries[1].body.round_id)

    await prune(log, 1000)
    assert list_intact(log, entries) == [False, False, True, True]


async def test_round_with_a_low_id_that_was_saved_after_the_backup_is_not_pruned(log):
    slow_id, fast_id = await log.start_job("slow"), await log.start_job("fast")
    await log.close_round(slow_id)
    backed_up = [await log.save_round(fast_id, has_checkpoint=True) for _ in range(2)]
    late_entry = await log.save_round(slow_id)
    model = log.models[late_entry.body.model_digest]
    await log.commit(JobChanged("stopped", model.digest, False, slow_id), [model.serialize()])

    await prune(log, backed_up[-1].body.round_id, None, backed_up[-1].index)
    assert list_intact(log, [*backed_up, late_entry]) == [False, True, True]

    await prune(log, backed_up[-1].body.round_id)
    assert list_intact(log, [late_entry]) == [False]


async def test_rounds_and_timelines_are_those_of_one_job(log):
    job_ids, generator = [await log.start_job(name) for name in "abc"], random.Random(0)
    expected_ids = {job_id: [] for job_id in job_ids}
    for job_id in generator.choices(job_ids, (1, 3, 9), k=60):
        await log.close_round(generator.choice(job_ids))
        expected_ids[job_id].append((await log.save_round(job_id)).body.round_id)
    archive = Archive(log, log.directory)

    for number, job_id in enumerate(job_ids, 1):
        assert [item.round_id for item in await archive.get_rounds(100, None, number)] == expected_ids[job_id][::-1]
        _, timeline = await archive.job_index.get_timeline(number)
        assert [bucket.last_round_id for bucket in timeline.buckets] == expected_ids[job_id]
        for round_id in expected_ids[job_id]:
            assert (await archive.get_aggregate(round_id)).record.job_id == job_id
