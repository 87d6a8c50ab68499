"""Copies the log and its blobs from the running coordinators, and applies the retention setting."""

import math
import time
import warnings
from collections import Counter
from collections.abc import AsyncIterable, Collection
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from padsum.config.nodes import OperatorConfig
from padsum.coordinator.job_index import JobIndex
from padsum.coordinator.log_reader import iterate_entries, iterate_entries_backwards
from padsum.coordinator.maintenance_requests import RecordBackup
from padsum.coordinator.round_log import RoundStore
from padsum.errors import PadsumError
from padsum.formatting import format_ids
from padsum.operations.backup_files import (
    FORMAT_VERSION,
    BackupError,
    BackupLog,
    BackupManifest,
    describe_damage,
    find_damage,
    find_missing_final_blobs,
    list_lost_blobs,
    read_manifest,
    write_manifest,
)
from padsum.operations.client import REQUEST_TIMEOUT_S, OperatorClient, find_leader_status
from padsum.operations.maintenance import prune_aggregates
from padsum.protocol.log import Entry, JobArchived, JobChanged, JobScheduled, LogRecovered, RosterChanged, RoundSaved
from padsum.protocol.operators import is_read_only
from padsum.replication.errors import BlobUnavailableError, DamagedLogError, DiskWriteError
from padsum.replication.machine.quorum import get_majority
from padsum.replication.messages import FetchBlob
from padsum.replication.records import LogPosition
from padsum.replication.scrubber import list_segments
from padsum.replication.transfer import Source, copy_log, fetch_blob, fetch_pruned_indexes, fetch_records
from padsum.replication.unconfirmed import BlobFinder
from padsum.storage import is_unused_directory, lock_directory
from padsum.transport.pem import read_certificate
from padsum.transport.rpc import RemoteError, RpcClient, RpcUnavailableError

SECONDS_PER_DAY = 86_400

Reply = TypeVar("Reply")


class RemoteReplica:
    def __init__(self, client: RpcClient) -> None:
        self._client = client

    async def call(self, request: object, reply_type: type[Reply]) -> Reply:
        return await self._client.transfer(request, reply_type, REQUEST_TIMEOUT_S)


async def create_backup(config: OperatorConfig, output_directory: Path) -> BackupManifest:
    """Create a backup, or extend and repair an earlier one. The manifest changes last, once every file is verified.

    If the coordinators have lost a blob of a job that is not discontinued, write the manifest, so that the other jobs'
    rounds are backed up, and then raise BackupError.
    """
    if not is_unused_directory(output_directory):
        # `lock_directory` deletes temporary files, so a directory that is no backup is refused before that.
        read_manifest(output_directory, config)
    async with OperatorClient(config, needs_leader=False) as client:
        position = await client.get_log_position()
        with lock_directory(output_directory):
            if is_unused_directory(output_directory):
                name, public_key = config.roster.federation_name, config.federation_key
                write_manifest(
                    output_directory,
                    BackupManifest(FORMAT_VERSION, federation_name=name, authority_public_key=public_key),
                )
            manifest = read_manifest(output_directory, config)
            async with RoundStore(output_directory) as store:
                if store.write_error is not None:
                    raise DiskWriteError(store.write_error)
                manifest = await _drop_replaced_end(client, output_directory, manifest)
                await _extend_backup(client, store, position)
                # A prune may have deleted blobs during the copy. The backup is consistent once it holds that prune.
                while store.damaged_blobs and (position := await client.get_log_position()).index > store.state.index:
                    pruned_indexes = store.pruned_indexes
                    await _extend_backup(client, store, position)
                    if store.pruned_indexes == pruned_indexes:
                        break
                lost_entries = list_lost_blobs(store)
                if damage := describe_damage(store, output_directory, len(lost_entries)):
                    damage += ", and no coordinator could supply them: see `padsum status`"
                    if store.damaged_segments or not await _is_loss_confirmed(client, store.damaged_blobs):
                        raise BackupError(damage)
                lost_digests = lost_entries.keys() | await _copy_final_blobs(client, store)
                await store.run_write(store.blobs.sync_directories)
                incomplete_counts = await _count_incomplete_entries(store)
                entry_types = {item.index: type(item.body) for item in store.damaged_blobs.values()}
                incomplete_counts.update(entry_types.values())
                manifest = replace(
                    manifest.replace_end(store.head_state),
                    format_version=FORMAT_VERSION,
                    missing_round_count=incomplete_counts[RoundSaved],
                    missing_model_count=incomplete_counts[JobChanged] + incomplete_counts[JobArchived],
                    lost_file_count=len(lost_digests),
                    possible_holder_ids=await _list_possible_holders(client, lost_digests),
                )
            write_manifest(output_directory, manifest)
            await JobIndex(BackupLog(output_directory), output_directory).save_file(min_entry_count=1)
        if damage:
            raise BackupError(
                f"{damage}. The backup holds all other files up to round {manifest.round_id}, and nothing was pruned"
            )
        if not manifest.possible_holder_ids:
            try:
                await client.call_all(RecordBackup(), type(None))
            except PadsumError as error:
                warnings.warn(
                    f"the backup is complete, but no coordinator has recorded its time: {error}", stacklevel=1
                )
    return manifest


