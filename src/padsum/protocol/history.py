"""The current model, and the recent steps that led to it."""

from collections import deque

from padsum.protocol.aggregate import decode_aggregate
from padsum.protocol.errors import ProtocolError
from padsum.protocol.log import RoundSaved
from padsum.protocol.messages import Publish
from padsum.protocol.model import Model
from padsum.protocol.signing import compute_digest

MAX_STEP_COUNT = 32
MAX_STEP_BYTES = 32 * 2**20


def apply_step(model: Model, step: Publish) -> Model:
    """Return the model after a saved round, checked against the digests in its log entry."""
    body = step.entry.body
    if not isinstance(body, RoundSaved):
        raise ProtocolError(f"entry index={step.entry.index} is not a saved round")
    if compute_digest(step.aggregate) != body.aggregate_digest:
        raise ProtocolError(f"the aggregate of round_id={body.round_id} does not match its digest")
    total = decode_aggregate(step.aggregate)
    if total.size != model.task.length or not body.participant_ids:
        raise ProtocolError(f"the aggregate of round_id={body.round_id} does not fit the current model")
    successor = model.apply_aggregate(total, body.summary)
    if successor.digest != body.model_digest:
        raise ProtocolError(f"the model of round_id={body.round_id} does not follow from the current model")
    return successor


class ModelHistory:
    """A hospital that catches up through steps can tell that the base of its pending update is an ancestor."""

    def __init__(self, model: Model) -> None:
        self.model = model
        self._steps: deque[tuple[bytes, Publish]] = deque(maxlen=MAX_STEP_COUNT)

    def append(self, step: Publish, model: Model) -> None:
        self._steps.append((self.model.digest, step))
        self.model = model
        while sum(len(kept.aggregate) for _, kept in self._steps) > MAX_STEP_BYTES:
            self._steps.popleft()

    def get_steps_since(self, model_digest: bytes) -> tuple[Publish, ...] | None:
        """Return the steps from that model to the current one, or None if it is not a recent version."""
        if model_digest == self.model.digest:
            return ()
        for index, (base_digest, _) in enumerate(self._steps):
            if base_digest == model_digest:
                return tuple(step for _, step in self._steps)[index:]
        return None
