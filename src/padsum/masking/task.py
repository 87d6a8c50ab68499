"""The vectors that a round sums."""

from typing import Any, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

IntegerVector = NDArray[np.integer[Any]]
# The arithmetic of a longer vector would delay an event loop's heartbeats and other jobs. That of a shorter one stays
# on the loop, because a handoff to a thread costs CPU time.
MIN_THREADED_VALUE_COUNT = 500_000


class Width(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Mask modulo a prime of at least `min_prime`, and correct up to `wrap_capacity` wrapped sums per block."""

    min_prime: int
    wrap_capacity: int


class Task(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The next round sums vectors of `length` integers in [-bound, bound].

    A contribution stays usable across model versions for as long as `task_id` is the same or recurs. The leader may
    add a `width`, on which privacy does not depend. Without one, the field holds the worst-case sum.
    """

    task_id: str
    length: int
    bound: int
    width: Width | msgspec.UnsetType = msgspec.UNSET

    def widen(self) -> Self:
        """Return this task without a width."""
        return msgspec.structs.replace(self, width=msgspec.UNSET)
