"""Persistent HTTPS connections to one key server or device, with a timeout and a circuit breaker."""

import asyncio
import logging
import math
import socket
import ssl
from collections import deque
from collections.abc import Coroutine
from typing import Any, NamedTuple

from padsum.clock import get_monotonic_time
from padsum.keys.problems import ProblemTable
from padsum.keys.wire import ROSTER_VERSION_HEADER, zero_buffer
from padsum.protocol.key_messages import KeyProblemCause
from padsum.system_errors import describe_error
from padsum.tasks import Notifier, wait_for_task
from padsum.transport.http_pool import HttpPool
from padsum.transport.proxy import find_proxy
from padsum.transport.tcp_counters import read_received_bytes
from padsum.transport.tls import Address

logger = logging.getLogger(__name__)

MAX_CONNECTIONS = 8
# A call waits for MAX_TIMEOUT_S, and an urgent one only for MIN_TIMEOUT_S plus twice the recent peak latency. Both add
# the time in which a server prepares the reply. The wait is repeated while bytes arrive, by default for MAX_TRANSFER_S.
MIN_TIMEOUT_S = 1.5
MAX_TIMEOUT_S = 30.0
MIN_SERVER_BYTES_PER_S = 2e6
MAX_TRANSFER_S = 60.0
LATENCY_HALF_LIFE_S = 30.0
# Short probes, whose timeout grows within these bounds, find a server soon after its return.
PROBE_TIMEOUT_S = 2.0
MAX_PROBE_TIMEOUT_S = 6.0
# The time of a larger reply measures the line, and not the server.
MAX_LATENCY_SAMPLE_BYTES = 64 << 10
# After status 429 its path, which names one call on one link, gets no request for Retry-After, within these bounds.
MIN_RETRY_AFTER_S = 0.25
MAX_RETRY_AFTER_S = 30.0
MAX_ERROR_BYTES = 4096
MAX_STATUS_BYTES = 64 << 10
ERROR_LOG_INTERVAL_S = 60.0
# An idle connection is closed after this long. Firewalls and load balancers commonly drop one silently after 60 s.
KEEPALIVE_TIMEOUT_S = 45.0


class Reply(NamedTuple):
    status: int
    body: bytearray
    # Remaining lifetimes in the reply count from here.
    sent_at: float


class Transfer:
    """The progress of one reply, on the connection that carries it."""

    def __init__(self, needs_new_connection: bool = False) -> None:
        self.needs_new_connection = needs_new_connection
        self._socket: socket.socket | None = None
        self._received_bytes = 0

    def set_socket(self, tcp_socket: socket.socket | None) -> None:
        self._socket, self._received_bytes = tcp_socket, read_received_bytes(tcp_socket)

    def poll_progress(self) -> bool:
        """Return whether a byte has arrived since the last call."""
        previous_bytes, self._received_bytes = self._received_bytes, read_received_bytes(self._socket)
        return self._received_bytes > previous_bytes


def is_task_running(task: asyncio.Task[Any] | None) -> bool:
    """Raise the exception of a task that has failed."""
    if task is not None and task.done() and not task.cancelled():
        task.result()
    return task is not None and not task.done()


