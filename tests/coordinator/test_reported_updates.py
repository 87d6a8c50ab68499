"""What the leader tells an operator of the hospitals' unsigned reports of lost updates."""

from types import SimpleNamespace

from padsum.coordinator.lost_budgets import collect_reported_updates
from padsum.coordinator.requests import ReportedUpdates
from padsum.masking.policy import create_policy
from padsum.protocol.costs import JobCosts, UpdatedBudget
from padsum.protocol.log import LogState
from padsum.protocol.messages import BudgetReport


def test_update_needs_more_reports_than_the_collusion_threshold():
    policy, real, forged = create_policy(40), UpdatedBudget(1, 4.0, 1e-5), UpdatedBudget(7, 0.1, 1e-9)
    budgets = [forged] * policy.collusion_threshold + [real] * (policy.collusion_threshold + 1)
    reports = {key: BudgetReport(updated_budgets={"01": item}) for key, item in enumerate(budgets)}
    leader = SimpleNamespace(
        sessions=SimpleNamespace(budgets=reports, member_ids=range(40)),
        state=LogState(forced_recovery_term=2),
        all_costs={"01": JobCosts("closed")},
    )
    assert collect_reported_updates(leader, policy, "01") == ReportedUpdates({real}, 40 - len(budgets), {forged})
