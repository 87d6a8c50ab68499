import asyncio
import errno
import itertools
import json
import os
import shutil
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.config.federation import Federation
from padsum.config.nodes import load_operator_config
from padsum.coordinator import retention
from padsum.coordinator.archive import Archive
from padsum.coordinator.maintenance_requests import GetLogPosition
from padsum.coordinator.models import ModelStore
from padsum.coordinator.operator import OperatorService
from padsum.coordinator.requests import GetRounds, QueryRemainingLog
from padsum.coordinator.retention import complete_prunes
from padsum.coordinator.round_log import RoundStore
from padsum.learning.job import JobSpec
from padsum.learning.model import create_model
from padsum.operations.backup import (
    apply_retention,
    create_backup,
    find_first_kept_index,
    get_default_retention,
    require_complete_backup,
)
from padsum.operations.backup_files import BackupError, BackupLog, write_manifest
from padsum.operations.client import OperatorClient
from padsum.operations.maintenance import prune_aggregates, restart_coordinators
from padsum.operations.ports import PortAllocator
from padsum.operations.provision import provision_federation
from padsum.operations.restore import STAGING_DIRECTORY_NAME, restore_backup
from padsum.protocol.log import (
    JobArchived,
    JobChanged,
    JobSchedule,
    JobScheduled,
    RoundAbandoned,
    RoundSaved,
    TermStarted,
)
from padsum.protocol.signing import compute_digest
from padsum.replication.errors import DiskReadError, DiskWriteError, FormatVersionError, ReplicationError
from padsum.replication.messages import FetchRecords
from padsum.replication.records import Ballot, LogRecord
from padsum.replication.transfer import copy_log
from padsum.storage import FileReadError
from tests.replication.test_generations import force_recovery
from tests.replication.test_store import append_entries, invert_bytes
from tests.support.aggregates import build_aggregate
from tests.support.interruptions import iterate_interruptions, read_tree
from tests.support.latest_job import get_job_state
from tests.support.planting import plant_wrappers
from tests.support.read_errors import fail_reads
from tests.support.replicas import HOSPITAL_IDS, close_round, commit_and_store, verify_log
from tests.support.waiting import wait_until_async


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
        assert (config.data_directory / "jobs.json").read_bytes() == (backup_directory / "jobs.json").read_bytes()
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
    (backup_directory / "backup.json").write_text(json.dumps({"format_version": 3}))
    with pytest.raises(FormatVersionError, match="format_version=3"):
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


async def test_backup_with_a_wrong_byte_in_each_segment_is_restored_and_repaired(cluster, tmp_path):
    operator, backup_directory = load_operator_config(cluster.directory), tmp_path / "backup"
    await cluster.save_rounds(6)
    await create_backup(operator, backup_directory)
    contents = read_tree(backup_directory / "log")
    for path in backup_directory.glob("log/*"):
        invert_bytes(path, path.stat().st_size - 100, 1)
    await cluster.stop(0)
    cluster.wipe_disk(0)

    await restore_backup(cluster.configs[0], backup_directory)
    await create_backup(operator, backup_directory)

    assert read_tree(cluster.get_directory(0) / "log") == contents
    assert all(read_tree(backup_directory / "log")[name].startswith(data) for name, data in contents.items())


@pytest.mark.parametrize("is_needed", [False, True])
async def test_backup_with_a_damaged_aggregate_can_be_restored(cluster, tmp_path, is_needed):
    config, backup_directory = cluster.configs[0], tmp_path / "backup"
    for has_checkpoint in (False, True, False):
        await cluster.save_rounds(1, has_checkpoint=has_checkpoint)
    await create_backup(load_operator_config(cluster.directory), backup_directory)
    name = cluster.saved_entries.pop(2 * is_needed).body.aggregate_digest.hex()
    invert_bytes(backup_directory / "blobs" / name[:2] / name, 100, 1)
    await cluster.stop()
    cluster.wipe_disk(0)
    if is_needed:
        with pytest.raises(BackupError, match="--allow-incomplete-model"):
            await restore_backup(config, backup_directory)

    with pytest.warns(UserWarning, match=f"1 files of the backup are missing or corrupt, such as .*{name}"):
        await restore_backup(config, backup_directory, allows_incomplete_model=is_needed)

    assert read_tree(cluster.get_directory(0) / "log") == read_tree(backup_directory / "log")
    assert all(cluster.get_blob_path(0, entry.body.aggregate_digest).exists() for entry in cluster.saved_entries)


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
    [digest] = [
        item.body.model_digest
        for item in await BackupLog(backup_directory).read_entries(1, 99)
        if isinstance(item.body, JobChanged)
    ]
    assert BackupLog(backup_directory).state.missing_model_count == 0
    next(backup_directory.rglob(digest.hex())).write_bytes(b"corrupt")
    assert (await create_backup(operator, backup_directory)).missing_model_count == 1


