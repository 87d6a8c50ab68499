from padsum.learning.privacy.accounting import compute_cost_limit
from padsum.protocol.messages import BudgetReport, SiteStatus, Status
from tests.protocol.leader.test_machine import JOB_ID, create_leader, start_session
from tests.protocol.leader.test_planning import CheckingScript
from tests.support.statuses import describe_roster


def test_state_is_the_sites_decision_and_leaving_outlasts_the_session():
    leader, decisions = create_leader(), ["awaiting approval", "refused", "paused", "left", None]

    def list_states(now=0.0):
        return [hospital.state for hospital in describe_roster(leader, now)[:6]]

    for hospital_id, decision in enumerate(decisions):
        start_session(leader, hospital_id)
        assert list_states()[hospital_id] == "catching up"
        leader.handle_message(hospital_id, Status(JOB_ID, 0, "", decision is None, abstention=decision), 0.0)
    assert list_states() == [*decisions[:4], "ready", "disconnected"]

    leader.handle_disconnect(2, 0.0)
    leader.handle_disconnect(3, 0.0)
    leader.handle_traffic({4: 60.0}, set(), 60.0)
    assert list_states(60.0)[2:5] == ["disconnected", "left", "silent"]
    leader.traffic.silent_since[4] = 59.5
    assert list_states(60.0)[4] != "silent"


def test_remaining_epsilon_is_at_the_sites_own_delta():
    leader, budget = create_leader(), BudgetReport(compute_cost_limit(32, 1e-7), 1e-7)
    start_session(leader, 0)
    leader.handle_message(0, SiteStatus(budget=budget), 0.0)
    assert describe_roster(leader, 0.0)[0].remaining_epsilon == 32


def test_low_weight_is_no_problem_of_a_paused_site():
    script = CheckingScript()
    script.encoders[3].weight = 0.35
    script.set_abstention(3, "paused")
    script.run_until(lambda: describe_roster(script.leader, script.now)[3].state == "paused")
    assert not describe_roster(script.leader, script.now)[3].problem


def test_spent_budget_is_no_problem_once_the_job_has_finished(monkeypatch):
    script = CheckingScript()
    script.encoders[3].weight = 0.01
    script.run_until(lambda: "privacy budget" in describe_roster(script.leader, script.now)[3].problem)
    monkeypatch.setattr(type(script.job_coordinator.history.model), "is_finished", True)
    assert not describe_roster(script.leader, script.now)[3].problem
