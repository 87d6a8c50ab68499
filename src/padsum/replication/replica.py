"""One replica of a log, for its application: its lifetime, reads, status and the requests of its peers."""

import asyncio
import contextlib
import logging
import operator
from collections.abc import Awaitable, Callable, Mapping
from functools import partial, reduce
from typing import Any

from padsum.clock import get_monotonic_time
from padsum.config.address import Address
from padsum.errors import PadsumError
from padsum.replication import scrubber
from padsum.replication.driver import Driver
from padsum.replication.errors import DamagedLogError, ReplicationError
from padsum.replication.health import find_faults
from padsum.replication.leadership import Leadership
from padsum.replication.machine.effects import EndTerm
from padsum.replication.messages import (
    AddEtcdLearner,
    Append,
    Degradation,
    ExchangeFiller,
    Fault,
    FetchRequest,
    Heartbeat,
    PromoteEtcdLearner,
    ReplicaStatus,
    ReplicationStatus,
    RunTransaction,
    StageBlobs,
)
from padsum.replication.peers import MAX_STALL_TIMEOUT_S, STALL_FACTOR, TRANSFER_IDLE_TIMEOUT_S
from padsum.replication.probing import ProbeTrigger
from padsum.replication.pruning import run_pruning
from padsum.replication.records import EntryT, LogPosition, StateT, bind_entry_type
from padsum.replication.stalls import run_unless_stalled
from padsum.replication.transfer import serve_fetch
from padsum.replication.unconfirmed import find_reinstatable_records
from padsum.tasks import unwrap_task_errors
from padsum.transport.connection import Connection
from padsum.transport.rpc import NotLeaderError, RpcClient, serve_requests

REPAIR_TIMEOUT_S = 5.0
CONFIRMATION_TIMEOUT_S = 2.0
REINSTATEMENT_INTERVAL_S = 2.0
# Replaces TRANSFER_IDLE_TIMEOUT_S as the limit for a read while a write is stalled.
STALLED_READ_TIMEOUT_S = 5.0
# A follower that lacks more committed entries than this may have a slow link.
MAX_FOLLOWER_LAG = 16

PeerRequest = Heartbeat | ExchangeFiller | RunTransaction | FetchRequest | AddEtcdLearner | PromoteEtcdLearner

logger = logging.getLogger(__name__)


