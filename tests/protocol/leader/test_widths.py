import math

import msgspec
import numpy as np
import pytest

from padsum.masking.errors import FieldError
from padsum.masking.layout import compute_pad_bytes
from padsum.masking.segments import choose_vector_format
from padsum.masking.syndromes import count_blocks
from padsum.masking.task import Task, Width
from padsum.masking.width import measure_magnitudes, narrow_for_deviation
from padsum.protocol.leader.widths import WidthController

TASK = Task("training", 40_000, 127)


def compute_key_bits(task, contributor_count=40):
    return 8 * compute_pad_bytes(task, contributor_count) / task.length


def run_round(controller, total, participant_count=36, task=TASK, noise_deviation=0.0):
    """Return the key bits per value, or None if the sum has overflowed."""
    task = controller.narrow_task(task, participant_count + 3, noise_deviation)
    field, length, wrap_capacity = choose_vector_format(task, participant_count + 3)
    wrapped_blocks = np.flatnonzero(np.abs(total) > field.max_abs_value) % count_blocks(length)
    if np.bincount(wrapped_blocks, minlength=1).max() > wrap_capacity:
        controller.record_overflow(task)
        return None
    controller.record_sum(task, measure_magnitudes(total), participant_count)
    return compute_key_bits(task, participant_count + 3)


def run_normal_rounds(deviations, controller=None, **options):
    controller, rng = controller or WidthController(), np.random.default_rng(0)
    return [
        run_round(controller, rng.normal(0, scale, TASK.length).round().astype(int), **options) for scale in deviations
    ]


@pytest.mark.parametrize("deviation", [9.5, 27.4, 300])
def test_constant_distribution_settles_near_its_entropy_and_the_forecast(deviation):
    key_bits = run_normal_rounds([deviation] * 60)
    assert None not in key_bits and key_bits[0] > 13
    assert key_bits[-1] < math.log2(deviation * math.sqrt(2 * math.pi * math.e)) + 1.1
    assert key_bits[-1] == pytest.approx(compute_key_bits(narrow_for_deviation(TASK, deviation)), rel=0.02)


def test_known_noise_makes_the_first_rounds_of_a_new_leader_narrow():
    key_bits = run_normal_rounds([9.5] * 3, noise_deviation=9.8)
    assert key_bits[0] < 7.3 and max(key_bits[1:]) < 6.4


def test_sudden_full_range_hospital_costs_one_round_and_the_width_returns():
    key_bits = run_normal_rounds([9.5] * 20 + [74] * 50 + [9.5] * 40, noise_deviation=9.8)
    assert [index for index, bits in enumerate(key_bits) if bits is None] == [20]
    assert key_bits[69] < 9.4 and key_bits[-1] < 6.4


@pytest.mark.parametrize("period", [3, 10, 50])
def test_recurring_full_range_hospital_costs_below_one_percent_of_the_rounds(period):
    assert run_normal_rounds(([9.5] * (period - 1) + [74]) * (600 // period)).count(None) < 6


def test_width_grows_in_steps_if_the_links_cannot_supply_the_worst_case_field():
    controller, key_bits = WidthController(), []
    run_normal_rounds([9.5] * 20, controller)
    for _ in range(3):
        key_bits += run_normal_rounds([30], controller)
        controller.record_key_shortage(TASK)
    assert key_bits[:2] == [None, None] and key_bits[2] < 8.5


def test_heavy_tailed_sums_of_changing_scale_stay_narrow():
    controller, rng = WidthController(), np.random.default_rng(0)
    scales = 10 * rng.lognormal(0, 0.2, 200) * np.linspace(2, 1, 200)
    key_bits = [run_round(controller, (scale * rng.standard_t(4, TASK.length)).astype(int)) for scale in scales]
    assert None not in key_bits and np.mean(key_bits) < 9.5


def test_doubled_number_of_equal_updates_does_not_overflow():
    controller = WidthController()
    run_normal_rounds([15] * 40, controller, participant_count=15)
    assert None not in run_normal_rounds([37], controller, participant_count=37)


def test_zero_sums_and_other_tasks_leave_a_usable_history():
    controller = WidthController()
    for index in range(10):
        assert run_normal_rounds([0], controller)[0] < (14 if index == 0 else 6)
        assert run_round(controller, np.full(3, 2000), task=Task(f"evaluation {index}", 3, 127)) is not None


@pytest.mark.parametrize(
    ("min_prime", "bound", "expected_prime"), [(-5, 127, 41), (90, 127, 97), (10**30, 127, 10163), (3, 200_000, 251)]
)
def test_any_requested_prime_gives_a_field_in_which_wraps_are_detected(min_prime, bound, expected_prime):
    assert choose_vector_format(Task("", 9, bound, Width(min_prime, 8)), 40, 40).field.prime == expected_prime


@pytest.mark.parametrize("wrap_capacity", [-1, 0, 65])
def test_unsupported_wrap_capacity_is_refused(wrap_capacity):
    with pytest.raises(FieldError, match=f"wrap_capacity={wrap_capacity}"):
        choose_vector_format(Task("", 9, 127, Width(97, wrap_capacity)), 40)


def test_task_without_a_width_has_its_first_encoding():
    assert msgspec.to_builtins(narrow_for_deviation(TASK, 9).widen()).keys() == {"task_id", "length", "bound"}


def test_next_leader_keeps_the_width_unless_a_sum_has_overflowed_since():
    previous, successor = WidthController(), WidthController()
    key_bits = run_normal_rounds([9.5] * 10, previous)
    successor.import_sums(previous.export_sums())

    assert run_normal_rounds([9.5], successor) == [pytest.approx(key_bits[-1], rel=0.03)]
    assert run_normal_rounds([95], previous) == [None]
    assert not previous.export_sums()
