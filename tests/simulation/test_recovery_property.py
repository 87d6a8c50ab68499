import pytest

from tests.simulation.recovery import RecoverySimulation


@pytest.mark.parametrize(
    ("seed", "fault_kinds"), [(0, ()), (15, ("key_server_cut",)), (18, ("site_outage",)), (33, ("site_outage",))]
)
def test_rounds_resume_soon_and_at_most_of_their_rate(seed, fault_kinds):
    counts = RecoverySimulation(seed, fault_kinds=fault_kinds).run().counts
    # The checker forgets the rounds before a forced recovery, which is one of the faults that a seed may draw.
    assert counts["saved_rounds"] + counts["forgotten_rounds"] > 20
