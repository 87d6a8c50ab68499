"""A thread for file operations that may never return."""

import queue
import threading
import weakref
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeAlias

_TaskQueue: TypeAlias = queue.SimpleQueue[tuple[Callable[[], None], Future[None]] | None]


class WriterThread:
    """Runs tasks in order. Unlike a ThreadPoolExecutor's thread, it is not joined at the interpreter's exit.

    The caller serializes the calls of the methods. Any thread may read `is_stalled`.
    """

    def __init__(self, name: str) -> None:
        self._name = name
        self._tasks: _TaskQueue | None = None
        self._backlog: deque[Future[None]] = deque()
        self._last_overdue: Future[None] | None = None

    @property
    def is_stalled(self) -> bool:
        return self._last_overdue is not None and not self._last_overdue.done()

    def count_backlog(self) -> int:
        """Return the number of tasks that have outlasted their timeout, and are still unfinished."""
        while self._backlog and self._backlog[0].done():
            self._backlog.popleft()
        return len(self._backlog)

    def run_task(self, task: Callable[[], None], timeout_s: float) -> bool:
        """Return whether `task` has finished within `timeout_s`. Otherwise it joins the backlog."""
        if self._tasks is None:
            tasks: _TaskQueue = queue.SimpleQueue()
            threading.Thread(target=_run_tasks, args=(tasks,), name=self._name, daemon=True).start()
            weakref.finalize(self, tasks.put, None)
            self._tasks = tasks
        self._tasks.put((task, future := Future[None]()))
        try:
            future.result(timeout_s)
        except TimeoutError:
            self._backlog.append(future)
            self._last_overdue = future
            return False
        return True


def _run_tasks(tasks: _TaskQueue) -> None:
    for task, future in iter(tasks.get, None):
        try:
            future.set_result(task())
        except Exception as error:
            future.set_exception(error)
        del task, future  # The task may refer to the WriterThread, whose collection ends this thread.