async def test_retention_waits_for_a_coordinator_that_may_hold_a_lost_blob(cluster, tmp_path):
    operator, backup_directory = load_operator_config(cluster.directory), tmp_path / "backup"
    await cluster.wait_until_healthy()
    _, absent_id, _ = await cluster.save_rounds(3, has_checkpoint=True)
    await cluster.wait_until_healthy()
    await cluster.stop(absent_id)
    digest = cluster.saved_entries[0].body.aggregate_digest
    for key in (present_ids := list(cluster.replicas)):
        cluster.get_blob_path(key, digest).unlink()
    await cluster.stop()
    cluster.wipe_disk(present_ids[1])
    cluster.start(*present_ids)
    await cluster.wait_for_reason("`padsum recover`")
    await force_recovery(cluster)
    await cluster.save_rounds(2, has_checkpoint=True)

    assert (await create_backup(operator, backup_directory)).lost_file_count == 1
    with pytest.raises(BackupError, match=f"nothing was pruned.*coordinator {absent_id} may still have"):
        await apply_retention(operator, backup_directory, 0)

    cluster.start(absent_id)
    await cluster.wait_until_healthy()
    manifest = await create_backup(operator, backup_directory)
    assert manifest.lost_file_count == 0 and await apply_retention(operator, backup_directory, 0) == manifest.round_id


async def test_backup_reports_an_archived_model_that_is_lost_everywhere(cluster, tmp_path):
    operator, backup_directory = load_operator_config(cluster.directory), tmp_path / "backup"
    await cluster.save_rounds(1)
    _, leadership = await cluster.find_leader()
    await leadership.commit(JobArchived(1, digest := compute_digest(b"model")), [b"model"])
    await cluster.save_rounds(2, has_checkpoint=True)
    await cluster.wait_until_healthy()
    await cluster.stop()
    for key in range(3):
        cluster.get_blob_path(key, digest).write_bytes(b"corrupt")
    cluster.start()
    await cluster.wait_until_healthy()

    manifest = await create_backup(operator, backup_directory)

    assert (manifest.saved_round_count, manifest.lost_file_count, manifest.missing_model_count) == (3, 1, 1)
    await verify_log(cluster.replicas[(await cluster.find_leader())[0]])
    assert await apply_retention(operator, backup_directory, 0) == manifest.round_id
    await restore_backup(replace(cluster.configs[0], data_directory=tmp_path / "restored"), backup_directory)
    cluster.get_blob_path(0, digest).write_bytes(b"model")
    assert (await create_backup(operator, backup_directory)).lost_file_count == 0


async def test_lost_aggregate_of_the_latest_job_keeps_no_other_round_out_of_the_backup(cluster, tmp_path):
    operator, backup_directory = load_operator_config(cluster.directory), tmp_path / "backup"
    await cluster.save_rounds(3)
    await cluster.wait_until_healthy()
    await cluster.stop()
    for key in range(3):
        cluster.get_blob_path(key, cluster.saved_entries[1].body.aggregate_digest).unlink()
    cluster.start()
    leader_id, leadership = await cluster.find_leader()

    with pytest.raises(BackupError, match=r"no coordinator could supply them.*holds all other files"):
        await create_backup(operator, backup_directory)
    manifest = BackupLog(backup_directory).state
    assert (manifest.saved_round_count, manifest.missing_round_count) == (3, 1)
    with pytest.raises(BackupError, match="--allow-incomplete-model"):
        await restore_backup(replace(cluster.configs[0], data_directory=tmp_path / "restored"), backup_directory)

    await leadership.commit(JobScheduled(cluster.replicas[leader_id].state.latest_job_id, "stopped", JobSchedule()))
    assert (await create_backup(operator, backup_directory)).lost_file_count == 1
    await restore_backup(replace(cluster.configs[0], data_directory=tmp_path / "restored"), backup_directory)


