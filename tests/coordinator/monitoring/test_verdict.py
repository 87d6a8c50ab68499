import math
from datetime import UTC, datetime, timedelta
from itertools import combinations

import pytest
from msgspec.structs import replace

from padsum.coordinator.key_relay import KeySourceProblem
from padsum.coordinator.monitoring.builder import select_shortage
from padsum.coordinator.monitoring.findings import JobFindings, LeaderFindings
from padsum.coordinator.monitoring.hospitals import interpolate_epsilon
from padsum.coordinator.monitoring.links import LinkSummary, summarize_links
from padsum.coordinator.monitoring.text import format_status
from padsum.coordinator.monitoring.verdict import judge_federation
from padsum.coordinator.status import SITE_STATES
from padsum.dashboard.metrics import render_metrics
from padsum.learning.job import JobSpec
from padsum.learning.privacy.accounting import compute_epsilon
from padsum.learning.progress import JobProgress, RejectedSums
from padsum.masking.layout import Layout
from padsum.masking.policy import Policy
from padsum.protocol.key_messages import SERVER_WARNING_CAUSES, KeyProblemCause
from padsum.protocol.leader.lateness import Lateness
from padsum.replication.messages import Fault
from padsum.scheduling.decisions import ExcludedHospital, Wait, WaitCause
from padsum.scheduling.scheduler import Scheduler
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.stock import StockTable
from tests.support.statuses import add_verdict, create_network, create_status

SHORTAGE = Wait("key shortage", WaitCause.KEY_SHORTAGE, 0.0, is_endless=True)


def list_causes(status, **findings):
    health = add_verdict(status, **findings).health
    return [health.level, *(problem.cause for problem in health.problems)]


@pytest.mark.parametrize("state", ["disconnected", "silent"])
def test_too_few_hospitals_are_critical_before_the_round_is_due(state):
    assert list_causes(create_status(["training"] * 20)) == ["healthy"]
    assert list_causes(create_status([state] * 8)) == ["degraded", f"hospital_{state}"]
    assert list_causes(create_status([state] * 9)) == ["critical", "hospitals", f"hospital_{state}"]
    assert list_causes(create_status([state] * 9, job_status="paused"))[0] == "degraded"
    assert "is due" not in format_status(add_verdict(create_status([state] * 9)))


@pytest.mark.parametrize("state", SITE_STATES)
def test_decision_of_a_site_is_a_notice_until_it_prevents_rounds(state):
    cause = f"hospital_{state.replace(' ', '_')}"
    assert list_causes(create_status([state])) == ["healthy", cause]
    assert list_causes(create_status([state] * 9)) == ["critical", "hospitals", cause]


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        *(({"faults": (Fault(cause, "figures"),)}, cause) for cause in ("disk", "link", "route", "etcd", "lag")),
        ({"state": "disk stalled", "problem": "figures"}, "disk"),
    ],
)
def test_degraded_coordinator_is_named_with_its_cause(changes, cause):
    replication = create_status().replication
    replicas = (replace(replication.replicas[0], **changes), *replication.replicas[1:])
    status = add_verdict(create_status(replication=replace(replication, replicas=replicas)))

    [problem] = status.health.problems
    assert (problem.cause, problem.subject) == (f"coordinator_{cause}", "coordinator-0")
    assert "figures" in format_status(status) and "prune" not in format_status(status)
    assert (f'padsum_replica_fault{{cause="{cause}"}} 1' in render_metrics(status).decode()) == ("faults" in changes)


def test_hospitals_with_the_same_problem_share_a_line():
    hospitals = [replace(item, state="idle", problem="wrong labels") for item in create_status().hospitals[:3]]
    hospitals += [replace(create_status().hospitals[3], name="North", state="disconnected")]
    status = add_verdict(create_status(hospitals=(*hospitals, *create_status().hospitals[4:])))
    expected_summaries = ["hospitals 0, 1, 2: idle: wrong labels", "hospital 3 (North): disconnected"]
    assert [problem.summary for problem in status.health.problems] == expected_summaries


