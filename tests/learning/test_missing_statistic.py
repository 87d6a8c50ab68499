from dataclasses import replace

import numpy as np
import pytest

from padsum.datasets.partition import partition_dataset
from padsum.learning.model import create_model
from padsum.learning.scoring import compute_label_aucs, compute_mean_auc
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from tests.support.learning import build_dataset, build_job, seed_noise


@pytest.mark.parametrize("absent_count", [4, 5])
def test_job_learns_features_with_a_common_offset_while_hospitals_are_absent(absent_count):
    """The feature statistic needs 12 of the 16 hospitals. Release 0.4.0 reaches an AUC of 0.91 with 11."""
    dataset, job = build_dataset(4000), build_job(rounds=20)
    splits = {name: getattr(dataset, name) for name in ("train", "validation", "test")}
    dataset = replace(dataset, **{name: replace(item, features=item.features + 10) for name, item in splits.items()})
    with seed_noise(np.random.default_rng(0)):
        model, contributors = create_model(job), create_contributors(job, partition_dataset(dataset, 16))
        *_, last_round = simulate_rounds(model, contributors, Participation(absent_count))
    assert (last_round.model.statistic is None) == (absent_count > 4)
    assert compute_mean_auc(compute_label_aucs(last_round.model, dataset.test)) > 0.9
