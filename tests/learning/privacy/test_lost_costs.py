"""A forced recovery loses rounds, revisions or jobs, and hospital 0 also loses its ledger."""

import itertools
from contextlib import nullcontext, suppress
from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.coordinator.ledgers import (
    add_lost_costs,
    build_reconciled_model,
    get_reported_progress,
    record_job_start,
    wait_for_summaries,
)
from padsum.coordinator.requests import JobStateError
from padsum.learning.admission import JobRefusedError
from padsum.learning.job import PrivacySettings, create_vector_job
from padsum.learning.model import create_model, load_model
from padsum.learning.privacy.accounting import compute_epsilon, compute_spent_epsilon
from padsum.learning.privacy.budget import HospitalBudget
from padsum.learning.settings import LearningSettings
from padsum.protocol.log import LogState, ModelVersion
from padsum.protocol.messages import LedgerSummary
from padsum.protocol.weights import NEGLIGIBLE_LIMIT, choose_weight_limit
from tests.support.learning import (
    ConstantTrainer,
    advance_to,
    build_contributor,
    build_job,
    save_round,
    upload_update,
)

JOB = create_vector_job(10, rounds=20)
LOW_JOB = replace(JOB, privacy=PrivacySettings(epsilon=2))


def run_rounds(model, contributors, count):
    for _ in range(count):
        for contributor in contributors:
            upload_update(contributor, model)
        model = save_round(model, model.round_count + 1, abandoned_round_count=0)
    return model


def create_leader(model, summaries, last_saved_id=1):
    """Return a leader after a forced recovery to version 1000."""
    leader = mock.Mock(rounds={})
    leader.history.model, leader.sessions.member_ids = model, range(len(summaries))
    leader.sessions.get_session = lambda key: mock.Mock(**{"status.ledger": summaries[key]})
    leader.state = LogState(
        version=ModelVersion(max(1000, last_saved_id)),
        forced_recovery_term=1,
        last_included_round_ids={0: last_saved_id},
        job_closed_round_count=model.progress.closed_round_count,
    )
    return leader


def collect_lost_costs(model, witnesses):
    """Return the model that the leader commits once `witnesses` have reported, and need report nothing more."""
    for _ in range(2):
        for witness in witnesses:
            with suppress(JobRefusedError):  # It may have accepted a lost revision.
                witness.check_job(model)
        raised = build_reconciled_model(
            create_leader(model, [witness.summarize_ledger(model) for witness in witnesses])
        )
        model = model if raised is None else load_model(raised.serialize())
    assert raised is None
    return model


@pytest.fixture
def witnesses():
    return [build_contributor(trainer=ConstantTrainer(1)) for _ in range(2)]


@pytest.mark.parametrize("has_next_job", [False, True])
@pytest.mark.parametrize("loss", ["rounds", "raised epsilon", "job", "rounds before an early start"])
def test_empty_ledger_is_charged_what_the_recovery_has_lost(witnesses, loss, has_next_job):
    recovered = lost = run_rounds(create_model(LOW_JOB), witnesses, 2)
    if loss == "raised epsilon":
        lost = lost.update_job(JOB)
    elif loss == "job":
        lost = create_model(JOB, previous=lost.progress)
    run_rounds(lost, witnesses, 15)
    expected_cost = witnesses[0].ledger.get_lifetime_cost()
    if "early start" in loss:
        recovered = create_model(JOB, previous=recovered.progress)
    model = collect_lost_costs(recovered, witnesses)
    if loss == "raised epsilon":
        assert compute_spent_epsilon(model.progress) == pytest.approx(compute_epsilon(expected_cost, 1e-5))
    restored = build_contributor(trainer=ConstantTrainer(1))
    restored.check_job(create_model(JOB, previous=model.progress) if has_next_job else model, 0)
    assert restored.ledger.get_lifetime_cost() == pytest.approx(expected_cost)


def test_lost_job_limits_the_extension_of_the_one_before(witnesses):
    recovered = run_rounds(create_model(LOW_JOB), witnesses, 2)
    run_rounds(create_model(JOB, previous=recovered.progress), witnesses, 19)
    model = collect_lost_costs(recovered, witnesses).update_job(JOB)
    with pytest.raises(JobRefusedError, match="lifetime_epsilon"):
        build_contributor(trainer=ConstantTrainer(1), lifetime_epsilon=10).check_job(model, 2)


