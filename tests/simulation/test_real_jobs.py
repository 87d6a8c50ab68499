"""With the real model, ledger and consent, no patient exceeds a budget, and each planted bug is found."""

import pytest
from msgspec.structs import replace

from padsum.learning.privacy.budget import HospitalBudget
from tests.simulation.loop import ViolationError
from tests.simulation.real_jobs import MIN_EPSILON, JobSimulation
from tests.support.planting import plant_wrappers, return_constant

BATCH_SIZE = 5
BUDGET = "learning.privacy.budget.HospitalBudget"
LEADER_ADMITS_ALL = {"coordinator.admission.Admission._check_budgets": return_constant([])}
# The expected violation, the kinds of fault, and the wrappers.
BUGS = {
    "site_charges_a_tenth": (
        "exceeds its limit|the ledger undercounts",
        ("site_pause",),
        {
            "learning.privacy.ledger.PrivacyLedger.charge_cost": lambda charge, ledger, split, job_id, cost: charge(
                ledger, split, job_id, cost / 10
            ),
            "protocol.costs.SplitCosts.get_site_cost": return_constant(0.0),
        },
    ),
    "log_counts_a_tenth": (
        "the log undercounts",
        ("coordinator_crash",),
        {
            "protocol.costs.PrivacyCosts.add_round": lambda add_round, costs, cost, participant_ids: add_round(
                costs, replace(cost, max_cost=cost.max_cost / 10), participant_ids
            )
        },
    ),
    "admission_ignores_earlier_jobs": (
        "exceeds its limit",
        ("prune",),
        {f"{BUDGET}.find_shortage": return_constant(None)} | LEADER_ADMITS_ALL,
    ),
    "site_without_the_data_set_subscribes": (
        "cohort",
        ("site_pause",),
        {"hospital.jobs.HospitalJobs.find_refusal": return_constant("")},
    ),
    "decisions_are_read_once": (
        "consent",
        ("site_pause", "job_refusal"),
        {"hospital.consent.ConsentMonitor.reload_changed_files": return_constant(None)},
    ),
}


class SpendingSimulation(JobSimulation):
    """Jobs of one round spend their whole budget before the faults end, so two of them exceed the lifetime limit."""

    round_counts = (1,)

    def _create_job(self):
        self._epsilon = 8.0 if self._epsilon > MIN_EPSILON else MIN_EPSILON
        return super()._create_job()


@pytest.mark.parametrize("first_seed", range(0, 20, BATCH_SIZE))
def test_budgets_and_consent_hold(first_seed):
    for seed in range(first_seed, first_seed + BATCH_SIZE):
        print(f"replay with: python -m tests.simulation {seed} --learning")
        assert JobSimulation(seed).run().counts["saved_rounds"] > 0


def test_hospitals_report_no_problem_with_a_job_because_it_was_stopped(monkeypatch):
    problems, ended_job_ids = set(), set()

    def record_problem(report_readiness, job, *arguments):
        problems.add(job.updates.problem)
        return report_readiness(job, *arguments)

    def record_refusal(check_admission, budget, progress, *arguments):
        if budget.ledger.get_account(progress.job_id).state == "closed":
            ended_job_ids.add(progress.job_id)
        check_admission(budget, progress, *arguments)

    wrappers = {
        "protocol.hospital.participant.JobParticipant.report_readiness": record_problem,
        f"{BUDGET}.check_admission": record_refusal,
    }
    plant_wrappers(monkeypatch, wrappers)
    JobSimulation(1, fault_kinds=("job_stop",)).run()
    assert ended_job_ids
    assert not [problem for problem in problems if "closed its account" in problem]


def test_trace_depends_only_on_the_seed():
    assert JobSimulation(1).run().trace_digest == JobSimulation(1).run().trace_digest


@pytest.mark.parametrize("name", BUGS)
def test_planted_bug_is_found(monkeypatch, name):
    expected_violation, fault_kinds, wrappers = BUGS[name]
    plant_wrappers(monkeypatch, wrappers)
    simulation_type = SpendingSimulation if name == "admission_ignores_earlier_jobs" else JobSimulation
    with pytest.raises(ViolationError, match=expected_violation):
        for seed in range(10):
            simulation_type(seed, fault_kinds=fault_kinds).run()


def test_hospitals_keep_their_limits_if_the_leader_admits_every_job(monkeypatch):
    plant_wrappers(monkeypatch, LEADER_ADMITS_ALL)
    problems, find_shortage = [], HospitalBudget.find_shortage

    def record_shortage(*arguments):
        problems.append(find_shortage(*arguments))
        return problems[-1]

    monkeypatch.setattr(HospitalBudget, "find_shortage", record_shortage)
    for seed in range(10):
        SpendingSimulation(seed, fault_kinds=("prune",)).run()
        if any(problems):
            return
    pytest.fail("no hospital has had to refuse a job")
