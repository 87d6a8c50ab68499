"""Moves the costs of closed jobs from the log's state, which every segment repeats, to a chain of entries."""

import logging
from collections.abc import Callable

from padsum.coordinator.log_reader import LogReader
from padsum.coordinator.term import LeaderTerm
from padsum.errors import PadsumError
from padsum.protocol.costs import JobCosts, PrivacyCosts
from padsum.protocol.log import CostsArchived, LogState
from padsum.protocol.log_transitions import list_archivable_ids
from padsum.replication.errors import ReplicationError

# Each new leader reads one entry per this many jobs.
BATCH_JOB_COUNT = 32
INTERVAL_S = 0.5

logger = logging.getLogger(__name__)


def build_archive_entry(state: LogState) -> CostsArchived | None:
    """Return None until a whole batch is due."""
    if len(job_ids := list_archivable_ids(state)[:BATCH_JOB_COUNT]) < BATCH_JOB_COUNT:
        return None
    costs = PrivacyCosts({job_id: state.privacy_costs.jobs[job_id] for job_id in job_ids})
    return CostsArchived(costs, state.archived_costs_index or 0)


async def archive_costs(term: LeaderTerm, is_log_verified: Callable[[], bool]) -> None:
    """Commit each batch, until cancelled."""
    while True:
        if (body := build_archive_entry(term.leader.state)) is not None and is_log_verified():
            try:
                await term.commit_change(body)
            except (OSError, PadsumError) as error:
                logger.warning("cannot archive the costs of ended jobs yet: %s", error)
        await term.jobs_changed.wait(INTERVAL_S)


async def read_archived_costs(log: LogReader, state: LogState) -> dict[str, JobCosts]:
    """Return all costs that have left `state`, by job ID. Raise ReplicationError if no replica can supply one.

    A site that has lost its ledger would take a missing job for one that has cost it nothing.
    """
    batches, index = [], state.archived_costs_index or 0
    while index:
        subject = f"entry index={index}, with the privacy costs of ended jobs,"
        try:
            entries = await log.read_entries(index, 1)
        except PadsumError as error:
            raise ReplicationError(f"{subject} is unreadable at every reachable coordinator: {error}") from error
        if not (entries and isinstance(body := entries[0].body, CostsArchived)):
            raise ReplicationError(f"{subject} is not in the log")
        batches.append(body.privacy_costs.jobs)
        index = body.previous_index
    return {job_id: costs for batch in reversed(batches) for job_id, costs in batch.items()}
