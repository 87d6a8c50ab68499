"""What these formats took from the round protocol and from the hospitals' code."""

from typing import Final, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

FloatArray: TypeAlias = NDArray[np.float32]

MIN_HONEST_PARTICIPANTS: Final = 10
CONTROL_RATE: Final = 0.1
CONTROL_RETENTION: Final = 0.995
PROBE_LIMIT: Final = 0.0
_MIN_REPORTED_SHARE: Final = 0.55


class RoundSummary(NamedTuple):
    round_id: int
    participant_count: int
    closed_round_count: int
    encoding: bytes
    participant_ids: tuple[int, ...]
    abandoned_round_count: int | None


def estimate_weight(weight_limit: float) -> float:
    """Return the weight of the hospitals for which a leader has chosen `weight_limit`."""
    return weight_limit * _MIN_REPORTED_SHARE if weight_limit < 1 else 1.0
