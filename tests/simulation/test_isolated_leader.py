"""Coordinators that reach each other, but no hospital."""

import pytest

from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy

# Under half of the interval between the replicas' periodic reports.
NOTIFICATION_TIMEOUT_S = 0.1


@pytest.mark.parametrize("isolated_count", [1, 2])
def test_leadership_moves_to_a_coordinator_that_reaches_the_hospitals(isolated_count):
    [simulation] = create_simulations("striped", 1)

    def run_faults(simulation):
        isolated = run_until_healthy(simulation)[:isolated_count]
        simulation.network.add_partition(isolated, simulation.hospitals)
        # Rounds go on meanwhile, through the coordinator that the hospitals reach.
        run_until(simulation, lambda: any(item.term for item in simulation.coordinators if item not in isolated), 60.0)
        # The predecessor keeps its term until a message tells it of the next one.
        run_until(simulation, lambda: not any(machine.term for machine in isolated), NOTIFICATION_TIMEOUT_S)
        expected_count = len(simulation.checker.saved_rounds) + 5

        def has_saved_rounds():
            assert not any(machine.term for machine in isolated)
            return len(simulation.checker.saved_rounds) >= expected_count

        run_until(simulation, has_saved_rounds, 30.0)
        simulation.network.partitions.clear()

    simulation.run(run_faults)


def test_isolated_leader_skips_an_isolated_follower_that_reports_no_fault_yet():
    [simulation] = create_simulations("striped", 1)

    def run_faults(simulation):
        leader, follower, reachable = run_until_healthy(simulation)
        simulation.network.add_partition([leader, follower], simulation.hospitals)
        run_until(simulation, lambda: follower.term or reachable.term, 60.0)
        assert not follower.term
        simulation.network.partitions.clear()

    simulation.run(run_faults)
