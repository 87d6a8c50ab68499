"""Decides whether the replicas that are present hold every committed entry. docs/replication.md has the argument.

An entry is on disk at a majority before it is committed. A replica that has restarted may have lost any of its
writes, but at most a minority of the replicas has lost writes at one time.
"""

from collections.abc import Collection, Iterable, Sequence
from typing import Literal

from msgspec import Struct

from padsum.formatting import format_ids
from padsum.protocol.log import Entry, LogRecovered, LogState, RoundClosed, RoundOpened, RoundSaved

# Round IDs, terms and generation numbers advance by this much when the highest one in use may be unknown.
RECOVERY_JUMP = 100_000

RecoveryBasis = Literal["quorum", "witnesses", "forced"]


class Ballot(Struct, frozen=True, order=True, array_like=True):
    """Orders all proposals. `sequence` counts the proposals of a term, the withdrawn ones included."""

    generation: int = 0
    term: int = 0
    sequence: int = 0


class LogSummary(Struct, frozen=True, kw_only=True):
    """What a replica knows about its own disk.

    `is_trusted`: this process has caught up, and so holds all that the replica has ever acknowledged.
    `has_state`: the disk is not empty.
    `excluded_id_sets`: `LogState.excluded_ids` after the last committed entry and after each later one.
    """

    replica_id: int
    is_trusted: bool
    has_state: bool = True
    is_writable: bool = True
    last_ballot: Ballot = Ballot()
    last_index: int = 0
    last_hash: bytes = b""
    excluded_id_sets: tuple[tuple[int, ...], ...] = ((),)


class WitnessEvidence(Struct, frozen=True, kw_only=True):
    """What hospitals have presented, compared with the newest log.

    `silent_ids` have presented no valid entry since the replicas were fenced. A saved round was confirmed by more than
    `collusion_threshold` hospitals, each of which fsynced its RoundClosed entry first.
    """

    collusion_threshold: int
    silent_ids: tuple[int, ...]
    # Validly signed entries that the log lacks.
    unknown_entries: tuple[Entry, ...] = ()
    # The log ends in this closed round, and a hospital has seen its list, so it may have been saved.
    unresolved_round_id: int | None = None


class RecoveryPlan(Struct, frozen=True):
    """Start a new generation from the log of `source_id`."""

    source_id: int
    basis: RecoveryBasis


class RecoveryWait(Struct, frozen=True):
    reason: str
    needs_witnesses: bool = False


def get_majority(replica_count: int) -> int:
    return replica_count // 2 + 1


def get_voter_ids(replica_ids: Iterable[int], excluded_id_sets: Iterable[Iterable[int]]) -> frozenset[int]:
    """Return the replicas whose writes count, whether or not the uncommitted entries take effect."""
    return frozenset(replica_ids).difference(*excluded_id_sets)


def select_source(summaries: Iterable[LogSummary]) -> LogSummary:
    """Return the replica with the newest log. Among equals, the lowest ID."""
    return max(summaries, key=lambda summary: (summary.last_ballot, summary.last_index, -summary.replica_id))


def has_complete_log(replica_ids: Collection[int], summaries: Sequence[LogSummary]) -> bool:
    """Return whether each possible write majority contains a present replica that cannot have lost the write."""
    majority = get_majority(len(replica_ids))
    max_loss_count = len(replica_ids) - majority
    empty_count = sum(not summary.has_state for summary in summaries)
    if empty_count > max_loss_count:
        return len(summaries) == len(replica_ids) and not any(summary.last_index for summary in summaries)
    excluded_id_sets = select_source(summaries).excluded_id_sets
    writer_ids = {replica_id for ids in excluded_id_sets for replica_id in replica_ids if replica_id not in ids}
    present = [summary for summary in summaries if summary.replica_id in writer_ids]
    untrusted_count = sum(not summary.is_trusted for summary in present)
    return len(writer_ids) - len(present) + min(untrusted_count, max_loss_count) < majority


