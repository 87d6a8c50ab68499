"""Runs a ReplicaMachine on the store, the peers' connections and etcd."""

import asyncio
import itertools
import logging
import math
from abc import ABC, abstractmethod
from collections import deque
from functools import partial
from typing import Any, Generic

from msgspec.structs import replace

from padsum.clock import get_monotonic_time
from padsum.config.nodes import CoordinatorConfig
from padsum.errors import ConfigError, PadsumError
from padsum.events import BlobsReplicated, Observer, ReplicaStateChanged
from padsum.replication.backfill import Backfill
from padsum.replication.comparison import LogComparer
from padsum.replication.environment import Environment
from padsum.replication.errors import BlobUnavailableError, IncompleteCopyError, ReplicationError
from padsum.replication.etcd.log import TransactionRunner, acquire_term, advance_head
from padsum.replication.etcd.membership import EtcdMembership
from padsum.replication.etcd.transactions import TransactionRouter
from padsum.replication.health import FaultTracker, LagMeter, WriteTimer
from padsum.replication.leadership import Leadership
from padsum.replication.machine import effects
from padsum.replication.machine.context import Observation
from padsum.replication.machine.ordering import is_entry_absent
from padsum.replication.machine.recovery import Evidence
from padsum.replication.machine.replica import ReplicaMachine
from padsum.replication.messages import FetchSegment, Heartbeat, Lineage, LocalState, ReplicaHealthReport, ReplicaStatus
from padsum.replication.peers import PeerSet
from padsum.replication.probing import LinkProbe
from padsum.replication.reading import HedgedReader
from padsum.replication.records import Ballot, EntryT, LogFormat, LogPosition, StateT
from padsum.replication.staging import BlobStager
from padsum.replication.store import REPLICA_DIRECTORY_NAME, ReplicaStore
from padsum.replication.transfer import copy_log
from padsum.replication.unconfirmed import find_incomplete_index
from padsum.tasks import ConditionNotifier

# A commit that etcd has not answered through any replica for this many failure timeouts ends the term. No successor
# could take a term meanwhile either, so only a new generation can help, and that is a last resort.
COMMIT_TIMEOUT_FACTOR = 5
# A peer whose disk hangs delays a recovery with a damaged log by at most this.
SEGMENT_FETCH_TIMEOUT_S = 5.0
# Above this rate, the next entry or the next regular report tells the followers of a commit.
BUSY_COMMITS_PER_S = 8

logger = logging.getLogger(__name__)