class Replica(Driver[EntryT, StateT]):
    @property
    def state(self) -> StateT:
        """The committed state. At a leader it is current after `confirm_term` and `wait_until_stored`."""
        return self._store.state

    @property
    def is_caught_up(self) -> bool:
        """Whether this process has held every entry that was committed before it started."""
        return self._machine.view.own.is_trusted and self.state.index >= self._machine.join_index

    @property
    def leader_id(self) -> int | None:
        return self._machine.view.own.leader_id

    @property
    def peer_addresses(self) -> Mapping[int, Address]:
        return self._peers.addresses

    @property
    def peer_clients(self) -> Mapping[int, RpcClient]:
        """For requests of the application. The mapping changes with the roster."""
        return self._peers.query_clients

    @property
    def is_link_slow(self) -> bool:
        return "link" in self._faults.faults

    @property
    def stall_timeout_s(self) -> int:
        """The silence that this process's recent stalls can explain. A reconnection would only add to its load."""
        return int(min(STALL_FACTOR * self._peers.stall_s, MAX_STALL_TIMEOUT_S))

    @property
    def is_stopping(self) -> bool:
        return self._machine.is_stopping

    @property
    def needs_witnesses(self) -> bool:
        return self._machine.is_stalled or self._machine.proposer is not None

    async def run(self) -> None:
        """Replicate until cancelled."""
        store = self._store
        try:
            await store.open()
            await store.probe_disk()
            self._is_running = True
            self._advance_machine()
            with unwrap_task_errors():
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._peers.run(self._build_heartbeat))
                    tasks.create_task(self._membership.run())
                    tasks.create_task(self._link_probe.run())
                    tasks.create_task(self._comparer.run())
                    tasks.create_task(self._watch_health())
                    tasks.create_task(self._reinstate_witnessed_entries())
                    tasks.create_task(
                        self._backfill.run(partial(scrubber.correct_headers, store, self._handle_replaced_log))
                    )
                    tasks.create_task(self._backfill.verify_before_shrinking(self._polled.wait_until))
                    tasks.create_task(run_pruning(store, self._peers))
                    tasks.create_task(scrubber.repair_files(store, self._peers))
                    interval_s = self._environment.report_interval_s
                    tasks.create_task(scrubber.watch_disk(store, lambda: self.is_caught_up, interval_s))
                    await self._polled.wait_until(lambda: self.is_caught_up or self._failure.done())
                    tasks.create_task(scrubber.scrub_files(store, self._handle_replaced_log))
                    await self._failure
        finally:
            self._is_running = False
            if self._leadership is not None:
                self._execute_effect(EndTerm("the coordinator is stopping"))
            for task in self._tasks_by_slot.values():
                task.cancel()
            await asyncio.gather(*self._tasks_by_slot.values(), return_exceptions=True)
            await self._etcd.stop()
            await store.close()

    async def confirm_leadership(self) -> bool:
        """Return whether etcd and a majority confirm, within CONFIRMATION_TIMEOUT_S, that this replica leads."""
        with contextlib.suppress(ReplicationError, NotLeaderError, TimeoutError):
            async with asyncio.timeout(CONFIRMATION_TIMEOUT_S):
                await self._get_leadership().confirm_term()
                return True
        return False

    async def wait_for_entry(self, index: int) -> None:
        await self._polled.wait_until(lambda: self.is_caught_up)
        await self._store.changed.wait_until(lambda: self.state.index >= index)

    async def wait_for_saved_commits(self) -> None:
        """Return once the disks of this generation record what is committed now, or after CONFIRMATION_TIMEOUT_S.

        A disk that has not, and that alone remains, would take the last entry for an unconfirmed one.
        """
        index, generation = self.state.index, self._machine.view.own.generation
        self._peers.broadcast_heartbeat()

        def is_saved() -> bool:
            heartbeats = [self._peers.heartbeats[peer.replica_id] for peer in self._peers.get_live_peers()]
            members = [item for item in heartbeats if item.report.generation == generation]
            indexes = [item.status.saved_commit_index for item in members if item.report.local.has_space]
            return min([self._store.saved_commit_index, *indexes]) >= index

        await self._polled.wait_until(is_saved, CONFIRMATION_TIMEOUT_S)

    async def read_entries(self, first_index: int, count: int) -> list[EntryT]:
        """Return up to `count` committed entries. If no replica has them intact, wait for a repair of the segment."""
        try:
            records = await self._reader.read_records(first_index, count)
        except DamagedLogError:
            await self._polled.wait_until(lambda: not self._store.damaged_segments, REPAIR_TIMEOUT_S)
            records = await self._reader.read_records(first_index, count)
        return [record.entry for record in records]

    async def read_blob(self, digest: bytes) -> bytes:
        return await self._reader.read_blob(digest)

    def find_read_stall(self, started_at: float | None = None) -> str | None:
        """Return why a read that began at `started_at`, by default the oldest in progress, is no longer awaited."""
        store = self._store
        age_s = store.pending_read_s if started_at is None else get_monotonic_time() - started_at
        if store.is_stalled and (age_s > STALLED_READ_TIMEOUT_S or not self._is_running):
            return f"{self._config.name} has a stalled disk: {store.write_error}"
        if age_s > TRANSFER_IDLE_TIMEOUT_S:
            return f"a read at {self._config.name} has not ended in {TRANSFER_IDLE_TIMEOUT_S:g} s"
        return None

    def get_status(self) -> ReplicationStatus:
        view, own = self._machine.view, self._build_heartbeat()
        heartbeats = {report.replica_id: self._peers.heartbeats.get(report.replica_id, own) for report in view.reports}
        errors = {key: peer.last_error for key, peer in self._peers.by_id.items()}
        statuses = {
            key: ReplicaStatus(coordinator_id=key, state="unreachable", problem=errors.get(key))
            for key in sorted(view.replica_ids | view.roster_ids)
        }
        statuses |= {key: heartbeat.status for key, heartbeat in heartbeats.items()}
        generation = view.own.installing or view.own.generation
        is_unrecorded = (
            generation is not None and generation.basis == "forced" and self.state.index <= generation.base.index
        )
        role = self._machine.leader
        return ReplicationStatus(
            coordinator_id=view.own.replica_id,
            leader_id=view.own.leader_id,
            generation=view.own.generation_number,
            term=view.own.term,
            commit_index=self.state.index,
            waiting_for=heartbeats[(self._machine.find_leader(view.reports) or view.own).replica_id].report.waiting_for,
            replicas=tuple(statuses[key] for key in sorted(statuses)),
            recovery_term=view.own.local.lineage.recovery.term,
            is_forcing=view.own.may_force or is_unrecorded,
            roster_version=self._peers.coordinators.roster_version,
            replica_counts=view.own.local.replica_counts,
            roster_count=len(view.roster_ids),
            awaited_ids=tuple(role.list_awaited_ids(view))
            if role and view.quorum.counts != (view.target_count,)
            else (),
            is_caught_up=self.is_caught_up,
        )

    async def serve_peer(
        self, connection: Connection, other_handlers: Mapping[type, Callable[[Any], Awaitable[object]]] | None = None
    ) -> None:
        """Answer another coordinator until its connection ends. `other_handlers` adds request types."""
        if connection.peer.role != "coordinator" or connection.peer.node_id not in self._peers.by_id:
            connection.abort(f"{connection.peer} is not a peer of {self._config.name}")
            return
        await self._polled.wait_until(lambda: self._is_running)
        handlers, handle_own = other_handlers or {}, partial(self._handle_peer_request, connection.peer.node_id)
        entry_types = [bind_entry_type(item, self._store.log_format.entry_type) for item in (Append, StageBlobs)]
        request_type = reduce(operator.or_, [*handlers, *entry_types], PeerRequest)
        await serve_requests(connection, request_type, lambda request: handlers.get(type(request), handle_own)(request))

    async def _handle_peer_request(
        self, peer_id: int, request: PeerRequest | Append[EntryT] | StageBlobs[EntryT]
    ) -> object:
        match request:
            case Heartbeat():
                self._peers.receive_heartbeat(peer_id, request)
            case Append():
                self._machine.handle_append(peer_id, request)
                self._advance_machine()
                await self._polled.wait_until(lambda: self._machine.append is not request)
            case StageBlobs(draft, blobs):
                await self._store.stage_blobs(draft, blobs)
                return None
            case ExchangeFiller():
                return self._link_probe.answer_request(request)
            case RunTransaction():
                return await self._transactions.relay_transaction(request)
            case AddEtcdLearner() | PromoteEtcdLearner():
                return await self._membership.handle_request(peer_id, request)
            case _:
                find_stall = partial(self.find_read_stall, get_monotonic_time())
                return await run_unless_stalled(serve_fetch(self._store, request), find_stall)
        return self._build_heartbeat()

    def _list_missing_positions(self) -> list[LogPosition]:
        lineages = [report.local.lineage for report in self._machine.view.reports]
        return list(dict.fromkeys(lineage.missing.position for lineage in lineages if lineage.missing))

    async def _reinstate_witnessed_entries(self) -> None:
        """Take replaced entries back that a witness misses. The leader then yields to this log."""
        store, searched = self._store, set[tuple[LogPosition, LogPosition]]()
        while True:
            await self._polled.wait_until(self._list_missing_positions)
            for position in self._list_missing_positions():
                try:
                    if (key := (position, store.snapshots[-1].position)) not in searched:
                        await self._reinstate_entries(position)
                        searched.add(key)
                except PadsumError as error:
                    logger.warning("cannot take back the replaced entry index=%d yet: %s", position.index, error)
            await asyncio.sleep(REINSTATEMENT_INTERVAL_S)

    async def _reinstate_entries(self, position: LogPosition) -> None:
        store = self._store
        async with store.lock:
            if not (
                records := await find_reinstatable_records(
                    store, position, self._get_lineage().head_model_position.index
                )
            ):
                return
            logger.warning("taking back the replaced entries up to index=%d, which a witness holds", position.index)
            self._machine.handle_replaced_log()
            self._advance_machine()
            try:
                await store.append_records(records, {})
                store.commit_position(position)
            finally:
                # Meanwhile this replica may have made a promise, or been admitted, with the former log.
                self._handle_replaced_log()

    def _is_commit_expected(self) -> bool:
        """Return whether the application of this leader has work in progress."""
        return False

    async def _watch_health(self) -> None:
        trigger, tick_s = ProbeTrigger(), self._environment.tick_s
        while True:
            await self._peers.ticked.wait()
            machine = self._machine
            self._update_faults(tick_s)
            leader = machine.find_leader(machine.view.reports) or machine.view.own
            is_lagging = (
                machine.view.own.is_voter and leader.local.committed.index > self.state.index + MAX_FOLLOWER_LAG
            )
            commit_index = None if machine.leader is None else machine.leader.head.index
            is_unexplained = is_lagging and not self._faults.degradation
            is_due = trigger.handle_tick(tick_s, commit_index, self._is_commit_expected(), is_unexplained)
            # More filler would only delay the handover.
            if is_due and not self._link_probe.is_slow:
                self._link_probe.request_probe()

    def _update_faults(self, tick_s: float) -> None:
        tracker, peers, previous_faults = self._faults, self._peers, self._faults.faults
        tracker.observe_load(self._environment.get_busy_time(), self.client_count)
        tracker.observe_etcd(self._etcd.silence_s, tick_s)
        leader = self._machine.find_leader(self._machine.view.reports)
        head_index = leader.head.index if leader is not None and leader.head.index else None
        self._lag_meter.handle_tick(self.state.index, head_index, tick_s)
        own, others = self._measure_health(), peers.get_health()
        client_counts = {
            peer.replica_id: peers.heartbeats[peer.replica_id].status.health.client_count
            for peer in peers.get_live_peers()
        }
        tracker.observe_peer_routes(client_counts, self.min_client_count)
        findings = list(find_faults(own, others, self.min_client_count, peers.failure_timeout_s))
        if new_address := peers.locations.find_pending_move(peers.coordinators):
            detail = f"it has moved to {new_address}, where it has not been started"
            findings.insert(0, (Degradation.ROUTE, Fault("route", detail)))
        tracker.observe_faults(findings, tick_s)
        for cause, fault in tracker.faults.items():
            if cause not in previous_faults:
                logger.warning("this coordinator has a fault with cause=%s: %s", cause, fault.detail)

    def _get_leadership(self) -> Leadership[EntryT, StateT]:
        if self._leadership is None or not self._leadership.is_ready:
            raise NotLeaderError(f"{self._config.name} is not the leader")
        return self._leadership
