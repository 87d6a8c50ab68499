"""Moves the costs of closed jobs from the log's state, which every segment repeats, to a chain of entries."""

import logging
from collections.abc import Callable

from padsum.coordinator.log_reader import LogReader
from padsum.coordinator.term import LeaderTerm
from padsum.errors import PadsumError
from padsum.protocol.costs import JobCosts, PrivacyCosts
from padsum.protocol.log import CostsArchived, LogState
from padsum.protocol.log_transitions import list_archivable_ids
from padsum.replication.errors import DamagedLogError, ReplicationError
from padsum.replication.records import get_segment_name

# Each new leader reads one entry per this many jobs.
BATCH_JOB_COUNT = 32
INTERVAL_S = 0.5

logger = logging.getLogger(__name__)


class CostsUnavailableError(ReplicationError):
    """No reachable replica can supply a CostsArchived entry."""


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
    """Return all costs that have left `state`, by job ID. Raise CostsUnavailableError if one is missing.

    A site that has lost its ledger would take a missing job for one that has cost it nothing.
    """
    batches, index = [], state.archived_costs_index or 0
    while index:
        subject = f"entry index={index}, with the privacy costs of ended jobs,"
        try:
            entries = await log.read_entries(index, 1)
        except DamagedLogError as error:
            raise CostsUnavailableError(
                f"{subject} is damaged at every reachable coordinator; start one that has "
                f"replica/log/{get_segment_name(error.first_index)}, or copy that file from a backup; to give up the "
                "rounds from there on, restart all with that file and all later ones moved away, and run "
                "`padsum recover`"
            ) from error
        except PadsumError as error:
            raise CostsUnavailableError(f"{subject} is unreadable at every reachable coordinator: {error}") from error
        if not (entries and isinstance(body := entries[0].body, CostsArchived)):
            raise CostsUnavailableError(f"{subject} is not in the log")
        batches.append(body.privacy_costs.jobs)
        index = body.previous_index
    return {job_id: costs for batch in reversed(batches) for job_id, costs in batch.items()}
