"""No patient exceeds a budget through a job that a restored log has as queued."""

import pytest

from tests.simulation.loop import ViolationError
from tests.simulation.real_jobs import HOSPITAL_COUNT
from tests.simulation.restored_queue import ROUND_COUNT, Restore, RestoredQueueSimulation
from tests.support.planting import plant_wrappers, return_constant

OLD_LEDGERS = Restore(ROUND_COUNT, HOSPITAL_COUNT - 1, has_old_ledgers=True)
RESTORES = {
    "old_ledgers": OLD_LEDGERS,
    "only_ledgers_know_the_start": Restore(2, HOSPITAL_COUNT - 1),
    "stop_before_any_hospital_returns": Restore(5, 2, has_old_ledgers=True, is_stopped=True),
    "never_started": Restore(0, 2, early_count=1),
}


@pytest.mark.parametrize("name", RESTORES)
def test_queued_job_ends_if_it_has_run_and_otherwise_runs(name):
    assert RestoredQueueSimulation(0, restore=RESTORES[name]).run().counts["forced_recoveries"]


def test_second_run_of_a_queued_job_exceeds_its_budget(monkeypatch):
    plant_wrappers(monkeypatch, {"coordinator.lost_starts.is_recovered_in_queue": return_constant(False)})
    with pytest.raises(ViolationError, match="exceeds the budget"):
        RestoredQueueSimulation(0, restore=OLD_LEDGERS).run()
