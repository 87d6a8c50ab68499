"""What the page cache shows of a log need not be on the device."""

import errno
from pathlib import Path

from padsum.coordinator.round_log import RoundLogFormat, RoundStore
from padsum.replication import scrubber
from padsum.replication.disk import Disk
from padsum.replication.segments import split_frames
from padsum.replication.store import ReplicaStore
from tests.replication.test_store import append_entries


async def write_log(directory, entry_count):
    async with RoundStore(directory) as store:
        await append_entries(store, entry_count)
    return store.segments.get_path(1)


async def test_start_syncs_the_last_segment_and_reports_a_failure(tmp_path):
    path, synced_paths = await write_log(tmp_path, 3), []

    def fail_sync(path):
        synced_paths.append(path)
        raise OSError(errno.EIO, "Input/output error")

    async with ReplicaStore(tmp_path, RoundLogFormat(), disk=Disk(sync_file=fail_sync)) as store:
        assert (synced_paths, store.head_state.index) == ([path], 3)
        assert "Input/output error" in store.write_error


async def test_start_ignores_entries_that_a_failed_fsync_has_left_in_the_page_cache(tmp_path):
    synced_data = (await write_log(tmp_path, 3)).read_bytes()
    await write_log(tmp_path, 2)

    async with ReplicaStore(tmp_path, RoundLogFormat(), disk=Disk(iterate_uncached=lambda _: [synced_data])) as store:
        assert store.head_state.index == 3


async def test_scrubber_finds_damage_behind_the_page_cache(tmp_path):
    path, device_contents = await write_log(tmp_path, 3), {}
    disk = Disk(iterate_uncached=lambda path: [device_contents.get(path) or Path.read_bytes(path)])
    async with ReplicaStore(tmp_path, RoundLogFormat(), disk=disk) as store:
        device_contents[path] = path.read_bytes()[:-1] + b"?"

        assert [size async for size in scrubber.verify_segment(store, 1)] == []

        assert store.damaged_segments == {1}


async def test_entries_after_a_damaged_one_are_kept_aside_before_they_are_overwritten(tmp_path):
    data = (path := await write_log(tmp_path, 5)).read_bytes()
    *_, damaged_payload, last_payload = map(bytes, split_frames(data))
    path.write_bytes(data.replace(damaged_payload, bytes(len(damaged_payload))))

    async with RoundStore(tmp_path) as store:
        await append_entries(store, 1, term=2)
        assert store.head_state.index == 4

    [kept_path] = tmp_path.glob("replaced/*")
    assert kept_path.read_bytes().endswith(last_payload)


async def test_shorter_replaced_suffix_does_not_overwrite_the_archive_of_a_longer_one(tmp_path):
    async with RoundStore(tmp_path) as store:
        await append_entries(store, 5)
        records = await store.read_records(2, 4)
        await store.truncate_log(1)
        await store.append_records(records[:2], {})
        await store.truncate_log(1)

    assert sorted(len(split_frames(path.read_bytes())) - 1 for path in tmp_path.glob("replaced/*")) == [2, 4]