async def test_log_that_was_moved_away_for_a_restore_keeps_its_last_commit(cluster, tmp_path):
    await cluster.save_rounds(1)
    await create_backup(load_operator_config(cluster.directory), tmp_path / "backup")
    leader_id, *_ = await cluster.save_rounds(1)
    await wait_until_async(lambda: cluster.replicas[leader_id]._store.is_commit_saved, "the commit was saved")
    await cluster.stop()
    directory = cluster.get_directory(leader_id)
    (directory / "log").rename(tmp_path / "log")
    await restore_backup(cluster.configs[leader_id], tmp_path / "backup")
    async with RoundStore(directory) as store:
        assert store.state == store.head_state
        await store.save_commit()
    shutil.rmtree(directory / "log")
    (tmp_path / "log").rename(directory / "log")

    async with RoundStore(directory) as store:
        assert get_job_state(store.state).version_entry == cluster.saved_entries[-1]


@pytest.mark.parametrize("has_last_entry", [False, True], ids=["other log", "dead disk"])
async def test_backup_copies_from_another_coordinator_if_the_followers_cannot_serve_it(
    cluster, tmp_path, monkeypatch, has_last_entry
):
    async def refuse_followers(serve_fetch, store, request):
        is_cached = has_last_entry and isinstance(request, FetchRecords) and request.first_index > 1
        if store is not cluster.replicas[leader_id]._store and not is_cached:
            raise ReplicationError("the source lacks the requested entry")
        return await serve_fetch(store, request)

    await cluster.wait_until_healthy()
    leader_id, *_ = await cluster.save_rounds(1)
    await cluster.wait_until_healthy()
    plant_wrappers(monkeypatch, {"coordinator.replica.serve_stored_fetch": refuse_followers})

    assert (await create_backup(load_operator_config(cluster.directory), tmp_path / "backup")).saved_round_count == 1


async def test_queries_without_a_leader_show_exactly_the_confirmed_rounds(cluster):
    await cluster.save_rounds(2)
    await cluster.wait_until_healthy()
    await wait_until_async(lambda: cluster.replicas[0]._store.is_commit_saved, "the commit was saved")
    await cluster.stop()
    last_entry = cluster.saved_entries[-1]

    for is_confirmed in (True, False):
        if not is_confirmed:
            # This leaves the round as a leader does whose followers have crashed during the commit.
            (cluster.get_directory(0) / "commit").unlink()
            async with RoundStore(cluster.get_directory(0)) as store:
                await store.truncate_log(last_entry.index - 1)
                await store.append_records([LogRecord(last_entry, Ballot(1, 99), last_entry.index - 1)], {})
        cluster.start(0)
        replica = cluster.replicas[0]
        service = OperatorService(cluster.configs[0], replica, ModelStore(replica), lambda: None)
        rounds = await service.handle_request(QueryRemainingLog(GetRounds(9)))
        position = await service.handle_request(QueryRemainingLog(GetLogPosition()))
        assert (rounds[0].entry_index == last_entry.index) == (position.index >= last_entry.index) == is_confirmed
        # A backup that holds the round is not refused.
        position = await service.handle_request(QueryRemainingLog(GetLogPosition(last_entry.index)))
        assert position.entry_hash == last_entry.entry_hash
        await cluster.stop()


async def test_backup_is_not_confirmed_before_the_entries_of_a_failed_run_are_synced(cluster, tmp_path, monkeypatch):
    def fail_sync(descriptor, sync=os.fsync):
        if os.readlink(f"/proc/self/fd/{descriptor}") == str(last_segment_path):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        sync(descriptor)

    operator, backup_directory = load_operator_config(cluster.directory), tmp_path / "backup"
    _, leadership = await cluster.find_leader()
    await cluster.wait_until_healthy()
    while (manifest := await create_backup(operator, backup_directory)).index % 8 not in (1, 2, 3):
        await leadership.commit(TermStarted())
    await leadership.commit(TermStarted())
    last_segment_path = max(backup_directory.glob("log/*"))

    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", fail_sync)
        for _ in range(2):
            with pytest.raises(DiskWriteError, match="Input/output error"):
                await create_backup(operator, backup_directory)

    assert BackupLog(backup_directory).state == manifest
    assert (await create_backup(operator, backup_directory)).index > manifest.index


