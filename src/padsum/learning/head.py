"""The built-in multi-label head, whose gradient can be clipped per record. See journal/decisions/private-head.md.

The parameters are the feature center, then a matrix from the centered unit features and a constant to the hidden
units. Each label's logit is a fixed alternating sum of its own leaky ReLU units.
"""

import math
from collections.abc import Iterator, Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.learning.exact_product import ExactProduct
from padsum.learning.job import JobSpec
from padsum.learning.trainer import MISSING_LABEL, Examples, FloatArray
from padsum.masking.task import IntegerVector

# A record's centering vector is its unit features and a constant that counts it, with a total norm of 1.
COUNT_WEIGHT: Final = 0.3
FEATURE_WEIGHT: Final = math.sqrt(1 - COUNT_WEIGHT**2)
BIAS_INPUT: Final = 0.3
_MAX_INPUT_NORM: Final = math.hypot(1, BIAS_INPUT)
# Under a bound on a hospital's norm, two parts of its sum are scaled down, because they mostly reflect its prevalences:
# the bias input's, and the differences between one label's units.
_BOUNDED_BIAS_SCALE: Final = 0.4
_BOUNDED_UNIT_SCALE: Final = 0.2
NEGATIVE_SLOPE: Final = 0.5
# The largest norm of the scaled differences between a label's units, in a gradient of norm 1.
MAX_UNIT_DIFFERENCE: Final = _BOUNDED_UNIT_SCALE * (1 - NEGATIVE_SLOPE) / (1 + NEGATIVE_SLOPE)
_INITIAL_DEVIATION: Final = 0.1
_BATCH_SIZE: Final = 512


