from functools import partial
from itertools import product

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.datasets.partition import partition_dataset
from padsum.learning.encoding import get_weight_limit
from padsum.learning.job import PrivacySettings, create_vector_job
from padsum.learning.model import create_model, load_model
from padsum.learning.privacy.noise import NoiseSource
from padsum.learning.quantizer import CLIP_SYMBOL_COUNT
from padsum.learning.scoring import compute_label_aucs
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.protocol.model import RoundSummary
from padsum.protocol.weights import PROBE_LIMIT
from tests.support.learning import NO_PRIVACY, advance_to, build_dataset, build_job, seed_noise

DATASET = build_dataset()


def simulate_faulty_job(job, corrupt_symbols, hospital_count=24, faulty_ids=(3,), seed=0, dropout_count=6):
    contributors = create_contributors(job, partition_dataset(DATASET, hospital_count))

    def encode_faulty(encode, contribution, model, *plan):
        symbols = encode(contribution, model, *plan)
        corrupt_symbols(symbols, model)
        return symbols

    for hospital_id in faulty_ids:
        contributors[hospital_id].encode = partial(encode_faulty, contributors[hospital_id].encode)
    return list(simulate_rounds(create_model(job), contributors, Participation(dropout_count, seed=seed)))


@pytest.mark.parametrize("privacy", [PrivacySettings(), PrivacySettings(hospital_level="off"), NO_PRIVACY])
def test_one_hospitals_clip_symbols_do_not_inflate_the_step(privacy):
    def corrupt_symbols(symbols, model):
        if model.progress.kind == "training":
            symbols[-CLIP_SYMBOL_COUNT] = 127

    def simulate_seeded_job(faulty_ids, seed):
        with seed_noise(np.random.default_rng(seed)):
            saved_rounds = simulate_faulty_job(build_job(rounds=80, privacy=privacy), corrupt_symbols, 24, faulty_ids)
        steps = np.array([item.base_model.build_quantizer(item.encoding).step for item in saved_rounds])
        return steps, compute_label_aucs(saved_rounds[-1].model, DATASET.test)[0]

    for seed in range(3):
        (steps, auc), (expected_steps, expected_auc) = simulate_seeded_job((3,), seed), simulate_seeded_job((), seed)
        assert steps[76] < 4 * steps[1]
        # By default, the step follows the noise alone.
        assert privacy != PrivacySettings() or np.array_equal(steps, expected_steps)
        assert auc == pytest.approx(expected_auc, abs=0.001) and auc > 0.93


@pytest.mark.parametrize(
    ("kind", "participant_count"),
    [("training", 14), *product(["centering", "evaluation", "calibration", "test"], [14, 400])],
)
def test_sum_with_random_bytes_is_not_applied_and_uses_no_round(kind, participant_count):
    model = advance_to(create_model(build_job()), kind)
    total = np.random.default_rng(0).integers(-127, 128, model.task.length, np.int32)
    round_encoding, round_id = model.plan_encoding(participant_count - 4), model.round_count + 1
    rejected = model.apply_aggregate(total, RoundSummary(round_id, participant_count, round_id, round_encoding, (3, 4)))
    assert rejected.parameters is model.parameters
    assert (rejected.rejected_round_id, rejected.round_count, rejected.task) == (
        round_id,
        model.round_count,
        model.task,
    )
    assert rejected.progress.spent_costs[model.progress.split] > model.progress.get_spent_cost(model.progress.split)
    assert rejected.progress.rejected_sums.format_problem().endswith("all include hospital-3, hospital-4")


@pytest.mark.parametrize(
    ("job", "participant_count"),
    [
        (build_job(control_variates=True), 14),
        (build_job(privacy=PrivacySettings(hospital_level="off")), 14),
        (build_job(privacy=NO_PRIVACY), 14),
        (replace(create_vector_job(1000), privacy=NO_PRIVACY), 14),
        (build_job(), 400),
    ],
    ids=["control variates", "no hospital bound", "no privacy", "whole updates", "large federation"],
)
def test_random_bytes_within_the_honest_norm_are_not_applied(job, participant_count):
    model, generator = advance_to(create_model(job), "training"), np.random.default_rng(0)
    round_encoding, source = model.plan_encoding(participant_count - 4), NoiseSource(bytes(32))
    quantizer = model.build_quantizer(round_encoding)
    summary = RoundSummary(2, participant_count, 2, round_encoding)
    values = np.pad(np.ones(10), (0, model.task.length - CLIP_SYMBOL_COUNT - 10)) * 0.2
    total = sum(quantizer.quantize(values, source).astype(np.int32) for _ in range(participant_count - 1))
    assert model.apply_aggregate(total + quantizer.quantize(values, source), summary).rejected_round_id is None
    for garbage in (*generator.integers(-127, 128, (20, len(total)), np.int32), 1, -1, 50):
        rejected = model.apply_aggregate(total + garbage, summary)
        assert rejected.parameters is model.parameters and rejected.progress.rejected_sums.norm_ratio <= 1
        assert "round_id=2 has nonzero values" in rejected.progress.rejected_sums.format_problem()


