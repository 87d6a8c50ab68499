"""Worker processes that each have their own connection, so that a worker's death always ends a wait for it.

The workers of a ProcessPoolExecutor share one pipe, and a result that a killed one has sent in part blocks it forever.
"""

import multiprocessing
import os
import signal
import threading
from collections import deque
from collections.abc import Callable, Generator, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from itertools import islice
from multiprocessing.connection import Connection, wait
from typing import Any, Generic, TypeVar

from padsum.datasets.dataset import DataError

Argument = TypeVar("Argument")
Result = TypeVar("Result")


@dataclass
class _Call(Generic[Argument]):
    """`reply` is the exception or None, and the result."""

    argument: Argument
    reply: tuple[Exception | None, Any] | None = None


def map_until_crash(
    function: Callable[[Argument], Result], arguments: Iterator[Argument], worker_count: int, module_name: str
) -> Generator[Result, None, list[Argument]]:
    """Yield the results in order. Return the arguments in progress when a worker died: one if `worker_count` is 1.

    The workers are forks of a process that has imported `module_name`.
    """
    multiprocessing.get_context("forkserver").set_forkserver_preload([module_name])
    calls: deque[_Call[Argument]] = deque()
    calls_by_connection: dict[Connection, _Call[Argument]] = {}
    with ExitStack() as stack:
        try:
            idle_connections = [stack.enter_context(_start_worker(function)) for _ in range(worker_count)]
            for connection in idle_connections:
                connection.recv()
        except (EOFError, ConnectionError) as error:
            raise DataError("worker processes cannot start; a calling script needs a `__main__` guard") from error
        while True:
            new_count = min(len(idle_connections), 2 * worker_count - 1 - len(calls))
            new_calls = [_Call(argument) for argument in islice(arguments, new_count)]
            calls += new_calls
            if not calls:
                return []
            try:
                for call in new_calls:
                    calls_by_connection[connection := idle_connections.pop()] = call
                    connection.send(call.argument)
                ready = wait(list(calls_by_connection), None if calls[0].reply is None else 0)
                for connection in [item for item in calls_by_connection if item in ready]:
                    calls_by_connection.pop(connection).reply = connection.recv()
                    idle_connections.append(connection)
            except (EOFError, OSError):
                return [call.argument for call in calls]
            # A worker that has just replied gets its next argument before the caller takes its time over a result.
            if not ready and (reply := calls[0].reply) is not None:
                calls.popleft()
                if reply[0] is not None:
                    raise reply[0]
                yield reply[1]


@contextmanager
def _start_worker(function: Callable[[Any], Any]) -> Iterator[Connection]:
    """A worker whose start is interrupted exits when its connection closes."""
    context = multiprocessing.get_context("forkserver")
    connection, worker_connection = context.Pipe()
    with connection:
        with worker_connection:
            process = context.Process(target=_serve_calls, args=(function, worker_connection))
            process.start()
        try:
            yield connection
        finally:
            if process.is_alive():
                process.kill()
            process.join()


def _serve_calls(function: Callable[[Any], Any], connection: Connection) -> None:
    def exit_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_with_parent, daemon=True).start()
    with suppress(EOFError, ConnectionError):
        connection.send(None)
        while True:
            argument = connection.recv()
            try:
                reply = None, function(argument)
            except Exception as error:
                connection.send((error, None))
            else:
                connection.send(reply)
