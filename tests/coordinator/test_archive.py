import asyncio
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.coordinator import retention
from padsum.coordinator.archive import Archive
from padsum.coordinator.requests import PrunedError
from padsum.dashboard.history import build_history
from padsum.errors import ConfigError, PadsumError
from padsum.learning.job import JobSpec
from padsum.learning.model import create_model
from padsum.learning.privacy.accounting import compute_epsilon
from padsum.operations.results import fetch_job_results, find_job_number
from padsum.protocol.log import (
    AggregatesPruned,
    Entry,
    JobArchived,
    JobChanged,
    JobSummary,
    LogRecovered,
    RosterChanged,
    RoundAbandoned,
    RoundSaved,
)
from padsum.protocol.roster import Member, Roster, sign_roster
from padsum.protocol.signing import Signer, compute_digest
from padsum.replication.errors import BlobUnavailableError
from tests.support.aggregates import build_aggregate


class MemoryLog:
    """Each job has 300 rounds, of which every third is saved."""

    def __init__(self, *job_names):
        self.entries, self.blobs, self.read_count = [], {}, 0
        for number, name in enumerate(job_names):
            model = create_model(JobSpec(name=name, parameter_count=1000))
            self.blobs[model.digest] = model.serialize()
            self.append_entry(JobChanged("running", model.digest, True))
            for round_id in range(300 * number + 1, 300 * number + 301):
                saved = RoundSaved(round_id, (1,), 1, b"", b"", False, job_round_count=round_id // 3 - 100 * number)
                self.append_entry(RoundAbandoned(round_id, "") if round_id % 3 else saved)
            model = model.replace_progress(replace(model.progress, round_count=100))
            self.blobs[model.digest] = model.serialize()
            self.append_entry(JobChanged("stopped", model.digest, False))
        self.state = SimpleNamespace(index=len(self.entries), pruned_indexes={})

    def append_entry(self, body):
        previous_hash = self.entries[-1].entry_hash if self.entries else b""
        self.entries.append(Entry(len(self.entries) + 1, previous_hash, 1, 0, 0.0, body))

    async def read_entries(self, first_index, count):
        self.read_count += count
        return self.entries[first_index - 1 :][:count]

    async def read_blob(self, digest):
        if digest not in self.blobs:
            raise BlobUnavailableError(digest.hex())
        return self.blobs[digest]


async def test_only_saved_rounds_are_found_by_their_ids(tmp_path):
    archive = Archive(log := MemoryLog("a", "b"), tmp_path)
    log.blobs[b""] = b"aggregate"
    for round_id in range(1, 604):
        if round_id % 3 or round_id > 600:
            with pytest.raises(PadsumError, match="is not a saved round"):
                await archive.get_aggregate(round_id)
        else:
            assert (await archive.get_aggregate(round_id)).record.round_id == round_id


async def test_saved_index_avoids_a_scan_and_keeps_the_names_of_pruned_jobs(tmp_path):
    log = MemoryLog("a", "b", "b")
    await Archive(log, tmp_path).job_index.save_file()
    log.read_count, log.state.pruned_indexes, archive = 0, {"": 400}, Archive(log, tmp_path)
    jobs = await archive.list_jobs()
    assert [(job.name, job.round_count, job.last_round_id) for job in jobs[:2]] == [("a", 100, 300), ("b", 100, 600)]
    assert log.read_count == 1
    assert (await archive.get_progress(2)).job_id == jobs[1].job_id
    del log.blobs[jobs[0].version_digest]
    with pytest.raises(PrunedError, match="job 1"):
        await archive.get_model(job_number=await find_job_number(archive, "a"))
    with pytest.raises(ConfigError, match=f"(?s)matches several jobs.*{jobs[1].job_id}.*{jobs[2].job_id}"):
        await find_job_number(archive, "b")


async def test_probes_and_rejected_sums_are_no_rounds_of_the_job(tmp_path):
    log, model = MemoryLog(), create_model(JobSpec(parameter_count=1000, rounds=3))
    log.blobs[model.digest] = model.serialize()
    log.append_entry(JobChanged("running", model.digest, True))
    for round_id, job_round_count in enumerate((1, 1, 1, 2), 1):
        log.append_entry(RoundSaved(round_id, (1,), round_id, b"", b"", False, job_round_count=job_round_count))
    log.state.index = len(log.entries)
    (job,) = await Archive(log, tmp_path).list_jobs()
    assert (job.round_count, job.last_round_id, job.is_finished) == (2, 4, False)


@pytest.mark.parametrize("job_names", [("x",), ("x", "y", "z")])
async def test_index_of_another_log_is_rebuilt(tmp_path, job_names):
    await Archive(MemoryLog("a", "b"), tmp_path).job_index.save_file()
    assert tuple(job.name for job in await Archive(MemoryLog(*job_names), tmp_path).list_jobs()) == job_names


async def test_timeline_covers_the_latest_job_and_survives_a_restart(tmp_path):
    log = MemoryLog("a", "b")
    _, expected_timeline = await Archive(log, tmp_path).job_index.get_timeline()
    buckets = expected_timeline.buckets
    assert [(item.first_round_id, item.last_round_id) for item in buckets] == [(i, i + 3) for i in range(301, 601, 4)]
    assert sum(bucket.inclusion_counts[1] for bucket in buckets) == 100
    assert sum(bucket.abandoned_count for bucket in buckets) == 200
    for index in (100, 401, 431, len(log.entries)):
        log.state.index = index
        await Archive(log, tmp_path).job_index.save_file(min_entry_count=1)
    assert (await Archive(log, tmp_path).job_index.get_timeline())[1] == expected_timeline


def append_checkpoint(log, model, round_id, **progress_fields):
    model = model.replace_progress(replace(model.progress, **progress_fields))
    log.blobs[model.digest] = model.serialize()
    log.append_entry(RoundSaved(round_id, (1,), round_id, b"", model.digest, True))
    log.state.index = len(log.entries)
    return model


def start_job(log, name, job_number=1, round_count=3):
    model = create_model(JobSpec(name=name, parameter_count=1000, rounds=round_count), job_number=job_number)
    log.blobs[model.digest] = model.serialize()
    log.append_entry(JobChanged("running", model.digest, True))
    log.state.index = len(log.entries)
    return model


async def test_no_flipped_bit_in_the_index_file_changes_an_answer(tmp_path):
    log = MemoryLog()
    append_checkpoint(log, start_job(log, "a"), 1, round_count=1)
    await (index := Archive(log, tmp_path).job_index).save_file(min_entry_count=1)
    expected, data = await index.get_timeline(), (tmp_path / "jobs.json").read_bytes()
    for offset in range(len(data)):
        (tmp_path / "jobs.json").write_bytes(data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :])
        assert await Archive(log, tmp_path).job_index.get_timeline() == expected


