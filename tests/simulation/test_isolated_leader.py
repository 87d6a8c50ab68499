"""Coordinators that reach each other, but no hospital."""

import pytest

from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy


@pytest.mark.parametrize("isolated_count", [1, 2])
def test_leadership_moves_to_a_coordinator_that_reaches_the_hospitals(isolated_count):
    [simulation] = create_simulations("striped", 1)

    def run_faults(simulation):
        isolated = run_until_healthy(simulation)[:isolated_count]
        simulation.network.add_partition(isolated, simulation.hospitals)
        expected_count = len(simulation.checker.saved_rounds) + 5
        # Rounds go on meanwhile, through the coordinator that the hospitals reach.
        run_until(simulation, lambda: any(item.term for item in simulation.coordinators if item not in isolated), 60.0)
        run_until(simulation, lambda: len(simulation.checker.saved_rounds) >= expected_count, 30.0)
        assert not any(machine.term for machine in isolated)
        simulation.network.partitions.clear()

    simulation.run(run_faults)
