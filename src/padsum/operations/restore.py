"""Copies a backup to a stopped coordinator. No file that the coordinator holds is deleted."""

import asyncio
import contextlib
import shutil
import warnings
from pathlib import Path

from padsum.config.nodes import CoordinatorConfig, check_bundle_owner
from padsum.coordinator.archive import Archive
from padsum.coordinator.job_index import FILE_NAME as INDEX_FILE_NAME
from padsum.coordinator.job_index import IndexedJob
from padsum.coordinator.log_reader import iterate_indexes
from padsum.coordinator.round_log import RoundStore
from padsum.errors import PadsumError
from padsum.formatting import format_ids, format_wall_time
from padsum.learning.model import GlobalModel
from padsum.operations.backup_files import (
    BackupError,
    BackupLog,
    BackupManifest,
    describe_damage,
    find_damage,
    find_missing_final_blobs,
    list_damaged_jobs,
)
from padsum.protocol.log import Entry, JobArchived, JobChanged, RoundSaved
from padsum.replication.blobs import has_digest
from padsum.replication.records import LogPosition
from padsum.replication.store import REPLICA_DIRECTORY_NAME
from padsum.storage import list_directory, lock_directory, merge_directory, write_durably

STAGING_DIRECTORY_NAME = ".padsum-restore"


async def restore_backup(
    config: CoordinatorConfig,
    backup_directory: Path,
    *,
    allows_incomplete_model: bool = False,
    accepted_loss_index: int | None = None,
) -> BackupManifest:
    """Aggregates that the coordinators had pruned stay in the backup alone, which may exceed their disks.

    A log with an unreadable entry is restored up to that entry, and only if `accepted_loss_index` is its index.
    """
    check_bundle_owner(config.bundle_directory)
    backup = BackupLog(backup_directory, config)
    if (lost_index := await asyncio.to_thread(backup.find_unreadable_index)) is not None:
        await _omit_lost_entries(backup, lost_index, accepted_loss_index)
    await backup.check_last_entry()
    replica_directory = config.data_directory / REPLICA_DIRECTORY_NAME
    staging_directory = config.data_directory / STAGING_DIRECTORY_NAME
    if backup_directory.resolve().is_relative_to(staging_directory.resolve()):
        raise BackupError(f"{backup_directory} is in {staging_directory}, which a restore overwrites: move it away")
    with lock_directory(config.data_directory):
        if list_directory(replica_directory / "log"):
            raise BackupError(
                f"{replica_directory / 'log'} holds a log, which may be newer than the backup: move it away first"
            )
        shutil.rmtree(staging_directory, ignore_errors=True)
        try:
            await _copy_verified(backup, staging_directory, allows_incomplete_model)
            async with RoundStore(replica_directory) as store:
                await store.reset_pruning()
                await store.save_commit(LogPosition(backup.state.index, backup.state.entry_hash))
            # The log comes last and in one rename, so that no replica ever starts from a part of the backup.
            with contextlib.suppress(FileNotFoundError):
                (replica_directory / "log").rmdir()
            for path in (*list_directory(staging_directory, "blobs"), staging_directory / "log"):
                merge_directory(path, replica_directory / path.name)
        finally:
            shutil.rmtree(staging_directory, ignore_errors=True)
        # Without this cache, or if it belongs to another log, the coordinator reads the whole log for a job list.
        with contextlib.suppress(OSError):
            write_durably(config.data_directory / INDEX_FILE_NAME, (backup_directory / INDEX_FILE_NAME).read_bytes())
    return backup.state


async def _omit_lost_entries(backup: BackupLog, lost_index: int, accepted_loss_index: int | None) -> None:
    """A replica needs an unbroken hash chain, so the intact entries after `lost_index` cannot be restored either."""
    path, manifest = backup.segments.get_path(backup.segments.get_start(lost_index)), backup.state
    damage = f"{backup.directory} is incomplete: entry {lost_index} of {manifest.index} in {path} is missing or corrupt"
    if lost_index == 1:
        raise BackupError(f"{damage}, so no entry can be restored")
    await asyncio.to_thread(backup.set_last_index, lost_index - 1)
    (last_entry,) = await backup.read_entries(backup.state.index, 1)
    loss = (
        f"{damage}. The log before it ends at {format_wall_time(last_entry.wall_time)}, with round "
        f"{backup.state.round_id}. A restore loses at least "
        f"{manifest.saved_round_count - backup.state.saved_round_count} of "
        f"{manifest.saved_round_count} saved rounds, and every later change of a job or of the roster. "
        "Keep the backup: `padsum export` may still read later models from it"
    )
    if accepted_loss_index != lost_index:
        raise BackupError(f"{loss}. Restore another backup, or pass --accept-loss-from {lost_index}")
    warnings.warn(loss, stacklevel=1)


