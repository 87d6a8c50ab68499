"""What happens to a cluster besides its timed faults: an operator's commands, and disruptions of disks."""

import asyncio
import contextlib
import random
import shutil

from padsum.bench import disks
from padsum.bench.jobs import list_jobs
from padsum.bench.provision import build_job_specs
from padsum.clock import get_monotonic_time
from padsum.config.toml import build_table, encode_table
from padsum.replication.errors import RestartRequestedError
from tests.traffic.cluster import MAX_ADDED_HOSPITAL_COUNT
from tests.traffic.commands import Operator, is_running
from tests.traffic.recording import read_disk
from tests.traffic.tap import READ_ERROR_SUFFIX, TAP_DIRECTORY_NAME

MEAN_COMMAND_GAP_S = 3.0
MEAN_DISRUPTION_GAP_S = 12.0
# After a restore, a cluster without a leader for this long needs `padsum recover`.
RESTORE_TIMEOUT_S = 25.0
MAX_RECOVERY_COUNT = 3
SHORT_JOB_ROUND_COUNT = 30
MAX_UNFINISHED_JOB_COUNT = 7
MAX_REMOVED_HOSPITAL_COUNT = 1


def get_node_id(node):
    return int(node.name.rpartition("-")[2])


class Script:
    def __init__(self, harness, client, seed):
        self.operator = Operator(harness, client)
        self._harness = harness
        self._generator = random.Random(f"script {seed}")
        self._scenario = harness.layout.read_scenario()
        self._coordinators = [node for node in harness.nodes.values() if node.role == "coordinator"]
        self._added_count = self._removed_count = 0
        self._read_error_names = set()

    async def run_randomly(self, duration_s):
        """The seed fixes the order of the steps. Their times and targets also depend on the cluster."""
        commands = [self.back_up_and_prune, self.prune, self.read_models, self.update_job] * 2
        commands += [self.pause_job, self.start_short_job, self.replace_job, self.change_leader, self.pause_site]
        commands += [self.change_members, self.change_members, self.replace_key, self.rotate_authority]
        disruptions = [self.wipe_disk, self.restore_old_disk, self.fail_reads, self.fail_reads]
        disruptions += [self.restart_coordinators, self.restore_majority, self.restore_all, self.restore_old_disks]
        ends_at = self._harness.started_at + duration_s

        async def run_steps(steps, mean_gap_s, generator):
            while True:
                for step in generator.sample(steps, len(steps)):
                    await asyncio.sleep(generator.uniform(0.5, 1.5) * mean_gap_s)
                    if get_monotonic_time() > ends_at:
                        return
                    await step()

        await self.wait_for_jobs(timeout_s=MEAN_DISRUPTION_GAP_S, is_required=False)
        await asyncio.gather(
            run_steps(commands, MEAN_COMMAND_GAP_S, random.Random(self._generator.random())),
            run_steps(disruptions, MEAN_DISRUPTION_GAP_S, random.Random(self._generator.random())),
        )
        await self.finish_run()

    async def wait_for_jobs(self, **options):
        await self.operator.wait_for_rounds(len(list_jobs(self._scenario)), **options)

    async def finish_run(self):
        """Every job goes on, and its model is then read from coordinators that have only their disks."""
        operator = self.operator
        await operator.wait_for_replicas()
        await operator.wait_for_rounds()
        await self.restart_coordinators()
        await operator.wait_for_rounds()
        await operator.read_models(operator.client, "read model", is_required=True, is_current=True)
        await operator.back_up(is_required=True)
        await operator.wait_for_replicas()
        for crash in self._harness.crashes:
            # A daemon exits if it cannot read its files at its start. Under the harness, `padsum restart` exits too.
            has_read_error = crash.node_name in self._read_error_names and "Input/output error" in crash.log_tail
            if not has_read_error and RestartRequestedError.__name__ not in crash.log_tail:
                error = f"{crash.node_name} exited with code {crash.exit_code}: {crash.log_tail}"
                operator.record_operation("keep running", get_monotonic_time(), error=error, is_required=True)

    def _list_hospitals(self):
        return [node for node in self._harness.nodes.values() if node.role == "hospital" and not node.is_retired]

    async def _draw_running_job(self):
        jobs = [job for job in await self.operator.list_jobs() if is_running(job)]
        return self._generator.choice(jobs) if jobs else None

    async def _run_job_command(self, name, job, *arguments):
        return await self.operator.run_command(name, "--job", job.job_id, *arguments, job_id=job.job_id)

    async def read_models(self):
        await self.operator.read_models(self.operator.client, "read model", is_current=True)

    async def back_up_and_prune(self):
        await self.operator.back_up("--retention-days", 0)

    async def prune(self):
        if (job := await self._draw_running_job()) and job.last_round_id:
            job_id = self._generator.choice(("", job.job_id))
            arguments = ["--yes", "--before-round", job.last_round_id, *(["--job", job_id] if job_id else [])]
            await self.operator.run_command("prune", *arguments, job_id=job_id, number=job.last_round_id)

    async def update_job(self):
        if job := await self._draw_running_job():
            assignment = self._generator.choice(("weight=2", "weight=1", f"rounds={job.planned_round_count + 1}"))
            await self._run_job_command("job update", job, "--set", assignment)

    async def pause_job(self):
        if job := await self._draw_running_job():
            await self._run_job_command("job pause", job)
            await self.back_up_and_prune()
            await self._run_job_command("job resume", job)

    async def pause_site(self):
        node = self._generator.choice(self._list_hospitals())
        fields = {"directory": self.operator.federation_directory / node.name, "number": get_node_id(node)}
        await self.operator.run_command("site pause", **fields)
        await self.read_models()
        await asyncio.sleep(MEAN_COMMAND_GAP_S)

        async def has_resumed():
            return not (await self.operator.run_command("site resume", **fields)).returncode

        await self.operator.wait_until(has_resumed, "the site has resumed")

    async def start_short_job(self):
        if sum(job.is_unfinished for job in await self.operator.list_jobs()) < MAX_UNFINISHED_JOB_COUNT:
            await self._start_job("fast", f"--set=rounds={SHORT_JOB_ROUND_COUNT}")

    async def _start_job(self, name, *arguments):
        specs = build_job_specs(self._scenario, self._harness.layout)
        job = next(job for job in specs if job.name == name)
        (path := self._harness.layout.directory / f"{name}.toml").write_bytes(encode_table(build_table(specs[job])))
        if cohort_ids := specs[job].hospital_ids:
            arguments += (
                f"--set=hospital_ids={sorted(set(cohort_ids) & set(map(get_node_id, self._list_hospitals())))}",
            )
        await self.operator.run_command("job start", path, f"--set=interval_s={job.interval_s}", *arguments)

    async def replace_job(self):
        if job := await self._draw_running_job():
            await self._run_job_command("job stop", job, "--yes")
            await self._continue_jobs()

    async def _continue_jobs(self):
        """Start a successor from the last model of each of the scenario's jobs that has ended."""
        jobs = await self.operator.list_jobs()
        for name in {job.name for job in jobs} - {job.name for job in jobs if job.is_unfinished}:
            job = next(job for job in reversed(jobs) if job.name == name)
            path = self._harness.layout.directory / f"{job.job_id}.safetensors"
            result = await self._run_job_command("export", job, "--output", path, "--overwrite")
            await self._start_job(name, *([] if result.returncode else ["--initial-model", path]))

    async def change_members(self):
        nodes, directory = self._harness.nodes, self.operator.federation_directory
        if self._added_count > self._removed_count < MAX_REMOVED_HOSPITAL_COUNT:
            self._removed_count += 1
            node = self._generator.choice(self._list_hospitals())
            node.is_retired = True  # It runs on, but may exit.
            await self._change_roster("member remove", node.name, "--yes", number=get_node_id(node))
        elif self._added_count < MAX_ADDED_HOSPITAL_COUNT:
            self._added_count += 1
            await self._change_roster("member add", "--new-site")
            for path in directory.glob("hospital-*"):
                if path.name not in nodes:
                    self._harness.start_added_node(path.name)

    async def replace_key(self):
        node = self._generator.choice(self._list_hospitals())
        with self._hold_killed([node], "new key at"):
            await self._change_roster("member replace-key", node.name)

    async def rotate_authority(self):
        await self._change_roster("authority rotate")

    async def _change_roster(self, name, *arguments, **fields):
        async def is_published():
            return not (await self.operator.run_command("member publish")).returncode

        if (await self.operator.run_command(name, *arguments, **fields)).returncode:
            await self.operator.wait_until(is_published, "the roster is published")

    async def change_leader(self):
        await self.operator.run_command(self._generator.choice(("handover", "restart")))

    @contextlib.contextmanager
    def _hold_killed(self, nodes, description):
        self._harness.show_event(f"disruption: {description} {', '.join(node.name for node in nodes)}")
        with contextlib.ExitStack() as stack:
            for node in nodes:
                node.process.pause()
            for node in nodes:
                stack.enter_context(node.hold_killed())
            yield

    def _draw_minority(self):
        return self._generator.sample(self._coordinators, len(self._coordinators) // 2)

    async def restart_coordinators(self):
        with self._hold_killed(self._coordinators, "restart"):
            pass

    async def wipe_disk(self):
        if await self.operator.wait_for_replicas():
            with self._hold_killed(nodes := self._draw_minority(), "empty disk at"):
                for node in nodes:
                    disks.replace_directory(node.data_directory, None)

    @contextlib.contextmanager
    def _copy_disks(self, nodes):
        copies = {node: self._harness.layout.directory / f"old-{node.name}" for node in nodes}
        for node, copy in copies.items():
            with node.hold_paused():
                shutil.copytree(node.data_directory, copy, ignore=shutil.ignore_patterns("etcd"))
        yield copies
        for copy in copies.values():
            shutil.rmtree(copy)

    async def restore_old_disk(self):
        with self._copy_disks(self._draw_minority()) as copies:
            await asyncio.sleep(MEAN_DISRUPTION_GAP_S)
            if await self.operator.wait_for_replicas():
                with self._hold_killed(copies, "old disk at"):
                    for node, copy in copies.items():
                        disks.replace_directory(node.data_directory, copy)

    async def restore_old_disks(self):
        """A majority or all return to a snapshot. The backup may then be ahead of them, so a new one begins."""

        async def restore_disk(node):
            disks.replace_directory(node.data_directory, copies[node])

        count = self._generator.choice((len(self._coordinators) // 2 + 1, len(self._coordinators)))
        if await self.operator.wait_for_replicas():
            with self._copy_disks(self._generator.sample(self._coordinators, count)) as copies:
                await asyncio.sleep(MEAN_DISRUPTION_GAP_S)
                await self._lose_disks(copies, restore_disk, "old disks", needs_new_backup=True)

    async def fail_reads(self):
        """One coordinator and two hospitals cannot read, while a backup needs that. One of them restarts."""
        nodes = [self._generator.choice(self._coordinators), *self._generator.sample(self._list_hospitals(), 2)]
        tap_directory = self._harness.layout.directory / TAP_DIRECTORY_NAME
        flag_paths = [tap_directory / f"{node.name}{READ_ERROR_SUFFIX}" for node in nodes]
        self._read_error_names |= {node.name for node in nodes}
        self._harness.show_event(f"disruption: read errors at {', '.join(node.name for node in nodes)}")
        for path in flag_paths:
            path.touch()
        await self.back_up_and_prune()
        await self.read_models()
        with self._hold_killed([self._generator.choice(nodes)], "restart"):
            pass
        await asyncio.sleep(MEAN_DISRUPTION_GAP_S / 2)
        for path in flag_paths:
            path.unlink()

    async def restore_majority(self):
        intact_nodes = self._draw_minority()
        await self._restore_backup([node for node in self._coordinators if node not in intact_nodes])

    async def restore_all(self):
        await self._restore_backup(self._coordinators)

    async def _restore_backup(self, nodes):
        async def restore_disk(node):
            disks.replace_directory(node.data_directory, None)
            arguments = {"directory": self.operator.federation_directory / node.name, "is_required": True}
            await self.operator.run_command("restore", self.operator.backup_directory, **arguments)

        if await self.operator.wait_for_replicas() and await self.operator.back_up():
            await asyncio.sleep(MEAN_COMMAND_GAP_S)
            await self._lose_disks(nodes, restore_disk, "backup")

    async def _lose_disks(self, nodes, restore_disk, description, needs_new_backup=False):
        """Stop all coordinators, replace the disks of `nodes`, and follow docs/operations.md."""
        operator = self.operator
        async with operator.backup_lock:
            started_at = get_monotonic_time()
            with self._hold_killed(self._coordinators, f"{description} at {[node.name for node in nodes]}; restart"):
                for node in nodes:
                    await restore_disk(node)
                kept_index = max(read_disk(node.data_directory / "replica").commit_index for node in self._coordinators)
            operator.record_operation("lose disks", started_at, number=kept_index)
            if needs_new_backup and operator.backup_directory.exists():
                operator.backup_directory.rename(f"{operator.backup_directory}-{started_at:.0f}")
            for _ in range(MAX_RECOVERY_COUNT):
                if await operator.wait_for_replicas(timeout_s=RESTORE_TIMEOUT_S, is_required=False):
                    break
                await operator.run_command("recover", "--yes")
        await self.read_models()
        await self._continue_jobs()
