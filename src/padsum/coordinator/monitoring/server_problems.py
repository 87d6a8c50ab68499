"""The verdict's rules for coordinators, aggregators and certificates."""

from collections.abc import Iterator

from padsum.coordinator.monitoring.hospital_problems import (
    MAX_NAMED_HOSPITAL_COUNT,
)
from padsum.coordinator.status import (
    FederationStatus,
    Problem,
)
from padsum.formatting import format_ids, format_names
from padsum.replication.etcd.versions import describe_version_problems
from padsum.replication.messages import ReplicationStatus
from padsum.transport.pem import describe_expiry
from padsum.transport.tls import parse_identity

_COORDINATOR_FAULTS = {
    "disk": ("a slow disk", "Check the disk, and what else writes to it."),
    "link": ("a slow network link", "Check the link, and what else uses it."),
    "route": ("no route to some hospitals", "Check the firewalls and routes between them."),
    "etcd": ("a failed etcd member", "Check its log, and the firewalls of etcd's peer port."),
    "lag": ("an outdated log", "Check its log, disk and network. Stop no other coordinator until it has caught up."),
}


def describe_resizing(status: ReplicationStatus) -> str:
    progress = "is in progress"
    if status.awaited_ids:
        progress = f"waits for {format_ids('coordinator', status.awaited_ids)}"
    elif status.awaited_hospital_count:
        progress = (
            f"waits until {status.awaited_hospital_count} more of the hospitals have connected and have its roster"
        )
    return f"the change to {status.roster_count} coordinators {progress}"


def find_coordinator_problems(status: FederationStatus) -> Iterator[Problem]:
    if status.waiting_cause in ("replication", "leader"):
        yield Problem("critical", status.waiting_cause, status.waiting_for)
    if reason := status.replication.unverified_reason:
        yield Problem("warning", "unverified_log", "the log may be an old one, so job commands and prunes wait", reason)
    if status.replication.is_resizing:
        yield Problem("warning", "resizing", describe_resizing(status.replication), "See `padsum resize-coordinators`.")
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
            detail = "Check its firewall, and its address in `padsum member list`."
            yield Problem("warning", "coordinator_dial", summary, detail, name)
        if replica.deferred_entry_count:
            count = replica.deferred_entry_count
            summary = f"{name} is still copying or verifying the aggregates of {count:,} old log entries"
            detail = "Replace no other coordinator's disk or machine until it has finished."
            yield Problem("warning", "coordinator_history", summary, detail, name)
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


def find_aggregator_problems(status: FederationStatus) -> Iterator[Problem]:
    """None is critical, because hospitals then use another. An unreachable coordinator is reported as such."""
    for item in status.aggregators:
        if item.is_node and not item.is_connected:
            detail = "Check that `padsum aggregator` of this release runs there, then run `padsum doctor`."
            yield Problem("warning", "aggregator", f"{item.name} is unreachable", detail, item.name)
        elif item.is_node and item.has_duplicate:
            yield Problem("warning", "aggregator", f"a second copy of {item.name} is running", subject=item.name)
        elif item.problem:
            yield Problem("warning", "aggregator", f"hospitals avoid {item.name}: {item.problem}", subject=item.name)


def find_expiring_certificates(status: FederationStatus) -> Iterator[Problem]:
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
