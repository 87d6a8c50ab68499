"""Connections to the other replicas, and failure detection from the reports that all replicas exchange."""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from padsum.clock import get_monotonic_time
from padsum.config.nodes import CoordinatorConfig, CoordinatorPeer
from padsum.replication.messages import Report
from padsum.tasks import Notifier
from padsum.transport.rpc import RemoteError, RpcClient, RpcUnavailableError
from padsum.transport.tls import Identity, create_client_context

REPORT_INTERVAL_S = 0.25
MIN_FAILURE_TIMEOUT_S = 2.0
MAX_FAILURE_TIMEOUT_S = 15.0
# The failure timeout is this multiple of the longest event loop stall that a replica has had within STALL_WINDOW_S.
STALL_FACTOR = 3.0
STALL_WINDOW_S = 30.0
HANDSHAKE_STALL_COUNT = 20
STALL_TICK_S = 0.1
TRANSFER_TIMEOUT_S = 60.0
SCHEDULER_STATISTICS_PATH = Path("/proc/thread-self/schedstat")

Reply = TypeVar("Reply")
logger = logging.getLogger(__name__)


def _get_busy_time() -> float:
    """Return the seconds for which this process has run, plus those for which this thread has waited for a core."""
    run_delay_ns = int(SCHEDULER_STATISTICS_PATH.read_bytes().split()[1]) if SCHEDULER_STATISTICS_PATH.exists() else 0
    return time.process_time() + run_delay_ns / 1e9


class Peer:
    """Heartbeats have a connection of their own, so that they never queue behind a blob."""

    def __init__(self, peer: CoordinatorPeer, control: RpcClient, transfer: RpcClient) -> None:
        self.replica_id = peer.coordinator_id
        self.control = control
        self.transfer = transfer
        self.report: Report | None = None
        self.heard_at = get_monotonic_time()
        self.refusal_count = 0
        self._timeouts: set[asyncio.Timeout] = set()

    @property
    def is_down(self) -> bool:
        """Two immediate failures in a row, a reset and a refused connection, show that no process listens."""
        return self.refusal_count >= 2

    async def call(self, request: object, reply_type: type[Reply]) -> Reply:
        try:
            async with asyncio.timeout(None) as timeout:
                self._timeouts.add(timeout)
                try:
                    return await self.transfer.call(request, reply_type, TRANSFER_TIMEOUT_S)
                finally:
                    self._timeouts.discard(timeout)
        except TimeoutError:
            raise RpcUnavailableError(f"coordinator-{self.replica_id} has stopped answering") from None

    def abort_transfers(self) -> None:
        """Fail the calls in progress, also those that are still connecting. A caller may hold the store's lock."""
        while self._timeouts:
            self._timeouts.pop().reschedule(0)
        self.transfer.close()


