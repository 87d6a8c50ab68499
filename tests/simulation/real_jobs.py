"""A federation that runs real, signed jobs side by side under faults, until its lifetime budgets refuse them."""

import contextlib

import pytest
from msgspec.structs import replace

from padsum.coordinator.requests import SetJobStatus, StartJob
from padsum.datapath import blobs, resumption
from padsum.errors import PadsumError
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model, load_model
from padsum.learning.privacy.accounting import compute_cost_limit
from padsum.learning.settings import LearningSettings
from tests.simulation.budgets import BudgetChecker
from tests.simulation.checker import Cohort, decode_frame
from tests.simulation.federation import Simulation
from tests.simulation.read_faults import READ_FAULT_KINDS, ReadFaults
from tests.simulation.sites import (
    DATASET,
    SECOND_DATASET_NAME,
    SIGNER,
    SITE_WITHOUT_SECOND_DATASET,
    Administrator,
    patch_sites,
)
from tests.support.learning import build_job

HOSPITAL_COUNT = 13
DELTA = 1e-5
# Enough for one job of epsilon 8, but not for two.
LIFETIME_EPSILON = 9.5
MIN_EPSILON = 0.05
OPERATOR_INTERVAL_S = 0.3
# The operator replaces the jobs if none has saved a round for this long.
STALL_TIMEOUT_S = 4.0
FAULT_PERIOD_S = 14
FAULT_KINDS = (
    *("hospital_crash", "coordinator_crash", "site_pause", "job_stop", "forced_recovery") * 2,
    *("hospital_pause", "total_power_loss", "torn_write", "full_disk", "partition", "connection_resets"),
    *("faulty_hospital", "key_server_restart", "urgent_handover", "prune", "job_pause", "job_refusal"),
    *READ_FAULT_KINDS,
)


class JobFaults(ReadFaults):
    def inject_site_pause(self, duration_s):
        administrator = self._generator.choice(self._simulation.administrators)
        administrator.set_state("paused")
        self._repair_after(duration_s, lambda: administrator.set_state("active"))

    def inject_job_refusal(self, duration_s):
        for progress in self._select_jobs():
            self._generator.choice(self._simulation.administrators).decide_job(progress, False)

    def inject_job_pause(self, duration_s):
        for progress in self._select_jobs():
            self._simulation.send_request(SetJobStatus("paused", progress.job_id))

    def inject_job_stop(self, duration_s):
        for progress in self._select_jobs():
            self._simulation.send_request(SetJobStatus("stopped", progress.job_id))

    def _select_jobs(self):
        jobs = self._simulation.unfinished_jobs
        return self._generator.sample(jobs, min(len(jobs), 1))


