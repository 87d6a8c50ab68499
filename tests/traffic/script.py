"""The order of what happens to a cluster besides its timed faults: commands, and disruptions of disks and servers."""

import asyncio
import random

from padsum.bench.jobs import list_jobs
from padsum.clock import get_monotonic_time
from padsum.replication.errors import RestartRequestedError
from tests.support.daemon_logs import list_job_errors
from tests.traffic.commands import MEAN_COMMAND_GAP_S, MEAN_DISRUPTION_GAP_S, Operator
from tests.traffic.disk_steps import DiskSteps
from tests.traffic.job_steps import JobSteps
from tests.traffic.server_steps import ServerSteps
from tests.traffic.site_steps import SiteSteps


class Script:
    def __init__(self, harness, client, seed):
        self.operator = Operator(harness, client)
        self._harness = harness
        self._generator = random.Random(f"script {seed}")
        self.jobs = JobSteps(self.operator, self._generator)
        self.sites = SiteSteps(self.operator, self._generator, self.jobs)
        self.disks = DiskSteps(self.operator, self._generator, self.jobs)
        self.servers = ServerSteps(self.operator, self._generator, self.disks)

    async def run_randomly(self, duration_s):
        """The seed fixes the order of the steps. Their times and targets also depend on the cluster."""
        operator, jobs, sites, disks, servers = self.operator, self.jobs, self.sites, self.disks, self.servers
        commands = [operator.back_up_and_prune, jobs.prune, operator.read_current_models, jobs.update_job] * 2
        commands += [jobs.pause_job, jobs.start_short_job, jobs.replace_job, servers.change_leader, sites.pause_site]
        commands += [sites.change_members, sites.change_members, sites.replace_key, sites.rotate_authority]
        site_steps = [jobs.start_training, jobs.start_count, jobs.start_evaluation, servers.change_key_servers]
        site_steps += [sites.refuse_job, sites.lose_ledger] * 2
        disruptions = [disks.wipe_disk, disks.restore_old_disk, disks.fail_reads, disks.fail_reads]
        disruptions += [disks.restart_coordinators, disks.restore_majority, disks.restore_all, disks.restore_old_disks]
        disruptions += [servers.move_coordinator, *[servers.resize_coordinators] * 3]
        ends_at = self._harness.started_at + duration_s

        async def run_steps(steps, mean_gap_s):
            generator = random.Random(self._generator.random())
            while True:
                for step in generator.sample(steps, len(steps)):
                    await asyncio.sleep(generator.uniform(0.5, 1.5) * mean_gap_s)
                    if get_monotonic_time() > ends_at:
                        return
                    await step()

        await self.wait_for_jobs()
        await asyncio.gather(
            run_steps(commands, MEAN_COMMAND_GAP_S),
            run_steps(site_steps, MEAN_DISRUPTION_GAP_S),
            run_steps(disruptions, MEAN_DISRUPTION_GAP_S),
        )
        await self.finish_run()

    async def wait_for_jobs(self):
        await self.operator.wait_for_rounds(len(list_jobs(self._harness.layout.read_scenario())))

    async def finish_run(self):
        """Every job goes on, and its model is then read from coordinators that have only their disks."""
        operator = self.operator
        await operator.wait_for_replicas()
        await operator.wait_for_rounds()
        await self.disks.restart_coordinators()
        await operator.wait_for_rounds()
        await operator.read_models(operator.client, "read model", is_required=True, is_current=True)
        await self.jobs.read_reports()
        await operator.back_up(is_required=True)
        await operator.wait_for_replicas()
        for crash in self._harness.crashes:
            if not self._is_expected(crash):
                error = f"{crash.node_name} exited with code {crash.exit_code}: {crash.log_tail}"
                operator.record_operation("keep running", get_monotonic_time(), error=error, is_required=True)
        for error in list_job_errors(self._harness.layout.directory):
            operator.record_operation("keep running", get_monotonic_time(), error=error, is_required=True)

    def _is_expected(self, crash):
        """A daemon exits if it cannot read its files at its start. Under the harness, `padsum restart` exits too."""
        return (
            (crash.node_name in self.disks.read_error_names and "Input/output error" in crash.log_tail)
            or (crash.node_name in self.servers.retired_names and "is retired" in crash.log_tail)
            or (RestartRequestedError.__name__ in crash.log_tail and self.servers.consume_restart_request(crash))
        )
