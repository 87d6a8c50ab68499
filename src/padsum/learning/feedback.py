"""What a hospital carries between training rounds: unsent coordinates, or its control variate."""

import logging
from pathlib import Path
from typing import Final

import msgspec
import numpy as np

from padsum.learning.optimizers import MAX_MAGNITUDE
from padsum.learning.progress import COST_TOLERANCE
from padsum.learning.trainer import FloatArray
from padsum.storage import decode_with_checksum, encode_with_checksum

FORMAT_VERSION: Final = 1
CONTROL_RATE: Final = 0.1
# Both sides forget slowly, so a hospital that loses its control variate biases the sums only for a while.
CONTROL_RETENTION: Final = 0.995

logger = logging.getLogger(__name__)


class _StoredFeedback(msgspec.Struct, frozen=True):
    format_version: int
    task_id: str
    training_count: int
    round_cost: float
    update_counts: list[int]
    values: bytes


class Feedback:
    """A vector over the trained parameters, in the role of either error feedback or a control variate.

    `update_counts[block_index]` is the number of updates added since that block was last sent. `training_count` is
    the training round that the control variate is current for. `round_cost` is what the last update was charged.
    """

    def __init__(self, task_id: str, value_count: int, block_count: int) -> None:
        self.task_id = task_id
        self.values = np.zeros(value_count, np.float32)
        self.update_counts = [0] * block_count
        self.training_count = 0
        self.round_cost = 0.0

    def exchange_block(self, update: FloatArray, block: slice, round_cost: float) -> FloatArray:
        """Add `update`, then remove and return the values of `block`.

        A block that missed its round holds more than `block_count` updates. It is scaled down to that many, which
        keeps the sensitivity that the noise is calibrated to. Updates are never sent with less noise than they
        were charged for; only a forged model asks for that.
        """
        if round_cost > self.round_cost * (1 + COST_TOLERANCE):
            self.values[:] = 0
            self.update_counts = [0] * len(self.update_counts)
        self.round_cost = min(round_cost, self.round_cost) if any(self.update_counts) else round_cost
        self.values += update
        self.update_counts = [count + 1 for count in self.update_counts]
        values = self.values[block] * np.float32(min(len(self.update_counts) / self.update_counts[block.start], 1))
        self.values[block] = 0
        self.update_counts[block.start] = 0
        return values

    def restore_block(self, values: FloatArray, block: slice) -> None:
        """Put back the result of `exchange_block`. Sending it again is a second release, so privacy forbids this."""
        self.values[block] += values
        self.update_counts[block.start] += len(self.update_counts)

    def discard_update(self, earlier_values: FloatArray) -> None:
        """Take the last update out of the unsent blocks. `earlier_values` are the values before `exchange_block`.

        A lost ledger is restored from the rounds that list the hospital, so they may carry no other round's update.
        """
        self.update_counts = [max(count - 1, 0) for count in self.update_counts]
        self.values = earlier_values
        for index, count in enumerate(self.update_counts):
            if not count:
                self.values[index :: len(self.update_counts)] = 0

    def advance_control(self, training_count: int) -> FloatArray:
        """Return the control variate for the round `training_count`, after the decay that the model applied too."""
        self.values *= np.float32(CONTROL_RETENTION ** max(training_count - self.training_count, 0))
        self.training_count = training_count
        return self.values

    def record_sent_values(self, values: FloatArray) -> None:
        """Move the control variate after a saved round that included `values`."""
        self.advance_control(self.training_count + 1)
        self.values += values * np.float32(CONTROL_RATE)

    def restore_control(self, values: FloatArray, training_count: int) -> None:
        """Return to `values`, a result of `advance_control(training_count)`."""
        self.values, self.training_count = values, training_count

    def serialize(self) -> bytes:
        values = self.values.astype("<f4", copy=False).tobytes()
        stored = _StoredFeedback(
            FORMAT_VERSION, self.task_id, self.training_count, self.round_cost, self.update_counts, values
        )
        return encode_with_checksum(stored, msgspec.msgpack)

    def load_state(self, path: Path) -> None:
        """Take over the state in `path` if it is this task's. Any other state is skipped: training replaces it."""
        try:
            stored = decode_with_checksum(path.read_bytes(), _StoredFeedback, msgspec.msgpack)
        except FileNotFoundError:
            return
        except msgspec.DecodeError as error:
            logger.warning("%s is damaged, so the feedback restarts from 0: %s", path, error)
            return
        layout = (stored.format_version, stored.task_id, len(stored.values), len(stored.update_counts))
        if layout != (FORMAT_VERSION, self.task_id, self.values.nbytes, len(self.update_counts)):
            return
        values = np.frombuffer(stored.values, "<f4").astype(np.float32)
        # A file of release 0.3.0 has no checksum. The comparison is false for NaN too.
        if not (np.abs(values) <= MAX_MAGNITUDE).all():
            logger.warning("%s has values outside of +-%g, so the feedback restarts from 0", path, MAX_MAGNITUDE)
            return
        self.values, self.update_counts = values, stored.update_counts
        self.training_count, self.round_cost = stored.training_count, stored.round_cost
