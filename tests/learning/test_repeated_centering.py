import itertools

import numpy as np
import pytest

from padsum.datasets.partition import partition_dataset
from padsum.learning.contributor import Contributor
from padsum.learning.job import PrivacySettings
from padsum.learning.model import GlobalModel, create_model
from padsum.learning.privacy.budget import HospitalBudget
from padsum.learning.progress import COST_TOLERANCE
from padsum.learning.settings import LearningSettings
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.masking.policy import create_policy
from padsum.protocol.weights import choose_weight_limit
from tests.support.learning import advance_to, build_contributor, build_dataset, build_job, seed_noise, upload_update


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


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("hospital_level", ["off", "label"])
def test_recovery_to_before_centering_keeps_the_center(tmp_path, hospital_level, is_restarted):
    job = build_job(privacy=PrivacySettings(hospital_level=hospital_level))
    model, datasets = create_model(job), partition_dataset(build_dataset(12_000), 12)

    def start_hospitals():
        settings, policy = LearningSettings(privacy=job.privacy), create_policy(12)
        for index in range(12):
            (tmp_path / str(index)).mkdir(exist_ok=True)
        return [Contributor(settings, policy, tmp_path / str(index), index, datasets[index]) for index in range(12)]

    contributors = start_hospitals()
    with seed_noise(np.random.default_rng(0)):
        first_round, *_ = itertools.islice(simulate_rounds(model, contributors, Participation(0)), 10)
        contributors = start_hospitals() if is_restarted else contributors
        lost_cost = max(item.ledger.get_job_cost("train", model.progress.job_id) for item in contributors)
        model = model.replace_progress(model.progress.merge_costs({model.progress.job_id: {"train": lost_cost}}))
        repeated_round = next(simulate_rounds(model, contributors, Participation(0)))
    expected_center, center = (item.model.parameters[: job.feature_count] for item in (first_round, repeated_round))
    # A restart leaves only the repeat's own weight, with three times the noise.
    max_error = 0.5 if is_restarted else 0.1
    assert np.linalg.norm(center - expected_center) < max_error * np.linalg.norm(expected_center)
    spent_cost = max(item.ledger.get_job_cost("train", model.progress.job_id) for item in contributors)
    assert lost_cost < spent_cost <= repeated_round.model.progress.get_spent_cost("train") * (1 + COST_TOLERANCE)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("is_training_first", [False, True])
def test_training_between_repeats_gives_centering_no_more_weight(tmp_path, is_training_first, is_restarted):
    model = create_model(build_job(rounds=600))
    centering, training = model.progress, advance_to(model, "training").progress
    budget, squared_weight = HospitalBudget(LearningSettings(), tmp_path, 0), 0.0
    for progress in [training] * is_training_first + [centering, training] * 20:
        budget = HospitalBudget(LearningSettings(), tmp_path, 0) if is_restarted else budget
        budget.reserve_round(progress)
        squared_weight += budget.charge_upload(progress) ** 2 * (progress is centering)
    assert 1 <= squared_weight <= 7 / 6 * (1 + COST_TOLERANCE)


@pytest.mark.parametrize("forged_value", [0, -1, 1e9])
def test_forged_center_neither_changes_nor_clamps_the_part_of_a_hospitals_records(forged_value):
    model = create_model(build_job())
    training = advance_to(model, "training")
    forged = GlobalModel(
        training.progress, training._arrays | {"parameters": np.full_like(model.parameters, forged_value)}
    )
    round_encoding, uploads = model.plan_encoding(10, 0.6), []
    for dataset in (build_dataset(200), build_dataset(1)):
        for has_center in (False, True):
            contributor = build_contributor(dataset=dataset)
            if has_center:
                contributor.compute(forged)
            with seed_noise(np.random.default_rng(0)):
                uploads.append(upload_update(contributor, model, round_encoding, 10).astype(int))
    assert np.abs(uploads[1] - uploads[0]).max() > 0
    assert np.abs((uploads[1] - uploads[3]) - (uploads[0] - uploads[2])).max() <= 2
