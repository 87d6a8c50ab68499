"""The entries about jobs that a leader commits after a forced recovery, before its term serves operators."""

import asyncio

from padsum.coordinator.archive import Archive
from padsum.coordinator.models import ModelStore
from padsum.coordinator.placeholder import create_placeholder_model
from padsum.coordinator.replica import RoundLeadership
from padsum.protocol.log import JobChanged, JobStatus, LogRecovered, LogState
from padsum.protocol.model import Model
from padsum.replication.errors import BlobUnavailableError

MISSING_BLOB_DELAY_S = 5.0


async def replace_discarded_job(
    leadership: RoundLeadership, state: LogState, models: ModelStore, archive: Archive
) -> None:
    """Commit a stopped placeholder job if no model of the last job remains, and the operator has discarded that job."""
    if not _is_job_reissued(state) or models.accepted_loss.discarded_digest != state.version.digest:
        return
    await asyncio.sleep(MISSING_BLOB_DELAY_S)
    if await models.find_recoverable_model() is None:
        model = await create_placeholder_model(archive)
        await leadership.commit(JobChanged("stopped", model.digest, is_new_job=True), [model.serialize()])


async def pause_recovered_job(leadership: RoundLeadership, state: LogState, models: ModelStore) -> None:
    """Pause a job that a forced recovery has reissued, because the lost entries may have stopped or replaced it.

    Every leader calls this before its first round, so a crash after the recovery's entry cannot skip it. If the
    recovered log lacks a blob of its last model, the job returns to the last model that remains. Raise
    BlobUnavailableError if that is earlier than the model that the operator has accepted.
    """
    if not _is_job_reissued(state):
        return
    try:
        history = await models.get_history(state)
        model = history.model if history is not None and state.job_status == "running" else None
    except BlobUnavailableError:
        if (model := await _find_accepted_model(state, models)) is not None:
            # A peer that has just restarted may still supply the blob.
            await asyncio.sleep(MISSING_BLOB_DELAY_S)
            model = await _find_accepted_model(state, models)
        if model is None:
            raise
    if model is not None:
        status: JobStatus = "stopped" if state.job_status == "stopped" else "paused"
        await leadership.commit(JobChanged(status, model.digest, is_new_job=False), [model.serialize()])


def _is_job_reissued(state: LogState) -> bool:
    entry = state.version_entry
    return state.job_status is not None and entry is not None and isinstance(entry.body, LogRecovered)


async def _find_accepted_model(state: LogState, models: ModelStore) -> Model | None:
    """A blob that has become available since the operator's request makes the loss smaller than `accepted_loss`."""
    model, loss = await models.find_recoverable_model(), models.accepted_loss
    is_accepted = model is not None and (
        model.digest in (state.version.digest, loss.remaining_digest)
        or loss.discarded_digest == state.version.digest
        or await models.is_later_model(model.digest, loss.remaining_digest)
    )
    return model if is_accepted else None
