from itertools import islice

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks import joining
from benchmarks.cohorts import build_job, create_cohort
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model, load_model
from padsum.learning.scoring import compute_label_aucs, compute_mean_auc
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from tests.support.learning import seed_noise


def train_model(job, sites, initial_parameters=None):
    with seed_noise(np.random.default_rng(0)):
        model = create_model(job, initial_parameters)
        for saved_round in simulate_rounds(model, create_contributors(job, sites), Participation(2)):
            model = saved_round.model
    assert model.progress.rejected_sums is None
    return load_model(model.serialize())


def measure_auc(model, examples):
    return compute_mean_auc(compute_label_aucs(model, examples))


@pytest.fixture(scope="module")
def federation():
    sites = joining.draw_sites(40, 500, 3, seed=0)
    return sites, joining.pool_examples([site.test for site in sites[:10]])


@pytest.mark.parametrize("coordinate_fraction", [1, 0.25])
def test_default_job_beats_three_in_four_hospitals_alone(federation, coordinate_fraction):
    sites, test = federation
    job = replace(build_job(sites[0], 24, 30), evaluation_interval=0, coordinate_fraction=coordinate_fraction)
    alone_aucs = joining.measure_ridge_aucs([site.train for site in sites], test)
    assert measure_auc(train_model(job, sites), test) > np.quantile(alone_aucs, 0.75)


def test_noisy_job_keeps_what_its_initial_model_has_learned(federation):
    sites, test = federation
    job = replace(build_job(sites[0], 4, 30), evaluation_interval=0)
    first, noisy_job = train_model(job, sites), replace(job, privacy=PrivacySettings(epsilon=2))
    cold, warm = (train_model(noisy_job, sites[:16], item) for item in (None, first.parameters))
    assert measure_auc(warm, test) > measure_auc(first, test) - 0.03 > measure_auc(cold, test)


def test_noisy_rounds_before_a_job_update_get_little_weight(federation):
    sites, test = federation
    job = replace(build_job(sites[0], 8, 30), evaluation_interval=0)
    contributors, participation = create_contributors(job, sites), Participation(2)
    with seed_noise(np.random.default_rng(0)):
        *_, last = islice(simulate_rounds(create_model(replace(job, rounds=5000)), contributors, participation), 3)
        *_, last = simulate_rounds(last.model.update_job(job), contributors, participation)
    assert measure_auc(last.model, test) > measure_auc(train_model(job, sites), test) - 0.04


def test_job_with_more_features_than_patients_learns():
    cohort, generator = create_cohort(np.array([0.3]), np.array([4.0]), 4096, 0), np.random.default_rng(0)
    sites = [cohort.draw_dataset(150, 20, generator) for _ in range(20)]
    model = train_model(replace(build_job(sites[0], 4, 8), evaluation_interval=0), sites)
    assert measure_auc(model, cohort.draw_examples(1000, generator)) > 0.65
