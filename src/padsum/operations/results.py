"""Jobs, validation histories, models and aggregates, from a running federation, a backup or a hospital."""

import bisect
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import safetensors.numpy

from padsum.config.nodes import is_hospital_bundle, load_hospital_config, load_operator_config
from padsum.coordinator.archive import Archive
from padsum.coordinator.requests import MAX_ROUND_COUNT, JobInfo, NoJobError, RoundInfo, StoredAggregate
from padsum.errors import ConfigError
from padsum.learning.model import GlobalModel, load_model
from padsum.learning.progress import JobProgress
from padsum.learning.report.origin import JobOrigin
from padsum.learning.report.participation import Participation
from padsum.learning.weights import Weights, get_weights
from padsum.operations.backup_archive import BackupArchive
from padsum.operations.backup_files import MANIFEST_FILE_NAME, BackupLog
from padsum.operations.client import OperatorClient
from padsum.operations.job_selection import select_job
from padsum.operations.site_results import SiteResults
from padsum.protocol.aggregate import decode_aggregate
from padsum.storage import path_exists

ResultSource = OperatorClient | Archive | SiteResults


@contextlib.asynccontextmanager
async def open_results(directory: Path) -> AsyncIterator[ResultSource]:
    """`directory` is a backup, an operator's or a hospital's bundle, or holds a federation's bundles."""
    if path_exists(directory / MANIFEST_FILE_NAME):
        backup = BackupLog(directory)
        await backup.check_last_entry(may_be_unreadable=True)
        yield BackupArchive(backup)
    elif is_hospital_bundle(directory):
        yield SiteResults(load_hospital_config(directory))
    else:
        async with OperatorClient(load_operator_config(directory), needs_leader=False) as client:
            yield client


def _select_job(source: ResultSource, jobs: list[JobInfo], reference: str | int | None) -> JobInfo:
    """A hospital also lists the jobs that a recovery has lost, which are never the default."""
    if reference is None and isinstance(source, SiteResults):
        if not (current_jobs := [job for job in jobs if job.is_unfinished or job.number == source.current_number]):
            source.check_current_model()
        jobs = current_jobs or jobs
    return select_job(jobs, reference)


async def find_job(source: ResultSource, reference: str | int | None) -> JobInfo:
    """See `select_job`."""
    if not (jobs := await source.list_jobs()) and reference is None:
        raise NoJobError
    return _select_job(source, jobs, reference)


async def find_job_number(source: ResultSource, reference: str | None) -> int | None:
    """Return None for the default of a source without jobs, which then raises its own error."""
    jobs = await source.list_jobs()
    return _select_job(source, jobs, reference).number if jobs or reference is not None else None


async def fetch_progress(source: ResultSource, job_reference: str | None = None) -> JobProgress:
    return await source.get_progress(await find_job_number(source, job_reference))


async def fetch_weights(
    source: ResultSource, job_reference: str | None = None, round_id: int | None = None, *, is_best: bool = False
) -> Weights:
    if job_reference is not None and round_id is not None:
        raise ConfigError(f"job={job_reference!r} cannot be combined with round={round_id}, which decides the job")
    number = await find_job_number(source, job_reference) if round_id is None else None
    stored = await source.get_model(round_id, number)
    return get_weights(load_model(stored.model), is_best)


class JobResults(NamedTuple):
    model: GlobalModel
    participation: Participation
    origin: JobOrigin


async def fetch_job_results(source: ResultSource, job_reference: str | None) -> JobResults:
    number = (await find_job(source, job_reference)).number
    model = load_model((await source.get_model(None, number)).model)
    # A running job may have saved rounds since the first call.
    job = next(job for job in await source.list_jobs() if job.number == number)
    rosters = [] if isinstance(source, SiteResults) else [await source.get_roster(key) for key in job.roster_indexes]
    participation, last_wall_time = Participation(model.progress), None
    participation.names.update({item.member_id: item.name for roster in rosters for item in roster.hospitals})
    if model.job.bounds_hospital_statistics and isinstance(source, OperatorClient):
        participation.collusion_threshold = (await source.get_status()).policy.collusion_threshold
    async for item in _iterate_applied_rounds(source, job, model.progress.last_round_id):
        roster_count = bisect.bisect(job.roster_indexes, item.entry_index)
        member_ids = rosters[roster_count - 1].hospital_ids if roster_count else ()
        participation.add_round(item.round_id, item.participant_ids, member_ids)
        last_wall_time = last_wall_time or item.wall_time
    origin = JobOrigin(
        federation_name=rosters[-1].federation_name if rosters else None,
        job_number=number if number > 0 else None,
        job_id=model.job_id,
        status="finished" if model.is_finished else job.status,
        start_wall_time=job.start_wall_time,
        last_round_wall_time=last_wall_time,
    )
    return JobResults(model, participation, origin)


async def _iterate_applied_rounds(
    source: ResultSource, job: JobInfo, last_round_id: int | None
) -> AsyncIterator[RoundInfo]:
    """Yield the rounds of which the job's model at `last_round_id` consists, the latest first."""
    round_ids = range(job.first_round_id or 0, (last_round_id or -1) + 1)
    later: RoundInfo | None = None
    last_kept_index, before_index = job.version_index, job.version_index + 1
    while (
        job.round_count and round_ids and (rounds := await source.get_rounds(MAX_ROUND_COUNT, before_index, job.number))
    ):
        for item in rounds:
            if item.restored_index and item.entry_index <= last_kept_index:
                last_kept_index = item.restored_index
            if item.entry_index <= last_kept_index and item.round_id in round_ids and item.abandon_reason is None:
                # A probe or a rejected sum repeats the `job_round_count` of the round before it.
                if later and (later.job_round_count is msgspec.UNSET or later.job_round_count != item.job_round_count):
                    yield later
                later = item
        if rounds[-1].round_id <= round_ids.start:
            break
        before_index = rounds[-1].entry_index
    if later and later.job_round_count != 0:
        yield later


def serialize_aggregate(stored: StoredAggregate) -> bytes:
    tensors = {
        "aggregate": decode_aggregate(stored.aggregate).astype(np.int32),
        "participant_ids": np.array(stored.record.participant_ids, np.int32),
    }
    return safetensors.numpy.save(tensors, {"round_id": str(stored.record.round_id)})
