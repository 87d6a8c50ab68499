"""Real jobs wait in a queue while the log is backed up. One may run before all coordinators return to that backup."""

from typing import NamedTuple
from unittest import mock

from msgspec.structs import replace

from padsum.coordinator.requests import SetJobStatus
from tests.simulation.disk import DiskPath
from tests.simulation.real_jobs import HOSPITAL_COUNT, MIN_EPSILON, JobSimulation
from tests.simulation.test_sequences import run_until

TIMEOUT_S = 60.0
SETTLING_S = 5.0
ROUND_COUNT = 8


class Restore(NamedTuple):
    """The queued job saves `lost_round_count` rounds. With `is_stopped`, the operator stops it after the recovery.

    `damaged_count` hospitals return without `data/`, or with `has_old_ledgers` from a copy of the job's first round.
    Up to `early_count` intact ones connect before the recovery.
    """

    lost_round_count: int
    damaged_count: int = 0
    has_old_ledgers: bool = False
    early_count: int = 0
    is_stopped: bool = False


def draw_restore(generator):
    return Restore(
        generator.choice((0, 2, 5, ROUND_COUNT, ROUND_COUNT)),
        generator.choice((0, 2, HOSPITAL_COUNT - 1)),
        generator.random() < 0.5,
        generator.choice((0, 1, HOSPITAL_COUNT)),
        generator.random() < 0.3,
    )


class RestoredQueueSimulation(JobSimulation):
    """Besides the budgets, it requires that the queued job ends if it has run, and otherwise runs."""

    round_counts = (ROUND_COUNT,)

    def __init__(self, seed, *, restore=None, **options):
        super().__init__(seed, **options)
        self.settings = replace(self.settings, interval_s=0.3, max_active_jobs=1)
        self._job_count, self._epsilon, self.has_correct_clocks = 2, 4.0, True
        self._restore, self._is_operator_absent = restore or draw_restore(self.generator), False

    def run(self, run_faults=None):
        def replace_suffix(path, suffix):
            return path.parent / (path.stem + suffix)

        with mock.patch.object(DiskPath, "with_suffix", replace_suffix, create=True):
            return super().run(run_faults)

    def send_request(self, request):
        if not self._is_operator_absent:
            super().send_request(request)

    def _run_random_faults(self):
        self.log(str(restore := self._restore))
        run_until(self, lambda: self.checker.saved_rounds and self._list_queued_ids(), TIMEOUT_S)
        self._is_operator_absent, self._job_count = True, 0
        job_id, leader = self._list_queued_ids()[0], next(machine for machine in self.coordinators if machine.term)
        # A backup has no promise and no masked sum.
        backup = {key: data for key, data in leader.disk.files.items() if "progress" not in key and "masked" not in key}
        saved_count = len(self.checker.saved_rounds)
        run_until(self, lambda: len(self.checker.saved_rounds) >= saved_count + 2, TIMEOUT_S)
        run_until(self, lambda: self._count_saved_rounds(job_id) >= min(restore.lost_round_count, 1), TIMEOUT_S)
        site_copies = {machine: self._copy_site(machine) for machine in self.hospitals}
        run_until(self, lambda: self._count_saved_rounds(job_id) >= restore.lost_round_count, TIMEOUT_S)

        hospitals = self.generator.sample(self.hospitals, HOSPITAL_COUNT)
        damaged, intact = hospitals[: restore.damaged_count], hospitals[restore.damaged_count :]
        self._restore_machines(backup, {machine: site_copies[machine] for machine in damaged})
        # An old disk could not refuse the versions of the old log, so it returns after the recovery.
        self._recover_log(job_id, intact[: restore.early_count], [damaged, intact])

        self.budgets.check_limits()
        job = self._get_state().jobs[job_id]
        if restore.lost_round_count:
            self.checker.require(job.status == "stopped", "queue", f"{job_id=} has run, and is {job.status} again")
        elif not restore.is_stopped:
            self.checker.require(job.saved_round_count > 0, "queue", f"{job_id=} has not run, and is {job.status}")
        self._is_operator_absent, self._job_count, self._epsilon = False, 1, MIN_EPSILON

    def _get_bundle_disk(self, machine):
        return self.administrators[machine.node_id].bundle_disk

    def _copy_site(self, machine):
        """Return the files of `data/`, and the ledger's copy in the bundle."""
        ledger_files = {key: data for key, data in self._get_bundle_disk(machine).files.items() if "ledger" in key}
        return dict(machine.disk.files), ledger_files

    def _restore_machines(self, backup, site_copies):
        for machine in self.hospitals + self.coordinators:
            machine.stop()
        # An aggregator node may still relay the last saved round, which the checker must have seen before it forgets.
        self._start_and_wait([])
        for machine in self.coordinators:
            machine.disk.restore(backup)
        self.checker.forget_saved_rounds()
        for machine, (data_files, ledger_files) in site_copies.items():
            machine.disk.restore(data_files if self._restore.has_old_ledgers else {})
            if self._restore.has_old_ledgers:
                disk = self._get_bundle_disk(machine)
                disk.restore({key: data for key, data in disk.files.items() if "ledger" not in key} | ledger_files)

    def _recover_log(self, job_id, early_hospitals, hospital_groups):
        """End with a change of leader, which gives each hospital a further session."""
        self._start_and_wait(self.coordinators + early_hospitals)
        self.faults.request_recovery()
        run_until(self, lambda: (state := self._get_state()) and state.forced_recovery_term, TIMEOUT_S)
        if self._restore.is_stopped:
            super().send_request(SetJobStatus("stopped", job_id))
        for machines in ([], *hospital_groups):
            self._start_and_wait(machine for machine in machines if machine not in early_hospitals)
        self._start_and_wait([])
        (leader,) = (machine for machine in self.coordinators if machine.term)
        leader.stop()
        self._start_and_wait([leader])
        run_until(self, self._get_state, TIMEOUT_S)
        self._start_and_wait([])

    def _start_and_wait(self, machines):
        for machine in machines:
            machine.start()
        self.timeline.run_until(self.timeline.now + SETTLING_S)

    def _get_state(self):
        return next((machine.term.leader.state for machine in self.coordinators if machine.term), None)

    def _list_queued_ids(self):
        state = self._get_state()
        return [job_id for job_id, job in state.jobs.items() if job.status == "queued"] if state else []

    def _count_saved_rounds(self, job_id):
        return sum(self.checker.rounds[round_id].job_id == job_id for round_id in self.checker.saved_rounds)
