"""Three or five real replica machines on a model of their disks, their network, etcd and the witnesses.

An action is a tuple (function, *arguments) of a method of World. Its first three items name the actor.
"""

from msgspec import Struct
from msgspec.structs import replace

from padsum.replication.machine import effects
from padsum.replication.machine.context import Observation
from padsum.replication.machine.ordering import is_loss_accepted
from padsum.replication.machine.recovery import Evidence
from padsum.replication.machine.replica import ReplicaMachine
from padsum.replication.messages import Degradation, EntrySummary, Lineage, LocalState
from padsum.replication.records import Ballot, LogPosition
from tests.replication.exploration.process import (
    NO_ENTRY,
    REPLICA_IDS,
    create_machine,
    expire_timers,
    propose_entry,
    run_machine,
    start_handover,
)
from tests.support.recovery import build_permit

DOWN = "down"
VETO = "a witness holds another entry; `padsum recover` continues without it"


class InvariantError(Exception):
    pass


class Disk(Struct, frozen=True):
    """A copy of a replica's files, or a disk that is not mounted."""

    promised_generation: int = 0
    log: tuple = ()
    commit_index: int = 0


class Node(Struct, frozen=True, cache_hash=True):
    """`machine` is None while no process runs. `stored_log` keeps truncated records until the next write."""

    machine: ReplicaMachine | None = None
    start_count: int = 0
    promised_generation: int = 0
    stored_log: tuple = ()
    log: tuple = ()
    commit_index: int = 0
    # The commit index on its disk, and the hashes of the entries whose blob is damaged or missing there.
    stored_commit_index: int = 0
    lost_blobs: frozenset = frozenset()
    has_lost_writes: bool = False
    missed_generation: int = 0
    is_writable: bool = True
    # By replica ID: the last report received, DOWN or None.
    reports: tuple = (None,) * len(REPLICA_IDS)
    # The generation of its etcd member.
    etcd: object = None
    # (slot, result) of the requests that have taken effect, and whose replies are on their way.
    replies: frozenset = frozenset()
    # The number of replicas in the latest roster that it knows of. An old disk has the first roster.
    roster_count: int = len(REPLICA_IDS)


class Cluster(Struct, frozen=True):
    member_ids: frozenset
    term: int = 0
    holder: object = None
    head: object = None


def _contains(log, position):
    return position.index == 0 or (position.index <= len(log) and log[position.index - 1].position == position)


def _set_item(items, index, item):
    return (*items[:index], item, *items[index + 1 :])


