"""AUC per label from summed cumulative score histograms. See journal/federated-evaluation.md.

For each label and class, a record adds +-1 per threshold (is its score below it?) and a constant that counts it.
"""

import math
from collections.abc import Sequence
from itertools import pairwise
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

_THRESHOLDS: Final = 1 / (1 + np.exp(-np.linspace(-7.5, 7.5, 31)))
_ROW_LENGTH: Final = len(_THRESHOLDS) + 1
# The squared weights of a row add up to 1, with a third of it in the count.
_COUNT_WEIGHT: Final = math.sqrt(1 / 3)
_THRESHOLD_WEIGHT: Final = math.sqrt(2 / 3 / len(_THRESHOLDS))
_MIN_COUNT_DEVIATIONS: Final = 4
MAX_STANDARD_ERROR: Final = 0.1  # Above it, an interval of two standard errors covers most of the range from 0.5 to 1.
MAX_LOGIT: Final = 30.0  # A float64 probability does not resolve larger ones.
# A hospital's vote is +-VOTE_SIZE, so one patient moves it by at most twice that. The histograms get the rest.
VOTE_SIZE: Final = 0.25
VOTED_HISTOGRAM_SCALE: Final = math.sqrt(1 - 4 * VOTE_SIZE * VOTE_SIZE)


class LabelResult(msgspec.Struct, frozen=True):
    """`auc` is None unless both classes have a count that the noise cannot explain.

    `standard_error` covers noise and rounding, not the sampling of the records. Counts are noisy and weighted.
    """

    auc: float | None
    standard_error: float
    positive_count: float
    negative_count: float


class Evaluation(msgspec.Struct, frozen=True):
    """The result of the job's saved round number `round_count`, for the parameters that it left unchanged.

    `vote_margin` estimates how many more hospitals find them better than the best earlier ones than find them worse.
    """

    round_id: int
    round_count: int
    participant_count: int
    clipped_fraction: float | None
    labels: tuple[LabelResult, ...]
    vote_margin: float = 0.0
    vote_standard_error: float = 0.0

    @property
    def defined_label_count(self) -> int:
        return sum(label.auc is not None for label in self.labels)

    @property
    def mean_auc(self) -> float | None:
        """The mean over the defined labels, or None if they are a minority or the mean is mostly noise."""
        values = [label.auc for label in self.labels if label.auc is not None]
        is_defined = values and 2 * len(values) >= len(self.labels) and self.standard_error <= MAX_STANDARD_ERROR
        return math.fsum(values) / len(values) if is_defined else None

    @property
    def standard_error(self) -> float:
        errors = [label.standard_error for label in self.labels if label.auc is not None]
        return math.sqrt(math.fsum(error * error for error in errors)) / max(len(errors), 1)

    def format_mean_auc(self) -> str:
        text = format_auc(self.mean_auc, self.standard_error)
        has_label_count = self.mean_auc is not None and len(self.labels) > 1
        return f"{text} over {self.defined_label_count} of {len(self.labels)} labels" if has_label_count else text

    def compute_advantage(self, other: "Evaluation") -> float | None:
        """Return by how many standard errors the mean AUC exceeds that of `other`, on the labels that both define."""
        differences, variances = [], []
        for own, theirs in zip(self.labels, other.labels, strict=True):
            if own.auc is not None and theirs.auc is not None:
                differences.append(own.auc - theirs.auc)
                variances += [item.standard_error * item.standard_error for item in (own, theirs)]
        return math.fsum(differences) / max(math.sqrt(math.fsum(variances)), 1e-12) if differences else None


def format_auc(auc: float | None, standard_error: float) -> str:
    return "undefined" if auc is None or standard_error > MAX_STANDARD_ERROR else f"{auc:.3f} +- {standard_error:.3f}"


def get_histogram_length(label_count: int) -> int:
    return 2 * label_count * _ROW_LENGTH


def get_max_record_value(label_count: int) -> float:
    return _COUNT_WEIGHT / math.sqrt(label_count)


