"""Every job's model rebuilds after any sequence of rounds, prunes, backups, restores and recoveries."""

import contextlib
import random
from types import SimpleNamespace

import pytest

from padsum.coordinator import job_changes, retention
from padsum.coordinator.archive import Archive
from padsum.coordinator.log_summary import predict_outcomes
from padsum.coordinator.maintenance_requests import PruneAggregates, RecordBackup
from padsum.coordinator.models import ModelStore
from padsum.operations import backup, restore
from padsum.operations.recovery import RecoveryPlan
from padsum.operations.results import open_results
from padsum.protocol.log import JobChanged, JobSchedule, JobScheduled
from padsum.protocol.signing import compute_digest
from padsum.replication import pruning
from padsum.replication.messages import FetchBlob
from padsum.replication.records import LogPosition
from padsum.transport.rpc import RemoteError
from tests.replication.test_store import LocalSource
from tests.support.job_log import JobLog

STEP_COUNT = 45
CONFIG = SimpleNamespace(roster=SimpleNamespace(federation_name="test"), federation_key=b"key")


class World:
    """One coordinator and its backup. It is also the OperatorClient of `create_backup`."""

    def __init__(self, directory, seed, exit_stack):
        self.directory, self.generator, self.exit_stack = directory, random.Random(seed), exit_stack
        self.coordinators, self.generation = {0: self}, 0

    async def get_log_position(self, index=None):
        (entry,) = await self.log.read_entries(min(index or self.log.state.index, self.log.state.index), 1)
        return LogPosition(entry.index, entry.entry_hash)

    async def get_replica_statuses(self):
        own_replica = SimpleNamespace(deferred_entry_count=0)
        return {0: SimpleNamespace(commit_index=self.log.state.index, leader_id=0, own_replica=own_replica)}

    async def call_all(self, request, reply_type):
        assert isinstance(request, RecordBackup)
        return {0: None}

    async def transfer(self, request, reply_type, timeout_s):
        if not isinstance(request, FetchBlob):
            return await LocalSource(self.log).call(request, reply_type)
        if (data := self.log.blobs.read_blob(request.digest)) is None:
            raise RemoteError("no such blob")
        return data

    @property
    def backup_directory(self):
        return self.directory / f"backup-{self.generation}"

    async def open_log(self):
        self.log = await self.exit_stack.enter_async_context(JobLog(self.directory / f"data-{self.generation}/replica"))

    def list_job_ids(self, *statuses):
        return [job_id for job_id, job in self.log.state.jobs.items() if job.status in statuses]

    async def run_rounds(self):
        """Each job is four times as fast as the previous one, and rounds stay closed while others are saved."""
        while len(job_ids := self.list_job_ids("running")) < 3:
            await self.log.start_job("job")
        for job_id in self.generator.choices(job_ids, [4**rank for rank in range(len(job_ids))], k=5):
            if not self.log.state.jobs[other_id := self.generator.choice(job_ids)].closed_entries:
                await self.log.close_round(other_id)
            if self.generator.random() < 0.1:
                await self.log.abandon_round(job_id)
            await self.log.save_round(job_id, has_checkpoint=len(self.log.state.jobs[job_id].step_indexes) == 2)

    async def change_job(self):
        for job_id in self.generator.sample(job_ids := self.list_job_ids("running", "paused"), min(len(job_ids), 1)):
            if (status := self.generator.choice(("running", "paused", "stopped"))) != "stopped":
                await self.log.commit(JobScheduled(job_id, status, JobSchedule()))
                return
            await self.log.abandon_round(job_id)
            model = self.log.models[self.log.state.jobs[job_id].version.digest]
            await self.log.commit(JobChanged(status, model.digest, False, job_id), [model.serialize()])

    async def prune_log(self):
        log, archive = self.log, Archive(self.log, self.log.directory)
        round_id = log.state.next_round_id - self.generator.randrange(8)
        job_number = self.generator.choice((None, None, self.generator.randint(1, log.state.last_job_number)))
        kept_digests = await self.list_intact_digests(round_id, job_number)
        await retention.prune_aggregates(log, archive, PruneAggregates(round_id, job_number))
        await pruning.delete_pruned_blobs(log)
        assert await self.list_intact_digests(round_id, job_number) == kept_digests

    async def list_intact_digests(self, first_round_id, pruned_number):
        """Return the aggregates outside the scope of a prune."""
        numbers = {job.job_id: job.number for job in await Archive(self.log, self.log.directory).list_jobs()}
        return [
            body.aggregate_digest
            for entry in await self.log.read_entries(1, self.log.state.index)
            if hasattr(body := entry.body, "aggregate_digest") and self.log.blobs.read_blob(body.aggregate_digest)
            if body.round_id >= first_round_id or pruned_number not in (None, numbers[body.job_id])
        ]

    async def back_up_log(self):
        await backup.create_backup(CONFIG, self.backup_directory)
        async with open_results(self.backup_directory) as archive:
            await self.check_exports(archive)

    async def restore_backup(self):
        if (backup_directory := self.backup_directory).exists():
            self.generation, former = self.generation + 1, self.log
            data_directory = self.directory / f"data-{self.generation}"
            config = SimpleNamespace(bundle_directory=self.directory, data_directory=data_directory, **vars(CONFIG))
            await restore.restore_backup(config, backup_directory)
            await self.open_log()
            self.log.models, self.log.term = former.models, former.term
            await self.recover_log()

    async def lose_aggregate(self):
        for job in [job for job in self.log.state.jobs.values() if job.step_indexes][:1]:
            (entry,) = await self.log.read_entries(self.generator.choice(job.step_indexes), 1)
            self.log.blobs.delete_blobs([entry.body.aggregate_digest])
            await self.recover_log()

    async def recover_log(self):
        log = self.log
        outcomes = await predict_outcomes(Archive(log, log.directory), log.state, log.state)
        await log.force_recovery()
        await log.end_jobs(RecoveryPlan(SimpleNamespace(outcomes=outcomes), []).model_loss)
        assert not self.list_job_ids("running", "paused")
        assert all(log.state.jobs[item.job.job_id].version.digest == item.remaining_digest for item in outcomes)

    async def check_exports(self, archive):
        bodies = [entry.body for entry in await self.log.read_entries(1, self.log.state.index)]
        expected_digests = {body.job_id: body.model_digest for body in bodies if hasattr(body, "model_digest")}
        assert expected_digests == {
            job.job_id: compute_digest((await archive.get_model(job_number=job.number)).model)
            for job in await archive.list_jobs()
        }

    async def check_models(self):
        await self.check_exports(Archive(self.log, self.log.directory))
        for job_id, job in self.log.state.jobs.items():
            assert (await ModelStore(self.log).get_history(self.log.state, job_id)).model.digest == job.version.digest


@pytest.mark.parametrize("seed", range(4))
async def test_every_model_rebuilds(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(job_changes, "MISSING_BLOB_DELAY_S", 0.0)
    monkeypatch.setattr("padsum.replication.segments.SEGMENT_ENTRY_COUNT", 32)
    monkeypatch.setattr(pruning, "PRUNE_BATCH_COUNT", 20 if seed % 2 else 1000)
    async with contextlib.AsyncExitStack() as exit_stack:
        world = World(tmp_path, seed, exit_stack)
        monkeypatch.setattr(backup, "OperatorClient", lambda *_, **__: contextlib.nullcontext(world))
        await world.open_log()
        weights = {world.run_rounds: 12, world.prune_log: 6, world.back_up_log: 3, world.change_job: 2}
        weights |= {world.restore_backup: 2, world.lose_aggregate: 1}
        for step in (world.run_rounds, *world.generator.choices(list(weights), weights.values(), k=STEP_COUNT)):
            await step()
            if step != world.run_rounds:
                await world.check_models()
        assert world.log.state.pruned_indexes
