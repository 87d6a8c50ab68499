"""A Flower client reads its own data, so it also trains on the patients of the validation and test splits."""

from collections import defaultdict
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.learning.encoding import get_noise_deviation
from padsum.learning.model import create_model
from padsum.learning.quantizer import Quantizer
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
        _, values, _, weight, _ = quantize.call_args.args
        sensitivity = weight * (2 * np.linalg.norm(values) if model.progress.kind == "training" else 1)
        costs[model.progress.split] += (sensitivity / get_noise_deviation(model.progress)) ** 2
        model = save_round(model, model.round_count + 1)
    patient_cost = sum(costs.values())  # Through a fitted scaler, one patient changes the scores of every split.
    reported_costs = model.spent_cost, contributor.ledger.get_lifetime_cost(), model.progress.budget
    assert 0.7 * max(reported_costs) < patient_cost <= min(reported_costs)
