"""The layout and scale of each kind of round. Both follow from public values only.

Values are in units in which one patient moves a sum over patients by at most 1. A plug-in's whole update has a norm of
at most 1, so any change of the records moves it by at most 2.
"""

import math
from dataclasses import dataclass
from typing import Annotated, Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.errors import PadsumError
from padsum.learning import bounded_statistics, head
from padsum.learning.evaluation import VOTE_SIZE
from padsum.learning.feature_statistic.identity import get_statistic_cost
from padsum.learning.feature_statistic.layout import MIN_CENTERING_STEP, CenteringLayout, choose_column_count
from padsum.learning.final import statistic, subgroups
from padsum.learning.job import JobSpec
from padsum.learning.plugins.failures import get_signal_length
from padsum.learning.privacy.hospital_bound import choose_count_encoding, get_max_norm
from padsum.learning.progress import FINAL_KINDS, JobProgress
from padsum.learning.quantizer import CLIP_SYMBOL_COUNT, INT8_BOUND, Quantizer, get_shared_step, iterate_chunks
from padsum.masking.task import IntegerVector, Task

STATISTIC_LENGTH: Final = 16_384
_MIN_REPEAT_COUNT: Final = 4
_STATISTIC_LIMIT: Final = 50  # Below the quantizer's limit for every number of honest participants.
_TARGET_CLIPPED_FRACTIONS: Final = {8: 0.001, 4: 0.01, 2: 0.1}
_NOISELESS_TARGET_SCALE: Final = 0.01  # Without noise in the clip symbols, a lower target can be measured.
_MAX_STEP_CHANGE: Final = 0.2
_MIN_STEP: Final = 1e-12
_MAX_STEP: Final = 1e12
_IMPLAUSIBLE_DEVIATIONS: Final = 8


class RoundEncoding(msgspec.Struct, frozen=True, array_like=True):
    """The leader's choices for one round. Hospitals derive the noise from the signed job and the plan's policy."""

    step: Annotated[float, msgspec.Meta(ge=_MIN_STEP, le=_MAX_STEP)]
    honest_count: Annotated[int, msgspec.Meta(ge=2)]
    noise_deviation: float  # The plan hash covers it, so all participants of one sum size their noise alike.
    weight_limit: Annotated[float, msgspec.Meta(ge=0, le=1)] = 1.0


def decode_encoding(data: bytes) -> RoundEncoding:
    try:
        return msgspec.msgpack.decode(data, type=RoundEncoding)
    except msgspec.DecodeError as error:
        raise PadsumError(f"the round's encoding is malformed: {error}") from error


def get_weight_limit(data: bytes) -> float:
    return decode_encoding(data).weight_limit if data else 1.0


def get_trained_count(job: JobSpec) -> int:
    """Return the number of values in a hospital's whole update."""
    if job.has_builtin_head:
        return head.BuiltinHead(job).upload_length
    return head.get_parameter_count(job) - job.feature_count * job.has_center


def get_block_length(job: JobSpec) -> int:
    return math.ceil(get_trained_count(job) / job.block_count)


def get_block(progress: JobProgress) -> slice:
    """Return the coordinates of the next training round. They are the same at every hospital."""
    return slice(progress.training_count % progress.job.block_count, None, progress.job.block_count)


def get_training_task(job: JobSpec, task_id: str = "training") -> Task:
    """Return the task of the job's training rounds, which are its largest unless the head is small."""
    return Task(task_id, get_block_length(job) + get_signal_length(job) + CLIP_SYMBOL_COUNT, job.bound)


def build_task(progress: JobProgress) -> Task:
    task_id = f"{progress.job_id}.{progress.revision}.{progress.kind}"
    if progress.kind == "training":
        return get_training_task(progress.job, task_id)
    if progress.kind != "centering":
        task_id += f".{progress.round_count}"
    elif progress.repeated_release:
        task_id += ".repeat"
    return Task(task_id, build_statistic_layout(progress).length, INT8_BOUND)


def get_noise_deviation(progress: JobProgress) -> float:
    """Return the deviation that the honest participants' noise must have in the next sum."""
    job = progress.job
    if progress.kind == "centering":
        return 1 / math.sqrt(get_statistic_cost(progress.budget))
    if not job.privacy.enabled:
        return 0.0
    # A block carries the updates of `block_count` rounds (docs/training.md, "Quantization and compression").
    sensitivity = (1 if job.clips_patients else 2) * math.sqrt(job.block_count) if progress.kind == "training" else 1
    return sensitivity / math.sqrt(progress.max_round_cost)


def get_norm_bound(progress: JobProgress) -> float:
    """Return the largest norm of an honest hospital's values in the next round. A vote fits within it."""
    if progress.kind == "count":
        return math.sqrt(math.fsum(np.square(choose_count_encoding(progress).max_values)))
    return get_max_norm(progress.job, progress.kind)


