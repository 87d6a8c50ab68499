"""The layout and scale of each kind of round. Both follow from public values only.

Values are in units in which one record moves a built-in sum by at most 1. A plug-in's update has a norm of at most 1,
so one record moves it by at most 2.
"""

import math
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.learning import evaluation, head
from padsum.learning.job import JobSpec
from padsum.learning.progress import JobProgress
from padsum.learning.quantizer import CLIP_SYMBOL_COUNT, INT8_BOUND, NOMINAL_LIMIT, Quantizer, get_min_step
from padsum.masking.task import IntegerVector, Task

_STATISTIC_LENGTH: Final = 16_384
_MIN_REPEAT_COUNT: Final = 4
_VALIDATION_WEIGHT_SHARE: Final = 0.25
_TARGET_CLIPPED_FRACTIONS: Final = {8: 0.001, 4: 0.01, 2: 0.1}
_NOISELESS_TARGET_SCALE: Final = 0.01  # Without noise in the clip symbols, a lower target can be measured.
_MAX_STEP_CHANGE: Final = 0.2


def compute_record_weight(record_count: int, max_weight: float) -> float:
    """Return the weight of each of a hospital's records, such that their total is at most `max_weight`.

    The weight falls slowly enough that one more record, with the reweighting of the others, moves the sum by at most 1.
    A hard cap would move it by 2.
    """
    return 1 - record_count / (4 * max_weight) if record_count <= 2 * max_weight else max_weight / record_count


def get_max_weight(progress: JobProgress) -> float:
    return progress.job.max_hospital_weight * (_VALIDATION_WEIGHT_SHARE if progress.kind == "evaluation" else 1)


def get_trained_count(job: JobSpec) -> int:
    """Return the number of parameters that training rounds update."""
    if not job.has_builtin_head:
        return job.parameter_count
    builtin_head = head.BuiltinHead(job)
    return builtin_head.parameter_count - builtin_head.center_count


def get_block_length(job: JobSpec) -> int:
    return math.ceil(get_trained_count(job) / job.block_count)


def get_block(progress: JobProgress) -> slice:
    """Return the coordinates of the next training round. They are the same at every hospital."""
    return slice(progress.training_count % progress.job.block_count, None, progress.job.block_count)


def get_training_task(job: JobSpec, task_id: str = "training") -> Task:
    """Return the task of the job's training rounds, which are its largest unless the head is small."""
    return Task(task_id, get_block_length(job) + CLIP_SYMBOL_COUNT, job.bound)


def build_task(progress: JobProgress) -> Task:
    task_id = f"{progress.job_id}.{progress.revision}.{progress.kind}"
    if progress.kind == "training":
        return get_training_task(progress.job, task_id)
    if progress.kind == "evaluation":
        task_id += f".{progress.round_count}"
    encoding = build_statistic_encoding(progress)
    return Task(task_id, encoding.value_count * encoding.repeat_count, INT8_BOUND)


def build_training_quantizer(progress: JobProgress) -> Quantizer:
    job = progress.job
    # A block carries the updates of `block_count` rounds (docs/training.md, "Quantization and compression").
    deviation = progress.noise_multiplier * (1 if job.has_builtin_head else 2) * math.sqrt(job.block_count)
    is_noise_shared = job.bits == 8 and not job.control_variates
    step = progress.adaptive_step
    if is_noise_shared and deviation:
        step = max(step, get_min_step(deviation))
    elif not step:
        typical_norm = job.max_hospital_weight / 10 if job.has_builtin_head else 1
        step = 2 * (deviation + typical_norm * job.block_count / math.sqrt(get_trained_count(job))) / job.bound
    return Quantizer(step, job.bound, deviation, is_noise_shared, counts_clipping=True)


def adapt_step(quantizer: Quantizer, clipped_fraction: float, bits: int) -> float:
    """Return the next step, moved towards the one at which a target share of the values is clamped."""
    target = _TARGET_CLIPPED_FRACTIONS[bits] * (1 if quantizer.noise_deviation else _NOISELESS_TARGET_SCALE)
    relative_error = min(clipped_fraction / target - 1, 1)
    return min(max(quantizer.step * (1 + _MAX_STEP_CHANGE * relative_error), 1e-12), 1e12)


@dataclass(frozen=True)
class StatisticEncoding:
    """A short vector of sums, sent `repeat_count` times at a scale that keeps its norm, for range and precision."""

    value_count: int
    repeat_count: int
    quantizer: Quantizer

    def spread_values(self, values: NDArray[np.floating]) -> NDArray[np.floating]:
        return np.tile(values / math.sqrt(self.repeat_count), self.repeat_count)

    def decode_total(self, total: IntegerVector) -> tuple[NDArray[np.float64], float]:
        """Return the summed values and the deviation of their noise, which is measured between the repeats."""
        repeats = total.astype(np.int64).reshape(self.repeat_count, self.value_count)
        sums = repeats.sum(axis=0)
        scatter = int(np.square(repeats).sum()) * self.repeat_count - sum(value * value for value in sums.tolist())
        variance = max(scatter, 0) / (self.repeat_count * (self.repeat_count - 1) * self.value_count)
        step = self.quantizer.step
        return sums * (step / math.sqrt(self.repeat_count)), math.sqrt(variance) * step


def build_statistic_encoding(progress: JobProgress) -> StatisticEncoding:
    """Return the encoding of a centering or evaluation round."""
    label_count = len(progress.job.labels)
    if progress.kind == "centering":
        value_count, max_record_value = progress.job.feature_count + 1, head.COUNT_WEIGHT
    else:
        value_count = evaluation.get_histogram_length(label_count)
        max_record_value = evaluation.get_max_record_value(label_count)
    repeat_count = max(_STATISTIC_LENGTH // value_count, _MIN_REPEAT_COUNT)
    max_value = get_max_weight(progress) * max_record_value / math.sqrt(repeat_count)
    step = max(max_value / NOMINAL_LIMIT, get_min_step(progress.noise_multiplier))
    quantizer = Quantizer(step, INT8_BOUND, progress.noise_multiplier, is_noise_shared=True, counts_clipping=False)
    return StatisticEncoding(value_count, repeat_count, quantizer)
