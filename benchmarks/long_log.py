"""Times the job list, the dashboard's history and searches in a long synthetic log."""

import argparse
import asyncio
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from padsum.coordinator.archive import Archive
from padsum.coordinator.round_log import RoundStore
from padsum.dashboard.history import build_history
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel, create_model
from padsum.masking.layout import Layout
from padsum.masking.policy import Policy
from padsum.masking.task import Task
from padsum.operations.backup_files import BackupLog, BackupManifest, write_manifest
from padsum.protocol.log import ENTRY_FORMAT_VERSION, Entry, JobChanged, RoundClosed, RoundSaved, RoundsReserved
from padsum.protocol.plan import RoundPlan
from padsum.replication.records import Ballot, LogRecord

HOSPITAL_IDS = tuple(range(40))
DIGEST = bytes(32)


def create_finished_model(round_count):
    """The log has no aggregates to replay, so one model stands for each job's first and last version."""
    model = create_model(JobSpec(rounds=round_count))
    progress = replace(model.progress, round_count=round_count, spent_costs={"train": model.progress.budget})
    return GlobalModel(progress, model._arrays)


def iterate_bodies(model, round_ids):
    layout = Layout("striped", HOSPITAL_IDS, HOSPITAL_IDS)
    yield JobChanged("running", model.digest, True)
    yield RoundsReserved(round_ids[0], len(round_ids))
    for round_count, round_id in enumerate(round_ids, 1):
        plan = RoundPlan(round_id, 1, 1, DIGEST, Task("test", 1, 1), Policy(4, 14), layout, DIGEST, 25.0)
        yield RoundClosed(round_id, DIGEST, HOSPITAL_IDS, DIGEST, plan)
        cost = model.progress.budget * round_count / len(round_ids)
        yield RoundSaved(
            round_id,
            HOSPITAL_IDS,
            1,
            DIGEST,
            DIGEST,
            False,
            encoding=b"",
            job_round_count=round_count,
            job_spent_cost=cost,
        )
    yield JobChanged("stopped", model.digest, False)


async def write_backup(directory, round_count, job_count):
    job_round_count = round_count // job_count
    async with RoundStore(directory) as store:
        for first_round_id in range(1, round_count, job_round_count):
            model, records = create_finished_model(job_round_count), []
            index, entry_hash = store.head_state.index, store.head_state.head_hash
            for body in iterate_bodies(model, range(first_round_id, first_round_id + job_round_count)):
                entry = Entry(index + 1, entry_hash, 1, 0, time.time(), body, bytes(64), ENTRY_FORMAT_VERSION)
                records.append(LogRecord(entry, Ballot(), index))
                index, entry_hash = entry.index, entry.entry_hash
            await store.append_records(records, {model.digest: model.serialize()})
    write_manifest(
        directory,
        BackupManifest(1, federation_name="test", authority_public_key=DIGEST, index=index, entry_hash=entry_hash),
    )


async def time_operation(description, operation):
    started_at = time.process_time()
    result = await operation
    print(f"{description}: {1000 * (time.process_time() - started_at):.0f} ms of CPU time")
    return result


async def run_benchmark(directory, round_count, job_count):
    await write_backup(directory, round_count, job_count)
    log = BackupLog(directory)
    await time_operation("build the job index", Archive(log, directory).job_index.save_file(min_entry_count=1))
    jobs = await time_operation("list the jobs", Archive(log, directory).list_jobs())
    assert sum(job.round_count for job in jobs) == round_count
    progress = await time_operation("load the first job", Archive(log, directory).get_progress(1))
    assert progress.job_id == jobs[0].job_id
    history = await time_operation("build the dashboard's history", build_history(Archive(log, directory)))
    assert sum(column.bucket.saved_count for column in history.columns) == jobs[-1].round_count
    assert 7.9 < history.columns[-1].epsilon <= 8


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=100_000, help="A multiple of 1,000.")
    parser.add_argument("--jobs", type=int, default=20, help="A divisor of --rounds.")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name:
        asyncio.run(run_benchmark(Path(directory_name), arguments.rounds, arguments.jobs))
