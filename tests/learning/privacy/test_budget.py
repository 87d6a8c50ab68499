from contextlib import suppress

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.errors import PadsumError
from padsum.learning.admission import JobRefusedError
from padsum.learning.job import PrivacySettings, create_vector_job
from padsum.learning.model import create_model
from padsum.learning.privacy.accounting import compute_lifetime_limit
from padsum.learning.privacy.budget import HospitalBudget
from padsum.learning.settings import LearningSettings
from padsum.protocol.costs import SiteCosts
from padsum.protocol.model import RoundSummary
from padsum.protocol.weights import NEGLIGIBLE_LIMIT, PROBE_LIMIT, choose_weight_limit
from tests.support.costs import CostLog
from tests.support.learning import (
    ConstantTrainer,
    advance_model,
    advance_to,
    build_contributor,
    build_job,
    upload_update,
)

LIFETIME_COST = compute_lifetime_limit(LearningSettings())


def charge_upload(budget, progress):
    budget.reserve_round(progress)
    return budget.charge_upload(progress)


def finish_job(model, contributor=None):
    while not model.is_finished:
        if contributor:
            upload_update(contributor, model)
        model = advance_model(model)
    return model


def test_job_without_faults_has_full_weight_in_evaluations_and_nearly_so_in_training():
    model, budget = create_model(build_job(rounds=100)), HospitalBudget(LearningSettings(), None, 0)
    while not model.is_finished:
        assert charge_upload(budget, model.progress) > (0.99 if model.progress.kind == "training" else 0.9999)
        model = advance_model(model)


@pytest.mark.parametrize(("round_count", "kind", "min_weight"), [(100, "training", 0.98), (117, "evaluation", 0.7)])
def test_many_unclosed_rounds_leave_the_later_rounds_their_weight(round_count, kind, min_weight):
    model, budget = create_model(build_job(rounds=600)), HospitalBudget(LearningSettings(), None, 0)
    while not model.is_finished:
        assert charge_upload(budget, model.progress) > min_weight
        for _ in range(200 * (model.round_count == round_count)):
            assert model.progress.kind == kind
            charge_upload(budget, model.progress)
        model = advance_model(model)


def test_forged_progress_and_restarts_exceed_neither_the_round_cost_nor_the_budget(tmp_path):
    progress = advance_model(create_model(build_job(rounds=20))).progress
    weights = []
    for _ in range(10):
        budget = HospitalBudget(LearningSettings(), tmp_path, 0)
        weights += [
            charge_upload(budget, replace(progress, round_count=count, spent_costs={})) for count in [15, 16] * 5
        ]
    assert max(weights) == 1
    assert 0.8 * progress.budget < np.square(weights).sum() * progress.max_round_cost <= progress.budget * (1 + 1e-12)


def test_repeats_of_a_single_release_stay_within_their_share():
    progress = advance_to(create_model(build_job()), "test").progress
    budget = HospitalBudget(LearningSettings(), None, 0)
    assert sum(charge_upload(budget, progress) ** 2 for _ in range(100)) == pytest.approx(7 / 6)


def test_upload_is_scaled_to_what_it_is_charged():
    privacy = PrivacySettings(epsilon=400)
    model = create_model(replace(create_vector_job(100, rounds=1), privacy=privacy))
    contributor = build_contributor(trainer=ConstantTrainer(1), privacy=privacy, lifetime_epsilon=400)
    for _ in range(8):
        cost = -contributor.ledger.get_lifetime_cost()
        round_encoding = model.plan_encoding(10, contributor.get_weight(model))
        norm = upload_update(contributor, model, round_encoding)[:100].sum() * model.build_quantizer().step / 10
        cost += contributor.ledger.get_lifetime_cost()
        assert norm == pytest.approx(np.sqrt(cost / model.progress.max_round_cost), abs=0.2)
    assert cost < 0.01 * model.progress.max_round_cost


def test_job_that_the_lifetime_budget_cannot_finish_is_refused_at_its_start():
    contributor = build_contributor(lifetime_epsilon=10)
    model = finish_job(create_model(build_job(rounds=20)), contributor)
    contributor.synchronize_costs({model.job_id: SiteCosts("closed")})
    with pytest.raises(JobRefusedError, match=r"lifetime_epsilon, which covers one job of epsilon=5\."):
        contributor.check_job(create_model(build_job()))
    finish_job(create_model(build_job(rounds=20, privacy=PrivacySettings(epsilon=5))), contributor)


def test_hospital_whose_budget_a_lying_leader_has_spent_declines():
    contributor, model = build_contributor(), advance_model(create_model(build_job()))
    contributor.synchronize_costs({model.job_id: SiteCosts("open", 1.0, {"train": 1e9})})
    for weight_limit in (1.0, 0.1, 0.002):
        with pytest.raises(PadsumError, match="affords weight=0,"):
            upload_update(contributor, model, model.plan_encoding(10, weight_limit))


