"""The entries that end jobs after a forced recovery or an upgrade. A leader commits them before its first round."""

import asyncio
import logging

import msgspec
from msgspec.structs import replace

from padsum.coordinator import lost_starts
from padsum.coordinator.archive import Archive, find_last_model
from padsum.coordinator.maintenance_requests import ModelLoss
from padsum.coordinator.models import ModelStore
from padsum.coordinator.replica import RoundLeadership
from padsum.learning.model import ReplayedModel
from padsum.legacy.costs import upgrade_costs
from padsum.legacy.log_state import UNNAMED_JOB_ID
from padsum.protocol.costs import JobCosts, PrivacyCosts
from padsum.protocol.errors import ProtocolError
from padsum.protocol.history import ModelUpdateError
from padsum.protocol.job_errors import JobError, convert_job_errors
from padsum.protocol.log import (
    CostsMigrated,
    JobChanged,
    JobScheduled,
    JobSummary,
    LogState,
    RoundAbandoned,
)
from padsum.protocol.model import Model
from padsum.replication.errors import BlobUnavailableError, ReplicationError
from padsum.tasks import unwrap_task_errors

MISSING_BLOB_DELAY_S = 5.0

logger = logging.getLogger(__name__)


async def end_interrupted_jobs(
    leadership: RoundLeadership, state: LogState, models: ModelStore, archive: Archive
) -> None:
    """Stop the jobs whose rounds a forced recovery may have lost, or the one that an earlier release has started.

    Every leader calls this, so a crash cannot skip it. If the recovered log lacks a blob of a last model, that job
    ends with the last model that remains, or with none if the operator has discarded it. If that is more than the
    operator has agreed to lose, raise BlobUnavailableError, unless the job is already stopped or a queued job would
    then wait. A job whose model fails otherwise, as for lack of memory, is stopped without it.
    """

    async def end_job(job_id: str) -> BlobUnavailableError | None:
        try:
            with convert_job_errors(job_id):
                await _end_job(leadership, state, job_id, models, archive)
        except (JobError, ModelUpdateError, ProtocolError) as error:
            if not state.privacy_costs.jobs:
                # Only that model may have what an earlier release's jobs have spent, so no other job may start.
                raise ReplicationError(f"the model of job_id={job_id} cannot be loaded: {error}") from None
            logger.warning("the job's model cannot be loaded: %s", error, extra={"job_id": job_id})
            if lost_starts.is_recovered(job := state.jobs[job_id]) and job.status not in ("queued", "stopped"):
                await leadership.commit(JobScheduled(job_id, "stopped", job.schedule))
        except BlobUnavailableError as error:
            if (job := state.jobs[job_id]).status == "stopped" and job_id in state.privacy_costs.jobs:
                return None
            if all(other.status != "queued" for other in state.jobs.values()):
                return error
            if job.status not in ("queued", "stopped"):
                await leadership.commit(JobScheduled(job_id, "stopped", job.schedule))
        return None

    with unwrap_task_errors():
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(end_job(key)) for key in state.jobs if _may_end(state, key, models.accepted_loss)
            ]
    for task in tasks:
        if (error := task.result()) is not None:
            raise error


def _may_end(state: LogState, job_id: str, loss: ModelLoss) -> bool:
    """Return False if no model is needed to see that the job stays as it is."""
    job, costs = state.jobs[job_id], state.privacy_costs.jobs
    if job.status == "queued" or not job.version.digest:
        return lost_starts.is_recovered(job) and job.version.digest in loss.discarded_digests
    if not lost_starts.is_recovered(job):
        return job_id not in costs
    is_lost = job.status != "stopped" and (job_id not in costs or costs[job_id].state == "lost")
    return job.is_active or is_lost or job_id == state.latest_job_id


async def _end_job(
    leadership: RoundLeadership, state: LogState, job_id: str, models: ModelStore, archive: Archive
) -> None:
    is_recovered = lost_starts.is_recovered(job := state.jobs[job_id])
    try:
        history = await models.get_history(state, job_id)
        model, is_stored = history.model if history else None, True
    except BlobUnavailableError as error:
        if not is_recovered:
            raise
        await _find_accepted_model(archive, job_id, models.accepted_loss, error)
        # A peer that has just restarted may still supply the blob.
        await asyncio.sleep(MISSING_BLOB_DELAY_S)
        model, is_stored = await _find_accepted_model(archive, job_id, models.accepted_loss, error), False
    if not (is_recovered or isinstance(model, ReplayedModel)) or (job.status == "queued" and model is not None):
        return
    costs = None if state.privacy_costs.jobs else await _read_earlier_costs(state, archive, is_recovered)
    are_costs_final = is_recovered or job.status == "stopped"
    if costs and are_costs_final:
        await leadership.commit(CostsMigrated(costs))
    for round_id in job.active_round_ids:
        await leadership.commit(RoundAbandoned(round_id, "an upgrade has ended the job", job_id=job_id))
    if job.status == "queued":
        await leadership.commit(lost_starts.build_lost_costs(state, job_id))
    # A finished job that loses its last model has no longer finished.
    is_undone = job.is_finished and not (model and model.is_finished)
    summary = JobSummary(job.number, job.name, job.cohort_ids, False, job.model_bytes) if is_undone else None
    if model is None:
        await leadership.commit(JobChanged("stopped", b"", False, job_id, summary))
    elif job.status != "stopped" or not is_stored or job_id == UNNAMED_JOB_ID:
        # This also names a job that an earlier release has stopped. No message to a hospital can have an empty job ID.
        await leadership.commit(JobChanged("stopped", model.digest, False, model.job_id, summary), [model.serialize()])
    if costs and not are_costs_final:
        # After the stop, which would close the job's costs. No hospital has compared this log yet, so they stay open
        # until the next job, and a forced recovery before that marks them as lost.
        await leadership.commit(CostsMigrated(costs))


async def _find_accepted_model(archive: Archive, job_id: str, loss: ModelLoss, error: Exception) -> Model | None:
    """Return the job's last model that remains. Raise `error` if that loses more than `loss`.

    A blob that has become available since the operator's request makes the loss smaller.
    """
    await archive.job_index.read_jobs()
    if (job := archive.job_index.get_job(job_id)) is None:
        raise error
    model, last_digest = await archive.find_recoverable_model(job), job.info.version_digest
    if last_digest in loss.discarded_digests:
        return model
    if model is None or not (
        model.digest in (last_digest, *loss.remaining_digests)
        or await archive.is_later_model(job, model.digest, loss.remaining_digests)
    ):
        raise error
    return model


async def _read_earlier_costs(state: LogState, archive: Archive, is_recovered: bool) -> PrivacyCosts | None:
    """Return the costs in the last model that remains of an earlier release's log."""
    jobs = await archive.list_jobs()
    for job in reversed(jobs):
        if isinstance(model := await find_last_model(archive, job), ReplayedModel):
            closed_count = state.get_job(state.latest_job_id).closed_round_count if job is jobs[-1] else 0
            fields = upgrade_costs(model.frozen.progress, closed_count)
            costs = msgspec.convert(fields, dict[str, JobCosts])
            # No entry of an earlier release has a job ID, so a stop with one is that of a previous leader's upgrade.
            is_interrupted = job is jobs[-1] and (job.status != "stopped" or state.latest_job_id == model.job_id)
            if (is_interrupted and is_recovered) or model.digest != job.version_digest:
                costs[model.job_id] = replace(costs[model.job_id], state="lost")
            elif is_interrupted:
                costs[model.job_id] = replace(costs[model.job_id], state="open")
            return PrivacyCosts(costs)
    return None
