"""Runs one job's computations on the hospital's training workers."""

import asyncio
from collections.abc import Callable

from padsum.clock import get_monotonic_time
from padsum.errors import PadsumError
from padsum.hospital.environment import HospitalEnvironment
from padsum.hospital.status import WORKER_WAIT_TEXT
from padsum.hospital.threads import call_in_thread
from padsum.hospital.training import TrainingExecutor, WorkerLease
from padsum.learning.contributor import Contribution, Contributor
from padsum.learning.model import GlobalModel


class JobRunner:
    """`check_storage` runs before each computation, and raises OSError if its result could not be sent."""

    def __init__(
        self,
        contributor: Contributor,
        executor: TrainingExecutor,
        environment: HospitalEnvironment,
        check_storage: Callable[[], None],
    ) -> None:
        self.contributor = contributor
        self.activity = ""  # For the site's status. It is empty between computations.
        self._executor = executor
        self._environment = environment
        self._check_storage = check_storage
        self._lease: WorkerLease | None = None

    async def compute_contribution(self, model: GlobalModel) -> Contribution | PadsumError:
        """Return at the time that the readiness schedule chooses.

        The worker is held as long, or the next job's start would show when this computation has really ended.
        """
        self.activity = WORKER_WAIT_TEXT
        try:
            async with self._executor.acquire_worker(self.contributor.estimate_duration(model)) as self._lease:
                self.activity, started_at = "training", get_monotonic_time()
                if isinstance(result := await self._compute_in_thread(model), PadsumError):
                    return result
                busy_s, delay_s = get_monotonic_time() - started_at, self._environment.get_training_delay(model)
                duration_s = self.contributor.choose_duration(result, busy_s + delay_s)
                await _sleep_until(started_at + duration_s * (busy_s / (busy_s + delay_s) if delay_s else 1))
            await _sleep_until(started_at + duration_s)
            return result
        finally:
            self.activity = ""

    def release_worker(self) -> None:
        """Call when the job ends, which is a public time. A call that still waits keeps its turn."""
        if self._lease is not None and self._lease.is_granted.is_set():
            self._executor.release_worker(self._lease)

    async def _compute_in_thread(self, model: GlobalModel) -> Contribution | PadsumError:
        def compute() -> Contribution:
            self._check_storage()
            return self.contributor.compute(model)

        return await call_in_thread(self._environment.start_thread, compute, "training", model.job_id)


async def _sleep_until(deadline: float) -> None:
    if (remaining_s := deadline - get_monotonic_time()) > 0:
        await asyncio.sleep(remaining_s)