def get_default_retention(config: OperatorConfig) -> float | None:
    """Return `retention_days` of the bundle. It does not apply to a read-only operator, who cannot prune."""
    return None if is_read_only(read_certificate(config.credentials.certificate_path)) else config.retention_days


def require_complete_backup(manifest: BackupManifest) -> None:
    """Raise unless each coordinator has answered that it lacks the files which the backup lacks."""
    if holder_ids := manifest.possible_holder_ids:
        raise BackupError(
            f"the backup is written, but nothing was pruned: it lacks {manifest.lost_file_count} files that "
            f"{format_ids('coordinator', holder_ids)} may still have; start it or its replacement, and repeat this"
        )


async def apply_retention(
    config: OperatorConfig, backup_directory: Path, retention_days: float, job_number: int | None = None
) -> int | None:
    """Prune the rounds older than `retention_days` that the backup holds. Call it right after `create_backup`.

    Return the ID of the oldest round that the coordinators keep, or 0 if they keep all. Return None instead of
    waiting for the hospitals to compare the log; the next backup then prunes.
    """
    backup = BackupLog(backup_directory, config)
    require_complete_backup(backup.state)
    entries = iterate_entries(backup, 1, backup.state.index)
    kept_index = await find_first_kept_index(entries, time.time(), retention_days * SECONDS_PER_DAY)
    async with OperatorClient(config, needs_leader=False) as client:
        await _require_same_log(client, backup_directory, backup.state)
        leader = find_leader_status(await client.get_replica_statuses())
        if leader is not None and leader.unverified_reason:
            warnings.warn(f"nothing was pruned, because the leader is {leader.unverified_reason}", stacklevel=1)
            return None
        return await prune_aggregates(client, backup.state.round_id + 1, job_number, kept_index)


async def find_first_kept_index(entries: AsyncIterable[Entry], now: float, retention_s: float) -> int:
    """Return the entry of the first saved round that is not known to be older than `retention_s`, or else of the last.

    The times come from the leaders' clocks, so they need not rise. Whatever follows a recent entry is recent too, and
    an entry that is dated before an earlier one proves nothing. Neither does one that is dated over a day ahead of
    `now`, which would otherwise prevent all pruning until that date.
    """
    first_kept_index = last_round_index = 0
    latest_time = -math.inf
    async for entry in entries:
        if isinstance(entry.body, RoundSaved):
            last_round_index = entry.index
            first_kept_index = first_kept_index or last_round_index
        if latest_time <= entry.wall_time <= now + SECONDS_PER_DAY:
            latest_time = entry.wall_time
            if latest_time < now - retention_s:
                first_kept_index = 0
            elif first_kept_index:
                break
    return first_kept_index or last_round_index


async def _drop_replaced_end(client: OperatorClient, directory: Path, manifest: BackupManifest) -> BackupManifest:
    """Give up last entries that another log has replaced, such as a restored leader's, unless they hold work."""
    if not await _is_in_log(client, manifest):
        async for entry in iterate_entries_backwards(BackupLog(directory), 1, manifest.index):
            if isinstance(entry.body, RoundSaved | JobChanged | JobScheduled | RosterChanged | LogRecovered):
                manifest = replace(manifest, index=entry.index, entry_hash=entry.entry_hash)
                break
        await _require_same_log(client, directory, manifest)
        write_manifest(directory, manifest)
    return manifest


async def _is_in_log(client: OperatorClient, manifest: BackupManifest) -> bool:
    position = LogPosition(manifest.index, manifest.entry_hash)
    return not manifest.index or await client.get_log_position(manifest.index) == position


async def _require_same_log(client: OperatorClient, directory: Path, manifest: BackupManifest) -> None:
    if not await _is_in_log(client, manifest):
        raise BackupError(
            f"{directory} holds entries that the coordinators lack, up to round {manifest.round_id}: "
            "keep it, and choose another directory"
        )


