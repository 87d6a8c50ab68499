"""Connections to the other replicas, and failure detection from the heartbeats that all replicas exchange."""

import asyncio
import contextlib
import logging
import math
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import TypeVar, cast

from padsum.clock import get_monotonic_time
from padsum.config.address import Address
from padsum.config.endpoints import CoordinatorList, build_coordinator_list
from padsum.config.nodes import CoordinatorConfig
from padsum.errors import PadsumError
from padsum.replication.environment import Environment
from padsum.replication.errors import DiskStalledError, ReplicationError
from padsum.replication.locations import LocationTable
from padsum.replication.machine.quorum import Quorum
from padsum.replication.messages import ExchangeFiller, Heartbeat, ReplicaHealthReport, Report
from padsum.replication.stalls import run_unless_stalled
from padsum.replication.transfer import Source, fetch_blob
from padsum.tasks import Notifier
from padsum.transport.rpc import RpcClient, RpcUnavailableError
from padsum.transport.tls import Identity

MIN_FAILURE_TIMEOUT_S = 2.0
MAX_FAILURE_TIMEOUT_S = 15.0
# Stalls that the replicas have measured may raise it further, since a successor would stall too.
MAX_STALL_TIMEOUT_S = 60.0
# For a peer whose etcd member has lost etcd's leadership since the last heartbeat. That member is a process of its
# own, so a stall of the peer's event loop never has this effect.
MIN_SUSPECT_TIMEOUT_S = 0.45
# A timeout is this multiple of the longest event loop stall that a replica has had within STALL_WINDOW_S.
STALL_FACTOR = 3.0
STALL_WINDOW_S = 30.0
# Large blobs predict stalls that have not been measured yet, or that recur less often than STALL_WINDOW_S.
BLOB_BYTES_PER_TIMEOUT_S = 3e6
HANDSHAKE_STALL_COUNT = 20
# A transfer may take any time, as long as its peer sends a byte this often.
TRANSFER_IDLE_TIMEOUT_S = 45.0
TRANSFER_KEEPALIVE_INTERVAL_S = 2.0
PROCESS_CHANGE_COUNT = 8
# After this many heartbeats have timed out while a peer's own ones arrived, only that peer can open connections.
MAX_UNANSWERED_COUNT = 2

Reply = TypeVar("Reply")
logger = logging.getLogger(__name__)


class Peer:
    """Heartbeats, staged blobs, queries and each direction of a link probe have their own connections, and queues."""

    def __init__(self, replica_id: int, create_client: Callable[[], RpcClient]) -> None:
        self.replica_id = replica_id
        self.clients = [create_client() for _ in range(6)]
        self.control, self.transfer, self.staging, self.queries, *self.probes = self.clients
        self.heard_at = get_monotonic_time()
        # The start of the last heartbeat call that it has answered. Unlike `heard_at`, this proves that it ran then.
        self.confirmed_at = -math.inf
        self.is_suspected = False
        self.suspect_timeout_s = MIN_FAILURE_TIMEOUT_S
        # (time, duration) of the recent heartbeats, and the last time at which the peer counted as failed.
        self.round_trips: deque[tuple[float, float]] = deque()
        self.failed_at = 0.0
        self.refusal_count = self.unanswered_count = 0
        self.last_error: str | None = None
        # When its heartbeats last came from another process than the previous one, and from which.
        self.process_changes: deque[tuple[float, str]] = deque(maxlen=PROCESS_CHANGE_COUNT)
        self._timeouts: dict[asyncio.Timeout, None] = {}

    @property
    def is_answering(self) -> bool:
        return self.unanswered_count < MAX_UNANSWERED_COUNT

    @property
    def is_down(self) -> bool:
        """Two immediate failures in a row, a reset and a refused connection, show that no process listens.

        They show nothing while only that peer can open connections.
        """
        return self.refusal_count >= 2 and self.is_answering

    async def call(self, request: object, reply_type: type[Reply], *, is_staging: bool = False) -> Reply:
        client = self.staging if is_staging else self.transfer
        try:
            async with asyncio.timeout(None) as timeout:
                self._timeouts[timeout] = None
                try:
                    return await client.transfer(request, reply_type, TRANSFER_IDLE_TIMEOUT_S)
                finally:
                    self._timeouts.pop(timeout, None)
        except TimeoutError:
            raise RpcUnavailableError(f"coordinator-{self.replica_id} has stopped answering") from None

    def abort_transfers(self) -> None:
        """Fail the calls in progress, also those that are still connecting. A caller may hold the store's lock."""
        while self._timeouts:
            self._timeouts.popitem()[0].reschedule(0)
        self.transfer.close()
        self.staging.close()


