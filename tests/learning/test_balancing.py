import numpy as np
import pytest

from benchmarks.cohorts import open_dataset
from benchmarks.lying_schedules import measure_split
from benchmarks.weight_schedules import SCHEDULES, run_schedule
from padsum.errors import PadsumError
from padsum.learning.balancing import build_evaluation_values, build_final_values, jitter_label_weights
from padsum.learning.encoding import build_statistic_layout
from padsum.learning.final.statistic import CALIBRATION_THRESHOLDS, ROW_LENGTH
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.privacy.budget import HospitalBudget
from padsum.learning.privacy.hospital_bound import compute_list_weight
from padsum.learning.privacy.noise import NoiseSource
from padsum.learning.settings import LearningSettings
from padsum.protocol.model import RoundSummary
from tests.support.learning import advance_to, build_contributor, build_dataset, build_job, seed_noise, upload_update


def build_vectors(scores, labels, row_weights, max_weight):
    thresholds = np.tile(CALIBRATION_THRESHOLDS, (labels.shape[1], 1))
    arguments = scores, labels, row_weights, max_weight
    return build_evaluation_values(*arguments), build_final_values(*arguments, thresholds)


@pytest.mark.parametrize("label_count", [1, 3])
def test_patient_with_any_images_moves_the_values_by_at_most_one(label_count):
    generator, distances = np.random.default_rng(0), []
    for _ in range(1500):
        image_counts = generator.integers(1, generator.choice([2, 4]), generator.integers(2, 40))
        shape, max_weight, start = (image_counts.sum(), label_count), generator.uniform(0.5, 12), image_counts[0]
        labels = generator.choice([-1, 0, 1], shape, p=generator.dirichlet([0.1, 0.5, 0.5])).astype(np.int8)
        scores = generator.choice([0, 0.4, 0.5, 1], shape, p=generator.dirichlet([0.2] * 4))
        scores[:start] = generator.choice([0, 1])
        arrays = scores, labels, np.repeat(1 / image_counts, image_counts)
        pairs = zip(
            build_vectors(*arrays, max_weight),
            build_vectors(*(item[start:] for item in arrays), max_weight),
            strict=True,
        )
        distances += [np.linalg.norm(larger - smaller) for larger, smaller in pairs]
    assert 0.7 < max(distances) <= 1


def test_values_do_not_depend_on_which_class_is_the_larger():
    def build_hospital(negative_count, positive_count):
        labels = np.repeat(np.int8([[0], [1]]), [negative_count, positive_count], axis=0)
        return np.concatenate(build_vectors(0.2 + 0.5 * labels, labels, np.ones(len(labels)), 8))

    assert build_hospital(3, 200) == pytest.approx(build_hospital(200, 3))
    assert not build_hospital(200, 0).any()


def test_short_lists_have_less_weight():
    job = build_job()
    weights = [compute_list_weight(job, "training", length, 40) for length in (14, 24, 30, 44)]
    assert weights == pytest.approx([0.62, 0.79, 1, 1], abs=0.005)
    assert compute_list_weight(job, "test", 14, 40) == pytest.approx(0.25 / 0.65)
    assert compute_list_weight(build_job(privacy=PrivacySettings(hospital_level="off")), "test", 14, 40) == 1


def test_hospital_scales_its_upload_by_the_plans_minimum():
    model, weights = advance_to(create_model(build_job(privacy=PrivacySettings(epsilon=400))), "test"), []
    for honest_count in (10, 26):
        contributor = build_contributor(dataset=build_dataset(500), privacy=model.job.privacy, lifetime_epsilon=400)
        contributor.site.simulated_hospital_count = 40
        with seed_noise(np.random.default_rng(0)):  # Both uploads get the same jitter.
            symbols = upload_update(contributor, model, model.plan_encoding(10), honest_count)
        weights.append(build_statistic_layout(model.progress).decode_total(symbols, 1.0)[0][0])
    assert weights[0] / weights[1] == pytest.approx(0.25 / 0.65, abs=0.03)


def test_lying_coordinators_learn_little_from_a_test_round():
    """Release 0.2.0 gives correlations above 0.8. One split has a standard error of 0.13."""
    options = {"kinds": ["test"], "round_count": 20, "shadow_count": 1}
    correlations = measure_split(open_dataset("0.3", 0), 0, **options)
    assert len(correlations) == 6
    assert max(correlations.values()) < 0.6


def test_repeats_give_no_more_weight_to_a_hospital_that_missed_the_first_attempt():
    progress = advance_to(create_model(build_job()), "test").progress
    budgets = [HospitalBudget(LearningSettings(), None, index) for index in range(2)]

    def upload(budget, weight_limit):
        budget.reserve_round(progress)
        return budget.charge_upload(progress, weight_limit)

    assert upload(budgets[0], 1.0) == 1
    with pytest.raises(PadsumError, match="under half"):
        upload(budgets[1], 0.9)
    assert [upload(budget, 0.7) for budget in budgets] == [0.35, 0.35]
    with pytest.raises(PadsumError, match="under half"):
        upload(budgets[1], 1.0)


def test_hospital_that_missed_an_attempt_at_a_lower_epsilon_spends_no_more_than_the_model_counts():
    model = advance_to(create_model(build_job(privacy=PrivacySettings(epsilon=3))), "test")
    model = model.replace_progress(model.progress.skip_round(RoundSummary(100, 14, 1 + model.round_count), False))
    progress = model.update_job(build_job()).progress
    weight = HospitalBudget(LearningSettings(), None, 0).get_weight(progress)
    assert 0 < weight**2 * progress.max_round_cost <= progress.round_cost * (1 + 1e-9)


@pytest.mark.parametrize("schedule", SCHEDULES)
def test_no_schedule_isolates_a_hospital_in_a_single_release(schedule):
    """A forged spent cost of 1e-9 once gave two attempts at a high weight, and 1.2 times the noise."""
    model = advance_to(create_model(build_job()), "test")
    deviation, _ = run_schedule(SCHEDULES[schedule], model, build_dataset()).compute_deviations()
    assert deviation * np.sqrt(model.progress.max_round_cost) > 2.6


@pytest.mark.parametrize(("kind", "expected_deviation"), [("evaluation", 0.25), ("calibration", 0.25), ("test", 0.175)])
def test_jitter_changes_each_labels_weight_and_no_ratio(kind, expected_deviation):
    row_length = 2 if kind == "evaluation" else ROW_LENGTH
    values = np.ones(2000 * row_length + (kind == "evaluation"))
    result = jitter_label_weights(values, 2000, kind, NoiseSource(bytes(32)))
    rows = result[: 2000 * row_length].reshape(2000, -1)
    exponents = np.where(np.arange(row_length) == 2, 2, 1)
    assert rows == pytest.approx(rows[:, :1] ** exponents)
    assert 0 <= rows.min() <= rows.max() <= 1
    assert rows[:, 0].std() == pytest.approx(expected_deviation, rel=0.1)
    assert kind != "evaluation" or result[-1] == 1  # The vote.


@pytest.mark.parametrize("kind", ["evaluation", "calibration", "test"])
@pytest.mark.parametrize("schedule", SCHEDULES)
def test_no_schedule_averages_out_the_jitter(kind, schedule):
    """The factor on the jitter of the others' sum is 1.4 for two sums, and would fall to 0.14 with 200."""
    model = advance_to(create_model(build_job(rounds=60)), kind)
    deviation, jitter_factor = run_schedule(SCHEDULES[schedule], model, build_dataset()).compute_deviations()
    assert deviation > 4 or jitter_factor > (1 if kind == "test" else 0.25)
