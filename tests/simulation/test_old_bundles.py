"""A site that returns with an old bundle and an old data directory uploads nothing that it has refused since."""

import pytest

from padsum.config.site import DECISIONS_FILE_NAME
from tests.simulation.loop import ViolationError
from tests.simulation.real_jobs import JobFaults, JobSimulation
from tests.support.planting import plant_wrappers, return_constant

DECISIONS_PATH = f"bundle/{DECISIONS_FILE_NAME}"


class OldBundleFaults(JobFaults):
    def inject_old_bundle(self, duration_s):
        """The files are restored once a leader has committed the decision. Before that, no design could keep it."""
        simulation, machine = self._simulation, self._generator.choice(self._simulation.hospitals)
        administrator = simulation.administrators[machine.node_id]
        old_decisions, old_files = administrator.bundle_disk.files[DECISIONS_PATH], dict(machine.disk.files)
        if (state := self._generator.choice(("paused", "left", None))) is not None:
            administrator.set_state(state)
            self._repair_after(duration_s + 6, lambda: administrator.set_state("active"))
        for progress in () if state else self._select_jobs():
            administrator.decide_job(progress, False)
        decisions, earlier_copies = administrator.bundle_disk.files[DECISIONS_PATH], self._list_logged_copies(machine)

        def restore_files():
            is_logged = earlier_copies and self._list_logged_copies(machine) - earlier_copies - {None}
            if is_logged and administrator.bundle_disk.files[DECISIONS_PATH] == decisions:
                self.counts["old_bundle"] += 1
                self._crash_machine(machine, 0.2, is_power_loss=False, files=old_files)
                administrator.bundle_disk.files[DECISIONS_PATH] = old_decisions

        self._continue_after(2.0, restore_files, 4)

    def _list_logged_copies(self, machine):
        leaders = (item.term.leader for item in self._simulation.coordinators if item.term)
        return {leader.state.get_restrictions(machine.node_id) for leader in leaders}


def run_seed(seed, *fault_kinds):
    simulation = JobSimulation(seed)
    simulation.faults = OldBundleFaults(simulation, ("old_bundle", *fault_kinds))
    return simulation.run()


@pytest.mark.parametrize("fault_kinds", [(), ("urgent_handover",)])
def test_consent_holds(fault_kinds):
    assert sum(run_seed(seed, *fault_kinds).counts["old_bundle"] for seed in range(2))


def test_site_that_ignores_the_logs_copy_is_found(monkeypatch):
    plant_wrappers(monkeypatch, {"hospital.jobs.HospitalJobs.adopt_restrictions": return_constant(None)})
    with pytest.raises(ViolationError, match="consent"):
        for seed in range(10):
            run_seed(seed)