def decide_recovery(
    replica_ids: Collection[int],
    summaries: Sequence[LogSummary],
    evidence: WitnessEvidence | None = None,
    *,
    is_forced: bool = False,
) -> RecoveryPlan | RecoveryWait:
    """Decide from the `summaries` of the replicas that have promised to accept no more writes of older generations.

    `evidence` is None while the hospitals have not been asked. `is_forced` is an operator's acceptance of data loss.
    """
    majority = get_majority(len(replica_ids))
    absent = format_ids("coordinator", set(replica_ids) - {summary.replica_id for summary in summaries})
    if len(summaries) < majority:
        return RecoveryWait(f"waiting for {absent}: {majority} of {len(replica_ids)} coordinators are needed")
    source = select_source(summaries)
    writable_ids = {summary.replica_id for summary in summaries if summary.is_writable}
    if len(writable_ids) < majority:
        full = format_ids("coordinator", (summary.replica_id for summary in summaries if not summary.is_writable))
        return RecoveryWait(f"waiting for disk space at {full}: {majority} coordinators must be able to write")
    if is_forced:
        decision = decide_recovery(replica_ids, summaries, evidence)
        return decision if isinstance(decision, RecoveryPlan) else RecoveryPlan(source.replica_id, "forced")

    advice = "`padsum recover` continues without that, and may lose the latest saved rounds"
    voter_ids = get_voter_ids(replica_ids, source.excluded_id_sets)
    if len(writable_ids & voter_ids) < majority:
        needed = format_ids("coordinator", voter_ids - writable_ids)
        excluded = format_ids("coordinator", set(replica_ids) - voter_ids)
        return RecoveryWait(f"waiting for {needed}, because rounds were saved without {excluded}; {advice}")
    if evidence is not None and evidence.unknown_entries:
        return RecoveryWait(describe_conflict(evidence.unknown_entries), needs_witnesses=True)
    if has_complete_log(replica_ids, summaries):
        return RecoveryPlan(source.replica_id, "quorum")

    empty_ids = [summary.replica_id for summary in summaries if not summary.has_state]
    if source.last_index == 0:
        return RecoveryWait(f"waiting for {absent}: the first start needs all coordinators; {advice}")
    if len(empty_ids) >= majority:
        return RecoveryWait(
            f"waiting for a restore of the empty disks of {format_ids('coordinator', empty_ids)}; {advice}"
        )
    waiting = f"waiting for {absent}, because a restarted coordinator may have an old disk"
    if evidence is None:
        return RecoveryWait(f"{waiting}; asking the hospitals", needs_witnesses=True)
    if evidence.unresolved_round_id is not None:
        return RecoveryWait(
            f"{waiting} and round {evidence.unresolved_round_id} may have been saved; {advice}", needs_witnesses=True
        )
    if len(evidence.silent_ids) > evidence.collusion_threshold:
        needed_count = len(evidence.silent_ids) - evidence.collusion_threshold
        witnesses = f"{needed_count} of {format_ids('hospital', evidence.silent_ids, max_count=10)}"
        return RecoveryWait(f"{waiting}, or for {witnesses} as witnesses; {advice}", needs_witnesses=True)
    return RecoveryPlan(source.replica_id, "witnesses")


def is_loss_accepted(state: LogState, entry: Entry) -> bool:
    """Return whether a recovery has already accounted for `entry`, which is validly signed and not in the log."""
    if get_round_id(entry) > state.last_round_id:
        return False
    if isinstance(entry.body, LogRecovered) and not entry.body.is_forced:
        # It reached a hospital after its witness statement, and the later recovery has skipped its round IDs too.
        return entry.term <= state.recovery_term
    # A list can reach a hospital after its witness statement. The fence kept that round from being saved.
    is_list = isinstance(entry.body, RoundClosed)
    return entry.term < (state.recovery_term if is_list else state.forced_recovery_term)


def get_round_id(entry: Entry) -> int:
    """Return the highest round ID that `entry` shows to be in use, or 0."""
    match entry.body:
        case RoundOpened(plan):
            return plan.round_id
        case RoundClosed(round_id) | RoundSaved(round_id) | LogRecovered(round_id):
            return round_id
        case _:
            return 0


def describe_conflict(unknown_entries: Iterable[Entry]) -> str:
    entry = max(unknown_entries, key=lambda entry: entry.index)
    return (
        f"a hospital holds the signed log entry {entry.index} ({type(entry.body).__name__}, round "
        f"{get_round_id(entry)}), which these coordinators lack; waiting for a coordinator or a restored backup that "
        "has it; `padsum recover` continues without it, and loses those rounds"
    )
