"""Prunes old aggregates and checkpoints, but keeps the last model of every job, from which its report follows."""

import contextlib
import logging

from padsum.coordinator.archive import Archive
from padsum.coordinator.log_reader import iterate_entries_backwards
from padsum.coordinator.replica import RoundLeadership, RoundReplica
from padsum.coordinator.requests import JobInfo
from padsum.errors import PadsumError
from padsum.protocol.log import AggregatesPruned, JobArchived, RoundSaved
from padsum.protocol.signing import compute_digest
from padsum.replication.errors import StorageUnavailableError

logger = logging.getLogger(__name__)


async def prune_aggregates(replica: RoundReplica, archive: Archive, before_round_id: int) -> int:
    """Prune up to the latest checkpoint that is not after `before_round_id`. Return the oldest kept round's ID.

    While the disks are too full to archive a job's model, the prune ends before the checkpoint that it follows from.
    """
    leadership = replica.get_round_leadership()
    # The names of earlier jobs are in models that the prune deletes.
    with contextlib.suppress(OSError, PadsumError):
        await archive.job_index.save_file(min_entry_count=1)
    for job in await _list_unarchived_jobs(replica, archive, before_round_id):
        try:
            await _archive_job(leadership, archive, job)
        except StorageUnavailableError as error:
            logger.warning("cannot archive job %d yet: %s", job.number, error)
            break
    # A concurrent request may have pruned further.
    if (
        body := await plan_prune(replica, archive, before_round_id)
    ) and body.checkpoint_index > replica.state.pruned_index:
        await leadership.commit(body)
    return replica.state.pruned_round_id


async def plan_prune(replica: RoundReplica, archive: Archive, before_round_id: int) -> AggregatesPruned | None:
    """Return the furthest prune that keeps `before_round_id` and the last model of every job, if there is one."""
    state, jobs = replica.state, await _list_unarchived_jobs(replica, archive, before_round_id)
    last_index = min([state.checkpoint.entry_index, *(job.version_index for job in jobs)])
    async for entry in iterate_entries_backwards(replica, state.pruned_index + 1, last_index):
        body = entry.body
        if isinstance(body, RoundSaved) and body.has_checkpoint and body.round_id <= before_round_id:
            return AggregatesPruned(entry.index, body.round_id)
    return None


async def _list_unarchived_jobs(replica: RoundReplica, archive: Archive, before_round_id: int) -> list[JobInfo]:
    """The latest job's model follows from the latest checkpoint, which no prune deletes."""
    return [
        job
        for job in (await archive.list_jobs())[:-1]
        if not job.archived_digest
        and job.version_index >= replica.state.pruned_index
        and (job.last_round_id or 0) < before_round_id
    ]


async def _archive_job(leadership: RoundLeadership, archive: Archive, job: JobInfo) -> None:
    model = (await archive.get_model(job_number=job.number)).model
    await leadership.commit(JobArchived(job.number, compute_digest(model)), [model])
