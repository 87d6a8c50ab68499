"""A job stays late until three rounds fall within 3.3 intervals, whichever coordinator leads."""

import pytest

from padsum.coordinator.maintenance_requests import HandOverLeadership
from tests.simulation.sized_jobs import SizedJobsSimulation
from tests.simulation.test_sequences import run_until
from tests.simulation.test_status import read_status, valid_certificate

__all__ = ["valid_certificate"]

INTERVAL_S = 10


@pytest.mark.parametrize(("has_gap", "earlier_count"), [(False, 17), (True, 2), (True, 17)])
def test_change_of_leader_changes_no_lateness(has_gap, earlier_count):
    def is_late(simulation):
        return read_status(simulation, simulation.leader_machine).jobs[-1].is_late

    def run_job(simulation):
        simulation.start_job("a", value_count=6, interval_s=INTERVAL_S)
        assert all(simulation.wait_for_round("a", 2 * INTERVAL_S) for _ in range(earlier_count))
        if has_gap:
            for hospital in simulation.hospitals:
                hospital.stop()
            assert not simulation.wait_for_round("a", 4 * INTERVAL_S)
            for hospital in simulation.hospitals:
                hospital.start()
            assert simulation.wait_for_round("a", 2 * INTERVAL_S)
        assert is_late(simulation) == has_gap
        (former := simulation.leader_machine).process.start(
            former.handle_operator_request(HandOverLeadership()), may_return=True
        )
        run_until(
            simulation,
            lambda: any(item.term and item.term.leader.jobs for item in simulation.coordinators if item is not former),
        )
        assert is_late(simulation) == has_gap
        assert simulation.wait_for_round("a", 2 * INTERVAL_S)
        assert is_late(simulation) == has_gap
        assert all(simulation.wait_for_round("a", 2 * INTERVAL_S) for _ in range(3))
        assert not is_late(simulation)

    SizedJobsSimulation(hospital_count=12, link_bytes_per_s=1000, key_lifetime_s=900, timeout_s=3).run(run_job)