def test_witnesses_report_the_rounds_that_they_have_missed_also_after_a_crash(tmp_path):
    witness = build_contributor(tmp_path, ConstantTrainer(1))
    recovered = run_rounds(create_model(JOB), [], 10)
    lost = run_rounds(run_rounds(recovered, [], 4), [witness], 1)
    model = collect_lost_costs(recovered, [build_contributor(tmp_path, ConstantTrainer(1))])
    assert model.spent_cost == pytest.approx(lost.spent_cost, rel=1e-5)


def test_running_process_with_an_empty_ledger_is_charged_when_a_witness_returns(witnesses):
    recovered = run_rounds(create_model(JOB), witnesses, 2)
    lost = run_rounds(recovered, witnesses, 10)
    restored = build_contributor(trainer=ConstantTrainer(1))
    restored.check_job(recovered, 2)
    restored.check_job(collect_lost_costs(recovered, witnesses))
    assert restored.ledger.get_job_cost("train", lost.progress.job_id) == pytest.approx(lost.spent_cost)


def test_witness_with_budget_to_spare_reports_no_more_than_the_model():
    witness, model = build_contributor(trainer=ConstantTrainer(1)), save_round(create_model(JOB), 1, (1, 2))
    witness.check_job(model, 1)
    model = save_round(model, 8, (1, 2))
    for round_id in range(9, 26):
        upload_update(witness, model)
        model = save_round(model, round_id)
        assert witness.summarize_ledger(model).costs["train"] == pytest.approx(model.spent_cost)
    for _ in range(5):
        upload_update(witness, model, model.plan_encoding(10, witness.get_weight(model)))
    assert witness.summarize_ledger(model).costs["train"] <= model.progress.budget


def test_status_has_no_cost_that_the_log_lacks():
    progress = (model := create_model(JOB)).progress
    leader = create_leader(model, [LedgerSummary(progress.job_id, {"train": 1.0})])
    assert get_reported_progress(leader, progress) == progress


@pytest.mark.parametrize("is_earlier_format", [False, True])
def test_forfeited_reservations_are_not_lost_costs_once_rounds_are_saved_again(tmp_path, is_earlier_format):
    model = run_rounds(create_model(JOB), [], 2)
    for _ in range(10):
        (contributor := build_contributor(tmp_path, ConstantTrainer(1))).compute(model)
    leader = create_leader(model, [contributor.summarize_ledger(model)], last_saved_id=1001)
    progress = replace(model.progress, format_version=3) if is_earlier_format else model.progress
    assert (add_lost_costs(leader, progress) != progress) == is_earlier_format


@pytest.mark.parametrize("later_job_count", [0, 1, 2])
def test_forfeited_reservations_of_a_job_count_only_if_a_recovery_has_followed_its_start(tmp_path, later_job_count):
    model = run_rounds(record_job_start(create_leader(create_model(JOB), []), create_model(JOB)), [], 2)
    for _ in range(3):
        (contributor := build_contributor(tmp_path, ConstantTrainer(1))).compute(model)
    for _ in range(later_job_count):
        model = record_job_start(create_leader(model, []), create_model(JOB, previous=model.progress))
        contributor.check_job(model)
    leader = create_leader(load_model(model.serialize()), [contributor.summarize_ledger(model)] * 2)
    assert build_reconciled_model(leader) is None
    leader.state = replace(leader.state, forced_recovery_term=2)
    assert build_reconciled_model(leader) is not None


@pytest.mark.xfail(strict=True, reason="a report does not tell forfeited reservations from lost uploads")
@pytest.mark.parametrize("has_next_job", [False, True])
def test_forfeited_reservations_are_not_lost_costs_of_a_recovered_or_earlier_job(tmp_path, has_next_job):
    model = run_rounds(create_model(JOB), [], 2)
    for _ in range(3):
        (contributor := build_contributor(tmp_path, ConstantTrainer(1))).compute(model)
    if has_next_job:
        contributor.check_job(model := create_model(JOB, previous=model.progress))
    leader = create_leader(model, [contributor.summarize_ledger(model)] * 2, 1001 if has_next_job else 1)
    assert build_reconciled_model(leader) is None