async def test_backup_during_a_prune_succeeds(cluster, tmp_path, monkeypatch):
    async def copy_after_prune(*arguments):
        await prune_rounds(operator, cluster.saved_entries[-1].body.round_id)
        paths = [cluster.get_blob_path(key, cluster.saved_entries[0].body.aggregate_digest) for key in range(3)]
        await wait_until_async(lambda: not any(path.exists() for path in paths), "the blobs were deleted")
        await copy_log(*arguments)

    operator = load_operator_config(cluster.directory)
    await cluster.save_rounds(2, has_checkpoint=True)
    monkeypatch.setattr("padsum.operations.backup.copy_log", copy_after_prune)

    manifest = await create_backup(operator, tmp_path / "backup")

    assert manifest.saved_round_count - manifest.missing_round_count == 1
    await restore_backup(replace(cluster.configs[0], data_directory=tmp_path / "restored"), tmp_path / "backup")


async def test_restore_never_deletes_its_backup_and_checks_the_manifest(cluster, tmp_path):
    config = replace(cluster.configs[0], data_directory=tmp_path / "data")
    await cluster.save_rounds(1)
    await create_backup(load_operator_config(cluster.directory), directory := tmp_path / "data" / "restore")
    files = read_tree(directory)

    manifest = await restore_backup(config, directory)

    async with RoundStore(tmp_path / "data" / "replica") as store:
        assert store.state.index == manifest.index
    with pytest.raises(BackupError, match="which a restore overwrites"):
        await restore_backup(config, directory := directory.rename(tmp_path / "data" / STAGING_DIRECTORY_NAME))
    assert read_tree(directory) == files
    path = directory / "backup.json"
    path.write_text(path.read_text().replace('"missing_round_count": 0', '"missing_round_count": 1'))
    with pytest.raises(BackupError, match=r"backup\.json is damaged"):
        BackupLog(directory)


@pytest.mark.parametrize("is_follower", [False, True])
async def test_leader_commits_a_prune_for_which_a_disk_was_freed(cluster, is_follower):
    await cluster.wait_until_healthy()
    leader_id, follower_id, _ = await cluster.save_rounds(2, has_checkpoint=True)
    await cluster.wait_until_healthy()
    replica, checkpoint = cluster.replicas[leader_id], cluster.saved_entries[-1]
    cluster.replicas[follower_id if is_follower else leader_id]._store.release_blobs("", checkpoint.index)
    await wait_until_async(
        lambda: replica.get_uncommitted_prunes() == {"": checkpoint.index}, "the leader knew of the release"
    )

    task = asyncio.create_task(complete_prunes(replica, Archive(replica, cluster.configs[leader_id].data_directory)))
    await wait_until_async(lambda: replica.state.pruned_round_id == checkpoint.body.round_id, "the prune was committed")
    task.cancel()


def test_retention_setting_applies_only_to_operators_who_can_prune(tmp_path):
    with PortAllocator() as port_allocator:
        federation = Federation(hospital_count=11, retention_days=30, read_only_operators=("auditor",))
        provision_federation(federation, tmp_path / "federation", port_allocator)
    configs = [load_operator_config(tmp_path / "federation" / f"operator-{name}") for name in ("admin", "auditor")]
    assert list(map(get_default_retention, configs)) == [30, None]


async def test_backup_gives_up_replaced_last_entries_without_work(cluster, tmp_path):
    operator, directory = load_operator_config(cluster.directory), tmp_path / "backup"
    await cluster.save_rounds(2)
    manifest = await create_backup(operator, directory)
    async with RoundStore(directory) as store:
        await append_entries(store, 2, term=77)
        write_manifest(directory, replace(manifest, index=manifest.index + 2, entry_hash=store.head_state.head_hash))
    await cluster.save_rounds(2)

    assert (await create_backup(operator, directory)).saved_round_count == 4
    await BackupLog(directory).check_last_entry()


async def test_restore_promises_no_earlier_model_if_none_remains(cluster, tmp_path):
    operator, backup_directory = load_operator_config(cluster.directory), tmp_path / "backup"
    await cluster.save_rounds(2, has_checkpoint=True)
    body = cluster.saved_entries[-1].body
    await prune_rounds(operator, body.round_id)
    await create_backup(operator, backup_directory)
    next(backup_directory.glob(f"blobs/*/{body.model_digest.hex()}")).unlink()

    with pytest.raises(BackupError, match="no model of job 1 remains"):
        await restore_backup(replace(cluster.configs[0], data_directory=tmp_path / "restored"), backup_directory)


