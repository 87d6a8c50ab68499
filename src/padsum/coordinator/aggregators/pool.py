"""Starts aggregators when a coordinator needs them, and replaces those that fail (journal/aggregators.md)."""

import asyncio
import contextlib
import itertools
import logging
import math
import os
import socket
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable, Mapping

import msgspec

from padsum.coordinator.aggregators import messages
from padsum.coordinator.aggregators.remote import RemoteAggregator, RemoteConnection
from padsum.protocol.plan import RoundPlan
from padsum.scheduling.settings import RoundSettings
from padsum.transport.connection import ConnectionClosedError, abort_when_silent
from padsum.transport.tls import Credentials

COMMAND = (sys.executable, "-P", "-m", "padsum.coordinator.aggregators.process")
# One BLAS thread, and the allocator thresholds of the daemons.
ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1", "MALLOC_TRIM_THRESHOLD_": str(2**26), "MALLOC_MMAP_THRESHOLD_": str(2**25)}
# From this many hospitals on, every coordinator runs aggregators, so that they are ready at a failover.
MIN_HOSPITAL_COUNT = 100
HOSPITALS_PER_AGGREGATOR = 100
MIN_COUNT, MAX_COUNT = 4, 8
# With fewer hospitals, they start once the event loop has been this busy for MIN_BUSY_S or a round
# interval, whichever is longer. A burst within a paced round does not justify their memory.
BUSY_FRACTION = 0.7
MIN_BUSY_S = 3.0
CHECK_INTERVAL_S = 1.0
START_TIMEOUT_S = 60.0
SILENCE_TIMEOUT_S = 5.0
FIRST_RESTART_DELAY_S = 0.1
MAX_RESTART_DELAY_S = 600.0

logger = logging.getLogger(__name__)


def choose_aggregator_count(hospital_count: int, core_count: int, is_busy: bool) -> int:
    """Two cores are left to the coordinator and its etcd."""
    if hospital_count < MIN_HOSPITAL_COUNT and not is_busy:
        return 0
    count = min(max(math.ceil(hospital_count / HOSPITALS_PER_AGGREGATOR), MIN_COUNT), MAX_COUNT, core_count - 2)
    return count if count > 1 else 0


