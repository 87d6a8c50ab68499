"""A ledger that has missed uploads, and coordinators that have missed a revision or lie about the past."""

import numpy as np
import pytest
from cryptography import x509
from msgspec.structs import replace

from padsum.errors import ConfigError
from padsum.learning.admission import JobRefusedError
from padsum.learning.job import PrivacySettings, create_vector_job
from padsum.learning.model import create_model
from padsum.learning.privacy.accounting import calibrate_budget, compute_epsilon
from padsum.learning.privacy.budget import HospitalBudget
from padsum.learning.privacy.ledger import LEDGER_NAME, PrivacyLedger
from padsum.learning.settings import LearningSettings
from padsum.protocol.costs import PrivacyCosts, SiteCosts
from padsum.protocol.operators import compute_key_digest
from padsum.protocol.roster import Roster
from padsum.protocol.weights import choose_weight_limit
from tests.support.costs import CostLog
from tests.support.learning import (
    NO_PRIVACY,
    ConstantTrainer,
    advance_model,
    advance_to,
    build_contributor,
    build_job,
    save_round,
    upload_update,
)
from tests.support.operators import AUTHORITY, create_operator_signer

JOB = create_vector_job(10, rounds=100)


def start_process(directory=None, has_copy=False):
    ledger = PrivacyLedger(directory / LEDGER_NAME, directory / "copy") if has_copy else None
    return HospitalBudget(LearningSettings(), directory, 0, ledger)


def charge_upload(budget, model, weight_limit=None):
    """Return what the upload reveals."""
    budget.accept_revision(model.progress)
    budget.reserve_round(model.progress)
    return budget.charge_upload(model.progress, weight_limit) ** 2 * model.progress.max_round_cost


def run_rounds(budget, log, model, round_count):
    for _ in range(round_count):
        charge_upload(budget, model)
        model = log.save_round(model)
    return model


@pytest.mark.parametrize("is_old", [False, True])
def test_lost_or_old_ledger_is_restored_from_the_log(tmp_path, caplog, is_old):
    budget, log, copies = start_process(tmp_path), CostLog(), []
    for is_last in (False, False, False, True):
        model = log.start_job(build_job(rounds=10))
        model = run_rounds(log.start_session(budget), log, model, 5)
        while not (is_last or model.is_finished):
            model = run_rounds(budget, log, model, 1)
        copies.append((tmp_path / LEDGER_NAME).read_bytes())
    (tmp_path / LEDGER_NAME).unlink()
    if is_old:
        (tmp_path / LEDGER_NAME).write_bytes(copies[0])
    assert "ledger lacks" not in caplog.text
    restarted = log.start_session(start_process(tmp_path))
    assert restarted.ledger.get_lifetime_cost() == pytest.approx(budget.ledger.get_lifetime_cost())
    assert restarted.ledger.get_lifetime_cost() >= budget.ledger.get_lifetime_cost() * (1 - 1e-12)
    assert "ledger lacks" in caplog.text
    assert charge_upload(restarted, model) == pytest.approx(charge_upload(budget, model))


@pytest.mark.parametrize("is_lost", [False, True])
@pytest.mark.parametrize("later_job_count", [0, 1, 2])
def test_restart_charges_the_closed_rounds_that_list_the_site_and_no_others(tmp_path, is_lost, later_job_count):
    budget, model = start_process(tmp_path), (log := CostLog()).start_job(build_job(rounds=600))
    for index in range(30):
        is_listed, closed_count = index % 3 == 0, 1 + (index in (6, 7))
        for _ in range(is_listed * closed_count):
            charge_upload(budget, model)
        model = log.save_round(model, range(14) if is_listed else range(1, 15), closed_count)
    budget.ledger.flush()
    if is_lost:
        (tmp_path / LEDGER_NAME).unlink()
    for _ in range(later_job_count):
        log.start_job(build_job())
    restarted = log.start_session(start_process(tmp_path))
    assert restarted.ledger.get_lifetime_cost() == pytest.approx(budget.ledger.get_lifetime_cost())


