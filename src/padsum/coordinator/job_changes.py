"""The entries that end a job after a forced recovery or an upgrade. A leader commits them before its first round."""

import asyncio

import msgspec
from msgspec.structs import replace

from padsum.coordinator.archive import Archive, find_last_model
from padsum.coordinator.models import ModelStore
from padsum.coordinator.replica import RoundLeadership
from padsum.learning.model import ReplayedModel
from padsum.legacy.costs import upgrade_costs
from padsum.protocol.costs import JobCosts, PrivacyCosts
from padsum.protocol.log import CostsMigrated, JobChanged, LogRecovered, LogState, RoundAbandoned
from padsum.protocol.model import Model
from padsum.replication.errors import BlobUnavailableError

MISSING_BLOB_DELAY_S = 5.0


async def end_interrupted_job(
    leadership: RoundLeadership, state: LogState, models: ModelStore, archive: Archive
) -> None:
    """Stop a job that a forced recovery has reissued, or that an earlier release has started.

    Every leader calls this, so a crash cannot skip it. If the recovered log lacks a blob of its last model, the job
    ends with the last model that remains, or with none if the operator has discarded it. Raise BlobUnavailableError if
    that is more than the operator has agreed to lose.
    """
    if not state.job.version.digest:
        return
    is_recovered = state.job.version_entry is not None and isinstance(state.job.version_entry.body, LogRecovered)
    try:
        history = await models.get_history(state, state.job_id)
        model, is_stored = history.model if history else None, True
    except BlobUnavailableError:
        if not (is_recovered and await _is_loss_accepted(state, models, await models.find_recoverable_model())):
            raise
        # A peer that has just restarted may still supply the blob.
        await asyncio.sleep(MISSING_BLOB_DELAY_S)
        model, is_stored = await models.find_recoverable_model(), False
        if not await _is_loss_accepted(state, models, model):
            raise
    if not (is_recovered or isinstance(model, ReplayedModel)):
        return
    costs = None if state.privacy_costs.jobs else await _read_earlier_costs(state, archive, is_recovered)
    if costs and is_recovered:
        await leadership.commit(CostsMigrated(costs))
    for round_id in state.job.active_round_ids:
        await leadership.commit(RoundAbandoned(round_id, "an upgrade has ended the job"))
    if model is None:
        await leadership.commit(JobChanged("stopped", b"", is_new_job=False))
    elif state.job.status != "stopped" or not is_stored:
        await leadership.commit(JobChanged("stopped", model.digest, False, model.job_id), [model.serialize()])
    if costs and not is_recovered:
        # After the stop, which would close the job's costs. No hospital has compared this log yet, so they stay open
        # until the next job, and a forced recovery before that marks them as lost.
        await leadership.commit(CostsMigrated(costs))


async def _is_loss_accepted(state: LogState, models: ModelStore, model: Model | None) -> bool:
    """A blob that has become available since the operator's request makes the loss smaller than `accepted_loss`."""
    loss = models.accepted_loss
    return loss.discarded_digest == state.job.version.digest or (
        model is not None
        and (
            model.digest in (state.job.version.digest, loss.remaining_digest)
            or await models.is_later_model(model.digest, loss.remaining_digest)
        )
    )


async def _read_earlier_costs(state: LogState, archive: Archive, is_recovered: bool) -> PrivacyCosts | None:
    """Return the costs in the last model that remains of an earlier release's log."""
    jobs = await archive.list_jobs()
    for job in reversed(jobs):
        if isinstance(model := await find_last_model(archive, job), ReplayedModel):
            fields = upgrade_costs(model.frozen.progress, state.job.closed_round_count if job is jobs[-1] else 0)
            costs = msgspec.convert(fields, dict[str, JobCosts])
            # No entry of an earlier release has a job ID, so a stop with one is that of a previous leader's upgrade.
            is_interrupted = job is jobs[-1] and (job.status != "stopped" or state.job_id == model.job_id)
            if (is_interrupted and is_recovered) or model.digest != job.version_digest:
                costs[model.job_id] = replace(costs[model.job_id], state="lost")
            elif is_interrupted:
                costs[model.job_id] = replace(costs[model.job_id], state="open")
            return PrivacyCosts(costs)
    return None
