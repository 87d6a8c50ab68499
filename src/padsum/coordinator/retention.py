"""Prunes old aggregates and checkpoints, but keeps the last model of every job, from which its report follows."""

import asyncio
import contextlib
import logging
from collections.abc import Iterable, Mapping, Sequence

from padsum.coordinator.archive import Archive
from padsum.coordinator.job_entries import EntryKind, EntryRow
from padsum.coordinator.job_index import IndexedJob
from padsum.coordinator.maintenance_requests import PruneScope
from padsum.coordinator.replica import RoundReplica
from padsum.errors import PadsumError
from padsum.protocol.errors import LogError
from padsum.protocol.log import AggregatesPruned, JobArchived, get_blob_digests
from padsum.protocol.signing import compute_digest
from padsum.replication.errors import BlobUnavailableError
from padsum.tasks import unwrap_task_errors

COMPLETION_INTERVAL_S = 5.0
# Each attempt may replay a job's last aggregates, and those of a lost model never succeed.
ARCHIVE_RETRY_INTERVAL_S = 300.0
# A prune reads one checkpoint per job, and holds this many in memory at a time.
MAX_CHECKPOINT_READ_COUNT = 4

logger = logging.getLogger(__name__)


async def prune_aggregates(replica: RoundReplica, archive: Archive, scope: PruneScope) -> int:
    """Prune each job up to its latest checkpoint that `scope` permits. Return the ID from which all rounds are kept."""
    return await replica.get_round_leadership().run_in_term(_prune_in_term(replica, archive, scope))


async def _prune_in_term(replica: RoundReplica, archive: Archive, scope: PruneScope) -> int:
    await replica.get_round_leadership().confirm_term()
    replica.require_verified_log()
    # The costs of the latest job's rounds may be in models that the prune deletes.
    with contextlib.suppress(OSError, PadsumError):
        await archive.job_index.save_file(min_entry_count=1)
    jobs = await _select_jobs(archive, scope)
    prunes = plan_prunes(jobs, replica.state.pruned_indexes, scope)
    await commit_prunes(replica, archive, await _select_usable_prunes(replica, prunes))
    return max((prune.checkpoint_round_id for prune in _find_prunes(jobs, replica.state.pruned_indexes)), default=0)


async def free_disk_space(replica: RoundReplica, archive: Archive, scope: PruneScope) -> None:
    await replica.wait_until_running()
    for prune in plan_prunes(await _select_jobs(archive, scope), replica.state.pruned_indexes, scope):
        await replica.release_blobs_if_full(prune.checkpoint_index)


async def _select_usable_prunes(replica: RoundReplica, prunes: Sequence[AggregatesPruned]) -> list[AggregatesPruned]:
    slots = asyncio.Semaphore(MAX_CHECKPOINT_READ_COUNT)

    async def is_usable(prune: AggregatesPruned) -> bool:
        async with slots:
            return await _has_checkpoint(replica, prune)

    with unwrap_task_errors():
        async with asyncio.TaskGroup() as tasks:
            checks = [tasks.create_task(is_usable(prune)) for prune in prunes]
    return [prune for prune, check in zip(prunes, checks, strict=True) if check.result()]


async def _has_checkpoint(replica: RoundReplica, prune: AggregatesPruned) -> bool:
    """Without it, the job's models follow only from the blobs that `prune` would release."""
    (entry,) = await replica.read_entries(prune.checkpoint_index, 1)
    try:
        for digest in get_blob_digests(entry.body)[-1:]:
            await replica.read_blob(digest)
    except BlobUnavailableError as error:
        logger.warning("job_id=%s is not pruned, because its checkpoint is unavailable: %s", prune.job_id, error)
        return False
    return True


async def _select_jobs(archive: Archive, scope: PruneScope) -> list[IndexedJob]:
    jobs = await archive.job_index.read_jobs()
    if scope.job_number is None:
        return jobs
    selected = await archive.job_index.find_job(scope.job_number)
    if any(job.series_id == selected.series_id and job.info.number < scope.job_number for job in jobs):
        raise PadsumError(
            f"job {scope.job_number} is of a release up to 0.4.0, and can be pruned only with the jobs before it: "
            "omit --job"
        )
    return [selected]