class Endpoint:
    def __init__(self, name: str, address: Address, context: ssl.SSLContext, probe_path: str) -> None:
        proxy = find_proxy(address)
        self.problems = ProblemTable(f"{name} at {address}" + (f" through proxy {proxy.address}" if proxy else ""))
        # The roster version in the last reply. A third-party device sends none.
        self.roster_version: int | None = None
        self.is_reachable = True
        # Whether a SocketEndpoint asks for the encryption of `reply_cipher`, which a server of 0.5.0 lacks.
        self.encrypts_replies = False
        # Of the last small reply.
        self.latency_s, self._latency_sampled_at = 0.0, -math.inf
        # A device may fail to answer about one peer, so a probe without a reply moves on to the next path.
        self.probe_paths = deque([probe_path])
        self._pool = HttpPool(address, context, KEEPALIVE_TIMEOUT_S)
        self._is_closed = False
        self._slots = asyncio.Semaphore(MAX_CONNECTIONS)
        self._tasks: set[asyncio.Task[Any]] = set()
        self._is_unresponsive = False
        # When the request was sent whose timeout has set `_is_unresponsive`.
        self._unanswered_at = -math.inf
        self._responsiveness = Notifier()
        self._probe_task: asyncio.Task[None] | None = None
        self._long_probe_task: asyncio.Task[Reply | None] | None = None
        self._peak_latency_s = MIN_TIMEOUT_S
        self._peak_latency_time = get_monotonic_time()
        # By path: the end of its pause after status 429.
        self._retry_times: dict[str, float] = {}
        self._error_logged_at = -math.inf

    @property
    def is_rate_limited(self) -> bool:
        """Whether a recent reply had status 429."""
        return get_monotonic_time() < max(self._retry_times.values(), default=-math.inf) + MAX_RETRY_AFTER_S

    async def send_request(
        self,
        path: str,
        body: bytes | None,
        max_reply_bytes: int,
        max_transfer_s: float = MAX_TRANSFER_S,
        *,
        is_urgent: bool = False,
        min_timeout_s: float = 0.0,
        needs_new_connection: bool = False,
    ) -> Reply | None:
        """POST `body`, or GET if it is None. Return None without a reply.

        A server counts as silent from a timeout until its next reply, and gets only probes meanwhile. The call then
        returns at once, or waits for that reply until `min_timeout_s` after the timed-out request was sent.

        A request outlives its caller's timeout. Its late reply gives the server's latency, and cancelling it would add
        TLS handshakes to the load of a server that is already slow.
        """
        while (delay_s := self._retry_times.get(path, -math.inf) - get_monotonic_time()) > 0:
            await asyncio.sleep(delay_s)
        if self._is_unresponsive and (delay_s := self._unanswered_at + min_timeout_s - get_monotonic_time()) > 0:
            await self._responsiveness.wait_until(lambda: not self._is_unresponsive, delay_s)
        async with self._slots:
            now = get_monotonic_time()
            if self._is_unresponsive or self._is_closed:
                self.start_probe()
                return None
            timeout_s = MIN_TIMEOUT_S + 2 * self._get_peak_latency(now) if is_urgent else math.inf
            timeout_s = min(max(timeout_s, min_timeout_s), MAX_TIMEOUT_S) + max_reply_bytes / MIN_SERVER_BYTES_PER_S
            transfer, limit_s = Transfer(needs_new_connection), max(timeout_s, max_transfer_s) + MAX_TIMEOUT_S
            task: asyncio.Task[Reply | None] = self.start_task(
                self._await_reply(path, body, max_reply_bytes, limit_s, transfer)
            )
            try:
                await wait_for_task(task, timeout_s)
                while (
                    not task.done()
                    and (remaining_s := now + max_transfer_s - get_monotonic_time()) > 0
                    and transfer.poll_progress()
                ):
                    await wait_for_task(task, min(timeout_s, remaining_s))
                if not task.done():
                    # If this process was paused, the timer fired with the reply already in the socket buffer.
                    await wait_for_task(task, 0.05)
            except asyncio.CancelledError:
                task.add_done_callback(_discard_reply)
                raise
            if not task.done():
                task.add_done_callback(_discard_reply)
                asyncio.get_running_loop().call_later(now + MAX_TIMEOUT_S - get_monotonic_time(), task.cancel)
                self._handle_timeout(now, transfer.poll_progress())
                return None
            return None if task.cancelled() else task.result()

    def start_probe(self) -> None:
        """Open a connection in the background. Any reply ends the unresponsive state."""
        if not self._is_closed and not is_task_running(self._probe_task):
            self._probe_task = self.start_task(self._probe_server())

    def start_task(self, coroutine: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        """Run `coroutine` in the background until it ends or the endpoint closes."""
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    def log_error_reply(self, reply: Reply) -> None:
        """Log the server's own message, at most once per ERROR_LOG_INTERVAL_S."""
        if reply.status >= 400 and reply.sent_at >= self._error_logged_at + ERROR_LOG_INTERVAL_S:
            self._error_logged_at = reply.sent_at
            logger.warning("%s: status=%d %r", self.problems.source_name, reply.status, bytes(reply.body[:200]))

    async def close(self) -> None:
        while tasks := [task for task in self._tasks if not task.done()]:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        self._is_closed = True
        self._pool.close()

    def _get_peak_latency(self, now: float) -> float:
        return self._peak_latency_s * float(0.5 ** ((now - self._peak_latency_time) / LATENCY_HALF_LIFE_S))

    def _handle_timeout(self, sent_at: float, is_arriving: bool) -> None:
        if not self._is_unresponsive:
            self._is_unresponsive, self._unanswered_at = True, sent_at
        timeout_s = get_monotonic_time() - sent_at
        cause = "the line is too slow for a whole reply" if is_arriving else "no reply"
        self._report_unreachable(f"{cause} within timeout_s={timeout_s:.1f}")
        self.start_probe()

    def _report_unreachable(self, detail: str) -> None:
        self.is_reachable = False
        self.problems.report_problem(KeyProblemCause.UNREACHABLE, detail)

    async def _probe_server(self) -> None:
        timeout_s = PROBE_TIMEOUT_S if self._is_unresponsive else MAX_PROBE_TIMEOUT_S
        while await self._await_reply(self.probe_paths[0], None, MAX_STATUS_BYTES, timeout_s, Transfer()) is None:
            self.probe_paths.rotate(-1)
            if not self._is_unresponsive:
                return
            # Longer timeouts admit a handshake with an overloaded server.
            timeout_s = min(timeout_s + 0.5, MAX_PROBE_TIMEOUT_S)
            if not is_task_running(self._long_probe_task):
                probe = self._await_reply(self.probe_paths[0], None, MAX_STATUS_BYTES, MAX_TIMEOUT_S, Transfer())
                self._long_probe_task = self.start_task(probe)

    async def _await_reply(
        self, path: str, body: bytes | None, max_reply_bytes: int, timeout_s: float, transfer: Transfer
    ) -> Reply | None:
        sent_at = get_monotonic_time()
        try:
            async with asyncio.timeout(timeout_s):
                status, reply_body = await self._transfer_bytes(path, body, max_reply_bytes, transfer)
        except TimeoutError:
            return None
        except (OSError, ValueError) as error:
            if sent_at < self._latency_sampled_at:
                return None  # A later request has shown that the server works.
            # A refused or reset connection fails quickly, so it needs no circuit breaker.
            self._is_unresponsive = False
            self._responsiveness.notify()
            self._report_unreachable(describe_error(error) if isinstance(error, OSError) else "an invalid reply")
            return None
        now = get_monotonic_time()
        if self._is_unresponsive:
            self._responsiveness.notify()
        self._is_unresponsive, self.is_reachable = False, True
        self.problems.clear_problem(KeyProblemCause.UNREACHABLE)
        self._peak_latency_s = min(max(self._get_peak_latency(now), now - sent_at), MAX_TIMEOUT_S)
        self._peak_latency_time = now
        # A reply that a later request has overtaken was held up by an outage that has ended.
        if len(reply_body) <= MAX_LATENCY_SAMPLE_BYTES and sent_at >= self._latency_sampled_at:
            self.latency_s, self._latency_sampled_at = now - sent_at, sent_at
        return Reply(status, reply_body, sent_at)

    async def _transfer_bytes(
        self, path: str, body: bytes | None, max_reply_bytes: int, transfer: Transfer
    ) -> tuple[int, bytearray]:
        """Return the reply's status and body."""
        head, reply_body = await self._pool.send_request(
            path, body, max(max_reply_bytes, MAX_ERROR_BYTES), transfer.set_socket, transfer.needs_new_connection
        )
        if (roster_version := head.headers.get(ROSTER_VERSION_HEADER)) is not None:
            self.roster_version = int(roster_version)
        if head.code == 429:
            retry_after = head.headers.get("Retry-After", "")
            self._pause_path(path, float(retry_after) if retry_after.isdecimal() else 0.0)
        return head.code, reply_body

    def _pause_path(self, path: str, retry_after_s: float) -> None:
        """A device that limits all paths gets about MAX_CONNECTIONS retries per MIN_RETRY_AFTER_S at most."""
        now = get_monotonic_time()
        paused_count = sum(retry_at > now for retry_at in self._retry_times.values())
        min_delay_s = MIN_RETRY_AFTER_S * max(paused_count / MAX_CONNECTIONS, 1)
        self._retry_times[path] = now + min(max(retry_after_s, min_delay_s), MAX_RETRY_AFTER_S)


def _discard_reply(task: asyncio.Task[Reply | None]) -> None:
    if not task.cancelled() and task.exception() is None and (reply := task.result()) is not None:
        zero_buffer(reply.body)
