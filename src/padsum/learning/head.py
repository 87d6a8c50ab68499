"""The built-in multi-label head. See journal/decisions/whitened-head.md.

The parameters are the feature center, then a matrix from the centered unit features and a constant to the hidden
units. Each label's logit is a fixed alternating sum of its own leaky ReLU units. Training changes only one weight
vector per label, which the units hold with alternating signs, so that each pair of them is linear. Models of earlier
releases have unequal units.
"""

import math
from collections.abc import Iterator
from functools import cached_property
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.learning.exact_product import ExactProduct
from padsum.learning.job import JobSpec
from padsum.learning.trainer import MISSING_LABEL, Examples, FloatArray
from padsum.learning.whitening import Whitening, compute_row_norms, normalize_rows

BIAS_INPUT: Final = 0.3
_FOLDED_CHUNK_LENGTH: Final = 2**18
NEGATIVE_SLOPE: Final = 0.5
_MAX_INPUT_NORM: Final = math.hypot(1, BIAS_INPUT)
_MEAN_SLOPE: Final = (1 + NEGATIVE_SLOPE) / 2
_INITIAL_DEVIATION: Final = 0.075
_BATCH_SIZE: Final = 512


class BuiltinHead:
    """A hospital's training values have `value_shape`. Its upload repeats each of them, to `upload_length` in all."""

    def __init__(self, job: JobSpec) -> None:
        self.center_count = job.feature_count
        self._label_count = len(job.labels)
        unit_count = max(round(job.parameter_count / ((job.feature_count + 1) * self._label_count)), 1)
        self._matrix_shape = job.feature_count + 1, self._label_count, unit_count
        self.parameter_count = self.center_count + math.prod(self._matrix_shape)
        self._signs = np.resize(np.array([1, -1], np.float32), unit_count)
        self.output_weights = self._signs / np.float32(math.sqrt(unit_count))
        self.value_shape = self._label_count, job.feature_count + 1
        if job.balances_classes:
            self.value_shape = self._label_count + (self._label_count > 1), job.feature_count
        self.upload_length = max(math.prod(self._matrix_shape), math.prod(self.value_shape))

    def get_initial_parameters(self) -> FloatArray:
        weights = np.random.default_rng(0).standard_normal((self._label_count, self.center_count + 1), np.float32)
        return np.pad(self.expand_linear_weights(weights * np.float32(_INITIAL_DEVIATION)), (self.center_count, 0))

    def compute_logits(self, parameters: FloatArray, features: FloatArray) -> FloatArray:
        """Each row of the result depends on its own features alone, bit for bit."""
        matrix, unit_factors = self._get_matrix(parameters), self._signs
        if np.array_equal(matrix[:, :, 2:], matrix[:, :, :-2]):  # The first two units stand for all.
            matrix = matrix[:, :, :2]
            unit_factors = np.array([self._signs[start::2].sum() for start in range(matrix.shape[2])])
        # A logit is a float64 sum of halves, which must be exact too.
        product = ExactProduct(matrix.reshape(len(matrix), -1), np.float64, len(self._signs).bit_length() + 1)
        logits = np.empty((len(features), self._label_count), np.float32)
        for rows in iterate_batches(len(features)):
            inputs = np.full((len(logits[rows]), self.center_count + 1), BIAS_INPUT, np.float32)
            inputs[:, :-1] = normalize_rows(normalize_rows(features[rows]) - parameters[: self.center_count])
            activations = product.multiply_rows(inputs).reshape(len(inputs), self._label_count, -1)
            activations *= np.where(activations > 0, unit_factors, unit_factors * np.float32(NEGATIVE_SLOPE))
            logits[rows] = activations.sum(axis=2) * (product.unit * float(self.output_weights[0]))
        return logits

    def predict(self, parameters: FloatArray, features: FloatArray) -> NDArray[np.float64]:
        """Return probabilities with shape (len(features), label_count). In float32, confident scores would tie."""
        return np.asarray(np.exp(-np.logaddexp(0, -self.compute_logits(parameters, features).astype(np.float64))))

    def sum_clipped_gradients(
        self, parameters: FloatArray, examples: Examples, weights: FloatArray, clip_norm: float, whitening: Whitening
    ) -> NDArray[np.float64]:
        """Return the weighted sum (label, input) of the records' negative loss gradients, on whitened inputs.

        Each gradient is clipped to `clip_norm` and divided by it.
        """
        labels = examples.labels
        errors = np.where(labels == MISSING_LABEL, 0, labels - self.predict(parameters, examples.features))
        # A record's gradient is the outer product of two rows, so its norm is the product of theirs.
        norms = _MAX_INPUT_NORM * compute_row_norms(errors.astype(np.float32))
        errors *= (weights / np.maximum(norms, clip_norm))[:, None]
        total = np.zeros((self._label_count, self.center_count))
        for rows in iterate_batches(len(examples)):
            total += errors[rows].T @ whitening.compute_unit_inputs(examples.features[rows])
        return np.column_stack([total, BIAS_INPUT * errors.sum(axis=0)])

    def compute_linear_weights(self, parameters: FloatArray) -> NDArray[np.float64]:
        """Return the weights (label, input) of the logits' linear part. The last input is BIAS_INPUT."""
        terms = np.multiply(self._get_matrix(parameters), self.output_weights, dtype=np.float64)
        return np.ascontiguousarray(terms.sum(axis=2).T * _MEAN_SLOPE)

    def expand_linear_weights(self, weights: NDArray[np.floating]) -> FloatArray:
        """Return the parameters after the center that have the linear part `weights` (label, input).

        With an odd number of units, a logit is an increasing function of that part instead of equal to it.
        """
        return np.ravel((weights.T / _MEAN_SLOPE).astype(np.float32, order="C")[:, :, None] * self.output_weights)

    def spread_values(self, values: NDArray[np.floating]) -> FloatArray:
        """Return the upload for `values`, with the same norm. The repeats of each value alternate in sign."""
        counts = np.diff(self._repeat_starts, append=self.upload_length)
        upload: FloatArray = np.repeat((values.ravel() / np.sqrt(counts)).astype(np.float32), counts)
        upload[1::2] *= -1
        return upload

    def fold_values(self, uploads: NDArray[np.number]) -> NDArray[np.float64]:
        """Invert `spread_values` along the last axis. Independent noise keeps its deviation."""
        bounds, sums = np.append(self._repeat_starts, self.upload_length), []
        # A chunk has all repeats of its values, so the rounding does not depend on the chunks.
        value_count = max(_FOLDED_CHUNK_LENGTH // int(bounds[1]), 1)
        for index in range(0, len(self._repeat_starts), value_count):
            chunk_bounds = bounds[index : index + value_count + 1]
            start, stop = chunk_bounds[0], chunk_bounds[-1]
            signed = uploads[..., start:stop].astype(np.float64)
            signed[..., 1 - start % 2 :: 2] *= -1
            sums.append(np.add.reduceat(signed, chunk_bounds[:-1] - start, axis=-1))
        values: NDArray[np.float64] = np.concatenate(sums, axis=-1) / np.sqrt(np.diff(bounds))
        return values.reshape(*uploads.shape[:-1], *self.value_shape)

    @cached_property
    def _repeat_starts(self) -> NDArray[np.int64]:
        value_count = math.prod(self.value_shape)
        return np.arange(value_count, dtype=np.int64) * self.upload_length // value_count

    def _get_matrix(self, parameters: FloatArray) -> FloatArray:
        return parameters[self.center_count :].reshape(self._matrix_shape)


def get_parameter_count(job: JobSpec) -> int:
    """Return the length of the job's parameter vector. The built-in head only approximates `job.parameter_count`."""
    return BuiltinHead(job).parameter_count if job.has_builtin_head else job.parameter_count


def iterate_batches(row_count: int) -> Iterator[slice]:
    return (slice(start, start + _BATCH_SIZE) for start in range(0, row_count, _BATCH_SIZE))