class Driver(ABC, Generic[EntryT, StateT]):
    """Create it inside the event loop, while holding the lock on `config.data_directory`."""

    def __init__(
        self,
        config: CoordinatorConfig,
        log_format: LogFormat[EntryT, StateT],
        observer: Observer,
        environment: Environment,
    ) -> None:
        # The application's clients that reach this replica, and how many of them it needs for any work.
        self.client_count = self.min_client_count = 0
        self._config, self._observer, self._environment = config, observer, environment
        self._polled = ConditionNotifier()
        replica_ids = frozenset(peer.coordinator_id for peer in config.peers)
        self._machine = ReplicaMachine(config.coordinator_id, replica_ids, environment.create_token())
        directory = config.data_directory / REPLICA_DIRECTORY_NAME
        self._write_timer, self._lag_meter, self._faults = WriteTimer(environment.disk), LagMeter(), FaultTracker()
        self._store: ReplicaStore[EntryT, StateT] = ReplicaStore(
            directory, log_format, observer, self._write_timer.disk
        )
        self._peers = PeerSet(config, environment, self._store.recent_blob_sizes, self._advance_machine)
        self._reader = HedgedReader(self._store, self._peers)
        self._stager = BlobStager(self._store, self._peers, self._advance_machine)
        self._backfill = Backfill(self._store, self._peers, lambda: self._machine.view.replica_ids, self._is_shrinking)
        self._comparer = LogComparer(self._store, self._advance_machine)
        self._etcd = environment.create_etcd(config)
        self._link_probe = LinkProbe(self._peers, environment, lambda: self._machine.leader is not None)
        self._membership = EtcdMembership(
            config,
            environment,
            self._etcd,
            self._peers,
            self._machine,
            self._link_probe,
            self._polled,
            self._advance_machine,
        )
        self._transactions = TransactionRouter(self._etcd, self._peers, self._machine)
        self._leadership: Leadership[EntryT, StateT] | None = None
        # An unexpected error, which ends the process.
        self._failure: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._tasks_by_slot: dict[effects.Slot, asyncio.Task[Any]] = {}
        self._is_running = False
        self._heartbeat_sequence = itertools.count()
        self._broadcast_state: object = None
        self._idle_commit_index = self._announced_commit_index = 0
        self._idle_commit_times = deque([-math.inf], maxlen=BUSY_COMMITS_PER_S)
        self._state_event: ReplicaStateChanged | None = None

    @abstractmethod
    def _create_control_entry(self, request: effects.ControlEntry, term: int, state: StateT) -> EntryT: ...

    @abstractmethod
    async def _collect_evidence(self, since: float) -> Evidence: ...

    @abstractmethod
    def _follow_roster(self) -> None:
        """Pass the latest roster to `PeerSet.set_coordinators`, if it has changed."""

    @abstractmethod
    def _get_replica_counts(self, state: StateT) -> tuple[int, ...]:
        """Return those of the last ProposeReplicas in that log, or the initial number of replicas."""

    @abstractmethod
    def _get_target_count(self) -> int:
        """Return the number of replicas in the committed roster."""

    @abstractmethod
    def _count_awaited_witnesses(self) -> int:
        """Return how many further witnesses need the committed roster before a change to more replicas may start."""

    @abstractmethod
    def _get_lineage(self) -> Lineage: ...

    @abstractmethod
    def _get_conflict(self) -> str | None:
        """Return why the application commits nothing although this replica leads."""

    def _measure_health(self) -> ReplicaHealthReport:
        (write_latency_s, max_write_latency_s), probe = self._write_timer.get_latencies(), self._link_probe
        return ReplicaHealthReport(
            write_latency_s=write_latency_s,
            max_write_latency_s=max_write_latency_s,
            probe_number=probe.number,
            measured_number=probe.measured_number,
            transfer_bytes_per_s=probe.bytes_per_s,
            filler_bytes_per_s=probe.filler_bytes_per_s,
            is_link_slow=probe.is_slow,
            client_count=self.client_count,
            etcd_silence_s=self._faults.etcd_silence_s,
            busy_share=self._faults.busy_share,
            stall_s=self._peers.stall_s,
            is_gaining_clients=self._faults.is_gaining_clients,
            lag_entry_count=self._lag_meter.entry_count,
            lag_s=self._lag_meter.lag_s,
            pending_read_s=self._store.pending_read_s,
        )

    def _advance_machine(self) -> None:
        """An error ends `run`. In a callback of the event loop it would only be logged."""
        try:
            if self._is_running and not self._failure.done():
                self._poll_machine()
        except Exception as error:
            self._failure.set_exception(error)
        self._polled.notify()

    def _poll_machine(self) -> None:
        machine, peers, store = self._machine, self._peers, self._store
        if (successor := peers.locations.successor) is not None:
            raise ConfigError(
                f"{self._config.name} has moved to {successor.address} and runs there, so this machine is no longer "
                "used; to return to it, run `padsum move-coordinator` with its address"
            )
        self._follow_roster()
        self._link_probe.poll()
        reports, comparer, lineage = peers.get_reports(), self._comparer, self._get_lineage()
        comparer.compare_reports(reports, machine.view.own.generation)
        if (
            comparer.witnessed is not None
            and comparer.witnessed.position.index > lineage.last_model_entry.position.index
        ):
            lineage = replace(lineage, last_model_entry=comparer.witnessed)
        count_sets = {self._get_replica_counts(snapshot.state) for snapshot in store.snapshots}
        local = LocalState(
            promised_generation=max(store.progress.promised_generation, store.last_ballot.generation),
            last_ballot=store.last_ballot,
            last=store.snapshots[-1].position,
            committed=store.snapshots[0].position,
            lineage=lineage,
            forked_positions=comparer.forked_positions,
            excluded_id_sets=tuple([snapshot.excluded_ids for snapshot in store.snapshots]),
            replica_counts=tuple(sorted({count for counts in count_sets for count in counts})),
            min_quorum_count=min(map(max, count_sets)),
            damaged_range=store.damaged_range,
            damaged_end_hash=store.segment_end_hashes.get(store.damaged_range[1]),
            is_writable=store.write_error is None,
            has_space=store.has_space,
            is_disk_stalled=store.is_stalled,
            is_disk_failing=store.is_failing,
            degradation=self._faults.degradation,
            can_dial=peers.can_dial_quorum(machine.view.quorum),
            is_etcd_running=self._etcd.is_running,
            etcd_member_id=self._etcd.voter_id,
            etcd_leader_id=self._etcd.status.leader_id if self._etcd.status else None,
        )
        observation = Observation(
            local,
            reports,
            peers.get_down_ids(),
            peers.failure_timeout_s,
            comparer.held_positions,
            peers.coordinators.count,
            target_count := self._get_target_count(),
            self._count_awaited_witnesses(),
            frozenset() if count_sets == {(target_count,)} else self._list_incomplete_ids(),
            self._backfill.is_pending,
            self._faults.peer_routes,
        )
        for effect in machine.poll(observation, get_monotonic_time()):
            self._execute_effect(effect)
        if self._leadership is not None:
            self._leadership.complete_requests()
        if store.state.index != local.committed.index:
            self._poll_machine()
            return
        self._broadcast_changes()

    def _is_shrinking(self) -> bool:
        """Return whether this replica is to stay in a change to fewer replicas, which is not yet committed."""
        count = min(self._get_target_count(), self._peers.coordinators.count)
        return self._config.coordinator_id < count < max(self._get_replica_counts(self._store.state))

    def _list_incomplete_ids(self) -> frozenset[int]:
        """Return the replicas that lack a blob which another one may have."""
        peer_ids = [key for key, heartbeat in self._peers.heartbeats.items() if heartbeat.status.deferred_entry_count]
        own_ids = [self._config.coordinator_id] if self._backfill.count_incomplete_entries() else []
        return frozenset(peer_ids + own_ids)

    def _handle_replaced_log(self) -> None:
        self._comparer.reset_answers()
        self._machine.handle_replaced_log()
        self._advance_machine()

    def _execute_effect(self, effect: effects.Effect) -> None:
        match effect:
            case effects.MarkCommitted(position):
                self._store.commit_position(position)
            case effects.CancelOperation(slot) if slot in self._tasks_by_slot:
                self._tasks_by_slot[slot].cancel()
            case effects.RunEtcd(generation, is_bootstrap):
                self._membership.set_generation(generation, is_bootstrap)
            case _ if isinstance(effect, effects.ControlEntry) and (role := self._machine.leader) is not None:
                self._leadership = self._leadership or Leadership(
                    self._machine, role, self._store, self._stager, self._advance_machine
                )
                self._leadership.propose_entry(partial(self._create_control_entry, effect, role.term), ())
            case effects.WithdrawEntries(reason) if self._leadership is not None:
                self._leadership.handle_withdrawal(reason)
            case effects.EndTerm(reason):
                logger.warning("the term has ended: %s", reason)
                if self._leadership is not None:
                    self._leadership.handle_end(reason)
                self._leadership = None
                self._stager.cancel_stagings(get_monotonic_time())
            case _ if isinstance(effect, effects.Operation):
                task = self._tasks_by_slot[effect.slot] = asyncio.create_task(self._run_operation(effect))
                task.add_done_callback(partial(self._end_operation, effect))

    async def _run_operation(self, operation: effects.Operation) -> object:
        store, timeout_s = self._store, self._peers.failure_timeout_s
        match operation:
            case effects.WriteLog():
                await self._stager.take_staged_digests(self._config.coordinator_id, operation.records)
                try:
                    await self._write_log(operation)
                finally:
                    if not operation.records:
                        self._comparer.reset_answers()
            case effects.SavePromise(generation):
                await self._save_promise(generation)
            case effects.SendAppend(replica_id, request):
                request = await self._stager.omit_staged_blobs(replica_id, request)
                heartbeat = await self._peers.by_id[replica_id].call(request, Heartbeat)
                self._peers.receive_heartbeat(replica_id, heartbeat)
                if heartbeat.report.local.last_ballot < request.ballot:
                    raise ReplicationError(f"coordinator-{replica_id} has not stored {request.ballot}")
            case effects.AcquireTerm():
                return await acquire_term(self._bind_generation(timeout_s), operation)
            case effects.AdvanceHead(records=records):
                if digests := store.list_blob_digests(records):
                    self._observer.record(BlobsReplicated(digests, operation.replica_ids))
                await advance_head(self._bind_generation(COMMIT_TIMEOUT_FACTOR * timeout_s), operation)
            case effects.CollectEvidence(since):
                return await self._collect_evidence(since)
        return None

    def _bind_generation(self, timeout_s: float) -> TransactionRunner:
        """The machine cancels its operations when it leaves their generation."""
        if (generation := self._machine.view.own.generation) is None:
            raise ReplicationError("this replica has left the generation")
        return partial(self._transactions.run_transaction, generation.proposal, timeout_s)

    def _list_source_ids(self, operation: effects.WriteLog) -> list[int]:
        """A long copy comes from a healthy follower if one can serve it, which spares the leader's link and cores.

        Any other replica is the last resort, since a source proves by hash that its entries lead to the requested one.
        """
        index, view = operation.parent.index, self._machine.view
        is_long = operation.source_ids and index > self._store.head_state.index + self._store.segments.entry_count
        followers = [report for report in view.reports if is_long and report is not view.own and not report.is_leader]
        spare_ids = [item.replica_id for item in followers if item.is_voter and not item.local.degradation]
        other_ids = [report.replica_id for report in view.reports if operation.source_ids and report is not view.own]
        source_ids = dict.fromkeys([*spare_ids, *operation.source_ids, *other_ids])
        partial_ids = self._list_incomplete_ids()
        return sorted(source_ids, key=lambda key: (not self._peers.by_id[key].is_answering, key in partial_ids))

    async def _check_missing_blob(self, operation: effects.WriteLog, entry: EntryT, digest: bytes) -> None:
        """`find_incomplete_index` decides about the unconfirmed entries of a generation's base."""
        if not operation.is_loss_accepted and (operation.commit_index is None or entry.index <= operation.commit_index):
            await self._backfill.require_blob_lost(entry, digest)

    def _is_log_given_up(self, operation: effects.WriteLog) -> bool:
        """Return whether this replica is joining a log that covers its work by a forced recovery."""
        view = self._machine.view
        work = view.own.local.lineage.last_model_entry
        sources = [report for report in view.reports if report.replica_id in operation.source_ids]
        return view.own.generation is None and any(is_entry_absent(report.local, work) for report in sources)

    async def _write_log(self, operation: effects.WriteLog) -> None:
        store, parent = self._store, operation.parent
        error: PadsumError = ReplicationError(f"no reachable coordinator has the log up to index={parent.index}")
        find_blob, check_missing_blob = self._peers.fetch_blob, partial(self._check_missing_blob, operation)
        if self._machine.view.own.generation is None and not operation.is_loss_accepted:
            await self._backfill.prepare_vote()
        async with store.lock:
            await self._restore_cut_entries()
            if store.damaged_segments and self._is_log_given_up(operation):
                # No peer can repair a segment of that log.
                await store.discard_damaged_end()
            for source in self._peers.iterate_sources(self._list_source_ids(operation)):
                try:
                    await copy_log(store, source, parent.index, parent.entry_hash, find_blob, check_missing_blob)
                except IncompleteCopyError:
                    raise
                except PadsumError as copy_error:
                    error = copy_error
            if not await store.has_entry(parent.index, parent.entry_hash):
                raise error
            self._backfill.handle_complete_copy()
            if store.progress.promised_generation < operation.generation:
                await store.save_progress(promised_generation=operation.generation)
            if operation.records:
                blobs = dict(zip(store.list_blob_digests(operation.records), operation.blobs, strict=False))
                await store.append_records(operation.records, blobs, is_proposal=True)
            else:
                await store.truncate_log(parent.index)
            if operation.commit_index is not None and (
                index := await find_incomplete_index(store, operation.commit_index, find_blob)
            ):
                raise BlobUnavailableError(f"no reachable coordinator has the blobs of the unconfirmed entry {index}")

    async def _save_promise(self, generation: int) -> None:
        store = self._store
        async with store.lock:
            await self._restore_cut_entries()
            if index := await find_incomplete_index(store, 0, self._peers.fetch_blob):
                logger.error("the log now ends before the unconfirmed entry %d, which has lost a blob", index)
                self._machine.handle_lost_writes()
                await store.truncate_log(index - 1)
            await store.save_progress(promised_generation=generation)

    async def _restore_cut_entries(self) -> None:
        """A peer with a shorter log may have the damaged entries at which this one was cut. Raise if it grows."""
        store, last_index = self._store, self._store.head_state.index
        request = FetchSegment(store.segments.get_start(last_index + 1))
        try:
            for peer in self._peers.get_live_peers():
                if store.has_cut_entries and store.head_state.index == last_index:
                    try:
                        async with asyncio.timeout(SEGMENT_FETCH_TIMEOUT_S):
                            data = await peer.call(request, bytes)
                    except (PadsumError, TimeoutError):
                        continue
                    await store.restore_end(data)
        finally:
            if store.head_state.index != last_index:
                logger.warning("a peer has supplied the damaged entries after index=%d", last_index)
                self._handle_replaced_log()
        if store.head_state.index != last_index:
            raise ReplicationError(f"the log now extends past index={last_index}")

    def _end_operation(self, operation: effects.Operation, task: asyncio.Task[object]) -> None:
        del self._tasks_by_slot[operation.slot]
        error = ReplicationError("cancelled") if task.cancelled() else task.exception()
        if error is None:
            self._machine.handle_success(operation.slot, task.result())
        elif isinstance(error, PadsumError):
            logger.log(logging.DEBUG if task.cancelled() else logging.INFO, "%s: %s", type(operation).__name__, error)
            self._machine.handle_failure(operation.slot, str(error), lacks_blobs=isinstance(error, IncompleteCopyError))
        elif not self._failure.done():
            self._failure.set_exception(error)
        self._advance_machine()

    def _broadcast_changes(self) -> None:
        """Send the report at once, unless only its log positions and echoes have changed. Those go out in replies.

        Unless commits are frequent, no entry soon tells the followers of the last one, so that is sent too.
        """
        own = self._machine.view.own
        if own.is_leader and own.local.committed == own.local.last and own.local.last.index != self._idle_commit_index:
            self._idle_commit_index, times = own.local.last.index, self._idle_commit_times
            if (now := get_monotonic_time()) > times[0] + 1:
                self._announced_commit_index = self._idle_commit_index
            times.append(now)
        local = own.local.is_writable, own.local.has_space, own.local.is_etcd_running, own.local.etcd_member_id
        role = replace(own, local=LocalState(), echoes=(), head=LogPosition(), head_ballot=Ballot())
        state = role, local, self._announced_commit_index
        if state != self._broadcast_state:
            self._broadcast_state = state
            self._peers.broadcast_heartbeat()
        detail = self._get_waiting_reason() or f"generation {own.generation_number}, term {own.term}"
        if (event := ReplicaStateChanged(self._get_state_name(), detail)) != self._state_event:
            logger.info("replica state: %s (%s)", event.state, event.detail)
            self._state_event = event
            self._observer.record(event)

    def _get_waiting_reason(self) -> str | None:
        own = self._machine.view.own
        if own.is_leader:
            return self._get_conflict() or own.waiting_for
        return own.waiting_for and ((own.generation and self._etcd.failure) or own.waiting_for)

    def _get_state_name(self) -> str:
        view = self._machine.view
        if not view.own.local.has_space:
            return f"disk {view.own.local.disk_fault}"
        if view.own.is_leader:
            return "leader"
        if view.own.is_voter and view.own.local.etcd_member_id is not None:
            return "follower"
        return "joining" if self._machine.find_leader(view.reports) else "recovering"

    def _build_heartbeat(self) -> Heartbeat:
        own, store, etcd = self._machine.view.own, self._store, self._etcd
        status = ReplicaStatus(
            coordinator_id=own.replica_id,
            state=self._get_state_name(),
            commit_index=store.state.index,
            saved_commit_index=store.saved_commit_index,
            is_voter=own.is_voter,
            free_bytes=store.free_bytes,
            etcd_size_bytes=etcd.status.database_size_bytes if etcd.status else 0,
            etcd_version=etcd.version,
            damaged_file_count=store.damaged_file_count,
            deferred_entry_count=self._backfill.count_incomplete_entries(),
            incarnation=own.incarnation[0],
            duplicated_ids=self._peers.list_duplicated_ids(),
            undialable_ids=tuple(peer.replica_id for peer in self._peers.get_live_peers() if not peer.is_answering),
            problem=store.write_error or store.read_error or self._backfill.problem or etcd.failure,
            health=self._measure_health(),
            faults=tuple(self._faults.faults.values()),
        )
        report = replace(own, waiting_for=self._get_waiting_reason())
        locations = self._peers.locations.by_id
        return Heartbeat(report, next(self._heartbeat_sequence), store.uncommitted_prunes, status, locations)