@pytest.mark.parametrize("cause", [cause for cause in KeyProblemCause if cause not in SERVER_WARNING_CAUSES])
def test_key_source_replaces_its_effects(cause):
    links = summarize_links(create_network(range(20), 20, combinations(range(20), 2)), 1)
    assert list_causes(create_status(), links=links) == ["critical", "dead_links"]
    sources = [KeySourceProblem(cause, "key-server-0", (1,), (), 190, "it fails")]
    causes = list_causes(create_status(), links=links, key_shortage=SHORTAGE, key_source_problems=sources)
    assert causes == ["critical", f"key_source_{cause}"]


@pytest.mark.parametrize("cause", SERVER_WARNING_CAUSES)
def test_key_server_warning_explains_no_dead_link(cause):
    links = summarize_links(create_network(range(20), 20, combinations(range(20), 2)), 1)
    sources = [KeySourceProblem(cause, "key-server-0", (1,), (), 190, "it warns")]
    causes = list_causes(create_status(), links=links, key_source_problems=sources)
    assert causes == ["critical", "dead_links", f"key_source_{cause}"]


def test_only_a_link_without_a_pad_and_a_rate_is_dead():
    assert summarize_links(create_network([2, 5, 7], 3), 500) == LinkSummary(3)
    assert summarize_links(create_network([2, 5, 7], 3), 501).dead_link_count == 3
    network = create_network([2, 5, 7], 3, [(0, 1), (0, 2)])
    assert summarize_links(network, 0) == LinkSummary(3, 2, ((2, 5), (2, 7)), (2,))


def test_excluded_hospital_is_listed_with_the_links_that_it_needs():
    links = LinkSummary(excluded_hospitals=(ExcludedHospital(4, 3, 2, (7, 8, 9)),))
    text = format_status(add_verdict(create_status(), links=links))
    assert "hospital 4 cannot take part" in text and "2 more of its links to hospitals 7, 8, 9" in text


def test_remaining_causes():
    assert list_causes(create_status(), key_shortage=replace(SHORTAGE, is_endless=False))[0] == "degraded"
    expiry = replace(SHORTAGE, is_key_expiring=True)
    assert list_causes(create_status(), key_shortage=expiry) == ["critical", "key_expiry"]
    assert list_causes(create_status(version_age_s=700), stall_timeout_s=650) == ["critical", "stalled"]
    assert list_causes(create_status(version_age_s=700, is_job_finished=True), stall_timeout_s=650) == ["healthy"]
    assert list_causes(create_status(etcd_versions=("3.5.30", "3.6.1", ""))) == ["degraded", "etcd_version"]
    progress = JobProgress(JobSpec(), "0" * 32, 1.0, rejected_sums=RejectedSums(1, 5, 3.0, (2,)))
    assert list_causes(create_status(job=progress)) == ["degraded", "rejected_sums"]


def test_interpolated_epsilon_agrees_with_the_accounting():
    assert interpolate_epsilon(math.inf, 1e-5) is None
    for cost in (0, 1e-4, 0.03, 2.7, 9, 150):
        assert interpolate_epsilon(cost, 1e-5) == pytest.approx(compute_epsilon(cost, 1e-5), rel=0.006)


def test_expiring_certificates_of_members_are_one_problem():
    days_by_name = {"hospital-7": 3, "hospital-2": 20, "aggregator-0": 25, "coordinator-1": 40}
    expiry_times = {name: datetime.now(UTC) + timedelta(days=days) for name, days in days_by_name.items()}
    status = add_verdict(create_status(member_expiry_times=expiry_times))
    [problem] = status.health.problems
    assert (problem.severity, problem.cause, problem.hospital_ids) == ("warning", "certificate", (2, 7))
    assert problem.summary.startswith("hospital-7: the certificate expires in 3.0 days")
    assert "aggregator-0" in problem.detail
    assert "coordinator-1" not in problem.detail
    assert 'padsum_member_certificate_expiry_timestamp_seconds{node="hospital-7"}' in render_metrics(status).decode()


def test_rarely_included_hospital_is_named_unless_it_has_another_problem():
    status = add_verdict(create_status(), rare_inclusions={3: (16, 40)})
    assert [problem.summary for problem in status.health.problems] == ["hospital 3 in 16 of the last 40 rounds"]
    assert list_causes(create_status(["paused"]), rare_inclusions={0: (16, 40)}) == ["healthy", "hospital_paused"]


