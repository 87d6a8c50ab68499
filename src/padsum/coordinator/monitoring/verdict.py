"""The health verdict, which `padsum status`, the page, /health and the alerts all show.

See journal/decisions/health-verdict.md.

It follows from the state of the nodes and links, and not from what the scheduler waits for, which between paced rounds
is only the clock.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import get_args

from msgspec.structs import replace

from padsum.coordinator.monitoring.findings import LeaderFindings
from padsum.coordinator.monitoring.hospital_problems import (
    find_hospital_problems,
)
from padsum.coordinator.monitoring.job_problems import find_job_problems
from padsum.coordinator.monitoring.server_problems import (
    find_aggregator_problems,
    find_coordinator_problems,
    find_expiring_certificates,
)
from padsum.coordinator.status import (
    FederationStatus,
    HealthLevel,
    Problem,
    Severity,
    Verdict,
)
from padsum.formatting import format_ids

_LEVELS: dict[Severity, HealthLevel] = {"critical": "critical", "warning": "degraded", "notice": "healthy"}
# These follow the other problems of their severity, which usually cause them.
_EFFECT_CAUSES = ("stalled", "backoff", "job_late", "hospital_rarely_included", "rejected_sums")


def judge_federation(status: FederationStatus, findings: LeaderFindings) -> tuple[Verdict, dict[str, dict[str, str]]]:
    """Return the verdict and, by the ID of a blocked job, the fields that replace its countdown to the next round."""
    problems = [*find_coordinator_problems(status), *find_aggregator_problems(status)]
    server_problem, waits, can_save = _find_critical_problem(problems), {}, False
    # By a problem without its severity: its severity by job number.
    severities = defaultdict[Problem, dict[int, Severity]](dict)
    for job in findings.jobs:
        job_problems = find_job_problems(job, findings, is_blocked=server_problem is not None)
        for problem in job_problems:
            severities[replace(problem, severity="notice")][job.number] = problem.severity
        if (blocking := server_problem or _find_critical_problem(job_problems)) is None:
            can_save |= job.status.job_state == "running"
        elif (cause := job.status.waiting_cause) not in ("round", "job", "backoff"):
            causes = {"key_expiry": "key_shortage", "dead_links": "key_shortage", "stalled": cause}
            waits[job.status.job_id] = {
                "waiting_cause": causes.get(blocking.cause, blocking.cause),
                "waiting_for": blocking.summary,
            }
    for problem, by_job in severities.items():
        severity = min(by_job.values(), key=get_args(Severity).index)
        job_numbers = tuple(sorted(by_job)) if len(by_job) < len(findings.jobs) else ()
        problems.append(
            replace(
                problem,
                severity="warning" if can_save and severity == "critical" else severity,
                job_numbers=job_numbers,
            )
        )
    for description in findings.missing_models:
        summary, _, detail = description.partition("; ")
        problems.append(Problem("warning", "model_missing", summary, detail))
    if findings.queue_wait:
        summary, _, detail = findings.queue_wait.partition("; ")
        problems.append(Problem("warning", "queue_unverified", summary, detail))
    problems += [*find_hospital_problems(findings), *find_expiring_certificates(status)]
    problems.sort(key=lambda problem: (get_args(Severity).index(problem.severity), problem.cause in _EFFECT_CAUSES))
    return Verdict(_LEVELS[problems[0].severity] if problems else "healthy", tuple(map(_name_jobs, problems))), waits


def _find_critical_problem(problems: Sequence[Problem]) -> Problem | None:
    return next((problem for problem in problems if problem.severity == "critical"), None)


def _name_jobs(problem: Problem) -> Problem:
    if not problem.job_numbers:
        return problem
    return replace(problem, summary=f"in {format_ids('job', problem.job_numbers)}: {problem.summary}")