class World(Struct):
    nodes: tuple = (Node(),) * len(REPLICA_IDS)
    # (generation, Cluster) pairs.
    clusters: frozenset = frozenset()
    # For the checks: (replica ID, hash) of the stored uncommitted entries, and hashes of entries.
    writes: frozenset = frozenset()
    committed_hashes: frozenset = frozenset()
    # An operator has accepted a loss. The wall clock advances with each version and each forced generation.
    is_forced: bool = False
    wall_time: int = 1
    # Once there are any, any number of replicas may start from them, and the commit index survives a restart.
    spare_disks: frozenset = frozenset()
    # For the checks beyond a minority of old disks: when an operator last accepted a loss, and the highest version.
    forced_at: int = 0
    max_version: int = 0
    # The entry that the witnesses present. Without one they are absent, or have old disks.
    witnessed: EntrySummary | None = None
    # The number of replicas in the committed roster, and whether a quorum of witnesses answers, with that roster.
    target_count: int = len(REPLICA_IDS)
    has_witnesses: bool = True

    @property
    def replica_ids(self):
        return range(len(self.nodes))

    @property
    def max_loss_count(self):
        """Two disks may lose writes only while a replica knows five replicas to be committed, and to stay."""
        entries = [record.entry for node in self.nodes for record in node.stored_log]
        committed = [entry for entry in entries if entry.entry_hash in self.committed_hashes]
        last = max(committed, key=lambda entry: entry.index, default=NO_ENTRY)
        return 2 if last.replica_counts == (self.target_count,) == (5,) else 1

    def list_actions(self):
        """Yield each step that can happen without a fault or a timer."""
        live = [(key, node) for key, node in enumerate(self.nodes) if node.machine is not None]
        for key, node in live:
            for sender_id, sender in enumerate(self.nodes):
                report = DOWN if sender.machine is None else sender.machine.view.own
                if sender_id != key and report != node.reports[sender_id]:
                    yield World.deliver_report, key, sender_id, report
        for key, node in live:
            own, replies = node.machine.view.own, dict(node.replies)
            for slot, operation in sorted(node.machine.context.operations.items(), key=lambda item: str(item[0])):
                if operation is None or (isinstance(slot, int) and node.reports[slot] in (None, DOWN)):
                    yield World.fail_operation, key, slot
                elif slot in replies:
                    peer = self.nodes[slot].machine if isinstance(slot, int) else None
                    if peer is None or peer.append != operation.request:
                        yield World.deliver_reply, key, slot
                elif slot == "etcd":
                    yield World.run_transaction, key, slot, own.generation, operation
                elif isinstance(slot, int):
                    yield World.deliver_append, slot, key, operation
                else:
                    yield (World.write_disk if slot == "disk" else World.collect_evidence), key, slot, operation
            has_etcd = self._has_etcd_quorum(own.generation)
            if node.etcd is None and own.is_member and own.leader_id not in (None, key) and has_etcd:
                yield World.join_etcd, key, own.leader_id, own.generation
            if own.is_leader and own.is_member and has_etcd and node.machine.leader.is_ready:
                for member_id in sorted(dict(self.clusters)[own.generation].member_ids - node.machine.view.replica_ids):
                    yield World.remove_etcd_member, key, member_id, own.generation
            if own.is_leader and not has_etcd:
                yield World.resign_term, key, "no etcd quorum"

    def deliver_report(self, key, sender_id, report):
        self._update(key, reports=_set_item(self.nodes[key].reports, sender_id, report))
        self._poll(key)

    def deliver_append(self, key, sender_id, operation):
        self._poll(key, ReplicaMachine.handle_append, sender_id, operation.request)
        self._send_reply(sender_id, operation, None)

    def deliver_reply(self, key, slot):
        node = self.nodes[key]
        if isinstance(slot, int):
            peer = self.nodes[slot].machine
            self.deliver_report(key, slot, DOWN if peer is None else peer.view.own)
            if peer is None or peer.view.own.local.last_ballot < node.machine.context.operations[slot].request.ballot:
                self.fail_operation(key, slot)
                return
        self._end_operation(key, ReplicaMachine.handle_success, slot, dict(node.replies)[slot])

    def fail_operation(self, key, slot):
        self._end_operation(key, ReplicaMachine.handle_failure, slot, "failed")

    def run_transaction(self, key, slot, generation, operation):
        if not self._has_etcd_quorum(generation):
            if self._is_running(key, operation):
                self.fail_operation(key, slot)
            return
        cluster = dict(self.clusters)[generation]
        if isinstance(operation, effects.AcquireTerm) and cluster.term < operation.term:
            cluster = Cluster(cluster.member_ids, operation.term, operation.holder, cluster.head or operation.base)
        is_holder = (cluster.term, cluster.holder) == (operation.term, operation.holder)
        if isinstance(operation, effects.AdvanceHead):
            if is_holder and cluster.head.index <= operation.head.index:
                cluster = replace(cluster, head=operation.head)
            elif self._is_running(key, operation):
                self.fail_operation(key, slot)
        self._set_cluster(generation, cluster)
        self._send_reply(key, operation, (cluster.term, cluster.head if is_holder else None))

    def write_disk(self, key, slot, operation):
        """Make one durable write of `operation`, and end the operation after the last."""
        node = self.nodes[key]
        if not node.is_writable:
            self.fail_operation(key, slot)
        elif isinstance(operation, effects.SavePromise):
            if index := self._find_incomplete_index(key, 0):
                self._truncate_log(key, index - 1)
                self._poll(key, ReplicaMachine.handle_lost_writes)
            self._update(key, promised_generation=operation.generation)
            self._end_operation(key, ReplicaMachine.handle_success, slot, None)
        elif not _contains(node.log, parent := operation.parent):
            sources = [self.nodes[item] for item in operation.source_ids if node.reports[item] is not None]
            if sources := [source for source in sources if source.machine and _contains(source.log, parent)]:
                record = next(item for item in sources[0].log if not _contains(node.log, item.position))
                self._store_records(key, [record], sources[0].lost_blobs)
                self._poll(key)
            else:
                self.fail_operation(key, slot)
        else:
            self._update(key, promised_generation=max(node.promised_generation, operation.generation))
            self._store_records(key, operation.records)
            if not operation.records:
                self._truncate_log(key, parent.index)
            if operation.commit_index is not None and self._find_incomplete_index(key, operation.commit_index):
                self.fail_operation(key, slot)
            else:
                self._end_operation(key, ReplicaMachine.handle_success, slot, None)

    def collect_evidence(self, key, slot, operation):
        conflict = VETO if self._find_missing(self.nodes[key]) else None
        if self.has_witnesses:
            self._update(key, roster_count=self.target_count)
        # The log's roster is the latest one once a change to three is in the log.
        counts = [record.entry.replica_counts for record in self.nodes[key].log]
        is_current = self.target_count == 3 and (5,) in counts and counts[-1] == (3,)
        max_count = len(self.nodes) if self.has_witnesses and not is_current else self.nodes[key].roster_count
        evidence = Evidence(
            conflict, wall_time=self.wall_time, has_quorum=self.has_witnesses, max_roster_count=max_count
        )
        self._end_operation(key, ReplicaMachine.handle_success, slot, evidence)

    def change_roster(self, replica_count):
        """The machines of added replicas are empty, and not started."""
        added_count = max(replica_count - len(self.nodes), 0)
        nodes = [*self.nodes, *[Node()] * added_count]
        self.target_count = replica_count
        self.nodes = tuple(
            replace(node, roster_count=replica_count, reports=node.reports + (None,) * (len(nodes) - len(node.reports)))
            for node in nodes
        )
        for key in self.replica_ids:
            self._poll(key)

    def force_recovery(self):
        """The operator reaches every running replica."""
        self.is_forced = True
        if reports := [node.machine.view.own for node in self.nodes if node.machine]:
            for key in self.replica_ids:
                self._poll(key, ReplicaMachine.permit_force, build_permit(reports))
        if any(node.machine and node.machine.view.own.may_force for node in self.nodes):
            self.wall_time = self.forced_at = self.wall_time + 1

    def connect_witnesses(self, entry_summary):
        self.witnessed = entry_summary
        for key in self.replica_ids:
            self._poll(key)

    def damage_blob(self, key, slot, entry_hash):
        self._update(key, lost_blobs=self.nodes[key].lost_blobs | {entry_hash})

    def get_disk(self, key):
        node = self.nodes[key]
        return Disk(node.promised_generation, node.stored_log, node.stored_commit_index)

    def swap_disk(self, key, slot, disk):
        """Restart with `disk`. The present one may come back."""
        self.spare_disks |= {(key, self.get_disk(key))}
        changes = {"stored_log": disk.log, "stored_commit_index": disk.commit_index}
        self._update(key, promised_generation=disk.promised_generation, **changes)
        self.start_process(key)

    def join_etcd(self, key, leader_id, generation):
        cluster = dict(self.clusters).get(generation, Cluster(frozenset()))
        self._set_cluster(generation, replace(cluster, member_ids=cluster.member_ids | {key}))
        self._update(key, etcd=generation)
        self._poll(key)

    def remove_etcd_member(self, key, member_id, generation):
        cluster = dict(self.clusters)[generation]
        self._set_cluster(generation, replace(cluster, member_ids=cluster.member_ids - {member_id}))
        if self.nodes[member_id].etcd == generation:
            self.kill_etcd(member_id)

    def resign_term(self, key, reason):
        self._poll(key, ReplicaMachine.resign, reason)

    def hand_over(self, key, successor_id):
        """The leader yields at once, whatever it has in flight."""
        self._poll(key, start_handover, successor_id)

    def kill_etcd(self, key):
        self._update(key, etcd=None)
        self._poll(key)

    def set_writable(self, key, slot, is_writable):
        self._update(key, is_writable=is_writable)
        self._poll(key)

    def propose_entry(self, key, kind="W"):
        self._poll(key, propose_entry, self.nodes[key].log, kind, None, self.wall_time)
        self.wall_time += kind == "W"

    def expire_timers(self, key, names):
        self._poll(key, expire_timers, names)

    def crash_process(self, key):
        reports = (None,) * len(self.nodes)
        self._update(key, machine=None, log=(), commit_index=0, reports=reports, etcd=None, replies=frozenset())

    def start_process(self, key, kept_count=None):
        """With `kept_count`, the disk has only that many entries, and no promise after the last of them."""
        self.crash_process(key)
        node = self.nodes[key]
        log = node.stored_log[:kept_count]
        if kept_count is not None:
            self._update(key, has_lost_writes=True, promised_generation=0, stored_log=log, stored_commit_index=0)
            self._update(key, roster_count=max(len(REPLICA_IDS), *(log[-1].entry if log else NO_ENTRY).replica_counts))
        machine, commit_index = create_machine(key, node.start_count), log[-1].commit_index if log else 0
        commit_index = max(commit_index, self.nodes[key].stored_commit_index)
        self._update(key, machine=machine, start_count=node.start_count + 1, log=log, commit_index=commit_index)
        self._poll(key)

    def is_recovery_advised(self):
        reports = [node.machine.view.own for node in self.nodes]
        is_vetoed = any(report.is_leader and report.local.lineage.missing for report in reports)
        return is_vetoed or any("`padsum recover`" in (report.waiting_for or "") for report in reports)

    def require_progress(self):
        """All faults have ended, and nothing more happens."""
        reports = [node.machine.view.own for node in self.nodes]
        is_healthy = all(
            item.is_trusted
            and item.local.replica_counts == (self.target_count,)
            and item.is_voter == bool(item.local.etcd_member_id) == (item.replica_id < self.target_count)
            for item in reports
        )
        positions = {(report.leader_id, report.local.committed) for report in reports}
        if not is_healthy or self.is_recovery_advised() or len(positions) > 1 or reports[0].leader_id is None:
            raise InvariantError(f"no progress: {[report.waiting_for for report in reports]}")
        if not (leader := self.nodes[reports[0].leader_id].machine.leader).is_ready or leader._pending:
            raise InvariantError("no progress: a commit has not ended")

    def _update(self, key, **changes):
        self.nodes = _set_item(self.nodes, key, replace(self.nodes[key], **changes))

    def _set_cluster(self, generation, cluster):
        self.clusters = frozenset((dict(self.clusters) | {generation: cluster}).items())

    def _has_etcd_quorum(self, generation):
        member_ids = dict(self.clusters).get(generation, Cluster(())).member_ids
        return 2 * sum(self.nodes[key].etcd == generation for key in member_ids) > len(member_ids)

    def _is_running(self, key, operation):
        machine = self.nodes[key].machine
        return machine is not None and machine.context.operations.get(operation.slot) == operation

    def _send_reply(self, key, operation, result):
        if self._is_running(key, operation) and operation.slot not in dict(replies := self.nodes[key].replies):
            self._update(key, replies=replies | {(operation.slot, result)})

    def _end_operation(self, key, function, slot, result):
        self._update(key, replies=frozenset(item for item in self.nodes[key].replies if item[0] != slot))
        self._poll(key, function, slot, result)

    def _store_records(self, key, records, lost_blobs=frozenset()):
        for record in records:
            entry = record.entry
            if record not in self.nodes[key].log:
                self._truncate_log(key, entry.index - 1)
                log, lost = (*self.nodes[key].log, record), self.nodes[key].lost_blobs - {entry.entry_hash}
                self._update(key, log=log, stored_log=log, lost_blobs=lost | (lost_blobs & {entry.entry_hash}))
                self._save_commit_index(key)
            if entry.entry_hash not in self.committed_hashes and entry.entry_hash not in self.nodes[key].lost_blobs:
                self.writes |= {(key, entry.entry_hash)}
            self._mark_committed(key, record.commit_index)

    def _truncate_log(self, key, index):
        node = self.nodes[key]
        for record in node.log[index : node.commit_index]:
            if record.entry.is_work and record.entry.work.wall_time >= self.forced_at:
                raise InvariantError(f"a committed entry is lost: replica {key} drops {record.entry.entry_hash}")
        self._update(key, log=node.log[:index], commit_index=min(node.commit_index, index))

    def _save_commit_index(self, key):
        if self.spare_disks:
            self._update(key, stored_commit_index=self.nodes[key].commit_index)

    def _find_incomplete_index(self, key, commit_index):
        node = self.nodes[key]
        for record in node.log[max(commit_index, node.commit_index) :]:
            if (entry_hash := record.entry.entry_hash) in self.nodes[key].lost_blobs:
                peers = [peer for peer, report in zip(self.nodes, node.reports, strict=True) if report and peer.machine]
                if not any(record in peer.log and entry_hash not in peer.lost_blobs for peer in peers):
                    return record.entry.index
                self._update(key, lost_blobs=self.nodes[key].lost_blobs - {entry_hash})
                self._store_records(key, [record])
        return None

    def _find_missing(self, node):
        entry, recovery = self.witnessed, _get_recovery(node.log)
        return None if not entry or _contains(node.log, entry.position) or is_loss_accepted(recovery, entry) else entry

    def _mark_committed(self, key, index):
        node = self.nodes[key]
        self._update(key, commit_index=max(node.commit_index, index))
        if index > node.commit_index:
            self._save_commit_index(key)
        for record in node.log[node.commit_index : index]:
            if (entry_hash := record.entry.entry_hash) not in self.committed_hashes:
                writes = {write for write in self.writes if write[1] == entry_hash}
                writer_ids = [writer_id for writer_id, _ in writes]
                if any(2 * sum(item < count for item in writer_ids) <= count for count in record.entry.replica_counts):
                    raise InvariantError(f"{entry_hash} is committed without a majority")
                self.committed_hashes, self.writes = self.committed_hashes | {entry_hash}, self.writes - writes
                if self.spare_disks:
                    self._require_rising_recovery(record.entry)
                elif record.entry.index == index:
                    for other_hash in _list_heads(self.committed_hashes):
                        _require_no_loss(entry_hash, other_hash, self.is_forced)

    def _require_rising_recovery(self, entry):
        """Old disks at a majority can repeat a version, but a forced recovery exceeds even the forgotten ones."""
        if entry.recovery.position.index == entry.index > 1 and entry.version <= self.max_version:
            raise InvariantError(f"a version does not rise: {entry.entry_hash} follows version {self.max_version}")
        self.max_version = max(self.max_version, entry.version)

    def _note_possible_loss(self, generation):
        """A replica that a forced generation starts without has an old disk from then on."""
        if generation.basis == "forced":
            self.wall_time += 1
            for key in set(self.replica_ids) - {int(process_id[0]) for process_id, _ in generation.members}:
                self._update(key, missed_generation=generation.number)

    def _poll(self, key, *event):
        if (node := self.nodes[key]).machine is None:
            return
        if node.machine.view.own.is_trusted and node.roster_count != self.target_count:
            self._update(key, roster_count=self.target_count)
        observation = _observe_node(self.nodes[key], self._find_missing(node), self.target_count)
        machine, output = run_machine(node.machine, observation, node.log, event)
        self._update(key, machine=machine, has_lost_writes=node.has_lost_writes and not machine.view.own.is_trusted)
        if 0 < node.missed_generation <= machine.view.own.local.last_ballot.generation:
            self._update(key, missed_generation=0)
        for effect in output:
            if isinstance(effect, effects.MarkCommitted) and _contains(node.log, effect.position):
                self._mark_committed(key, effect.position.index)
            elif isinstance(effect, effects.RunEtcd):
                self._update(key, etcd=effect.generation if effect.is_bootstrap else None)
                if effect.is_bootstrap:
                    if effect.generation in dict(self.clusters):
                        raise InvariantError(f"generation={effect.generation.number} has two etcd clusters")
                    self._set_cluster(effect.generation, Cluster(frozenset({key})))
                    self._note_possible_loss(effect.generation)
        if (self.nodes[key].commit_index, self.nodes[key].etcd) != (node.commit_index, node.etcd):
            self._poll(key)


