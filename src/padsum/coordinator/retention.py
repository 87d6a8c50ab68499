"""Prunes old aggregates and checkpoints, but keeps the last model of every job, from which its report follows."""

import asyncio
import contextlib
import logging

from padsum.coordinator.archive import Archive
from padsum.coordinator.log_reader import iterate_entries, iterate_entries_backwards
from padsum.coordinator.replica import RoundReplica
from padsum.coordinator.requests import JobInfo
from padsum.errors import PadsumError
from padsum.protocol.log import AggregatesPruned, JobArchived, RoundSaved
from padsum.protocol.signing import compute_digest
from padsum.replication.errors import BlobUnavailableError

COMPLETION_INTERVAL_S = 5.0
# Each attempt may replay a job's last aggregates, and those of a lost model never succeed.
ARCHIVE_RETRY_INTERVAL_S = 300.0

logger = logging.getLogger(__name__)


async def prune_aggregates(replica: RoundReplica, archive: Archive, before_round_id: int) -> int:
    """Prune up to the latest checkpoint that is not after `before_round_id`. Return the oldest kept round's ID."""
    await replica.get_round_leadership().confirm_term()
    replica.require_verified_log()
    # The costs of the latest job's rounds may be in models that the prune deletes.
    with contextlib.suppress(OSError, PadsumError):
        await archive.job_index.save_file(min_entry_count=1)
    if (prune := await plan_prune(replica, before_round_id)) is not None:
        await _commit_prune(replica, archive, prune)
    return replica.state.pruned_round_id


async def plan_prune(replica: RoundReplica, before_round_id: int) -> AggregatesPruned | None:
    """Return the furthest prune that keeps `before_round_id`, if there is one."""
    state = replica.state
    async for entry in iterate_entries_backwards(replica, state.pruned_index + 1, state.job.checkpoint.entry_index):
        body = entry.body
        if isinstance(body, RoundSaved) and body.has_checkpoint and body.round_id <= before_round_id:
            return AggregatesPruned(entry.index, body.round_id)
    return None


async def complete_prunes(replica: RoundReplica, archive: Archive) -> None:
    """As the leader, do what earlier prunes have had to omit."""
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(_commit_released_prunes(replica, archive))
        tasks.create_task(_archive_omitted_models(replica, archive))


async def _archive_omitted_models(replica: RoundReplica, archive: Archive) -> None:
    """Replicas neither copy nor repair blobs from before a prune, so such a model may be on one disk until then."""
    while True:
        leadership = await replica.wait_for_leadership()
        try:
            for job in await archive.list_jobs() if replica.state.pruned_index else ():
                if not job.archived_digest and job.version_index < replica.state.pruned_index:
                    with contextlib.suppress(BlobUnavailableError):
                        model = await archive.rebuild_last_model(job)
                        await leadership.commit(JobArchived(job.number, compute_digest(model)), [model])
        except PadsumError as error:
            logger.warning("cannot archive the last models of earlier jobs yet: %s", error)
        await asyncio.sleep(ARCHIVE_RETRY_INTERVAL_S)


async def _commit_released_prunes(replica: RoundReplica, archive: Archive) -> None:
    """Commit a prune for which a replica's full disk has already been freed."""
    while True:
        await replica.wait_for_leadership()
        if replica.state.pruned_index < (index := replica.released_index) <= replica.state.index:
            try:
                await _commit_prune(
                    replica, archive, AggregatesPruned(index, await _find_next_round_id(replica, index))
                )
            except PadsumError as error:
                logger.warning("cannot commit the prune before index=%d yet: %s", index, error)
        await asyncio.sleep(COMPLETION_INTERVAL_S)


async def _find_next_round_id(replica: RoundReplica, first_index: int) -> int:
    state = replica.state
    async for entry in iterate_entries(replica, first_index, state.index):
        if isinstance(entry.body, RoundSaved):
            return entry.body.round_id
    return state.job.version.round_id + 1


async def _commit_prune(replica: RoundReplica, archive: Archive, prune: AggregatesPruned) -> None:
    """First archive the last model of each job that ends before the checkpoint."""
    leadership = replica.get_round_leadership()
    for job in await archive.list_jobs():
        is_due = not job.archived_digest and job.version_index < prune.checkpoint_index
        if is_due and (model := await _select_archived_model(archive, job)) is not None:
            await leadership.commit(JobArchived(job.number, compute_digest(model)), [model])
    # A concurrent request may have pruned further.
    if prune.checkpoint_index > replica.state.pruned_index:
        await leadership.commit(prune)


async def _select_archived_model(archive: Archive, job: JobInfo) -> bytes | None:
    """If the last model is unavailable, return the last one that this prune would delete."""
    try:
        return await archive.rebuild_last_model(job)
    except BlobUnavailableError as error:
        logger.warning("cannot archive the last model of job %d: %s", job.number, error)
        model = await archive.find_recoverable_model(job)
        return None if model is None else model.serialize()
