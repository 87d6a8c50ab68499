from types import SimpleNamespace

import pytest

from padsum.coordinator.archive import Archive
from padsum.coordinator.log_reader import bisect_saved_rounds
from padsum.coordinator.requests import PrunedError
from padsum.errors import ConfigError
from padsum.learning.job import JobSpec
from padsum.learning.model import create_model
from padsum.operations.results import find_job_number
from padsum.protocol.log import Entry, JobChanged, RoundAbandoned, RoundSaved


class MemoryLog:
    """Each job has 300 rounds, of which every third is saved."""

    def __init__(self, *job_names):
        self.entries, self.blobs, self.read_count = [], {}, 0
        for number, name in enumerate(job_names):
            model = create_model(JobSpec(name=name, parameter_count=1000))
            self.blobs[model.digest] = model.serialize()
            self.append_entry(JobChanged("running", model.digest, True))
            for round_id in range(300 * number + 1, 300 * number + 301):
                saved = RoundSaved(round_id, (1,), 1, b"", b"", False)
                self.append_entry(RoundAbandoned(round_id, "") if round_id % 3 else saved)
            self.append_entry(JobChanged("stopped", model.digest, False))
        self.state = SimpleNamespace(index=len(self.entries), pruned_index=0)

    def append_entry(self, body):
        previous_hash = self.entries[-1].entry_hash if self.entries else b""
        self.entries.append(Entry(len(self.entries) + 1, previous_hash, 1, 0, 0.0, body))

    async def read_entries(self, first_index, count):
        self.read_count += count
        return self.entries[first_index - 1 :][:count]

    async def read_blob(self, digest):
        return self.blobs[digest]


async def test_bisection_finds_the_first_saved_round_from_every_round_id():
    log = MemoryLog("a", "b")
    for round_id in range(1, 603):
        found = await bisect_saved_rounds(log, lambda _, body, round_id=round_id: body.round_id >= round_id)
        assert (found and found[1].round_id) == (round_id + -round_id % 3 if round_id <= 600 else None)


async def test_saved_index_avoids_a_scan_and_keeps_the_names_of_pruned_jobs(tmp_path):
    log = MemoryLog("a", "b", "b")
    await Archive(log, tmp_path).job_index.save_file()
    log.read_count, log.state.pruned_index, archive = 0, 400, Archive(log, tmp_path)
    jobs = await archive.list_jobs()
    assert [(job.name, job.round_count, job.last_round_id) for job in jobs[:2]] == [("a", 100, 300), ("b", 100, 600)]
    assert log.read_count == 1
    assert (await archive.get_progress(2)).job_id == jobs[1].job_id
    with pytest.raises(PrunedError, match="job 1"):
        await archive.get_model(job_number=await find_job_number(archive, "a"))
    with pytest.raises(ConfigError, match=f"matches several jobs.*{jobs[1].job_id}.*{jobs[2].job_id}"):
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
