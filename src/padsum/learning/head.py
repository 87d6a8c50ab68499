"""The built-in multi-label head, whose gradient can be clipped per record. See journal/private-head.md.

The parameters are the feature center, then a matrix from the centered unit features and a constant to the hidden
units. Each label's logit is a fixed alternating sum of its own leaky ReLU units.
"""

import math
from collections.abc import Iterator
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.learning.job import JobSpec
from padsum.learning.trainer import MISSING_LABEL, Examples, FloatArray

# A record's centering vector is its unit features and a constant that counts it, with a total norm of 1.
COUNT_WEIGHT: Final = 0.3
FEATURE_WEIGHT: Final = math.sqrt(1 - COUNT_WEIGHT**2)
BIAS_INPUT: Final = 0.3
_MAX_INPUT_NORM: Final = math.hypot(1, BIAS_INPUT)
# Under a bound on a hospital's norm, two parts of its sum are scaled down, because they mostly reflect its prevalences:
# the bias input's, and the differences between one label's units.
_BOUNDED_BIAS_SCALE: Final = 0.5
_BOUNDED_UNIT_SCALE: Final = 0.2
NEGATIVE_SLOPE: Final = 0.5
_INITIAL_DEVIATION: Final = 0.1
_BATCH_SIZE: Final = 512