async def test_archive_of_another_model_is_not_the_result_of_a_job(tmp_path):
    log = MemoryLog()
    first_model = start_job(log, "a")
    last_model = append_checkpoint(log, first_model, 1, round_count=1)
    log.append_entry(JobArchived(1, first_model.digest))
    start_job(log, "b")
    assert (await Archive(log, tmp_path).get_model(job_number=1)).model == last_model.serialize()


async def test_job_keeps_its_identity_when_its_first_model_is_pruned(tmp_path):
    log = MemoryLog()
    model = start_job(log, "a")
    append_checkpoint(log, model, 1, round_count=3)
    log.state.pruned_indexes = {"": 2}
    del log.blobs[model.digest]
    (job,) = await Archive(log, tmp_path).list_jobs()
    assert (job.name, job.job_id, job.is_finished) == ("a", model.progress.job_id, True)


async def test_earlier_job_without_any_model_is_not_listed_as_running(tmp_path):
    log = MemoryLog()
    append_checkpoint(log, start_job(log, "a"), 1, round_count=3)
    start_job(log, "b")
    log.blobs.clear()
    assert [job.status for job in await Archive(log, tmp_path).list_jobs()] == ["ended", "running"]


async def test_entries_of_earlier_releases_get_their_count_and_cost_from_the_model(tmp_path):
    log = MemoryLog()
    model = start_job(log, "a")
    for round_id in (1, 2, 3):
        append_checkpoint(log, model, round_id, round_count=1, spent_costs={"train": round_id / 100})
    (job,), timeline = await Archive(log, tmp_path).job_index.get_timeline()
    assert (job.round_count, job.is_finished) == (1, False)
    assert [bucket.spent_cost for bucket in timeline.buckets] == [0.01, 0.02, 0.03]


