"""The bound on the epsilon of a job that a recovery has ended covers the revisions that the log has lost."""

import pytest

from padsum.coordinator.monitoring.jobs import add_progress, describe_job
from padsum.learning.job import PrivacySettings
from padsum.learning.privacy.accounting import calibrate_budget
from padsum.protocol import log
from padsum.protocol.messages import BudgetReport
from tests.coordinator.test_job_control import set_status
from tests.coordinator.test_lost_starts import change_roster
from tests.support.statuses import create_status
from tests.support.terms import HOSPITAL_COUNT, MemoryLog, run_term, start_job
from tests.support.waiting import wait_until_async


async def read_epsilon_bound(control, job_id):
    await control.term.wait_for_model(job_id)
    leader = control.term.leader
    status = add_progress(describe_job(create_status(), leader.state, job_id, None), leader, 0.0)
    assert status.is_epsilon_bound
    return status.epsilon


async def test_bound_stays_after_a_change_of_leader_while_the_hospitals_are_offline():
    async with run_term(memory_log := MemoryLog()) as control:
        model = await start_job(control, privacy=PrivacySettings(epsilon=2))
    change_roster(memory_log, cluster_version=2)
    memory_log.apply_body(log.LogRecovered(1000, is_forced=True))
    async with run_term(memory_log) as control:
        report = BudgetReport(lost_budgets={model.job_id: (1, calibrate_budget(PrivacySettings(epsilon=8)))})
        control.term.leader.sessions.budgets.update(dict.fromkeys(range(HOSPITAL_COUNT), report))
        await set_status(control, model, "stopped")
        assert await read_epsilon_bound(control, model.job_id) == pytest.approx(8, rel=0.01)
        await wait_until_async(lambda: memory_log.state.privacy_costs.jobs[model.job_id].reported_budget)
    async with run_term(memory_log) as control:
        epsilon = await read_epsilon_bound(control, model.job_id)
    assert epsilon == pytest.approx(8, rel=0.01)
    # One hospital's report must not spend the others' lifetime budgets.
    assert memory_log.state.privacy_costs.select_site_costs([0])[model.job_id].budget == model.progress.budget
