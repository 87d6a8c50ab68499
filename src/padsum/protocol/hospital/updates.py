"""One job's updates between training and masking."""

import itertools
import math
from collections.abc import Callable, Container, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any, Protocol

from padsum.errors import PadsumError
from padsum.masking.task import IntegerVector
from padsum.protocol.hospital.effects import Compute
from padsum.protocol.model import Model
from padsum.protocol.plan import RoundPlan
from padsum.protocol.releases import Release

# A training update waits while an evaluation round passes.
MAX_PENDING_COUNT = 2
FIRST_RETRY_S = 1.0
MAX_RETRY_S = 60.0
# In multiples of the training's duration (journal/decisions/round-cpu.md): with a period below MAX_LEAD_PERIOD, the
# next computation starts LEAD_TIME before the expected plan, which makes its model that much older.
MAX_LEAD_PERIOD = 1.5
LEAD_TIME = 0.35


class Encoder(Protocol):
    """The part of a contributor that the protocol calls. Only `check_job` may overlap with a large `encode`."""

    def check_job(self, model: Any) -> None:
        """Raise PadsumError if this hospital will not contribute to the model's job."""

    def restore_attempts(self, model: Any, closed_round_count: int) -> None:
        """Learn the job's count in the log. An earlier process may have uploaded in the rounds since `model`."""

    def encode(
        self, contribution: Any, model: Any, encoding: bytes, honest_count: int, plan_hash: bytes
    ) -> IntegerVector:
        """Two copies of this process return the same vector for the same arguments."""

    def encode_release(self, contribution: Any, model: Any, plan: RoundPlan) -> IntegerVector:
        """Like `encode`, for a plan with `site_count`. It writes to disk, so it never runs on the protocol's thread."""

    def describe_release(self, model: Any) -> tuple[Release | None, bytes]:
        """Return what this site has of the statistic that `model` asks for: its upload's release, and the result."""

    def get_weight(self, model: Any) -> float:
        """Return the highest weight that the privacy budget affords for the next update."""

    def record_round_outcome(self, included: bool) -> None:
        """Learn whether the last encoded update is in a saved round."""


@dataclass
class PendingUpdate:
    update_id: int
    task_id: str
    base_digest: bytes
    base_round_id: int
    lineage: int
    started_at: float
    # The base was still the leader's current model at this time.
    base_current_at: float
    contribution: object = None
    duration_s: float = 0.0


