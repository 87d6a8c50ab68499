"""The verdict's rules for one job."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from padsum.coordinator.monitoring.findings import JobFindings, LeaderFindings
from padsum.coordinator.monitoring.hospital_problems import (
    MAX_NAMED_HOSPITAL_COUNT,
    find_rare_inclusions,
)
from padsum.coordinator.monitoring.text import format_state_counts
from padsum.coordinator.status import (
    FederationStatus,
    Problem,
    Severity,
)
from padsum.formatting import MAX_NAMED_COUNT, format_ids, format_names
from padsum.learning.plugins.failures import format_advice
from padsum.protocol.key_messages import SERVER_WARNING_CAUSES
from padsum.scheduling.decisions import Link, WaitCause


def find_job_problems(job: JobFindings, findings: LeaderFindings, is_blocked: bool) -> list[Problem]:
    """Return causes before their effects. With `is_blocked`, a problem of the servers explains any delay."""
    status = job.status
    problems = [
        *_find_plugin_failures(status),
        *_find_job_failure(job),
        *_find_key_problems(job, findings),
        *_find_missing_participants(status),
    ]
    if not is_blocked and not any(problem.severity == "critical" for problem in problems):
        problems += _find_round_problems(status, job)
    problems += find_rare_inclusions(status.hospitals, job.rare_inclusions)
    if status.job is not None and (rejected := status.job.rejected_sums) is not None:
        problems += [Problem("warning", "rejected_sums", rejected.format_problem(), hospital_ids=rejected.suspect_ids)]
    return problems


def _get_severity(status: FederationStatus, is_blocking: bool) -> Severity:
    return "critical" if is_blocking and status.job_state == "running" else "warning"


def _find_plugin_failures(status: FederationStatus) -> Iterator[Problem]:
    if status.job is not None and status.job_status != "stopped" and status.job.plugin_failures.is_detected:
        summary = status.job.plugin_failures.format_problem(status.job.job)
        severity: Severity = "warning" if status.is_job_finished else "critical"
        yield Problem(severity, "plugin_failures", summary, format_advice(status.is_job_finished))


def _find_job_failure(job: JobFindings) -> Iterator[Problem]:
    if job.failure:
        summary = f"the leader has paused the job, because {job.failure}"
        yield Problem("critical", "job_failed", summary, "`padsum job resume` tries again.")


def _find_key_problems(job: JobFindings, findings: LeaderFindings) -> Iterator[Problem]:
    status, links, shortage, sources = job.status, findings.links, job.key_shortage, findings.key_source_problems
    available_ids = {hospital.hospital_id for hospital in status.hospitals if hospital.is_available}
    usable_ids = available_ids.difference(links.isolated_ids, (item.hospital_id for item in links.excluded_hospitals))
    lacks_links = len(usable_ids) < status.policy.min_participants <= len(available_ids)
    # A supply that is only slow delays the rounds.
    is_blocking = lacks_links or (shortage is not None and shortage.is_endless)
    for source in sources:
        summary, _, detail = source.description.partition(": ")
        is_failure = source.cause not in SERVER_WARNING_CAUSES
        severity, cause = _get_severity(status, is_blocking and is_failure), f"key_source_{source.cause}"
        yield Problem(severity, cause, summary, detail, source.source_name, source.hospital_ids)
    failed_link_count = sum(source.link_count for source in sources if source.cause not in SERVER_WARNING_CAUSES)
    if shortage is not None and shortage.cause is WaitCause.HOSPITALS:
        yield Problem(_get_severity(status, is_blocking), "hospitals", shortage.reason)
    elif shortage is not None and 2 * failed_link_count <= links.link_count:
        cause = "key_expiry" if shortage.is_key_expiring else "key_shortage"
        summary, _, detail = shortage.reason.partition("; ")
        if shortage.is_key_expiring:
            summary, detail = "key expires before the links hold enough for a round", shortage.reason
        yield Problem(_get_severity(status, is_blocking), cause, summary, detail)
    if links.dead_link_count > failed_link_count:
        names = _format_links(links.dead_links, links.dead_link_count)
        summary = f"{links.dead_link_count} of {links.link_count} links generate no key and hold no pad: {names}"
        yield Problem(_get_severity(status, lacks_links), "dead_links", summary, "Check the fibres and key devices.")
    links_by_reason = defaultdict(list)
    for item in status.link_problems:
        links_by_reason[item.reason].append(item.link)
    for reason, group in links_by_reason.items():
        yield Problem("warning", "quarantined_links", f"quarantined ({reason}): {_format_links(group, len(group))}")
    # If no round is possible, nearly all hospitals are excluded, and the problems above say why.
    for excluded in () if lacks_links and (shortage or links.dead_link_count) else links.excluded_hospitals:
        yield Problem(
            _get_severity(status, lacks_links),
            "hospital_excluded",
            f"hospital {excluded.hospital_id} cannot take part: it has {excluded.usable_link_count} usable links",
            f"It needs key on {excluded.missing_link_count} more of its links to "
            f"{format_ids('hospital', excluded.peer_ids, MAX_NAMED_HOSPITAL_COUNT)}.",
            hospital_ids=(excluded.hospital_id,),
        )


def _find_missing_participants(status: FederationStatus) -> Iterator[Problem]:
    counts = Counter(hospital.state for hospital in status.hospitals if not hospital.is_available)
    available_count = len(status.hospitals) - counts.total()
    if status.is_leader and available_count < status.policy.min_participants:
        summary = (
            f"only {available_count} of {len(status.hospitals)} hospitals can contribute, and a round needs "
            f"{status.policy.min_participants}: {format_state_counts(counts)}"
        )
        yield Problem(_get_severity(status, True), "hospitals", summary)


def _find_round_problems(status: FederationStatus, job: JobFindings) -> Iterator[Problem]:
    """These cover every cause that has no rule of its own."""
    if status.job_state == "running" and (status.version_age_s or 0) > job.stall_timeout_s:
        summary = f"no round has been saved for {status.version_age_s:.0f} s: {status.waiting_for}"
        # The duration of a hospital's first update is unknown until it ends.
        is_training = status.waiting_cause == "hospitals" and any(item.state == "training" for item in status.hospitals)
        is_first_update = status.job is None or not status.job.training_count
        yield Problem("warning" if is_training and is_first_update else "critical", "stalled", summary)
        return
    if status.waiting_cause == "backoff":
        yield Problem("warning", "backoff", status.waiting_for, "The dashboard and the leader's log have the reasons.")
    if (late := job.lateness) is not None:
        name = status.job.job.name if status.job else ""
        summary = (
            f"job {name!r} is late: it saved {late.saved_count} of the {late.due_count} rounds that were due in the "
            f"last {late.duration_s:.0f} s, at an interval of {status.round_interval_s:g} s"
        )
        detail = f"Its longest delay: {late.reason}"
        if job.is_above_share:
            detail += ". The paced jobs need more key than the links supply: raise its interval_s or its weight."
        yield Problem("warning", "job_late", summary, detail, name)


def _format_links(links: Sequence[Link], total_count: int) -> str:
    names = format_names([f"{lower_id}-{higher_id}" for lower_id, higher_id in links[:MAX_NAMED_COUNT]], total_count)
    return f"link{'s' * (total_count > 1)} {names}"
