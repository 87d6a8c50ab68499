"""Any number of coordinators start from old, empty or restored disks, with the hospitals early, late or absent.

The clocks are correct. The operator runs `padsum recover` only when the status advises it.
"""

import contextlib
from itertools import combinations

import pytest

from padsum.protocol.log import JobChanged, RoundSaved
from padsum.replication.errors import ReplicationError
from padsum.replication.store import ReplicaStore
from tests.simulation.faults import commit_model
from tests.simulation.learning import TinyModel
from tests.simulation.retention import list_work
from tests.simulation.test_sequences import run_until_healthy
from tests.support.latest_job import get_job_coordinator, get_job_state

EPISODE_COUNT = 3
SETTLING_TIMEOUT_S = 90.0


class OldDisks:
    """Reports a violation of "R1" if a replica drops committed work that no later `padsum recover` has given up."""

    def __init__(self, simulation):
        simulation.has_correct_clocks = True
        self.recovery_count = 0
        self.simulation, self._timeline, self._generator = simulation, simulation.timeline, simulation.generator
        self._recovered_at = self._changed_at = 0.0
        self._spare_disks = {machine: [{}] for machine in simulation.coordinators}
        self._backups = []
        # The latest saved round, when it was noted, and a disk that held it as committed.
        self._saved_round_id, self._saved_at, self._newest_disk = 0, 0.0, None

    def run(self, run_faults):
        truncate_log = ReplicaStore.truncate_log

        async def truncate_observed_log(store, index):
            for record in await store.read_records(index + 1, store.state.index - index):
                self._check_dropped_entry(store, record.entry)
            await truncate_log(store, index)

        def run_and_settle(simulation):
            run_until_healthy(simulation)
            run_faults(self)
            self._settle()

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(ReplicaStore, "truncate_log", truncate_observed_log)
            return self.simulation.run(run_and_settle)

    def run_random_episodes(self):
        generator, coordinators = self._generator, self.simulation.coordinators
        for _ in range(EPISODE_COUNT):
            self.back_up_log()
            self.wait(generator.choice((2, 6)))
            self.stop_machines(
                generator.sample(coordinators, generator.choice((2, len(coordinators), len(coordinators))))
            )
            stopped = [machine for machine in coordinators if not machine.process.is_alive]
            for machine in stopped:
                if disks := generator.choice(([], self._backups, self._backups, self._spare_disks[machine])):
                    self.mount_disk(machine, generator.choice(disks))
            groups = [[machine] for machine in stopped[generator.random() < 0.4 :]]
            groups += [self.simulation.hospitals] * (generator.random() < 0.7)
            for machines in generator.sample(groups, len(groups)):
                self.start_machines(machines, generator.choice((0, 0, 5)))
            self.wait(5)
            if generator.random() < 0.5 and self.simulation.faults.get_recovery_advice():
                self.recover_log()
            elif generator.random() < 0.4:
                self.change_job()

    def wait(self, duration_s):
        self._timeline.run_until(self._timeline.now + duration_s)

    def back_up_log(self):
        """A backup has no promise and no masked sum."""
        serving = [machine for machine in self.simulation.coordinators if machine.is_serving]
        files = max(serving, key=lambda machine: machine.term is not None).disk.files
        self._backups.append(
            {path: data for path, data in files.items() if "progress" not in path and "masked" not in path}
        )
        return self._backups[-1]

    def start_machines(self, machines, duration_s):
        for machine in machines:
            machine.start()
        self.wait(duration_s)

    def stop_machines(self, machines):
        """The hospitals stop first, so that the disks record the last commit."""
        for machine in self.simulation.hospitals:
            machine.stop()
        self.wait(2)
        self._note_newest_disk()
        for machine in machines:
            machine.stop()

    def mount_disk(self, machine, files):
        self.simulation.log(f"  {machine.name} gets a disk with file_count={len(files)}")
        self._spare_disks[machine].append(dict(machine.disk.files))
        machine.disk.restore(files)
        # An old log may lead until a hospital contradicts it.
        self.simulation.checker.forget_saved_rounds()

    def recover_log(self):
        self.simulation.log("  the operator recovers")
        self._note_newest_disk()
        self._recovered_at = self._timeline.now
        self.recovery_count += 1
        self.simulation.faults.request_recovery()
        self.wait(10)

    def change_job(self):
        async def commit_change(term):
            with contextlib.suppress(ReplicationError):
                await commit_model(term, TinyModel.job_id)

        for machine in self.simulation.coordinators:
            if machine.term is not None:
                self.simulation.log("  the operator changes the job")
                self._changed_at = self._timeline.now
                machine.process.start(commit_change(machine.term), may_return=True)
        self.wait(2)

    def _check_dropped_entry(self, store, entry):
        is_work = isinstance(entry.body, RoundSaved | JobChanged) and entry.index != store.state.first_job_index
        is_permitted = not is_work or entry.wall_time < self._recovered_at
        self.simulation.checker.require(is_permitted, "R1", f"a replica drops the committed {entry!r:.200}")

    def _note_newest_disk(self):
        for machine in self.simulation.coordinators:
            if machine.is_serving and (round_id := _get_saved_round_id(machine)) > self._saved_round_id:
                self._saved_round_id, self._saved_at = round_id, self._timeline.now
                self._newest_disk = machine, dict(machine.disk.files)

    def _settle(self):
        """All start, one with the latest saved round. The rounds resume from it, unless the operator gave it up."""
        simulation, coordinators = self.simulation, self.simulation.coordinators
        self.stop_machines([])
        (machine, files), round_id = self._newest_disk, self._saved_round_id
        if not any(item.is_serving and _get_saved_round_id(item) == round_id for item in coordinators):
            machine.stop()
            self.mount_disk(machine, files)
        is_required = self._saved_at > self._recovered_at
        is_forked = self.recovery_count or self._changed_at
        self.start_machines(coordinators, self._generator.choice((0, 8)))
        self.start_machines(simulation.hospitals, 0)
        deadline = self._timeline.now + SETTLING_TIMEOUT_S
        while not self._has_resumed(round_id) and self._timeline.now < deadline:
            self.wait(5)
            if advice := simulation.faults.get_recovery_advice():
                is_unseen_fork = "that the other lacks" in advice and self._has_fork_at_unseen_round()
                is_expected = is_forked or is_unseen_fork or "empty disks" in advice
                simulation.checker.require(is_expected, "R1", f"the newest log is present, but {advice}")
                self.recover_log()
        simulation.checker.require(self._has_resumed(round_id), "progress", "the rounds have not resumed")
        [leader] = [machine.term.leader for machine in coordinators if machine.term]
        is_kept = round_id in dict(get_job_coordinator(leader).history.model.steps)
        simulation.checker.require(is_kept or not is_required, "R1", f"the final model lacks round_id={round_id}")

    def _has_fork_at_unseen_round(self):
        """Return whether an old log has saved other rounds after it lost one that no hospital has seen."""
        logs = [
            {entry.body.round_id for entry in list_work(machine.disk, "log") if isinstance(entry.body, RoundSaved)}
            for machine in self.simulation.coordinators
        ]
        lost_ids = [min(one ^ other) for one, other in combinations(logs, 2) if one - other and other - one]
        return bool(lost_ids) and not any(map(self.simulation.checker.is_round_seen, lost_ids))

    def _has_resumed(self, round_id):
        machines = self.simulation.coordinators
        return all(machine.is_serving and _get_saved_round_id(machine) > round_id for machine in machines)


def _get_saved_round_id(machine):
    return get_job_state(machine.coordinator.replica.state).saved_round_id
