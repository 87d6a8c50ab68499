import numpy as np
import pytest
from msgspec.structs import replace

from padsum.learning.admission import JobRefusedError
from padsum.learning.job import PrivacySettings, create_vector_job
from padsum.learning.model import create_model
from padsum.learning.privacy.accounting import compute_lifetime_limit
from padsum.learning.privacy.budget import LEDGER_NAME, HospitalBudget
from padsum.learning.settings import LearningSettings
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
    model, budget = create_model(build_job(rounds=100)), HospitalBudget(LearningSettings(), None)
    while not model.is_finished:
        assert charge_upload(budget, model.progress) > (0.99 if model.progress.kind == "training" else 0.9999)
        model = advance_model(model)


@pytest.mark.parametrize(("round_count", "kind", "min_weight"), [(100, "training", 0.98), (117, "evaluation", 0.7)])
def test_many_unclosed_rounds_leave_the_later_rounds_their_weight(round_count, kind, min_weight):
    model, budget = create_model(build_job(rounds=600)), HospitalBudget(LearningSettings(), None)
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
        budget = HospitalBudget(LearningSettings(), tmp_path)
        weights += [
            charge_upload(budget, replace(progress, round_count=count, spent_costs={})) for count in [15, 16] * 5
        ]
    assert max(weights) == 1
    assert 0.8 * progress.budget < np.square(weights).sum() * progress.max_round_cost <= progress.budget * (1 + 1e-12)


@pytest.mark.parametrize("kind", ["centering", "test"])
def test_repeats_of_a_single_release_stay_within_their_share(kind):
    progress, budget = advance_to(create_model(build_job()), kind).progress, HospitalBudget(LearningSettings(), None)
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


def test_wrong_counts_cost_a_few_rounds_or_at_most_the_signed_budget():
    progress = advance_model(create_model(build_job(rounds=600))).progress
    budget = HospitalBudget(LearningSettings(), None)
    budget.synchronize_ledger(progress, 10**12)
    assert LIFETIME_COST - budget.get_remaining_cost() < 0.03 * progress.budget
    budget = HospitalBudget(LearningSettings(), None)
    budget.synchronize_ledger(replace(progress, spent_costs={"train": 1e20}), 0)
    assert LIFETIME_COST - budget.get_remaining_cost() == pytest.approx(progress.budget)


def test_job_that_the_lifetime_budget_cannot_finish_is_refused_at_its_start():
    contributor = build_contributor(lifetime_epsilon=10)
    finish_job(create_model(build_job(rounds=20)), contributor)
    with pytest.raises(JobRefusedError, match=r"lifetime_epsilon, which covers one job of epsilon=5\."):
        contributor.check_job(create_model(build_job()))
    finish_job(create_model(build_job(rounds=20, privacy=PrivacySettings(epsilon=5))), contributor)
