"""Changes of the members and of the authority, and what administrators do at their sites."""

import asyncio
import shutil

from padsum.bench import disks
from padsum.clock import get_monotonic_time
from tests.traffic.cluster import DATASET_NAME, MAX_ADDED_HOSPITAL_COUNT, get_node_id
from tests.traffic.commands import MEAN_COMMAND_GAP_S
from tests.traffic.tap import LEDGER_PATHS

MAX_REMOVED_HOSPITAL_COUNT = 1


class SiteSteps:
    def __init__(self, operator, generator, jobs):
        self._operator, self._harness, self._generator, self._jobs = operator, operator.harness, generator, jobs
        self._added_count = self._removed_count = 0

    def _draw_hospital(self, cohort_ids=None):
        nodes = self._harness.list_nodes("hospital")
        return self._generator.choice([node for node in nodes if not cohort_ids or get_node_id(node) in cohort_ids])

    async def _run_site_command(self, name, node, *arguments, **fields):
        directory = node.data_directory.parent
        return await self._operator.run_command(
            name, *arguments, directory=directory, number=get_node_id(node), **fields
        )

    async def pause_site(self):
        await self._run_site_command("site pause", node := self._draw_hospital())
        await self._operator.read_current_models()
        await asyncio.sleep(MEAN_COMMAND_GAP_S)

        async def has_resumed():
            return not (await self._run_site_command("site resume", node)).returncode

        await self._operator.wait_until(has_resumed, "the site has resumed")

    async def refuse_job(self, duration_s=2 * MEAN_COMMAND_GAP_S):
        """The refusal must outlast the loss of `data/`."""
        if not (job := await self._jobs.draw_running_job()):
            return
        node = self._draw_hospital(job.hospital_ids)

        async def run_command(name, *arguments):
            return await self._run_site_command(name, node, *arguments, "--job", job.job_id, job_id=job.job_id)

        async def is_approved():
            if any(item.job_id == job.job_id and not item.is_unfinished for item in await self._operator.list_jobs()):
                return True
            review = await run_command("site review")
            if review.returncode:
                # A recovery may have taken the job from the log, and a removed site gets none.
                job_ids = [item.job_id for item in await self._operator.list_jobs()]
                return node.is_retired or (bool(job_ids) and job.job_id not in job_ids)
            return not (await run_command("site approve", review.stdout.split()[-1])).returncode

        if not (await run_command("site refuse")).returncode:
            await asyncio.sleep(duration_s / 3)
            if self._generator.random() < 0.5:
                with self._harness.hold_killed([node], "empty disk at"):
                    disks.replace_directory(node.data_directory, None)
            await asyncio.sleep(2 * duration_s / 3)
            await self._operator.wait_until(is_approved, "the site has approved")

    async def lose_ledger(self):
        """A site loses all three copies, so only the log has its costs."""
        node, started_at = self._draw_hospital(), get_monotonic_time()
        with self._harness.hold_killed([node], "no privacy ledger at"):
            disks.replace_directory(node.data_directory, None)
            shutil.rmtree(node.data_directory.parent / DATASET_NAME / "ledgers", ignore_errors=True)
            for path in LEDGER_PATHS:
                (node.data_directory.parent / path).unlink(missing_ok=True)
            self._operator.record_operation("lose ledger", started_at, number=get_node_id(node))

    async def change_members(self):
        if self._added_count > self._removed_count < MAX_REMOVED_HOSPITAL_COUNT:
            self._removed_count += 1
            node = self._draw_hospital()
            node.is_retired = True  # It runs on, but may exit.
            await self._operator.change_roster("member remove", node.name, "--yes", number=get_node_id(node))
        elif self._added_count < MAX_ADDED_HOSPITAL_COUNT:
            self._added_count += 1
            await self._operator.change_roster("member add", "--new-site")
            await self._harness.start_added_nodes("hospital")

    async def replace_key(self):
        with self._harness.hold_killed([node := self._draw_hospital()], "new key at"):
            await self._operator.change_roster("member replace-key", node.name)

    async def rotate_authority(self):
        await self._operator.change_roster("authority rotate")
