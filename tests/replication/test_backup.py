import json
import shutil

import pytest
from msgspec.structs import replace

from padsum.config.nodes import load_operator_config
from padsum.operations.backup import apply_retention, create_backup
from padsum.operations.backup_files import BackupError, BackupLog
from padsum.operations.client import OperatorClient
from padsum.operations.maintenance import prune_aggregates, restart_coordinators
from padsum.operations.restore import restore_backup
from padsum.replication.errors import FormatVersionError, ReplicationError
from tests.support.interruptions import iterate_interruptions, read_tree
from tests.support.replicas import close_round


async def test_backup_is_extended_repaired_and_restores_all_disks(cluster, tmp_path):
    operator, backup_directory = load_operator_config(cluster.directory), tmp_path / "backup"
    await cluster.save_rounds(4)
    assert (await create_backup(operator, backup_directory)).saved_round_count >= 4
    name = cluster.saved_entries[0].body.aggregate_digest.hex()
    blob_path = backup_directory / "blobs" / name[:2] / name
    blob_path.write_bytes(b"corrupt")
    await cluster.save_rounds(4)
    leader_id, leadership = await cluster.find_leader()
    await close_round(cluster.replicas[leader_id], leadership)

    manifest = await create_backup(operator, backup_directory)

    assert manifest.round_id == cluster.saved_entries[-1].body.round_id
    await cluster.stop()
    with pytest.raises(BackupError, match="may be newer than the backup"):
        await restore_backup(cluster.configs[0], backup_directory)
    for key, config in enumerate(cluster.configs):
        cluster.wipe_disk(key)
        await restore_backup(config, backup_directory)
    cluster.start()
    await cluster.assert_no_loss()


async def test_unusable_backups_are_refused(cluster, tmp_path):
    operator, backup_directory, config = (
        load_operator_config(cluster.directory),
        tmp_path / "backup",
        cluster.configs[0],
    )
    await cluster.save_rounds(4)
    with pytest.raises(BackupError, match="is not a backup"):
        await create_backup(operator, cluster.directory)
    await create_backup(operator, backup_directory)

    await cluster.stop()
    for key in range(3):
        cluster.wipe_disk(key)
    cluster.start()
    await cluster.save_rounds(5)
    with pytest.raises(BackupError, match="holds entries that the coordinators lack"):
        await create_backup(operator, backup_directory)

    await cluster.stop(0)
    cluster.wipe_disk(0)
    async with OperatorClient(operator) as client:
        with pytest.raises(ReplicationError, match="coordinator-0: unreachable"):
            await restart_coordinators(client, print, timeout_s=0)
    with pytest.raises(BackupError, match="another federation"):
        await restore_backup(replace(config, authority_public_key=bytes(32)), backup_directory)
    next(backup_directory.glob("blobs/*/*")).unlink()
    with pytest.raises(BackupError, match="1 files of the backup are missing or corrupt"):
        await restore_backup(config, backup_directory)
    max(backup_directory.glob("log/*")).unlink()
    with pytest.raises(BackupError, match="is incomplete"):
        await restore_backup(config, backup_directory)
    (backup_directory / "backup.json").write_text(json.dumps({"format_version": 2}))
    with pytest.raises(FormatVersionError, match="format_version=2"):
        await restore_backup(config, backup_directory)
    assert not cluster.get_directory(0).exists()


async def test_backup_repairs_corrupt_and_missing_log_segments(cluster, tmp_path):
    operator, backup_directory = load_operator_config(cluster.directory), tmp_path / "backup"
    await cluster.save_rounds(14)
    await create_backup(operator, backup_directory)
    contents = {path: path.read_bytes() for path in sorted(backup_directory.glob("log/*"))[:3]}
    first_path, second_path, third_path = contents
    first_path.write_bytes(contents[first_path][:-1])
    second_path.unlink()
    third_path.write_bytes(b"corrupt")
    # Only a pass after the repair of the first segment can find this blob missing.
    name = cluster.saved_entries[0].body.aggregate_digest.hex()
    (blob_path := backup_directory / "blobs" / name[:2] / name).unlink()

    await create_backup(operator, backup_directory)

    assert {path: path.read_bytes() for path in contents} == contents
    assert blob_path.exists()


