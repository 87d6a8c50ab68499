"""How a training round's sum changes the parameters. Any integers give finite values, with the same bits everywhere.

| Job | Sum | Step |
|---|---|---|
| Built-in head under the hospital bound | Class contrasts | `discriminant.solve_weights` on the sum of all rounds |
| Built-in head without it, PyTorch module | Clipped gradients | Normalized, through the optimizer, then whitened |
| Any other plug-in | Clipped updates | Their mean, through the optimizer |
"""

import math
from collections.abc import Iterator, Mapping
from typing import Final, TypeAlias

import numpy as np
from numpy.typing import NDArray

from padsum.learning import encoding, optimizers
from padsum.learning.bounded_statistics import get_split_weight
from padsum.learning.discriminant import solve_weights
from padsum.learning.feature_statistic.estimate import read_statistic
from padsum.learning.feedback import CONTROL_RATE, CONTROL_RETENTION
from padsum.learning.head import BuiltinHead
from padsum.learning.job import JobSpec, find_whitened_tensor
from padsum.learning.optimizers import MAX_MAGNITUDE
from padsum.learning.progress import JobProgress
from padsum.learning.quantizer import Quantizer, iterate_chunks
from padsum.learning.trainer import FloatArray
from padsum.learning.whitening import Whitening
from padsum.masking.task import IntegerVector

_Arrays: TypeAlias = dict[str, FloatArray]

_SUM_NAME: Final = "contrast_sum"  # The precision-weighted sum of all training rounds, then the deviation of its noise.
_INITIAL_NAME: Final = "initial_weights"
# A gradient step changes a logit by this many deviations over the square root of `rounds`, so that the noise which a
# job collects is independent of its length, its number of patients and its privacy settings.
_HEAD_STEP_LENGTH: Final = 2.7
_MODULE_STEP_LENGTH: Final = 1.0


def get_state_lengths(job: JobSpec) -> dict[str, int]:
    """Return the lengths of the arrays that a model of `job` keeps for its training steps, by name."""
    if job.kind != "training":
        return {}
    length = encoding.get_trained_count(job)
    lengths = {"control": length} if job.control_variates else {}
    if job.has_builtin_head:
        length = math.prod(BuiltinHead(job).value_shape)
    if job.balances_classes:
        return lengths | {_SUM_NAME: length + 1, _INITIAL_NAME: len(job.labels) * job.feature_count}
    return lengths | dict.fromkeys(optimizers.STATE_NAMES[job.optimizer], length)


def create_state(progress: JobProgress, parameters: FloatArray) -> _Arrays:
    job = progress.job
    state = {name: np.zeros(length, np.float32) for name, length in get_state_lengths(job).items()}
    if _INITIAL_NAME in state and progress.is_warm_start:
        state[_INITIAL_NAME] = _limit_magnitude(BuiltinHead(job).compute_linear_weights(parameters)[:, :-1].ravel())
    return state


def apply_training(
    base: JobProgress, arrays: Mapping[str, FloatArray], total: IntegerVector, quantizer: Quantizer, sender_count: int
) -> _Arrays:
    """Return the arrays that change with the sum `total` of `sender_count` uploads."""
    job, block = base.job, encoding.get_block(base)
    changed = {name: arrays[name].copy() for name in ("parameters", *get_state_lengths(job))}
    trained_count = encoding.get_trained_count(job)
    chunks = _iterate_sum(total[: len(range(trained_count)[block])], quantizer.step, changed.get("control"))
    if not job.clips_patients:
        upload_weight = get_split_weight(job, "train") if base.format_version >= 7 else 1.0
        for chunk, direction in chunks:
            direction *= np.float32(job.get_clip_norm() / (sender_count * upload_weight))
            np.clip(direction, -MAX_MAGNITUDE, MAX_MAGNITUDE, out=direction)
            state = {name: changed[name][block][chunk] for name in optimizers.STATE_NAMES[job.optimizer]}
            step = optimizers.compute_step(base, direction, state, job.block_count)
            _add_step(changed["parameters"][block][chunk], step)
        return changed
    values = np.zeros(trained_count, np.float32)
    for chunk, chunk_values in chunks:
        values[block][chunk] = chunk_values
    deviation = quantizer.get_sum_deviation(sender_count) * quantizer.step
    whitening = Whitening(read_statistic(arrays, job.feature_count), job.feature_count)
    if job.has_module:
        _step_module(base, changed, values, deviation, whitening)
        return changed
    folded_values = BuiltinHead(job).fold_values(values)
    del values  # The step allocates another array of this size.
    if job.balances_classes:
        _solve_head(job, changed, folded_values, deviation, whitening)
    else:
        _step_head(base, changed, folded_values, whitening)
    return changed


