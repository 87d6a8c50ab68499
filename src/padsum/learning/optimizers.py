"""Server optimizers. They use only correctly rounded operations, so every machine gets the same bits."""

import math
from collections.abc import Mapping
from typing import Final

import numpy as np

from padsum.learning.job import JobSpec
from padsum.learning.progress import JobProgress
from padsum.learning.trainer import FloatArray

MAX_MAGNITUDE: Final = 1e9  # Directions and parameters are clamped to it, so no square or product overflows.
STATE_NAMES: Final[Mapping[str, tuple[str, ...]]] = {
    "fedavg": (),
    "momentum": ("first_moment",),
    "adam": ("first_moment", "second_moment"),
}
_FIRST_MOMENT_ROUNDS: Final = 10
_SECOND_MOMENT_ROUNDS: Final = 100
# Keeps Adam from inflating tiny directions. The built-in head's value is about the default noise in a direction.
_BUILTIN_ADAM_OFFSET: Final = 0.005
_PLUGIN_ADAM_OFFSET: Final = 1e-6
# A bounded or normalized sum does not shrink near the optimum, so momentum may span only a small share of a short job.
_BOUNDED_MOMENT_SHARE: Final = 0.007
# A lower weight leaves the noise unchanged, which costs a bounded sum more AUC than a lag of twice this share of a job.
_BOUNDED_LAG_UNIT_SHARE: Final = 0.025


def get_reference_rate(job: JobSpec) -> float:
    """Return the unit of `job.learning_rate` for per-patient gradients: the rate that gives the default step."""
    return min(4_500 / job.rounds, 100.0) * math.sqrt(math.sqrt(len(job.labels)))


def get_learning_rate(progress: JobProgress) -> float:
    """Return the next round's rate. That of per-patient gradients ends at 0, which averages out the noise."""
    job = progress.job
    if not job.clips_patients:
        # Adam ignores the scale that `clip_norm` sets, so its rate must limit the noise that the parameters collect.
        return job.learning_rate or (min(0.05 / math.sqrt(job.rounds), 0.003) if job.optimizer == "adam" else 1.0)
    rate = job.learning_rate or get_reference_rate(job) * (2 * _BUILTIN_ADAM_OFFSET if job.optimizer == "adam" else 1)
    return rate * progress.remaining_round_count / job.rounds


def compute_step(
    progress: JobProgress, direction: FloatArray, state: Mapping[str, FloatArray], block_count: int = 1
) -> FloatArray:
    """Return the change of the parameters for the descent `direction`, and update the arrays of `state` in place.

    These coordinates get a direction in one of every `block_count` training rounds.
    """
    job = progress.job
    rate = np.float32(get_learning_rate(progress))
    if job.optimizer == "fedavg":
        return direction * rate
    visit_count = progress.training_count // block_count + 1
    first_moment = state["first_moment"]
    moment_rounds: float = _FIRST_MOMENT_ROUNDS
    if job.clips_patients or job.hospital_level != "off":
        moment_rounds = min(moment_rounds, 1 + job.rounds * _BOUNDED_MOMENT_SHARE)
    first_moment += (direction - first_moment) * np.float32(min(block_count / moment_rounds, 1))
    if job.optimizer == "momentum":
        return first_moment * rate
    # A plain mean over the first visits takes the role of Adam's bias correction.
    second_moment = state["second_moment"]
    second_weight = max(min(block_count / _SECOND_MOMENT_ROUNDS, 1), 1 / visit_count)
    second_moment += (direction * direction - second_moment) * np.float32(second_weight)
    step = first_moment * np.float32(rate * math.sqrt(block_count))
    offset = _BUILTIN_ADAM_OFFSET if job.clips_patients else _PLUGIN_ADAM_OFFSET
    step /= np.sqrt(np.abs(second_moment)) + np.float32(offset)
    return step


def compute_staleness_weight(job: JobSpec, lag: int) -> float:
    """Return the weight of an update that was computed `lag` training rounds ago.

    See journal/decisions/stale-updates.md.
    """
    is_bounded = job.clips_patients and job.hospital_level != "off"
    lag_unit = max(job.rounds * _BOUNDED_LAG_UNIT_SHARE, 1) if is_bounded else 1
    return 1 / math.sqrt(1 + max(lag / lag_unit - 2, 0))
