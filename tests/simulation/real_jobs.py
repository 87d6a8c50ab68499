"""A federation that runs a series of real, signed jobs under faults, until its lifetime budgets refuse them."""

import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.coordinator import daemon
from padsum.coordinator.job_changes import end_interrupted_jobs
from padsum.coordinator.maintenance_requests import ModelLoss
from padsum.coordinator.requests import SetJobStatus, StartJob
from padsum.datapath import blobs, resumption
from padsum.errors import PadsumError
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model, load_model
from padsum.learning.privacy.accounting import compute_cost_limit
from padsum.learning.settings import LearningSettings
from tests.simulation.budgets import BudgetChecker
from tests.simulation.checker import decode_frame
from tests.simulation.federation import Simulation
from tests.simulation.read_faults import READ_FAULT_KINDS, ReadFaults
from tests.simulation.sites import SIGNER, Administrator, patch_sites
from tests.support.learning import build_job

DELTA = 1e-5
# Enough for one job of epsilon 8, but not for two.
LIFETIME_EPSILON = 9.5
MIN_EPSILON = 0.05
OPERATOR_INTERVAL_S = 0.3
# The operator replaces a job that has saved no round for this long.
STALL_TIMEOUT_S = 4.0
FAULT_PERIOD_S = 14
FAULT_KINDS = (
    *("hospital_crash", "coordinator_crash", "site_pause", "job_stop", "forced_recovery") * 2,
    *("hospital_pause", "total_power_loss", "torn_write", "full_disk", "partition", "connection_resets"),
    *("faulty_hospital", "key_server_restart", "urgent_handover", "prune", "job_pause", "job_refusal"),
    *READ_FAULT_KINDS,
)


async def end_job_at_any_model(leadership, state, models, archive):
    models.accepted_loss = ModelLoss(remaining_digests=(mock.ANY,))
    await end_interrupted_jobs(leadership, state, models, archive)


class JobFaults(ReadFaults):
    def inject_site_pause(self, duration_s):
        administrator = self._generator.choice(self._simulation.administrators)
        administrator.set_state("paused")
        self._repair_after(duration_s, lambda: administrator.set_state("active"))

    def inject_job_refusal(self, duration_s):
        self._generator.choice(self._simulation.administrators).decide_job(self._simulation.last_model.progress, False)

    def inject_job_pause(self, duration_s):
        self._simulation.send_request(SetJobStatus("paused"))

    def inject_job_stop(self, duration_s):
        self._simulation.send_request(SetJobStatus("stopped"))


class JobSimulation(Simulation):
    def __init__(self, seed, *, fault_kinds=(), **options):
        super().__init__(seed, hospital_count=13, **options)
        generator = self.generator
        self.settings = replace(self.settings, interval_s=generator.choice((0.0, 0.3)))
        self.key_rates.update({link: 200 * rate for link, rate in self.key_rates.items()})
        self.faults = JobFaults(self, fault_kinds or generator.choices(FAULT_KINDS, k=generator.randint(1, 4)))
        self.learning_settings = LearningSettings(lifetime_epsilon=LIFETIME_EPSILON)
        self.budgets = BudgetChecker(self.checker, compute_cost_limit(LIFETIME_EPSILON, DELTA))
        self.administrators = [Administrator(generator, generator.random() < 0.2) for _ in self.hospitals]
        self.ledgers, self.last_model, self.last_quantization = {}, None, None
        self.load_model = load_model
        self._epsilon, self._version, self._changed_at = 8.0, None, 0.0

    def run(self, run_faults=None):
        with pytest.MonkeyPatch.context() as patch:
            patch_sites(patch, self)
            first_model = self._create_job()
            self.model_type = lambda: first_model
            self.timeline.schedule(OPERATOR_INTERVAL_S, None, self._run_operator)
            return super().run(run_faults)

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
        self.faults.counts["jobs"] = len(leader.state.privacy_costs.jobs)

    def _start_machines(self):
        # `patch_product` revives ended jobs and splits tiny models. It restores these names afterwards.
        blobs.PART_BYTES = resumption.PART_BYTES = 4096
        daemon.end_interrupted_jobs = end_job_at_any_model
        super()._start_machines()

    def _run_random_faults(self):
        self.faults.schedule_faults(1.5, FAULT_PERIOD_S - 1)
        self.run_until_faults_end(FAULT_PERIOD_S)
        # Every site must take part in a last job, which is cheap enough for what remains of its budget.
        self._epsilon = MIN_EPSILON

    def _observe_frame(self, sender, recipient, frame):
        super()._observe_frame(sender, recipient, frame)
        if sender.machine.role == "hospital" and (message := decode_frame(frame))["type"] == "Upload":
            job_id = self.checker.rounds[message["round_id"]].plan["task"]["task_id"].partition(".")[0]
            is_permitted = self.administrators[sender.machine.node_id].permits_upload(job_id)
            self.checker.require(is_permitted, "consent", f"{sender.machine.name} uploads for {job_id=}")
        elif recipient.machine.role == "hospital" and b"JobAccepted" in frame[:32]:
            message = decode_frame(frame)
            if message["version_entry"] and message["version_entry"]["body"]["type"] == "JobChanged":
                self.checker.changed_versions.add((message["version"]["round_id"], message["version"]["digest"]))

    def _create_job(self):
        privacy, round_count = PrivacySettings(epsilon=self._epsilon), self.generator.choice((5, 5, 8, 22))
        job = build_job(rounds=round_count, parameter_count=25, privacy=privacy, evaluation_interval=4)
        model = self.last_model = create_model(job, signer=SIGNER, job_number=len(self.budgets.job_budgets) + 1)
        self.budgets.job_budgets[model.job_id] = compute_cost_limit(self._epsilon, DELTA)
        for administrator in self.administrators:
            approved_at = self.timeline.now + self.generator.choice((0, 0, 1))
            self.timeline.schedule(approved_at, None, administrator.decide_job, model.progress, True)
        return model

    def _run_operator(self):
        """Start a job after each that has ended, and replace a stalled one by a cheaper one."""
        self.timeline.schedule(self.timeline.now + OPERATOR_INTERVAL_S, None, self._run_operator)
        self.budgets.check_limits()
        for machine in self.coordinators:
            if machine.term is None:
                continue
            leader = machine.term.leader
            model, status = leader.job.history and leader.job.history.model, leader.state.job.status
            if (version := model and model.digest) != self._version:
                self._version, self._changed_at = version, self.timeline.now
            if model is None or model.is_finished or status == "stopped":
                self.send_request(StartJob(self._create_job().serialize()))
            elif model.job.privacy.epsilon > self._epsilon:
                self.send_request(SetJobStatus("stopped"))
            elif status == "paused":
                self.send_request(SetJobStatus("running"))
            elif self.timeline.now > self._changed_at + STALL_TIMEOUT_S:
                self._epsilon = max(self._epsilon / 2, MIN_EPSILON)
