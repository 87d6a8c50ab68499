"""One coordinator's replica of the round log: the interface for the rest of the coordinator."""

import asyncio
import contextlib
import logging
import operator
from collections.abc import Awaitable, Callable, Mapping
from functools import partial, reduce
from typing import Any

from padsum.config.nodes import CoordinatorConfig
from padsum.events import Observer, ReplicaStateChanged
from padsum.protocol.log import Entry, LogState, RoundOpened
from padsum.replication import messages, scrubber
from padsum.replication.election import Election
from padsum.replication.errors import (
    BlobUnavailableError,
    DamagedLogError,
    ReplicationError,
    RestartRequestedError,
)
from padsum.replication.etcd.membership import EtcdMembership, follow_etcd
from padsum.replication.following import follow_log
from padsum.replication.generations import Generations
from padsum.replication.leadership import Leadership
from padsum.replication.messages import (
    LogPosition,
    MaintenanceRequest,
    PeerRequest,
    ReplicaStatus,
    ReplicationStatus,
    Report,
)
from padsum.replication.node import Node
from padsum.replication.peers import Peer
from padsum.replication.pruning import delete_pruned_blobs, prune_aggregates
from padsum.replication.transfer import read_batch
from padsum.tasks import unwrap_task_errors
from padsum.transport.connection import Connection
from padsum.transport.rpc import serve_requests

STATE_INTERVAL_S = 0.1
REPAIR_TIMEOUT_S = 5.0
HANDOVER_TIMEOUT_S = 10.0
CONFIRMATION_TIMEOUT_S = 2.0

logger = logging.getLogger(__name__)