class BuiltinHead:
    """`center_count` leading parameters come from the centering rounds; training rounds update the others."""

    def __init__(self, job: JobSpec) -> None:
        self.center_count = job.feature_count
        self._label_count = len(job.labels)
        self._is_bounded = job.hospital_level != "off"
        self._units_per_label = max(round(job.parameter_count / ((job.feature_count + 1) * self._label_count)), 1)
        self._matrix_shape = (job.feature_count + 1, self._label_count * self._units_per_label)
        self.parameter_count = self.center_count + math.prod(self._matrix_shape)
        self._signs = np.resize(np.array([1, -1], np.int64), self._units_per_label)
        self.output_weights = self._signs.astype(np.float32) / np.float32(math.sqrt(self._units_per_label))

    def get_initial_parameters(self) -> FloatArray:
        parameters = np.random.default_rng(0).standard_normal(self.parameter_count, np.float32)
        parameters *= _INITIAL_DEVIATION
        parameters[: self.center_count] = 0
        return parameters

    def compute_logits(self, parameters: FloatArray, features: FloatArray) -> FloatArray:
        logits = np.empty((len(features), self._label_count), np.float32)
        product = self._build_product(parameters, np.float64)
        for rows in _iterate_batches(len(features)):
            logits[rows] = self._run_forward(parameters, product, features[rows])[2]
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
        product = self._build_product(parameters, np.float32)
        for rows in _iterate_batches(len(examples)):
            inputs, unit_errors, logits = self._run_forward(parameters, product, examples.features[rows])
            labels = examples.labels[rows]
            errors = np.where(labels == MISSING_LABEL, np.float32(0), labels - _apply_sigmoid(logits))
            unit_errors *= errors[:, :, None]
            # A record's gradient is the outer product of two rows, so its norm is the product of theirs.
            norms = _MAX_INPUT_NORM * _compute_row_norms(unit_errors.reshape(len(inputs), -1))
            unit_errors *= (weights[rows] / np.maximum(norms, clip_norm))[:, None, None]
            total += inputs.T @ unit_errors.reshape(len(inputs), -1)
        if self._is_bounded:
            total[-1] *= _BOUNDED_BIAS_SCALE
        return self._group_units(total)

    def sum_probability_gradients(
        self,
        parameters: FloatArray,
        features: FloatArray,
        clip_norm: float,
        factors: NDArray[np.floating],
        common_factors: Sequence[NDArray[np.floating]],
    ) -> tuple[FloatArray, NDArray[np.float64]]:
        """Return a sum of the gradients of each label's probability, each clipped to `clip_norm` and divided by it.

        Its axes are those of `sum_clipped_gradients`, and `factors` has the axes row and label. The second result has,
        for each of `common_factors`, such a sum's part (input, label) that is common to a label's units.
        """
        total = np.zeros(self._matrix_shape, np.float32)
        common_sums = np.zeros((len(common_factors) * self._label_count, len(total)))
        product = self._build_product(parameters, np.float32)
        for rows in _iterate_batches(len(features)):
            inputs, slopes, logits = self._run_forward(parameters, product, features[rows])
            probabilities = _apply_sigmoid(logits)
            derivatives = probabilities * (1 - probabilities)
            # Each slope is 1 or NEGATIVE_SLOPE, so their mean gives their norm.
            mean_slopes = (slopes * self.output_weights).sum(axis=2)
            norms = _MAX_INPUT_NORM * np.sqrt((1 + NEGATIVE_SLOPE) * mean_slopes - NEGATIVE_SLOPE) * derivatives
            scales = derivatives / np.maximum(norms, clip_norm)
            common_parts = np.hstack([scales * mean_slopes * item[rows] for item in common_factors], dtype=np.float32)
            common_sums += common_parts.T @ inputs
            slopes *= (scales * factors[rows]).astype(np.float32)[:, :, None]
            total += inputs.T @ slopes.reshape(len(inputs), -1)
        return self._group_units(total), common_sums.reshape(-1, self._label_count, len(total)).swapaxes(1, 2)

    def sum_units(self, total: IntegerVector) -> IntegerVector:
        """Return the sums (input, label) over each label's units, with their signs in the logit."""
        groups = total[: math.prod(self._matrix_shape)].reshape(-1, self._label_count, self._units_per_label)
        return np.asarray(np.einsum("ilu,u->il", groups, self._signs))

    def precondition_total(self, total: IntegerVector) -> FloatArray:
        """Return a sum of bounded gradients with less noise between a label's units, and a faster bias.

        Integer sums and single float32 operations give the same bits on every machine.
        """
        groups = total[: math.prod(self._matrix_shape)].reshape(-1, self._label_count, self._units_per_label)
        common_part = self.sum_units(total).astype(np.float32)
        common_part *= np.float32((1 - _BOUNDED_UNIT_SCALE) / self._units_per_label)
        result = groups.astype(np.float32)
        result *= np.float32(_BOUNDED_UNIT_SCALE)
        result += common_part[:, :, None] * self._signs.astype(np.float32)
        result[-1] *= np.float32(math.sqrt(self._label_count))
        return result.ravel()

    def select_label(self, updates: FloatArray, label_index: int) -> FloatArray:
        """Return the values along the last axis of `updates` that belong to one label's units."""
        grouped = updates.reshape(*updates.shape[:-1], -1, self._label_count, self._units_per_label)
        return grouped[..., label_index, :].reshape(*updates.shape[:-1], -1)

    def project_onto_mean_unit(self, updates: FloatArray) -> FloatArray:
        """Return each row's coordinates in the subspace where a label's units change alike, as they mostly do."""
        return (updates.reshape(-1, self._units_per_label) @ self.output_weights).reshape(len(updates), -1)

    def _group_units(self, total: FloatArray) -> FloatArray:
        groups = total.reshape(len(total), self._label_count, -1)
        if self._is_bounded:
            common_part = groups @ self.output_weights * np.float32(1 - _BOUNDED_UNIT_SCALE)
            groups *= _BOUNDED_UNIT_SCALE
            groups += common_part[:, :, None] * self.output_weights
        return groups

    def _build_product(self, parameters: FloatArray, dtype: type[np.floating]) -> ExactProduct:
        """Gradients need only float32's 12 bits. A logit is a float64 sum of halves, which must be exact too."""
        spare_bits = self._units_per_label.bit_length() + 1 if dtype is np.float64 else 0
        return ExactProduct(parameters[self.center_count :].reshape(self._matrix_shape), dtype, spare_bits)

    def _run_forward(
        self, parameters: FloatArray, product: ExactProduct, features: FloatArray
    ) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return the inputs, each logit's derivative by its units' pre-activations, and the logits.

        Each row of the results depends on its own features alone, bit for bit.
        """
        inputs = np.full((len(features), self.center_count + 1), BIAS_INPUT, np.float32)
        inputs[:, :-1] = _normalize_rows(_normalize_rows(features) - parameters[: self.center_count])
        activations = product.multiply_rows(inputs).reshape(len(inputs), self._label_count, self._units_per_label)
        slopes = (activations > 0) * np.float32(1 - NEGATIVE_SLOPE) + np.float32(NEGATIVE_SLOPE)
        slopes *= self._signs.astype(np.float32)
        activations *= slopes
        logits = activations.sum(axis=2, dtype=np.float64) * (product.unit * float(self.output_weights[0]))
        slopes *= self.output_weights[0]
        return inputs, slopes, logits.astype(np.float32)


def get_parameter_count(job: JobSpec) -> int:
    """Return the length of the job's parameter vector. The built-in head only approximates `job.parameter_count`."""
    return BuiltinHead(job).parameter_count if job.has_builtin_head else job.parameter_count


def _iterate_batches(row_count: int) -> Iterator[slice]:
    return (slice(start, start + _BATCH_SIZE) for start in range(0, row_count, _BATCH_SIZE))


def _compute_row_norms(rows: FloatArray) -> FloatArray:
    """NumPy adds each contiguous row by itself, in one fixed order."""
    with np.errstate(over="ignore"):
        norms: FloatArray = np.sqrt(np.square(rows, order="C").sum(axis=1))
    return norms


def _normalize_rows(rows: FloatArray) -> FloatArray:
    """A row without a finite norm becomes 0, since an error would cost the other patients' vectors too."""
    norms: FloatArray = np.maximum(_compute_row_norms(rows), np.float32(1e-12))
    if not (is_finite := np.isfinite(norms)).all():
        rows, norms = np.where(is_finite[:, None], rows, np.float32(0)), np.where(is_finite, norms, np.float32(1))
    return rows / norms[:, None]


def _apply_sigmoid(logits: NDArray[np.floating]) -> NDArray[np.float64]:
    probabilities: NDArray[np.float64] = np.exp(-np.logaddexp(0, -logits))
    return probabilities
