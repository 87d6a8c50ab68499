import itertools

import numpy as np
import pytest

from padsum.datasets.partition import partition_dataset
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.protocol.weights import choose_weight_limit
from tests.support.learning import build_dataset, build_job, upload_update


def estimate_patient_count(lost_count):
    job = build_job(privacy=PrivacySettings(hospital_level="off"))
    model, contributors = create_model(job), create_contributors(job, partition_dataset(build_dataset(12_000), 12))
    for _ in range(lost_count):
        weights = {index: contributor.get_weight(model) for index, contributor in enumerate(contributors)}
        for contributor in contributors:
            upload_update(contributor, model, model.plan_encoding(10, choose_weight_limit(weights, 12, 10)[0]))
    return next(simulate_rounds(model, contributors, Participation(0))).model.progress.centering_weight


@pytest.mark.parametrize("lost_count", [2, 16, 40])
def test_lost_centering_rounds_leave_the_count_that_divides_each_step(lost_count):
    assert estimate_patient_count(lost_count) == pytest.approx(estimate_patient_count(0), rel=0.2)


@pytest.mark.xfail(reason="the lost rounds leave the repeat almost no weight", raises=AssertionError, strict=True)
def test_recovery_to_before_centering_keeps_the_center():
    job = build_job(privacy=PrivacySettings(hospital_level="off"))
    model, contributors = create_model(job), create_contributors(job, partition_dataset(build_dataset(12_000), 12))
    first_round, *_ = itertools.islice(simulate_rounds(model, contributors, Participation(0)), 10)
    repeated_round = next(simulate_rounds(model, contributors, Participation(0)))
    expected_center, center = (item.model.parameters[: job.feature_count] for item in (first_round, repeated_round))
    assert np.linalg.norm(center - expected_center) < 0.5 * np.linalg.norm(expected_center)
