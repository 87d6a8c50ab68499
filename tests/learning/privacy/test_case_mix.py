"""What lying coordinators learn of one hospital's surplus of positive cases. docs/privacy.md has the limits."""

import dataclasses
import math

import numpy as np
import pytest

from benchmarks import forged_models
from benchmarks.cohorts import build_job, open_dataset, partition_by_prevalence
from benchmarks.lying_schedules import compute_surplus
from padsum.datasets.dataset import Examples
from padsum.learning.balancing import jitter_label_weights
from padsum.learning.head import BuiltinHead
from padsum.learning.job import JobSpec
from padsum.learning.local_work import compute_values
from padsum.learning.model import create_model
from padsum.learning.privacy.hospital_bound import compute_training_weight
from padsum.learning.privacy.noise import NoiseSource
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.learning.trainer import ClipSettings, TrainerContext
from tests.support.learning import advance_to, build_dataset, seed_noise, simulate_job


@pytest.mark.parametrize(("hospital_count", "max_correlation"), [(40, 0.5), (12, 0.65)])
def test_model_that_recognizes_a_scanner_learns_less_from_the_test_sum_of_a_large_roster(
    hospital_count, max_correlation
):
    """The target's scores are all high and the others' all low, so that one sum separates their vectors."""
    generator, correlations = np.random.default_rng(0), []
    for seed in range(3):
        dataset = open_dataset("0.03", seed)
        hospitals = partition_by_prevalence(dataset, 40, seed)
        model = advance_to(create_model(build_job(dataset, 20, 2)), "test")
        high, low = (
            np.array([compute_values(forged, item, None, hospital_count) for item in hospitals])
            for forged in (forged_models.forge_constant_model(model, np.array([logit])) for logit in (25.0, -25.0))
        )
        direction, others = high.mean(axis=0), low.mean(axis=0)
        direction -= others * (direction @ others) / (others @ others)
        for _ in range(20):
            values = [jitter_label_weights(row, 1, "test", NoiseSource(generator.bytes(32))) for row in high]
            noise = generator.normal(0, 1 / math.sqrt(model.progress.max_round_cost), len(hospitals))
            estimates = values @ direction / np.linalg.norm(direction) + noise
            correlations.append(np.corrcoef(estimates, compute_surplus(hospitals)[:, 0])[0, 1])
    assert np.mean(correlations) < max_correlation


@pytest.mark.parametrize(("hospital_count", "max_correlation"), [(40, 0.38), (16, 0.49), (12, 0.49)])
def test_training_sums_under_a_forged_statistic_show_less_of_a_large_roster(hospital_count, max_correlation):
    """The observer knows the others' values, and the direction in which a hospital's values follow its surplus."""
    dataset, generator = open_dataset("0.02,0.3,0.3", 0), np.random.default_rng(0)
    hospitals, shadows = (partition_by_prevalence(dataset, 40, seed) for seed in range(2))
    model = advance_to(create_model(build_job(dataset, 60, 2)), "training")
    model = forged_models.forge_training_model(model, shadows, compute_surplus(shadows), 13)
    values, shadow_values = (
        np.array([compute_values(model, item, None, hospital_count) for item in items])
        for items in (hospitals, shadows)
    )
    direction = compute_surplus(shadows)[:, 13] @ shadow_values
    signals = values @ direction / np.linalg.norm(direction)
    estimates = generator.normal(signals, 1 / math.sqrt(model.progress.budget), (20, 40))
    assert np.mean([np.corrcoef(row, compute_surplus(hospitals)[:, 13])[0, 1] for row in estimates]) < max_correlation


def test_training_sums_of_eight_correct_jobs_hide_the_commonest_of_correlated_labels():
    """The site is down for half of each job. The observer knows the direction in which values follow the surplus."""
    dataset, generator = open_dataset("0.02,0.3,0.3", 0), np.random.default_rng(0)
    federations = [partition_by_prevalence(dataset, 40, seed) for seed in range(4)]
    with seed_noise(generator):
        contributors = create_contributors(job := build_job(dataset, 60, 2), federations[0])
        rounds = simulate_rounds(create_model(job), contributors, Participation())
        model = next(item.model for item in rounds if item.model.statistic is not None)
    values = np.array([compute_values(model, item, None, 40) for items in federations for item in items])
    surplus = np.concatenate([compute_surplus(items)[:, 13] for items in federations])
    direction = surplus[:80] @ values[:80]
    signals = values[80:] @ direction / np.linalg.norm(direction)
    estimates = generator.normal(signals, 2 / math.sqrt(8 * model.progress.budget), (100, 80))
    assert np.mean([np.corrcoef(row, surplus[80:])[0, 1] for row in estimates]) < 0.2


def test_gradient_of_a_constant_module_follows_the_prevalence():
    """A module has no class contrast, so only its weight in a large roster limits what this reveals."""
    torch = pytest.importorskip("torch")
    from padsum.learning.pytorch.trainer import ModuleTrainer

    trainer = ModuleTrainer(lambda _: torch.nn.Linear(24, 1), TrainerContext(24, ("mass",)))
    parameters, features = 0 * trainer.get_initial_parameters(), np.ones((100, 24), np.float32)
    rare, common = (
        trainer.sum_gradients(
            parameters, features, np.int8(np.arange(100)[:, None] < count), np.ones(100, np.float32), ClipSettings(1, 1)
        )
        for count in (30, 70)
    )
    assert rare == pytest.approx(-common, abs=1e-4)
    job = JobSpec(trainer="torch:module:create_model")
    assert [compute_training_weight(job, count) for count in (12, 40)] == pytest.approx([1, 0.51], abs=0.01)


def test_large_roster_of_small_sites_has_defined_evaluations():
    dataset = build_dataset(4000)
    dataset = dataclasses.replace(dataset, validation=dataset.validation.select_rows(slice(500)))
    job = build_job(dataset, 60)
    progress = simulate_job(job, dataset, 40)[-1].model.progress
    assert sum(item.mean_auc is not None for item in progress.evaluations) >= 4


def test_columns_of_independent_labels_hide_the_prevalence_of_a_recognizable_one():
    dataset, generator, columns = build_dataset(5, 3), np.random.default_rng(0), []
    model = advance_to(create_model(build_job(dataset, 40, 2)), "training")
    for prevalence in (0.05, 0.8):
        labels = (generator.random((40_000, 3)) < [0.3, 0.3, prevalence]).astype(np.int8)
        train = Examples(np.eye(dataset.feature_count, dtype="f")[labels[:, 2]], labels)
        values = compute_values(model, dataclasses.replace(dataset, train=train), None, 40)
        columns.append(BuiltinHead(model.job).fold_values(values)[:2])
    assert np.linalg.norm(columns[0] - columns[1], axis=1).max() < 0.3