async def test_directory_that_is_no_backup_keeps_its_temporary_files(cluster, tmp_path):
    await cluster.save_rounds(1)
    paths = [tmp_path / "notes.txt", tmp_path / ".notes.tmp"]
    for path in paths:
        path.write_text("a user's file")

    with pytest.raises(BackupError, match="is not a backup"):
        await create_backup(load_operator_config(cluster.directory), tmp_path)

    assert all(path.exists() for path in paths)


async def prune_rounds(operator, before_round_id):
    async with OperatorClient(operator) as client:
        assert await prune_aggregates(client, before_round_id) == before_round_id


async def test_interrupted_backup_stays_restorable_and_can_be_extended(cluster, tmp_path):
    operator, backup_directory = load_operator_config(cluster.directory), tmp_path / "backup"
    config = replace(cluster.configs[0], data_directory=tmp_path / "restored")
    await cluster.save_rounds(2)
    await create_backup(operator, backup_directory)
    await cluster.save_rounds(1)
    await cluster.save_rounds(1, has_checkpoint=True)
    await prune_rounds(operator, cluster.saved_entries[-1].body.round_id)
    await cluster.save_rounds(2)
    await cluster.wait_until_healthy()

    async for _ in iterate_interruptions(backup_directory, lambda: create_backup(operator, backup_directory)):
        assert (await restore_backup(config, backup_directory)).saved_round_count in (2, 6)
        shutil.rmtree(config.data_directory)
        manifest = await create_backup(operator, backup_directory)
        assert (manifest.saved_round_count, manifest.missing_round_count) in ((6, 0), (6, 1))


async def test_interrupted_first_backup_can_be_repeated(cluster, tmp_path):
    operator, backup_directory = load_operator_config(cluster.directory), tmp_path / "disk" / "backup"
    backup_directory.parent.mkdir()
    await cluster.save_rounds(1)
    async for _ in iterate_interruptions(backup_directory.parent, lambda: create_backup(operator, backup_directory)):
        assert (await create_backup(operator, backup_directory)).saved_round_count == 1


async def test_restore_keeps_newer_aggregates_also_if_interrupted(cluster, tmp_path):
    operator, backup_directory, config = (
        load_operator_config(cluster.directory),
        tmp_path / "backup",
        cluster.configs[0],
    )
    await cluster.save_rounds(3)
    await create_backup(operator, backup_directory)
    await cluster.save_rounds(2)
    await cluster.wait_until_healthy()
    await cluster.stop()
    blob_paths = [cluster.get_blob_path(0, entry.body.aggregate_digest) for entry in cluster.saved_entries]
    blobs, log_directory = [path.read_bytes() for path in blob_paths], cluster.get_directory(0) / "log"
    shutil.rmtree(log_directory)
    shutil.rmtree(config.data_directory / "etcd", ignore_errors=True)

    async for _ in iterate_interruptions(config.data_directory, lambda: restore_backup(config, backup_directory)):
        assert [path.read_bytes() for path in blob_paths] == blobs
        if not log_directory.exists():
            await restore_backup(config, backup_directory)
        assert read_tree(log_directory) == read_tree(backup_directory / "log")
        assert [path.read_bytes() for path in blob_paths] == blobs


async def test_retention_prunes_only_old_rounds_that_the_backup_holds(cluster, tmp_path):
    operator, backup_directory = load_operator_config(cluster.directory), tmp_path / "backup"
    await cluster.save_rounds(3, has_checkpoint=True)
    manifest = await create_backup(operator, backup_directory)
    await cluster.save_rounds(3, has_checkpoint=True)

    assert await apply_retention(operator, backup_directory, 1) <= cluster.saved_entries[0].body.round_id
    assert await apply_retention(operator, backup_directory, 0) == manifest.round_id

    assert (await create_backup(operator, backup_directory)).missing_round_count == 0
    digest = cluster.saved_entries[0].body.aggregate_digest
    next(backup_directory.rglob(digest.hex())).write_bytes(b"corrupt")
    assert (await create_backup(operator, backup_directory)).missing_round_count == 1
    with pytest.raises(BackupError, match="corrupt"):
        await BackupLog(backup_directory).read_blob(digest)
