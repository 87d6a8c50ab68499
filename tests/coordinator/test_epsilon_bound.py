"""The bound on the epsilon of a job that a recovery has ended covers the revisions that the log has lost."""

import pytest

from padsum.coordinator.monitoring.jobs import add_progress, describe_job
from padsum.learning.job import PrivacySettings
from padsum.learning.privacy.accounting import calibrate_budget
from padsum.protocol import log
from padsum.protocol.messages import BudgetReport
from tests.coordinator.test_job_control import set_status
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.statuses import create_status
from tests.support.terms import HOSPITAL_COUNT, MemoryLog, run_term, start_job


async def read_epsilon_bound(control, job_id):
    await control.term.wait_for_model(job_id)
    leader = control.term.leader
    status = add_progress(describe_job(create_status(), leader.state, job_id, None), leader, 0.0)
    assert status.is_epsilon_bound
    return status.epsilon


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="the leader commits no budget that hospitals report")
async def test_bound_stays_after_a_change_of_leader_while_the_hospitals_are_offline():
    async with run_term(memory_log := MemoryLog()) as control:
        model = await start_job(control, privacy=PrivacySettings(epsilon=2))
    memory_log.apply_body(log.LogRecovered(1000, is_forced=True))
    async with run_term(memory_log) as control:
        report = BudgetReport(lost_budgets={model.job_id: (1, calibrate_budget(PrivacySettings(epsilon=8)))})
        control.term.leader.sessions.budgets.update(dict.fromkeys(range(HOSPITAL_COUNT), report))
        await set_status(control, model, "stopped")
        assert await read_epsilon_bound(control, model.job_id) == pytest.approx(8, rel=0.01)
    async with run_term(memory_log) as control:
        epsilon = await read_epsilon_bound(control, model.job_id)
    with mark_known_issue():
        assert epsilon == pytest.approx(8, rel=0.01)