def build_histograms(
    scores: NDArray[np.floating], labels: NDArray[np.int8], weights: NDArray[np.floating] | None = None
) -> NDArray[np.float64]:
    """Return the weighted sum of the records' vectors, each of norm at most 1.

    A missing label adds nothing. A NaN counts as the highest score, since an error would reveal its record.
    """
    label_count = labels.shape[1]
    weights = np.ones(len(labels)) if weights is None else weights
    bin_indices = np.searchsorted(_THRESHOLDS, scores)
    rows = np.empty((label_count, 2, _ROW_LENGTH))
    for label_index, class_value in np.ndindex(label_count, 2):
        is_selected = labels[:, label_index] == class_value
        counts = np.bincount(bin_indices[is_selected, label_index], weights[is_selected], _ROW_LENGTH).cumsum()
        rows[label_index, class_value, :-1] = (2 * counts[:-1] - counts[-1]) * _THRESHOLD_WEIGHT
        rows[label_index, class_value, -1] = counts[-1] * _COUNT_WEIGHT
    return rows.ravel() / math.sqrt(label_count)


def compute_label_results(histograms: NDArray[np.float64], noise_deviation: float) -> tuple[LabelResult, ...]:
    """Return a result per label. `noise_deviation` is the standard deviation of each value of `histograms`."""
    rows = histograms.reshape(-1, 2, _ROW_LENGTH)
    scale = math.sqrt(len(rows))
    return tuple(_compute_label_result(row[0], row[1], noise_deviation * scale) for row in (rows * scale).tolist())


def _compute_label_result(negative_row: list[float], positive_row: list[float], deviation: float) -> LabelResult:
    negative_count, positive_count = negative_row[-1] / _COUNT_WEIGHT, positive_row[-1] / _COUNT_WEIGHT
    count_deviation = deviation / _COUNT_WEIGHT
    if min(negative_count, positive_count) < max(_MIN_COUNT_DEVIATIONS * count_deviation, 0.5):
        return LabelResult(None, 0.0, positive_count, negative_count)
    negative_curve, positive_curve = _build_curve(negative_row), _build_curve(positive_row)
    # The noisy curves need not be monotone. Making them so would bias the area, so only the result is clamped.
    area = math.fsum(
        (positive[1] - positive[0]) * (negative[0] + negative[1]) / 2
        for positive, negative in zip(pairwise(positive_curve), pairwise(negative_curve), strict=True)
    )
    auc = min(max(area, 0.0), 1.0)
    variance = 0.0
    for count, other_curve in ((negative_count, positive_curve), (positive_count, negative_curve)):
        curve_error = deviation / _THRESHOLD_WEIGHT / (2 * count)
        count_error = (auc - 0.5) * count_deviation / count
        variance += curve_error * curve_error * _sum_squared_slopes(other_curve) + count_error * count_error
    return LabelResult(auc, math.sqrt(variance), positive_count, negative_count)


def _build_curve(row: Sequence[float]) -> list[float]:
    """Return the share of the class below each threshold, between the end points 0 and 1."""
    count = row[-1] / _COUNT_WEIGHT
    return [0.0, *((value / _THRESHOLD_WEIGHT / count + 1) / 2 for value in row[:-1]), 1.0]


def _sum_squared_slopes(curve: Sequence[float]) -> float:
    return math.fsum((after - before) * (after - before) / 4 for before, after in zip(curve, curve[2:], strict=False))


def compute_logits(scores: NDArray[np.floating]) -> NDArray[np.float64]:
    probabilities = np.clip(scores.astype(np.float64), 1e-15, 1 - 1e-15)
    logits: NDArray[np.float64] = np.clip(np.log(probabilities) - np.log1p(-probabilities), -MAX_LOGIT, MAX_LOGIT)
    return logits


def compute_vote(scores: NDArray[np.floating], best_scores: NDArray[np.floating], labels: NDArray[np.int8]) -> float:
    """Return +-VOTE_SIZE by whether `scores` have a higher mean AUC than `best_scores`, or 0 for a tie."""
    own_sum, best_sum = (math.fsum(filter(None, compute_exact_auc(item, labels))) for item in (scores, best_scores))
    return VOTE_SIZE * float(np.sign(own_sum - best_sum))


def compute_exact_auc(scores: NDArray[np.floating], labels: NDArray[np.int8]) -> list[float | None]:
    """Return the AUC of each label on centralized data, or None for a label that lacks a class."""
    results: list[float | None] = []
    for label_scores, label_values in zip(scores.T, labels.T, strict=True):
        positives, negatives = label_scores[label_values == 1], np.sort(label_scores[label_values == 0])
        ranks = np.searchsorted(negatives, positives, "left") + np.searchsorted(negatives, positives, "right")
        results.append(float(ranks.mean()) / (2 * len(negatives)) if len(positives) and len(negatives) else None)
    return results
