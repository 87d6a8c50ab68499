"""An index that is far behind the log takes another coordinator's file, if the hash of its last entry matches."""

import pytest

from padsum.coordinator import job_index
from padsum.coordinator.job_index import JobIndex
from tests.coordinator.test_archive import MemoryLog


@pytest.fixture(autouse=True)
def short_copy_distance(monkeypatch):
    monkeypatch.setattr(job_index, "COPY_ENTRY_COUNT", 100)


async def save_index(log, directory):
    directory.mkdir()
    await (index := JobIndex(log, directory)).save_file(min_entry_count=1)
    return index


def create_index(log, directory, peers):
    async def find_copies(indexes):
        for peer in peers:
            if data := await peer.read_file(indexes):
                yield data

    index, log.read_count = JobIndex(log, directory), 0
    index.find_copies = find_copies
    return index


async def test_copy_replaces_the_scan_and_foreign_or_damaged_ones_are_skipped(tmp_path):
    log = MemoryLog("a", "b")
    foreign = await save_index(MemoryLog("c"), tmp_path / "foreign")
    damaged, intact = [await save_index(log, tmp_path / name) for name in ("damaged", "intact")]
    path = tmp_path / "damaged" / job_index.FILE_NAME
    path.write_bytes(path.read_bytes().replace(b'"name":"a"', b'"name":"x"'))
    expected = await intact.list_jobs()
    assert await create_index(log, tmp_path, [foreign, damaged, intact]).list_jobs() == expected
    assert log.read_count == 2
    assert await create_index(log, tmp_path, [foreign, damaged]).list_jobs() == expected


async def test_scan_takes_a_copy_that_becomes_available_meanwhile(tmp_path):
    log, peers = MemoryLog("a", "b"), []
    intact, read_entries = await save_index(log, tmp_path / "intact"), log.read_entries
    expected = await intact.list_jobs()

    async def read_and_connect(first_index, count):
        peers[:] = [intact]
        return await read_entries(first_index, count)

    log.read_entries = read_and_connect
    assert await create_index(log, tmp_path, peers).list_jobs() == expected
    assert log.read_count == 101
