"""Release 0.2.0 has kept the name and ID of a pruned job only in jobs.json, which it wrote before each prune."""

import shutil

from padsum.coordinator.archive import Archive
from padsum.protocol.log import JobChanged, get_blob_digests
from tests.released.recording import SECOND_COMMIT, extract_archive, get_archive_path
from tests.released.test_stored_formats import read_expected
from tests.support.job_log import JobLog


async def test_job_keeps_its_name_and_id_without_its_blobs(tmp_path):
    extract_archive(get_archive_path(SECOND_COMMIT).read_bytes(), tmp_path)
    shutil.copy(tmp_path / "backup/jobs.json", directory := tmp_path / "federation/coordinator-0/data")
    expected = [(job["name"], job["job_id"]) for job in read_expected(tmp_path, "jobs.json")]
    async with JobLog(directory / "replica") as store:
        entries = await store.read_entries(1, store.state.index)
        _, second_start = (item for item in entries if isinstance(item.body, JobChanged) and item.body.is_new_job)
        store.blobs.delete_blobs(
            [key for item in entries[: second_start.index - 1] for key in get_blob_digests(item.body)]
        )
        jobs = [(job.name, job.job_id) for job in await Archive(store, directory).list_jobs()]
    assert jobs[1:] == expected[1:]
    assert jobs[0] == expected[0]
