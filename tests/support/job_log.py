"""A round log of interleaved jobs with real models, in one real store that commits each entry at once."""

from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from padsum.coordinator.archive import Archive
from padsum.coordinator.job_changes import end_interrupted_jobs
from padsum.coordinator.models import ModelStore
from padsum.coordinator.round_log import RoundStore
from padsum.learning.job import JobSpec
from padsum.learning.model import create_model
from padsum.protocol.log import (
    ENTRY_FORMAT_VERSION,
    Entry,
    JobChanged,
    JobSummary,
    LogRecovered,
    RoundAbandoned,
    RoundClosed,
    RoundSaved,
    RoundsReserved,
)
from padsum.protocol.signing import compute_digest
from padsum.replication.errors import BlobUnavailableError
from padsum.replication.records import Ballot, LogRecord
from tests.support.aggregates import build_aggregate

PARTICIPANT_IDS = tuple(range(14))


class JobLog(RoundStore):
    """It also stands for the RoundReplica and the RoundLeadership."""

    term = 1

    def __init__(self, directory):
        super().__init__(directory)
        # By digest, every model that was committed.
        self.models = {}

    def get_round_leadership(self):
        return SimpleNamespace(commit=self.commit, confirm_term=self.probe_disk, run_in_term=lambda call: call)

    def require_verified_log(self):
        pass

    async def read_entries(self, first_index, count):
        return [record.entry for record in await self.read_records(first_index, count)]

    async def read_blob(self, digest):
        if (data := await super().read_blob(digest)) is None:
            raise BlobUnavailableError(f"no intact copy of blob {digest.hex()}")
        return data

    async def commit(self, body, blobs=()):
        async with self.lock:
            index, previous_hash = self.state.index + 1, self.state.head_hash
            entry = Entry(index, previous_hash, self.term, 0, float(index), body, b"", ENTRY_FORMAT_VERSION)
            record = LogRecord(entry, Ballot(1, self.term, index), index)
            await self.append_records([record], {compute_digest(blob): blob for blob in blobs})
        return entry

    async def start_job(self, name, status="running", **settings):
        number = self.state.last_job_number + 1
        model = create_model(JobSpec(name=name, parameter_count=1000, **settings), job_number=number)
        self.models[model.digest] = model
        body = JobChanged(status, model.digest, True, model.job_id, JobSummary(number, name))
        await self.commit(body, [model.serialize()])
        return model.job_id

    async def close_round(self, job_id):
        await self.commit(RoundsReserved(round_id := self.state.next_round_id, 1))
        await self.commit(RoundClosed(round_id, bytes(32), PARTICIPANT_IDS, b"", job_id=job_id))

    async def abandon_round(self, job_id):
        await self.commit(RoundAbandoned(await self._get_closed_round_id(job_id), "test", job_id=job_id))

    async def save_round(self, job_id, has_checkpoint=False):
        round_id, job = await self._get_closed_round_id(job_id), self.state.jobs[job_id]
        model = self.models[job.version.digest]
        total = np.random.default_rng(round_id).integers(-9, 9, model.task.length, np.int32)
        aggregate = build_aggregate(total, round_id, PARTICIPANT_IDS)
        body = RoundSaved(round_id, PARTICIPANT_IDS, job.closed_round_count, compute_digest(aggregate), b"", False)
        model = model.apply_aggregate(total, body.summary)
        self.models[model.digest] = model
        body = replace(body, model_digest=model.digest, has_checkpoint=has_checkpoint, job_id=job_id)
        body = replace(
            body, job_round_count=model.round_count, job_spent_cost=model.spent_cost, is_last=model.is_finished
        )
        return await self.commit(body, [aggregate, model.serialize()] if has_checkpoint else [aggregate])

    async def force_recovery(self):
        self.term += 1
        await self.commit(LogRecovered(self.state.next_round_id + 1000, is_forced=True))

    async def end_jobs(self, accepted_loss):
        """Act as a new leader."""
        models = ModelStore(self)
        models.accepted_loss = accepted_loss
        await end_interrupted_jobs(self, self.state, models, Archive(self, self.directory))

    async def _get_closed_round_id(self, job_id):
        if not self.state.jobs[job_id].closed_entries:
            await self.close_round(job_id)
        return self.state.jobs[job_id].active_round_ids[0]
