"""A hospital's values in an evaluation, calibration or test round. See journal/decisions/balanced-statistics.md.

Per label, every value is one weight w times a mean of values within +-1: over the positives, the negatives or their
pairs. Both classes share w, so no value counts a class. One patient moves each such product by at most 1
(docs/privacy-proofs.md), and the squares of the factors on them add up to 1.
"""

import math
from collections.abc import Iterator
from typing import Final, TypeAlias

import numpy as np
from numpy.typing import NDArray

from padsum.learning.final import statistic, subgroups
from padsum.learning.job import JobSpec
from padsum.learning.privacy.hospital_bound import compute_patient_weight
from padsum.learning.privacy.noise import NoiseSource
from padsum.learning.progress import FINAL_KINDS, RoundKind

Values: TypeAlias = NDArray[np.float64]

# A factor of 1 - a u**5, for a uniform u, has the mean 1 - a / 6 and the deviation a / 4. Skew saves weight.
_JITTER_EXPONENT: Final = 5
_TEST_JITTER: Final = (
    0.7  # The test split is read once, and its intervals widen with a. The validation split has a = 1.
)


class _ClassScores:
    """The ascending logits of one class, and their weights."""

    def __init__(self, scores: Values, row_weights: NDArray[np.floating]) -> None:
        order = np.argsort(scores)
        self.scores, self.row_weights = scores[order], row_weights[order].astype(np.float64)
        self.patient_count = float(self.row_weights.sum())
        self._cumulative_shares = np.append(0, self.row_weights.cumsum() / self.patient_count)

    def compute_shares_below(self, values: Values) -> Values:
        """Return the share of the class below each of `values`, with ties as half."""
        left, right = np.searchsorted(self.scores, values, "left"), np.searchsorted(self.scores, values, "right")
        return np.asarray((self._cumulative_shares[left] + self._cumulative_shares[right]) / 2)

    def compute_curve(self, thresholds: Values) -> Values:
        """Return the share of the class whose logit is below each of `thresholds`."""
        return np.asarray(self._cumulative_shares[np.searchsorted(self.scores, thresholds)])


class _BalancedLabel:
    """`variance_weight` is the sum of both classes' squared patient weights, on which the sampling error depends."""

    def __init__(self, negatives: _ClassScores, positives: _ClassScores, max_weight: float) -> None:
        self.classes = negatives, positives
        pair_count = 1 / (1 / negatives.patient_count + 1 / positives.patient_count)
        pair_weight = compute_patient_weight(pair_count, max_weight)
        self.weight = pair_count * pair_weight
        self.variance_weight = self.weight * pair_weight
        auc = positives.row_weights @ negatives.compute_shares_below(positives.scores) / positives.patient_count
        self.auc_excess = self.weight * (2 * float(auc) - 1)


def build_evaluation_values(
    scores: NDArray[np.floating], labels: NDArray[np.int8], row_weights: NDArray[np.floating], max_weight: float
) -> Values:
    """Return the vector that `evaluation.compute_label_results` decodes. Its norm is at most `max_weight`."""
    rows = np.zeros((labels.shape[1], 2))
    for label_index, label in _iterate_labels(scores, labels, row_weights, max_weight):
        rows[label_index] = label.weight, label.auc_excess
    return rows.ravel() / math.sqrt(rows.size)


def build_final_values(
    scores: NDArray[np.floating],
    labels: NDArray[np.int8],
    row_weights: NDArray[np.floating],
    max_weight: float,
    thresholds: Values,
) -> Values:
    """Return the vector of a FinalSum. Its norm is at most `max_weight`. `scores` and `thresholds` are logits."""
    rows = _build_curve_rows(scores, labels, row_weights, max_weight, thresholds)
    return (rows * statistic.COLUMN_WEIGHTS).ravel() / math.sqrt(len(rows))


def build_subgroup_values(
    job: JobSpec,
    scores: NDArray[np.floating],
    labels: NDArray[np.int8],
    row_weights: NDArray[np.floating],
    attributes: NDArray[np.int8],
    max_weight: float,
    thresholds: Values,
) -> Values:
    """Return the vector of a SubgroupSum. Its norm is at most `max_weight` times `subgroups.PART_SCALE`."""
    parts = []
    for group in subgroups.list_groups(job):
        is_member, group_weight = group.select_rows(attributes), max_weight / math.sqrt(group.sibling_count)
        arrays = scores[is_member], labels[is_member], row_weights[is_member]
        parts.append(_build_curve_rows(*arrays, group_weight, thresholds) * subgroups.COLUMN_WEIGHTS)
    return np.ravel(parts) * subgroups.get_row_scale(job)


def _build_curve_rows(
    scores: NDArray[np.floating],
    labels: NDArray[np.int8],
    row_weights: NDArray[np.floating],
    max_weight: float,
    thresholds: Values,
) -> Values:
    rows = np.zeros((labels.shape[1], 3 + 2 * thresholds.shape[1]))
    for label_index, label in _iterate_labels(scores, labels, row_weights, max_weight):
        curves = np.concatenate([item.compute_curve(thresholds[label_index]) for item in label.classes])
        rows[label_index] = label.weight, label.auc_excess, label.variance_weight, *label.weight * (2 * curves - 1)
    return rows


def jitter_label_weights(
    values: NDArray[np.floating], label_count: int, kind: RoundKind, source: NoiseSource
) -> Values:
    """Return the values of an evaluation or final round, with each label's w times a secret factor of at most 1.

    Results are ratios to the summed w, in which the factors cancel. In the difference of two sums they do not, so the
    other participants' factors hide one hospital's w (journal/decisions/class-contrast.md).
    """
    result = values.astype(np.float64)
    row_length = statistic.ROW_LENGTH if kind in FINAL_KINDS else 2
    label_values, other_values = np.split(result, [label_count * row_length])
    parts = [label_values.reshape(label_count, row_length)]
    if kind == "test" and len(other_values):
        parts.append(other_values.reshape(-1, subgroups.ROW_LENGTH))
    for rows in parts:
        factors = 1 - (_TEST_JITTER if kind == "test" else 1) * source.draw_uniform(len(rows)) ** _JITTER_EXPONENT
        rows *= factors[:, None]
        if kind in FINAL_KINDS:
            rows[:, 2] *= factors  # The sum of the squared patient weights.
    return result


def _iterate_labels(
    scores: NDArray[np.floating], labels: NDArray[np.int8], row_weights: NDArray[np.floating], max_weight: float
) -> Iterator[tuple[int, _BalancedLabel]]:
    """Yield the labels that have both classes."""
    for index, (label_scores, label_values) in enumerate(zip(scores.astype(np.float64).T, labels.T, strict=True)):
        negatives, positives = (
            _ClassScores(label_scores[label_values == value], row_weights[label_values == value]) for value in (0, 1)
        )
        if negatives.patient_count and positives.patient_count:
            yield index, _BalancedLabel(negatives, positives, max_weight)
