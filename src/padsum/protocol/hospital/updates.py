"""A hospital's updates between training and masking."""

import math
from dataclasses import dataclass
from typing import Any, Protocol

from padsum.errors import PadsumError
from padsum.masking.task import IntegerVector
from padsum.protocol.hospital.effects import Compute
from padsum.protocol.model import Model

# A training update waits while an evaluation round passes.
MAX_PENDING_COUNT = 2
FIRST_RETRY_S = 1.0
MAX_RETRY_S = 60.0


class Encoder(Protocol):
    """The part of a contributor that runs on the protocol's thread."""

    def check_job(self, model: Any, closed_round_count: int) -> None:
        """Raise PadsumError if this hospital will not contribute to the model's job."""

    def encode(self, contribution: Any, model: Any) -> IntegerVector: ...

    def settle(self, included: bool) -> None:
        """Learn whether the last encoded update is in a saved round."""


@dataclass
class PendingUpdate:
    update_id: int
    task_id: str
    base_digest: bytes
    base_round_id: int
    lineage: int
    started_at: float
    contribution: object = None


class Updates:
    """An update is usable while its base is the current model, or an ancestor and at most `max_staleness_s` old."""

    def __init__(self, encoder: Encoder, max_staleness_s: float) -> None:
        self.problem = ""
        self.retry_at = -math.inf
        self._encoder = encoder
        self._max_staleness_s = max_staleness_s
        self._pending: dict[str, PendingUpdate] = {}
        self._computing: PendingUpdate | None = None
        self._update_count = 0
        self._lineage = 0
        self._retry_delay_s = FIRST_RETRY_S
        self._is_job_refused = False
        self._unsettled_round_id: int | None = None

    def handle_model(self, model: Model, is_descendant: bool, closed_round_count: int) -> None:
        if not is_descendant:
            self._lineage += 1
            self._pending.clear()
        self.retry_at = -math.inf
        try:
            self._encoder.check_job(model, closed_round_count)
        except PadsumError as error:
            self._is_job_refused, self.problem = True, str(error)
        else:
            if self._is_job_refused:
                self._is_job_refused, self.problem = False, ""

    def is_ready(self, model: Model, now: float) -> bool:
        update = self._pending.get(model.task.task_id)
        return (
            update is not None
            and not self._is_job_refused
            and (update.base_digest == model.digest or now <= update.started_at + self._max_staleness_s)
        )

    def start_computation(self, model: Model, round_id: int, now: float) -> Compute | None:
        """After an upload, training waits for the round's outcome, so that it starts from the next version."""
        is_busy = self._computing is not None or self._unsettled_round_id is not None
        if is_busy or self._is_job_refused or now < self.retry_at or model.is_finished or self.is_ready(model, now):
            return None
        self._update_count += 1
        self._computing = PendingUpdate(
            self._update_count, model.task.task_id, model.digest, round_id, self._lineage, now
        )
        return Compute(model)

    def handle_contribution(self, result: object, now: float) -> None:
        """`result` is the contribution, or the PadsumError that prevented it."""
        update, self._computing = self._computing, None
        if isinstance(result, PadsumError):
            self.problem, self.retry_at = str(result), now + self._retry_delay_s
            self._retry_delay_s = min(2 * self._retry_delay_s, MAX_RETRY_S)
        elif update is not None and update.lineage == self._lineage:
            self.problem = self.problem if self._is_job_refused else ""
            self._retry_delay_s = FIRST_RETRY_S
            update.contribution = result
            self._pending.pop(update.task_id, None)
            self._pending[update.task_id] = update
            if len(self._pending) > MAX_PENDING_COUNT:
                del self._pending[next(iter(self._pending))]

    def take_update(self, model: Model, round_id: int) -> tuple[PendingUpdate, IntegerVector]:
        """Quantize the pending update and forget it, so that it is masked once at most."""
        update = self._pending.pop(model.task.task_id)
        vector = self._encoder.encode(update.contribution, model)
        self._unsettled_round_id = round_id
        return update, vector

    def settle(self, ended_round_id: int, included_round_id: int) -> None:
        if self._unsettled_round_id is not None and self._unsettled_round_id <= ended_round_id:
            self._encoder.settle(self._unsettled_round_id == included_round_id)
            self._unsettled_round_id = None