@pytest.mark.parametrize("kind", ["training", "evaluation", "calibration", "test"])
@pytest.mark.parametrize("weight_limit", [1.0, 0.4, 0.05])
def test_repeats_cannot_make_the_weights_in_a_list_differ_by_more_than_two(kind, weight_limit):
    progress, weights = advance_to(create_model(build_job()), kind).progress, []
    for repeat_count in range(0, 200, 3):
        budget = HospitalBudget(LearningSettings(), None, 0)
        for _ in range(repeat_count):
            charge_upload(budget, progress)
        budget.reserve_round(progress)
        with suppress(PadsumError):
            weights.append(budget.charge_upload(progress, weight_limit))
    assert 0 < len(weights) < 67
    assert weight_limit / 2 <= min(weights) <= max(weights) <= weight_limit


@pytest.mark.parametrize("kind", ["training", "test"])
def test_honest_leader_finds_a_limit_after_any_number_of_lost_rounds(kind):
    progress = advance_to(create_model(build_job()), kind).progress
    budgets = [HospitalBudget(LearningSettings(), None, index) for index in range(20)]
    for attempt in range(100):
        weights = {index: budget.get_weight(progress) for index, budget in enumerate(budgets)}
        weight_limit, holder_only_ids = choose_weight_limit(weights, 20, 12)
        assert weight_limit >= NEGLIGIBLE_LIMIT and len(holder_only_ids) <= 2
        for index in weights.keys() - holder_only_ids - {attempt % 20}:
            budgets[index].reserve_round(progress)
            budgets[index].charge_upload(progress, weight_limit)


def test_one_drained_hospital_does_not_lower_the_limit():
    assert choose_weight_limit({4: 0.0, 5: 0.9}, 20, 12) == (1.0, {4})


def test_probe_costs_no_budget_and_no_round_and_carries_no_update():
    privacy = PrivacySettings(epsilon=400)
    model = create_model(replace(create_vector_job(100, rounds=1), privacy=privacy))
    contributor = build_contributor(trainer=ConstantTrainer(1), privacy=privacy, lifetime_epsilon=400)
    round_encoding, spent_cost = model.plan_encoding(10, PROBE_LIMIT), contributor.ledger.get_lifetime_cost()
    symbols = upload_update(contributor, model, round_encoding)
    assert abs(symbols[:100].sum() * model.build_quantizer().step / 10) < 0.2
    next_model = model.apply_aggregate(symbols.astype(np.int32), RoundSummary(1, 14, 1, round_encoding))
    assert contributor.ledger.get_lifetime_cost() == spent_cost
    assert (next_model.round_count, next_model.progress.spent_costs) == (0, {})
    assert next_model.parameters is model.parameters


@pytest.mark.parametrize("job_count", [2, 4, 1000])
def test_round_ids_of_other_jobs_are_not_charged(job_count):
    alone = interleaved = create_model(create_vector_job(10, rounds=600)).progress
    for count in range(1, 151):
        alone = alone.record_round(RoundSummary(count, 40, count))
        interleaved = interleaved.record_round(RoundSummary(count * job_count, 40, count))
    assert interleaved.spent_cost == alone.spent_cost == pytest.approx(alone.budget * 150 / 601)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_every_admitted_job_finishes_although_twelve_are_interleaved(tmp_path, is_restarted):
    budget = HospitalBudget(LearningSettings(), tmp_path, 0)
    models = [create_model(create_vector_job(10, rounds=10)) for _ in range(12)]
    for index in list(range(12)) * 10:
        budget = HospitalBudget(LearningSettings(), tmp_path, 0) if is_restarted else budget
        with suppress(JobRefusedError):
            assert charge_upload(budget, models[index].progress) > 0.999
            models[index] = advance_model(models[index])
    assert [model.round_count for model in models] == [10] * 8 + [0] * 4


def test_uploads_of_another_job_do_not_reset_the_retry_limit():
    budget = HospitalBudget(LearningSettings(), None, 0)
    retried, other = (create_model(create_vector_job(10, rounds=600)).progress for _ in range(2))
    for _ in range(30):
        weight, _ = charge_upload(budget, retried), charge_upload(budget, other)
    assert weight <= 0.1
    assert budget.ledger.get_job_cost("train", retried.job_id) <= retried.charge_attempts(30).spent_cost


def test_rest_of_a_budget_is_released_only_by_a_stored_close(tmp_path):
    log, settings = CostLog(), LearningSettings(lifetime_epsilon=10)
    first, budget = log.start_job(create_vector_job(10, rounds=100)), HospitalBudget(settings, tmp_path, 0)
    charge_upload(budget, first.progress)
    second = log.start_job(first.job)
    assert budget.find_shortage(second.progress)
    assert log.start_session(budget).find_shortage(second.progress) is None
    assert HospitalBudget(settings, tmp_path, 0).find_shortage(second.progress)
    charge_upload(budget, second.progress)
    restarted = HospitalBudget(settings, tmp_path, 0)
    restarted.synchronize_costs(dict.fromkeys((first.job_id, second.job_id), SiteCosts("open")))
    with pytest.raises(JobRefusedError, match="has closed its account"):
        charge_upload(restarted, first.progress)
