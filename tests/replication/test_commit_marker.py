"""A replica knows after a restart which of its entries were committed."""

import pytest

from padsum.coordinator.round_log import RoundStore
from padsum.replication.store import COMMIT_FILE_NAME
from tests.replication.test_store import append_entries
from tests.support.waiting import wait_until_async


async def read_indexes(directory):
    async with RoundStore(directory) as store:
        return store.state.index, store.head_state.index


async def write_committed_log(directory, term):
    async with RoundStore(directory) as store:
        await append_entries(store, 3, term)
        store.mark_committed(3)
        await store.save_commit()


async def test_every_replica_records_the_last_commit_of_an_idle_log(cluster):
    await cluster.wait_until_healthy()
    await cluster.save_rounds(1)
    await cluster.wait_until_healthy()
    stores = [replica._store for replica in cluster.replicas.values()]
    await wait_until_async(lambda: all(store.is_commit_saved for store in stores), "all commits were saved")
    await cluster.stop()

    for replica_id in range(3):
        commit_index, _ = await read_indexes(cluster.get_directory(replica_id))
        assert commit_index >= cluster.saved_entries[-1].index


async def test_marker_confirms_no_entry_after_its_own(tmp_path):
    await write_committed_log(tmp_path, term=1)
    assert await read_indexes(tmp_path) == (3, 3)
    async with RoundStore(tmp_path) as store:
        await append_entries(store, 1)
    assert await read_indexes(tmp_path) == (3, 4)


@pytest.mark.parametrize("fault", ["other log", "flipped bit"])
async def test_foreign_or_damaged_marker_confirms_nothing(tmp_path, fault):
    await write_committed_log(tmp_path / "own", term=1)
    await write_committed_log(tmp_path / "other", term=2)
    data = bytearray((tmp_path / ("other" if fault == "other log" else "own") / COMMIT_FILE_NAME).read_bytes())
    data[-1] ^= fault == "flipped bit"
    (tmp_path / "own" / COMMIT_FILE_NAME).write_bytes(data)

    assert await read_indexes(tmp_path / "own") == (2, 3)