async def test_history_shows_the_cost_that_the_leader_has_recorded(tmp_path):
    log = MemoryLog()
    model = start_job(log, "a")
    log.append_entry(RoundSaved(1, (1,), 1, b"", b"", False, encoding=b"", job_round_count=1, job_spent_cost=0.125))
    log.state.index += 1
    (column,) = (await build_history(Archive(log, tmp_path))).columns
    assert column.epsilon == compute_epsilon(0.125, model.job.privacy.delta)


async def test_jobs_have_their_signed_numbers_if_these_rise(tmp_path):
    log = MemoryLog()
    for name, number in (("a", 1), ("b", 4), ("c", 2)):
        start_job(log, name, number)
    archive = Archive(log, tmp_path)
    assert [job.number for job in await archive.list_jobs()] == [1, 4, 5]
    assert (await archive.get_progress(4)).job.name == "b"
    with pytest.raises(PadsumError, match="job_number=2 is not in"):
        await archive.get_model(job_number=2)


async def test_report_names_the_hospitals_of_the_roster_under_which_the_job_ran(tmp_path):
    def change_roster(hospital_count):
        members = tuple(Member(key, f"hospital-{key}", b"") for key in range(hospital_count))
        roster = Roster("test", hospital_count, members, (), hospital_count)
        log.append_entry(RosterChanged(sign_roster(roster, Signer(bytes(32)))))
        log.state.index += 1

    log = MemoryLog()
    change_roster(3)
    append_checkpoint(log, start_job(log, "a"), 1, round_count=1, last_round_id=1)
    change_roster(4)
    _, participation, _ = await fetch_job_results(Archive(log, tmp_path), None)
    assert [item.round_count for item in participation.list_hospitals()] == [0, 1, 0]


async def prune_earlier_jobs(log, archive):
    """Commit a prune up to the last entry, and delete the blobs that it releases."""

    async def commit(body, blobs=()):
        log.append_entry(body)
        log.blobs |= {compute_digest(blob): blob for blob in blobs}
        log.state.index += 1

    log.get_round_leadership = lambda: SimpleNamespace(commit=commit)
    kept_digests = {log.entries[-1].body.model_digest}
    await retention.commit_prunes(log, archive, [prune := AggregatesPruned(log.state.index, 9)])
    assert log.entries[-1].body == prune
    log.state.pruned_indexes = {"": prune.checkpoint_index}
    kept_digests |= {entry.body.model_digest for entry in log.entries if isinstance(entry.body, JobArchived)}
    log.blobs = {digest: log.blobs[digest] for digest in kept_digests}


async def test_prune_passes_an_earlier_job_whose_last_model_is_lost_everywhere(tmp_path):
    archive = Archive(log := MemoryLog(), tmp_path)
    earlier_model = append_checkpoint(log, start_job(log, "a"), 1, round_count=1, last_round_id=1)
    last_model = append_checkpoint(log, earlier_model, 2, round_count=2, last_round_id=2)
    next_model = start_job(log, "b")
    del log.blobs[last_model.digest]

    await prune_earlier_jobs(log, archive)

    with pytest.raises(PrunedError, match=r"last model of job 1 cannot be rebuilt.*--round 1$"):
        await archive.get_model(job_number=1)
    assert (await archive.get_model(round_id=1)).model == earlier_model.serialize()
    with pytest.raises(PrunedError, match="round_id=2"):
        await archive.get_model(round_id=2)
    # A coordinator that was absent returns with the blob.
    log.blobs[last_model.digest] = last_model.serialize()
    append_checkpoint(log, next_model, 3, round_count=1)
    await prune_earlier_jobs(log, archive)
    assert (await archive.get_model(job_number=1)).model == last_model.serialize()


