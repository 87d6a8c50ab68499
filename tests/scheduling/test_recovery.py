"""A round that loses a third of its members must not stop, or lastingly slow, the rounds on a sparse network."""

from dataclasses import replace
from functools import partial

import pytest

from padsum.masking.layout import compute_pad_bytes
from padsum.masking.policy import Policy
from padsum.masking.task import Task
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.simulation import Dropouts, Environment, Simulation
from tests.scheduling.test_simulated_schedules import create_rates

ROUND_COUNT = 6


@pytest.mark.parametrize(
    ("hospital_count", "threshold", "dead_count", "dropout_count", "interval_s", "rate"),
    [
        (40, 8, 234, 5, 0, 21_000),
        (40, 4, 390, 10, 0, 21_000),
        (40, 4, 390, 0, 60, 2_000),
        (12, 1, 0, 0, 480, 105),
    ],
)
def test_rounds_resume_at_their_earlier_rate(hospital_count, threshold, dead_count, dropout_count, interval_s, rate):
    rates = create_rates(hospital_count, 0.3, dead_count, rate)
    usual = Environment(rates, initial_age_s=2 * interval_s, dropouts=(Dropouts(dropout_count),), min_step_s=0.2)
    sizer = partial(compute_pad_bytes, Task("training", 150_000, 127))
    simulation = Simulation(Policy(threshold, 10 + threshold), RoundSettings(interval_s=interval_s), sizer, usual)

    def save_rounds(count):
        """Return the seconds that they took."""
        started_at, first_index = simulation.now, len(simulation.rounds)
        simulation.run_until(
            lambda _: (
                sum(bool(item.participant_ids) for item in simulation.rounds[first_index:]) >= count
                or simulation.now > started_at + 100 * count + 2 * count * interval_s
            )
        )
        return simulation.now - started_at

    save_rounds(2)
    earlier_s, lost_index = save_rounds(ROUND_COUNT), len(simulation.rounds)
    simulation.environment = replace(usual, dropouts=(Dropouts(round(0.45 * hospital_count), duration_s=5),))
    simulation.run_until(lambda _: len(simulation.rounds) > lost_index)
    simulation.environment = usual

    assert not simulation.rounds[lost_index].participant_ids
    assert save_rounds(ROUND_COUNT) <= 1.3 * earlier_s + 5 < 100 * ROUND_COUNT + 2 * ROUND_COUNT * interval_s
