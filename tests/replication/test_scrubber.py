import shutil

import pytest

from padsum.protocol.log import TermStarted
from padsum.replication import scrubber, segments
from padsum.replication.segments import split_frames
from tests.replication.test_generations import force_recovery
from tests.replication.test_store import invert_bytes
from tests.support.waiting import wait_until_async


@pytest.fixture(autouse=True)
def frequent_passes(monkeypatch):
    monkeypatch.setattr(scrubber, "MIN_PASS_INTERVAL_S", 0.2)
    monkeypatch.setattr(scrubber, "AVERAGE_BYTES_PER_S", 1e9)
    monkeypatch.setattr(scrubber, "TICK_S", 0.05)


def flip_byte(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


async def test_corrupt_and_missing_files_are_repaired(cluster):
    await cluster.save_rounds(10)
    await cluster.wait_until_healthy()
    digests = [entry.body.aggregate_digest for entry in cluster.saved_entries]
    segment_paths = sorted((cluster.get_directory(1) / "log").iterdir())
    corrupt_paths = [cluster.get_blob_path(0, digests[0]), cluster.get_blob_path(1, digests[0]), segment_paths[0]]
    missing_paths = [cluster.get_blob_path(2, digests[5]), segment_paths[1], segment_paths[-1]]
    contents = {path: path.read_bytes() for path in corrupt_paths + missing_paths}
    for path in corrupt_paths:
        flip_byte(path)
    for path in missing_paths:
        path.unlink()

    assert await cluster.replicas[0].read_blob(digests[0]) == contents[corrupt_paths[0]]
    await wait_until_async(
        lambda: all(path.exists() and path.read_bytes().startswith(data) for path, data in contents.items()),
        "all files were repaired",
    )
    await cluster.assert_no_loss()


async def test_prune_keeps_checkpoint_and_later_aggregates(cluster):
    await cluster.wait_until_healthy()
    for has_checkpoint in (False, False, True, False, False, True, False):
        leader_id, follower_id, _ = await cluster.save_rounds(1, has_checkpoint=has_checkpoint)
    entries = cluster.saved_entries
    await cluster.stop(follower_id)
    cluster.wipe_disk(follower_id)

    assert await cluster.prune_aggregates(leader_id, entries[4].body.round_id) == entries[2].body.round_id

    pruned_paths = [
        cluster.get_blob_path(key, entry.body.aggregate_digest) for key in range(3) for entry in entries[:2]
    ]
    del entries[:2]
    cluster.start(follower_id)
    await cluster.assert_no_loss()
    await wait_until_async(
        lambda: not any(path.exists() for path in pruned_paths), "the pruned aggregates were deleted"
    )
    assert all(cluster.get_blob_path(key, entries[0].body.model_digest).exists() for key in range(3))


async def test_prune_frees_space_at_replica_that_cannot_catch_up(cluster, monkeypatch):
    await cluster.save_rounds(2)
    await cluster.wait_until_healthy()
    leader_id, full_id, _ = await cluster.save_rounds(1)
    old_path, get_usage = (
        cluster.get_blob_path(full_id, cluster.saved_entries[0].body.aggregate_digest),
        shutil.disk_usage,
    )

    def get_usage_until_pruned(path):
        is_full = path == cluster.get_directory(full_id) and old_path.exists()
        return get_usage(path)._replace(free=0) if is_full else get_usage(path)

    monkeypatch.setattr(shutil, "disk_usage", get_usage_until_pruned)
    await wait_until_async(
        lambda: cluster.replicas[leader_id].get_status().replicas[full_id].state == "disk full", "a report"
    )
    leader_id, *_ = await cluster.save_rounds(2, has_checkpoint=True)
    assert cluster.replicas[full_id].state.index < cluster.saved_entries[-1].index

    await cluster.prune_aggregates(leader_id, cluster.saved_entries[-1].body.round_id)

    del cluster.saved_entries[:-1]
    await cluster.assert_no_loss()


@pytest.mark.parametrize(("offset", "archive_suffix"), [(200, "log"), (-2000, "damaged")], ids=["header", "entry"])
async def test_replica_joins_although_the_log_that_a_recovery_gave_up_has_a_damaged_segment(
    cluster, offset, archive_suffix
):
    await cluster.save_rounds(1)
    await cluster.wait_until_healthy()
    restore_disks = [cluster.copy_disk(key) for key in (1, 2)]
    await cluster.save_rounds(12)
    await cluster.wait_until_healthy()
    await cluster.stop()
    lost_entry, cluster.saved_entries[1:] = cluster.saved_entries[-1], []
    invert_bytes(sorted((cluster.get_directory(0) / "log").iterdir())[2], offset, 16)
    for restore_disk in restore_disks:
        restore_disk()
    cluster.start(1, 2)
    await cluster.wait_for_reason("`padsum recover`")
    await force_recovery(cluster)
    await cluster.save_rounds(1)

    cluster.start(0)

    await cluster.assert_no_loss()
    [path] = cluster.get_directory(0).glob(f"replaced/*.{archive_suffix}")
    assert lost_entry.signature in path.read_bytes()
    assert cluster.get_blob_path(0, lost_entry.body.aggregate_digest).exists()


@pytest.mark.parametrize(("segment_index", "byte_count"), [(1, 16), (2, 1), (-1, 1)])
async def test_only_newest_log_survives_its_damage(cluster, segment_index, byte_count):
    """The old disks end inside the second segment, after the 16 wrong bytes."""
    await cluster.save_rounds(3)
    await cluster.wait_until_healthy()
    restore_disks = [cluster.copy_disk(key) for key in (1, 2)]
    await cluster.save_rounds(12)
    await cluster.wait_until_healthy()
    await cluster.stop()
    path = sorted((cluster.get_directory(0) / "log").iterdir())[segment_index]
    content = path.read_bytes()
    invert_bytes(path, len(split_frames(content)[0]) + 50, byte_count)
    for restore_disk in restore_disks:
        restore_disk()

    cluster.start()

    await cluster.assert_no_loss()
    await wait_until_async(lambda: path.read_bytes().startswith(content), "the segment was repaired")


async def test_last_segment_is_rewritten_from_memory_if_no_peer_has_it(cluster):
    await cluster.save_rounds(2)
    await cluster.wait_until_healthy()
    await cluster.stop(1, 2)
    path = max((cluster.get_directory(0) / "log").iterdir())
    content = path.read_bytes()

    invert_bytes(path, len(content) - 16, 16)

    await wait_until_async(lambda: path.read_bytes().startswith(content), "the segment was rewritten")


async def test_status_names_the_damaged_segment_although_the_forked_logs_are_longer(cluster):
    await cluster.save_rounds(1)
    await cluster.wait_until_healthy()
    restore_disks = [cluster.copy_disk(key) for key in range(3)]
    await cluster.save_rounds(10)
    await cluster.wait_until_healthy()
    await cluster.stop()
    invert_bytes(path := sorted((cluster.get_directory(0) / "log").iterdir())[1], path.stat().st_size - 16, 16)
    restore_newest_disk = cluster.copy_disk(0)
    for restore_disk in restore_disks:
        restore_disk()
    cluster.start()
    _, leadership = await cluster.find_leader()
    for _ in range(20):
        entry = await leadership.commit(TermStarted())
    await wait_until_async(lambda: all(item.state.index >= entry.index for item in cluster.replicas.values()))
    await cluster.stop()
    restore_newest_disk()

    cluster.start()

    await cluster.wait_for_reason(f"{path.name} of coordinator 0 is damaged")


@pytest.mark.parametrize("is_late", [False, True])
async def test_old_disks_supply_the_frame_at_which_the_newest_log_was_cut(cluster, monkeypatch, is_late):
    """All entries are in one segment. If the newest disk is late, the old ones have elected a leader."""
    monkeypatch.setattr(segments, "SEGMENT_ENTRY_COUNT", 512)
    await cluster.stop()
    for key in range(3):
        shutil.rmtree(cluster.configs[key].data_directory, ignore_errors=True)
    cluster.start()
    await cluster.save_rounds(2)
    await cluster.wait_until_healthy()
    restore_disks = [cluster.copy_disk(key) for key in range(3)]
    await cluster.save_rounds(3)
    await cluster.wait_until_healthy()
    await cluster.stop()
    [path] = (cluster.get_directory(0) / "log").iterdir()
    invert_bytes(path, 1500, 512)
    restore_newest_disk = cluster.copy_disk(0)
    for restore_disk in restore_disks:
        restore_disk()
    if is_late:
        cluster.start()
        await wait_until_async(lambda: all(item._etcd.voter_id for item in cluster.replicas.values()))
        await cluster.stop(0)
    restore_newest_disk()

    cluster.start(*([0] if is_late else []))

    index = cluster.saved_entries[-1].index
    await wait_until_async(lambda: all(item.state.index > index for item in cluster.replicas.values()))
    await cluster.assert_no_loss()
