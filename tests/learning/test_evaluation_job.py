"""A job that measures a given model."""

from dataclasses import replace as replace_fields

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.evaluation_coverage import Case, measure_job, run_job, train_model
from padsum.api.reports import compute_local_metrics
from padsum.datasets.partition import partition_dataset
from padsum.errors import ConfigError
from padsum.learning import encoding
from padsum.learning.calibration import LabelCalibration
from padsum.learning.evaluation import Evaluation
from padsum.learning.job import JobSpec, PrivacySettings, create_vector_job
from padsum.learning.local_work import compute_values
from padsum.learning.model import GlobalModel, ModelError, create_model, load_model
from padsum.learning.plugins.prediction import create_predictor
from padsum.learning.privacy.accounting import calibrate_budget
from padsum.learning.report.page import build_job_report, compute_test_metrics, render_page
from padsum.learning.report.participation import Participation
from padsum.learning.weights import Weights, get_weights
from padsum.operations.study_jobs import build_evaluation_job, check_measurable
from tests.support.learning import advance_to, build_dataset, build_job, seed_noise

CALIBRATION = LabelCalibration(2.0, 0.0, (0.0, -0.05), 0.5)


@pytest.fixture(autouse=True)
def use_seeded_noise():
    with seed_noise(np.random.default_rng(0)):
        yield


def build_weights(label_count=1, calibration=CALIBRATION):
    job = build_job(label_count)
    return Weights(job, create_model(job).parameters, 40, (calibration,) * label_count)


def create_evaluation(weights=None, **settings):
    weights = weights or build_weights()
    return create_model(build_evaluation_job(weights, settings), weights.parameters)


def test_shifted_scores_are_measured_at_the_thresholds_of_the_model():
    """Thresholds that are fitted again would give a specificity near 0.8."""
    figures = {name: (value, item) for name, value, item in measure_job(Case(40, shift=1.5), 0)}
    assert figures["balanced_specificity"][0] < 0.45
    for name in ("auc", "balanced_sensitivity", "balanced_specificity", "sensitive_specificity"):
        value, estimate = figures[name]
        assert estimate.low <= value <= estimate.high < estimate.low + 0.25, name


def test_job_costs_a_quarter_of_a_training_job_and_keeps_the_model():
    weights = build_weights()
    model = run_job(create_evaluation(weights), partition_dataset(build_dataset(), 12))
    assert model.round_count == 2 and model.statistic_key == ""
    assert model.progress.spent_costs.keys() == {"validation", "test"}
    assert 0 < model.spent_cost < model.progress.budget < calibrate_budget(PrivacySettings()) / 4
    exported = get_weights(load_model(model.serialize()), best=True)
    assert exported.parameters.tobytes() == weights.parameters.tobytes()
    assert exported.calibration == weights.calibration
    report = build_job_report(model, Participation(model.progress))
    page = render_page(report).decode()
    assert report.parameter_digest and report.parameter_digest in page and "during training" not in page


def test_thresholds_are_measured_without_a_validation_split():
    cohort, weights = train_model(1, 0.3, 0)
    dataset = cohort.draw_dataset(100, 6000, np.random.default_rng(1))
    sites = [
        replace_fields(site, validation=site.validation.select_rows(slice(0)))
        for site in partition_dataset(dataset, 12)
    ]
    (metrics,) = compute_test_metrics(run_job(create_evaluation(weights), sites).progress).values()
    (exact,) = compute_local_metrics(weights, dataset, create_predictor(weights, None)).values()
    for name in ("balanced_sensitivity", "balanced_specificity"):
        assert metrics.estimates[name].low < exact.estimates[name].value < metrics.estimates[name].high


def test_model_without_calibration_gets_an_auc_and_no_thresholds():
    weights = replace_fields(build_weights(), calibration=())
    model = run_job(create_evaluation(weights), partition_dataset(build_dataset(), 12))
    (metrics,) = compute_test_metrics(model.progress).values()
    assert metrics.estimates["auc"] and not metrics.thresholds
    assert get_weights(model).calibration == ()


def test_report_assumes_the_prevalence_of_the_model():
    weights = build_weights().assume_prevalence(0.05)
    progress = run_job(create_evaluation(weights), partition_dataset(build_dataset(), 12)).progress
    assert compute_test_metrics(progress)["label0"].assumed_prevalence == 0.05
    assert compute_test_metrics(progress, 0.2)["label0"].assumed_prevalence == 0.2


