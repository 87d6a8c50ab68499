"""Finds the missing blobs whose loss an operator has accepted with `padsum recover`. They await no repair."""

import asyncio
import contextlib
from collections.abc import Collection
from dataclasses import dataclass, field

from padsum.legacy.log_state import UNNAMED_JOB_ID
from padsum.protocol.log import Entry, JobChanged, LogRecovered, LogState, RoundSaved
from padsum.replication.errors import ReplicationError
from padsum.replication.store import ReplicaStore
from padsum.tasks import ConditionNotifier

CHECK_INTERVAL_S = 1.0


@dataclass
class _Versions:
    """One job's versions: the last entry of each model by its digest, and the entries that lack a blob."""

    indexes: dict[bytes, int] = field(default_factory=dict)
    damaged_entries: list[Entry] = field(default_factory=list)
    last_index: int = 0


async def find_discarded_entries(store: ReplicaStore[Entry, LogState], damaged: Collection[Entry]) -> set[bytes]:
    """Return the hashes of those of `damaged` whose job a forced recovery has ended with an earlier model, or none."""
    damaged_indexes, end_index = {entry.index for entry in damaged}, store.state.index + 1
    jobs, recovery_index, hashes = dict[str, _Versions](), 0, set[bytes]()
    async for entry in store.iterate_entries(min(damaged_indexes, default=end_index), end_index):
        if isinstance(body := entry.body, LogRecovered) and body.is_forced:
            recovery_index = entry.index
        if not isinstance(body, RoundSaved | JobChanged):
            continue
        # A job of a release up to 0.4.0 lasts until the next one starts, or until an entry names it.
        if isinstance(body, JobChanged) and (unnamed := jobs.pop(UNNAMED_JOB_ID, None)) and not body.is_new_job:
            jobs[body.job_id] = unnamed
        if entry.index in damaged_indexes:
            jobs.setdefault(body.job_id, _Versions())
        if (job := jobs.get(body.job_id)) is None:
            continue
        if isinstance(body, JobChanged) and body.status == "stopped" and 0 < job.last_index < recovery_index:
            kept_index = job.indexes.get(body.model_digest, 0)
            hashes.update(item.entry_hash for item in job.damaged_entries if item.index > kept_index)
        job.indexes[body.model_digest] = job.last_index = entry.index
        if entry.index in damaged_indexes:
            job.damaged_entries.append(entry)
    return hashes


async def watch_discarded_entries(store: ReplicaStore[Entry, LogState], polled: ConditionNotifier) -> None:
    """Keep `store.discarded_hashes` current, until cancelled."""
    checked_inputs = None
    while True:
        await polled.wait_until(lambda: store.discarded_hashes or (store.damaged_blobs and store.state.recovery_term))
        term, jobs = store.state.forced_recovery_term, store.state.jobs.values()
        damaged = [entry for entry in store.damaged_blobs.values() if entry.term < term]
        inputs = {entry.entry_hash for entry in damaged}, [job.checkpoint for job in jobs if job.status == "stopped"]
        with contextlib.suppress(ReplicationError):
            if inputs != checked_inputs:
                store.discarded_hashes, checked_inputs = await find_discarded_entries(store, damaged), inputs
        await asyncio.sleep(CHECK_INTERVAL_S)