class PeerSet:
    def __init__(self, config: CoordinatorConfig, changed: Notifier, on_report: Callable[[Report], None]) -> None:
        self._context = create_client_context(config.credentials)
        self._changed = changed
        self._on_report = on_report
        self._announcement_count = 0
        self._announced = Notifier()
        self._stalls: deque[tuple[float, float]] = deque()
        self._tick_at = get_monotonic_time()
        self.by_id = {
            peer.coordinator_id: Peer(peer, self._create_client(peer), self._create_client(peer))
            for peer in config.peers
            if peer.coordinator_id != config.coordinator_id
        }

    @property
    def stall_s(self) -> float:
        return max((stall_s for _, stall_s in self._stalls), default=0.0)

    @property
    def failure_timeout_s(self) -> float:
        recent = [peer for peer in self.by_id.values() if self.get_silence(peer) < STALL_WINDOW_S]
        stall_s = max([self.stall_s, *(peer.report.stall_s for peer in recent if peer.report)])
        return min(max(STALL_FACTOR * stall_s, MIN_FAILURE_TIMEOUT_S), MAX_FAILURE_TIMEOUT_S)

    def get_silence(self, peer: Peer) -> float:
        """Return the seconds since `peer` was heard, without the time in which this process could not listen."""
        return self._get_listening_time() - peer.heard_at

    def get_reports(self) -> list[Report]:
        """Return the latest reports of the peers that have not failed."""
        return [peer.report for peer in self.by_id.values() if peer.report and self.is_live(peer)]

    def is_live(self, peer: Peer) -> bool:
        silence_s = self.get_silence(peer)
        return not peer.is_down and (silence_s < MIN_FAILURE_TIMEOUT_S or silence_s < self.failure_timeout_s)

    def receive_report(self, report: Report) -> None:
        peer = self.by_id[report.replica_id]
        previous = peer.report
        if previous is not None and previous.incarnation != report.incarnation:
            # After a power loss the old connection is half open, and a quick restart never looks like a failure.
            peer.abort_transfers()
        if previous is None or previous.incarnation != report.incarnation or previous.sequence < report.sequence:
            peer.report = report
        peer.heard_at, peer.refusal_count = self._get_listening_time(), 0
        self._on_report(report)
        self._changed.notify()

    def announce(self) -> None:
        """Send the next reports at once."""
        self._announcement_count += 1
        self._announced.notify()

    async def run(self, build_report: Callable[[], Report]) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._measure_stalls())
                tasks.create_task(self._abort_failed_transfers())
                for peer in self.by_id.values():
                    tasks.create_task(self._exchange_reports(peer, build_report))
        finally:
            for peer in self.by_id.values():
                peer.control.close()
                peer.transfer.close()

    def _get_listening_time(self) -> float:
        """Return the monotonic time, without a stall that `_measure_stalls` has not yet added to `heard_at`."""
        return min(get_monotonic_time(), self._tick_at + STALL_TICK_S)

    def _create_client(self, peer: CoordinatorPeer) -> RpcClient:
        return RpcClient(peer.address, self._context, Identity("coordinator", str(peer.coordinator_id)))

    async def _exchange_reports(self, peer: Peer, build_report: Callable[[], Report]) -> None:
        while True:
            announcement_count, started_at = self._announcement_count, get_monotonic_time()
            # A timeout discards the connection. Under load a TLS handshake spans several stalls, and might never end.
            timeout_s = min(max(self.failure_timeout_s, HANDSHAKE_STALL_COUNT * self.stall_s), MAX_FAILURE_TIMEOUT_S)
            try:
                self.receive_report(await peer.control.call(build_report(), Report, timeout_s))
            except RpcUnavailableError as error:
                if get_monotonic_time() - started_at < MIN_FAILURE_TIMEOUT_S / 2:
                    peer.refusal_count += 1
                    if peer.refusal_count == 1:
                        continue
                    if peer.refusal_count == 2:
                        logger.warning("%s", error)
                self._changed.notify()
            except RemoteError as error:
                logger.warning("coordinator-%d refused a report: %s", peer.replica_id, error)
                await asyncio.sleep(MIN_FAILURE_TIMEOUT_S)
            if announcement_count == self._announcement_count:
                await self._announced.wait(REPORT_INTERVAL_S)

    async def _measure_stalls(self) -> None:
        self._tick_at = get_monotonic_time()
        while True:
            busy_time = _get_busy_time()
            await asyncio.sleep(STALL_TICK_S)
            now = get_monotonic_time()
            stall_s = max(now - self._tick_at - STALL_TICK_S, 0.0)
            self._tick_at = now
            for peer in self.by_id.values():
                peer.heard_at = min(peer.heard_at + stall_s, now)
            # The rest of a stall was a pause of the process, which says nothing about the load.
            if (busy_s := min(stall_s, _get_busy_time() - busy_time)) > STALL_TICK_S:
                self._stalls.append((now, busy_s))
            while self._stalls and self._stalls[0][0] < now - STALL_WINDOW_S:
                self._stalls.popleft()

    async def _abort_failed_transfers(self) -> None:
        while True:
            await asyncio.sleep(STALL_TICK_S)
            for peer in self.by_id.values():
                if not self.is_live(peer):
                    peer.abort_transfers()
