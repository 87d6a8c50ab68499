"""What a leader learns of a hospital's ledger."""

from padsum.protocol.messages import BudgetReport
from tests.protocol.scripting import Script


def test_hospital_reports_the_offered_revisions_of_no_other_federation():
    job_id = (script := Script()).model_type().job_id
    script.hosts[0].build_budget_report = lambda: BudgetReport(offered_revisions={job_id: 1, "f" * 16: None})
    script.run_until(
        lambda: 0 in script.leader.sessions.budgets and script.leader.sessions.budgets[0].offered_revisions
    )
    assert script.leader.sessions.budgets[0].offered_revisions == {job_id: 1}
