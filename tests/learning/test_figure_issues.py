"""Open bugs in a job's model and figures."""

from dataclasses import replace as replace_fields

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.evaluation_coverage import run_job
from benchmarks.report_coverage import compute_true_values
from padsum import api
from padsum.datasets.writer import save_dataset
from padsum.learning.balancing import build_final_values
from padsum.learning.calibration import LabelCalibration
from padsum.learning.final.federated import compute_federated_metrics
from padsum.learning.final.fitting import choose_test_thresholds
from padsum.learning.final.statistic import FinalEvaluation, FinalSum, get_calibration_thresholds
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.report.page import compute_subgroup_results
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.learning.weights import get_weights
from tests.learning.final.test_selection import evaluate_versions
from tests.learning.final.test_subgroups import add_attributes
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.learning import ConstantTrainer, build_dataset, build_job, seed_noise


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


@pytest.fixture(autouse=True)
def use_seeded_noise():
    with seed_noise(np.random.default_rng(0)):
        yield


class UnscoredTrainer(ConstantTrainer):
    def predict(self, parameters, features):
        raise RuntimeError("predict fails")


def run_plugin(**fields):
    job = build_job(trainer="plugin.py:create", optimizer="fedavg", privacy=PrivacySettings(epsilon=50.0), **fields)
    contributors = create_contributors(job, [build_dataset(20)] * 40, [UnscoredTrainer([0.01] * 10)] * 40)
    *_, last = simulate_rounds(create_model(job, np.zeros(10, np.float32)), contributors, Participation(0))
    return last.model


@expect_failure("only training uploads carry the failure signal")
def test_predict_that_fails_at_every_hospital_is_detected():
    progress = run_plugin(rounds=20, evaluation_interval=5).progress
    assert progress.evaluations
    with mark_known_issue():
        assert progress.plugin_failures.is_detected


@expect_failure("a sum of uploads at half of the cost is not scaled back")
def test_private_plugin_with_a_data_set_moves_by_its_mean_update():
    model = run_plugin(rounds=10, evaluation_interval=0, clip_norm=0.04)
    assert model.progress.training_count == 10
    with mark_known_issue():
        assert model.parameters.mean() / 0.1 == pytest.approx(1, abs=0.1)


@expect_failure("a warm start keeps its center even if it has none")
def test_continuation_of_an_untrained_model_is_centered():
    job = build_job(rounds=3, privacy=PrivacySettings(hospital_level="off"))
    models = [create_model(job), create_model(job, create_model(job).parameters)]
    new, continued = (run_job(item, [build_dataset(200)] * 12).parameters[: job.feature_count] for item in models)
    assert np.linalg.norm(new) > 0.5
    with mark_known_issue():
        assert np.linalg.norm(continued) > np.linalg.norm(new) / 2


@expect_failure("a reused center is not compared with the site's features")
def test_job_does_not_take_the_center_of_other_features():
    job, dataset = build_job(rounds=3), build_dataset(200)
    mirrored = replace_fields(dataset, train=replace_fields(dataset.train, features=-dataset.train.features))
    source, expected = (run_job(create_model(job), [item] * 12) for item in (dataset, mirrored))
    assert source.statistic.center @ expected.statistic.center < 0
    model = run_job(create_model(job).reuse_statistic(source), [mirrored] * 12)
    with mark_known_issue():
        assert model.parameters[: job.feature_count] @ expected.statistic.center >= 0


@expect_failure("the noise of small validation splits hides the difference")
def test_worse_version_is_rejected_on_small_validation_splits():
    generator = np.random.default_rng(0)
    progresses = [evaluate_versions([(30, 0.9), (30, 0.83)], generator).progress for _ in range(20)]
    with mark_known_issue():
        assert np.mean([item.best_evaluation == item.evaluations[0] for item in progresses]) > 0.5


@expect_failure("the calibration round's thresholds are far apart at such logits")
def test_auprc_interval_holds_for_logits_far_from_zero():
    generator, labels = np.random.default_rng(0), (np.arange(20_000)[:, None] % 2).astype(np.int8)
    logits = generator.standard_normal(labels.shape) + 2 * labels - 60
    given = [LabelCalibration(2.0, 118.0, (-59.0, -59.3), 0.5)]

    def build_sum(thresholds):
        values = 40 * build_final_values(logits, labels, np.ones(len(labels)), 8, thresholds)
        return FinalSum(1, 40, values.astype("<f4").tobytes(), 0.1, model_format=7)

    validation = build_sum(get_calibration_thresholds(7)[None])
    final = FinalEvaluation(0, 0, validation, build_sum(choose_test_thresholds(validation, given)))
    estimate = compute_federated_metrics(final, [0.5], given)[0].estimates["auprc"]
    expected = compute_true_values(logits[:, 0], labels[:, 0], given[0], 0.5)["auprc"]
    with mark_known_issue():
        assert estimate is not None and estimate.low <= expected <= estimate.high


@expect_failure("a version that is already tested gets no second test round")
def test_subgroups_that_an_extension_adds_have_results():
    sites = [add_attributes(build_dataset(500))] * 12
    finished = run_job(create_model(build_job(rounds=20)), sites)
    # A model that only gets worse keeps its tested version as the best.
    reversed_sites = [
        replace_fields(item, train=replace_fields(item.train, labels=1 - item.train.labels)) for item in sites
    ]
    job = replace(finished.job, rounds=60, subgroups=("sex",), privacy=PrivacySettings(epsilon=30.0))
    progress = run_job(finished.update_job(job), reversed_sites).progress
    assert progress.best_evaluation == finished.progress.best_evaluation
    with mark_known_issue():
        assert compute_subgroup_results(progress)


@expect_failure("the text always describes a federation's test round")
def test_text_report_of_an_exported_model_has_the_sites_figures(tmp_path):
    save_dataset(tmp_path / "dataset", dataset := build_dataset(200))
    model = run_job(create_model(build_job(rounds=3)), [dataset] * 12)
    api.save_model(get_weights(model), tmp_path / "model.safetensors")
    text = api.format_report(api.build_report(tmp_path / "model.safetensors", data=tmp_path / "dataset"))
    with mark_known_issue():
        assert "0 hospitals" not in text
