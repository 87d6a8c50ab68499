"""Only its time orders a forced recovery after saved rounds that no present coordinator or hospital has shown."""

import pytest

from tests.simulation.federation import Simulation
from tests.simulation.test_sequences import run_until, run_until_healthy


@pytest.mark.parametrize(("offset_s", "needs_second_recovery"), [(0, False), (-1e6, False), (1e6, True)])
def test_second_recovery_is_needed_only_if_the_lost_rounds_are_dated_after_the_first(offset_s, needs_second_recovery):
    def run_faults(simulation):
        run_until_healthy(simulation)
        faults.inject_fault("forced_recovery", 2.0)
        simulation.run_until_faults_end(simulation.timeline.now + 1)
        assert faults.counts["forced_generations"] == 1
        if needs_second_recovery:
            run_until(simulation, lambda: "that the other lacks" in faults.get_recovery_advice())
            faults.request_recovery()

    simulation = Simulation(8)
    # This keeps the simulated operator from repeating the recovery.
    faults, simulation.has_correct_clocks = simulation.faults, True
    simulation.get_wall_time = lambda: 1e9 + simulation.timeline.now + (0 if faults.is_loss_accepted else offset_s)
    simulation.run(run_faults)
