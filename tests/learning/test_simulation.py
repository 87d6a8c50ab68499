from xml.etree import ElementTree

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.datasets.partition import partition_dataset
from padsum.learning.curve import draw_curve, format_history
from padsum.learning.evaluation import compute_exact_auc
from padsum.learning.head import BuiltinHead
from padsum.learning.job import PrivacySettings
from padsum.learning.leakage import LeakageProbe
from padsum.learning.model import GlobalModel, create_model
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from tests.support.learning import NO_PRIVACY, build_dataset, build_job, seed_noise, simulate_job


def compute_test_aucs(model, dataset):
    return compute_exact_auc(
        BuiltinHead(model.job).predict(model.parameters, dataset.test.features), dataset.test.labels
    )


@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"optimizer": "fedavg"},
        {"optimizer": "adam"},
        {"bits": 4},
        {"bits": 2},
        {"bits": 2, "privacy": NO_PRIVACY},
        {"coordinate_fraction": 0.25},
        {"control_variates": True},
        {"parameter_count": 1},
    ],
    ids=str,
)
def test_job_learns_with_dropouts_and_slow_hospitals(fields):
    dataset, job = build_dataset(), build_job(**{"privacy": PrivacySettings(hospital_level="off")} | fields)
    model = simulate_job(job, dataset, delays={0: 3, 1: 8})[-1].model
    (auc,) = compute_test_aucs(model, dataset)
    assert model.progress.rejected_sums is None
    assert auc > 0.95
    assert model.progress.evaluations[-1].mean_auc == pytest.approx(auc, abs=0.06)


@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"optimizer": "adam"},
        {"bits": 4},
        {"coordinate_fraction": 0.25},
        {"privacy": PrivacySettings(hospital_level="vector")},
    ],
    ids=str,
)
def test_job_learns_with_bounded_hospitals_and_overlapping_rounds(fields):
    dataset = build_dataset()
    model = simulate_job(build_job(**fields), dataset, hospital_count=40, pending_count=2)[-1].model
    assert model.progress.rejected_sums is None
    assert compute_test_aucs(model, dataset)[0] > (0.85 if "privacy" in fields else 0.93)


@pytest.mark.parametrize(("level", "is_hidden"), [("off", False), ("label", True)])
def test_prevalences_of_large_hospitals_are_hidden_by_default(level, is_hidden):
    job = build_job(
        14, rounds=150, parameter_count=700, learning_rate=10, privacy=PrivacySettings(hospital_level=level)
    )
    dataset = build_dataset(20_000, 14)
    dataset.train.labels[np.random.default_rng(0).random(dataset.train.labels.shape) < 0.7] = 0
    datasets = partition_dataset(dataset, 40)
    model, contributors = create_model(job), create_contributors(job, datasets)
    probe = LeakageProbe(model, contributors)
    for saved_round in simulate_rounds(model, contributors, Participation(5)):
        probe.observe_round(saved_round)
    correlation = probe.compute_prevalence_correlation([dataset.train.labels for dataset in datasets])
    # One run has a standard error of 0.04 with the protection, and of 0.01 without.
    assert correlation < 0.3 if is_hidden else correlation > 0.55


def test_fourteen_labels_train_and_one_without_positives_is_undefined():
    dataset = build_dataset(8000, label_count=14)
    for examples in dataset.splits.values():
        examples.labels[:, 13] = 0
    job = build_job(14, name="<b>\x1b")
    model = simulate_job(job, dataset)[-1].model
    assert min(compute_test_aucs(model, dataset)[:13]) > 0.9
    is_defined = [label.auc is not None for label in model.progress.evaluations[-1].labels]
    assert sum(is_defined) >= 5 and not is_defined[13]  # The limit on a case mix leaves too little weight for all.
    assert "unavailable" in format_history(model.progress).splitlines()[-5]
    plot = ElementTree.fromstring(draw_curve(model.progress))
    assert len(plot.findall("{*}circle")) == 4
    assert plot.find("{*}text").text.startswith("<b> :")


@pytest.mark.parametrize("step", [1e-3, 1e3])
def test_scale_adapts_from_a_wrong_start(step):
    model = create_model(build_job(rounds=100, bits=4))
    model = GlobalModel(replace(model.progress, adaptive_step=step), model._arrays)
    contributors = create_contributors(model.job, partition_dataset(build_dataset(1000), 16))
    fractions = [
        item.model.progress.clipped_fraction for item in simulate_rounds(model, contributors, Participation(2))
    ]
    assert np.mean(fractions[-20:]) == pytest.approx(0.01, rel=0.5)


def measure_leakage(**fields):
    """Return the scores by estimate, of those that do not use the head's structure."""
    job = build_job(rounds=90, parameter_count=30_000, **fields)
    model, contributors = create_model(job), create_contributors(job, partition_dataset(build_dataset(400), 16))
    probe = LeakageProbe(model, contributors)
    for saved_round in simulate_rounds(model, contributors, Participation(3, join_rounds={0: 45})):
        probe.observe_round(saved_round)
    scores = {score.estimate: score for score in probe.compute_scores() if not score.uses_head_structure}
    assert set(scores) == {"least squares", "leading directions", "known directions", "late join", "repeated round"}
    return scores


def test_estimates_recover_updates_without_noise():
    scores = measure_leakage(privacy=NO_PRIVACY)
    assert all(score.max_cosine > 0.9 for name, score in scores.items() if name != "late join")


def test_estimates_recover_no_update_with_noise():
    """Ten true directions nearly span the updates of 16 hospitals, so noise alone gives that estimate high cosines.

    Its excess over the control has a standard deviation of 0.12 in one job.
    """
    excesses = []
    for seed in range(6):
        with seed_noise(np.random.default_rng(seed)):
            scores = measure_leakage()
        known_score = scores.pop("known directions")
        excesses.append(known_score.max_cosine - known_score.baseline_max_cosine)
        assert max(score.max_cosine for score in scores.values()) < 0.3
    assert np.mean(excesses) < 0.2
