"""Assigns round IDs, to all jobs, from blocks that the log has reserved for this term."""

import math

from padsum.protocol.job_errors import InvariantError
from padsum.protocol.log import LogState, RoundsReserved
from padsum.scheduling.settings import MAX_IDS_PER_S

# A block costs one commit, and a change of leader skips up to one and a half blocks.
BLOCK_SIZE = 32


class RoundIds:
    def __init__(self) -> None:
        self.is_reserving = False
        self._unused_ids = range(0)
        self._assigned_at = -math.inf

    @property
    def available_at(self) -> float:
        """From when `assign_id` may be called. It is infinite until a block is committed."""
        return self._assigned_at + 1 / MAX_IDS_PER_S if self._unused_ids else math.inf

    def request_block(self, state: LogState) -> RoundsReserved | None:
        """Return the entry to commit, if any. Half a block remains meanwhile, so that no round waits for it."""
        if self.is_reserving or 2 * len(self._unused_ids) > BLOCK_SIZE:
            return None
        self.is_reserving = True
        return RoundsReserved(state.next_round_id, BLOCK_SIZE)

    def handle_commit(self, block: RoundsReserved) -> None:
        """The blocks of one term are contiguous."""
        first_id = block.first_round_id - len(self._unused_ids)
        self._unused_ids, self.is_reserving = range(first_id, block.first_round_id + block.count), False

    def handle_refusal(self) -> None:
        self.is_reserving = False

    def peek_id(self) -> int:
        return self._unused_ids[0]

    def assign_id(self, now: float) -> None:
        """A round opens with the ID of `peek_id`."""
        if now < self.available_at:
            raise InvariantError(f"no round ID is available at now={now}; available_at={self.available_at}")
        self._unused_ids, self._assigned_at = self._unused_ids[1:], now