def plan_encoding(progress: JobProgress, honest_count: int) -> RoundEncoding:
    """Return the encoding of the next round, if every list has at least `honest_count` honest hospitals."""
    job, deviation = progress.job, get_noise_deviation(progress)
    max_norm = get_norm_bound(progress)
    if progress.kind != "training":
        layout = build_statistic_layout(progress)
        if isinstance(layout, CenteringLayout):
            min_step = MIN_CENTERING_STEP
        else:
            min_step = max_norm * layout.max_value_share / math.sqrt(layout.repeat_count) / _STATISTIC_LIMIT
        step = max(min_step, get_shared_step(deviation, honest_count))
    elif deviation and job.can_share_noise:
        step = max(progress.adaptive_step, get_shared_step(deviation, honest_count))
    else:
        typical_norm = max(max_norm / 10, 1)
        typical_value = typical_norm * job.block_count / math.sqrt(get_trained_count(job))
        step = progress.adaptive_step or 2 * (deviation + typical_value) / job.bound
    return RoundEncoding(step, honest_count, deviation)


def build_quantizer(progress: JobProgress, encoding: RoundEncoding) -> Quantizer:
    deviation = get_noise_deviation(progress)
    if progress.repeated_release and encoding.weight_limit == 1:
        # The noise was drawn under an earlier plan, possibly of a job with another budget.
        encoding = decode_encoding(progress.repeated_release.encoding)
        deviation = encoding.noise_deviation
    if encoding.noise_deviation != deviation:
        raise PadsumError(f"the plan's noise_deviation={encoding.noise_deviation} differs from the job's {deviation}")
    if progress.kind != "training":
        return Quantizer(encoding.step, INT8_BOUND, deviation, encoding.honest_count, counts_clipping=False)
    sharing_count = encoding.honest_count if progress.job.can_share_noise else 1
    counts_updates = _can_count_clipped_updates(progress.job)
    return Quantizer(encoding.step, progress.job.bound, deviation, sharing_count, True, counts_updates)


def read_clipped_fraction(
    job: JobSpec, quantizer: Quantizer, total: IntegerVector, participant_count: int
) -> float | None:
    """Return the share of the values that were clamped or belong to a clipped update, or None if that is unknown."""
    clamped_fraction = quantizer.read_clipped_fraction(total, participant_count)
    if quantizer.counts_clipped_updates:
        return max(clamped_fraction, min(int(total[-1]) / participant_count, 1.0))
    return clamped_fraction if job.clips_patients else None


def _can_count_clipped_updates(job: JobSpec) -> bool:
    """With privacy, the noise in such a count would exceed the number of hospitals."""
    return not (job.clips_patients or job.privacy.enabled or job.has_feedback)


def adapt_step(quantizer: Quantizer, clipped_fraction: float, bits: int) -> float:
    """Return the next step, moved towards the one at which a target share of the values is clamped."""
    target = _TARGET_CLIPPED_FRACTIONS[bits] * (1 if quantizer.noise_deviation else _NOISELESS_TARGET_SCALE)
    relative_error = min(clipped_fraction / target - 1, 1)
    return min(max(quantizer.step * (1 + _MAX_STEP_CHANGE * relative_error), _MIN_STEP), _MAX_STEP)


def choose_adaptive_step(
    progress: JobProgress, quantizer: Quantizer, total: IntegerVector, participant_count: int
) -> float:
    """Return the step that the values need after the training round with the sum `total`, or 0 if any step will do.

    One faulty hospital can set the clip symbols, so the step grows only if the summed values are large too, and
    never beyond the step at which no honest value is clamped.
    """
    job = progress.job
    max_step = get_norm_bound(progress) * job.block_count / quantizer.limit
    if quantizer.is_noise_shared and max_step <= get_shared_step(quantizer.noise_deviation, quantizer.sharing_count):
        return 0.0
    step = adapt_step(quantizer, quantizer.read_clipped_fraction(total, participant_count), job.bits)
    if step <= quantizer.step:
        return step
    threshold = quantizer.limit / 2
    if quantizer.is_noise_shared:
        threshold = max(threshold, _IMPLAUSIBLE_DEVIATIONS * quantizer.get_sum_deviation(participant_count))
    else:
        max_step += 4 * quantizer.noise_deviation / quantizer.limit
    values = total[:-CLIP_SYMBOL_COUNT]
    is_confirmed = max(int(values.max()), -int(values.min())) > threshold
    return max(min(step, max_step), quantizer.step) if is_confirmed else quantizer.step


