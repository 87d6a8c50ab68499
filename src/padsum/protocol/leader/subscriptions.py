"""One job's cohort, and how far each of its members has followed the job."""

import statistics
from bisect import bisect_right
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field

from padsum.protocol.messages import Abstention, StatisticPart, Status, Subscribe, Unsubscribe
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

    number: int
    model_digest: bytes
    import_id: str
    revision: int | None = None
    status: Status | None = None
    # The last plan that asked for an update, and that request until the upload arrives.
    contributor_round_id: int = 0
    upload_request: UploadRequest | None = None
    # The last round that ended while its response was outstanding.
    overdue_round_id: int = 0
    # Those of the hospital's StatisticPart messages so far.
    statistic_parts: list[bytes] = field(default_factory=list)
    has_last_part: bool = False

    def get_statistic_parts(self) -> tuple[bytes, ...]:
        """Return none until all have arrived."""
        return tuple(self.statistic_parts) if self.has_last_part else ()


class Subscriptions:
    def __init__(self) -> None:
        self.cohort_ids: frozenset[int] = frozenset()
        self.by_hospital: dict[int, Subscription] = {}
        # The connected members that have declined a subscription.
        self.refusals: dict[int, Unsubscribe] = {}
        # What each member last reported, also after its session has ended.
        self.abstentions: dict[int, Abstention | None] = {}
        # By hospital ID, the round of an unanswered HolderProbe.
        self.probed_round_ids: dict[int, int] = {}
        self._ended_round_ids: deque[int] = deque(maxlen=MAX_LAG_COUNT)

    def set_cohort(self, cohort_ids: frozenset[int]) -> frozenset[int]:
        """Return the hospitals that are no longer members."""
        former_ids, self.cohort_ids = self.cohort_ids - cohort_ids, cohort_ids
        for hospital_id in former_ids:
            self.remove_hospital(hospital_id)
            self.abstentions.pop(hospital_id, None)
        return former_ids

    def add_subscription(self, hospital_id: int, request: Subscribe) -> Subscription:
        if self.abstentions.get(hospital_id) != "paused":
            self.abstentions[hospital_id] = None
        self.by_hospital[hospital_id] = Subscription(
            request.subscription_number, request.model_digest, request.import_id, request.revision
        )
        return self.by_hospital[hospital_id]

    def add_refusal(self, hospital_id: int, refusal: Unsubscribe) -> None:
        self.by_hospital.pop(hospital_id, None)
        if hospital_id in self.cohort_ids:
            self.refusals[hospital_id], self.abstentions[hospital_id] = refusal, refusal.abstention

    def add_statistic_part(self, hospital_id: int, part: StatisticPart) -> None:
        """The equal parts of all hospitals share their memory."""
        if (subscription := self.by_hospital.get(hospital_id)) and part.index <= len(subscription.statistic_parts):
            known_parts = (
                data for item in self.by_hospital.values() for data in item.statistic_parts[part.index :][:1]
            )
            data = next((data for data in known_parts if data == part.data), part.data)
            subscription.statistic_parts[part.index :], subscription.has_last_part = [data], part.is_last

    def remove_hospital(self, hospital_id: int) -> None:
        for table in (self.by_hospital, self.refusals, self.probed_round_ids):
            table.pop(hospital_id, None)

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
        subscription = self.by_hospital.get(hospital_id)
        if subscription is None or (request := subscription.upload_request) is None or request.round_id != round_id:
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
        return {key for key in hospital_ids if self._is_lagging(key, round_id)}

    def record_round_end(self, round_id: int, model_digest: bytes, overdue_ids: Iterable[int]) -> None:
        """Call this when the round's outcome is sent to all subscribers. `overdue_ids` are connected."""
        self._ended_round_ids.append(round_id)
        for subscription in self.by_hospital.values():
            subscription.model_digest = model_digest
        for hospital_id in overdue_ids:
            if hospital_id in self.by_hospital:
                self.by_hospital[hospital_id].overdue_round_id = round_id
            else:
                self.probed_round_ids[hospital_id] = round_id

    def _is_lagging(self, hospital_id: int, round_id: int) -> bool:
        if hospital_id not in self.by_hospital:
            return self.probed_round_ids.get(hospital_id, 0) >= round_id
        return (status := self.get_status(hospital_id)) is None or status.ended_round_id < round_id
