"""Decides which log may replace which. docs/replication-proofs.md has the argument.

Ballots order the logs only while at most a minority of the disks has lost writes. Whatever the disks have lost, a
log replaces another one only if it covers that one's work.
"""

from collections.abc import Iterable, Sequence

from padsum.replication.messages import EntrySummary, LocalState, Report


def is_numbered_before(recovery: EntrySummary, entry: EntrySummary) -> bool:
    """This alone shows that `entry` is earlier only if no other log can have committed since `recovery`."""
    return entry.term < recovery.term and entry.max_id <= recovery.max_id


def is_loss_accepted(recovery: EntrySummary, entry: EntrySummary) -> bool:
    """Return whether the forced `recovery` is later than `entry`. A wrong clock alone cannot make it so."""
    return is_numbered_before(recovery, entry) and entry.wall_time <= recovery.wall_time


def is_entry_absent(local: LocalState, entry: EntrySummary) -> bool:
    return entry.position.index > local.last.index or entry.position in local.forked_positions


def lacks_entry(local: LocalState, entry: EntrySummary) -> bool:
    """Return whether the log is known to lack `entry`, with no forced recovery that has accepted its loss."""
    return is_entry_absent(local, entry) and not is_loss_accepted(local.lineage.recovery, entry)


def is_outranked(local: LocalState, other: LocalState) -> bool:
    """Return whether both logs have the same work, and witnesses may miss an entry of `other` in the first."""
    lineage = local.lineage
    return (
        lineage.head_model_position == other.lineage.last_model_entry.position
        and lineage.last_rank < other.lineage.rank
    )


def list_divergent_replicas(source: Report, reports: Iterable[Report]) -> list[Report]:
    """Return the replicas that must not copy the log of `source`."""
    local = source.local
    return [
        item
        for item in reports
        if lacks_entry(local, item.local.lineage.last_model_entry) or is_outranked(local, item.local)
    ]


def select_source(reports: Sequence[Report]) -> Report:
    """Return the replica with the newest log among those that cover all others. Among equals, the lowest ID.

    If none does, return the one that a forced recovery keeps.
    """
    covering = [report for report in reports if not list_divergent_replicas(report, reports)]
    if not covering:
        current = [report for report in reports if not any(_is_behind(report, other) for other in reports)] or reports
        saved_id = max(report.local.lineage.saved_id for report in current)
        covering = [report for report in current if report.local.lineage.saved_id == saved_id]
    # Only a replica that the operator's request has reached can force a generation.
    return max(
        covering, key=lambda item: (item.local.last_ballot, item.local.last.index, item.may_force, -item.replica_id)
    )


def _is_behind(report: Report, other: Report) -> bool:
    return bool(list_divergent_replicas(report, [other])) and not list_divergent_replicas(other, [report])
