"""Runs the disk access of PlanDraws in one thread, so that a hung disk delays only the draws of plans."""

import asyncio
import math
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar

from padsum.clock import get_monotonic_time
from padsum.key_server.plan_draws import PlanDraws

# The disk counts as hung once one call has run for this long.
WRITE_TIMEOUT_S = 1.0

Result = TypeVar("Result")


class DrawRecorder:
    def __init__(self, clock: Callable[[], float]) -> None:
        self._draws = PlanDraws()
        self._clock = clock
        self._executor = ThreadPoolExecutor(1, "plan-draws")
        self._started_at = math.inf
        self._removal: Future[None] | None = None

    @property
    def is_hung(self) -> bool:
        return get_monotonic_time() > self._started_at + WRITE_TIMEOUT_S

    def can_serve_plans(self, timeout_s: float) -> bool:
        return not self.is_hung and self._draws.can_serve_plans(timeout_s, self._clock())

    async def open_file(self, data_directory: Path) -> None:
        await asyncio.wrap_future(self._submit_call(partial(self._draws.open_file, data_directory)))

    async def close_file(self) -> None:
        """No draw may follow."""
        try:
            await asyncio.wrap_future(self._submit_call(self._draws.close_file))
        finally:
            # No write may outlast the directory lock, even after a second cancellation.
            self._executor.shutdown()

    async def claim_links(
        self, sender_id: int, plan_hash: bytes, peer_ids: Sequence[int], timeout_s: float
    ) -> list[int]:
        if self.is_hung:
            return []
        claim = partial(self._draws.claim_links, sender_id, plan_hash, peer_ids, timeout_s)
        return await asyncio.wrap_future(self._submit_call(claim))

    def schedule_removal(self) -> None:
        """Start `PlanDraws.remove_expired`, unless the previous call still runs. Raise that call's exception."""
        if self._removal is not None:
            if not self._removal.done():
                return
            self._removal.result()
        self._removal = self._submit_call(self._draws.remove_expired)

    def _submit_call(self, call: Callable[[float], Result]) -> Future[Result]:
        def run_call() -> Result:
            self._started_at = get_monotonic_time()
            try:
                return call(self._clock())
            finally:
                self._started_at = math.inf

        return self._executor.submit(run_call)
