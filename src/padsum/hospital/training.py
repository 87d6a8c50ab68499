"""The training workers, which are the one queue that a hospital's jobs share."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field


@dataclass(eq=False)
class WorkerLease:
    is_short: bool
    is_granted: asyncio.Event = field(default_factory=asyncio.Event)


class TrainingExecutor:
    """Grants workers in the order of the requests, and keeps one for calls that take at most `short_call_s`.

    A call that outlasts that time on the kept worker counts as one of the others from then on, even beyond their
    number. So a plug-in that hangs delays a short call by `short_call_s` at most.
    """

    def __init__(self, worker_count: int, short_call_s: float) -> None:
        self._worker_count = worker_count
        self._short_call_s = short_call_s
        self._waiting: list[WorkerLease] = []
        self._running: set[WorkerLease] = set()
        self._short_lease: WorkerLease | None = None

    def set_worker_count(self, worker_count: int) -> None:
        self._worker_count = worker_count
        self._grant_workers()

    @asynccontextmanager
    async def acquire_worker(self, expected_duration_s: float) -> AsyncIterator[WorkerLease]:
        """Other jobs' timing shows `expected_duration_s` and the time of the release, so both must be public."""
        self._waiting.append(lease := WorkerLease(expected_duration_s <= self._short_call_s))
        try:
            self._grant_workers()
            await lease.is_granted.wait()
            yield lease
        finally:
            self.release_worker(lease)

    def release_worker(self, lease: WorkerLease) -> None:
        """A repeated call has no effect."""
        if lease is self._short_lease:
            self._short_lease = None
        self._running.discard(lease)
        self._waiting = [item for item in self._waiting if item is not lease]
        self._grant_workers()

    def _grant_workers(self) -> None:
        for lease in self._waiting:
            if len(self._running) < self._worker_count - 1:
                self._running.add(lease)
            elif lease.is_short and self._short_lease is None:
                self._short_lease = lease
                asyncio.get_running_loop().call_later(self._short_call_s, self._handle_overrun, lease)
            else:
                continue
            lease.is_granted.set()
        self._waiting = [lease for lease in self._waiting if not lease.is_granted.is_set()]

    def _handle_overrun(self, lease: WorkerLease) -> None:
        if lease is self._short_lease:
            self._short_lease = None
            self._running.add(lease)
            self._grant_workers()
