"""Waiting and error handling that the asyncio daemons share."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from functools import partial
from typing import Any, TypeVar

from padsum.errors import PadsumError

Result = TypeVar("Result")

# Supervisors kill a process 90 s after SIGTERM.
MAX_DRAIN_S = 80.0
# In a daemon: sets the process's deadline for its exit, given the time that it may still drain.
exit_scheduler: ContextVar[Callable[[float], None]] = ContextVar("exit_scheduler", default=lambda drain_s: None)
_arithmetic_executor = ThreadPoolExecutor(32, "arithmetic")


async def run_arithmetic(compute: Callable[[], Result]) -> Result:
    """Call `compute` in a thread. In the default executor, several large jobs would delay the fsyncs."""
    return await asyncio.get_running_loop().run_in_executor(_arithmetic_executor, compute)


async def wait_for_event(event: asyncio.Event, timeout_s: float | None) -> bool:
    """Return True once `event` is set, or False after `timeout_s`."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            return await event.wait()
    return False


def _wake_waiter(waiter: asyncio.Future[None], _: object = None) -> None:
    if not waiter.done():
        waiter.set_result(None)


async def wait_for_task(task: asyncio.Task[Any], timeout_s: float) -> None:
    """Return once `task` is done, or after `timeout_s`. This is `asyncio.wait` for one task, at a third of its cost."""
    loop = asyncio.get_running_loop()
    waiter = loop.create_future()
    wake_waiter = partial(_wake_waiter, waiter)
    timer = loop.call_later(timeout_s, wake_waiter)
    task.add_done_callback(wake_waiter)
    try:
        await waiter
    finally:
        timer.cancel()
        task.remove_done_callback(wake_waiter)


async def gather_results(requests: Sequence[Awaitable[Result]]) -> list[Result]:
    """Like `asyncio.gather`, but without a task for a single request."""
    return [await requests[0]] if len(requests) == 1 else await asyncio.gather(*requests)


@contextlib.contextmanager
def unwrap_task_errors() -> Iterator[None]:
    """Raise the first PadsumError or OSError of a task group by itself, for its message and exit code."""
    try:
        yield
    except BaseExceptionGroup as group:
        # Not `except*`, which on Python before 3.11.4 wraps the error that it raises in another group.
        error: BaseException | None
        error, others = group.split((PadsumError, OSError))
        if error is None or others is not None:
            raise
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        raise error from None


class Alarm:
    """Lets one task sleep until a deadline that others move forward, without waking it for each move."""

    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock = clock
        self._deadline = math.inf
        self._waiter: asyncio.Future[None] | None = None
        self._timer: asyncio.TimerHandle | None = None

    def advance_deadline(self, deadline: float) -> None:
        """End the current `wait`, or else the next one, at `deadline` at the latest."""
        if deadline < self._deadline:
            self._deadline = deadline
            self._start_timer()

    async def wait(self, deadline: float) -> None:
        self._deadline = min(self._deadline, deadline)
        self._waiter = asyncio.get_running_loop().create_future()
        self._start_timer()
        try:
            await self._waiter
        finally:
            self._deadline, self._waiter = math.inf, None
            self._start_timer()

    def _start_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        if (waiter := self._waiter) is not None and self._deadline < math.inf:
            # A timer's resolution is 1 ms, and it may fire that much early.
            delay_s = max(self._deadline + 0.001 - self._clock(), 0.0)
            self._timer = waiter.get_loop().call_later(delay_s, _wake_waiter, waiter)


class Notifier:
    """Wakes all current waiters. Unlike asyncio.Condition it has no lock, so `notify` is not a coroutine."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event = asyncio.Event()

    async def wait(self, timeout_s: float | None = None) -> None:
        """Return after the next `notify`, or after `timeout_s`."""
        await wait_for_event(self._event, timeout_s)

    async def wait_until(self, condition: Callable[[], object], timeout_s: float | None = None) -> None:
        """Return once `condition` holds, or after `timeout_s`. It is evaluated now and after each `notify`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition():
                    await self._event.wait()


class ConditionNotifier:
    """Like Notifier, for frequent events with many waiters: it wakes only those whose condition holds."""

    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[None], Callable[[], object]] = {}
        self._is_check_scheduled = False

    def notify(self) -> None:
        """The conditions are evaluated in the next iteration of the event loop, once for all calls until then."""
        if self._waiters and not self._is_check_scheduled:
            self._is_check_scheduled = True
            next(iter(self._waiters)).get_loop().call_soon(self._check_conditions)

    async def wait_until(self, condition: Callable[[], object], timeout_s: float | None = None) -> None:
        """Return once `condition` holds, or after `timeout_s`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition():
                    self._waiters[future := asyncio.get_running_loop().create_future()] = condition
                    try:
                        await future
                    finally:
                        del self._waiters[future]

    def _check_conditions(self) -> None:
        self._is_check_scheduled = False
        for future, condition in self._waiters.items():
            try:
                if not future.done() and condition():
                    future.set_result(None)
            except Exception as error:
                future.set_exception(error)


async def run_drain(drain: Callable[[], Awaitable[None]]) -> None:
    """Await `drain` for up to MAX_DRAIN_S. The timeout of a daemon's cleanup starts only after it."""
    schedule_exit = exit_scheduler.get()
    schedule_exit(MAX_DRAIN_S)
    try:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MAX_DRAIN_S):
                await drain()
    finally:
        schedule_exit(0.0)


async def run_until_cancelled(serve: Coroutine[Any, Any, None], drain: Callable[[], Awaitable[None]]) -> None:
    """Run `serve`. A cancellation lets it go on during `drain`, for up to MAX_DRAIN_S, and a second one ends both."""
    async with asyncio.TaskGroup() as tasks:
        server = tasks.create_task(serve)
        try:
            await asyncio.wait([server])
        except asyncio.CancelledError:
            # The group also cancels this task when `server` fails.
            if not server.done():
                await run_drain(drain)
            raise
