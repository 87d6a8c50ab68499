"""When a hospital starts its next computation, on a clock in milliseconds."""

from types import SimpleNamespace
from unittest import mock

import pytest

from padsum.errors import PadsumError
from padsum.protocol.hospital.updates import LEAD_TIME, Updates
from tests.protocol.scripting import POLICY, TrainingModel

DURATION = 100
# From readiness to the plan, and from the plan to the masking.
PLAN_DELAY = 10


def run_hospital(min_period, is_pipelined=True):
    """Return the times of the plans, the age of each update at its plan, and the number of computations."""
    encoder = SimpleNamespace(encode=lambda *_: None, record_round_outcome=lambda _: None)
    updates, model, plan = (
        Updates(encoder, 1e9),
        TrainingModel(),
        SimpleNamespace(round_id=1, encoding=b"", site_count=None, plan_hash=b"plan", policy=POLICY),
    )
    updates.is_pipelined = is_pipelined
    plan_times, ages, computation_count, plan_at, finished_at = [], [], 0, None, None
    for now in range(5000):
        if now == finished_at:
            updates.handle_contribution(object(), now)
        if plan_at is None and updates.is_ready(model, now):
            plan_at = max(now + PLAN_DELAY, plan_times[-1] + min_period if plan_times else 0)
        if now == plan_at:
            updates.record_claim(model, len(plan_times) + 1, now)
            plan_times.append(now)
            ages.append(plan_at - updates.take_update(model, plan)[0].started_at)
            updates.record_outcome((), 1)
            plan_at = None
        if updates.start_computation(model, 0, now):
            computation_count += 1
            finished_at = now + DURATION
    return plan_times, ages, computation_count


@pytest.mark.parametrize("min_period", [0, 105, 120, 160, 400])
def test_training_limits_the_period_only_by_its_own_duration_and_no_update_is_wasted(min_period):
    plan_times, ages, computation_count = run_hospital(min_period)
    assert plan_times[-1] - plan_times[-11] == 10 * max(min_period, DURATION)
    assert computation_count <= len(plan_times) + 2
    assert max(ages[-10:]) <= max(min_period, DURATION) + LEAD_TIME * DURATION


@pytest.mark.parametrize(("min_period", "is_pipelined"), [(400, True), (0, False)])
def test_computation_follows_the_masking_unless_rounds_wait_for_it(min_period, is_pipelined):
    plan_times, ages, _ = run_hospital(min_period, is_pipelined)
    assert ages[-1] == plan_times[-1] - plan_times[-2]


@pytest.mark.parametrize(("is_finished", "expected_problem"), [(False, "sign it again"), (True, "")])
def test_refusal_of_a_finished_job_is_no_problem(is_finished, expected_problem):
    updates = Updates(mock.Mock(**{"check_job.side_effect": PadsumError("sign it again")}), 900.0)
    updates.handle_model(SimpleNamespace(is_finished=is_finished), True)
    assert updates.problem == expected_problem
