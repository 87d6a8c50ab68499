"""Persistent HTTPS connections to one key server or device, with a timeout and a circuit breaker."""

import asyncio
import logging
import ssl
from collections.abc import Coroutine
from typing import Any, NamedTuple

import aiohttp

from padsum.clock import get_monotonic_time
from padsum.keys.wire import ROSTER_VERSION_HEADER, zero_buffer
from padsum.transport.tls import Address

logger = logging.getLogger(__name__)

MAX_CONNECTIONS = 4
# A caller waits for MIN_TIMEOUT_S plus twice the recent peak latency, up to MAX_TIMEOUT_S, plus the transfer time.
MIN_TIMEOUT_S = 1.5
MAX_TIMEOUT_S = 6.0
MIN_TRANSFER_BYTES_PER_S = 2e6
LATENCY_HALF_LIFE_S = 30.0
# A request outlives its caller's timeout by this long. Cancelling it would close its connection, and new TLS
# handshakes would add load to a server that is already slow.
LATE_REPLY_TIMEOUT_S = 5.0
PROBE_TIMEOUT_S = 2.0
MAX_ERROR_BYTES = 4096
# Above the default round interval, and below the time after which firewalls commonly drop an idle connection silently.
KEEPALIVE_TIMEOUT_S = 240.0


class Reply(NamedTuple):
    body: bytearray
    # Remaining lifetimes in the reply count from here.
    sent_at: float


