"""What the round protocol needs to know about learning."""

from typing import Protocol, Self

import msgspec

from padsum.masking.task import IntegerVector, Task


class RoundSummary(msgspec.Struct, frozen=True):
    """Public facts of a saved round. `closed_round_count` covers the job, this round and abandoned ones included."""

    round_id: int
    participant_count: int
    closed_round_count: int


class Model(Protocol):
    """An immutable model version with its job and optimizer state."""

    @property
    def digest(self) -> bytes:
        """The SHA-256 of `serialize()`."""

    @property
    def task(self) -> Task: ...

    @property
    def is_finished(self) -> bool: ...

    def serialize(self) -> bytes: ...

    def apply_aggregate(self, total: IntegerVector, summary: RoundSummary) -> Self:
        """Return the next version. The result is the same on every machine."""