@pytest.mark.parametrize("seed", range(8))
def test_log_bounds_what_closed_rounds_reveal_whatever_the_site_misses_or_forgets(seed):
    generator, budget, revealed = np.random.default_rng(seed), start_process(), {}
    model = (log := CostLog()).start_job(build_job(rounds=30))
    while not model.is_finished:
        budget = log.start_session(start_process()) if generator.random() < 0.2 else budget
        weight_limit = choose_weight_limit({0: budget.get_weight(model.progress)}, 1, 1)[0]
        is_listed, is_closed, is_saved = generator.random(3) < (0.8, 0.7, 0.4)
        cost, split = charge_upload(budget, model, weight_limit), model.progress.split
        if is_closed:
            log.close_round(model, (0, 1) if is_listed else (1,), model.plan_encoding(10, weight_limit))
            # Holders unmask at most one attempt at the centering round.
            combine_costs = max if model.progress.kind == "centering" else sum
            revealed[split] = combine_costs([revealed.get(split, 0.0), cost * is_listed])
            logged_cost = log.costs.select_site_costs([0])[model.job_id].costs.get(split, 0.0)
            assert revealed[split] <= logged_cost * (1 + 1e-9)
            model = advance_model(model) if is_saved else model
    assert 0.3 * model.progress.budget < max(revealed.values()) <= model.progress.budget


@pytest.mark.parametrize("has_next_job", [False, True])
def test_process_is_charged_for_the_saved_and_abandoned_rounds_of_a_standby_copy(has_next_job):
    budget, log = start_process(), CostLog()
    model = run_rounds(budget, log, log.start_job(JOB), 6)
    log.close_round(run_rounds(log.start_session(start_process()), log, model, 12))
    if has_next_job:
        log.start_job(JOB)
    assert log.start_session(budget).ledger.get_lifetime_cost() == pytest.approx(19 * model.progress.max_round_cost)


def test_refused_job_costs_no_lifetime_budget():
    contributor, log = build_contributor(), CostLog()
    with pytest.raises(JobRefusedError, match="weaker"):
        contributor.check_job(model := log.start_job(build_job(privacy=PrivacySettings(epsilon=50))))
    log.save_round(model, range(1, 15), closed_count=3)
    log.force_recovery(log.costs)
    assert log.start_session(contributor).ledger.get_account(model.job_id).committed_cost == 0


@pytest.mark.parametrize("former_ids", [(), (3,)])
def test_site_that_rejoins_under_a_new_id_keeps_its_lifetime_cost(former_ids):
    model = (log := CostLog()).start_job(build_job(rounds=10))
    while not model.is_finished:
        model = log.save_round(model, range(14))
    ledger = log.start_session(start_process(), (40, *former_ids)).ledger
    assert ledger.get_lifetime_cost() == pytest.approx(model.spent_cost * len(former_ids))


@pytest.mark.parametrize("is_updated", [False, True])
def test_abandoned_test_rounds_are_restored_after_an_update_or_a_stop(is_updated):
    budget, model = start_process(), advance_to((log := CostLog()).start_job(build_job(rounds=30)), "test")
    for _ in range(2):
        weight_limit = choose_weight_limit({0: budget.get_weight(model.progress)}, 1, 1)[0]
        charge_upload(budget, model, weight_limit)
        log.close_round(model, encoding=model.plan_encoding(10, weight_limit))
    cost = budget.ledger.get_job_cost("test", model.job_id)
    if not is_updated:
        log.start_job(JOB)
    restarted = log.start_session(start_process())
    assert restarted.ledger.get_job_cost("test", model.job_id) == pytest.approx(cost)
    if is_updated:
        cost += charge_upload(restarted, advance_to(model.update_job(replace(model.job, rounds=40)), "test"))
        assert cost < 7 / 6 * model.progress.max_round_cost and compute_epsilon(cost, 1e-5) < 8


@pytest.mark.parametrize("is_lost", [False, True])
@pytest.mark.parametrize(
    ("privacy", "listed_id", "expected_count"), [(NO_PRIVACY, 0, 1), (NO_PRIVACY, 1, 0), (PrivacySettings(), 0, 0)]
)
def test_empty_disk_counts_an_earlier_job_without_privacy(is_lost, privacy, listed_id, expected_count):
    (log := CostLog()).save_round(log.start_job(build_job(privacy=privacy)), (listed_id,))
    log.start_job(JOB)
    if is_lost:
        log.force_recovery(log.costs)
    assert len(log.start_session(start_process()).ledger.list_unprotected_jobs()) == expected_count


def test_forged_costs_are_limited_by_the_signed_budget_or_dropped_by_the_administrator():
    budget, model, forged = start_process(), create_model(JOB), SiteCosts("open", 0.0, {"train": 1e20}, (0,))
    budget.synchronize_costs({model.job_id: replace(forged, budget=1e20), "ab": forged})
    budget.accept_revision(model.progress)
    for job_id in budget.ledger.accounts:
        budget.ledger.update_account(job_id, lambda account: account.confirm_charges())
    assert (budget.ledger.get_lifetime_cost(), budget.ledger.list_unprotected_jobs()) == (model.progress.budget, [])