async def test_lost_checkpoint_of_an_earlier_job_is_rebuilt_from_its_aggregates(tmp_path):
    archive = Archive(log := MemoryLog(), tmp_path)
    model = start_job(log, "a")
    aggregate = build_aggregate(total := np.zeros(model.task.length, np.int32), 1, (1,))
    saved = RoundSaved(1, (1,), 1, compute_digest(aggregate), b"", False)
    model, log.blobs[saved.aggregate_digest] = model.apply_aggregate(total, saved.summary), aggregate
    log.append_entry(replace(saved, model_digest=model.digest))
    log.append_entry(JobChanged("stopped", model.digest, False))
    start_job(log, "b")

    assert (await archive.get_model(job_number=1)).model == model.serialize()
    await prune_earlier_jobs(log, archive)
    assert (await archive.get_model(job_number=1)).model == model.serialize()


@pytest.mark.parametrize("page_size", [1, 100])
@pytest.mark.parametrize(
    ("restored_round_ids", "expected_round_ids"),
    [
        ({3: [3]}, [1, 2, 3, 4, 5]),
        ({3: [2]}, [1, 2, 4, 5]),
        ({3: [0]}, [4, 5]),
        ({5: [2]}, [1, 2]),
        ({3: [2, 1]}, [1, 4, 5]),
        ({3: [1, 1]}, [1, 4, 5]),
        ({3: [1], 4: [1]}, [1, 5]),
        ({3: [1], 4: [2]}, [1, 2, 5]),
    ],
)
async def test_report_omits_the_rounds_that_a_recovery_has_discarded(
    tmp_path, monkeypatch, page_size, restored_round_ids, expected_round_ids
):
    """After the round of each key in `restored_round_ids`, recoveries return to the models of its values."""
    monkeypatch.setattr("padsum.operations.results.MAX_ROUND_COUNT", page_size)
    models = [start_job(log := MemoryLog(), "a")]
    for round_id in range(1, 6):
        models.append(append_checkpoint(log, models[0], round_id, round_count=1, last_round_id=round_id))
        log.append_entry(replace(log.entries.pop().body, participant_ids=(round_id,)))
        for restored_round_id in restored_round_ids.get(round_id, ()):
            log.append_entry(LogRecovered(round_id, is_forced=True))
            log.append_entry(JobChanged("paused", models[restored_round_id].digest, False))
    log.state.index = len(log.entries)

    _, participation, _ = await fetch_job_results(Archive(log, tmp_path), None)

    assert [item.name for item in participation.list_hospitals()] == [f"hospital-{key}" for key in expected_round_ids]


async def test_concurrent_job_lists_share_reads_and_miss_no_earlier_entry(tmp_path):
    class SlowLog(MemoryLog):
        async def read_entries(self, first_index, count):
            await asyncio.sleep(0)
            return await super().read_entries(first_index, count)

    archive = Archive(log := SlowLog("a"), tmp_path)
    first_list = asyncio.create_task(archive.list_jobs())
    while not log.read_count:
        await asyncio.sleep(0)
    log.append_entry(JobChanged("running", next(iter(log.blobs)), True))
    log.state.index += 1
    lists = await asyncio.gather(*(archive.list_jobs() for _ in range(100)))
    assert len(await first_list) == 1 and {len(jobs) for jobs in lists} == {2}
    assert log.read_count <= len(log.entries) + 2


@pytest.mark.parametrize("is_extended", [False, True])
async def test_log_shows_whether_a_job_without_any_model_has_finished(tmp_path, is_extended):
    log = MemoryLog()
    log.append_entry(JobChanged("running", b"first", True, summary=JobSummary(1, "a")))
    log.append_entry(RoundSaved(1, (1,), 1, b"", b"", False, job_round_count=1, is_last=True))
    if is_extended:
        log.append_entry(JobChanged("running", b"extended", False, summary=JobSummary(1, "a")))
    log.state.index = len(log.entries)
    (job,) = await Archive(log, tmp_path).list_jobs()
    assert (job.is_finished, job.is_unfinished) == (not is_extended, is_extended)
