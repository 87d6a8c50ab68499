"""The AUC within hospitals, per label, from the sum of an evaluation round.

See journal/decisions/balanced-statistics.md.

For each label, a hospital with the weight w (`balancing`) sends w and w * (2 * AUC - 1).
"""

import math
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

# A summed weight below either limit gives no result.
MIN_WEIGHT: Final = 0.25
MIN_WEIGHT_DEVIATIONS: Final = 4
MAX_STANDARD_ERROR: Final = 0.1  # Above it, an interval of two standard errors covers most of the range from 0.5 to 1.
# A hospital's vote is +-VOTE_SIZE, so one patient moves it by at most twice that. The other values get the rest.
VOTE_SIZE: Final = 0.25
VOTED_VALUE_SCALE: Final = math.sqrt(1 - 4 * VOTE_SIZE * VOTE_SIZE)


class LabelResult(msgspec.Struct, frozen=True):
    """`auc` is None if the noise can explain the counts.

    `standard_error` covers noise and rounding, not the sampling of the records. Both counts are the noisy sum of the
    hospitals' weights; they differ only in evaluations from before model format 3.
    """

    auc: float | None
    standard_error: float
    positive_count: float
    negative_count: float


class Evaluation(msgspec.Struct, frozen=True):
    """The result of the job's saved round number `round_count`, for the parameters that it left unchanged.

    `vote_margin` estimates how many more hospitals find them better than the best earlier ones than find them worse.
    With `is_vote_only`, the round has measured no AUC.
    """

    round_id: int
    round_count: int
    participant_count: int
    clipped_fraction: float | None
    labels: tuple[LabelResult, ...]
    vote_margin: float = 0.0
    vote_standard_error: float = 0.0
    is_vote_only: bool = False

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
        if self.is_vote_only:
            return f"not measured; vote {self.vote_margin:+.0f} +- {self.vote_standard_error:.0f} hospitals"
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
    return "unavailable" if auc is None or standard_error > MAX_STANDARD_ERROR else f"{auc:.3f} +- {standard_error:.3f}"


def compute_label_results(values: NDArray[np.float64], noise_deviation: float) -> tuple[LabelResult, ...]:
    """Return a result per label. `noise_deviation` is the standard deviation of each of the summed `values`."""
    scale = math.sqrt(len(values))
    rows = (values * scale).reshape(-1, 2).tolist()
    return tuple(_compute_label_result(weight, excess, noise_deviation * scale) for weight, excess in rows)


def _compute_label_result(weight: float, excess: float, deviation: float) -> LabelResult:
    if weight < max(MIN_WEIGHT_DEVIATIONS * deviation, MIN_WEIGHT):
        return LabelResult(None, 0.0, weight, weight)
    ratio = min(max(excess / weight, -1.0), 1.0)
    return LabelResult((1 + ratio) / 2, deviation * math.sqrt(1 + ratio * ratio) / (2 * weight), weight, weight)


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
