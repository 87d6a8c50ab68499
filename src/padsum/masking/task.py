"""The vectors that a round sums."""

from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

IntegerVector = NDArray[np.integer[Any]]


class Task(msgspec.Struct, frozen=True):
    """The next round sums vectors of `length` integers in [-bound, bound].

    A contribution stays usable across model versions for as long as `task_id` is the same or recurs.
    """

    task_id: str
    length: int
    bound: int