def test_shortage_is_listed_while_rounds_are_late_and_not_while_they_are_on_time():
    slow, pacing = replace(SHORTAGE, is_endless=False), Wait("due in 9 s", WaitCause.PACING, 9.0)
    scheduler, layout = (
        Scheduler(Policy(1, 11), RoundSettings(), StockTable()),
        Layout("striped", tuple(range(11)), tuple(range(11))),
    )
    scheduler.availability.set_members(range(11), 0.0)
    scheduler.expected_shortage = slow
    assert select_shortage(pacing, scheduler) is None
    scheduler._key_wait = slow
    assert select_shortage(slow, scheduler) == slow
    scheduler.reserve_round(1, layout, 100, 0.0)
    assert select_shortage(None, scheduler) == select_shortage(pacing, scheduler) == slow
    scheduler.reserve_round(2, layout, 100, 180.0)
    assert select_shortage(None, scheduler) is None
    scheduler.expected_shortage = SHORTAGE
    assert select_shortage(pacing, scheduler) == SHORTAGE


@pytest.mark.parametrize(("training_count", "expected_level"), [(0, "degraded"), (1, "critical")])
def test_only_a_jobs_first_update_may_train_beyond_the_stall_timeout(training_count, expected_level):
    progress = JobProgress(JobSpec(), "0" * 32, 1.0, training_count=training_count)
    status = create_status(["training"] * 2, version_age_s=700, waiting_cause="hospitals", job=progress)
    assert list_causes(status, stall_timeout_s=650) == [expected_level, "stalled"]


def test_metric_counts_missed_rounds_and_not_round_ids():
    status = create_status(version_round_id=100_020)
    status = replace(
        status,
        hospitals=tuple(replace(item, last_included_round_id=20, missed_round_count=3) for item in status.hospitals),
    )
    lines = render_metrics(add_verdict(status)).decode().splitlines()
    assert {line.split()[-1] for line in lines if line.startswith("padsum_hospital_rounds_since_included{")} == {"3.0"}


def test_late_job_is_degraded_and_the_status_says_why():
    status = create_status(job=JobProgress(JobSpec(name="head"), "0" * 32, 1.0), round_interval_s=2)
    text = format_status(add_verdict(status, lateness=Lateness(50, 25, 2, "waiting for key")))
    assert all(part in text for part in ("DEGRADED", "'head' is late", "2 of the 25 rounds", "waiting for key"))


def judge_jobs(*job_states, **last_findings):
    """Return the verdict on jobs 1, 2 and so on, whose first hospitals have these states."""
    jobs = [JobFindings(create_status(states, job_id=str(key)), key) for key, states in enumerate(job_states, 1)]
    jobs[-1] = JobFindings(jobs[-1].status, jobs[-1].number, **last_findings)
    return judge_federation(create_status(), LeaderFindings(jobs=jobs))


def test_blocked_job_is_critical_only_if_no_other_can_save_a_round():
    verdict, waits = judge_jobs([], ["refused"] * 9)
    assert verdict.level == "degraded"
    assert verdict.problems[0].summary.startswith("in job 2: only 11 of 20 hospitals can contribute")
    assert [(key, item["waiting_cause"]) for key, item in waits.items()] == [("2", "hospitals")]
    assert judge_jobs(["paused"] * 9, ["refused"] * 9)[0].level == "critical"


def test_problem_that_all_jobs_share_is_listed_once():
    verdict, _ = judge_jobs(["disconnected", "paused"], ["disconnected"], ["disconnected", "paused"])
    assert [item.summary for item in verdict.problems] == [
        "hospital 0: disconnected",
        "in jobs 1, 3: hospital 1: paused",
    ]


def test_one_late_job_degrades_the_federation():
    verdict, _ = judge_jobs([], [], lateness=Lateness(50, 25, 2, "waiting for key"), is_above_share=True)
    [problem] = verdict.problems
    assert (verdict.level, problem.cause, problem.job_numbers) == ("degraded", "job_late", (2,))
    assert "raise its interval_s or its weight" in problem.detail


def test_job_that_the_leader_has_paused_for_an_error_is_a_problem():
    status = add_verdict(create_status(job_status="paused"), failure="the job's work raised MemoryError")
    assert [problem.cause for problem in status.health.problems] == ["job_failed"]
    assert "MemoryError" in format_status(status)