@pytest.mark.parametrize("has_logged_job", [False, True])
@pytest.mark.parametrize("process", ["running", "restarted", "restarted in the job", "without data"])
def test_recovery_costs_the_own_charges_only_if_the_process_ran_throughout(tmp_path, process, has_logged_job):
    budget, log = start_process(tmp_path, has_copy=True), CostLog()
    model = run_rounds(budget, log, log.start_job(JOB), 2)
    remaining_costs = log.costs if has_logged_job else PrivacyCosts()
    budget = log.start_session(start_process(tmp_path, True)) if process == "restarted in the job" else budget
    run_rounds(budget, log, model, 3)
    log.force_recovery(remaining_costs)
    if process == "without data":
        (tmp_path / LEDGER_NAME).unlink()
    budget = start_process(tmp_path, has_copy=True) if process in ("restarted", "without data") else budget
    log.start_session(budget).ledger.flush()

    ledger = log.start_session(restarted := start_process(tmp_path, has_copy=True)).ledger
    own_cost = pytest.approx(5 * model.progress.max_round_cost)
    assert ledger.get_lifetime_cost() == (own_cost if process == "running" else model.progress.budget)
    with pytest.raises(JobRefusedError, match="has ended"):
        charge_upload(restarted, model)
    ledger.update_account(model.job_id, lambda account: account.confirm_charges())
    assert log.start_session(restarted).ledger.get_lifetime_cost() == own_cost


def test_site_without_any_record_counts_the_whole_budget_of_a_lost_job_that_lists_it():
    model = (log := CostLog()).save_round(log.start_job(JOB))
    log.force_recovery(log.costs)
    assert log.start_session(start_process()).ledger.get_lifetime_cost() == model.progress.budget


def lose_job(log, model, cohort_ids=(0, 1)):
    log.force_recovery(log.costs.add_lost_cohorts({model.job_id: cohort_ids}))


@pytest.mark.parametrize("has_account", [False, True])
@pytest.mark.parametrize("is_in_cohort", [False, True])
def test_old_ledger_counts_the_whole_budget_of_a_lost_job_that_does_not_list_the_site(
    tmp_path, has_account, is_in_cohort
):
    model = (log := CostLog()).save_round(log.start_job(JOB), (1, 2))
    if has_account:
        (budget := start_process(tmp_path)).accept_revision(model.progress)
        budget.ledger.flush()
    lose_job(log, model, range(not is_in_cohort, 3))
    ledger = log.start_session(restarted := start_process(tmp_path)).ledger
    assert ledger.get_lifetime_cost() == model.progress.budget * is_in_cohort
    ledger.update_account(model.job_id, lambda account: account.confirm_charges())
    assert log.start_session(restarted).ledger.get_lifetime_cost() == 0


def test_process_that_predates_a_lost_job_knows_that_it_has_not_joined_it(tmp_path):
    budget = (log := CostLog()).start_session(start_process(tmp_path))
    lose_job(log, log.save_round(log.start_job(JOB), (1, 2)))
    log.start_session(budget).ledger.flush()
    assert log.start_session(start_process(tmp_path)).ledger.get_lifetime_cost() == 0


@pytest.mark.parametrize("privacy", [PrivacySettings(), NO_PRIVACY])
def test_signed_job_bounds_a_lost_job_without_a_logged_round(privacy):
    lose_job(log := CostLog(), model := log.start_job(replace(JOB, privacy=privacy)))
    log.start_session(budget := start_process()).bound_lost_job(model.job_id, model.job)
    assert budget.ledger.get_lifetime_cost() == model.progress.budget
    assert len(budget.ledger.list_unprotected_jobs()) == (not privacy.enabled)


def test_old_ledger_counts_a_discarded_job_without_a_logged_round():
    lose_job(log := CostLog(), model := log.start_job(JOB))
    ledger = log.start_session(start_process()).ledger
    assert ledger.get_account(model.job_id).state == "uncertain"
    assert ledger.get_lifetime_cost() >= model.progress.budget


@pytest.mark.parametrize("source", ["offer", "log", "administrator"])
def test_limit_of_the_site_bounds_a_discarded_job_until_its_budget_is_known(tmp_path, source):
    lose_job(log := CostLog(), model := log.start_job(replace(JOB, privacy=PrivacySettings(epsilon=1.0))))
    log.start_session(start_process(tmp_path)).ledger.flush()
    budget = start_process(tmp_path)
    assert budget.ledger.get_lifetime_cost() == calibrate_budget(LearningSettings().privacy) > model.progress.budget
    if source == "offer":
        log.start_session(budget).bound_lost_job(model.job_id, model.job)
    elif source == "log":
        log.costs = PrivacyCosts({model.job_id: replace(log.costs.jobs[model.job_id], budget=model.progress.budget)})
    else:
        budget.ledger.update_account(model.job_id, lambda account: account.confirm_charges())
    log.start_session(budget).ledger.flush()
    expected_cost = 0 if source == "administrator" else model.progress.budget
    assert log.start_session(start_process(tmp_path)).ledger.get_lifetime_cost() == expected_cost


