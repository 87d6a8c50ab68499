"""A Flower client reads its own data, so it also trains on the patients of the validation and test splits."""

from collections import defaultdict
from unittest.mock import patch

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from padsum.learning.admission import JobRefusedError
from padsum.learning.encoding import get_noise_deviation
from padsum.learning.model import create_model
from padsum.learning.progress import JobProgress
from padsum.learning.quantizer import Quantizer
from padsum.learning.signed_job import sign_statement
from tests.support.learning import ConstantTrainer, build_contributor, build_job, save_round, upload_update

JOB = build_job(trainer="flower:client_app.py:client_fn", rounds=30)


class ScoringTrainer(ConstantTrainer):
    def predict(self, parameters, features):
        return np.full((len(features), 1), 0.5)


@pytest.mark.parametrize("evaluation_interval", [None, 0])
def test_patient_of_two_splits_spends_at_most_the_reported_cost(evaluation_interval):
    model = create_model(replace(JOB, evaluation_interval=evaluation_interval), np.zeros(10, np.float32))
    contributor, costs = build_contributor(trainer=ScoringTrainer(1)), defaultdict(float)
    while not model.is_finished:
        if model.round_count == 20:
            model = model.update_job(replace(model.job, evaluation_interval=None))
        with patch.object(Quantizer, "quantize", autospec=True) as quantize:
            upload_update(contributor, model)
        sensitivity = quantize.call_args.args[3] * (2 if model.progress.kind == "training" else 1)
        costs[model.progress.split] += (sensitivity / get_noise_deviation(model.progress)) ** 2
        model = save_round(model, model.round_count + 1)
    patient_cost = costs["train"] + max(costs["validation"], costs["test"])
    reported_costs = model.spent_cost, contributor.ledger.get_lifetime_cost(), model.progress.budget
    assert 0.7 * max(reported_costs) < patient_cost <= min(reported_costs)


def run_job_of_an_earlier_release():
    model = create_model(JOB, np.zeros(10, np.float32))
    statement = replace(model.progress.signed_job.decode_statement(), has_overlap_weight=UNSET)
    model = model.replace_progress(replace(model.progress, signed_job=sign_statement(statement, None)))
    for round_id in range(1, 26):
        model = save_round(model, round_id)
    return model


def test_job_of_an_earlier_release_is_refused_and_shows_the_sum_of_its_splits():
    model = run_job_of_an_earlier_release()
    model = model.replace_progress(replace(model.progress, is_replay_only=True))
    contributor = build_contributor(trainer=ScoringTrainer(1))
    with pytest.raises(JobRefusedError, match="--initial-model"):
        contributor.compute(model)
    expected_cost = model.progress.get_spent_cost("train") + model.progress.get_spent_cost("validation")
    assert expected_cost > model.progress.budget
    assert model.spent_cost == pytest.approx(expected_cost)
    assert contributor.ledger.get_lifetime_cost() == pytest.approx(expected_cost)


@pytest.mark.parametrize(
    "is_upgraded",
    [
        True,
        pytest.param(
            False, marks=pytest.mark.xfail(reason="earlier_costs name no trainer", strict=True, raises=AssertionError)
        ),
    ],
)
def test_hospital_that_upgrades_during_the_next_job_counts_the_sum_of_the_splits(is_upgraded):
    """`is_upgraded` is whether this release has started the next job."""
    previous = run_job_of_an_earlier_release()
    with patch.object(JobProgress, "has_additive_splits", JobProgress.has_additive_splits if is_upgraded else False):
        model = create_model(JOB, np.zeros(10, np.float32), previous=previous.progress)
    contributor = build_contributor(trainer=ScoringTrainer(1))
    contributor.compute(model)
    assert contributor.ledger.get_lifetime_cost() == pytest.approx(previous.spent_cost)