def test_hospital_level_job_has_one_round_at_full_weight():
    cohort, weights = train_model(1, 0.3, 0)
    sites = partition_dataset(cohort.draw_dataset(100, 6000, np.random.default_rng(1)), 24, concentration=100)
    model = run_job(create_evaluation(weights, privacy={"hospital_level": "vector"}), sites)
    assert model.round_count == 1 and model.progress.spent_costs.keys() == {"test"}
    auc = compute_test_metrics(model.progress)["label0"].estimates["auc"]
    assert auc.low < 0.87 < auc.high < auc.low + 0.2


@pytest.mark.parametrize("include_train", [False, True])
def test_patient_of_any_split_moves_the_test_by_at_most_one(include_train):
    model = advance_to(create_evaluation(build_weights(2), include_train=include_train), "test")
    distances = {}
    for count in range(3, 40):
        dataset = build_dataset(count, 2)
        values = compute_values(model, dataset, None)
        assert np.linalg.norm(values) <= encoding.get_norm_bound(model.progress)
        for name, examples in dataset.splits.items():
            smaller = replace_fields(dataset, **{name: examples.select_rows(slice(count - 1))})
            distance = np.linalg.norm(values - compute_values(model, smaller, None))
            distances[name] = max(distances.get(name, 0), distance)
    assert distances["validation"] == 0 and (distances["train"] > 0) == include_train
    assert 0.3 < max(distances.values()) <= 1


@pytest.mark.parametrize("epsilon", [0.5, 2, 3.5, 5, 8])
def test_hospital_has_no_more_weight_over_the_noise_than_in_a_default_training_job(epsilon):
    def compute_ratio(model):
        progress = advance_to(model, "test").progress
        return encoding.get_norm_bound(progress) / encoding.get_noise_deviation(progress)

    ratio = compute_ratio(create_evaluation(privacy={"epsilon": epsilon})) / compute_ratio(create_model(build_job()))
    assert ratio < 1.001 and (ratio > 0.98) == (epsilon >= 3.5)


def test_model_with_other_parameters_is_refused_in_every_round():
    model = advance_to(create_evaluation(), "test")
    with pytest.raises(ModelError, match="signed with"):
        load_model(GlobalModel(model.progress, {"parameters": model.parameters + np.float32(1)}).serialize())
    progress = replace(model.progress, best_evaluation=Evaluation(1, 1, 12, 0.0, ()))
    with pytest.raises(ModelError, match="array lengths"):
        load_model(
            GlobalModel(progress, dict.fromkeys(("parameters", "best_parameters"), model.parameters)).serialize()
        )


def test_update_changes_no_setting():
    model = create_evaluation()
    assert model.update_job(model.job).progress.revision == 1
    with pytest.raises(ConfigError, match="include_train=True differs"):
        model.update_job(replace(model.job, include_train=True))


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"rounds": 60}, "job.rounds=60, but this evaluation job has rounds=2"),
        ({"labels": ["other"]}, "job.labels=.* differs from that of the model"),
        ({"trainer": "module:Trainer"}, "job.trainer=.* differs from that of the model"),
        ({"kind": "training"}, "job.kind='training'"),
        ({"privacy": {"epsilon": 0}}, "privacy.epsilon"),
        ({"hospital_id": [1]}, "hospital_id"),
    ],
)
def test_bad_setting_is_named(settings, message):
    with pytest.raises(ConfigError, match=message):
        build_evaluation_job(build_weights(), settings)


def test_hospital_level_job_whose_noise_would_hide_every_auc_is_refused():
    privacy = {"hospital_level": "vector"}
    check_measurable(create_evaluation(privacy=privacy).job, 12)
    check_measurable(create_evaluation(build_weights(3)).job, 12)
    with pytest.raises(ConfigError, match="would hide every AUC; it needs about 7,"):
        check_measurable(create_evaluation(build_weights(3), privacy=privacy).job, 12)


def test_job_needs_a_model_that_hospitals_can_and_may_run():
    with pytest.raises(ConfigError, match="name it with --trainer"):
        build_evaluation_job(Weights(build_job(trainer="module:Trainer"), np.zeros(3, np.float32)), {})
    with pytest.raises(ConfigError, match="backbone='none'"):
        build_evaluation_job(Weights(create_vector_job(3), np.zeros(3, np.float32)), {})
    with pytest.raises(ConfigError, match="needs a model"):
        create_model(JobSpec(kind="evaluation", rounds=2))
    with pytest.raises(ConfigError, match="include_train applies to"):
        JobSpec(include_train=True)