@pytest.mark.parametrize("kind", ["centering", "evaluation", "calibration", "test"])
@pytest.mark.parametrize("privacy", [PrivacySettings(), PrivacySettings(hospital_level="off"), NO_PRIVACY])
def test_statistic_sum_with_one_upload_of_a_repeated_byte_is_not_applied(kind, privacy):
    model = advance_to(create_model(build_job(privacy=privacy)), kind)
    round_id = model.round_count + 1
    summary = RoundSummary(round_id, 400, round_id, model.plan_encoding(396))
    assert model.apply_aggregate(np.full(model.task.length, 127, np.int32), summary).rejected_round_id == round_id


def simulate_random_bytes(hospital_count, faulty_ids, first_faulty_round, seed):
    """Return the job's test AUC, after checking that the faulty hospitals have changed nothing and are suspended."""
    generator = np.random.default_rng(seed)

    def corrupt_symbols(symbols, model):
        if model.round_count >= first_faulty_round:
            symbols[:] = generator.integers(-127, 128, len(symbols))

    with seed_noise(generator):
        saved_rounds = simulate_faulty_job(build_job(rounds=81), corrupt_symbols, hospital_count, faulty_ids, seed)
    model = saved_rounds[-1].model
    for item in saved_rounds:
        if faulty_ids & item.exact_values.keys() and item.base_model.round_count >= first_faulty_round:
            assert item.model.parameters is item.base_model.parameters
    assert set().union(*(item.exact_values for item in saved_rounds[-10:])) == set(range(hospital_count)) - faulty_ids
    assert model.progress.final_evaluation.test is not None
    return compute_label_aucs(model, DATASET.test)[0]


@pytest.mark.parametrize("first_faulty_round", [0, 1, 30])
def test_hospital_that_always_sends_random_bytes_is_suspended_and_the_job_learns(first_faulty_round):
    aucs = [simulate_random_bytes(24, {3}, first_faulty_round, seed) for seed in range(3)]
    assert np.mean(aucs) > 0.93 and min(aucs) > 0.9


@pytest.mark.parametrize("seed", range(4))
def test_hospital_that_is_faulty_from_the_start_spoils_only_probes(seed):
    saved_rounds = simulate_faulty_job(build_job(rounds=3), lambda symbols, _: symbols[::7].fill(127), seed=seed)
    centering_rounds = [item for item in saved_rounds if item.base_model.progress.kind == "centering"]
    *probe_limits, weight_limit = (get_weight_limit(item.encoding) for item in centering_rounds)
    assert set(probe_limits) == {PROBE_LIMIT} and weight_limit == 1
    assert centering_rounds[-1].base_model.progress.get_spent_cost("train") == 0


@pytest.mark.parametrize("seed", range(3))
def test_job_learns_although_a_fault_passes_the_probe_and_spoils_the_centering_round(seed):
    spoiled_models = []

    def corrupt_symbols(symbols, model):
        if model.progress.probed_lists and not spoiled_models:
            spoiled_models.append(model)
            symbols[::7] = 127

    with seed_noise(np.random.default_rng(seed)):
        saved_rounds = simulate_faulty_job(build_job(rounds=81), corrupt_symbols, seed=seed, dropout_count=0)
    assert [get_weight_limit(item.encoding) < 1 for item in saved_rounds[:2]] == [False, True]
    assert compute_label_aucs(saved_rounds[-1].model, DATASET.test)[0] > 0.93


def save_probe(model, participant_ids):
    round_id = model.progress.closed_round_count + 1
    summary = RoundSummary(round_id, len(participant_ids), round_id, model.plan_encoding(10, 0), participant_ids)
    return load_model(model.apply_aggregate(np.zeros(model.task.length, np.int32), summary).serialize())


def test_centering_waits_until_every_sender_has_passed_a_probe_but_for_at_most_three():
    model = create_model(build_job())
    assert model.needs_probe(range(12))
    model = save_probe(model, tuple(range(12)))
    assert not model.needs_probe(range(12)) and model.needs_probe(range(13))
    model = save_probe(model, tuple(range(1, 13)))
    assert not model.needs_probe(range(13)) and model.needs_probe(range(14))
    assert not save_probe(model, tuple(range(12))).needs_probe(range(14))
    assert not advance_to(model, "training").needs_probe(range(14))
    assert create_model(build_job(privacy=PrivacySettings(hospital_level="off"))).needs_probe(range(12))


def test_two_of_forty_hospitals_that_send_random_bytes_from_the_start_cost_at_most_a_hundredth():
    losses = [simulate_random_bytes(40, set(), 0, seed) - simulate_random_bytes(40, {3, 4}, 0, seed) for seed in (0, 1)]
    assert np.mean(losses) <= 0.01
