import asyncio
import math
from functools import partial
from unittest import mock

import numpy as np
import pytest

from padsum.config.federation import Federation, HospitalSpec
from padsum.hospital.environment import HospitalEnvironment
from padsum.hospital.job_runner import JobRunner
from padsum.hospital.training import TrainingExecutor
from padsum.learning.model import create_model
from padsum.learning.privacy.readiness import ReadinessSchedule
from padsum.protocol.hospital.updates import Updates
from padsum.scheduling.settings import RoundSettings
from tests.support.learning import NO_PRIVACY, build_contributor, build_job
from tests.support.virtual_loop import VirtualLoop


def observe_readiness(contributor, model, duration_s, fixed_duration_s=None):
    """Return the first millisecond at which the update is ready, and the reported duration."""
    updates = Updates(contributor, max_staleness_s=600)
    updates.handle_model(model, False)
    request, contributor.site.plugins.get_fixed_duration = (
        updates.start_computation(model, 0, 0.0),
        lambda _: fixed_duration_s,
    )
    with asyncio.Runner(loop_factory=VirtualLoop) as loop_runner:
        loop = loop_runner.get_loop()
        environment = HospitalEnvironment(start_thread=partial(loop.call_later, duration_s))
        runner = JobRunner(contributor, TrainingExecutor(2, 1.0), environment, lambda: None)
        with mock.patch("padsum.hospital.job_runner.get_monotonic_time", loop.time):
            updates.handle_contribution(loop_runner.run(runner.compute_contribution(request.model)), loop.time())
    assert updates.is_ready(model, loop.time())
    return math.ceil(1000 * loop.time() - 1e-6), pytest.approx(updates.training_s, rel=1e-12)


@pytest.mark.parametrize(
    ("duration_s", "fixed_duration_s", "expected_s"),
    [(0.001, None, 0.1), (0.07, None, 0.1), (0.26, None, 0.4), (0.28, None, 0.4), (0.1, 3.2, 3.2), (2.1, 3.2, 3.2)],
)
def test_readiness_and_reported_duration_lie_on_the_grid(duration_s, fixed_duration_s, expected_s):
    observed = observe_readiness(build_contributor(), create_model(build_job()), duration_s, fixed_duration_s)
    assert observed == (round(1000 * expected_s), expected_s)


def test_paced_federation_hides_the_size_of_every_hospital():
    learning = Federation(hospital_count=12).get_learning_settings(HospitalSpec())
    for duration_s in (0.002, 0.14, 3.0):  # About 100 to 220,000 images.
        contributor = build_contributor(min_training_s=learning.min_training_s)
        assert observe_readiness(contributor, create_model(build_job()), duration_s)[0] == 4526
    assert (
        Federation(hospital_count=12, rounds=RoundSettings(interval_s=0))
        .get_learning_settings(HospitalSpec())
        .min_training_s
        is None
    )


def test_job_without_privacy_is_not_delayed():
    model = create_model(build_job(privacy=NO_PRIVACY))
    assert observe_readiness(build_contributor(privacy=NO_PRIVACY), model, 0.013) == (13, 0.013)


def test_one_more_image_does_not_show_even_at_a_grid_point():
    """Plain rounding would tell these hospitals apart by the share of their rounds above 0.4 s."""
    generator, win_count, trial_count = np.random.default_rng(0), 0, 1000
    for _ in range(trial_count):
        totals = []
        for typical_s in (0.4, 0.4 * 1.01):
            schedule, durations_s = ReadinessSchedule(), typical_s * generator.lognormal(0, 0.02, 60)
            totals.append(sum(schedule.choose_duration("training", duration_s) for duration_s in durations_s))
        win_count += totals[1] > totals[0]
    assert win_count < 0.1 * trial_count


def test_pause_during_one_computation_delays_it_by_whole_usual_durations():
    schedule = ReadinessSchedule()
    durations_s = [schedule.choose_duration("training", duration_s) for duration_s in (0.27, 0.27, 3.3, 0.27)]
    assert durations_s == pytest.approx([0.4, 0.4, 3.6, 0.4])
