"""The role of the replica with the newest log while no leader can be elected: it starts a new generation.

It collects promises, as in the first phase of Paxos, and `decide_recovery` says whether they prove its log complete.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from padsum.replication.machine.context import Context, View
from padsum.replication.machine.effects import CollectEvidence
from padsum.replication.machine.ordering import select_source
from padsum.replication.machine.quorum import Quorum
from padsum.replication.machine.recovery import (
    Evidence,
    RecoveryWait,
    decide_recovery,
    find_force_problem,
    has_complete_log,
    list_known_entries,
    skip_ids,
    skip_numbers,
)
from padsum.replication.messages import ForcePermit, Generation, Incarnation, Proposal, RecoveryBasis, Report

# A recovery that relies on excluded voters or on force first gives the witnesses this long to veto it.
WITNESS_DELAY_S = 2.0
# Without this delay before a higher number, two proposers could preempt each other at the speed of the network.
PREEMPTION_DELAY_S = 0.25
MAX_BOOTSTRAP_LAG = 8


class Proposer:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.proposal: Proposal | None = None
        self.wait = RecoveryWait("the coordinators are recovering the log")
        self.evidence: Evidence | None = None
        self._min_number = 0
        self._fenced_incarnations: tuple[Incarnation, ...] = ()
        self._fenced_at = 0.0
        self._probe = 0

    def poll(self, view: View, reports: Sequence[Report], permit: ForcePermit | None) -> Generation | None:
        """Ask `reports` for promises. Return the new generation once they suffice."""
        context, proposal, is_forced = self._context, self.proposal, permit is not None
        awaited = [item for item in reports if proposal and _may_promise(item, proposal)]
        if (
            proposal is None
            or proposal.is_forced != is_forced
            or (len(awaited) < len(reports) and context.has_lasted(("preempted", proposal), PREEMPTION_DELAY_S))
        ):
            number = max(self._min_number, *(report.promised_generation + 1 for report in reports))
            self.proposal = Proposal(number, view.own.replica_id, view.own.incarnation, is_forced)
            self._fenced_incarnations = ()
            return None
        fenced = [report for report in reports if report.promise == proposal and report.is_fenced]
        if (incarnations := tuple(report.incarnation for report in fenced)) != self._fenced_incarnations:
            self._fenced_incarnations, self._fenced_at, self._probe = (
                incarnations,
                context.now,
                context.increment_probe(),
            )
            self.evidence = None
            context.cancel_operations(CollectEvidence.slot)
        if len(fenced) < len(awaited) and not context.has_lasted(("promises", proposal), view.failure_timeout_s):
            return None
        if not (fenced and select_source(fenced) is view.own and self._have_promises_overlapped(view, fenced)):
            return None
        if not all(
            report is view.own or view.has_compared(report.local.lineage.last_model_entry.position) for report in fenced
        ):
            return None
        id_sets = Quorum.from_report(view.own, view.roster_ids).id_sets
        is_certain = not is_forced and all(has_complete_log(ids, ids, fenced) for ids in id_sets)
        has_waited = is_certain or context.has_lasted("witnesses", WITNESS_DELAY_S)
        if (evidence := self.evidence) is None:
            context.start_operation(CollectEvidence(self._fenced_at))
            return None
        self.evidence = None
        if permit is not None and permit.wall_time is not None:
            evidence = replace(evidence, wall_time=permit.wall_time)
        decision = decide_recovery(view.roster_ids, fenced, evidence, is_forced=is_forced)
        if decision == "quorum" and permit is not None and permit.is_required:
            decision = "forced"
        if isinstance(decision, RecoveryWait):
            self.wait = decision
        elif permit is not None and (problem := find_force_problem(view.roster_ids, fenced, permit)):
            self.wait = RecoveryWait(problem)
        elif decision == "forced" and not self._min_number:
            # An absent replica may know of a higher generation, which the others have forgotten.
            self.proposal, self._min_number = None, skip_numbers(proposal.number, fenced, evidence)
        elif has_waited or (decision == "quorum" and evidence.has_all_witnesses and not is_forced):
            return _build_generation(proposal, decision, fenced, evidence)
        else:
            self.wait = RecoveryWait("the coordinators are comparing their log with the hospitals")
        context.delay_retry(CollectEvidence.slot)
        return None

    def _have_promises_overlapped(self, view: View, fenced: Sequence[Report]) -> bool:
        """A replica can forget its promise. Once all have held at one time, the old generation admits no replica."""
        return all(view.get_echo(report) >= self._probe for report in fenced)


def _may_promise(report: Report, proposal: Proposal) -> bool:
    return report.promise == proposal or report.promised_generation < proposal.number


def _build_generation(
    proposal: Proposal, basis: RecoveryBasis, fenced: Sequence[Report], evidence: Evidence
) -> Generation:
    base_term = max(max(report.term, report.local.last_ballot.term) for report in fenced)
    id_floor, min_wall_time = 0, 0.0
    if basis == "forced":
        known = list_known_entries(fenced)
        base_term = skip_numbers(max(base_term, *(entry.term for entry in known)), fenced, evidence)
        id_floor = skip_ids(max(entry.max_id for entry in known), fenced, evidence)
        min_wall_time = max(evidence.wall_time, *(entry.wall_time for entry in known))
    members = [report for report in fenced if report.local.is_writable]
    # The bootstrap replica has little to copy. It rotates, in case the etcd of one replica cannot start.
    source, incarnations = select_source(fenced).local, tuple(report.incarnation for report in members)
    candidates = [report for report in members if all(report.replica_id < count for count in source.replica_counts)]
    candidates = [report for report in candidates if not report.lacks_blobs] or candidates
    min_index = max(report.local.last.index for report in candidates) - MAX_BOOTSTRAP_LAG
    bootstrap_ids = sorted(report.replica_id for report in candidates if report.local.last.index >= min_index)
    bootstrap_id = bootstrap_ids[(proposal.number - 1) % len(bootstrap_ids)]
    commit_index = source.committed.index
    return Generation(
        proposal, basis, source.last, base_term, id_floor, incarnations, bootstrap_id, commit_index, min_wall_time
    )
