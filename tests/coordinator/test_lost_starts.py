"""A job that a recovered log has as queued starts only if it cannot have run, and else ends with its whole budget."""

import math
from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.coordinator import job_control, requests
from padsum.coordinator.lost_starts import build_lost_costs
from padsum.coordinator.monitoring.findings import LeaderFindings
from padsum.coordinator.monitoring.jobs import add_progress
from padsum.coordinator.monitoring.verdict import judge_federation
from padsum.learning.privacy.accounts import JobAccount
from padsum.operations.recovery import RecoveryPlan, describe_loss
from padsum.protocol.log import JobSchedule, JobScheduled, LogRecovered, RosterChanged
from padsum.protocol.messages import BudgetReport
from padsum.protocol.roster import sign_roster
from tests.coordinator.test_job_control import list_statuses, report_budgets, set_status, update_job, wait_for_statuses
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.statuses import create_status
from tests.support.terms import HOSPITAL_COUNT, POLICY, SIGNER, MemoryLog, run_term, start_job
from tests.support.waiting import wait_until_async


@pytest.fixture(autouse=True)
def poll_often(monkeypatch):
    monkeypatch.setattr(job_control, "RETRY_INTERVAL_S", 0.001)


async def recover_queue(memory_log, **settings):
    """Return the first of two queued jobs. The recovery has ended the job that ran before them."""
    async with run_term(memory_log, max_active_jobs=1) as control:
        first, second, _ = await start_job(control), await start_job(control, **settings), await start_job(control)
    memory_log.apply_body(LogRecovered(1000, is_forced=True))
    memory_log.apply_body(JobScheduled(first.job_id, "stopped", JobSchedule()))
    return second


def change_roster(memory_log, **changes):
    roster = memory_log.state.signed_roster.roster
    memory_log.apply_body(RosterChanged(sign_roster(replace(roster, version=roster.version + 1, **changes), SIGNER)))


def describe_job(control, model):
    status = create_status(job_id=model.job_id, job_status="queued", policy=POLICY)
    return add_progress(status, control.term.leader, 0.0)


def list_cost_states(memory_log):
    return [costs.state for costs in memory_log.state.privacy_costs.jobs.values()]


@pytest.mark.parametrize("evidence", ["model version", "account", "interrupted stop"])
async def test_job_that_has_started_in_the_lost_log_ends_with_its_whole_budget_and_the_next_one_runs(evidence):
    model = await recover_queue(memory_log := MemoryLog())
    if evidence == "model version":
        memory_log.witnessed_job_ids = {model.job_id}
    elif evidence == "interrupted stop":
        memory_log.apply_body(build_lost_costs(memory_log.state, model.job_id))
    async with run_term(memory_log, max_active_jobs=1) as control:
        report_budgets(control, math.inf)
        if evidence == "account":
            control.term.leader.sessions.budgets[0] = BudgetReport(lost_budgets={model.job_id: (0, 0.0)})
        await wait_for_statuses(control, "stopped", "stopped", "running")
        status = describe_job(control, model)
    assert list_cost_states(memory_log) == ["lost", "lost", "open"]
    assert status.is_epsilon_bound and status.epsilon == pytest.approx(model.job.privacy.epsilon, rel=0.01)


@pytest.mark.parametrize(
    ("cohort_size", "required_count"),
    [(HOSPITAL_COUNT, HOSPITAL_COUNT - POLICY.min_participants + 1), (12, POLICY.min_participants)],
)
async def test_job_waits_until_its_silent_members_are_too_few_to_have_run_it(cohort_size, required_count):
    model = await recover_queue(memory_log := MemoryLog(), hospital_ids=tuple(range(cohort_size)))
    async with run_term(memory_log, max_active_jobs=1) as control:
        report_budgets(control, math.inf, [*range(required_count - 1), *range(cohort_size, HOSPITAL_COUNT)])
        await control.term.wait_for_model(model.job_id)
        with pytest.raises(requests.JobStateError, match="waits for 1 more of its hospitals"):
            await update_job(control, model)
        await control.change_job(requests.ScheduleJob(model.job_id, weight=2), lambda: True)
        status = describe_job(control, model)
        assert list_statuses(control) == ["stopped", "queued", "queued"]
        assert status.is_epsilon_bound and "waits for 1 more" in status.waiting_for

        report_budgets(control, math.inf, [required_count - 1])
        await wait_for_statuses(control, "stopped", "running", "queued")
        assert describe_job(control, model).epsilon == 0


@pytest.mark.parametrize("removed_count", [1, POLICY.min_participants + 1])
async def test_removed_hospitals_count_as_silent_until_every_member_has_reported(removed_count):
    model = await recover_queue(memory_log := MemoryLog())
    change_roster(memory_log, hospitals=(members := memory_log.state.signed_roster.roster.hospitals[:-removed_count]))
    required_count = min(HOSPITAL_COUNT - POLICY.min_participants + 1, len(members))
    async with run_term(memory_log, max_active_jobs=1) as control:
        report_budgets(control, math.inf, range(required_count - 1))
        assert "waits for 1 more" in describe_job(control, model).waiting_for
        report_budgets(control, math.inf, [required_count - 1])
        await wait_for_statuses(control, "stopped", "running", "queued")


@pytest.mark.parametrize("cluster_version", [1, 2])
async def test_lost_costs_of_a_queued_job_name_its_cohort_for_the_sites_with_old_ledgers(cluster_version):
    model = await recover_queue(memory_log := MemoryLog(), hospital_ids=tuple(range(12)))
    change_roster(memory_log, cluster_version=cluster_version)
    memory_log.witnessed_job_ids = {model.job_id}
    async with run_term(memory_log, max_active_jobs=1) as control:
        await wait_for_statuses(control, "stopped", "stopped", "queued")
    costs = memory_log.state.privacy_costs.jobs[model.job_id]
    assert [bool(costs.select_site_costs([key]).costs) for key in (11, 12)] == [cluster_version >= 2, False]