class JobSimulation(Simulation):
    round_counts = (5, 5, 8, 22)

    def __init__(self, seed, *, fault_kinds=(), **options):
        super().__init__(seed, hospital_count=HOSPITAL_COUNT, **options)
        generator = self.generator
        self.settings = replace(self.settings, interval_s=generator.choice((0.0, 0.3)), max_active_jobs=2)
        self._job_count = generator.choice((1, 2, 3))
        self.key_rates.update({link: 200 * rate for link, rate in self.key_rates.items()})
        self.faults = JobFaults(self, fault_kinds or generator.choices(FAULT_KINDS, k=generator.randint(1, 4)))
        self.learning_settings = LearningSettings(lifetime_epsilon=LIFETIME_EPSILON)
        self.budgets = BudgetChecker(self.checker, compute_cost_limit(LIFETIME_EPSILON, DELTA))
        self.administrators = [Administrator(generator, generator.random() < 0.2) for _ in self.hospitals]
        self.ledgers, self.unfinished_jobs, self.last_quantization = {}, [], None
        self.load_model = load_model
        self._epsilon, self._version, self._changed_at = 8.0 / self._job_count**0.5, None, 0.0

    def run(self, run_faults=None):
        with pytest.MonkeyPatch.context() as patch:
            patch_sites(patch, self)
            first_model = self._create_job()
            self.model_type = lambda: first_model
            self.timeline.schedule(OPERATOR_INTERVAL_S, None, self._run_operator)
            return super().run(run_faults)

    async def continue_job(self, leadership, models):
        """`_run_operator` starts new ones."""

    def prepare_site(self, hospital_id, site):
        site.datasets, self.ledgers[self.hospitals[hospital_id]] = {"default": DATASET}, site.budget.ledger
        if hospital_id != SITE_WITHOUT_SECOND_DATASET:
            site.datasets[SECOND_DATASET_NAME] = DATASET

    def send_request(self, request):
        async def call_coordinator(machine):
            with contextlib.suppress(PadsumError):
                await machine.handle_operator_request(request)

        for machine in self.coordinators:
            if machine.term is not None:
                machine.process.start(call_coordinator(machine), may_return=True)

    def check_final_state(self, leader):
        self.budgets.check_limits()
        self.budgets.check_accounts([self.ledgers[machine] for machine in self.hospitals], leader.state.privacy_costs)

    def _start_machines(self):
        # `patch_product` splits tiny models. It restores these names afterwards.
        blobs.PART_BYTES = resumption.PART_BYTES = 4096
        super()._start_machines()

    def _run_random_faults(self):
        self.faults.schedule_faults(1.5, FAULT_PERIOD_S - 1)
        self.run_until_faults_end(FAULT_PERIOD_S)
        # Every site must take part in a last job, which is cheap enough for what remains of its budget.
        self._epsilon = MIN_EPSILON

    def _observe_frame(self, sender, recipient, frame):
        super()._observe_frame(sender, recipient, frame)
        if sender.machine.role == "hospital" and (message := decode_frame(frame))["type"] == "Upload":
            job_id = self.checker.rounds[message["round_id"]].job_id
            is_permitted = self.administrators[sender.machine.node_id].permits_upload(job_id)
            self.checker.require(is_permitted, "consent", f"{sender.machine.name} uploads for {job_id=}")
        elif recipient.machine.role == "hospital" and b"JobAccepted" in frame[:32]:
            message = decode_frame(frame)
            if message["version_entry"] and message["version_entry"]["body"]["type"] == "JobChanged":
                self.checker.changed_versions.add((message["version"]["round_id"], message["version"]["digest"]))

    def _create_job(self):
        generator, hospital_ids, fields = self.generator, range(HOSPITAL_COUNT), {}
        if self._epsilon > MIN_EPSILON and (variant := generator.choice((None, "hospital_ids", "dataset"))):
            cohort_ids = tuple(sorted(generator.sample(hospital_ids, HOSPITAL_COUNT - 1)))
            fields = {variant: cohort_ids if variant == "hospital_ids" else SECOND_DATASET_NAME}
        privacy, round_count = PrivacySettings(epsilon=self._epsilon), generator.choice(self.round_counts)
        job = build_job(rounds=round_count, parameter_count=25, privacy=privacy, evaluation_interval=4, **fields)
        model = create_model(job, signer=SIGNER, job_number=len(self.budgets.job_budgets) + 1)
        self.budgets.job_budgets[model.job_id] = compute_cost_limit(self._epsilon, DELTA)
        excluded_ids = frozenset([SITE_WITHOUT_SECOND_DATASET] * ("dataset" in fields))
        self.checker.cohorts[model.job_id] = Cohort(frozenset(job.hospital_ids or hospital_ids), excluded_ids)
        for administrator in self.administrators:
            approved_at = self.timeline.now + generator.choice((0, 0, 1))
            self.timeline.schedule(approved_at, None, administrator.decide_job, model.progress, True)
        return model

    def _run_operator(self):
        """Keep `_job_count` jobs unfinished, and replace them by cheaper ones if all have stalled."""
        self.timeline.schedule(self.timeline.now + OPERATOR_INTERVAL_S, None, self._run_operator)
        self.budgets.check_limits()
        for leader in (machine.term.leader for machine in self.coordinators if machine.term):
            now, state = self.timeline.now, leader.state
            jobs = {job_id: job for job_id, job in state.jobs.items() if job_id and not job.is_ended}
            self.unfinished_jobs = [leader.jobs[job_id].model.progress for job_id in jobs if job_id in leader.jobs]
            if state.version != self._version:
                self._version, self._changed_at = state.version, now
            elif now > self._changed_at + STALL_TIMEOUT_S:
                self._epsilon, self._changed_at = max(self._epsilon / 2, MIN_EPSILON), now
            if len(jobs) < self._job_count:
                self.send_request(StartJob(self._create_job().serialize()))
            for progress in self.unfinished_jobs:
                if progress.job.privacy.epsilon > self._epsilon:
                    self.send_request(SetJobStatus("stopped", progress.job_id))
                elif jobs[progress.job_id].status == "paused":
                    self.send_request(SetJobStatus("running", progress.job_id))
