"""The current model, and the recent steps that led to it."""

from collections import deque

from padsum.errors import PadsumError
from padsum.masking.task import IntegerVector
from padsum.protocol.aggregate import verify_aggregate
from padsum.protocol.errors import ProtocolError
from padsum.protocol.log import RoundSaved
from padsum.protocol.messages import ModelSnapshot, Publish
from padsum.protocol.model import Model, RoundSummary
from padsum.protocol.signing import compute_digest

MAX_STEP_COUNT = 32
# The steps may take this much memory, or half as much as the parameters if that is more.
MAX_STEP_BYTES = 32 * 2**20
PARAMETER_BYTES = 4


class ModelUpdateError(PadsumError):
    """A job's own arithmetic has failed. That leaves its model as it was, and affects no other job."""


def advance_model(model: Model, total: IntegerVector, summary: RoundSummary) -> Model:
    """Return the next version. Raise ModelUpdateError for any failure, such as a lack of memory."""
    try:
        return model.apply_aggregate(total, summary)
    except Exception as error:
        raise ModelUpdateError(
            f"the sum of round_id={summary.round_id} cannot be applied to the model: {type(error).__name__}: {error}"
        ) from error


def apply_step(model: Model, step: Publish) -> Model:
    """Return the model after a saved round, checked against the digests in its log entry."""
    body = step.entry.body
    if not isinstance(body, RoundSaved):
        raise ProtocolError(f"entry index={step.entry.index} is not a saved round")
    if compute_digest(step.aggregate) != body.aggregate_digest:
        raise ProtocolError(f"the aggregate of round_id={body.round_id} does not match its digest")
    total = verify_aggregate(step.aggregate, body.round_id, body.participant_ids)
    if total.size != model.task.length or not body.participant_ids:
        raise ProtocolError(f"the aggregate of round_id={body.round_id} does not fit the current model")
    successor = advance_model(model, total, body.summary)
    if successor.digest != body.model_digest:
        raise ProtocolError(f"the model of round_id={body.round_id} does not follow from the current model")
    return successor


class ModelHistory:
    """A hospital that catches up through steps can tell that the base of its pending update is an ancestor."""

    def __init__(self, model: Model) -> None:
        self.model = model
        self._steps: deque[tuple[bytes, Publish]] = deque(maxlen=MAX_STEP_COUNT)
        self._snapshot: tuple[bytes, ModelSnapshot] | None = None

    def append(self, step: Publish, model: Model) -> None:
        self._steps.append((self.model.digest, step))
        max_bytes = max(MAX_STEP_BYTES, PARAMETER_BYTES // 2 * max(self.model.task.length, model.task.length))
        self.model = model
        while sum(len(kept.aggregate) for _, kept in self._steps) > max_bytes:
            self._steps.popleft()
        if self._snapshot is not None:
            snapshot_digest, snapshot = self._snapshot
            steps = self.get_steps_since(snapshot_digest)
            if steps is None or sum(len(kept.aggregate) for kept in steps) >= len(snapshot.model):
                self._snapshot = None

    def get_catch_up(self, model_digest: bytes) -> tuple[ModelSnapshot | None, tuple[Publish, ...]]:
        """Return the messages that lead from that model to the current one.

        A snapshot is reused while it is larger than the steps since, so that its transfer can be resumed.
        """
        if (steps := self.get_steps_since(model_digest)) is not None:
            return None, steps
        if self._snapshot is None:
            model = self.model
            self._snapshot = model.digest, ModelSnapshot(model.job_id, memoryview(model.serialize()), model.digest)
        snapshot_digest, snapshot = self._snapshot
        return snapshot, self.get_steps_since(snapshot_digest) or ()

    @property
    def has_snapshot(self) -> bool:
        return self._snapshot is not None

    def release_snapshot(self) -> None:
        """Call this when no hospital may still have to resume its transfer."""
        self._snapshot = None

    def get_steps_since(self, model_digest: bytes) -> tuple[Publish, ...] | None:
        """Return the steps from that model to the current one, or None if it is not a recent version."""
        if model_digest == self.model.digest:
            return ()
        for index, (base_digest, _) in enumerate(self._steps):
            if base_digest == model_digest:
                return tuple(step for _, step in self._steps)[index:]
        return None