async def save_model_rounds(cluster, round_count):
    """Start a job, and save rounds whose checkpoints are real models. Return their RoundSaved bodies."""
    leader_id, leadership = await cluster.find_leader()
    model, bodies = create_model(JobSpec(parameter_count=1000)), []
    await leadership.commit(JobChanged("running", model.digest, True), [model.serialize()])
    for _ in range(round_count):
        round_id = (await close_round(cluster.replicas[leader_id], leadership)).body.round_id
        aggregate = build_aggregate(total := np.zeros(model.task.length, np.int32), round_id, HOSPITAL_IDS)
        body = RoundSaved(round_id, HOSPITAL_IDS, 1, compute_digest(aggregate), b"", True)
        model = model.apply_aggregate(total, body.summary)
        bodies.append(replace(body, model_digest=model.digest))
        await commit_and_store(leadership, bodies[-1], [aggregate, model.serialize()])
    return bodies


async def test_restore_names_the_last_intact_model_from_before_a_prune(cluster, tmp_path):
    operator, backup_directory = load_operator_config(cluster.directory), tmp_path / "backup"
    *_, earlier, last = await save_model_rounds(cluster, 4)
    await create_backup(operator, backup_directory)
    await prune_rounds(operator, last.round_id)
    await create_backup(operator, backup_directory)
    for digest in (last.model_digest, last.aggregate_digest):
        next(backup_directory.glob(f"blobs/*/{digest.hex()}")).unlink()

    with pytest.raises(BackupError, match=f"`padsum export {backup_directory} --round {earlier.round_id}`"):
        await restore_backup(replace(cluster.configs[0], data_directory=tmp_path / "restored"), backup_directory)

    stored = await Archive(BackupLog(backup_directory), backup_directory).get_model(earlier.round_id)
    assert compute_digest(stored.model) == earlier.model_digest


async def test_last_model_that_a_prune_could_not_archive_is_backed_up_restored_and_archived(cluster, tmp_path):
    operator, backup_directory = load_operator_config(cluster.directory), tmp_path / "backup"
    await cluster.wait_until_healthy()
    [final], [kept] = await save_model_rounds(cluster, 1), await save_model_rounds(cluster, 1)
    await cluster.wait_until_healthy()
    await cluster.stop(holder_id := ((await cluster.find_leader())[0] + 1) % 3)
    for key, digest in itertools.product(cluster.replicas, (final.model_digest, final.aggregate_digest)):
        cluster.get_blob_path(key, digest).unlink()
    await prune_rounds(operator, kept.round_id)
    with pytest.raises(BackupError, match=f"coordinator {holder_id} may still have"):
        require_complete_backup(await create_backup(operator, backup_directory))
    cluster.start(holder_id)
    await cluster.wait_until_healthy()

    assert (await create_backup(operator, backup_directory)).lost_file_count == 0

    model = (await Archive(BackupLog(backup_directory), backup_directory).get_model(job_number=1)).model
    assert compute_digest(model) == final.model_digest
    await restore_backup(replace(cluster.configs[0], data_directory=tmp_path / "restored"), backup_directory)
    assert next(tmp_path.glob(f"restored/replica/blobs/*/{final.model_digest.hex()}")).read_bytes() == model
    leader = cluster.replicas[(await cluster.find_leader())[0]]
    task = asyncio.create_task(complete_prunes(leader, Archive(leader, tmp_path)))
    await wait_until_async(lambda: all(cluster.get_blob_path(key, final.model_digest).exists() for key in range(3)))
    task.cancel()


@pytest.mark.parametrize("pattern", ["backup/log/*", "backup/log/*01.log", "backup/blobs/*/*"])
async def test_read_error_in_a_backup_fails_the_command_and_changes_nothing(cluster, tmp_path, pattern):
    operator, backup_directory = load_operator_config(cluster.directory), tmp_path / "backup"
    await cluster.save_rounds(8)
    await create_backup(operator, backup_directory)
    expected_files, config = read_tree(backup_directory), replace(cluster.configs[0], data_directory=tmp_path / "data")

    with fail_reads(pattern):
        for command in (create_backup(operator, backup_directory), restore_backup(config, backup_directory)):
            with pytest.raises(
                (DiskReadError, FileReadError), match=f"cannot read {backup_directory}.*Input/output error"
            ):
                await command

    assert read_tree(backup_directory) == expected_files


async def test_backup_names_the_coordinators_while_their_reads_fail(cluster, tmp_path):
    operator = load_operator_config(cluster.directory)
    await cluster.save_rounds(2)
    with fail_reads("replica/blobs/*/*"), pytest.raises(BackupError, match="no coordinator could supply them"):
        await create_backup(operator, tmp_path / "backup")
    assert BackupLog(tmp_path / "backup").state.index == 0
    assert (await create_backup(operator, tmp_path / "backup")).saved_round_count == 2


