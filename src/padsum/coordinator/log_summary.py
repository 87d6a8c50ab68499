"""What a forced recovery from this coordinator's log would do to each job."""

import asyncio
import contextlib

from msgspec.structs import replace

from padsum.coordinator.archive import Archive
from padsum.coordinator.job_index import IndexedJob
from padsum.coordinator.requests import JobOutcome
from padsum.errors import PadsumError
from padsum.learning.model import GlobalModel
from padsum.protocol.costs import JobCosts
from padsum.protocol.log import LogState

MAX_CONCURRENT_REPLAY_COUNT = 4


async def predict_outcomes(archive: Archive, state: LogState, committed_state: LogState) -> list[JobOutcome]:
    """Cover the jobs that are unfinished or can be extended, and the latest one.

    `archive` and `state` include the unconfirmed entries, which a recovery commits.
    """
    await archive.job_index.read_jobs()
    slots = asyncio.Semaphore(MAX_CONCURRENT_REPLAY_COUNT)

    async def predict_outcome(job_id: str, job: IndexedJob) -> JobOutcome:
        outcome = JobOutcome(job.info, is_ended=_is_ended_by_recovery(state, job_id))
        async with slots:
            # A read error does not show that a model is lost.
            with contextlib.suppress(PadsumError):
                if (model := await archive.find_recoverable_model(job)) is None:
                    # A recovery drops an unconfirmed entry that lacks its blob, which helps if the rest has a model.
                    version = committed_state.get_job(job_id).version
                    has_model = version != state.jobs[job_id].version and (
                        not version.digest or await archive.find_recoverable_model(job, version.entry_index)
                    )
                    return replace(outcome, has_model=bool(has_model))
                outcome = replace(outcome, remaining_digest=model.digest)
                if isinstance(model, GlobalModel):
                    return _add_model(outcome, model)
        return outcome

    return await asyncio.gather(
        *(
            predict_outcome(job_id, indexed_job)
            for job_id, job in state.jobs.items()
            if not job.is_ended or job_id == state.latest_job_id or _is_ended_by_recovery(state, job_id)
            if job.version.digest and (indexed_job := archive.job_index.get_job(job_id))
        )
    )


def _is_ended_by_recovery(state: LogState, job_id: str) -> bool:
    """The costs of a finished job, or of one that an upgrade has stopped, can still be open."""
    job, costs = state.jobs[job_id], state.privacy_costs.jobs.get(job_id, JobCosts())
    return job.is_active or (bool(job_id) and job.status != "queued" and costs.state == "open")


def _add_model(outcome: JobOutcome, model: GlobalModel) -> JobOutcome:
    """The index knows the job's settings only if its last checkpoint is available."""
    return replace(
        outcome,
        job=replace(
            outcome.job,
            name=model.job.name,
            job_id=model.job_id,
            planned_round_count=model.job.rounds,
            statistic_key=model.statistic_key,
        ),
        privacy=model.job.privacy,
        has_statistic=model.statistic is not None,
        earlier_round_count=None if model.digest == outcome.job.version_digest else model.round_count,
    )
