"""What the leader asks its daemon to do, in order."""

from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass

from padsum.events import Event
from padsum.protocol.calculations import Calculate
from padsum.protocol.log import Body
from padsum.protocol.messages import CoordinatorMessage


@dataclass(frozen=True)
class Send:
    """Only messages with the same `job_id` must stay in order."""

    hospital_ids: Collection[int]
    message: CoordinatorMessage
    job_id: str = ""


@dataclass(frozen=True)
class Commit:
    """Fsync `blobs` at a majority, then commit `body`. Answer with `handle_commit` or `handle_commit_refusal`."""

    body: Body
    blobs: tuple[bytes, ...] = ()


@dataclass(frozen=True)
class Fence:
    """Run a transaction that compares the leader's term. Answer with `handle_fence` if it succeeds."""


@dataclass(frozen=True)
class FetchPartialSums:
    """`sender_ids` is by aggregator ID. Answer with `handle_partial_sum` or `handle_aggregator_loss` for each."""

    round_id: int
    sender_ids: dict[int, tuple[int, ...]]


@dataclass(frozen=True)
class QuarantineAggregator:
    """Have this aggregator forward uploads instead of adding them."""

    aggregator_id: int
    reason: str


@dataclass(frozen=True)
class DecodeSum:
    """Call `compute`, in any thread, in the job's boundary. Its time is linear in `value_count`.

    Then answer with `handle_decoded_sum`, also after a failure.
    """

    round_id: int
    value_count: int
    compute: Callable[[], None]


@dataclass(frozen=True)
class PauseJob:
    """The job has a `model_problem`, and opens no round until it has been paused and resumed."""

    job_id: str


@dataclass(frozen=True)
class RecordEvent:
    event: Event


@dataclass(frozen=True)
class CalculateForJob(Calculate):
    """Answer with `handle_calculation`, unless `compute` raises an exception in the job's boundary."""

    job_id: str


Effect = (
    Send
    | Commit
    | Fence
    | FetchPartialSums
    | QuarantineAggregator
    | CalculateForJob
    | DecodeSum
    | PauseJob
    | RecordEvent
)


def set_job_id(effects: Iterable[Effect], job_id: str) -> list[Effect]:
    return [Send(item.hospital_ids, item.message, job_id) if isinstance(item, Send) else item for item in effects]
