"""Keeps a job's inputs in order while its large arithmetic runs off the protocol's thread.

The handler of an input is a generator. It yields a function for the daemon to call, and gets the result.
"""

from collections import deque
from collections.abc import Callable, Generator
from typing import Any, TypeAlias, TypeVar, cast

from padsum.errors import PadsumError
from padsum.masking import task
from padsum.protocol.errors import ProtocolError
from padsum.protocol.hospital.effects import Calculate
from padsum.protocol.messages import CoordinatorMessage, Publish
from padsum.protocol.round_messages import Open
from padsum.scheduling.settings import MAX_ACTIVE_ROUND_COUNT

# By job. The leader sends a few for each contributor of each active round.
MAX_QUEUED_INPUT_COUNT = 16_384
# A hospital that falls further behind takes a snapshot instead.
MAX_QUEUED_SUM_COUNT = MAX_ACTIVE_ROUND_COUNT + 1

Result = TypeVar("Result")
Steps: TypeAlias = Generator[Callable[[], object], Any, Result]


def calculate(value_count: int, compute: Callable[[], Result]) -> Steps[Result]:
    """Return `compute()`. Meanwhile other jobs go on, and the session, the subscription or the round may end."""
    if value_count < task.MIN_THREADED_VALUE_COUNT:
        return compute()
    if isinstance(result := (yield compute), PadsumError):
        raise result
    return cast(Result, result)


class JobInputs:
    """The methods that run handlers return the Calculate effect at which the job is suspended, if any."""

    def __init__(self) -> None:
        # By job ID, each handler with its message. The first one is suspended.
        self._queues: dict[str, deque[tuple[Steps[None], CoordinatorMessage | None]]] = {}
        # By round ID, the jobs of the plans in `_queues`.
        self.planned_job_ids: dict[int, str] = {}

    def is_suspended(self, job_id: str) -> bool:
        return job_id in self._queues

    def check_capacity(self, job_id: str, message: CoordinatorMessage, is_subscribed: bool) -> None:
        """Raise ProtocolError if `message` would exceed a limit on memory. A catch-up has its own limit."""
        if (queue := self._queues.get(job_id)) is None:
            return
        if len(queue) >= MAX_QUEUED_INPUT_COUNT:
            raise ProtocolError(f"job_id={job_id} already has {len(queue)} unread messages at this hospital")
        is_sum = is_subscribed and isinstance(message, Publish)
        if is_sum and sum(isinstance(item, Publish) for _, item in queue) >= MAX_QUEUED_SUM_COUNT:
            raise ProtocolError(f"this hospital has yet to apply {MAX_QUEUED_SUM_COUNT} sums of job_id={job_id}")

    def add_input(self, job_id: str, steps: Steps[None], message: CoordinatorMessage | None = None) -> list[Calculate]:
        if (queue := self._queues.get(job_id)) is not None:
            queue.append((steps, message))
            if isinstance(message, Open):
                self.planned_job_ids[message.plan.round_id] = job_id
        elif (compute := next(steps, None)) is not None:
            self._queues[job_id] = deque([(steps, message)])
            return [Calculate(job_id, compute)]
        return []

    def handle_result(self, job_id: str, result: object) -> list[Calculate]:
        queue = self._queues[job_id]
        while queue:
            steps, message = queue[0]
            if isinstance(message, Open):
                self.planned_job_ids.pop(message.plan.round_id, None)
            try:
                return [Calculate(job_id, steps.send(result))]
            except StopIteration:
                queue.popleft()
                result = None
        del self._queues[job_id]
        return []