@pytest.mark.parametrize(
    ("ages_h", "expected_round_id"),
    [
        ([9, 8, 5, 4], 3),
        ([9, 8, 7], 3),
        ([], 0),
        ([2, 14, 14, 13, 13, 13, 1], 1),
        ([9, 7, 17, 16, 3], 3),
        ([9, 20, 7, 3], 4),
        ([9, -9000, 8, 7, 3], 5),
        ([9, -9000, -9001], 2),
        ([9, -3, 8], 2),
    ],
)
async def test_retention_of_six_hours_keeps_each_round_that_may_be_recent(ages_h, expected_round_id):
    async def iterate_rounds():
        for round_id, age_h in enumerate(ages_h, 1):
            yield SimpleNamespace(
                index=round_id, wall_time=-3600 * age_h, body=RoundSaved(round_id, (1,), 1, b"", b"", True)
            )

    assert await find_first_kept_index(iterate_rounds(), 0, 6 * 3600) == expected_round_id


@pytest.mark.parametrize("segment_index", [1, -1])
@pytest.mark.parametrize("is_missing", [False, True])
async def test_restore_gives_up_only_the_accepted_entries_from_a_damaged_one_on(
    cluster, tmp_path, segment_index, is_missing
):
    config, backup_directory = cluster.configs[0], tmp_path / "backup"
    await cluster.save_rounds(10)
    await create_backup(load_operator_config(cluster.directory), backup_directory)
    await cluster.stop()
    backup, path = BackupLog(backup_directory), sorted(backup_directory.glob("log/*"))[segment_index]
    lost_index = int(path.stem)
    if is_missing:
        path.unlink()
    else:
        lost_index = min(lost_index + backup.segments.entry_count - 1, backup.state.index)
        invert_bytes(path, path.stat().st_size - 100, 2)
    files = read_tree(backup_directory)
    cluster.saved_entries[:] = [entry for entry in cluster.saved_entries if entry.index < lost_index]
    kept_count = backup.segments.read_state(lost_index - 1).state.saved_round_count
    saved_count = backup.state.saved_round_count
    loss = f"{path.name}.* at least {saved_count - kept_count} of {saved_count} saved"
    for key in range(3):
        cluster.wipe_disk(key)

    for index in (None, lost_index + 1):
        with pytest.raises(BackupError, match=f"{loss}.*--accept-loss-from {lost_index}$"):
            await restore_backup(config, backup_directory, allows_incomplete_model=True, accepted_loss_index=index)
    assert not cluster.get_directory(0).exists()
    for config in cluster.configs:
        with pytest.warns(UserWarning, match=loss):
            manifest = await restore_backup(config, backup_directory, accepted_loss_index=lost_index)

    assert (manifest.index, manifest.saved_round_count) == (lost_index - 1, kept_count)
    assert read_tree(backup_directory) == files
    cluster.start()
    leader_id, leadership = await cluster.find_leader()
    for closed_entry in cluster.replicas[leader_id].state.closed_entries:
        await leadership.commit(RoundAbandoned(closed_entry.body.round_id, "a backup holds no masked sum"))
    await cluster.assert_no_loss()


async def test_restore_refuses_a_log_without_a_readable_first_entry(cluster, tmp_path):
    await cluster.save_rounds(5)
    await create_backup(load_operator_config(cluster.directory), tmp_path / "backup")
    min(tmp_path.glob("backup/log/*")).unlink()
    config = replace(cluster.configs[0], data_directory=tmp_path / "restored")

    with pytest.raises(BackupError, match="no entry can be restored"):
        await restore_backup(config, tmp_path / "backup", accepted_loss_index=1)


async def test_prune_may_take_longer_than_the_request_timeout(cluster, monkeypatch):
    async def prune_slowly(*arguments):
        await asyncio.sleep(3)
        return await retention.prune_aggregates(*arguments)

    monkeypatch.setattr("padsum.transport.rpc.KEEPALIVE_INTERVAL_S", 0.1)
    monkeypatch.setattr("padsum.operations.client.REQUEST_TIMEOUT_S", 2.0)
    monkeypatch.setattr("tests.support.replicas.prune_aggregates", prune_slowly)
    await cluster.save_rounds(2, has_checkpoint=True)
    round_id = cluster.saved_entries[-1].body.round_id
    async with OperatorClient(load_operator_config(cluster.directory)) as client:
        assert await prune_aggregates(client, round_id) == round_id