class Updates:
    """An update is usable while its base is the current model, or was within the last `max_staleness_s`."""

    def __init__(self, encoder: Encoder, max_staleness_s: float, update_ids: Iterator[int] | None = None) -> None:
        """All jobs of a process share `update_ids`, which name the updates in its audit log."""
        self.problem = ""
        self.retry_at = -math.inf
        self.training_s = 0.0
        # From when the next computation may start although the ready update has not been masked.
        self.successor_at = math.inf
        # Whether the leader expects to open the next round before the last one has ended.
        self.is_pipelined = False
        # When the leader's last message arrived. The hospital's model may have been replaced since.
        self.model_current_at = math.inf
        self.max_staleness_s = max_staleness_s
        self._encoder = encoder
        self._pending: dict[str, PendingUpdate] = {}
        self._computing: PendingUpdate | None = None
        self._update_ids = update_ids or itertools.count(1)
        self._lineage = 0
        self._retry_delay_s = FIRST_RETRY_S
        self.is_job_refused = self.has_job_ended = False
        self._pending_round_id: int | None = None
        self._claimed_round_count, self._claimed_at = 0, -math.inf
        # The value of `successor_at` for the next update.
        self._next_successor_at = math.inf

    def handle_model(self, model: Model, is_descendant: bool) -> None:
        if not is_descendant:
            self._lineage += 1
            self._pending.clear()
        self.retry_at = -math.inf
        self.check_job(model)

    def check_job(self, model: Model) -> None:
        try:
            self._encoder.check_job(model)
        except PadsumError as error:
            # A finished or stopped job needs no update.
            self.is_job_refused, self.problem = True, "" if model.is_finished or self.has_job_ended else str(error)
        else:
            if self.is_job_refused:
                self.is_job_refused, self.problem = False, ""

    def handle_acceptance(self, model: Model, closed_round_count: int) -> None:
        self._encoder.restore_attempts(model, closed_round_count)

    def get_deadline(self, now: float) -> float:
        """Return the next time at which readiness can change, or a computation start, without any input."""
        times = [self.successor_at, self.retry_at, *map(self._get_offer_end, self._pending.values())]
        return min((time for time in times if time > now), default=math.inf)

    def get_weight(self, model: Model) -> float:
        return 1.0 if self.is_job_refused else self._encoder.get_weight(model)

    def describe_release(self, model: Model) -> tuple[Release | None, bytes]:
        return self._encoder.describe_release(model) if model.is_release() else (None, b"")

    def is_ready(self, model: Model, now: float) -> bool:
        update = self._pending.get(model.task.task_id)
        return (
            update is not None
            and not self.is_job_refused
            and (update.base_digest == model.digest or now <= update.base_current_at + self.max_staleness_s)
        )

    def can_offer(self, model: Model, now: float, has_active_rounds: bool) -> bool:
        """Return whether the update is ready and will still be when a plan arrives, possibly behind the next version.

        After an outage the updates of all hospitals expire together, and their declines would lose the round.
        """
        if not self.is_ready(model, now):
            return False
        update = self._pending[model.task.task_id]
        return now < self._get_offer_end(update) or (update.base_digest == model.digest and not has_active_rounds)

    def start_computation(self, model: Model, round_id: int, now: float) -> Compute | None:
        """Unless `is_pipelined`, training waits for the outcome of the last upload and starts from the next version."""
        is_busy = self._computing is not None or (self._pending_round_id is not None and not self.is_pipelined)
        if is_busy or self.is_job_refused or now < self.retry_at or model.is_finished:
            return None
        if self.can_offer(model, now, has_active_rounds=False) and not (self.is_pipelined and now >= self.successor_at):
            return None
        self.successor_at = math.inf
        self._computing = PendingUpdate(
            next(self._update_ids),
            model.task.task_id,
            model.digest,
            round_id,
            self._lineage,
            now,
            min(now, self.model_current_at),
        )
        return Compute(model)

    def handle_contribution(self, result: object, now: float) -> None:
        """`result` is the contribution, or the PadsumError that prevented it. The leader learns `now`."""
        update, self._computing = self._computing, None
        if isinstance(result, PadsumError):
            self.problem, self.retry_at = "" if self.has_job_ended else str(result), now + self._retry_delay_s
            self._retry_delay_s = min(2 * self._retry_delay_s, MAX_RETRY_S)
        elif update is not None and update.lineage == self._lineage:
            update.contribution, update.duration_s = result, now - update.started_at
            self.problem = self.problem if self.is_job_refused else ""
            self._retry_delay_s, self.training_s = FIRST_RETRY_S, update.duration_s
            self.successor_at, self._next_successor_at = self._next_successor_at, math.inf
            self._pending.pop(update.task_id, None)
            self._pending[update.task_id] = update
            if len(self._pending) > MAX_PENDING_COUNT:
                del self._pending[next(iter(self._pending))]

    def record_claim(self, model: Model, round_count: int, now: float) -> None:
        """The last of the job's `round_count` rounds claims the ready update. The hospital may have missed some."""
        duration_s = self._pending[model.task.task_id].duration_s
        period_s = (now - self._claimed_at) / max(round_count - self._claimed_round_count, 1)
        self._claimed_round_count, self._claimed_at, self._next_successor_at = round_count, now, math.inf
        if period_s < MAX_LEAD_PERIOD * duration_s:
            self._next_successor_at = now + period_s - LEAD_TIME * duration_s

    def take_update(self, model: Model, plan: RoundPlan) -> tuple[PendingUpdate, Callable[[], IntegerVector]]:
        """Forget the pending update, so that it is masked once at most. Also return a function that quantizes it."""
        update, self._pending_round_id = self._pending.pop(model.task.task_id), plan.round_id
        if plan.site_count:
            return update, partial(self._encoder.encode_release, update.contribution, model, plan)
        plan_values = plan.encoding or b"", plan.policy.min_honest_participants, plan.plan_hash
        return update, partial(self._encoder.encode, update.contribution, model, *plan_values)

    def record_outcome(self, active_round_ids: Container[int], included_round_id: int) -> None:
        """Tell the encoder whether the last upload was saved, once its round is no longer active."""
        if self._pending_round_id is not None and self._pending_round_id not in active_round_ids:
            self._encoder.record_round_outcome(self._pending_round_id == included_round_id)
            self._pending_round_id = None

    def _get_offer_end(self, update: PendingUpdate) -> float:
        margin_s = (self.max_staleness_s - update.duration_s) / 4
        return update.base_current_at + self.max_staleness_s - max(margin_s, 0.0)
