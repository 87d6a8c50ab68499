from collections import defaultdict
from itertools import combinations
from unittest.mock import patch

import numpy as np
import pytest

from padsum.datasets.partition import partition_dataset
from padsum.learning.bounded_statistics import build_auc_values, estimate_aucs
from padsum.learning.curve import find_learning_problem, format_history
from padsum.learning.evaluation import compute_exact_auc
from padsum.learning.job import PrivacySettings
from padsum.learning.local_work import compute_values
from padsum.learning.model import create_model, load_model
from padsum.learning.privacy.accounting import compute_epsilon
from padsum.learning.quantizer import Quantizer
from padsum.learning.report.page import Report, compute_test_metrics, render_page
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.learning.weights import get_weights
from tests.support.learning import advance_model, advance_to, build_contributor, build_dataset, build_job, upload_update

OPAQUE_TRAINERS = ["flower:client_app.py:client_fn", "plugin.py:create"]


class ScalingTrainer:
    """`scale` stands for anything that the plug-in derives from the site's records, such as a fitted scaler."""

    def __init__(self, scale=1.0, label_count=1, peak=np.inf):
        self.scale, self.label_count, self.peak = scale, label_count, peak

    def train(self, parameters, examples, seed):
        return parameters + 1

    def predict(self, parameters, features):
        sign = 1 if parameters[0] <= self.peak else -1
        return 0.5 + np.tanh(sign * self.scale * (features[:, : self.label_count] + features[:, -1:]) / 10) / 2


@pytest.mark.parametrize("trainer", OPAQUE_TRAINERS)
@pytest.mark.parametrize("level", ["off", "label", "vector"])
@pytest.mark.parametrize("label_count", [1, 14])
@pytest.mark.parametrize("kind", ["evaluation", "calibration", "test"])
def test_record_that_changes_all_scores_moves_a_statistic_by_at_most_one(trainer, level, label_count, kind):
    job = build_job(label_count, trainer=trainer, privacy=PrivacySettings(hospital_level=level))
    model = advance_model(advance_to(create_model(job, np.zeros(1, np.float32)), "evaluation"))
    model = advance_to(advance_model(model, np.int32(np.arange(model.task.length) == 0)), kind)
    dataset = build_dataset(300, label_count)
    vectors = [compute_values(model, dataset, ScalingTrainer(scale, label_count, 0)) for scale in (1, -1, np.nan, None)]
    assert 0.9 < max(np.linalg.norm(first - second) for first, second in combinations(vectors, 2)) <= 1 + 1e-9


def test_whole_hospital_has_the_jobs_epsilon_at_the_vector_level():
    model = create_model(build_job(privacy=PrivacySettings(hospital_level="vector")))
    contributor, costs = build_contributor(dataset=build_dataset(2000)), defaultdict(float)
    while not model.is_finished:
        with patch.object(Quantizer, "quantize", autospec=True) as quantize:
            upload_update(contributor, model)
        quantizer, values, _, weight, *_ = quantize.call_args.args
        costs[model.progress.split] += (weight * np.linalg.norm(values) / quantizer.noise_deviation) ** 2
        model = advance_model(model)
    assert len(costs) == 3 and 5 < compute_epsilon(sum(costs.values()), 1e-5) <= 8


def test_interval_covers_the_mean_of_the_hospitals_aucs():
    total = 40 * build_auc_values(np.float64([[0], [1], [2], [3], [5], [4]]), np.int8([[0]] * 5 + [[1]]))
    noise = np.random.default_rng(0).normal(0, 1.5, (2000, 2))
    results = np.array([estimate_aucs(total + item, 1.5, 70)[0] for item in noise])
    assert np.median(results[:, 0]) == pytest.approx(0.8, abs=0.002)
    assert np.mean((results[:, 1] < 0.8) & (results[:, 2] > 0.8)) == pytest.approx(0.95, abs=0.015)
    assert not any(estimate_aucs(item, 1.5, 70)[0] for item in noise)
    assert not any(estimate_aucs(total / 8 + item, 1.5, 9)[0] for item in noise)


def simulate_opaque_job(plugin):
    job, dataset = build_job(trainer=OPAQUE_TRAINERS[1], privacy=PrivacySettings(epsilon=30.0)), build_dataset(6000)
    contributors = create_contributors(job, partition_dataset(dataset, 24), [plugin])
    *_, last_round = simulate_rounds(create_model(job, np.zeros(1, np.float32)), contributors, Participation(0))
    return load_model(last_round.model.serialize()), dataset.test


def test_votes_keep_the_version_from_before_a_collapse_and_the_report_has_its_auc():
    model, test = simulate_opaque_job(plugin := ScalingTrainer(peak=0.35))
    weights, metrics = get_weights(model, best=True), compute_test_metrics(model.progress)
    assert weights.parameters[0] < 0.35 < model.parameters[0] and not any(weights.calibration)
    (expected_auc,) = compute_exact_auc(plugin.predict(weights.parameters, test.features), test.labels)
    assert (auc := metrics["label0"].estimates["auc"].value) == pytest.approx(expected_auc, abs=0.05)
    page = render_page(Report(model.job, weights.round_count, metrics, progress=model.progress)).decode()
    assert f"{auc:.3f} (" in page and "cover the noise only" in page
    assert format_history(model.progress).count("  best") == 1 and find_learning_problem(model.progress) is None


def test_useless_model_is_reported():
    assert "may have learned nothing" in find_learning_problem(simulate_opaque_job(ScalingTrainer(0))[0].progress)