def _iterate_sum(total: IntegerVector, step: float, control: FloatArray | None) -> Iterator[tuple[slice, FloatArray]]:
    """Yield the summed values in chunks. With `control`, add that, and move it towards the sum in place."""
    for chunk in iterate_chunks(len(total)):
        values = total[chunk].astype(np.float32)
        values *= np.float32(step)
        np.clip(values, -MAX_MAGNITUDE, MAX_MAGNITUDE, out=values)
        if control is not None:
            next_control = control[chunk] * np.float32(CONTROL_RETENTION) + values * np.float32(CONTROL_RATE)
            values += control[chunk]
            np.clip(next_control, -MAX_MAGNITUDE, MAX_MAGNITUDE, out=control[chunk])
        yield chunk, values


def _solve_head(
    job: JobSpec, changed: _Arrays, values: NDArray[np.float64], deviation: float, whitening: Whitening
) -> None:
    head, state = BuiltinHead(job), changed[_SUM_NAME]
    precision = 1 / (deviation * deviation)  # A job update can change the noise.
    _add_step(state[:-1], _limit_magnitude(values.ravel() * precision))
    variance = float(state[-1]) * float(state[-1]) + precision / job.block_count
    state[-1] = min(math.sqrt(variance), MAX_MAGNITUDE)
    initial_weights = changed[_INITIAL_NAME].reshape(len(job.labels), -1)
    weights = solve_weights(state[:-1].reshape(head.value_shape), float(state[-1]), initial_weights, whitening)
    matrix = head.expand_linear_weights(np.pad(weights, ((0, 0), (0, 1))))
    changed["parameters"][head.center_count :] = np.clip(matrix, -MAX_MAGNITUDE, MAX_MAGNITUDE, out=matrix)
    if whitening.center.any():  # These weights have no bias, so they need the data's center, not a warm start's.
        changed["parameters"][: head.center_count] = whitening.center


def _step_head(base: JobProgress, changed: _Arrays, gradients: NDArray[np.float64], whitening: Whitening) -> None:
    """Each label's gradient is normalized by itself, so that a rare label learns as fast as a common one."""
    job, head = base.job, BuiltinHead(base.job)
    norms = np.sqrt(np.square(gradients).sum(axis=1, keepdims=True))
    direction = gradients * (_get_direction_norm(job, _HEAD_STEP_LENGTH) / np.maximum(norms, 1e-30))
    step = optimizers.compute_step(base, _limit_magnitude(direction.ravel()), changed).reshape(head.value_shape)
    step[:, :-1] = whitening.scale_rows(step[:, :-1], whitening.gains)
    _add_step(changed["parameters"][head.center_count :], head.expand_linear_weights(step))


def _step_module(
    base: JobProgress, changed: _Arrays, values: FloatArray, deviation: float, whitening: Whitening
) -> None:
    """The gradient's norm counts the noise of only one value per label and feature, since the rest moves no logit."""
    job, block = base.job, encoding.get_block(base)
    gradient, label_count = values[block], len(job.labels)
    chunks = iterate_chunks(len(gradient))
    squared_norm = math.fsum(np.square(gradient[chunk], dtype=np.float64).sum() for chunk in chunks)
    squared_norm = max(squared_norm - len(gradient) * deviation * deviation, 0)
    squared_norm += label_count * job.feature_count * deviation * deviation
    label_norm = math.sqrt(squared_norm / (label_count * job.block_count))
    direction = _limit_magnitude(gradient * np.float32(_get_direction_norm(job, _MODULE_STEP_LENGTH) / label_norm))
    state = {name: changed[name][block] for name in optimizers.STATE_NAMES[job.optimizer]}
    values[block] = _limit_magnitude(optimizers.compute_step(base, direction, state, job.block_count))
    if layout := find_whitened_tensor(job.tensors):
        start = sum(item.size for item in job.tensors[1 : job.tensors.index(layout)])
        rows = values[start : start + layout.size].reshape(layout.shape)
        # A bounded sum is mostly noise, so it gets the filter that `solve_weights` has for a weak signal.
        filter_gains = 1 if job.hospital_level == "off" else np.sqrt(whitening.damped_variances)
        rows[:] = whitening.scale_rows(rows, whitening.normalize_gains(whitening.gains * filter_gains))
    _add_step(changed["parameters"][job.feature_count :], values)


def _get_direction_norm(job: JobSpec, step_length: float) -> float:
    """A unit input has a deviation of 1 / sqrt(feature_count) along each whitened direction."""
    return step_length * math.sqrt(job.feature_count / job.rounds) / optimizers.get_reference_rate(job)


def _add_step(array: FloatArray, step: NDArray[np.floating]) -> None:
    array += step
    np.clip(array, -MAX_MAGNITUDE, MAX_MAGNITUDE, out=array)


def _limit_magnitude(values: NDArray[np.floating]) -> FloatArray:
    return np.asarray(np.clip(values, -MAX_MAGNITUDE, MAX_MAGNITUDE), np.float32)