def _get_recovery(log):
    last = log[-1].entry if log else NO_ENTRY
    return EntrySummary(LogPosition(), last.recovery.term, last.version, last.recovery.wall_time)


def _observe_node(node, missing, target_count):
    log, commit_index = node.log, node.commit_index
    peers = tuple([report for report in node.reports if report not in (None, DOWN)])
    positions = {report.local.lineage.last_model_entry.position for report in peers}
    positions |= {report.local.lineage.missing.position for report in peers if report.local.lineage.missing}
    held_positions = frozenset(position for position in positions if _contains(log, position))
    last = log[-1].entry if log else NO_ENTRY
    lineage = Lineage(
        last_model_entry=log[commit_index - 1].entry.work if commit_index else EntrySummary(),
        head_model_position=last.work.position,
        recovery=_get_recovery(log),
        saved_id=last.saved_version,
        missing=missing,
    )
    ballot = log[-1].ballot if log else Ballot()
    entries = [NO_ENTRY, *(record.entry for record in log)][commit_index:]
    local = LocalState(
        promised_generation=max(node.promised_generation, ballot.generation),
        last_ballot=ballot,
        last=log[-1].position if log else LogPosition(),
        committed=log[commit_index - 1].position if commit_index else LogPosition(),
        lineage=lineage,
        forked_positions=tuple(sorted((key for key in positions - held_positions if key.index <= len(log)), key=str)),
        excluded_id_sets=tuple(entry.excluded_ids for entry in entries),
        replica_counts=tuple(sorted({count for entry in entries for count in entry.replica_counts})),
        min_quorum_count=min(max(entry.replica_counts) for entry in entries),
        is_writable=node.is_writable,
        has_space=node.is_writable,
        is_etcd_running=node.etcd is not None,
        etcd_member_id=node.etcd and "member",
        etcd_leader_id=node.etcd and "member",
        degradation=Degradation.NONE if node.etcd else Degradation.ETCD,
    )
    down_ids = frozenset([key for key, report in enumerate(node.reports) if report == DOWN])
    counts = {"roster_count": node.roster_count, "target_count": target_count}
    return Observation(local, peers, down_ids, held_positions=held_positions, **counts)


def _list_heads(hashes):
    """An inherited entry is committed together with a later one, so only the ends of committed logs are compared."""
    return [item for item in hashes if not any(other != item and other.startswith(item) for other in hashes)]


def _require_no_loss(first_hash, second_hash, is_forced):
    """Committed logs may diverge only at a recovery that an operator has forced, and the versions must still rise."""
    first, second = first_hash.split("/"), second_hash.split("/")
    branches = [[label for label in first if label not in second], [label for label in second if label not in first]]
    if all(branches):
        earlier, later = sorted(branches, key=lambda labels: int(labels[-1].partition(".")[0]))
        if not is_forced or "R" not in "".join(later):
            raise InvariantError(f"a committed entry is lost: {first_hash} and {second_hash} are both committed")
        if int(later[-1].partition("=")[2]) <= int(earlier[-1].partition("=")[2]):
            raise InvariantError(f"a version does not rise: {first_hash} and {second_hash} are both committed")
