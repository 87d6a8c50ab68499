"""Takes a large round's arithmetic off the event loop of a coordinator or an aggregator."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeVar

from padsum.masking import task

Result = TypeVar("Result")


@dataclass(frozen=True)
class Calculate:
    """Call `compute` in another thread, and then `finish` with its result in the protocol's thread."""

    compute: Callable[[], Any]
    finish: Callable[[Any], None]


class CalculationQueue:
    """Runs one round's calculations one at a time and in order, so they can share data that nothing else touches.

    `start` gets each one when it is due. Those of a small round run at once instead.
    """

    def __init__(self, value_count: int, start: Callable[[Calculate], None]) -> None:
        self._is_threaded = value_count >= task.MIN_THREADED_VALUE_COUNT
        self._start = start
        # The first one has started.
        self._pending: deque[Calculate] = deque()

    @property
    def is_busy(self) -> bool:
        return bool(self._pending)

    def submit(self, compute: Callable[[], Result], finish: Callable[[Result], None]) -> None:
        if not self._is_threaded:
            finish(compute())
            return
        self._pending.append(Calculate(compute, finish))
        if len(self._pending) == 1:
            self._start(Calculate(compute, self._finish_first))

    def _finish_first(self, result: object) -> None:
        finished = self._pending.popleft()
        if self._pending:
            self._start(Calculate(self._pending[0].compute, self._finish_first))
        finished.finish(result)