class _PromptSource:
    """Its calls raise DiskStalledError once `describe_late_read` returns a reason."""

    def __init__(self, peer: Peer, describe_late_read: Callable[[], str | None]) -> None:
        self.peer, self._describe_late_read = peer, describe_late_read
        self.was_late = False

    async def call(self, request: object, reply_type: type[Reply]) -> Reply:
        try:
            return cast(Reply, await run_unless_stalled(self.peer.call(request, reply_type), self._describe_late_read))
        except DiskStalledError:
            self.was_late = True
            raise


class PeerSet:
    """Calls `on_change` after each failure and tick, and after a heartbeat with news for the machine.

    `addresses` has the peers of the latest roster, and `by_id` also keeps those of earlier ones.
    """

    def __init__(
        self,
        config: CoordinatorConfig,
        environment: Environment,
        blob_sizes: Iterable[int],
        on_change: Callable[[], None],
    ) -> None:
        self._replica_id = config.coordinator_id
        self.by_id: dict[int, Peer] = {}
        self.heartbeats: dict[int, Heartbeat] = {}
        self.stall_s = 0.0
        self.failure_timeout_s = MIN_FAILURE_TIMEOUT_S
        self._environment, self._blob_sizes, self._on_change = environment, blob_sizes, on_change
        self.ticked = Notifier()
        self._broadcast_count = 0
        self._broadcast = Notifier()
        self._stalls: deque[tuple[float, float]] = deque()
        self._tick_at, self._total_stall_s = get_monotonic_time(), 0.0
        self._context = environment.create_client_context(config.credentials)
        self.locations = LocationTable(config)
        self.addresses: dict[int, Address] = {}
        # For the application's requests to the peers.
        self.query_clients: dict[int, RpcClient] = {}
        self.coordinators = build_coordinator_list(config, config.roster)
        self._update_addresses()

    def set_coordinators(self, coordinators: CoordinatorList) -> None:
        self.coordinators = coordinators
        self._update_addresses()

    def _update_addresses(self) -> None:
        self.addresses = self.locations.get_addresses(self.coordinators)
        for key, address in self.addresses.items():
            if key not in self.by_id:
                self.by_id[key] = Peer(
                    key, partial(RpcClient, address, self._context, Identity("coordinator", str(key)))
                )
            for client in self.by_id[key].clients:
                client.set_address(address)
        self.query_clients.clear()
        self.query_clients.update({key: self.by_id[key].queries for key in self.addresses})

    def get_live_peers(self) -> list[Peer]:
        peers = [peer for peer in self.by_id.values() if peer.replica_id in self.heartbeats and not peer.is_down]
        return [
            peer
            for peer in peers
            if self.get_silence_s(peer) < (peer.suspect_timeout_s if peer.is_suspected else self.failure_timeout_s)
        ]

    def can_dial_quorum(self, quorum: Quorum) -> bool:
        """Return False if the replicas that answer this one's calls are no quorum, although others are heard."""
        live_peers = self.get_live_peers()
        answering_ids = [peer.replica_id for peer in live_peers if peer.is_answering]
        return len(answering_ids) == len(live_peers) or quorum.is_reached([self._replica_id, *answering_ids])

    def get_silence_s(self, peer: Peer) -> float:
        return self._get_listening_time() - peer.heard_at

    def get_health(self) -> list[ReplicaHealthReport]:
        return [self.heartbeats[peer.replica_id].status.health for peer in self.get_live_peers()]

    def suspect_peer(self, etcd_member_id: str) -> None:
        """That member has lost etcd's leadership. During a handover that is intended, and no sign of a failure."""
        for peer_id, heartbeat in self.heartbeats.items():
            if heartbeat.report.successor_id is None:
                self.by_id[peer_id].is_suspected |= heartbeat.report.local.etcd_member_id == etcd_member_id

    def get_reports(self) -> tuple[Report, ...]:
        return tuple([self.heartbeats[peer.replica_id].report for peer in self.get_live_peers()])

    def get_down_ids(self) -> frozenset[int]:
        return frozenset([peer.replica_id for peer in self.by_id.values() if peer.is_down])

    def list_duplicated_ids(self) -> tuple[int, ...]:
        """Restarts give a new incarnation each time, whereas the heartbeats of two running copies alternate."""
        min_changed_at = get_monotonic_time() - MAX_FAILURE_TIMEOUT_S
        return tuple(
            peer.replica_id
            for peer in self.by_id.values()
            if len(changes := peer.process_changes) == PROCESS_CHANGE_COUNT
            and changes[-1][0] > min_changed_at
            and len({incarnation for _, incarnation in changes}) <= PROCESS_CHANGE_COUNT // 2
        )

    async def fetch_blob(self, digest: bytes) -> bytes | None:
        return await fetch_blob(self.iterate_sources([peer.replica_id for peer in self.get_live_peers()]), digest)

    def iterate_sources(self, replica_ids: Iterable[int]) -> Iterator[Source]:
        """Yield each peer as a source that fails while its disk is late, then those that did, without that limit.

        Peers that have become live meanwhile precede that unlimited wait. After a start, only one may be known.
        """
        sources = [
            self._create_source(key)
            for key in sorted(replica_ids, key=lambda key: self._describe_late_read(key) is not None)
        ]
        yield from sources
        if any(source.was_late for source in sources):
            asked_peers = [source.peer for source in sources]
            sources += [
                self._create_source(peer.replica_id) for peer in self.get_live_peers() if peer not in asked_peers
            ]
            yield from sources[len(asked_peers) :]
        yield from (source.peer for source in sources if source.was_late)

    def _create_source(self, replica_id: int) -> _PromptSource:
        return _PromptSource(self.by_id[replica_id], partial(self._describe_late_read, replica_id))

    def _describe_late_read(self, replica_id: int) -> str | None:
        heartbeat = self.heartbeats.get(replica_id)
        if heartbeat is None or heartbeat.status.health.pending_read_s <= self.failure_timeout_s:
            return None
        return f"a read at coordinator-{replica_id} has not ended in {self.failure_timeout_s:g} s"

    def receive_heartbeat(self, peer_id: int, heartbeat: Heartbeat) -> None:
        if heartbeat.report.replica_id != peer_id:
            raise ReplicationError(f"coordinator-{peer_id} sent replica_id={heartbeat.report.replica_id}")
        if self.locations.is_replaced(peer_id, heartbeat.locations):
            # The reply tells the sender of its successor.
            return
        if self.locations.merge_locations(peer_id, heartbeat.locations):
            self._update_addresses()
            self._on_change()
        peer, previous = self.by_id[peer_id], self.heartbeats.get(peer_id, heartbeat)
        is_repeated = _get_news(previous) == _get_news(heartbeat) and peer in self.get_live_peers()
        if has_restarted := previous.status.incarnation != heartbeat.status.incarnation:
            # After a power loss the old connection is half open, and a quick restart never looks like a failure.
            peer.abort_transfers()
            peer.process_changes.append((get_monotonic_time(), heartbeat.status.incarnation))
        elif peer.is_down and previous is not heartbeat:
            # The same process still runs, so the network refuses the connections.
            peer.unanswered_count = MAX_UNANSWERED_COUNT
        if has_restarted or previous.sequence <= heartbeat.sequence:
            self.heartbeats[peer_id] = heartbeat
        peer.heard_at, peer.refusal_count, peer.last_error = self._get_listening_time(), 0, None
        peer.is_suspected = False
        if not is_repeated:
            self._on_change()

    def broadcast_heartbeat(self) -> None:
        self._broadcast_count += 1
        self._broadcast.notify()

    def handle_tick(self, now: float, busy_s: float) -> None:
        """Since the previous tick, this process has run or waited for a core for `busy_s`."""
        stall_s, self._tick_at = max(now - self._tick_at - self._environment.tick_s, 0.0), now
        self._total_stall_s += stall_s
        for peer in self.by_id.values():
            peer.heard_at = min(peer.heard_at + stall_s, now)
        # The rest of a stall was a pause of the process, which says nothing about the load.
        if (busy_s := min(stall_s, busy_s)) > self._environment.tick_s:
            self._stalls.append((now, busy_s))
        self.stall_s = _get_recent_maximum(self._stalls, now)
        recent = [item for key, item in self.heartbeats.items() if self.by_id[key].heard_at > now - STALL_WINDOW_S]
        timeout_s = STALL_FACTOR * max([self.stall_s, *(heartbeat.status.health.stall_s for heartbeat in recent)])
        blob_time_s = min(max(self._blob_sizes) / BLOB_BYTES_PER_TIMEOUT_S, MAX_FAILURE_TIMEOUT_S)
        self.failure_timeout_s = max(min(timeout_s, MAX_STALL_TIMEOUT_S), blob_time_s, MIN_FAILURE_TIMEOUT_S)
        live_peers = self.get_live_peers()
        for peer in self.by_id.values():
            # Only that peer's stalls and its link, if it is lossy or congested, delay its heartbeats.
            heartbeat = self.heartbeats.get(peer.replica_id)
            peer_stall_s = heartbeat.status.health.stall_s if heartbeat else 0.0
            delay_s = max(blob_time_s, STALL_FACTOR * max(peer_stall_s, _get_recent_maximum(peer.round_trips, now)))
            peer.suspect_timeout_s = min(max(delay_s, MIN_SUSPECT_TIMEOUT_S), self.failure_timeout_s)
            if peer not in live_peers:
                peer.failed_at, peer.unanswered_count = now, 0
                peer.abort_transfers()
        self._on_change()
        self.ticked.notify()

    async def run(self, build_heartbeat: Callable[[], Heartbeat]) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                dialers: dict[int, asyncio.Task[None]] = {}
                while True:
                    for key in sorted(dialers.keys() ^ self.addresses.keys()):
                        if key in dialers:
                            dialers.pop(key).cancel()
                        else:
                            dialers[key] = tasks.create_task(self._dial_peer(self.by_id[key], build_heartbeat))
                    busy_time = self._environment.get_busy_time()
                    await asyncio.sleep(self._environment.tick_s)
                    self.handle_tick(get_monotonic_time(), self._environment.get_busy_time() - busy_time)
        finally:
            for peer in self.by_id.values():
                for client in peer.clients:
                    client.close()

    async def _dial_peer(self, peer: Peer, build_heartbeat: Callable[[], Heartbeat]) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._exchange_heartbeats(peer, build_heartbeat))
            tasks.create_task(self._keep_transfer_connection(peer))

    def _get_listening_time(self) -> float:
        """Return the monotonic time, without a stall that `handle_tick` has not yet added to `heard_at`."""
        return min(get_monotonic_time(), self._tick_at + self._environment.tick_s)

    async def _keep_transfer_connection(self, peer: Peer) -> None:
        """Otherwise a new leader's first commit waits for a handshake, or for a connection that a firewall dropped."""
        while True:
            with contextlib.suppress(PadsumError):
                if peer in self.get_live_peers():
                    await peer.call(ExchangeFiller(b"", 0), bytes)
            await asyncio.sleep(TRANSFER_KEEPALIVE_INTERVAL_S)

    async def _exchange_heartbeats(self, peer: Peer, build_heartbeat: Callable[[], Heartbeat]) -> None:
        replied_at = 0.0
        while True:
            broadcast_count, started_at = self._broadcast_count, get_monotonic_time()
            listened_at = self._get_listening_time() - self._total_stall_s
            # A timeout discards the connection. Under load a TLS handshake spans several stalls, and might never end.
            timeout_s = max(self.failure_timeout_s, min(HANDSHAKE_STALL_COUNT * self.stall_s, MAX_FAILURE_TIMEOUT_S))
            try:
                reply = await peer.control.call(build_heartbeat(), Heartbeat, timeout_s)
                # Neither the handshakes after a failure nor a pause of this process belong to a round trip.
                if replied_at > peer.failed_at:
                    round_trip_s = self._get_listening_time() - self._total_stall_s - listened_at
                    peer.round_trips.append((get_monotonic_time(), round_trip_s))
                replied_at, peer.unanswered_count, peer.refusal_count = get_monotonic_time(), 0, 0
                peer.confirmed_at = started_at
                self.receive_heartbeat(peer.replica_id, reply)
            except RpcUnavailableError as error:
                peer.last_error = str(error)
                if get_monotonic_time() - started_at < MIN_FAILURE_TIMEOUT_S / 2:
                    peer.refusal_count += 1
                    if peer.refusal_count == 1:
                        continue
                    if peer.refusal_count == 2 and peer.is_down:
                        logger.warning("%s", error)
                        self._on_change()
                else:
                    peer.unanswered_count = peer.unanswered_count + 1 if peer.failed_at < started_at else 0
            except PadsumError as error:
                peer.last_error = str(error)
                logger.warning("the heartbeat of coordinator-%d has failed: %s", peer.replica_id, error)
                await asyncio.sleep(MIN_FAILURE_TIMEOUT_S)
            if broadcast_count == self._broadcast_count:
                await self._broadcast.wait(self._environment.report_interval_s)


def _get_news(heartbeat: Heartbeat) -> object:
    """Return the parts whose change must not wait for the next tick."""
    status = heartbeat.status
    return heartbeat.report, status.saved_commit_index, status.health.probe_number, status.health.measured_number


def _get_recent_maximum(samples: deque[tuple[float, float]], now: float) -> float:
    """Drop the (time, value) pairs that are older than STALL_WINDOW_S, and return the highest value of the others."""
    while samples and samples[0][0] < now - STALL_WINDOW_S:
        samples.popleft()
    return max((value for _, value in samples), default=0.0)
