"""Faults and noise that still give a worse model without a warning."""

import numpy as np
import pytest

from padsum.datasets.partition import partition_dataset
from padsum.learning import encoding
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.protocol.leader.suspects import SuspectSearch
from padsum.protocol.model import RoundSummary
from tests.support.learning import advance_to, build_dataset, build_job


@pytest.mark.xfail(reason="an honest sum can have this norm", strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    ("fields", "participant_count"),
    [({"control_variates": True}, 14), ({"privacy": PrivacySettings(hospital_level="off")}, 14), ({}, 400)],
    ids=["control variates", "no hospital bound", "large federation"],
)
def test_training_sum_with_one_hospitals_random_bytes_is_not_applied(fields, participant_count):
    model, generator = advance_to(create_model(build_job(**fields)), "training"), np.random.default_rng(0)
    round_encoding = model.plan_encoding(participant_count - 4)
    deviation = model.build_quantizer(round_encoding).get_sum_deviation(participant_count - 1)
    total = generator.normal(0, deviation, model.task.length) + generator.integers(-127, 128, model.task.length)
    summary = RoundSummary(2, participant_count, 2, round_encoding)
    assert model.apply_aggregate(np.rint(total).astype(np.int32), summary).rejected_round_id == 2


@pytest.mark.xfail(reason="the evidence fades between the faults", strict=True, raises=AssertionError)
def test_hospital_that_spoils_one_round_in_twenty_is_found():
    search, suspended_ids = SuspectSearch(0), []
    for round_id in range(1, 601):
        draw = search.draw_exclusions(round_id, range(40), 28)
        is_included = draw is None or 3 not in draw.excluded_ids
        suspended_ids += search.record_outcome(draw, is_included and round_id % 20 == 0)
    assert suspended_ids == [3]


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
