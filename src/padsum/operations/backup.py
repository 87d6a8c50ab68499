"""Backup and restore. A backup has the layout of a replica's directory, and a manifest that names its last entry."""

import shutil
from functools import partial
from pathlib import Path

import msgspec

from padsum.config.nodes import CoordinatorConfig, NodeConfig, OperatorConfig, check_bundle_owner
from padsum.errors import PadsumError, check_format_version
from padsum.operations.maintenance import MaintenanceClient
from padsum.replication import segments
from padsum.replication.errors import DamagedLogError, FormatVersionError
from padsum.replication.messages import GetLogPosition, LogPosition
from padsum.replication.node import REPLICA_DIRECTORY_NAME
from padsum.replication.scrubber import list_segments, verify_segment
from padsum.replication.segments import FORMAT_VERSION, Versioned
from padsum.replication.store import ReplicaStore
from padsum.replication.transfer import Source, copy_log, fetch_blob, fetch_records
from padsum.storage import create_directory, lock_directory, sync_directory, write_durably

MANIFEST_FILE_NAME = "backup.json"


class BackupError(PadsumError):
    pass


class BackupManifest(Versioned, frozen=True, kw_only=True):
    """`index` is 0 until the first backup into the directory is complete."""

    federation_name: str
    authority_public_key: bytes
    index: int = 0
    entry_hash: bytes = b""
    round_id: int = 0
    saved_round_count: int = 0


async def create_backup(config: OperatorConfig, output_directory: Path) -> BackupManifest:
    """Copy the log and its blobs from the running coordinators. An earlier backup is extended and repaired."""
    if any(output_directory.glob("*")):
        # `lock_directory` deletes temporary files, so a directory that is no backup is refused before that.
        _read_manifest(output_directory, config)
    async with MaintenanceClient(config) as client:
        position = await client.call_leader(GetLogPosition(), LogPosition)
        with lock_directory(output_directory):
            if not any(output_directory.iterdir()):
                _write_manifest(output_directory, _build_manifest(config))
            manifest = _read_manifest(output_directory, config)
            async with ReplicaStore(output_directory) as store:
                await _extend_backup(client, store, manifest, position)
                state = store.head_state
            manifest = msgspec.structs.replace(
                manifest,
                index=state.index,
                entry_hash=state.head_hash,
                round_id=state.version.round_id,
                saved_round_count=state.saved_round_count,
            )
            _write_manifest(output_directory, manifest)
    return manifest


async def restore_backup(config: CoordinatorConfig, backup_directory: Path) -> BackupManifest:
    """Give a stopped coordinator the content of a verified backup. Existing data is never overwritten."""
    check_bundle_owner(config)
    manifest = _read_manifest(backup_directory, config)
    replica_directory = config.data_directory / REPLICA_DIRECTORY_NAME
    with lock_directory(backup_directory), lock_directory(config.data_directory):
        if any(path.is_file() for path in replica_directory.glob("log/*")):
            raise BackupError(
                f"{replica_directory} holds a log, which may be newer than the backup: move it away first"
            )
        async with ReplicaStore(backup_directory) as store:
            if manifest.index == 0 or not await store.contains(manifest.index, manifest.entry_hash):
                raise BackupError(f"{backup_directory} is incomplete: its log does not reach index={manifest.index}")
            await _find_damage(store)
            _require_no_damage(store)
        staging_directory = config.data_directory / "restore"
        shutil.rmtree(staging_directory, ignore_errors=True)
        for path in backup_directory.glob("*/**/*"):
            if path.is_file():
                copy_path = staging_directory / path.relative_to(backup_directory)
                create_directory(copy_path.parent)
                write_durably(copy_path, path.read_bytes())
        shutil.rmtree(replica_directory, ignore_errors=True)
        staging_directory.rename(replica_directory)
        sync_directory(config.data_directory)
    return manifest


async def _extend_backup(
    client: MaintenanceClient, store: ReplicaStore, manifest: BackupManifest, position: LogPosition
) -> None:
    statuses = await client.get_statuses()
    # An up-to-date follower comes first, to keep the load off the leader's event loop.
    source_ids = sorted(
        statuses,
        key=lambda replica_id: (
            statuses[replica_id].commit_index < position.index,
            statuses[replica_id].leader_id == replica_id,
        ),
    )
    sources = [client.replicas[replica_id] for replica_id in source_ids]

    async def find_blob(digest: bytes) -> bytes | None:
        return await fetch_blob(sources, digest)

    if manifest.index and (
        manifest.index > position.index
        or await client.call_leader(GetLogPosition(manifest.index), LogPosition)
        != LogPosition(manifest.index, manifest.entry_hash)
    ):
        raise BackupError(
            f"{store.directory} holds entries that the coordinators lack, up to round {manifest.round_id}: "
            "keep it, and choose another directory"
        )
    await store.probe_disk()
    await copy_log(store, sources[0], position.index, position.entry_hash, find_blob)
    await _find_damage(store)
    if store.damaged_segments:
        await _repair_segments(store, sources[0])
        await _find_damage(store)
    for digest, entry in list(store.damaged_blobs.items()):
        if (data := await find_blob(digest)) is not None:
            await store.write_blob(entry, digest, data)
    _require_no_damage(store)


async def _repair_segments(store: ReplicaStore, source: Source) -> None:
    """Rewrite the unreadable segments, the oldest first, because each header is the state after the previous one."""
    end_index = store.head_state.index + 1
    for first_index in reversed(list_segments(store)):
        entry_count = min(segments.SEGMENT_ENTRY_COUNT, end_index - first_index)
        try:
            await store.run(partial(store.segments.read_state, first_index + entry_count - 1))
        except DamagedLogError:
            records = await fetch_records(source, first_index, entry_count)
            await store.run_write(partial(store.segments.rewrite_segment, records))
    store.damaged_segments.clear()


async def _find_damage(store: ReplicaStore) -> None:
    store.commit(store.head_state.index)
    for first_index in list_segments(store):
        async for _ in verify_segment(store, first_index):
            pass


def _require_no_damage(store: ReplicaStore) -> None:
    paths = [*map(store.segments.get_path, store.damaged_segments), *map(store.blobs.get_path, store.damaged_blobs)]
    if paths:
        raise BackupError(f"{len(paths)} files of the backup are missing or corrupt, such as {min(paths)}")


def _build_manifest(config: NodeConfig) -> BackupManifest:
    return BackupManifest(
        FORMAT_VERSION, federation_name=config.roster.federation_name, authority_public_key=config.authority_public_key
    )


def _write_manifest(directory: Path, manifest: BackupManifest) -> None:
    write_durably(directory / MANIFEST_FILE_NAME, msgspec.json.format(msgspec.json.encode(manifest)) + b"\n")


def _read_manifest(directory: Path, config: NodeConfig) -> BackupManifest:
    path = directory / MANIFEST_FILE_NAME
    try:
        content = path.read_bytes()
        version = msgspec.json.decode(content, type=Versioned).format_version
        check_format_version(path, version, FORMAT_VERSION, FormatVersionError)
        manifest = msgspec.json.decode(content, type=BackupManifest)
    except (FileNotFoundError, NotADirectoryError):
        raise BackupError(f"{directory} is not a backup: it has no {MANIFEST_FILE_NAME}") from None
    except msgspec.DecodeError as error:
        raise BackupError(f"{path}: {error}") from None
    if manifest.authority_public_key != config.authority_public_key:
        raise BackupError(f"{directory} is a backup of another federation, named {manifest.federation_name!r}")
    return manifest