def compute_repeated_centering_weights():
    """Return the weights of 40 hospitals by ID, of which the last 5 have missed the lost rounds."""
    recovered = create_model(build_job())
    centering, training = recovered.progress, advance_to(recovered, "training").progress
    budgets = [HospitalBudget(LearningSettings(), None, index) for index in range(40)]
    for budget, progress in itertools.product(budgets[:35], [centering, training, training]):
        budget.reserve_round(progress)
        budget.charge_upload(progress)
    raised = centering.merge_costs({centering.job_id: budgets[0].summarize_ledger(centering.job_id).costs})
    for budget in budgets:
        budget.synchronize_ledger(raised, 0)
    return {index: budget.get_weight(raised) for index, budget in enumerate(budgets)}


def test_hospitals_that_missed_the_lost_rounds_do_not_lower_the_weight_of_repeated_centering():
    weights = compute_repeated_centering_weights()
    weight_limit, holder_only_ids = choose_weight_limit(weights, 40, 14)
    assert weight_limit > 0.5
    assert holder_only_ids == set(range(35, 40))
    assert choose_weight_limit(weights, 40, 36)[1] == set()


@pytest.mark.xfail(strict=True, reason="a hospital without a record of centering's cost has no weight in its repeat")
def test_repeated_centering_has_weight_if_it_needs_a_hospital_that_missed_the_lost_rounds():
    assert choose_weight_limit(compute_repeated_centering_weights(), 40, 36)[0] > NEGLIGIBLE_LIMIT


def test_active_rounds_are_not_taken_for_lost_ones(witnesses):
    model = run_rounds(create_model(JOB), witnesses, 2)
    upload_update(witnesses[0], model)
    assert (
        build_reconciled_model(create_leader(model, [witnesses[0].summarize_ledger(model)], last_saved_id=1001)) is None
    )


@pytest.mark.parametrize(
    ("hospital_count", "connected_count", "last_saved_id", "is_refused"),
    [(40, 27, 1, True), (40, 28, 1, False), (40, 14, 1001, False), (26, 0, 1, False)],
)
async def test_job_resumes_only_if_its_rounds_cannot_avoid_every_witness(
    monkeypatch, hospital_count, connected_count, last_saved_id, is_refused
):
    monkeypatch.setattr("padsum.coordinator.ledgers.REPORT_TIMEOUT_S", 0.0)
    summaries = [LedgerSummary()] * connected_count + [None] * (hospital_count - connected_count)
    leader = create_leader(model := create_model(JOB), summaries, last_saved_id)
    with pytest.raises(JobStateError, match=r"27 of the required 28.*--initial-model") if is_refused else nullcontext():
        await wait_for_summaries(leader, model.progress, min_participants=14)


def test_one_hospital_invents_no_job_and_no_cost_above_the_budget():
    model = create_model(JOB)
    job_id, costs = model.progress.job_id, {"train": 1e6}
    malformed = LedgerSummary(job_id, unlogged_costs={"no ID": costs, "def": {"no split": 1.0}})
    summaries = [LedgerSummary(job_id, costs, unlogged_costs={"abc": costs}), malformed, malformed]
    raised = load_model(build_reconciled_model(create_leader(model, summaries)).serialize())
    assert raised.progress.lost_costs == {job_id: {"train": model.progress.budget}}


def test_forged_lost_costs_count_only_while_the_model_claims_them(tmp_path):
    model, contributor = create_model(JOB), build_contributor(tmp_path, ConstantTrainer(1))
    costs = {"abc": {"train": 1e3}, model.progress.job_id: {"test": 1e3}}
    with pytest.raises(JobRefusedError, match="lifetime_epsilon"):
        contributor.check_job(model.replace_progress(replace(model.progress, lost_costs=costs)), 0)
    contributor.close()
    contributor = build_contributor(tmp_path, ConstantTrainer(1))
    assert contributor.ledger.get_lifetime_cost() == 2e3
    contributor.check_job(model, 0)
    assert contributor.ledger.get_lifetime_cost() == 0