class AggregatorPool:
    """Without a ready aggregator, the coordinator serves the hospitals itself."""

    def __init__(self, settings: RoundSettings, get_configuration: Callable[[], messages.Configure]) -> None:
        self.is_disabled = False
        self._settings = settings
        self._get_configuration = get_configuration
        self._configuration: messages.Configure | None = None
        self._slots: list[RemoteAggregator | None] = []
        self._aggregator_ids = itertools.count()

    @property
    def is_ready(self) -> bool:
        return bool(self._slots) and all(aggregator and aggregator.is_ready for aggregator in self._slots)

    async def run(self, credentials: Credentials, serve: Callable[[RemoteConnection], Awaitable[None]]) -> None:
        busy_s, min_busy_s = 0.0, max(MIN_BUSY_S, self._settings.interval_s)
        async with asyncio.TaskGroup() as tasks:
            while not self.is_disabled:
                count, hospital_count = self._settings.aggregator_count, len(self._get_configuration().roster.hospitals)
                if count is None:
                    core_count = len(os.sched_getaffinity(0))
                    count = choose_aggregator_count(hospital_count, core_count, busy_s >= min_busy_s)
                for index in range(len(self._slots), count):
                    self._slots.append(None)
                    tasks.create_task(self._supervise_slot(index, credentials, serve, tasks))
                cpu_s, started_at = time.thread_time(), time.monotonic()
                await asyncio.sleep(CHECK_INTERVAL_S)
                is_busy = time.thread_time() - cpu_s > BUSY_FRACTION * (time.monotonic() - started_at)
                busy_s = busy_s + CHECK_INTERVAL_S if is_busy else 0.0

    def divert_socket(self, tcp_socket: socket.socket, routing_id: int) -> bool:
        """Return whether an aggregator has taken the connection. A hospital returns to the same one while it runs."""
        ready_aggregators = [aggregator for aggregator in self._slots if aggregator and aggregator.is_ready]
        if not ready_aggregators:
            return False
        aggregator = self._slots[routing_id % len(self._slots)]
        if aggregator is None or not aggregator.is_ready:
            aggregator = ready_aggregators[routing_id // len(self._slots) % len(ready_aggregators)]
        return aggregator.pass_socket(tcp_socket)

    def update_configuration(self) -> None:
        if self._slots and (configuration := self._get_configuration()) != self._configuration:
            self._configuration = configuration
            self._broadcast_command(configuration)

    def start_round(self, plan: RoundPlan) -> None:
        """Call this before the plan is sent."""
        self.update_configuration()
        self._broadcast_command(messages.StartRound(plan))

    def request_partial_sums(
        self, round_id: int, sender_ids: Mapping[int, tuple[int, ...]]
    ) -> list[asyncio.Future[bytes | None]]:
        """`sender_ids` is by aggregator ID. An aggregator that has ended has no item in the result."""
        return [
            aggregator.request_partial_sum(round_id, sender_ids[aggregator.aggregator_id])
            for aggregator in self._slots
            if aggregator is not None and aggregator.aggregator_id in sender_ids
        ]

    def disable_aggregators(self) -> None:
        """End all aggregators, and start none until the coordinator restarts."""
        self.is_disabled = True
        for aggregator in filter(None, self._slots):
            aggregator.channel.abort("aggregators are disabled")

    def _broadcast_command(self, command: messages.Command) -> None:
        for aggregator in filter(None, self._slots):
            aggregator.commands.send(command)

    async def _supervise_slot(
        self,
        index: int,
        credentials: Credentials,
        serve: Callable[[RemoteConnection], Awaitable[None]],
        tasks: asyncio.TaskGroup,
    ) -> None:
        async def serve_connection(connection: RemoteConnection) -> None:
            with contextlib.suppress(ConnectionClosedError), contextlib.closing(connection):
                await serve(connection)

        delay_s = FIRST_RESTART_DELAY_S
        while not self.is_disabled:
            started_at = time.monotonic()
            try:
                await self._run_process(index, credentials, lambda item: tasks.create_task(serve_connection(item)))
            except OSError as error:
                logger.warning("the aggregator with index=%d has ended: %s", index, error)
            was_stable = time.monotonic() - started_at > MAX_RESTART_DELAY_S
            delay_s = FIRST_RESTART_DELAY_S if was_stable else min(2 * delay_s, MAX_RESTART_DELAY_S)
            await asyncio.sleep(delay_s)

    async def _run_process(
        self, index: int, credentials: Credentials, handle_connection: Callable[[RemoteConnection], object]
    ) -> None:
        """Raise OSError when the process has ended or is silent."""
        channel_socket, child_channel_socket = socket.socketpair()
        descriptor_socket, child_descriptor_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        descriptor_socket.setblocking(False)
        with child_channel_socket, child_descriptor_socket:
            descriptors = child_channel_socket.fileno(), child_descriptor_socket.fileno()
            process = subprocess.Popen(
                [*COMMAND, *map(str, (*descriptors, *msgspec.structs.astuple(credentials)))],
                stdin=subprocess.DEVNULL,
                pass_fds=descriptors,
                env=os.environ | ENVIRONMENT,
            )
        with process, contextlib.ExitStack() as stack:
            stack.callback(process.kill)
            channel = await messages.open_channel(channel_socket)
            aggregator = self._slots[index] = RemoteAggregator(next(self._aggregator_ids), channel, descriptor_socket)
            stack.callback(self._slots.__setitem__, index, None)
            stack.callback(aggregator.close)
            aggregator.commands.send(self._get_configuration())
            async with asyncio.timeout(START_TIMEOUT_S):
                await aggregator.receive_notices()
            logger.info("the aggregator with index=%d has started", index, extra={"pid": process.pid})
            stack.callback(asyncio.create_task(abort_when_silent(channel, SILENCE_TIMEOUT_S)).cancel)
            while not self.is_disabled:
                for connection in await aggregator.receive_notices():
                    handle_connection(connection)
