import numpy as np
import pytest
from msgspec.structs import replace

from padsum.learning.admission import JobRefusedError
from padsum.learning.job import PrivacySettings, create_vector_job
from padsum.learning.model import create_model, load_model
from padsum.learning.privacy.accounting import compute_lifetime_limit
from padsum.learning.privacy.budget import LEDGER_NAME, HospitalBudget
from padsum.learning.settings import LearningSettings
from padsum.learning.signed_job import ParticipationCosts
from padsum.protocol.model import RoundSummary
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
    assert sum(charge_upload(budget, progress) ** 2 for _ in range(100)) == pytest.approx(1.25)


def test_upload_is_scaled_to_what_it_is_charged():
    privacy = PrivacySettings(epsilon=400)
    model = create_model(replace(create_vector_job(100, rounds=1), privacy=privacy))
    contributor = build_contributor(trainer=ConstantTrainer(1), privacy=privacy, lifetime_epsilon=400)
    for _ in range(8):
        cost = contributor.get_remaining_cost()
        norm = upload_update(contributor, model)[:100].sum() * model.build_quantizer().step / 10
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
