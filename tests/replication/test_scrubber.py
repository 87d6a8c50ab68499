import shutil

import pytest

from padsum.replication import scrubber
from tests.replication.test_generations import force_recovery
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


async def test_replica_joins_although_the_log_that_a_recovery_gave_up_has_a_damaged_segment(cluster):
    await cluster.save_rounds(1)
    await cluster.wait_until_healthy()
    restore_disks = [cluster.copy_disk(key) for key in (1, 2)]
    await cluster.save_rounds(12)
    await cluster.wait_until_healthy()
    await cluster.stop()
    lost_entry, cluster.saved_entries[1:] = cluster.saved_entries[-1], []
    flip_byte(sorted((cluster.get_directory(0) / "log").iterdir())[2])
    for restore_disk in restore_disks:
        restore_disk()
    cluster.start(1, 2)
    await cluster.wait_for_reason("`padsum recover`")
    await force_recovery(cluster)
    await cluster.save_rounds(1)

    cluster.start(0)

    await cluster.assert_no_loss()
    [path] = cluster.get_directory(0).glob("replaced/*.damaged")
    assert lost_entry.signature in path.read_bytes()
    assert cluster.get_blob_path(0, lost_entry.body.aggregate_digest).exists()
