from contextlib import suppress

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.errors import PadsumError
from padsum.learning.admission import JobRefusedError
from padsum.learning.job import PrivacySettings, create_vector_job
from padsum.learning.model import GlobalModel, create_model, load_model
from padsum.learning.privacy.accounting import compute_epsilon, compute_lifetime_limit
from padsum.learning.privacy.budget import LEDGER_NAME, HospitalBudget
from padsum.learning.settings import LearningSettings
from padsum.learning.signed_job import ParticipationCosts
from padsum.protocol.model import RoundSummary
from padsum.protocol.weights import NEGLIGIBLE_LIMIT, PROBE_LIMIT, choose_weight_limit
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
    budget.synchronize_ledger(progress, progress.closed_round_count)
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


@pytest.mark.parametrize("kind", ["centering", "test"])
def test_repeats_of_a_single_release_stay_within_their_share(kind):
    progress, budget = advance_to(create_model(build_job()), kind).progress, HospitalBudget(LearningSettings(), None, 0)
    assert sum(charge_upload(budget, progress) ** 2 for _ in range(100)) == pytest.approx(7 / 6)


def test_upload_is_scaled_to_what_it_is_charged():
    privacy = PrivacySettings(epsilon=400)
    model = create_model(replace(create_vector_job(100, rounds=1), privacy=privacy))
    contributor = build_contributor(trainer=ConstantTrainer(1), privacy=privacy, lifetime_epsilon=400)
    for _ in range(8):
        cost = contributor.get_remaining_cost()
        round_encoding = model.plan_encoding(10, contributor.get_weight(model))
        norm = upload_update(contributor, model, round_encoding)[:100].sum() * model.build_quantizer().step / 10
        cost -= contributor.get_remaining_cost()
        assert norm == pytest.approx(np.sqrt(cost / model.progress.max_round_cost), abs=0.2)
    assert cost < 0.01 * model.progress.max_round_cost


@pytest.mark.parametrize("is_old", [False, True])
def test_lost_or_old_ledger_is_restored_from_the_signed_job(tmp_path, caplog, is_old):
    contributor, previous, copies = build_contributor(tmp_path), None, []
    for _ in range(3):
        previous = finish_job(create_model(build_job(rounds=10), previous=previous), contributor).progress
        copies.append((tmp_path / LEDGER_NAME).read_bytes())
    model = create_model(build_job(), previous=previous)
    for _ in range(5):
        upload_update(contributor, model)
        model = advance_model(model)
    (tmp_path / LEDGER_NAME).unlink()
    if is_old:
        (tmp_path / LEDGER_NAME).write_bytes(copies[0])
    assert "ledger lacks" not in caplog.text
    restarted = build_contributor(tmp_path)
    restarted.check_job(model, model.progress.closed_round_count)
    assert restarted.get_remaining_cost() == pytest.approx(contributor.get_remaining_cost())
    assert "ledger lacks" in caplog.text
    upload_update(restarted, model)


def save_round(model, participant_ids, closed_count=1):
    round_id = model.progress.closed_round_count + closed_count
    summary = RoundSummary(round_id, 14, round_id, b"", tuple(participant_ids))
    return load_model(model.apply_aggregate(np.zeros(model.task.length, np.int32), summary).serialize())


def test_refused_job_costs_no_lifetime_budget(tmp_path):
    contributor, model = build_contributor(tmp_path), create_model(build_job(privacy=PrivacySettings(epsilon=50)))
    with pytest.raises(JobRefusedError, match="weaker"):
        contributor.check_job(model)
    while not model.is_finished:
        model = save_round(model, range(1, 15))
    contributor.check_job(create_model(build_job(), previous=model.progress))
    assert contributor.get_remaining_cost() == LIFETIME_COST


@pytest.mark.parametrize("is_lost", [False, True])
@pytest.mark.parametrize("later_job_count", [0, 1, 2])
def test_restart_charges_own_and_abandoned_rounds_but_no_skipped_ones(tmp_path, is_lost, later_job_count):
    contributor, model = build_contributor(tmp_path), create_model(build_job(rounds=600))
    for index in range(30):
        is_listed, abandoned_count = index % 3 == 0, int(index in (6, 7))
        for _ in range(is_listed + abandoned_count):
            upload_update(contributor, model)
        model = save_round(model, range(14) if is_listed else range(1, 15), 1 + abandoned_count)
    contributor.close()
    if is_lost:
        (tmp_path / LEDGER_NAME).unlink()
    for _ in range(later_job_count):
        model = create_model(build_job(), previous=model.progress)
    restarted = build_contributor(tmp_path)
    restarted.check_job(model, model.progress.closed_round_count)
    spent_cost, restored_cost = (LIFETIME_COST - item.get_remaining_cost() for item in (contributor, restarted))
    assert spent_cost <= restored_cost < 1.01 * spent_cost