class Replica:
    """Create it inside the event loop, while holding the lock on `config.data_directory`."""

    def __init__(self, config: CoordinatorConfig, observer: Observer) -> None:
        self._node = Node(config, observer)
        self._store = self._node.store
        self._election = Election(self._node)
        self._generations = Generations(self._node)
        self._etcd_membership = EtcdMembership(self._node)
        self._restart_requested = asyncio.Event()

    @property
    def state(self) -> LogState:
        """The committed state. It may be outdated unless `is_caught_up`, and is current only at a confirmed leader."""
        return self._store.state

    @property
    def is_caught_up(self) -> bool:
        """Whether this process has held every entry that was committed before it started."""
        return self._node.is_trusted and self._store.state.index >= self._node.join_index

    @property
    def leader_id(self) -> int | None:
        return self._node.leader_id

    @property
    def needs_witnesses(self) -> bool:
        return self._generations.needs_witnesses

    async def run(self) -> None:
        """Replicate until cancelled, or until an operator's request raises RestartRequestedError."""
        node = self._node
        try:
            await self._store.open()
            await self._store.probe_disk()
            node.opened.set()
            with unwrap_task_errors():
                async with asyncio.TaskGroup() as tasks:
                    for operation in (
                        node.peers.run(node.build_report),
                        node.etcd.watch(),
                        self._election.run(),
                        self._generations.run(),
                        self._record_state_changes(),
                        self._wait_for_restart(),
                        follow_log(node),
                        follow_etcd(node),
                        scrubber.scrub_files(node),
                        scrubber.repair_files(node),
                        scrubber.watch_disk(node),
                        delete_pruned_blobs(node),
                    ):
                        tasks.create_task(operation)
        finally:
            node.stop_voting()
            await node.etcd.stop()
            await self._store.close()

    async def wait_for_leadership(self) -> Leadership:
        """Return once this replica leads and `state` includes all earlier terms."""
        while not (self._election.is_ready and (leadership := self._election.leadership) and not leadership.is_lost):
            await self._node.changed.wait()
        return leadership

    async def confirm_leadership(self) -> bool:
        """Return whether etcd and a majority confirm, within CONFIRMATION_TIMEOUT_S, that this replica leads."""
        with contextlib.suppress(ReplicationError, TimeoutError):
            async with asyncio.timeout(CONFIRMATION_TIMEOUT_S):
                await self._get_leadership().confirm_term()
                return True
        return False

    async def wait_for_entry(self, index: int) -> None:
        await self._store.changed.wait_until(lambda: self.is_caught_up and self.state.index >= index)

    async def read_entries(self, first_index: int, count: int) -> list[Entry]:
        """Return up to `count` committed entries. A damaged segment is repaired first, if a peer can do that."""
        count = min(count, self.state.index + 1 - first_index)
        try:
            records = await self._store.read_records(first_index, count)
        except DamagedLogError:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(REPAIR_TIMEOUT_S):
                    while self._store.damaged_segments:
                        await asyncio.sleep(STATE_INTERVAL_S)
            records = await self._store.read_records(first_index, count)
        return [record.entry for record in records]

    async def read_blob(self, digest: bytes) -> bytes:
        """Return the verified content, from a peer if the local copy is damaged."""
        data = await self._store.read_blob(digest)
        if data is None and (data := await self._node.fetch_blob(digest)) is None:
            raise BlobUnavailableError(f"no reachable coordinator has an intact copy of blob {digest.hex()}")
        return data

    def observe_witness(self, hospital_id: int, entry: Entry | None) -> None:
        """Note the latest entry on the disk of a hospital of the roster. Its signature is checked later."""
        self._node.witnesses.observe(hospital_id, entry)

    def get_status(self) -> ReplicationStatus:
        node = self._node
        reports = {report.replica_id: report for report in node.get_all_reports()}
        leader = node.find_leader()
        return ReplicationStatus(
            coordinator_id=node.replica_id,
            leader_id=node.leader_id,
            generation=node.generation_number,
            term=node.term,
            commit_index=self.state.index,
            waiting_for=leader.waiting_for
            if leader and node.leading_term is None
            else reports[node.replica_id].waiting_for,
            replicas=tuple(
                self._describe_replica(replica_id, reports.get(replica_id)) for replica_id in sorted(node.replica_ids)
            ),
        )

    async def serve_peer(
        self, connection: Connection, other_handlers: Mapping[type, Callable[[Any], Awaitable[object]]] | None = None
    ) -> None:
        """Answer another coordinator until its connection ends. `other_handlers` adds request types."""
        is_coordinator = connection.peer.role == "coordinator"
        if not is_coordinator or (peer := self._node.peers.by_id.get(connection.peer.node_id)) is None:
            connection.abort(f"{connection.peer} is not a peer of {self._node.config.name}")
            return
        await self._node.opened.wait()
        handlers, handle_own = other_handlers or {}, partial(self._handle_peer_request, peer)
        request_type = reduce(operator.or_, handlers, PeerRequest)
        await serve_requests(connection, request_type, lambda request: handlers.get(type(request), handle_own)(request))

    async def handle_operator_request(self, request: MaintenanceRequest) -> object:
        await self._node.opened.wait()
        match request:
            case messages.GetReplicationStatus():
                return self.get_status()
            case messages.GetLogPosition(index):
                return await self._get_log_position(index)
            case messages.FetchRecords() | messages.FetchBlob():
                return await self._read_files(request)
            case messages.PruneAggregates(before_round_id):
                return await prune_aggregates(self._store, self._get_leadership(), before_round_id)
            case messages.RestartCoordinator():
                self._restart_requested.set()
            case messages.ForceRecovery():
                self._generations.permit_force()
        return None

    async def _handle_peer_request(self, peer: Peer, request: PeerRequest) -> object:
        node = self._node
        match request:
            case Report():
                if request.replica_id != peer.replica_id:
                    raise ReplicationError(f"coordinator-{peer.replica_id} sent replica_id={request.replica_id}")
                node.peers.receive_report(request)
                return node.build_report()
            case messages.Prepare():
                await node.prepare(peer, request)
            case messages.ConfirmTerm(generation, term):
                node.require_term(generation, term)
            case messages.FetchRecords() | messages.FetchBlob() | messages.FetchSegment():
                return await self._read_files(request)
            case messages.Join():
                return await self._get_leadership(requires_ready=False).get_join_position()
            case messages.AddEtcdLearner(generation, name):
                node.require_term(generation, self._get_leadership(requires_ready=False).term)
                return await self._etcd_membership.add_learner(peer.replica_id, name)
            case messages.PromoteEtcdLearner(generation):
                node.require_term(generation, self._get_leadership(requires_ready=False).term)
                await self._etcd_membership.promote_learner(peer.replica_id)
            case messages.Promise():
                return await self._generations.promise(request)
            case messages.Install():
                self._generations.accept_installation(peer.replica_id, request)
                return node.build_report()
        return None

    async def _read_files(self, request: messages.FetchRecords | messages.FetchBlob | messages.FetchSegment) -> object:
        store = self._store
        match request:
            case messages.FetchRecords():
                return await read_batch(store, request)
            case messages.FetchBlob(digest):
                if (data := await store.read_blob(digest)) is None:
                    raise BlobUnavailableError(f"{self._node.config.name} has no intact copy of blob {digest.hex()}")
                return data
            case messages.FetchSegment(first_index):
                try:
                    return await store.run(store.segments.get_path(first_index).read_bytes)
                except OSError as error:
                    raise DamagedLogError(first_index) from error

    def _get_leadership(self, *, requires_ready: bool = True) -> Leadership:
        if self._election.leadership is None or (requires_ready and not self._election.is_ready):
            raise ReplicationError(f"{self._node.config.name} is not the leader")
        return self._election.leadership

    async def _get_log_position(self, index: int | None) -> LogPosition:
        await self._get_leadership().confirm_term()
        if index is None:
            index, is_round_active = self.state.index, self.state.plan is not None
            while is_round_active:
                is_round_active = not isinstance((await self.read_entries(index, 1))[0].body, RoundOpened)
                index -= 1
        if not (entries := await self.read_entries(index, 1)):
            raise ReplicationError(f"index={index} is past the end of the log, {self.state.index}")
        return LogPosition(index, entries[0].entry_hash)

    async def _wait_for_restart(self) -> None:
        """A leader resigns between two rounds, because a change of leader costs an open round its key."""
        await self._restart_requested.wait()
        if (leadership := self._election.leadership) is not None:
            leadership.is_handing_over = True
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(HANDOVER_TIMEOUT_S):
                    await self._store.changed.wait_until(lambda: self._store.head_state.plan is None)
            leadership.resign("an operator has asked for a restart")
            # While this replica's etcd member still runs, the next leader starts without an etcd election.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(HANDOVER_TIMEOUT_S):
                    while self.leader_id is None or (self._node.etcd.status and self._node.etcd.status.is_leader):
                        await asyncio.sleep(STATE_INTERVAL_S)
        raise RestartRequestedError("an operator has asked for a restart")

    def _describe_replica(self, replica_id: int, report: Report | None) -> ReplicaStatus:
        if report is None:
            return ReplicaStatus(coordinator_id=replica_id, state="unreachable")
        is_voter = report.generation > 0 and replica_id not in self.state.excluded_ids
        if not report.has_space:
            state = "disk full"
        elif report.is_leader:
            state = "leader"
        elif is_voter and report.etcd_member_id is not None:
            state = "follower"
        else:
            state = "joining" if self._node.leading_term or self._node.find_leader() else "recovering"
        return ReplicaStatus(
            coordinator_id=replica_id,
            state=state,
            commit_index=report.commit_index,
            is_voter=is_voter,
            free_bytes=report.free_bytes,
            etcd_size_bytes=report.etcd_size_bytes,
            damaged_file_count=report.damaged_file_count,
            incarnation=report.incarnation,
            problem=report.problem,
        )

    async def _record_state_changes(self) -> None:
        node, previous, previous_leader_id = self._node, None, None
        while True:
            report = node.build_report()
            if report.leader_id != previous_leader_id:
                previous_leader_id = report.leader_id
                node.announce()
            state = self._describe_replica(node.replica_id, report).state
            event = ReplicaStateChanged(
                state, report.waiting_for or f"generation {report.generation}, term {report.term}"
            )
            if event != previous:
                logger.info("replica state: %s (%s)", event.state, event.detail)
                node.observer.record(previous := event)
            await node.changed.wait(STATE_INTERVAL_S)
