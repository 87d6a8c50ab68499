"""Decides whether the present replicas hold every committed entry. docs/replication-proofs.md has the argument.

An entry is on disk at a majority before it is committed. A replica that has restarted may have lost any of its
writes, but at most a minority of the replicas has lost writes at one time.
"""

import math
from collections.abc import Collection, Sequence

from msgspec import Struct

from padsum.formatting import format_ids
from padsum.replication.machine.ordering import lacks_entry, list_divergent_replicas, select_source
from padsum.replication.machine.quorum import Quorum, get_majority
from padsum.replication.messages import EntrySummary, ForcePermit, LocalState, RecoveryBasis, Report
from padsum.replication.records import get_segment_name

# A forced recovery raises the terms and the generation numbers to RECOVERY_JUMP, plus MAX_IDS_PER_S per second since
# the log's first entry. Neither they nor the application's IDs grow that fast otherwise.
RECOVERY_JUMP = 100_000
MAX_IDS_PER_S = 100
# The application's IDs skip far more than they can use, so that a wrong clock hardly hits a used range. They stay exact
# as doubles, in metrics and in a browser, for 68 years, less 24 days on average per draw from UNORDERED_ID_COUNT.
SKIPPED_IDS_PER_S = 2**22
UNORDERED_ID_COUNT = 2**44
MAX_REPLICA_COUNT = 5
FORCE_HINT = "`padsum recover` continues without that, and may lose the latest saved rounds"


class Evidence(Struct, frozen=True):
    """How the entries that witnesses outside the replicas hold compare with the newest log.

    Any number of witnesses may have old disks, so they can veto a log and never approve one.
    """

    # Describes an entry that the log lacks.
    conflict: str | None = None
    has_all_witnesses: bool = False
    # The present time, and that of the log's first entry, which is infinite for an empty log.
    wall_time: float = 0.0
    start_time: float = 0.0
    # So many have answered that the application could not work with fewer.
    has_quorum: bool = False
    # The highest number of replicas in the log's roster or a later one. Witnesses send theirs before their entries.
    max_roster_count: int = 0
    # Uniform in 0..2**64 - 1, and new in each collection.
    random_number: int = 0


class RecoveryWait(Struct, frozen=True):
    reason: str


def describe_disk_wait(reports: Sequence[Report], majority: int) -> str:
    """`reports` are those of the replicas that cannot write."""
    full_ids = [report.replica_id for report in reports if report.local.disk_fault == "full"]
    names = format_ids("coordinator", full_ids or [report.replica_id for report in reports])
    need = f"{majority} coordinators must be able to write"
    if full_ids:
        return f"waiting for disk space at {names}: {need}; `padsum prune` deletes old aggregates"
    faults = " or ".join(sorted({report.local.disk_fault for report in reports}))
    return f"waiting for the {faults} disk of {names}: {need}"


def describe_voter_wait(quorum: Quorum, voter_ids: frozenset[int], reports: Sequence[Report]) -> str | None:
    """Return which voters are awaited, if a majority can write only together with an excluded replica.

    That one cannot stand in: the awaited disk and one old disk would later pass as a complete log without it.
    """
    writable_ids = {report.replica_id for report in reports if report.local.is_writable}
    if quorum.is_reached(writable_ids & voter_ids) or not quorum.is_reached(writable_ids):
        return None
    needed = format_ids("coordinator", voter_ids - writable_ids)
    excluded = format_ids("coordinator", quorum.id_sets[-1] - voter_ids)
    return (
        f"waiting for {needed}, because rounds were saved without {excluded}: run {needed} on a writable disk, "
        f"which may be empty; {FORCE_HINT}"
    )


def list_known_entries(reports: Sequence[Report]) -> list[EntrySummary]:
    """Return what the replicas and their witnesses show of the terms, IDs and times that are in use."""
    lineages = [report.local.lineage for report in reports]
    return [
        item for lineage in lineages for item in (lineage.last_model_entry, lineage.recovery, lineage.missing) if item
    ]


def skip_numbers(max_number: int, reports: Sequence[Report], evidence: Evidence, rate: int = MAX_IDS_PER_S) -> int:
    """Return a number above `max_number`, and above those that only absent or lost disks know.

    It depends on the time alone, so a recovery exceeds even a forgotten one. If the known entries contradict the
    clock, either may be wrong, so it is the higher of that and a count from `max_number`.
    """
    age_s = _compute_age(reports, evidence)
    bound = max_number + int(rate * max(age_s, 0.0))
    number = RECOVERY_JUMP + int(rate * max(evidence.wall_time - evidence.start_time, 0.0))
    is_consistent = age_s >= 0 and number > bound and not evidence.wall_time < evidence.start_time < math.inf
    return number if is_consistent else max(number, bound + RECOVERY_JUMP)


