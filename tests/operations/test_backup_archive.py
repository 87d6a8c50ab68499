import numpy as np
import pytest
from msgspec.structs import replace

from padsum.coordinator.job_index import FILE_NAME, JobIndex
from padsum.coordinator.round_log import RoundStore
from padsum.operations.backup_files import FORMAT_VERSION, BackupError, BackupManifest, write_manifest
from padsum.operations.results import open_results
from padsum.protocol.log import RoundSaved
from padsum.protocol.signing import compute_digest
from padsum.replication import segments
from padsum.replication.records import Ballot, LogRecord
from tests.coordinator.test_archive import MemoryLog, start_job
from tests.support.aggregates import build_aggregate

SEGMENT_ENTRY_COUNT = 8


@pytest.fixture(autouse=True)
def shorten_segments(monkeypatch):
    monkeypatch.setattr(segments, "SEGMENT_ENTRY_COUNT", SEGMENT_ENTRY_COUNT)


async def write_backup(directory, damaged_index):
    """Return the models by round ID. Round N is entry N + 1, and every fifth has a checkpoint."""
    model, models, store = start_job(log := MemoryLog(), "a", round_count=30), {}, RoundStore(directory)
    for round_id in range(1, 23):
        aggregate = build_aggregate(total := np.zeros(model.task.length, np.int32), round_id, (1,))
        saved = RoundSaved(round_id, (1,), round_id, compute_digest(aggregate), b"", round_id % 5 == 0)
        model = model.apply_aggregate(total, saved.summary)
        models[round_id] = model.serialize()
        log.blobs |= {saved.aggregate_digest: aggregate, model.digest: models[round_id]}
        log.append_entry(replace(saved, model_digest=model.digest))
    log.state.index = len(log.entries)
    files = {store.blobs.get_path(digest): data for digest, data in log.blobs.items()}
    header = segments._encode_header(store.segments.read_state(0))
    for entry in log.entries:
        frame = segments.encode_frame(LogRecord(entry=entry, ballot=Ballot(), commit_index=0))
        path = store.segments.get_path(store.segments.get_start(entry.index))
        files[path] = files.get(path, header) + (bytes(len(frame)) if entry.index == damaged_index else frame)
    for path, data in files.items():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)
    manifest = BackupManifest(FORMAT_VERSION, federation_name="test", authority_public_key=b"")
    write_manifest(directory, replace(manifest, index=log.state.index, entry_hash=log.entries[-1].entry_hash))
    await JobIndex(log, directory).save_file(min_entry_count=1)
    return models


@pytest.mark.parametrize(
    ("damaged_index", "lost_aggregate_ids", "lost_model_ids"),
    [(4, range(3, 8), range(3, 10)), (12, range(11, 16), range(11, 20)), (22, range(21, 23), range(21, 23))],
)
async def test_damaged_entry_affects_only_the_rounds_that_need_it(
    tmp_path, damaged_index, lost_aggregate_ids, lost_model_ids
):
    models = await write_backup(tmp_path, damaged_index)
    async with open_results(tmp_path) as source:
        for round_id in models.keys() - lost_model_ids:
            assert (await source.get_model(round_id)).model == models[round_id]
        for round_id in models.keys() - lost_aggregate_ids:
            assert (await source.get_aggregate(round_id)).record.round_id == round_id
        for request in (*map(source.get_model, lost_model_ids), *map(source.get_aggregate, lost_aggregate_ids)):
            with pytest.raises(BackupError, match=r"\.log is missing or corrupt"):
                await request


async def test_earlier_model_is_never_exported_as_the_latest(tmp_path):
    await write_backup(tmp_path, damaged_index=22)
    async with open_results(tmp_path) as source:
        assert [job.last_round_id for job in await source.list_jobs()] == [22]
        with pytest.raises(BackupError, match=r"\.log is missing or corrupt"):
            await source.get_model()
    (tmp_path / FILE_NAME).unlink()
    async with open_results(tmp_path) as source:
        for request in (source.list_jobs(), source.get_model(), source.get_model(job_number=1)):
            with pytest.raises(BackupError, match="does not reach index=23"):
                await request