class Endpoint:
    """Sends each request at most once: the server removes a key on delivery, so a retry would draw it again."""

    def __init__(self, address: Address, context: ssl.SSLContext, probe_path: str) -> None:
        self.address = address
        # The roster version in the last reply. A third-party device sends none.
        self.roster_version: int | None = None
        self._probe_path = probe_path
        self._session = aiohttp.ClientSession(
            f"https://{address}",
            connector=aiohttp.TCPConnector(ssl=context, limit=0, keepalive_timeout=KEEPALIVE_TIMEOUT_S),
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
            skip_auto_headers=("Accept-Encoding", "User-Agent"),
            auto_decompress=False,
            read_bufsize=1 << 20,
        )
        self._slots = asyncio.Semaphore(MAX_CONNECTIONS)
        self._tasks: set[asyncio.Task[Any]] = set()
        self._is_unresponsive = False
        self._probe_task: asyncio.Task[None] | None = None
        self._peak_latency_s = MIN_TIMEOUT_S
        self._peak_latency_time = get_monotonic_time()
        self._last_problem: str | None = None

    async def request(
        self,
        path: str,
        body: bytes | None,
        max_reply_bytes: int,
        content_type: str = "application/msgpack",
        *,
        is_error_expected: bool = False,
    ) -> Reply | None:
        """POST `body`, or GET if it is None. Return None after any failure, and at once while the server is silent.

        With `is_error_expected`, a reply with an HTTP error status is returned instead of logged.
        """
        async with self._slots:
            if self._is_unresponsive or self._session.closed:
                self.start_probe()
                return None
            sent_at = get_monotonic_time()
            timeout_s = min(MIN_TIMEOUT_S + 2 * self._get_peak_latency(sent_at), MAX_TIMEOUT_S)
            timeout_s += max_reply_bytes / MIN_TRANSFER_BYTES_PER_S
            task = self.start_task(
                self._exchange(
                    path, body, max_reply_bytes, content_type, timeout_s + LATE_REPLY_TIMEOUT_S, is_error_expected
                )
            )
            try:
                await asyncio.wait([task], timeout=timeout_s)
                if not task.done():
                    # If this process was paused, the timer fired with the reply already in the socket buffer.
                    await asyncio.wait([task], timeout=0.05)
            except asyncio.CancelledError:
                task.add_done_callback(_discard_reply)
                raise
            if not task.done():
                task.add_done_callback(_discard_reply)
                self._is_unresponsive = True
                self.report_problem(f"no reply within timeout_s={timeout_s:.1f}")
                self.start_probe()
                return None
            reply_body = None if task.cancelled() else task.result()
            return None if reply_body is None else Reply(reply_body, sent_at)

    def start_probe(self) -> None:
        """Open a connection in the background. Any reply ends the unresponsive state."""
        if not self._session.closed and (self._probe_task is None or self._probe_task.done()):
            self._probe_task = self.start_task(self._probe())

    def start_task(self, coroutine: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        """Run `coroutine` in the background until it ends or the endpoint closes."""
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    def report_problem(self, problem: str) -> None:
        """Log `problem` unless it repeats the previous one."""
        if problem != self._last_problem:
            self._last_problem = problem
            logger.warning("key server %s: %s", self.address, problem)

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._session.close()

    def _get_peak_latency(self, now: float) -> float:
        return self._peak_latency_s * float(0.5 ** ((now - self._peak_latency_time) / LATENCY_HALF_LIFE_S))

    async def _probe(self) -> None:
        timeout_s = PROBE_TIMEOUT_S if self._is_unresponsive else MAX_TIMEOUT_S + LATE_REPLY_TIMEOUT_S
        await self._exchange(self._probe_path, None, MAX_ERROR_BYTES, "application/json", timeout_s)
        while self._is_unresponsive:
            # Longer timeouts admit a handshake with an overloaded server.
            timeout_s = min(timeout_s + 0.5, MAX_TIMEOUT_S)
            await self._exchange(self._probe_path, None, MAX_ERROR_BYTES, "application/json", timeout_s)

    async def _exchange(
        self,
        path: str,
        body: bytes | None,
        max_reply_bytes: int,
        content_type: str,
        timeout_s: float,
        is_error_expected: bool = False,
    ) -> bytearray | None:
        started_at = get_monotonic_time()
        try:
            # aiohttp repeats only idempotent methods on a stale connection, and every delivering call is a POST.
            async with (
                asyncio.timeout(timeout_s),
                self._session.request(
                    "GET" if body is None else "POST",
                    path,
                    data=body,
                    headers={"Content-Type": content_type},
                    allow_redirects=False,
                ) as response,
            ):
                reply_body = await _read_body(response, max(max_reply_bytes, MAX_ERROR_BYTES))
            if (roster_version := response.headers.get(ROSTER_VERSION_HEADER)) is not None:
                self.roster_version = int(roster_version)
        except TimeoutError:
            return None
        except (aiohttp.ClientError, OSError, ValueError) as error:
            # A refused or reset connection fails quickly, so it needs no circuit breaker. The text of a parser's
            # error can quote the reply, which may hold key.
            self._is_unresponsive = False
            cause = error.__cause__ if isinstance(error, aiohttp.ClientConnectorError) and error.__cause__ else error
            is_safe = isinstance(cause, OSError | _ReplyTooLargeError)
            self.report_problem(repr(cause) if is_safe else type(cause).__name__)
            return None
        now = get_monotonic_time()
        self._is_unresponsive = False
        self._peak_latency_s = min(max(self._get_peak_latency(now), now - started_at), MAX_TIMEOUT_S)
        self._peak_latency_time = now
        if response.status != 200 and not is_error_expected:
            detail = bytes(reply_body[:200]) if response.status >= 400 else b""
            self.report_problem(f"{path} returned status={response.status} {detail!r}")
            return None
        return reply_body


class _ReplyTooLargeError(ValueError):
    pass


async def _read_body(response: aiohttp.ClientResponse, max_bytes: int) -> bytearray:
    """Copy the body once, into a buffer that its pads can zero."""
    chunks = []
    length = 0
    while chunk := (await response.content.readchunk())[0] or await response.content.readany():
        length += len(chunk)
        if length > max_bytes:
            raise _ReplyTooLargeError(f"the reply exceeds max_bytes={max_bytes}")
        chunks.append(chunk)
    return bytearray().join(chunks)


def _discard_reply(task: asyncio.Task[bytearray | None]) -> None:
    if not task.cancelled() and task.exception() is None and (body := task.result()) is not None:
        zero_buffer(body)
