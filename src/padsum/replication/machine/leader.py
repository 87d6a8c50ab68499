"""The role of the replica that holds a term: it commits entries, admits replicas and keeps the voters current."""

import math
from collections.abc import Mapping, Sequence
from typing import Any

from padsum.formatting import format_ids
from padsum.replication.machine import effects
from padsum.replication.machine.context import Context, View
from padsum.replication.machine.effects import AdvanceHead, Operation, SendAppend, WriteLog
from padsum.replication.machine.handover import Handover, select_successor
from padsum.replication.machine.ordering import is_numbered_before, is_outranked, lacks_entry
from padsum.replication.machine.recovery import describe_disk_wait, describe_voter_wait
from padsum.replication.messages import BATCH_BLOB_BYTES, Append, Generation, Incarnation, Report
from padsum.replication.records import Ballot, LogPosition, LogRecord

# An excluded replica cannot stand in for a failed voter. That costs nothing if its process has ended, since it could
# not prove that its disk is current. A silent one may only be partitioned, and gets a longer delay.
DOWN_EXCLUSION_DELAY_S = 2.0
SILENT_EXCLUSION_DELAY_S = 60.0
# A commit has no timeout, as its blobs may be large. A replica counts as absent after this many failed appends.
MAX_ATTEMPT_COUNT = 10
# The leader keeps the committed entries that its own disk lacks in memory. Beyond these limits, commits wait for it.
MAX_UNSTORED_COUNT = 64
MAX_UNSTORED_BYTES = 64 * 2**20
# How long the application may take to finish its work before a leader that is to leave the replicas hands over.
RETIREMENT_DRAIN_TIMEOUT_S = 600.0


