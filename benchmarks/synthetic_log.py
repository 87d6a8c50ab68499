"""Writes a long log of ended jobs, with its blobs and job index, into the data directories of coordinators."""

import asyncio
import os
import shutil
import time
from concurrent.futures import ProcessPoolExecutor

from msgspec.structs import replace

from padsum.coordinator.job_index import FILE_NAME, JobIndex
from padsum.coordinator.models import create_configured_model, summarize_job
from padsum.coordinator.round_log import RoundStore
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel, create_model
from padsum.masking.layout import Layout
from padsum.masking.policy import Policy
from padsum.masking.task import Task
from padsum.protocol import log
from padsum.protocol.costs import RoundCost
from padsum.protocol.plan import RoundPlan
from padsum.protocol.signing import compute_digest
from padsum.replication.blobs import BlobFiles
from padsum.replication.records import Ballot, LogRecord

# No hospital of a small cluster is among them, so none asks for those jobs' models.
HOSPITAL_IDS = tuple(range(100, 140))
DIGEST = bytes(32)
BATCH_RECORD_COUNT = 4096
WRITER_COUNT = 2


def build_aggregate(round_id, size_bytes):
    return round_id.to_bytes(size_bytes)


def create_finished_model(job_number, round_count):
    """The aggregates cannot be replayed, so one model stands for each job's first and last version."""
    model = create_model(JobSpec(rounds=round_count), job_number=job_number)
    progress = replace(model.progress, round_count=round_count, spent_costs={"train": model.progress.budget})
    return GlobalModel(progress, model._arrays)


def iterate_bodies(model, job_number, round_ids, aggregate_bytes):
    layout, job_id, budget = Layout("striped", HOSPITAL_IDS, HOSPITAL_IDS), model.job_id, model.progress.budget
    summary = replace(summarize_job(model, job_number, f"job-{job_number}"), cohort_ids=HOSPITAL_IDS)
    plan = RoundPlan(0, 1, 1, DIGEST, Task("test", 1, 1), Policy(4, 14), layout, DIGEST, 25.0)
    cost = RoundCost(job_id, "train", budget, budget / len(round_ids), 1.0)
    yield log.JobChanged("running", model.digest, True, job_id, replace(summary, is_finished=False))
    yield log.RoundsReserved(round_ids[0], len(round_ids))
    for round_count, round_id in enumerate(round_ids, 1):
        plan = replace(plan, round_id=round_id)
        yield log.RoundClosed(round_id, DIGEST, HOSPITAL_IDS, DIGEST, plan, cost=cost, job_id=job_id)
        yield log.RoundSaved(
            round_id,
            HOSPITAL_IDS,
            round_count,
            compute_digest(build_aggregate(round_id, aggregate_bytes)),
            DIGEST,
            False,
            encoding=b"",
            job_round_count=round_count,
            job_spent_cost=round_count * cost.max_cost,
            job_id=job_id,
        )
    yield log.JobChanged("stopped", model.digest, False, job_id, summary)


def write_aggregates(directories, round_ids, aggregate_bytes):
    """Blobs never change, so the replicas share their files."""
    for round_id in round_ids:
        name = compute_digest(data := build_aggregate(round_id, aggregate_bytes)).hex()
        first_path, *other_paths = (f"{directory}/replica/blobs/{name[:2]}/{name}" for directory in directories)
        with open(first_path, "wb", buffering=0) as file:
            file.write(data)
        for path in other_paths:
            os.link(first_path, path)


class LogWriter:
    """Also a LogReader of the last batch, from which the job index follows without a second decoding."""

    def __init__(self, store, directory):
        self.store, self.state, self.blobs = store, store.head_state, {}
        self.job_index = JobIndex(self, directory)
        self._records, self._entries, self._last_entry = [], {}, None

    async def read_entries(self, first_index, count):
        return [self._entries[index] for index in range(first_index, first_index + count)]

    async def read_blob(self, digest):
        return self.blobs[digest]

    async def append_body(self, body):
        index, entry_hash = (self._last_entry.index, self._last_entry.entry_hash) if self._last_entry else (0, b"")
        entry = log.Entry(index + 1, entry_hash, 1, 0, time.time(), body, bytes(64), log.ENTRY_FORMAT_VERSION)
        self._records.append(LogRecord(entry, Ballot(1, 1, entry.index), index))
        self._last_entry = entry
        if len(self._records) == BATCH_RECORD_COUNT:
            await self.flush_records()

    async def flush_records(self):
        if self._records:
            await self.store.append_records(self._records, {})
            previous = list(self._entries.values())[-1:]
            self._entries = {entry.index: entry for entry in (*previous, *(item.entry for item in self._records))}
            self._records, self.state = [], self.store.head_state
            await self.job_index.read_jobs()


async def write_entries(directory, config, round_ranges, aggregate_bytes):
    """The configured job comes first, and still runs at the end. Return the models."""
    async with RoundStore(directory / "replica") as store:
        writer, model = LogWriter(store, directory), create_configured_model(config, config.job)
        writer.blobs[model.digest] = model.serialize()
        await writer.append_body(
            log.JobChanged("running", model.digest, True, model.job_id, summarize_job(model, 1, ""))
        )
        for job_number, round_ids in enumerate(round_ranges, 2):
            model = create_finished_model(job_number, len(round_ids))
            writer.blobs[model.digest] = model.serialize()
            for body in iterate_bodies(model, job_number, round_ids, aggregate_bytes):
                await writer.append_body(body)
        await writer.flush_records()
        await writer.job_index.save_file(min_entry_count=1)
        await store.save_progress(promised_generation=1)
    return writer.blobs


def write_logs(directories, config, round_count, job_count, aggregate_bytes):
    round_ids, job_round_count = range(1, round_count + 1), round_count // job_count
    for directory in directories:
        for prefix in range(256):
            (directory / "replica" / "blobs" / f"{prefix:02x}").mkdir(mode=0o700, parents=True)
    with ProcessPoolExecutor(WRITER_COUNT) as executor:
        writes = [
            executor.submit(write_aggregates, directories, round_ids[index::WRITER_COUNT], aggregate_bytes)
            for index in range(WRITER_COUNT)
        ]
        ranges = [round_ids[index : index + job_round_count] for index in range(0, round_count, job_round_count)]
        models = asyncio.run(write_entries(directories[0], config, ranges, aggregate_bytes))
        for write in writes:
            write.result()
    for directory in directories:
        BlobFiles(directory / "replica").write_blobs([(None, *item) for item in models.items()])
    for directory in directories[1:]:
        shutil.copytree(directories[0] / "replica" / "log", directory / "replica" / "log")
        for name in ("replica/progress", FILE_NAME):
            shutil.copy(directories[0] / name, directory / name)
    os.sync()
