"""Faults and noise that still give a worse model without a warning."""

import numpy as np
import pytest

from padsum.datasets.partition import partition_dataset
from padsum.learning import encoding
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.protocol.model import RoundSummary
from tests.support.learning import advance_to, build_dataset, build_job


@pytest.mark.xfail(reason="an honest sum can have these values", strict=True, raises=AssertionError)
def test_training_sum_with_random_bytes_in_half_of_one_upload_is_not_applied():
    model = advance_to(create_model(build_job(privacy=PrivacySettings(hospital_level="off"))), "training")
    total = np.zeros(model.task.length, np.int32)
    total[:500] = np.random.default_rng(0).integers(-127, 128, 500)
    assert model.apply_aggregate(total, RoundSummary(2, 14, 2, model.plan_encoding(10))).rejected_round_id == 2


@pytest.mark.xfail(reason="a repeat at full weight would reveal a hospital", strict=True, raises=AssertionError)
def test_fault_that_passes_the_probe_leaves_the_centering_round_its_weight():
    job = build_job(rounds=2)
    contributors = create_contributors(job, partition_dataset(build_dataset(), 24))
    encode = contributors[3].encode

    def spoil_first_attempt(contribution, model, round_encoding, honest_count):
        symbols = encode(contribution, model, round_encoding, honest_count)
        if model.progress.kind == "centering" and encoding.get_weight_limit(round_encoding) == 1:
            symbols[::7] = 127
        return symbols

    contributors[3].encode = spoil_first_attempt
    saved_rounds = simulate_rounds(create_model(job), contributors, Participation(0))
    applied = next(item for item in saved_rounds if item.model.round_count)
    assert encoding.get_weight_limit(applied.encoding) == 1


def is_worse_version_best(generator):
    """Twelve hospitals have about a dozen validation patients each, and their vote is tied."""
    model = create_model(build_job())
    for auc in (0.9, 0.83):
        model = advance_to(model, "evaluation")
        round_encoding, round_id = model.plan_encoding(10), model.round_count + 1
        quantizer, layout = model.build_quantizer(round_encoding), encoding.build_statistic_layout(model.progress)
        values = layout.spread_values(np.array([1, 2 * auc - 1, 0]) * 12 * 2.5 / np.sqrt(2))
        total = np.rint(generator.normal(values, quantizer.noise_deviation) / quantizer.step).astype(np.int32)
        model = model.apply_aggregate(total, RoundSummary(round_id, 12, round_id, round_encoding))
    return model.progress.best_evaluation == model.progress.evaluations[1]


@pytest.mark.xfail(reason="the difference is within the evaluations' noise", strict=True, raises=AssertionError)
def test_worse_version_is_rarely_the_best_on_small_validation_splits():
    generator = np.random.default_rng(0)
    assert np.mean([is_worse_version_best(generator) for _ in range(20)]) < 0.2
