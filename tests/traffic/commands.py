"""The operator's commands and reads, each recorded with its outcome."""

import asyncio
import contextlib
import hashlib
import subprocess
import sys

from padsum.bench.monitor import fetch_snapshot
from padsum.bench.records import append_record
from padsum.clock import get_monotonic_time
from padsum.errors import PadsumError
from padsum.operations.results import open_results
from tests.traffic.recording import BACKUP_DIRECTORY_NAME, OPERATION_FILE_NAME, Operation

POLL_INTERVAL_S = 0.5
LIVENESS_TIMEOUT_S = 180.0
MEAN_COMMAND_GAP_S = 3.0
MEAN_DISRUPTION_GAP_S = 12.0


def is_running(job):
    return job.status == "running" and not job.is_finished


class Operator:
    def __init__(self, harness, client):
        self.harness, self.client = harness, client
        self.federation_directory = harness.layout.cluster_directory
        self.backup_directory = harness.layout.directory / BACKUP_DIRECTORY_NAME
        # A backup directory has one writer, and no reader meanwhile.
        self.backup_lock = asyncio.Lock()
        self.record_operation("start", harness.started_at)

    def record_operation(self, name, started_at, **fields):
        operation = Operation(name, started_at, get_monotonic_time(), **fields)
        append_record(self.harness.layout.directory / OPERATION_FILE_NAME, operation)
        if operation.error or not operation.digest:
            outcome = f" failed: {operation.error}" if operation.error else ""
            self.harness.show_event(f"{name} {operation.job_id}".strip() + outcome)

    async def run_command(self, name, *arguments, directory=None, **fields):
        """Run `padsum NAME DIRECTORY ARGUMENTS`, and return the CompletedProcess."""
        started_at, directory = get_monotonic_time(), directory or self.federation_directory
        command = [sys.executable, "-P", "-m", "padsum", *name.split(), *map(str, (directory, *arguments))]
        result = await asyncio.to_thread(
            subprocess.run, command, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False
        )
        error = f"exit code {result.returncode}: {result.stderr.strip()}" if result.returncode else ""
        has_crashed = "Traceback" in result.stderr
        self.record_operation(
            name, started_at, **fields | {"is_required": True} if has_crashed else fields, error=error
        )
        return result

    async def repeat_command(self, name, *arguments):
        async def has_succeeded():
            return not (await self.run_command(name, *arguments)).returncode

        await self.wait_until(has_succeeded, f"{name} succeeds")

    async def change_roster(self, name, *arguments, **fields):
        if (await self.run_command(name, *arguments, **fields)).returncode:
            await self.repeat_command("member publish")

    async def list_jobs(self):
        """Return no job while no coordinator leads."""
        with contextlib.suppress(PadsumError):
            return await self.client.list_jobs()
        return []

    async def read_models(self, source, name, started_at=None, **fields):
        """Read the last model of each job. With `started_at`, `source` is a copy from that time."""
        try:
            jobs = await source.list_jobs()
        except PadsumError as error:
            self.record_operation(name, get_monotonic_time(), error=str(error), **fields)
            return
        for job in jobs:
            read_at = started_at or get_monotonic_time()
            try:
                result = {"digest": hashlib.sha256((await source.get_model(None, job.number)).model).digest()}
            except PadsumError as error:
                result = {"error": str(error)}
            self.record_operation(name, read_at, job_id=job.job_id or "", **result, **fields)

    async def read_current_models(self):
        await self.read_models(self.client, "read model", is_current=True)

    async def back_up_and_prune(self):
        await self.back_up("--retention-days", 0)

    async def back_up(self, *arguments, is_required=False):
        """Return whether the backup has succeeded. It must then give every job's model."""
        async with self.backup_lock:
            started_at = get_monotonic_time()
            result = await self.run_command("backup", self.backup_directory, *arguments, is_required=is_required)
            if not result.returncode:
                # A backup without a leader warns that it may lack later rounds.
                async with open_results(self.backup_directory) as archive:
                    fields = {"is_required": True, "is_current": not result.stderr}
                    await self.read_models(archive, "read backup", started_at, **fields)
            return not result.returncode

    async def wait_until(self, is_reached, description, timeout_s=LIVENESS_TIMEOUT_S, is_required=True):
        """Return whether `await is_reached()` has become true."""
        started_at = get_monotonic_time()
        while not (result := await is_reached()) and get_monotonic_time() < started_at + timeout_s:
            await asyncio.sleep(POLL_INTERVAL_S)
        error = "" if result else f"timeout_s={timeout_s:g}; {(await fetch_snapshot(self.client)).summary}"
        self.record_operation(f"wait until {description}", started_at, error=error, is_required=is_required)
        return result

    async def wait_for_replicas(self, **options):
        """Wait until every replica has caught up and votes, in a log that the hospitals have verified."""

        async def are_replicas_ready():
            snapshot = await fetch_snapshot(self.client)
            return snapshot.are_replicas_ready and not snapshot.fields["replication"].get("waiting_for")

        return await self.wait_until(are_replicas_ready, "all replicas vote", **options)

    async def wait_for_rounds(self, job_count=1, **options):
        """Wait for `job_count` jobs, and until each running one has saved another round."""
        first_counts = {}

        async def have_jobs_advanced():
            jobs = await self.list_jobs()
            counts = {job.job_id: job.saved_round_count for job in jobs if is_running(job)}
            gains = [value - first_counts.setdefault(job_id, value) for job_id, value in counts.items()]
            return len(jobs) >= job_count and all(gains)

        return await self.wait_until(have_jobs_advanced, "each running job saves a round", **options)
