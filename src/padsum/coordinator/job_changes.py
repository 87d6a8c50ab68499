"""The entries about jobs that a leader commits without an operator's request."""

import asyncio

from padsum.coordinator.models import ModelStore
from padsum.coordinator.replica import RoundLeadership
from padsum.protocol.log import JobChanged, JobStatus, LogRecovered, LogState
from padsum.replication.errors import BlobUnavailableError

MISSING_BLOB_DELAY_S = 5.0


async def pause_recovered_job(leadership: RoundLeadership, state: LogState, models: ModelStore) -> None:
    """Pause a job that a forced recovery has reissued, because the lost entries may have stopped or replaced it.

    Every leader calls this before its first round, so a crash after the recovery's entry cannot skip it. If the
    recovered log lacks a blob of its last model, the job returns to the last model that remains.
    """
    if (
        state.job_status is None
        or state.version_entry is None
        or not isinstance(state.version_entry.body, LogRecovered)
    ):
        return
    try:
        history = await models.get_history(state)
        model = history.model if history is not None and state.job_status == "running" else None
    except BlobUnavailableError:
        # A peer that has just restarted may still supply the blob.
        await asyncio.sleep(MISSING_BLOB_DELAY_S)
        model = await models.find_remaining_model()
    if model is not None:
        status: JobStatus = "stopped" if state.job_status == "stopped" else "paused"
        await leadership.commit(JobChanged(status, model.digest, is_new_job=False), [model.serialize()])