def skip_ids(max_id: int, reports: Sequence[Report], evidence: Evidence) -> int:
    """Like `skip_numbers`, with a random part, since two recoveries can have the same disks and the same time.

    That part is worth one second, which keeps them in order, unless the time has no effect on the result.
    """
    number = skip_numbers(max_id, reports, evidence, SKIPPED_IDS_PER_S)
    is_unordered = _compute_age(reports, evidence) <= 0 and number <= max_id + RECOVERY_JUMP
    return number + evidence.random_number % (UNORDERED_ID_COUNT if is_unordered else SKIPPED_IDS_PER_S)


def _compute_age(reports: Sequence[Report], evidence: Evidence) -> float:
    """Return the seconds since the latest known entry."""
    times = [entry.wall_time for entry in list_known_entries(reports) if entry.wall_time]
    return evidence.wall_time - max(times, default=evidence.wall_time)


def list_responsive(reports: Sequence[Report]) -> list[Report]:
    """A replica whose log may still change in a hung write cannot promise, so it counts as absent."""
    return [report for report in reports if not report.is_write_hung]


def has_complete_log(replica_ids: Collection[int], writer_ids: Collection[int], reports: Sequence[Report]) -> bool:
    """Return whether each majority within `writer_ids` contains a present replica that cannot have lost a write."""
    reports = [report for report in reports if report.replica_id in replica_ids]
    majority = get_majority(len(replica_ids))
    max_loss_count = len(replica_ids) - majority
    if sum(report.local.promised_generation == 0 for report in reports) > max_loss_count:
        return len(reports) == len(replica_ids) and not any(report.local.last.index for report in reports)
    present = [report for report in reports if report.replica_id in writer_ids]
    untrusted_count = sum(not report.is_trusted for report in present)
    return len(writer_ids) - len(present) + min(untrusted_count, max_loss_count) < majority


def decide_recovery(
    roster_ids: frozenset[int], reports: Sequence[Report], evidence: Evidence | None = None, *, is_forced: bool = False
) -> RecoveryBasis | RecoveryWait:
    """Decide whether a generation may start from the newest log in `reports`, which says how many replicas there are.

    `roster_ids` are the replicas of the latest known roster. `evidence` is None while the witnesses have not been
    asked. `is_forced` is an operator's acceptance of data loss.
    """
    quorum = _find_quorum(roster_ids, list_responsive(reports) or reports, is_forced)
    for replica_ids in quorum.id_sets:
        if problem := _describe_missing_majority(replica_ids, reports):
            return RecoveryWait(problem)
    newest = select_source(reports := list_responsive(reports))
    if not quorum.is_reached_by(report for report in reports if _is_past_damage(report.local, newest.local)):
        return RecoveryWait(_describe_damage(newest))
    if is_forced:
        decision = decide_recovery(roster_ids, reports, evidence)
        missing = filter(None, (report.local.lineage.missing for report in reports))
        is_vetoed = any(lacks_entry(newest.local, entry) for entry in missing)
        return "forced" if is_vetoed or isinstance(decision, RecoveryWait) else decision
    if uncovered := list_divergent_replicas(newest, reports):
        return RecoveryWait(_describe_fork(newest, uncovered[0], reports))

    # An uncommitted change of the voters may or may not have taken effect.
    source, replica_ids = newest.local, quorum.id_sets[-1]
    voter_id_sets = [replica_ids.difference(excluded_ids) for excluded_ids in source.excluded_id_sets]
    if problem := describe_voter_wait(quorum, frozenset.intersection(*voter_id_sets), reports):
        return RecoveryWait(problem)
    if evidence is not None and evidence.conflict:
        return RecoveryWait(evidence.conflict)
    writer_ids = frozenset.union(*voter_id_sets)
    for ids in quorum.id_sets:
        # While every commit needs a majority of five, that alone proves the log, and allows for two lost disks.
        if len(ids) >= source.min_quorum_count and not has_complete_log(ids, ids & writer_ids, reports):
            return RecoveryWait(_describe_incomplete_log(ids, source, reports))
    if problem := _describe_hidden_change(quorum, reports, evidence):
        return RecoveryWait(problem)
    if not quorum.is_reached_by(report for report in reports if not report.lacks_blobs):
        return RecoveryWait(_describe_missing_blobs(replica_ids, reports))
    return "quorum"


def _find_quorum(roster_ids: frozenset[int], reports: Sequence[Report], is_forced: bool) -> Quorum:
    """A log that is empty, or whose loss is accepted, may lack a change to the roster's number of replicas."""
    if not reports:
        return Quorum((len(roster_ids),))
    quorum = Quorum.from_report(newest := select_source(reports), roster_ids)
    if is_forced or not newest.local.last.index:
        return Quorum(tuple(sorted({*quorum.counts, max(len(roster_ids), quorum.counts[0])})))
    return quorum


def _format_absent(replica_ids: frozenset[int], reports: Sequence[Report]) -> str:
    return format_ids("coordinator", replica_ids - {report.replica_id for report in reports})


