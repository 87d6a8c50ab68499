"""How far each accepted hospital has followed one job."""

import statistics
from bisect import bisect_right
from collections import deque
from collections.abc import Container, Iterable
from dataclasses import dataclass

from padsum.protocol.messages import Status
from padsum.protocol.plan import RoundPlan
from padsum.scheduling.settings import MAX_ACTIVE_ROUND_COUNT

MAX_LAG_COUNT = 32


@dataclass(frozen=True)
class UploadRequest:
    round_id: int
    value_count: int
    sent_at: float


@dataclass
class Subscription:
    """`model_digest` is what the hospital has once it has read all messages."""

    model_digest: bytes
    status: Status | None = None
    # The last plan that asked for an update, and that request until the upload arrives.
    contributor_round_id: int = 0
    upload_request: UploadRequest | None = None
    # The last round that ended while its response was outstanding.
    overdue_round_id: int = 0


class Subscriptions:
    def __init__(self) -> None:
        self.by_hospital: dict[int, Subscription] = {}
        self._ended_round_ids: deque[int] = deque(maxlen=MAX_LAG_COUNT)

    def get_status(self, hospital_id: int) -> Status | None:
        return self.by_hospital[hospital_id].status if hospital_id in self.by_hospital else None

    def get_training_duration(self, hospital_ids: Iterable[int]) -> float:
        return statistics.median(
            0.0 if item is None else item.training_s for item in map(self.get_status, hospital_ids)
        )

    def record_plan(self, plan: RoundPlan, now: float) -> None:
        request = UploadRequest(plan.round_id, plan.task.length, now)
        for hospital_id in plan.layout.contributor_ids:
            subscription = self.by_hospital[hospital_id]
            subscription.contributor_round_id, subscription.upload_request = plan.round_id, request

    def pop_upload_request(self, hospital_id: int, round_id: int) -> UploadRequest | None:
        subscription = self.by_hospital[hospital_id]
        if (request := subscription.upload_request) is None or request.round_id != round_id:
            return None
        subscription.upload_request = None
        return request

    def count_lag(self, status: Status) -> int:
        """Return how many of the job's rounds have ended since `status`, up to MAX_LAG_COUNT."""
        return len(self._ended_round_ids) - bisect_right(self._ended_round_ids, status.ended_round_id)

    def is_up_to_date(self, subscription: Subscription, status: Status) -> bool:
        """A hospital must have seen the end of a round that it left unanswered, and of all but the latest rounds."""
        return (
            status.ended_round_id >= subscription.overdue_round_id and self.count_lag(status) <= MAX_ACTIVE_ROUND_COUNT
        )

    def select_lagging_ids(self, hospital_ids: Iterable[int], round_id: int) -> set[int]:
        """Return those of `hospital_ids` that are connected and have not reported the end of `round_id`."""
        return {
            hospital_id
            for hospital_id in self.by_hospital.keys() & hospital_ids
            if (status := self.get_status(hospital_id)) is None or status.ended_round_id < round_id
        }

    def record_round_end(self, round_id: int, model_digest: bytes, overdue_ids: Container[int]) -> None:
        """Call this when the round's outcome is sent to all subscribers."""
        self._ended_round_ids.append(round_id)
        for hospital_id, subscription in self.by_hospital.items():
            subscription.model_digest = model_digest
            if hospital_id in overdue_ids:
                subscription.overdue_round_id = round_id