async def _list_possible_holders(client: OperatorClient, digests: Collection[bytes]) -> tuple[int, ...]:
    """Return the coordinators that do not answer for each of `digests` that they lack it."""

    async def lacks_blob(source: RpcClient, digest: bytes) -> bool:
        try:
            await RemoteReplica(source).call(FetchBlob(digest), bytes)
        except (RemoteError, RpcUnavailableError) as error:
            return isinstance(error, BlobUnavailableError)
        return False

    holder_ids = []
    for coordinator_id, source in client.coordinators.items():
        for digest in digests:
            if not await lacks_blob(source, digest):
                holder_ids.append(coordinator_id)
                break
    return tuple(holder_ids)


async def _is_loss_confirmed(client: OperatorClient, digests: Collection[bytes]) -> bool:
    """Return whether a majority lacks all of `digests`. A copy that has only failed leaves the manifest as it is."""
    holder_ids = await _list_possible_holders(client, digests)
    return len(client.coordinators) - len(holder_ids) >= get_majority(len(client.coordinators))


async def _copy_final_blobs(client: OperatorClient, store: RoundStore) -> set[bytes]:
    """Complete the last models that a prune could not archive. Return the blobs that no coordinator has supplied."""
    backup = BackupLog(store.directory)
    backup.state = backup.state.replace_end(store.head_state)
    if missing_blobs := await find_missing_final_blobs(backup, store):
        sources = [RemoteReplica(client.coordinators[key]) for key in await client.get_replica_statuses()]
        for digest in list(missing_blobs):
            if (data := await fetch_blob(sources, digest)) is not None:
                await store.write_blob(missing_blobs.pop(digest), digest, data)
    return set(missing_blobs)


async def _count_incomplete_entries(store: RoundStore) -> Counter[type]:
    """Verify the blobs that the coordinators have pruned, which `find_damage` omits and nothing can repair."""
    counts = Counter[type]()
    async for entry in store.iterate_entries(1, max(store.pruned_indexes.values(), default=0)):
        if isinstance(entry.body, RoundSaved | JobChanged) and store.is_pruned(entry):
            counts[type(entry.body)] += not await store.verify_blobs(entry)
    return counts


async def _copy_entries(store: RoundStore, source: Source, position: LogPosition, find_blob: BlobFinder) -> None:
    """Raise unless `source` holds `position`. It may have a longer log that was given up."""
    await fetch_pruned_indexes(source, position)
    await copy_log(store, source, position.index, position.entry_hash, find_blob)
    await find_damage(store)
    if store.damaged_segments:
        await _repair_segments(store, source)
        await find_damage(store)


async def _extend_backup(client: OperatorClient, store: RoundStore, position: LogPosition) -> None:
    """Copy the log up to `position`, and repair what is damaged. The rest of the damage stays recorded in `store`."""
    statuses = await client.get_replica_statuses()
    # An up-to-date follower comes first, to keep the load off the leader's event loop.
    source_ids = sorted(
        statuses,
        key=lambda replica_id: (
            statuses[replica_id].commit_index < position.index,
            statuses[replica_id].own_replica.deferred_entry_count > 0,
            statuses[replica_id].leader_id == replica_id,
        ),
    )
    sources = [RemoteReplica(client.coordinators[replica_id]) for replica_id in source_ids]
    find_blob = partial(fetch_blob, sources)
    store.damaged_blobs.clear()
    await store.probe_disk()
    for source in sources:
        try:
            await _copy_entries(store, source, position, find_blob)
            break
        except PadsumError as error:
            if isinstance(error, DiskWriteError) or source is sources[-1]:
                raise
    for digest, entry in list(store.damaged_blobs.items()):
        if (data := await find_blob(digest)) is not None:
            await store.write_blob(entry, digest, data)


async def _repair_segments(store: RoundStore, source: Source) -> None:
    """Rewrite the damaged segments, the oldest first, because each header is the state after the previous one."""
    end_index = store.head_state.index + 1
    for first_index in reversed(list_segments(store)):
        entry_count = min(store.segments.entry_count, end_index - first_index)
        try:
            state = (await store.run_read(partial(store.segments.read_state, first_index + entry_count - 1))).state
            await store.run_read(partial(store.segments.verify_segment, first_index, state.index, state.head_hash))
        except DamagedLogError:
            records = await fetch_records(source, first_index, entry_count)
            await store.run_write(partial(store.segments.rewrite_segment, records))
    store.damaged_segments.clear()
