"""The health verdict, which `padsum status`, the page, /health and the alerts all show.

See journal/decisions/health-verdict.md.

It follows from the state of the nodes and links, and not from what the scheduler waits for, which between paced rounds
is only the clock.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import get_args

from msgspec.structs import replace

from padsum.coordinator.key_relay import KeySourceProblem
from padsum.coordinator.monitoring.links import LinkSummary
from padsum.coordinator.monitoring.text import format_state_counts
from padsum.coordinator.status import (
    SITE_STATES,
    FederationStatus,
    HealthLevel,
    HospitalStatus,
    Problem,
    Severity,
    Verdict,
)
from padsum.formatting import MAX_NAMED_COUNT, format_ids, format_names
from padsum.learning.plugins.failures import format_advice
from padsum.protocol.key_messages import SERVER_WARNING_CAUSES
from padsum.protocol.leader.lateness import Lateness
from padsum.replication.etcd.versions import describe_version_problems
from padsum.scheduling.decisions import Link, Wait
from padsum.transport.pem import describe_expiry
from padsum.transport.tls import parse_identity

MAX_NAMED_HOSPITAL_COUNT = 20

_LEVELS: dict[Severity, HealthLevel] = {"critical": "critical", "warning": "degraded", "notice": "healthy"}
_COORDINATOR_FAULTS = {
    "disk": ("a slow disk", "Check the disk, and what else writes to it."),
    "link": ("a slow network link", "Check the link, and what else uses it."),
    "route": ("no route to some hospitals", "Check the firewalls and routes between them."),
    "etcd": ("a failed etcd member", "Check its log, and the firewalls of etcd's peer port."),
    "lag": ("an outdated log", "Check its log, disk and network. Stop no other coordinator until it has caught up."),
}
_HOSPITAL_DETAILS = {
    "hospital_faulty": "Have the site test the machine's memory.",
    "hospital_disconnected": "Have the site check that `padsum hospital` runs, then run `padsum doctor`.",
    "hospital_outdated": "Have the site upgrade by the changelog. Rounds run without it until then.",
    "hospital_silent": "The connection is open, but the process is frozen or the line drops its packets.",
}


@dataclass(frozen=True)
class LeaderFindings:
    """What the leader knows besides the status. `stall_timeout_s` is the longest normal time between saved rounds."""

    key_source_problems: Sequence[KeySourceProblem] = ()
    links: LinkSummary = field(default_factory=LinkSummary)
    rare_inclusions: Mapping[int, tuple[int, int]] = field(default_factory=dict)
    key_shortage: Wait | None = None
    lateness: Lateness | None = None
    stall_timeout_s: float = math.inf


def add_verdict(status: FederationStatus, findings: LeaderFindings) -> FederationStatus:
    """Return `status` with its `health`, and without a countdown to a round that cannot open."""
    problems = [
        *_find_coordinator_problems(status),
        *_find_plugin_failures(status),
        *_find_aggregator_problems(status),
        *_find_key_problems(status, findings),
        *_find_missing_participants(status),
        *_find_hospital_problems(status.hospitals),
        *_find_rare_inclusions(status.hospitals, findings.rare_inclusions),
        *_find_expiring_certificates(status),
    ]
    if not any(problem.severity == "critical" for problem in problems):
        problems += _find_round_problems(status, findings)
    if status.job is not None and (rejected := status.job.rejected_sums) is not None:
        problems += [Problem("warning", "rejected_sums", rejected.format_problem(), hospital_ids=rejected.suspect_ids)]
    if not problems:
        return replace(status, health=Verdict("healthy"))
    problems.sort(key=lambda problem: get_args(Severity).index(problem.severity))
    first = problems[0]
    if first.severity == "critical" and status.waiting_cause not in ("round", "job", "backoff"):
        cause = {"key_expiry": "key_shortage", "dead_links": "key_shortage", "stalled": status.waiting_cause}
        status = replace(status, waiting_cause=cause.get(first.cause, first.cause), waiting_for=first.summary)
    return replace(status, health=Verdict(_LEVELS[first.severity], tuple(problems)))


def _get_severity(status: FederationStatus, is_blocking: bool) -> Severity:
    return "critical" if is_blocking and status.job_state == "running" else "warning"


def _find_coordinator_problems(status: FederationStatus) -> Iterator[Problem]:
    if status.waiting_cause in ("replication", "leader"):
        yield Problem("critical", status.waiting_cause, status.waiting_for)
    if reason := status.replication.unverified_reason:
        yield Problem("warning", "unverified_log", "the log may be an old one, so job commands and prunes wait", reason)
    replicas = {f"coordinator-{replica.coordinator_id}": replica for replica in status.replication.replicas}
    for name, replica in replicas.items():
        if replica.state == "unreachable" and replica.problem:
            yield Problem("warning", "coordinator", f"{name} is unreachable", replica.problem, name)
        elif replica.state in ("disk stalled", "disk failing"):
            summary = f"{name} has a {replica.state.removeprefix('disk ')} disk: {replica.problem}"
            yield Problem("warning", "coordinator_disk", summary, _COORDINATOR_FAULTS["disk"][1], name)
        elif replica.state not in ("leader", "follower"):
            summary = f"{name} has a full disk" if replica.state == "disk full" else f"{name} is {replica.state}"
            summary += f": {replica.problem}" if replica.problem else ""
            detail = "Run `padsum prune`." if replica.state == "disk full" else "Check its machine and its log."
            yield Problem("warning", "coordinator", summary, detail, name)
        elif replica.problem:
            yield Problem(
                "warning", "coordinator", f"{name}: {replica.problem}", "Check its machine and its log.", name
            )
        for fault in replica.faults:
            # A stalled disk is also slow, and is named above.
            if (fault.cause, replica.state) != ("disk", "disk stalled"):
                subject, advice = _COORDINATOR_FAULTS[fault.cause]
                summary = f"{name} has {subject}: {fault.detail}"
                yield Problem("warning", f"coordinator_{fault.cause}", summary, advice, name)
        if dialer_ids := [
            item.coordinator_id for item in replicas.values() if replica.coordinator_id in item.undialable_ids
        ]:
            summary = f"{name} runs, but {format_ids('coordinator', dialer_ids)} cannot connect to it"
            detail = "Check its firewall, and its address in their node.toml, which they read at a restart."
            yield Problem("warning", "coordinator_dial", summary, detail, name)
        if replica.damaged_file_count:
            summary = f"{name}: {replica.damaged_file_count} damaged files await repair"
            yield Problem("warning", "damaged_files", summary, subject=name)
    versions = {name: replica.etcd_version for name, replica in replicas.items() if replica.etcd_version}
    for summary in describe_version_problems(versions):
        yield Problem("warning", "etcd_version", summary)
    for coordinator_id in sorted({key for replica in replicas.values() for key in replica.duplicated_ids}):
        name = f"coordinator-{coordinator_id}"
        detail = "Stop the copy permanently: two disks under one name can lose saved rounds."
        yield Problem("warning", "coordinator_duplicate", f"a second copy of {name} is running", detail, name)


def _find_plugin_failures(status: FederationStatus) -> Iterator[Problem]:
    if status.job is not None and status.job_status != "stopped" and status.job.plugin_failures.is_detected:
        summary = status.job.plugin_failures.format_problem(status.job.job)
        severity: Severity = "warning" if status.is_job_finished else "critical"
        yield Problem(severity, "plugin_failures", summary, format_advice(status.is_job_finished))


def _find_aggregator_problems(status: FederationStatus) -> Iterator[Problem]:
    """None is critical, because hospitals then use another. An unreachable coordinator is reported as such."""
    for item in status.aggregators:
        if item.is_node and not item.is_connected:
            detail = "Check that `padsum aggregator` of this release runs there, then run `padsum doctor`."
            yield Problem("warning", "aggregator", f"{item.name} is unreachable", detail, item.name)
        elif item.is_node and item.has_duplicate:
            yield Problem("warning", "aggregator", f"a second copy of {item.name} is running", subject=item.name)
        elif item.problem:
            yield Problem("warning", "aggregator", f"hospitals avoid {item.name}: {item.problem}", subject=item.name)


def _find_expiring_certificates(status: FederationStatus) -> Iterator[Problem]:
    """Yield one problem for all, because the certificates of a federation expire together."""
    expiry_times = {f"coordinator-{status.replication.coordinator_id}": status.certificate_expires_at}
    expiry_times |= status.member_expiry_times
    if names := sorted(
        filter(lambda name: describe_expiry(expiry_times[name]), expiry_times), key=expiry_times.__getitem__
    ):
        others = f"Also within 30 days: {format_names(names[1:], len(names) - 1, MAX_NAMED_HOSPITAL_COUNT)}."
        yield Problem(
            "warning",
            "certificate",
            f"{names[0]}: {describe_expiry(expiry_times[names[0]])}",
            others if names[1:] else "",
            "" if names[1:] else names[0],
            tuple(sorted(parse_identity(name).node_id for name in names if name.startswith("hospital-"))),
        )


def _find_rare_inclusions(
    hospitals: Sequence[HospitalStatus], rare_inclusions: Mapping[int, tuple[int, int]]
) -> Iterator[Problem]:
    """This covers what keeps a hospital out of many rounds although it is never unavailable, such as slow links."""
    group = [
        item for item in hospitals if item.hospital_id in rare_inclusions and item.is_available and not item.problem
    ]
    if group:
        texts = [f"{_format_hospital(item)} in {rare_inclusions[item.hospital_id][0]}" for item in group]
        yield Problem(
            "warning",
            "hospital_rarely_included",
            f"hospital{'s' * (len(group) > 1)} {format_names(texts, len(texts), MAX_NAMED_HOSPITAL_COUNT)} "
            f"of the last {rare_inclusions[group[0].hospital_id][1]} rounds",
            "Its key links, connection or disk may be slow: see `padsum status --json --links` and `padsum doctor`.",
            hospital_ids=tuple(item.hospital_id for item in group),
        )


def _find_key_problems(status: FederationStatus, findings: LeaderFindings) -> Iterator[Problem]:
    links, shortage, sources = findings.links, findings.key_shortage, findings.key_source_problems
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
    if shortage is not None and 2 * failed_link_count <= links.link_count:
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


def _find_hospital_problems(hospitals: Sequence[HospitalStatus]) -> Iterator[Problem]:
    """Yield one problem per distinct text, so that a job that all refuse does not hide other problems."""
    groups: defaultdict[tuple[str, str], list[HospitalStatus]] = defaultdict(list)
    for hospital in sorted(hospitals, key=lambda hospital: (not hospital.is_faulty, not hospital.problem)):
        if hospital.problem or not hospital.is_available:
            if hospital.is_faulty:
                cause = "hospital_faulty"
            elif hospital.state in (*SITE_STATES, "disconnected", "silent", "outdated"):
                cause = f"hospital_{hospital.state.replace(' ', '_')}"
            else:
                cause = "hospital_error"
            text = ": ".join(filter(None, ("" if hospital.is_available else hospital.state, hospital.problem)))
            groups[cause, text].append(hospital)
    for (cause, text), group in groups.items():
        names = format_names([_format_hospital(hospital) for hospital in group], len(group), MAX_NAMED_HOSPITAL_COUNT)
        subject = f"hospital{'s' * (len(group) > 1)} {names}"
        yield Problem(
            "notice" if group[0].state in SITE_STATES and not group[0].is_faulty else "warning",
            cause,
            f"all {len(group)} hospitals: {text}" if len(group) == len(hospitals) else f"{subject}: {text}",
            _HOSPITAL_DETAILS.get(cause, ""),
            hospital_ids=tuple(hospital.hospital_id for hospital in group),
        )


def _find_round_problems(status: FederationStatus, findings: LeaderFindings) -> Iterator[Problem]:
    """These cover every cause that has no rule of its own."""
    if status.job_state == "running" and (status.version_age_s or 0) > findings.stall_timeout_s:
        summary = f"no round has been saved for {status.version_age_s:.0f} s: {status.waiting_for}"
        # The duration of a hospital's first update is unknown until it ends.
        is_training = status.waiting_cause == "hospitals" and any(item.state == "training" for item in status.hospitals)
        is_first_update = status.job is None or not status.job.training_count
        yield Problem("warning" if is_training and is_first_update else "critical", "stalled", summary)
        return
    if status.waiting_cause == "backoff":
        yield Problem("warning", "backoff", status.waiting_for, "The dashboard and the leader's log have the reasons.")
    if (late := findings.lateness) is not None:
        name = status.job.job.name if status.job else ""
        summary = (
            f"job {name!r} is late: it saved {late.saved_count} of the {late.due_count} rounds that were due in the "
            f"last {late.duration_s:.0f} s, at an interval of {status.round_interval_s:g} s"
        )
        yield Problem("warning", "job_late", summary, f"Its longest delay: {late.reason}", name)


def _format_links(links: Sequence[Link], total_count: int) -> str:
    names = format_names([f"{lower_id}-{higher_id}" for lower_id, higher_id in links[:MAX_NAMED_COUNT]], total_count)
    return f"link{'s' * (total_count > 1)} {names}"


def _format_hospital(hospital: HospitalStatus) -> str:
    has_default_name = hospital.name == f"hospital-{hospital.hospital_id}"
    return str(hospital.hospital_id) if has_default_name else f"{hospital.hospital_id} ({hospital.name})"