def plan_prunes(
    jobs: Iterable[IndexedJob], pruned_indexes: Mapping[str, int], scope: PruneScope
) -> list[AggregatesPruned]:
    """Return the furthest prune of each series. Only a job that has ended is pruned up to one of its changes."""
    prunes, first_indexes = {}, dict(pruned_indexes)
    for job in jobs:
        first_index = first_indexes.setdefault(job.series_id, job.entries[0].entry_index)
        last_index = job.entries.find_last_index(scope.before_round_id)
        last_index = min(last_index, last_index if scope.before_index is None else scope.before_index)
        for row in job.entries.iterate_checkpoints(first_index + 1, last_index):
            is_usable = row.kind == EntryKind.SAVED_CHECKPOINT or (
                row.kind == EntryKind.CHANGED and row.round_id and job.has_ended
            )
            if is_usable and (prune := _build_prune(job, row)).checkpoint_round_id <= scope.before_round_id:
                prunes[job.series_id] = prune
                break
    return list(prunes.values())


def _build_prune(job: IndexedJob, checkpoint: EntryRow) -> AggregatesPruned:
    round_id = checkpoint.round_id + (checkpoint.kind != EntryKind.SAVED_CHECKPOINT)
    return AggregatesPruned(checkpoint.entry_index, round_id, job.series_id)


def _find_prunes(jobs: Iterable[IndexedJob], checkpoint_indexes: Mapping[str, int]) -> list[AggregatesPruned]:
    """Return the prunes up to `checkpoint_indexes`, which are by series."""
    return [
        _build_prune(job, row)
        for job in jobs
        if (index := checkpoint_indexes.get(job.series_id))
        for row in job.entries.iterate_checkpoints(index, index)
    ]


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
            for job in await archive.job_index.read_jobs() if replica.state.pruned_indexes else ():
                if job.needs_archive(replica.state.pruned_indexes):
                    with contextlib.suppress(BlobUnavailableError):
                        model = await archive.rebuild_last_model(job)
                        await leadership.commit(JobArchived(job.info.number, compute_digest(model)), [model])
        except PadsumError as error:
            logger.warning("cannot archive the last models of earlier jobs yet: %s", error)
        await asyncio.sleep(ARCHIVE_RETRY_INTERVAL_S)


async def _commit_released_prunes(replica: RoundReplica, archive: Archive) -> None:
    """Commit a prune for which a replica's full disk has already been freed."""
    while True:
        await replica.wait_for_leadership()
        if indexes := replica.get_uncommitted_prunes():
            try:
                await commit_prunes(replica, archive, _find_prunes(await archive.job_index.read_jobs(), indexes))
            except PadsumError as error:
                logger.warning("cannot commit the prunes before indexes=%s yet: %s", list(indexes.values()), error)
        await asyncio.sleep(COMPLETION_INTERVAL_S)


async def commit_prunes(replica: RoundReplica, archive: Archive, prunes: Sequence[AggregatesPruned]) -> None:
    """First archive each last model that lies before the checkpoint of its series."""
    leadership = replica.get_round_leadership()
    indexes = {prune.job_id: prune.checkpoint_index for prune in prunes}
    for job in await archive.job_index.read_jobs():
        if job.needs_archive(indexes) and (model := await _select_archived_model(archive, job)) is not None:
            await leadership.commit(JobArchived(job.info.number, compute_digest(model)), [model])

    async def commit_prune(prune: AggregatesPruned) -> None:
        # The log refuses it if a concurrent request has pruned further.
        with contextlib.suppress(LogError):
            await leadership.commit(prune)

    with unwrap_task_errors():
        async with asyncio.TaskGroup() as tasks:
            for prune in prunes:
                tasks.create_task(commit_prune(prune))


async def _select_archived_model(archive: Archive, job: IndexedJob) -> bytes | None:
    """If the last model is unavailable, return the last one that this prune would delete."""
    try:
        return await archive.rebuild_last_model(job)
    except BlobUnavailableError as error:
        logger.warning("cannot archive the last model of job %d: %s", job.info.number, error)
        model = await archive.find_recoverable_model(job)
        return None if model is None else model.serialize()