def compute_norm_ratio(
    progress: JobProgress, quantizer: Quantizer, total: IntegerVector, participant_count: int, weight_limit: float = 1.0
) -> float:
    """Return the norm of the summed values over a bound that honest sums exceed with probability below 1e-13."""
    job = progress.job
    is_training = progress.kind == "training"
    if is_training and job.control_variates:
        return 0.0
    values = total[:-CLIP_SYMBOL_COUNT] if is_training else total
    squared_norm = 0
    for chunk in iterate_chunks(len(values)):
        # Integer squares and their sums are exact in float64, so the order of summation does not matter.
        part = values[chunk].astype(np.float64)
        squared_norm += int(np.einsum("i,i", part, part))
    signal = participant_count * get_norm_bound(progress) / quantizer.step
    signal *= job.block_count if is_training else 1
    # Error feedback carries values from rounds with other limits.
    signal *= bool(weight_limit) if job.has_feedback else weight_limit
    # Stochastic rounding has a variance of up to 1/4.
    variance = quantizer.noise_steps * quantizer.noise_steps + (1 / 12 if quantizer.is_noise_shared else 1 / 4)
    deviation = math.sqrt(participant_count * variance)
    noise = deviation * (math.sqrt(len(values)) + _IMPLAUSIBLE_DEVIATIONS)
    ratio = math.sqrt(squared_norm / (noise * noise + signal * (signal + 2 * _IMPLAUSIBLE_DEVIATIONS * deviation)))
    if is_training:
        return ratio
    # The repeats of a statistic differ only by noise, which is a much lower bound than that of the values.
    layout = build_statistic_layout(progress)
    scatter = layout.decode_total(total, 1.0)[1]
    return max(ratio, scatter / (deviation * (1 + _IMPLAUSIBLE_DEVIATIONS / math.sqrt(layout.check_count))))


@dataclass(frozen=True)
class StatisticLayout:
    """A short vector of sums, sent `repeat_count` times at a scale that keeps its norm, for range and precision.

    `max_value_share` is the largest single value that needs no clamp, over the bound on the vector's norm.
    Every second repeat is negated, so that an upload of one repeated byte shows as scatter.
    """

    value_count: int
    max_value_share: float

    @property
    def repeat_count(self) -> int:
        return max(STATISTIC_LENGTH // self.value_count, _MIN_REPEAT_COUNT)

    @property
    def length(self) -> int:
        return self.repeat_count * self.value_count

    @property
    def check_count(self) -> int:
        """The dimension of the part of a sum that is only noise."""
        return self.length - self.value_count

    @property
    def _signs(self) -> NDArray[np.int8]:
        return np.resize(np.array([1, -1], np.int8), (self.repeat_count, 1))

    def spread_values(self, values: NDArray[np.floating]) -> NDArray[np.floating]:
        return np.ravel(values / math.sqrt(self.repeat_count) * self._signs)

    def decode_total(self, total: IntegerVector, step: float) -> tuple[NDArray[np.float64], float]:
        """Return the summed values and the deviation of their noise, which is measured between the repeats."""
        repeats = total.astype(np.int64).reshape(self.repeat_count, self.value_count) * self._signs
        sums = repeats.sum(axis=0)
        scatter = int(np.square(repeats).sum()) * self.repeat_count - sum(value * value for value in sums.tolist())
        variance = max(scatter, 0) / (self.repeat_count * (self.repeat_count - 1) * self.value_count)
        return sums * (step / math.sqrt(self.repeat_count)), math.sqrt(variance) * step


def build_statistic_layout(progress: JobProgress) -> StatisticLayout | CenteringLayout:
    """Return the layout of any round but a training round."""
    if progress.repeated_release:
        return CenteringLayout(progress.job.feature_count, progress.repeated_release.column_count)
    if progress.kind == "centering":
        # The moment takes no more key than a training round. An encoder's features change, so they get no moment.
        job = progress.job
        column_count = choose_column_count(job.feature_count, get_block_length(job) * job.bits // 8)
        return CenteringLayout(job.feature_count, column_count if job.image_size is None else 0)
    return StatisticLayout(*_get_statistic_size(progress))


def _get_statistic_size(progress: JobProgress) -> tuple[int, float]:
    """Return a layout's `value_count` and `max_value_share`."""
    if progress.kind == "count":
        max_values = choose_count_encoding(progress).max_values
        return len(max_values), float(max_values.max()) / get_norm_bound(progress)
    label_count = len(progress.job.labels)
    if progress.job.bounds_hospital_statistics:
        if progress.kind in FINAL_KINDS:
            return label_count * bounded_statistics.ROW_LENGTH, 1 / math.sqrt(label_count)
        return 1 + progress.has_vote_signal, 1.0
    if progress.kind in FINAL_KINDS:
        max_value_share = float(statistic.COLUMN_WEIGHTS.max()) / math.sqrt(label_count)
        group_value_count = subgroups.count_values(progress.job) if progress.kind == "test" else 0
        return label_count * statistic.ROW_LENGTH + group_value_count, max_value_share
    max_value_share = max(1 / math.sqrt(2 * label_count), VOTE_SIZE / get_norm_bound(progress))
    return 2 * label_count + progress.has_votes, max_value_share