@pytest.mark.parametrize("status", ["queued", "running"])
async def test_old_ledger_counts_a_lost_job_without_a_round_that_is_no_longer_offered(status):
    async with run_term(memory_log := MemoryLog(), max_active_jobs=1) as control:
        models = {"running": await start_job(control), "queued": await start_job(control)}
    change_roster(memory_log, cluster_version=2)
    memory_log.apply_body(LogRecovered(1000, is_forced=True))
    memory_log.apply_body(JobScheduled(models["running"].job_id, "stopped", JobSchedule()))
    memory_log.witnessed_job_ids = {models["queued"].job_id}
    async with run_term(memory_log, max_active_jobs=1) as control:
        await wait_for_statuses(control, "stopped", "stopped")
        await wait_until_async(lambda: memory_log.state.privacy_costs.jobs[models[status].job_id].budget)

    costs = memory_log.state.privacy_costs.jobs[models[status].job_id].select_site_costs([0])
    account = JobAccount().add_logged_costs(costs, has_all_charges=False)
    assert account.state == "uncertain"
    assert account.spent_cost == models[status].progress.budget > 0


@pytest.mark.parametrize(("reporting_count", "expected_state"), [(0, "lost"), (HOSPITAL_COUNT, "closed")])
async def test_operators_stop_closes_the_costs_only_of_a_job_that_cannot_have_run(reporting_count, expected_state):
    await recover_queue(memory_log := MemoryLog())
    async with run_term(memory_log, max_active_jobs=1) as control:
        report_budgets(control, math.inf, range(reporting_count))
        await set_status(
            control, model := await control.term.wait_for_model(list(memory_log.state.jobs)[-1]), "stopped"
        )
    assert memory_log.state.privacy_costs.jobs[model.job_id].state == expected_state


@pytest.mark.parametrize(("offered_revision", "is_ended"), [(1, False), (2, True), (None, True)])
async def test_job_ends_without_a_cost_if_a_hospital_has_seen_a_later_revision_or_a_stop(offered_revision, is_ended):
    async with run_term(memory_log := MemoryLog(), max_active_jobs=1) as control:
        first, model = await start_job(control), await start_job(control)
        await update_job(control, model, rounds=model.job.rounds + 1)
    memory_log.apply_body(LogRecovered(1000, is_forced=True))
    memory_log.apply_body(JobScheduled(first.job_id, "stopped", JobSchedule()))
    async with run_term(memory_log, max_active_jobs=1) as control:
        report_budgets(control, math.inf)
        control.term.leader.sessions.budgets[0] = BudgetReport(offered_revisions={model.job_id: offered_revision})
        await wait_for_statuses(control, "stopped", "stopped" if is_ended else "running")
    assert list_cost_states(memory_log) == ["lost", "closed" if is_ended else "open"]


@pytest.mark.parametrize("offered_revision", [1, None], ids=["update", "stop"])
@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="only a queued job is compared with the reports")
async def test_started_job_ends_if_returning_hospitals_report_its_lost_change(offered_revision):
    model = await recover_queue(memory_log := MemoryLog())
    present_count = HOSPITAL_COUNT - POLICY.min_participants + 1
    async with run_term(memory_log, max_active_jobs=1) as control:
        report_budgets(control, math.inf, range(present_count))
        await wait_for_statuses(control, "stopped", "running", "queued")
        report = BudgetReport(offered_revisions={model.job_id: offered_revision})
        control.term.leader.sessions.budgets.update(dict.fromkeys(range(present_count, HOSPITAL_COUNT), report))
        with mark_known_issue():
            assert control._list_lost_starts() == [model.job_id]


async def test_changed_job_that_has_also_run_ends_with_its_whole_budget():
    model = await recover_queue(memory_log := MemoryLog())
    async with run_term(memory_log, max_active_jobs=1) as control:
        budgets = control.term.leader.sessions.budgets
        budgets[0] = BudgetReport(offered_revisions={model.job_id: 1})
        await control.term.wait_for_model(model.job_id)
        assert not control._list_lost_starts()
        budgets[1] = BudgetReport(lost_budgets={model.job_id: (1, 0.1)})
        await wait_for_statuses(control, "stopped", "stopped", "queued")
    assert list_cost_states(memory_log) == ["lost", "lost"]


def test_recovery_lists_a_queued_job_as_ended_if_a_hospital_has_shown_it_to_any_coordinator():
    jobs = [requests.JobInfo(number, 0.0, status="queued", name="q", job_id=f"a{number}") for number in (2, 3)]
    kept, other = (
        mock.Mock(wall_time=0.0, jobs=jobs, unknown_entries=(), witnessed_job_ids=ids) for ids in (set(), {"a2"})
    )
    kept.outcomes = [requests.JobOutcome(job, is_ended=False) for job in jobs]
    with mock.patch("padsum.operations.recovery.lacks_entry", return_value=False):
        text = "\n".join(describe_loss(plan := RecoveryPlan(kept, [kept, other])))
    assert plan.ended_jobs == jobs[:1]
    assert "Job 2 ('q') ends: it has started since" in text and "Job 3 ('q') stays queued" in text


def test_wait_of_the_queue_and_a_lost_model_are_warnings():
    findings = LeaderFindings(missing_models=["in job 2, no model; stop it"], queue_wait="job 3 waits; start them")
    verdict, _ = judge_federation(create_status(), findings)
    assert verdict.level == "degraded"
    assert {item.cause: item.summary for item in verdict.problems} == {
        "model_missing": "in job 2, no model",
        "queue_unverified": "job 3 waits",
    }
