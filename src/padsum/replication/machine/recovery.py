"""Decides whether the replicas that are present hold every committed entry. docs/replication.md has the argument.

An entry is on disk at a majority before it is committed. A replica that has restarted may have lost any of its
writes, but at most a minority of the replicas has lost writes at one time.
"""

from collections.abc import Collection, Iterable, Sequence

from msgspec import Struct

from padsum.formatting import format_ids
from padsum.replication.messages import RecoveryBasis, Report

# A forced recovery advances the application's IDs, the terms and the generation numbers by at least this much.
RECOVERY_JUMP = 100_000
FORCE_HINT = "`padsum recover` continues without that, and may lose the latest saved rounds"


class Evidence(Struct, frozen=True):
    """How the entries that witnesses outside the replicas hold compare with the newest log.

    Any number of witnesses may have old disks, so they can veto a log and never approve one.
    """

    # Describes an entry that the log lacks.
    conflict: str | None = None
    # The highest term and application ID that the log or a witness shows.
    max_term: int = 0
    max_id: int = 0
    has_all_witnesses: bool = False
    # Bounds how far the entries that neither of them shows have advanced the IDs, terms and generation numbers.
    jump: int = RECOVERY_JUMP


class RecoveryWait(Struct, frozen=True):
    reason: str


def get_majority(replica_count: int) -> int:
    return replica_count // 2 + 1


def describe_disk_wait(reports: Sequence[Report], majority: int) -> str:
    """`reports` are those of the replicas that cannot write."""
    full_ids = [report.replica_id for report in reports if not report.local.is_disk_stalled]
    names = format_ids("coordinator", full_ids or [report.replica_id for report in reports])
    need = f"{majority} coordinators must be able to write"
    if full_ids:
        return f"waiting for disk space at {names}: {need}; `padsum prune` deletes old aggregates"
    return f"waiting for the stalled disk of {names}: {need}"


def select_source(reports: Iterable[Report]) -> Report:
    """Return the replica with the newest log. Among equals, the lowest ID."""
    return max(reports, key=lambda report: (report.local.last_ballot, report.local.last.index, -report.replica_id))


def has_complete_log(replica_ids: Collection[int], writer_ids: Collection[int], reports: Sequence[Report]) -> bool:
    """Return whether each majority within `writer_ids` contains a present replica that cannot have lost a write."""
    majority = get_majority(len(replica_ids))
    max_loss_count = len(replica_ids) - majority
    if sum(report.local.promised_generation == 0 for report in reports) > max_loss_count:
        return len(reports) == len(replica_ids) and not any(report.local.last.index for report in reports)
    present = [report for report in reports if report.replica_id in writer_ids]
    untrusted_count = sum(not report.is_trusted for report in present)
    return len(writer_ids) - len(present) + min(untrusted_count, max_loss_count) < majority


def decide_recovery(
    replica_ids: frozenset[int], reports: Sequence[Report], evidence: Evidence | None = None, *, is_forced: bool = False
) -> RecoveryBasis | RecoveryWait:
    """Decide whether a generation may start from the newest log in `reports`.

    `evidence` is None while the witnesses have not been asked. `is_forced` is an operator's acceptance of data loss.
    """
    majority = get_majority(len(replica_ids))
    absent = format_ids("coordinator", replica_ids - {report.replica_id for report in reports})
    if len(reports) < majority:
        return RecoveryWait(f"waiting for {absent}: {majority} of {len(replica_ids)} coordinators are needed")
    writable_ids = {report.replica_id for report in reports if report.local.is_writable}
    if len(writable_ids) < majority:
        return RecoveryWait(describe_disk_wait([item for item in reports if not item.local.is_writable], majority))
    if is_forced:
        decision = decide_recovery(replica_ids, reports, evidence)
        return "forced" if isinstance(decision, RecoveryWait) else decision

    # An uncommitted change of the voters may or may not have taken effect.
    source = select_source(reports).local
    voter_id_sets = [replica_ids.difference(excluded_ids) for excluded_ids in source.excluded_id_sets]
    voter_ids = frozenset.intersection(*voter_id_sets)
    if len(writable_ids & voter_ids) < majority:
        needed = format_ids("coordinator", voter_ids - writable_ids)
        excluded = format_ids("coordinator", replica_ids - voter_ids)
        return RecoveryWait(f"waiting for {needed}, because rounds were saved without {excluded}; {FORCE_HINT}")
    if evidence is not None and evidence.conflict:
        return RecoveryWait(evidence.conflict)
    if has_complete_log(replica_ids, frozenset.union(*voter_id_sets), reports):
        return "quorum"

    empty_ids = [report.replica_id for report in reports if report.local.promised_generation == 0]
    if source.last.index == 0:
        return RecoveryWait(f"waiting for {absent}: the first start needs all coordinators; {FORCE_HINT}")
    if len(empty_ids) >= majority:
        empty = format_ids("coordinator", empty_ids)
        return RecoveryWait(f"waiting for a restore of the empty disks of {empty}; {FORCE_HINT}")
    return RecoveryWait(f"waiting for {absent}, because a restarted coordinator may have an old disk; {FORCE_HINT}")
