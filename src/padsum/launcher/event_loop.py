"""The daemons' event loop: uvloop, with a shorter path to and from the threads of `asyncio.to_thread`.

A ThreadPoolExecutor chains two futures through locks and conditions that are written in Python. For an fsync, that
costs as much CPU time as the system call (journal/decisions/cpu-structure.md).
"""

import asyncio
import contextlib
import os
import threading
from collections.abc import Callable
from concurrent.futures import Executor
from queue import SimpleQueue
from typing import Any

import uvloop

# As in ThreadPoolExecutor.
MAX_WORKER_COUNT = min(32, (os.cpu_count() or 1) + 4)

_Call = tuple[asyncio.Future[Any], Callable[..., Any], tuple[Any, ...]]


class DaemonLoop(uvloop.Loop):
    """A call that is cancelled before its start does not run. The interpreter's exit waits for the running ones."""

    def __init__(self) -> None:
        super().__init__()
        # None ends a worker.
        self._calls: SimpleQueue[_Call | None] = SimpleQueue()
        self._worker_count = self._unfinished_count = 0

    def run_in_executor(  # type: ignore[override]
        self, executor: Executor | None, function: Callable[..., Any], *arguments: Any
    ) -> asyncio.Future[Any]:
        if executor is not None:
            return super().run_in_executor(executor, function, *arguments)  # type: ignore[return-value]
        if self._worker_count <= self._unfinished_count and self._worker_count < MAX_WORKER_COUNT:
            threading.Thread(target=self._run_calls, name=f"worker-{self._worker_count}").start()
            self._worker_count += 1
        self._unfinished_count += 1
        self._calls.put((future := self.create_future(), function, arguments))
        return future

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """Ignore the write of a TLS handshake's last message to a socket that a cancellation has closed.

        If `create_connection` is cancelled as its handshake ends, uvloop closes the socket without telling its TLS
        layer. The caller gets the cancellation, and never has the connection.
        """
        error, transport = context.get("exception"), context.get("transport")
        is_closed_handle = isinstance(error, RuntimeError) and str(error).endswith(
            f"{transport!r}; the handler is closed"
        )
        if not (is_closed_handle and context.get("message") == "Fatal error on SSL protocol"):
            super().call_exception_handler(context)

    def close(self) -> None:
        for _ in range(self._worker_count):
            self._calls.put(None)
        super().close()

    def _run_calls(self) -> None:
        while (call := self._calls.get()) is not None:
            self._run_call(*call)
            del call  # An idle worker must not keep the arguments, which may be a model.

    def _run_call(self, future: asyncio.Future[Any], function: Callable[..., Any], arguments: tuple[Any, ...]) -> None:
        result, error = None, None
        try:
            if not future.cancelled():
                result = function(*arguments)
        except BaseException as raised:
            # A future refuses StopIteration.
            error = RuntimeError("a thread raised StopIteration") if isinstance(raised, StopIteration) else raised
        with contextlib.suppress(RuntimeError):  # The loop has closed.
            self.call_soon_threadsafe(self._finish_call, future, result, error)
        # The error's traceback holds this frame.
        del future, error

    def _finish_call(self, future: asyncio.Future[Any], result: object, error: BaseException | None) -> None:
        self._unfinished_count -= 1
        if future.cancelled():
            return
        if error is None:
            future.set_result(result)
        else:
            future.set_exception(error)
