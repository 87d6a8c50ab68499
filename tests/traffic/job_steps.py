"""An operator's commands on jobs: the scenario's synthetic ones, and studies on the sites' data sets."""

import itertools

import numpy as np

from padsum import api
from padsum.bench.provision import build_job_specs
from padsum.config.toml import build_table, encode_table
from padsum.learning.weights import Weights
from tests.support.cluster import FEATURE_COUNT
from tests.traffic.cluster import DATASET_NAME, get_node_id
from tests.traffic.commands import is_running

SHORT_JOB_ROUND_COUNT = 30
MAX_UNFINISHED_JOB_COUNT = 7
STUDY_PARAMETER_COUNT = 10 * (FEATURE_COUNT + 1)
STUDY_OUTSIDER_COUNT = 2


class JobSteps:
    def __init__(self, operator, generator):
        self._operator, self._harness, self._generator = operator, operator.harness, generator
        self._specs = build_job_specs(self._harness.layout.read_scenario(), self._harness.layout)
        self._study_numbers = itertools.count(1)

    async def draw_running_job(self):
        jobs = [job for job in await self._operator.list_jobs() if is_running(job)]
        return self._generator.choice(jobs) if jobs else None

    async def _run_job_command(self, name, job, *arguments, **fields):
        return await self._operator.run_command(name, "--job", job.job_id, *arguments, job_id=job.job_id, **fields)

    async def prune(self):
        if (job := await self.draw_running_job()) and job.last_round_id:
            job_id = self._generator.choice(("", job.job_id))
            arguments = ["--yes", "--before-round", job.last_round_id, *(["--job", job_id] if job_id else [])]
            await self._operator.run_command("prune", *arguments, job_id=job_id, number=job.last_round_id)

    async def update_job(self):
        if job := await self.draw_running_job():
            assignment = self._generator.choice(("weight=2", "weight=1", f"rounds={job.planned_round_count + 1}"))
            await self._run_job_command("job update", job, "--set", assignment)

    async def pause_job(self):
        if job := await self.draw_running_job():
            await self._run_job_command("job pause", job)
            await self._operator.back_up_and_prune()

            async def is_resumed():
                if not (await self._run_job_command("job resume", job)).returncode:
                    return True
                statuses = {item.job_id: item.status for item in await self._operator.list_jobs()}
                return bool(statuses) and statuses.get(job.job_id) != "paused"

            await self._operator.wait_until(is_resumed, "the job has resumed")

    async def _has_free_slot(self):
        return sum(job.is_unfinished for job in await self._operator.list_jobs()) < MAX_UNFINISHED_JOB_COUNT

    def _list_member_ids(self):
        return list(map(get_node_id, self._harness.list_nodes("hospital")))

    async def start_short_job(self):
        if await self._has_free_slot():
            await self._start_job("fast", f"--set=rounds={SHORT_JOB_ROUND_COUNT}")

    async def _start_job(self, name, *arguments):
        job = next(job for job in self._specs if job.name == name)
        path = self._harness.layout.directory / f"{name}.toml"
        path.write_bytes(encode_table(build_table(self._specs[job])))
        if cohort_ids := self._specs[job].hospital_ids:
            arguments += (f"--set=hospital_ids={sorted(set(cohort_ids) & set(self._list_member_ids()))}",)
        await self._operator.run_command("job start", path, f"--set=interval_s={job.interval_s}", *arguments)

    async def replace_job(self):
        if job := await self.draw_running_job():
            await self._run_job_command("job stop", job, "--yes")
            await self.continue_jobs()

    async def continue_jobs(self):
        """Start a successor from the last model of each of the scenario's jobs that has ended."""
        jobs = await self._operator.list_jobs()
        names = {job.name for job in jobs} & {job.name for job in self._specs}
        for name in names - {job.name for job in jobs if job.is_unfinished}:
            job = next(job for job in reversed(jobs) if job.name == name)
            path = self._harness.layout.directory / f"{job.job_id}.safetensors"
            result = await self._run_job_command("export", job, "--output", path, "--overwrite")
            await self._start_job(name, *([] if result.returncode else ["--initial-model", path]))

    @property
    def _dataset_directory(self):
        return self._operator.federation_directory / "hospital-0" / DATASET_NAME

    async def start_training(self):
        """The built-in head: the feature statistic, training, validation and test rounds."""
        sizes = f"--set=rounds={SHORT_JOB_ROUND_COUNT}", f"--set=parameter_count={STUDY_PARAMETER_COUNT}"
        await self._start_study("job start", "--data", self._dataset_directory, *sizes)

    async def start_count(self):
        await self._start_study("job count", "--data", self._dataset_directory, "--no-wait")

    async def start_evaluation(self):
        job = api.build_job(self._dataset_directory, parameter_count=STUDY_PARAMETER_COUNT)
        parameters = np.linspace(-1, 1, FEATURE_COUNT + STUDY_PARAMETER_COUNT, dtype=np.float32)
        path = self._harness.layout.directory / "evaluated.safetensors"
        path.unlink(missing_ok=True)
        api.save_model(Weights(job, parameters), path)
        await self._start_study("job evaluate", path, "--no-wait")

    async def _start_study(self, command_name, *arguments):
        if await self._has_free_slot():
            member_ids, name = self._list_member_ids(), f"study-{next(self._study_numbers)}"
            cohort_ids = sorted(self._generator.sample(member_ids, len(member_ids) - STUDY_OUTSIDER_COUNT))
            settings = {"name": name, "dataset": DATASET_NAME, "hospital_ids": cohort_ids, "interval_s": 1}
            assignments = (f"--set={key}={value}" for key, value in settings.items())
            await self._operator.run_command(command_name, *arguments, *assignments, cohorts={name: cohort_ids})

    async def read_reports(self):
        for job in await self._operator.list_jobs():
            if job.is_finished and job.name.startswith("study-"):
                await self._run_job_command("report", job, "--json", is_required=True)
