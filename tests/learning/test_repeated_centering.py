import pytest

from padsum.datasets.partition import partition_dataset
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.privacy.budget import HospitalBudget
from padsum.learning.progress import COST_TOLERANCE
from padsum.learning.settings import LearningSettings
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.protocol.weights import choose_weight_limit
from tests.support.learning import advance_to, build_dataset, build_job, upload_update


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
@pytest.mark.parametrize("is_training_first", [False, True])
def test_training_between_repeats_gives_centering_no_more_weight(tmp_path, is_training_first, is_restarted):
    model = create_model(build_job(rounds=600))
    centering, training = model.progress, advance_to(model, "training").progress
    budget, squared_weight = HospitalBudget(LearningSettings(), tmp_path, 0), 0.0
    for progress in [training] * is_training_first + [centering, training] * 20:
        budget = HospitalBudget(LearningSettings(), tmp_path, 0) if is_restarted else budget
        budget.reserve_round(progress)
        squared_weight += budget.charge_upload(progress) ** 2 * (progress is centering)
    assert (not is_training_first) <= squared_weight <= 7 / 6 * (1 + COST_TOLERANCE)