def test_rounds_without_a_list_are_charged_to_every_hospital():
    model = advance_to(create_model(build_job()), "evaluation")
    for progress in (model.progress, replace(model.progress, participation={})):
        progress = replace(progress, round_count=progress.round_count + 1)
        round_id = progress.closed_round_count + 1
        budget = HospitalBudget(LearningSettings(), None, 0)
        budget.synchronize_ledger(progress.record_round(RoundSummary(round_id, 2, round_id, b"", (1, 2))), round_id)
        assert LIFETIME_COST - budget.get_remaining_cost() == pytest.approx(progress.spent_costs["train"])


def test_wrong_counts_cost_a_few_rounds_or_at_most_the_signed_budget():
    progress = advance_model(create_model(build_job(rounds=600))).progress
    budget = HospitalBudget(LearningSettings(), None, 0)
    budget.synchronize_ledger(progress, 10**12)
    assert LIFETIME_COST - budget.get_remaining_cost() < 0.03 * progress.budget
    budget = HospitalBudget(LearningSettings(), None, 0)
    forged = replace(progress, spent_costs={"train": 1e20}, participation={"train": ParticipationCosts(1e20)})
    budget.synchronize_ledger(forged, 0)
    assert LIFETIME_COST - budget.get_remaining_cost() == pytest.approx(progress.budget)


def test_job_that_the_lifetime_budget_cannot_finish_is_refused_at_its_start():
    contributor = build_contributor(lifetime_epsilon=10)
    finish_job(create_model(build_job(rounds=20)), contributor)
    with pytest.raises(JobRefusedError, match=r"lifetime_epsilon, which covers one job of epsilon=5\."):
        contributor.check_job(create_model(build_job()))
    finish_job(create_model(build_job(rounds=20, privacy=PrivacySettings(epsilon=5))), contributor)


def test_hospital_whose_budget_a_forged_snapshot_has_spent_declines():
    contributor, model = build_contributor(), advance_model(create_model(build_job()))
    forged = replace(model.progress, spent_costs={"train": 1e9}, participation={})
    contributor.check_job(GlobalModel(forged, model._arrays), 0)
    for weight_limit in (1.0, 0.1, 0.002):
        with pytest.raises(PadsumError, match="affords weight=0,"):
            upload_update(contributor, model, model.plan_encoding(10, weight_limit))


@pytest.mark.parametrize("kind", ["centering", "training", "evaluation", "calibration", "test"])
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


@pytest.mark.parametrize("kind", ["centering", "training", "test"])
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
    round_encoding, remaining_cost = model.plan_encoding(10, PROBE_LIMIT), contributor.get_remaining_cost()
    symbols = upload_update(contributor, model, round_encoding)
    assert abs(symbols[:100].sum() * model.build_quantizer().step / 10) < 0.2
    next_model = model.apply_aggregate(symbols.astype(np.int32), RoundSummary(1, 14, 1, round_encoding))
    assert contributor.get_remaining_cost() == remaining_cost
    assert (next_model.round_count, next_model.progress.spent_costs) == (0, {})
    assert next_model.parameters is model.parameters


def spend_from_empty_disk(progress, closed_round_count, attempt_count):
    budget = HospitalBudget(LearningSettings(), None, 0)
    budget.synchronize_ledger(progress, closed_round_count)
    return sum(charge_upload(budget, progress) ** 2 for _ in range(attempt_count)) * progress.max_round_cost


@pytest.mark.parametrize("update_count", [1, 2])
def test_test_rounds_that_were_lost_before_an_update_are_restored(update_count):
    model = advance_to(create_model(build_job(rounds=30)), "test")
    cost = spend_from_empty_disk(model.progress, 0, 2)
    for index in range(update_count):
        model = load_model(model.update_job(replace(model.job, rounds=40 + index)).serialize())
    assert model.progress.get_spent_cost("test", model.progress.closed_round_count + 2) == pytest.approx(cost)
    progress = advance_to(advance_model(model, closed_count=3), "test").progress
    cost += spend_from_empty_disk(progress, 0, 1)
    assert cost < 7 / 6 * progress.max_round_cost and compute_epsilon(cost, 1e-5) < 8


def test_rounds_that_were_lost_before_a_job_was_stopped_are_restored_in_the_next_job():
    progress = advance_to(create_model(build_job(rounds=30)), "test").progress
    previous = progress.charge_unsaved_rounds(progress.closed_round_count + 2)
    budget = HospitalBudget(LearningSettings(), None, 0)
    budget.synchronize_ledger(create_model(build_job(), previous=previous).progress, 0)
    assert budget.ledger.get_job_cost("test", progress.job_id) == pytest.approx(spend_from_empty_disk(progress, 0, 2))


@pytest.mark.parametrize("former_ids", [(), (3,)])
def test_site_that_rejoins_under_a_new_id_keeps_its_lifetime_cost(former_ids):
    model = create_model(build_job(rounds=10))
    while not model.is_finished:
        model = save_round(model, range(14))
    budget = HospitalBudget(LearningSettings(former_hospital_ids=former_ids), None, 40)
    budget.synchronize_ledger(create_model(build_job(), previous=model.progress).progress, 0)
    expected_cost = model.progress.spent_costs["train"] * len(former_ids)
    assert LIFETIME_COST - budget.get_remaining_cost() == pytest.approx(expected_cost)