class LeaderRole:
    """`head` is the last entry in etcd. An inherited one counts as committed only once an entry of this term is."""

    def __init__(self, context: Context, generation: Generation, term: int, head: LogPosition) -> None:
        self._context = context
        self._generation = generation
        self.term = term
        self.head = head
        self.admissions: dict[tuple[Incarnation, LogPosition], LogPosition] = {}
        self.handover = Handover(context)
        self.lacks_voters = False
        # This replica was the leader at some time after it had reached this probe.
        self.confirmed_probe = self._etcd_probe = context.probe
        self._has_log = False
        self._pending: list[tuple[LogRecord[Any], tuple[bytes, ...]]] = []
        self._unstored: list[tuple[LogRecord[Any], tuple[bytes, ...]]] = []
        self._sequence = self._head_sequence = self._control_sequence = 0
        # For each process that is to be admitted: `_sequence` and a new probe, from when it was first heard.
        self._joins: dict[Incarnation, tuple[int, int]] = {}
        # For each joiner's work that only its time puts after the recovery: a new probe, from when it was first heard.
        self._work_probes: dict[tuple[Incarnation, LogPosition], int] = {}
        # How often each replica has been sent the oldest pending record.
        self._attempt_counts: dict[int, int] = {}

    @property
    def is_ready(self) -> bool:
        return self._head_sequence > 0

    @property
    def head_ballot(self) -> Ballot:
        """The ballot of `head`, once `is_ready`."""
        return self._get_ballot(self._head_sequence)

    def has_unstored_entry(self, position: LogPosition) -> bool:
        """Return whether that entry is committed, and not yet on this replica's disk."""
        return any(record.position == position for record, _ in self._unstored)

    def list_candidates(self, view: View) -> list[Report]:
        """Return the other replicas that could lead."""
        others = [report for report in self._get_voters(view) if report is not view.own]
        staying = [report for report in others if _is_staying(view, report)]
        return [report for report in staying if report.is_candidate and report.local.has_space]

    def list_awaited_ids(self, view: View) -> list[int]:
        """Return the replicas without which the change to `view.target_count` replicas cannot take its next step.

        The last step needs the first one on every disk, so that no two old disks can hide it from the third.
        Each step needs all data on every disk, since the former majorities then stop counting.
        """
        needs_etcd, excluded_ids = len(view.quorum.counts) > 1, view.own.local.excluded_id_sets[0]
        ready_ids = {
            report.replica_id
            for report in view.reports
            if report.generation == self._generation
            and self._get_acknowledged_sequence(report) >= self._control_sequence
            and report.local.has_space
            and report.replica_id not in view.incomplete_ids
            and not report.local.damaged_range[0]
            and (report.local.etcd_member_id is not None or not needs_etcd)
        }
        return [key for key in range(view.target_count) if key not in ready_ids or key in excluded_ids]

    def find_divergent_replica(self, view: View) -> Report | None:
        """Return a replica with committed work that this term's log lacks. The generation must then end."""
        return next((report for report in self._list_joiners(view) if self._covers_log(view, report) is False), None)

    def propose_entry(self, entry: Any, blobs: tuple[bytes, ...], commit_index: int) -> None:
        """`entry` follows the last pending one, or else `head`."""
        self._sequence += 1
        self._pending.append((LogRecord(entry, self._get_ballot(self._sequence), commit_index), blobs))

    def handle_success(self, operation: Operation) -> None:
        if isinstance(operation, WriteLog):
            self._has_log = True
        elif isinstance(operation, AdvanceHead):
            self._etcd_probe = operation.probe
            if operation.records:
                self.head, self._head_sequence = operation.head, operation.records[-1].ballot.sequence
                self._unstored += self._pending[: len(operation.records)]
                del self._pending[: len(operation.records)]
                self._context.effects.append(effects.MarkCommitted(self.head))
                self._attempt_counts.clear()

    def poll(self, view: View) -> str | None:
        """Return the reason, if the term must end."""
        context, local = self._context, view.own.local
        members = [report for report in view.reports if report.generation == self._generation]
        voters = self._get_voters(view)
        has_quorum = view.quorum.is_reached_by
        if view.own.term != self.term:
            return "a later term has started"
        if local.etcd_member_id is None and not has_quorum(item for item in members if item.local.etcd_member_id):
            return "its etcd member has stopped, and no majority of the others runs"
        if not local.can_write(has_blobs=has_quorum(report for report in voters if report.local.has_space)):
            return "its disk is full or failing"
        responsive = [item for item in voters if self._attempt_counts.get(item.replica_id, 0) <= MAX_ATTEMPT_COUNT]
        if not has_quorum(responsive) and context.has_lasted("no majority", view.failure_timeout_s / 2):
            return "no majority of the coordinators answers"
        if not local.can_dial:
            return "it cannot open connections to a majority of the coordinators"
        self.lacks_voters = self._find_voter_problem(view) is not None
        if not self._has_log:
            source_ids = tuple(report.replica_id for report in view.reports if report is not view.own)
            context.start_operation(WriteLog(self._generation.number, source_ids, self.head))
            return None
        own_write = ("own write", self._get_acknowledged_sequence(view.own))
        sequences = {report.replica_id: self._get_acknowledged_sequence(report) for report in voters}
        stored_sequence = _get_quorum_value(view, sequences)
        if self._get_commit_limit(view) < stored_sequence and context.has_lasted(own_write, view.failure_timeout_s):
            return "its disk blocks a commit that a majority has stored"
        if self.is_ready:
            self._poll_handover(view)
        self._release_stored_records(view)
        self._advance_head(view, sequences, stored_sequence)
        for report in members:
            self._send_records(view, report)
        # etcd fences the terms of one generation, and the majority fences older generations.
        echoes = {report.replica_id: view.get_echo(report) for report in members}
        self.confirmed_probe = min(self._etcd_probe, _get_quorum_value(view, echoes))
        self._admit_replicas(view)
        # An inherited entry can exclude a replica that elected this leader. The missing voters must then join before
        # the first commit starts, because an admission waits for the commit in progress, which would wait for them.
        can_commit = has_quorum(report for report in voters if report.local.is_writable)
        if can_commit and self._is_resolved(self._control_sequence) and (entry := self._plan_entry(view, members)):
            self._control_sequence = self._sequence + 1
            context.effects.append(entry)
        return None

    def find_storage_problem(self, view: View, has_blobs: bool) -> str | None:
        voters = self._get_voters(view)
        full = [report for report in voters if not report.local.can_write(has_blobs)]
        if not full or view.quorum.is_reached_by(report for report in voters if report.local.can_write(has_blobs)):
            return None
        writable_ids = {report.replica_id for report in view.reports if report.local.can_write(has_blobs)}
        if not view.quorum.is_reached(writable_ids):
            return describe_disk_wait(full, view.majority)
        joining = format_ids("coordinator", writable_ids - {report.replica_id for report in voters})
        unwritable = format_ids("coordinator", [report.replica_id for report in full])
        return self._find_voter_problem(view) or f"waiting for {joining} to catch up, because {unwritable} cannot write"

    def _poll_handover(self, view: View) -> None:
        candidates, handover = self.list_candidates(view), self.handover
        is_due = not _is_staying(view, view.own) and handover.successor_id is None
        if (
            is_due
            and "handover" not in self._context.timers
            and (best := select_successor(candidates, self.head.index))
        ):
            handover.start(best.replica_id, RETIREMENT_DRAIN_TIMEOUT_S)
        handover.poll(view, candidates, self.head.index)

    def _find_voter_problem(self, view: View) -> str | None:
        """Return why no entry can be committed although a majority can write: it includes an excluded replica."""
        return describe_voter_wait(view.quorum, self._get_voter_ids(view), view.reports)

    def _list_joiners(self, view: View) -> list[Report]:
        return [report for report in view.reports if self._generation not in (report.generation, report.installing)]

    def _covers_log(self, view: View, report: Report) -> bool | None:
        """Return None while that is unknown: this replica's disk may lack the entry, or the recovery's own one."""
        local, work, generation = view.own.local, report.local.lineage.last_model_entry, self._generation
        if self.has_unstored_entry(work.position):
            return True
        if not (self._has_log and view.has_compared(work.position)):
            return None
        if not lacks_entry(local, work):
            if not is_outranked(local, report.local):
                return True
            if self._unstored:
                return None
        is_unrecorded = generation.basis == "forced" and local.last_ballot.generation != generation.number
        if is_unrecorded:
            return None
        if not self._may_precede_recovery(view, report):
            return False
        return self._work_probes.get(report.admission_key, math.inf) <= self.confirmed_probe or None

    def _may_precede_recovery(self, view: View, report: Report) -> bool:
        """Return whether a confirmation of this term would show that the joiner's work precedes the forced recovery.

        See `Report.recovery_counts`. A log with other quorums can have committed entries at any time.
        """
        own, work = view.own, report.local.lineage.last_model_entry
        has_same_quorums = bool(own.recovery_counts) and own.recovery_counts == report.local.replica_counts
        return has_same_quorums and is_numbered_before(own.local.lineage.recovery, work)

    def _get_ballot(self, sequence: int) -> Ballot:
        return Ballot(self._generation.number, self.term, sequence)

    def _get_voter_ids(self, view: View) -> frozenset[int]:
        """Return the replicas whose writes count, whether or not the uncommitted entries take effect."""
        local, generation = view.own.local, self._generation
        is_reset = generation.basis == "forced" and local.committed.index <= generation.base.index
        return view.replica_ids if is_reset else view.replica_ids.difference(*local.excluded_id_sets)

    def _get_voters(self, view: View) -> list[Report]:
        voter_ids, generation = self._get_voter_ids(view), self._generation
        return [report for report in view.reports if report.replica_id in voter_ids and report.generation == generation]

    def _get_acknowledged_sequence(self, report: Report) -> int:
        ballot = report.local.last_ballot
        return ballot.sequence if ballot == self._get_ballot(ballot.sequence) else 0

    def _is_resolved(self, sequence: int) -> bool:
        """Return whether each entry up to `sequence` has been proposed, and is committed or withdrawn."""
        return sequence < self._pending[0][0].ballot.sequence if self._pending else sequence <= self._sequence

    def _release_stored_records(self, view: View) -> None:
        own_sequence = self._get_acknowledged_sequence(view.own)
        if stored := [record for record, _ in self._unstored if record.ballot.sequence <= own_sequence]:
            del self._unstored[: len(stored)]
            self._context.effects.append(effects.MarkCommitted(stored[-1].position))

    def _is_too_far_ahead(self) -> bool:
        unstored_bytes = sum(len(blob) for _, blobs in self._unstored for blob in blobs)
        return len(self._unstored) >= MAX_UNSTORED_COUNT or unstored_bytes >= MAX_UNSTORED_BYTES

    def _get_commit_limit(self, view: View) -> int:
        """Return the highest sequence that may be committed. The voters follow from this disk's control entries."""
        own_sequence = self._get_acknowledged_sequence(view.own)
        if self._is_too_far_ahead():
            return own_sequence
        is_awaited = own_sequence < self._control_sequence and not self._is_resolved(self._control_sequence)
        return self._control_sequence - 1 if is_awaited else self._sequence

    def _advance_head(self, view: View, sequences: Mapping[int, int], stored_sequence: int) -> None:
        """Commit all that any majority has stored, in one transaction."""
        context = self._context
        if not context.is_idle(AdvanceHead.slot):
            return
        sequence = min(stored_sequence, self._get_commit_limit(view))
        records = tuple(record for record, _ in self._pending if record.ballot.sequence <= sequence)
        has_blobs = any(blobs for _, blobs in self._pending)
        if self._pending and not records and (problem := self.find_storage_problem(view, has_blobs)):
            self._pending.clear()
            self._attempt_counts.clear()
            context.effects.append(effects.WithdrawEntries(problem))
        if records or context.probe > self._etcd_probe:
            head, holder = records[-1].position if records else self.head, view.own.incarnation
            replica_ids = tuple(sorted(key for key, value in sequences.items() if value >= sequence))
            context.start_operation(AdvanceHead(self.term, holder, head, records, replica_ids, context.probe))

    def _send_records(self, view: View, report: Report) -> None:
        """Send the records in memory that a replica lacks. It fetches the earlier ones itself."""
        context, acknowledged = self._context, self._get_acknowledged_sequence(report)
        if not (report.local.is_writable and context.is_idle(report.replica_id)):
            return
        records: tuple[LogRecord[Any], ...] = ()
        blobs: tuple[bytes, ...] = ()
        for record, record_blobs in self._unstored + self._pending:
            if record.ballot.sequence > acknowledged:
                if sum(map(len, blobs)) >= BATCH_BLOB_BYTES or not report.local.can_write(bool(record_blobs)):
                    break
                records, blobs = (*records, record), blobs + record_blobs
        if records:
            parent = LogPosition(records[0].entry.index - 1, records[0].entry.previous_hash)
            if report is view.own:
                context.start_operation(WriteLog(self._generation.number, (), parent, records, blobs))
                return
            if self._pending and records[0].ballot <= self._pending[0][0].ballot <= records[-1].ballot:
                self._attempt_counts[report.replica_id] = self._attempt_counts.get(report.replica_id, 0) + 1
            request = Append(records[-1].ballot, parent, records, blobs)
        elif acknowledged < self._head_sequence and report is not view.own:
            request = Append(self.head_ballot, self.head)
        else:
            return
        context.start_operation(SendAppend(report.replica_id, request))

    def _admit_replicas(self, view: View) -> None:
        """An admission follows every commit that can count an acknowledgement of the replica's earlier processes.

        It also needs a majority without that replica, which may have forgotten a promise.
        """
        joiners = self._list_joiners(view)
        self._joins = {
            report.incarnation: self._joins.get(report.incarnation) or (self._sequence, self._context.increment_probe())
            for report in joiners
        }
        self._work_probes = {
            report.admission_key: self._work_probes.get(report.admission_key) or self._context.increment_probe()
            for report in joiners
            if lacks_entry(view.own.local, report.local.lineage.last_model_entry)
            and self._may_precede_recovery(view, report)
        }
        self.admissions = {
            report.admission_key: self.admissions.get(report.admission_key, self.head)
            for report in joiners
            if self._may_admit(*self._joins[report.incarnation]) and self._covers_log(view, report)
        }

    def _may_admit(self, sequence: int, probe: int) -> bool:
        return self._is_resolved(sequence) and probe <= self.confirmed_probe

    def _plan_entry(self, view: View, members: Sequence[Report]) -> effects.ControlEntry | None:
        """An exclusion records that commits no longer reach a replica, so that the others can recover without it."""
        if not self.is_ready:
            is_unrecorded = self._generation.basis == "forced" and self.head == self._generation.base
            return effects.ProposeFirstEntry(self._generation if is_unrecorded else None)
        if not self._pending and self._sequence > self._head_sequence:
            # Withdrawn entries stay on some disks, and a later generation would commit them.
            return effects.ProposeFirstEntry(None)
        hung_ids = {report.replica_id for report in view.reports if report.is_write_hung}
        absent_ids = hung_ids | {
            replica_id
            for replica_id in view.replica_ids - {report.replica_id for report in view.reports}
            if self._context.has_lasted(
                replica_id, DOWN_EXCLUSION_DELAY_S if replica_id in view.down_ids else SILENT_EXCLUSION_DELAY_S
            )
        }
        excluded_ids = set(view.own.local.excluded_id_sets[0])
        # A joiner stays excluded until it has caught up. Otherwise a restart of any voter would wait for it.
        returned_ids = (excluded_ids - hung_ids) & {report.replica_id for report in members}
        next_ids = excluded_ids - returned_ids if returned_ids else excluded_ids | absent_ids
        if view.own.local.committed != self.head:
            return None
        if next_ids != excluded_ids and view.quorum.is_reached(view.replica_ids - next_ids):
            return effects.ProposeVoters(tuple(sorted(next_ids)))
        return self._plan_replica_change(view)

    def _plan_replica_change(self, view: View) -> effects.ProposeReplicas | None:
        """Between the two entries of a change, each quorum has a majority of both numbers of replicas."""
        counts, target_count = view.quorum.counts, view.target_count
        if counts == (target_count,) or view.own.replica_id >= target_count:
            return None
        if view.awaited_witness_count or self.list_awaited_ids(view):
            return None
        return effects.ProposeReplicas(
            (target_count,) if target_count in counts else tuple(sorted((*counts, target_count)))
        )


def _is_staying(view: View, report: Report) -> bool:
    """Return whether that replica is a member both before and after any change in progress."""
    return report.replica_id < min(view.quorum.counts[0], view.target_count)


def _get_quorum_value(view: View, values: Mapping[int, int]) -> int:
    return view.quorum.get_reached_value(values)
