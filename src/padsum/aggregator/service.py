"""Runs an aggregator on the hospitals' connections and on its links to the coordinators."""

import asyncio
import logging
import ssl
from collections.abc import Callable, Mapping
from functools import partial

from cryptography import x509

from padsum.aggregator.links import BARRIER_TIMEOUT_S, AggregatorEnd, open_aggregator_end
from padsum.clock import get_monotonic_time
from padsum.datapath.aggregator import Aggregator, HospitalConnection
from padsum.datapath.messages import StartRound
from padsum.errors import PadsumError
from padsum.heap import prepare_heap
from padsum.protocol.calculations import Calculate
from padsum.protocol.job_errors import JobBoundary, convert_job_errors, report_job_error
from padsum.protocol.operators import compute_key_digest
from padsum.tasks import run_arithmetic
from padsum.transport.connection import Connection, ConnectionClosedError, connect
from padsum.transport.dialer import Dialer
from padsum.transport.framing import HEAD_BYTES, TruncatedFrame
from padsum.transport.sessions import get_peer_expiry_times
from padsum.transport.tls import Address, Identity

LARGE_FRAME_BYTES = 2**21
# A drain waits for the active rounds to end, which takes this long only with very slow hospitals.
DRAIN_TIMEOUT_S = 20.0
CHECK_INTERVAL_S = 0.05

logger = logging.getLogger(__name__)


class AggregatorService:
    """`get_addresses` returns, by ID, the coordinators to dial."""

    def __init__(self, aggregator: Aggregator, get_addresses: Callable[[], Mapping[int, Address]]) -> None:
        self.aggregator = aggregator
        self._get_addresses = get_addresses
        self._large_frame_lock = asyncio.Lock()
        self._due_calculations = asyncio.Queue[Calculate]()

    async def run(self, context: ssl.SSLContext) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._run_calculations(tasks))
            dialer = Dialer(context, connect, self._serve_coordinator, tasks)
            while True:
                addresses = self._get_addresses()
                dialer.set_peers({Identity("coordinator", str(key)): address for key, address in addresses.items()})
                tick_s = self.aggregator.tick_s
                await asyncio.sleep(tick_s)
                self.aggregator.handle_tick(tick_s, get_monotonic_time())

    async def drain(self) -> None:
        """Return once the leader has moved this aggregator's hospitals elsewhere. `run` must go on meanwhile."""
        aggregator, deadline = self.aggregator, get_monotonic_time() + DRAIN_TIMEOUT_S
        aggregator.is_draining = True
        while not aggregator.can_stop and get_monotonic_time() < deadline:
            await asyncio.sleep(CHECK_INTERVAL_S)

    def get_metrics(self) -> dict[str, float]:
        aggregator = self.aggregator
        return {
            "term": aggregator.term or 0,
            "coordinators_connected": len(aggregator.uplinks),
            "connections": len(aggregator.connections),
            "sessions": aggregator.session_count,
            "uploads_total": aggregator.upload_count,
            "draining": aggregator.is_draining,
        }

    async def serve_hospital(self, connection: Connection) -> None:
        expires_at = get_peer_expiry_times().get(str(connection.peer))
        certificate = connection.get_peer_certificate()
        key_digest = compute_key_digest(x509.load_der_x509_certificate(certificate)) if certificate else b""
        connection.barrier_timeout_s = BARRIER_TIMEOUT_S
        connection.framing.accepts_truncated_frames = True
        hospital = self.aggregator.add_connection(connection.peer.node_id, connection, expires_at, key_digest)
        try:
            while True:
                frame = await connection.receive()
                while not self.aggregator.has_room(hospital, len(frame)):
                    if connection.close_reason is not None:
                        raise ConnectionClosedError(connection.close_reason)
                    await asyncio.sleep(CHECK_INTERVAL_S)
                if len(frame) >= LARGE_FRAME_BYTES:
                    # Uploads arrive together. Decoding all in one iteration would delay this process's heartbeats.
                    async with self._large_frame_lock:
                        await asyncio.sleep(0.001)
                with JobBoundary(partial(self._handle_frame_failure, hospital, frame[:HEAD_BYTES])):
                    if isinstance(frame, TruncatedFrame):
                        raise MemoryError(f"cannot receive a frame of {connection.peer}")
                    self.aggregator.handle_frame(hospital, frame)
                self._schedule_calculations()
                del frame
        finally:
            self.aggregator.remove_connection(hospital)

    async def serve_link(self, coordinator_id: int, link: AggregatorEnd) -> None:
        """Raise ConnectionClosedError when the link ends."""
        uplink = self.aggregator.add_uplink(coordinator_id, link)
        try:
            while True:
                for command in await link.receive():
                    if isinstance(command, StartRound):
                        prepare_heap(command.plan.task.length)
                    with convert_job_errors(""):
                        self.aggregator.handle_command(uplink, command)
                    self._schedule_calculations()
        except ConnectionClosedError:
            raise
        except PadsumError as error:
            logger.warning("refused a message from coordinator-%d: %s", coordinator_id, error)
            raise ConnectionClosedError(str(error)) from None
        finally:
            link.abort("the link has ended")
            self.aggregator.remove_uplink(uplink)

    def _handle_frame_failure(self, hospital: HospitalConnection, head: bytes, error: Exception) -> None:
        self.aggregator.handle_lost_frame(hospital, head, str(report_job_error(error, "")))

    def _schedule_calculations(self) -> None:
        while self.aggregator.calculations:
            self._due_calculations.put_nowait(self.aggregator.calculations.pop(0))

    async def _run_calculations(self, tasks: asyncio.TaskGroup) -> None:
        while True:
            tasks.create_task(self._await_calculation(await self._due_calculations.get()))

    async def _await_calculation(self, calculation: Calculate) -> None:
        with JobBoundary(self._end_links):
            calculation.finish(await run_arithmetic(calculation.compute))
        self._schedule_calculations()

    def _end_links(self, error: Exception) -> None:
        """A calculation is lost. The next link starts without sessions and rounds, as after a restart."""
        reason = str(report_job_error(error, ""))
        for uplink in self.aggregator.uplinks:
            uplink.link.abort(reason)

    async def _serve_coordinator(self, peer: Identity, connection: Connection) -> None:
        await self.serve_link(peer.node_id, open_aggregator_end(connection))
