"""A leader's term on an in-memory log, without hospitals."""

import asyncio
import contextlib
from unittest import mock

from msgspec.structs import replace

from padsum.coordinator import requests
from padsum.coordinator.cost_archive import read_archived_costs
from padsum.coordinator.job_control import JobControl
from padsum.coordinator.model_loading import ModelLoading
from padsum.coordinator.models import ModelStore
from padsum.coordinator.term import LeaderTerm
from padsum.learning.job import create_vector_job
from padsum.learning.model import create_model
from padsum.masking.policy import Policy
from padsum.protocol import log
from padsum.protocol.leader.machine import Leader
from padsum.protocol.log_transitions import apply_entry
from padsum.protocol.roster import Member, Roster, sign_roster
from padsum.protocol.signing import Signer, compute_digest
from padsum.replication.errors import BlobUnavailableError
from padsum.scheduling.settings import RoundSettings

HOSPITAL_COUNT = 30
POLICY = Policy(1, 11)
SIGNER = Signer(bytes(32))


class MemoryLog:
    """Acts as both the RoundReplica and its RoundLeadership. Reads and commits of a blob wait for its `gates` event."""

    is_lost = is_handing_over = is_drained = False
    pending_change_count = 0
    model_problem = None
    witnessed_job_ids = frozenset()

    def __init__(self):
        self.state, self.entries, self.blobs, self.gates = log.LogState(), [], {}, {}
        members = tuple(
            Member(key, f"hospital-{key}", Signer(b"%32d" % key).public_key) for key in range(HOSPITAL_COUNT)
        )
        self.apply_body(log.RosterChanged(sign_roster(Roster("test", 1, members, (), HOSPITAL_COUNT), SIGNER)))

    def apply_body(self, body):
        entry = log.create_entry(self.state, body, 1, 0, len(self.entries), SIGNER)
        self.state = apply_entry(self.state, entry)
        self.entries.append(entry)
        return entry

    async def append_entry(self, body, blobs=()):
        for blob in blobs:
            await self._pass_gate(compute_digest(blob))
            self.blobs[compute_digest(blob)] = blob
        return self.apply_body(body)

    commit = append_entry

    async def read_entries(self, first_index, count):
        return self.entries[first_index - 1 : first_index - 1 + count]

    async def read_blob(self, digest):
        await self._pass_gate(digest)
        if digest not in self.blobs:
            raise BlobUnavailableError("no replica has the blob")
        return self.blobs[digest]

    async def run_in_term(self, operation):
        return await operation

    async def wait_until_stored(self):
        await asyncio.sleep(0)

    async def wait_until_lost(self):
        await asyncio.Future()

    def get_storage_problem(self):
        return ""

    def get_unverified_reason(self):
        return None

    async def _pass_gate(self, digest):
        await (self.gates[digest].wait() if digest in self.gates else asyncio.sleep(0))


@contextlib.asynccontextmanager
async def run_term(memory_log, is_log_verified=lambda: True, **settings):
    """Yield the JobControl of a new leader of `memory_log`."""
    settings, loading = RoundSettings(**settings), ModelLoading(memory_log, ModelStore(memory_log), float)
    archived_costs = await read_archived_costs(memory_log, memory_log.state)
    leader = Leader(1, memory_log.state, {}, {}, POLICY, settings, 0.0, archived_costs=archived_costs)
    term = LeaderTerm(leader, memory_log, memory_log, mock.Mock(), settings, "coordinator-0", [], loading.errors)
    archive = mock.AsyncMock(**{"list_jobs.return_value": []})
    control = JobControl(term, archive, POLICY, settings, is_log_verified, lambda: memory_log.witnessed_job_ids)
    task = asyncio.create_task(term.run(loading.serve_jobs(term), control.run()))
    try:
        yield control
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task


async def create_job(control, **settings):
    return create_model(replace(create_vector_job(10), **settings), job_number=await control.reserve_number())


async def start_job(control, **settings):
    """Return the job's first model."""
    await control.start_job(requests.StartJob((model := await create_job(control, **settings)).serialize()))
    return model