class BuiltinHead:
    """`center_count` leading parameters come from the centering rounds; training rounds update the others."""

    def __init__(self, job: JobSpec) -> None:
        self.center_count = job.feature_count
        self._label_count = len(job.labels)
        self._is_bounded = job.hospital_level != "off"
        # With several labels, a hospital's mean input mostly reflects the prevalences of the other labels.
        self._local_centering = 0.0 if job.hospital_level == "off" else 1 - 1 / self._label_count
        self._units_per_label = max(round(job.parameter_count / ((job.feature_count + 1) * self._label_count)), 1)
        self._matrix_shape = (job.feature_count + 1, self._label_count * self._units_per_label)
        self.parameter_count = self.center_count + math.prod(self._matrix_shape)
        signs = np.resize(np.array([1, -1], np.float32), self._units_per_label)
        self.output_weights = signs / np.float32(math.sqrt(self._units_per_label))

    def get_initial_parameters(self) -> FloatArray:
        parameters = np.random.default_rng(0).standard_normal(self.parameter_count, np.float32)
        parameters *= _INITIAL_DEVIATION
        parameters[: self.center_count] = 0
        return parameters

    def compute_logits(self, parameters: FloatArray, features: FloatArray) -> FloatArray:
        logits = np.empty((len(features), self._label_count), np.float32)
        for rows in _iterate_batches(len(features)):
            logits[rows] = self._run_forward(parameters, features[rows])[2]
        return logits

    def predict(self, parameters: FloatArray, features: FloatArray) -> NDArray[np.float64]:
        """Return probabilities with shape (len(features), label_count). In float32, confident scores would tie."""
        return _apply_sigmoid(self.compute_logits(parameters, features).astype(np.float64))

    def sum_unit_features(self, examples: Examples, weights: FloatArray) -> NDArray[np.float64]:
        """Return the weighted sum of the records' centering vectors."""
        total = np.zeros(self.center_count + 1)
        for rows in _iterate_batches(len(examples)):
            total[:-1] += weights[rows] @ _normalize_rows(examples.features[rows]) * FEATURE_WEIGHT
        total[-1] = weights.sum(dtype=np.float64) * COUNT_WEIGHT
        return total

    def sum_clipped_gradients(
        self, parameters: FloatArray, examples: Examples, weights: FloatArray, clip_norm: float
    ) -> FloatArray:
        """Return the weighted sum of the records' negative loss gradients, clipped to `clip_norm` and divided by it.

        The axes of the result are the input, the label and the label's unit.
        """
        total = np.zeros(self._matrix_shape, np.float32)
        input_sum = np.zeros(self.center_count + 1, np.float32)
        for rows in _iterate_batches(len(examples)):
            inputs, unit_errors, logits = self._run_forward(parameters, examples.features[rows])
            labels = examples.labels[rows]
            errors = np.where(labels == MISSING_LABEL, np.float32(0), labels - _apply_sigmoid(logits))
            unit_errors *= errors[:, :, None]
            unit_errors = unit_errors.reshape(len(inputs), -1)
            # A record's gradient is the outer product of two rows, so its norm is the product of theirs.
            norms = _MAX_INPUT_NORM * _compute_row_norms(unit_errors)
            unit_errors *= (weights[rows] / np.maximum(norms, clip_norm))[:, None]
            total += inputs.T @ unit_errors
            input_sum += weights[rows] @ inputs
        if share := self._local_centering:
            # Without the product of the mean input and the summed errors, a surplus of positive cases does not use up
            # the hospital's norm bound. One patient moves the result by at most 1 + 3 * share (docs/privacy.md).
            total[:-1] -= np.outer(input_sum[:-1] * (share / BIAS_INPUT / float(weights.sum())), total[-1])
            total /= 1 + 3 * share
        groups = total.reshape(len(total), self._label_count, -1)
        if self._is_bounded:
            groups[-1] *= _BOUNDED_BIAS_SCALE / math.sqrt(self._label_count)
            common_part = groups @ self.output_weights * np.float32(1 - _BOUNDED_UNIT_SCALE)
            groups *= _BOUNDED_UNIT_SCALE
            groups += common_part[:, :, None] * self.output_weights
        return groups

    def select_label(self, updates: FloatArray, label_index: int) -> FloatArray:
        """Return the values along the last axis of `updates` that belong to one label's units."""
        grouped = updates.reshape(*updates.shape[:-1], -1, self._label_count, self._units_per_label)
        return grouped[..., label_index, :].reshape(*updates.shape[:-1], -1)

    def project_onto_mean_unit(self, updates: FloatArray) -> FloatArray:
        """Return each row's coordinates in the subspace where a label's units change alike, as they mostly do."""
        return (updates.reshape(-1, self._units_per_label) @ self.output_weights).reshape(len(updates), -1)

    def _run_forward(self, parameters: FloatArray, features: FloatArray) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return the inputs, each logit's derivative by its units' pre-activations, and the logits."""
        inputs = np.full((len(features), self.center_count + 1), BIAS_INPUT, np.float32)
        inputs[:, :-1] = _normalize_rows(_normalize_rows(features) - parameters[: self.center_count])
        activations = inputs @ parameters[self.center_count :].reshape(self._matrix_shape)
        activations = activations.reshape(len(inputs), self._label_count, self._units_per_label)
        slopes = (activations > 0) * np.float32(1 - NEGATIVE_SLOPE) + np.float32(NEGATIVE_SLOPE)
        slopes *= self.output_weights
        return inputs, slopes, np.einsum("nlu,nlu->nl", slopes, activations)


def get_parameter_count(job: JobSpec) -> int:
    """Return the length of the job's parameter vector. The built-in head only approximates `job.parameter_count`."""
    return BuiltinHead(job).parameter_count if job.has_builtin_head else job.parameter_count


def _iterate_batches(row_count: int) -> Iterator[slice]:
    return (slice(start, start + _BATCH_SIZE) for start in range(0, row_count, _BATCH_SIZE))


def _compute_row_norms(rows: FloatArray) -> FloatArray:
    norms: FloatArray = np.sqrt(np.einsum("ij,ij->i", rows, rows))
    return norms


def _normalize_rows(rows: FloatArray) -> FloatArray:
    normalized: FloatArray = rows / np.maximum(_compute_row_norms(rows), np.float32(1e-12))[:, None]
    return normalized


def _apply_sigmoid(logits: NDArray[np.floating]) -> NDArray[np.float64]:
    probabilities: NDArray[np.float64] = np.exp(-np.logaddexp(0, -logits))
    return probabilities
