"""Server optimizers. They use only correctly rounded operations, so every machine gets the same bits."""

import math
from collections.abc import Mapping
from typing import Final

import numpy as np

from padsum.legacy.model.inputs import MIN_HONEST_PARTICIPANTS, FloatArray
from padsum.legacy.model.job import JobSpec
from padsum.legacy.model.progress import JobProgress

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
# Makes the same learning rates apply to bounded hospitals, whose sums say nothing of their numbers of patients.
_BOUNDED_DIRECTION_SCALE: Final = 0.012
_BALANCED_DIRECTION_SCALE: Final = 0.006  # See journal/decisions/constant-rate.md.
_FORMAT3_DIRECTION_SCALE: Final = 0.0057
_DECAY_SHARE: Final = 0.1  # Of the rounds of a job with balanced classes.
_FULL_STEP_BUDGET: Final = 2.75  # About that of epsilon 8.
# A bounded sum does not shrink near the optimum, so momentum may span only a small share of a short job.
_BOUNDED_MOMENT_SHARE: Final = 0.007


def get_state_names(job: JobSpec) -> tuple[str, ...]:
    return STATE_NAMES[job.optimizer] + (("control",) if job.control_variates else ())


def get_direction_scale(progress: JobProgress, participant_count: int) -> float:
    """Return the factor from the participants' summed values to the descent direction."""
    job = progress.job
    if not job.clips_patients:
        return job.get_clip_norm() / participant_count
    if job.hospital_level == "off":
        # The mean weight per hospital is known from the centering round, so no later round reveals counts.
        return progress.centering_update_count / max(progress.centering_weight, 1.0) / participant_count
    if job.balances_classes and progress.format_version > 2:
        # A direction with more noise takes shorter steps: with less budget or fewer hospitals.
        is_format3 = progress.format_version == 3
        term_count = participant_count * (len(job.labels) if is_format3 else 1)
        noise_factor = math.sqrt(term_count * max(_FULL_STEP_BUDGET / progress.budget, 1))
        noise_factor *= 1 if job.can_share_noise else MIN_HONEST_PARTICIPANTS
        return (_FORMAT3_DIRECTION_SCALE if is_format3 else _BALANCED_DIRECTION_SCALE) / noise_factor
    noise_factor = 1 if job.can_share_noise else math.sqrt(MIN_HONEST_PARTICIPANTS)
    label_factor = math.sqrt(math.sqrt(math.sqrt(len(job.labels))))
    return _BOUNDED_DIRECTION_SCALE / label_factor / noise_factor / participant_count


def get_learning_rate(progress: JobProgress) -> float:
    """Return the next round's rate. That of per-patient gradients ends at 0, which averages out the noise."""
    job = progress.job
    if not job.clips_patients:
        # Adam ignores the scale that `clip_norm` sets, so its rate must limit the noise that the parameters collect.
        return job.learning_rate or (min(0.05 / math.sqrt(job.rounds), 0.003) if job.optimizer == "adam" else 1.0)
    # Under a fixed privacy budget the best sum of all rates is about constant, whatever the number of rounds.
    # Labels share each record's clip norm, so several labels need a higher rate.
    default_rate = min(4_500 / job.rounds, 100.0) * math.sqrt(math.sqrt(len(job.labels)))
    if job.optimizer == "adam":
        default_rate *= 2 * _BUILTIN_ADAM_OFFSET
    rate = job.learning_rate or default_rate
    if job.balances_classes and progress.format_version > 3:
        # Most directions keep the noise of every round, which is least for a given sum of rates if those are equal.
        return rate / 2 * min(progress.remaining_round_count / (_DECAY_SHARE * job.rounds), 1)
    return rate * progress.remaining_round_count / job.rounds


def compute_step(progress: JobProgress, direction: FloatArray, state: Mapping[str, FloatArray]) -> FloatArray:
    """Return the change of the parameters for the descent `direction`, and update the arrays of `state` in place."""
    job = progress.job
    rate = np.float32(get_learning_rate(progress))
    if job.optimizer == "fedavg":
        return direction * rate
    visit_count = progress.training_count // job.block_count + 1
    first_moment = state["first_moment"]
    moment_rounds: float = _FIRST_MOMENT_ROUNDS
    if progress.format_version > 1 and job.hospital_level != "off":
        moment_rounds = min(moment_rounds, 1 + job.rounds * _BOUNDED_MOMENT_SHARE)
    first_moment += (direction - first_moment) * np.float32(min(job.block_count / moment_rounds, 1))
    if job.optimizer == "momentum":
        return first_moment * rate
    # A plain mean over the first visits takes the role of Adam's bias correction.
    second_moment = state["second_moment"]
    second_weight = max(min(job.block_count / _SECOND_MOMENT_ROUNDS, 1), 1 / visit_count)
    second_moment += (direction * direction - second_moment) * np.float32(second_weight)
    step = first_moment * np.float32(rate * math.sqrt(job.block_count))
    offset = _BUILTIN_ADAM_OFFSET if job.clips_patients else _PLUGIN_ADAM_OFFSET
    step /= np.sqrt(np.abs(second_moment)) + np.float32(offset)
    return step