def test_site_without_a_limit_counts_a_discarded_job_as_unprotected_until_its_budget_is_known():
    lose_job(log := CostLog(), model := log.start_job(JOB))
    budget = log.start_session(HospitalBudget(LearningSettings(privacy=NO_PRIVACY), None, 0))
    assert budget.ledger.list_unprotected_jobs() == [model.job_id]
    budget.bound_lost_job(model.job_id, model.job)
    assert not budget.ledger.list_unprotected_jobs()


def test_job_goes_on_once_an_old_log_that_lacked_it_is_replaced(tmp_path):
    model = run_rounds(start_process(tmp_path), log := CostLog(), log.start_job(JOB), 2)
    budget = log.start_session(CostLog().start_session(start_process(tmp_path)))
    charge_upload(budget, model)
    assert budget.ledger.get_lifetime_cost() == pytest.approx(3 * model.progress.max_round_cost)


def test_revision_never_goes_back_even_after_a_crash(tmp_path):
    model, contributor = advance_model(create_model(JOB)), build_contributor(tmp_path, ConstantTrainer(1))
    upload_update(contributor, model)
    upload_update(contributor, updated := model.update_job(replace(JOB, privacy=PrivacySettings(epsilon=4))))
    for hospital in (contributor, build_contributor(tmp_path, ConstantTrainer(1))):
        for replayed in (model, model.update_job(JOB)):
            with pytest.raises(JobRefusedError, match="does not follow revision=1"):
                hospital.compute(replayed)
    upload_update(contributor, updated.update_job(JOB))


def test_ledger_counts_a_job_whose_signer_is_revoked():
    model = (log := CostLog()).save_round(log.start_job(JOB, signer=create_operator_signer()))
    key_digest = compute_key_digest(x509.load_der_x509_certificate(model.progress.signed_job.signature.certificate))
    contributor = log.start_session(build_contributor())
    contributor.site.set_trust(AUTHORITY.certificate, replace(Roster("test", 1, (), (), 0), revoked_keys=(key_digest,)))
    with pytest.raises(JobRefusedError, match="revoked"):
        contributor.check_job(model)
    assert contributor.ledger.get_lifetime_cost() == pytest.approx(model.spent_cost)


def test_restarts_do_not_raise_the_cost_of_abandoned_rounds_above_the_models(tmp_path):
    model, uploaded_cost = (log := CostLog()).save_round(log.start_job(JOB)), 0.0
    for closed_round_count in range(1, 31):
        # The last process's round is still open.
        (budget := start_process(tmp_path)).restore_attempts(model.progress, max(closed_round_count - 1, 1))
        uploaded_cost += charge_upload(budget, model)
    assert uploaded_cost <= model.progress.charge_attempts(31).spent_cost - model.spent_cost


def test_update_cannot_lower_epsilon_below_what_abandoned_rounds_have_spent():
    model = save_round(create_model(JOB), 1)
    job = replace(JOB, privacy=PrivacySettings(epsilon=compute_epsilon(1.5 * model.progress.max_round_cost, 1e-5)))
    assert model.update_job(job).job == job
    with pytest.raises(ConfigError, match="already spent"):
        model.replace_progress(model.progress.charge_attempts(2)).update_job(job)


def replay_job(budget, model):
    """Return what a site reveals to coordinators that deny all earlier rounds of the job."""
    budget.synchronize_costs({model.job_id: SiteCosts()})
    revealed_cost = 0.0
    while not model.is_finished:
        revealed_cost, model = revealed_cost + charge_upload(budget, model), advance_model(model)
    return revealed_cost


@pytest.mark.parametrize("lost_name", [LEDGER_NAME, "copy"])
def test_lying_coordinators_cannot_spend_a_budget_twice_after_the_loss_of_one_file(tmp_path, lost_name):
    model = create_model(replace(JOB, rounds=10))
    first_cost = replay_job(start_process(tmp_path, has_copy=True), model)
    (tmp_path / lost_name).unlink()
    assert first_cost + replay_job(start_process(tmp_path, has_copy=True), model) <= model.progress.budget


def test_lying_coordinators_get_one_budget_from_each_independent_copy_of_a_site():
    model = create_model(replace(JOB, rounds=10))
    for budget in (start_process(), start_process()):
        assert (
            0.9 * model.progress.budget < replay_job(budget, model) + replay_job(budget, model) <= model.progress.budget
        )
