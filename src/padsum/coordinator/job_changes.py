"""The entries about jobs that a leader commits without an operator's request."""

from padsum.coordinator.models import ModelStore
from padsum.coordinator.replica import RoundLeadership
from padsum.protocol.log import JobChanged, LogRecovered, LogState


async def pause_recovered_job(leadership: RoundLeadership, state: LogState, models: ModelStore) -> None:
    """Pause a job that a forced recovery has reissued, because the lost entries may have stopped or replaced it.

    Every leader calls this before its first round, so a crash after the recovery's entry cannot skip it.
    """
    is_recovered = state.version_entry is not None and isinstance(state.version_entry.body, LogRecovered)
    if is_recovered and state.job_status == "running" and (history := await models.get_history(state)) is not None:
        model = history.model
        await leadership.commit(JobChanged("paused", model.digest, is_new_job=False), [model.serialize()])
