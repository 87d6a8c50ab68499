"""A priority queue of timers, so that a poll touches only the jobs and rounds that are due."""

import heapq
import math
from typing import Generic, TypeVar

Key = TypeVar("Key", int, str)


class DeadlineQueue(Generic[Key]):
    """Each key has at most one deadline."""

    def __init__(self) -> None:
        self._deadlines: dict[Key, float] = {}
        # It also has replaced deadlines, which are dropped when they reach the top or outnumber the others.
        self._heap: list[tuple[float, Key]] = []

    @property
    def deadline(self) -> float:
        """The earliest one, or infinity."""
        heap = self._heap
        while heap and self._deadlines.get(heap[0][1]) != heap[0][0]:
            heapq.heappop(heap)
        return heap[0][0] if heap else math.inf

    def set_deadline(self, key: Key, deadline: float) -> None:
        """An infinite `deadline` removes `key`."""
        if deadline == math.inf:
            self._deadlines.pop(key, None)
        elif deadline != self._deadlines.get(key):
            self._deadlines[key] = deadline
            heapq.heappush(self._heap, (deadline, key))
        if len(self._heap) > 2 * len(self._deadlines):
            self._heap = sorted(zip(self._deadlines.values(), self._deadlines, strict=True))

    def pop_due_keys(self, now: float) -> list[Key]:
        """Remove and return the keys with a deadline up to `now`, the earliest first."""
        keys = []
        while self.deadline <= now:
            keys.append(key := heapq.heappop(self._heap)[1])
            del self._deadlines[key]
        return keys