async def _copy_verified(backup: BackupLog, staging_directory: Path, allows_incomplete_model: bool) -> None:
    store = RoundStore(staging_directory)
    for first_index in range(1, backup.state.index + 1, store.segments.entry_count):
        last_index = min(first_index + store.segments.entry_count - 1, backup.state.index)
        (last_entry,) = await backup.read_entries(last_index, 1)
        data = backup.segments.merge_copies(first_index, [backup.segments.read_content(first_index)])
        store.segments.replace_segment(first_index, last_index, last_entry.entry_hash, data)
    async with store:
        store.mark_committed(store.head_state.index)
        async for entry in store.iterate_entries(1, backup.state.index + 1):
            for digest in store.get_needed_digests(entry):
                # `find_damage` counts the blobs that are missing.
                with contextlib.suppress(BackupError):
                    await store.write_blob(entry, digest, await _read_or_rebuild_blob(backup, entry, digest))
        for digest, entry in (await find_missing_final_blobs(backup, store)).items():
            with contextlib.suppress(BackupError):
                await store.write_blob(entry, digest, await _read_or_rebuild_blob(backup, entry, digest))
        await find_damage(store)
        if damage := describe_damage(store, backup.directory, backup.state.lost_file_count):
            await _report_damage(backup, store, damage, allows_incomplete_model)


async def _read_or_rebuild_blob(backup: BackupLog, entry: Entry, digest: bytes) -> bytes:
    """A damaged checkpoint or archived model follows from earlier blobs, which only the backup may still hold."""
    try:
        return await backup.read_blob(digest)
    except BackupError:
        archive, body, data = Archive(backup, backup.directory), entry.body, b""
        with contextlib.suppress(PadsumError):
            if isinstance(body, JobArchived):
                data = (await archive.get_model(job_number=body.job_number)).model
            elif isinstance(body, RoundSaved | JobChanged) and digest == body.model_digest:
                jobs = await archive.job_index.read_jobs()
                job = next(job for job in jobs if job.entries.list_version_indexes(entry.index, entry.index))
                model = await archive.find_recoverable_model(job, entry.index)
                data = b"" if model is None else model.serialize()
        if not has_digest(data, digest):
            raise
        return data


async def _describe_damaged_job(backup: BackupLog, store: RoundStore, job: IndexedJob) -> str:
    checkpoints = job.entries.iterate_checkpoints(store.get_pruned_index(job.series_id), store.state.index)
    async for entry in iterate_indexes(backup, (row.entry_index for row in checkpoints)):
        if store.log_format.get_result_digest(entry) not in store.damaged_blobs:
            return f"`padsum recover` returns to the last model that remains of job {job.info.number}"
    advice = await _describe_pruned_model(backup, job)
    return f"no model of job {job.info.number} remains, and `padsum recover` needs --discard-job{advice}"


async def _describe_pruned_model(backup: BackupLog, job: IndexedJob) -> str:
    """Replicas hold nothing from before a prune. A recovery ends the job anyway, so a new job loses no more."""
    with contextlib.suppress(PadsumError):
        model = await Archive(backup, backup.directory).find_recoverable_model(job)
        if isinstance(model, GlobalModel) and (round_id := model.progress.last_round_id):
            return (
                f". The backup keeps an earlier model, from before the last prune: `padsum export {backup.directory} "
                f"--round {round_id}` writes it, and `padsum job start --initial-model` continues from it"
            )
    return ""


async def _report_damage(backup: BackupLog, store: RoundStore, damage: str, allows_incomplete_model: bool) -> None:
    """A refusal would cost the whole backup, so only damage to the log or to a job's last model causes one."""
    if store.damaged_segments:
        raise BackupError(damage)
    jobs, ended_jobs = await list_damaged_jobs(backup, store.damaged_blobs.values())
    if ended_jobs:
        damage += (
            f". Unless a coordinator has them, the last model of the ended "
            f"{format_ids('job', [job.info.number for job in ended_jobs])} remains only at the hospitals, for "
            "`padsum export BUNDLE --job NUMBER`"
        )
    if not jobs:
        advice = (
            "No current job's last model needs them. Unless their job is stopped or is an earlier one that has "
            "finished, `padsum backup` exits with 1 until they are copied from elsewhere or pruned"
        )
    else:
        outcomes = [await _describe_damaged_job(backup, store, job) for job in jobs]
        advice = f"Unless a coordinator has them, {'; '.join(outcomes)}"
        if not allows_incomplete_model:
            raise BackupError(
                f"{damage}. The last model of {format_ids('job', [job.info.number for job in jobs])} needs some files. "
                f"Restore another backup, or pass --allow-incomplete-model. {advice}"
            )
    warnings.warn(f"{damage}. {advice}", stacklevel=1)
