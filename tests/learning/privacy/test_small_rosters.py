"""Case-mix leakage below 24 hospitals. See journal/decisions/small-rosters.md."""

import math

import numpy as np
import pytest

from benchmarks.cohorts import build_job, open_dataset, partition_by_prevalence
from benchmarks.forged_models import forge_training_model
from benchmarks.lying_schedules import compute_surplus
from padsum.learning.local_work import compute_values
from padsum.learning.model import create_model
from padsum.learning.privacy.hospital_bound import compute_contrast_norm, get_max_label_weight, get_max_norm
from tests.support.learning import advance_to, build_dataset


def test_forged_parameters_reveal_little_of_one_independent_label_with_12_hospitals():
    """The observer knows the others' values, and the direction in which a hospital's values follow its surplus."""
    dataset, generator = open_dataset("0.02,0.3", 0), np.random.default_rng(0)
    hospitals, shadows = (partition_by_prevalence(dataset, 40, seed) for seed in range(2))
    model = advance_to(create_model(build_job(dataset, 60, 2)), "training")
    model = forge_training_model(model, shadows, compute_surplus(shadows), 13, roster_size=12)
    values, shadow_values = (
        np.array([compute_values(model, item, None, 12) for item in items]) for items in (hospitals, shadows)
    )
    direction = compute_surplus(shadows)[:, 13] @ shadow_values
    signals = values @ direction / np.linalg.norm(direction)
    estimates = generator.normal(signals, 1 / math.sqrt(model.progress.budget), (100, 40))
    assert np.mean([np.corrcoef(row, compute_surplus(hospitals)[:, 13])[0, 1] for row in estimates]) < 0.265


@pytest.mark.parametrize(("hospital_count", "max_norm"), [(12, 1.18), (14, 1.31), (16, 1.44), (20, 1.44), (40, 1.44)])
def test_weights_of_14_labels_do_not_exceed_those_whose_leakage_was_measured(hospital_count, max_norm):
    job = build_job(build_dataset(5, 14), 60)
    assert compute_contrast_norm(job, 384, hospital_count) < max_norm
    assert compute_contrast_norm(job, None, hospital_count) < 1.18
    assert get_max_label_weight(job, "evaluation", hospital_count) < 6.3


@pytest.mark.parametrize("source", ["0.02", "0.02x384", "0.02,0.3", "0.02,0.3x384"])
def test_norm_that_coordinators_accept_covers_every_roster(source):
    job = build_job(open_dataset(source, 0), 60)
    column_norm = max(compute_contrast_norm(job, job.feature_count, count) for count in range(1, 50))
    column_count = len(job.labels) + (len(job.labels) > 1)
    assert get_max_norm(job, "training") == pytest.approx(column_norm * math.sqrt(column_count))