def _describe_missing_majority(replica_ids: frozenset[int], reports: Sequence[Report]) -> str | None:
    reports, majority = (
        [report for report in reports if report.replica_id in replica_ids],
        get_majority(len(replica_ids)),
    )
    unwritable = [report for report in reports if not report.local.is_writable]
    if len(reports) >= majority > len(reports) - len(unwritable):
        return describe_disk_wait(unwritable, majority)
    if len(reports := list_responsive(reports)) < majority:
        absent = _format_absent(replica_ids, reports)
        return f"waiting for {absent}: {majority} of {len(replica_ids)} coordinators are needed"
    return None


def _describe_incomplete_log(replica_ids: frozenset[int], source: LocalState, reports: Sequence[Report]) -> str:
    absent = _format_absent(replica_ids, reports)
    if source.last.index == 0:
        return f"waiting for {absent}: the first start needs all coordinators; {FORCE_HINT}"
    empty_ids = replica_ids & {report.replica_id for report in reports if report.local.promised_generation == 0}
    if len(empty_ids) >= get_majority(len(replica_ids)):
        return f"waiting for a restore of the empty disks of {format_ids('coordinator', empty_ids)}; {FORCE_HINT}"
    return f"waiting for {absent}, because a restarted coordinator may have an old disk; {FORCE_HINT}"


def _describe_missing_blobs(replica_ids: frozenset[int], reports: Sequence[Report]) -> str:
    lacking = format_ids("coordinator", [report.replica_id for report in reports if report.lacks_blobs])
    reason = f"waiting for {lacking} to copy the saved aggregates that are missing there"
    if replica_ids <= {report.replica_id for report in reports}:
        return reason
    absent = _format_absent(replica_ids, reports)
    return f"{reason}; if that does not end, start {absent}, which may have the only copies; {FORCE_HINT}"


def _describe_hidden_change(quorum: Quorum, reports: Sequence[Report], evidence: Evidence | None) -> str | None:
    """Return why these disks may all predate a change to more replicas, of which more may have lost writes.

    A trusted replica has the first entry of such a change, and so has at least one among all replicas. Otherwise only
    the witnesses can tell.
    """
    replica_ids = quorum.id_sets[-1]
    present = [report for report in reports if report.replica_id in replica_ids]
    if len(replica_ids) >= MAX_REPLICA_COUNT or len(present) == len(replica_ids):
        return None
    if evidence is None or any(report.is_trusted for report in present):
        return None
    absent = _format_absent(replica_ids, reports)
    if evidence.max_roster_count > len(replica_ids):
        return (
            f"waiting for {absent}, because a roster has {evidence.max_roster_count} coordinators, and the restarted "
            f"ones may have disks from before that change; {FORCE_HINT}"
        )
    if not evidence.has_quorum:
        return (
            f"waiting for {absent} or for the hospitals, because the other coordinators have restarted; start or "
            f"upgrade the hospitals, since only those of this release count. {FORCE_HINT}"
        )
    return None


def build_permit(kept: Report, reports: Sequence[Report]) -> ForcePermit:
    listed = tuple(report.local.lineage.last_model_entry.position for report in reports)
    is_required = any(report.is_leader and report.local.lineage.is_blocked for report in reports)
    return ForcePermit(kept.local.lineage.head_model_position, listed, is_required)


def find_force_problem(roster_ids: frozenset[int], reports: Sequence[Report], permit: ForcePermit) -> str | None:
    """Return why a forced generation of `reports` is impossible, or would not do what the operator was shown."""
    if isinstance(decision := decide_recovery(roster_ids, reports, is_forced=True), RecoveryWait):
        return decision.reason
    source = select_source(reports := list_responsive(reports))
    if source.local.lineage.head_model_position != permit.kept:
        return f"the newest log that it reaches, at coordinator {source.replica_id}, is not the listed one"
    uncovered = list_divergent_replicas(source, reports)
    if unlisted_ids := [
        item.replica_id for item in uncovered if item.local.lineage.last_model_entry.position not in permit.listed
    ]:
        return f"entries that were not listed would be lost at {format_ids('coordinator', unlisted_ids)}"
    return None


def _is_past_damage(local: LocalState, source: LocalState) -> bool:
    """Return whether `local` can copy the log of `source` without its damaged segment."""
    return local.last.index >= source.damaged_range[1] and source.damaged_end not in local.forked_positions


def _describe_damage(source: Report) -> str:
    return (
        f"replica/log/{get_segment_name(source.local.damaged_range[0])} of coordinator {source.replica_id} is damaged, "
        "so the others cannot copy the newest log; start a coordinator that has that file, or copy it from a backup; "
        f"to give up the rounds from there on, restart coordinator {source.replica_id} with that file and all later "
        "ones moved away, and run `padsum recover`"
    )


def _describe_fork(source: Report, other: Report, reports: Sequence[Report]) -> str:
    holders = format_ids("coordinator", [report.replica_id for report in list_divergent_replicas(other, reports)])
    return (
        f"the logs of coordinators {source.replica_id} and {other.replica_id} each have saved rounds or job changes "
        f"that the other lacks; `padsum recover` lists both, and continues from that of {source.replica_id}; to keep "
        f"that of {other.replica_id} instead, first restart {holders} with data/replica moved away"
    )
