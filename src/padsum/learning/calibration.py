"""The map from a model's scores to probabilities, at an assumed prevalence. See journal/decisions/calibration.md."""

import math
from collections.abc import Sequence
from typing import Final, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

OPERATING_POINT_NAMES: Final = ("balanced", "sensitive")
NEUTRAL_PREVALENCE: Final = 0.5  # At it, a probability's odds are the likelihood ratio.
# Larger log odds are compressed, which moves a probability by less than 1e-8 and keeps it distinct in float64.
MAX_LINEAR_LOG_ODDS: Final = 20.0


class LabelCalibration(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """probability = sigmoid(`scale` * logit + `offset`), where the share `prevalence` of the patients is positive.

    `thresholds` are uncalibrated logits. On the validation split, the first has a likelihood ratio of 1, and the second
    a sensitivity of at least 0.9, within the noise. A file of padsum 0.2.0 has no `prevalence`.
    """

    scale: float
    offset: float
    thresholds: tuple[float, float]
    prevalence: float | None = None

    def __post_init__(self) -> None:
        if not np.isfinite([self.scale, self.offset, *self.thresholds]).all() or self.scale <= 0:
            raise ValueError(f"{self} needs finite values and a positive scale")
        if self.prevalence is not None and not 0 < self.prevalence < 1:
            raise ValueError(f"prevalence={self.prevalence} is not between 0 and 1")

    def get_prevalence(self) -> float:
        return self.prevalence or float(self.compute_probabilities(np.array(self.thresholds[0])))

    def assume_prevalence(self, prevalence: float) -> "LabelCalibration":
        """Return the same likelihood ratio at another `prevalence`."""
        shift = _compute_log_odds(prevalence) - _compute_log_odds(self.get_prevalence())
        return LabelCalibration(self.scale, self.offset + shift, self.thresholds, prevalence)

    def compute_probabilities(self, logits: NDArray[np.floating]) -> NDArray[np.float64]:
        """The result increases strictly with `logits`, so it has their AUC."""
        log_odds = self.scale * logits.astype(np.float64) + self.offset
        linear = np.clip(log_odds, -MAX_LINEAR_LOG_ODDS, MAX_LINEAR_LOG_ODDS)
        return np.asarray(np.exp(-np.logaddexp(0, -linear - np.arcsinh(log_odds - linear))), np.float64)


Calibration: TypeAlias = Sequence[LabelCalibration | None]  # Per label, or empty for a model that has none.
NO_CALIBRATION: Final = LabelCalibration(1.0, 0.0, (0.0, 0.0))


def convert_to_logits(scores: NDArray[np.floating]) -> NDArray[np.float64]:
    """Return finite logits, which are distinct for all distinct probabilities."""
    clipped = np.clip(scores.astype(np.float64), np.finfo(np.float64).tiny, None)
    return np.asarray(np.log(clipped) - np.log(np.maximum(1 - clipped, 2.0**-54)))


def calibrate_logits(logits: NDArray[np.floating], calibration: Calibration) -> NDArray[np.float64]:
    """Return probabilities in the order of `logits`. A label without calibration gets their sigmoid."""
    probabilities = NO_CALIBRATION.compute_probabilities(logits)
    for index, item in enumerate(calibration):
        if item is not None:
            probabilities[:, index] = item.compute_probabilities(logits[:, index])
    return probabilities


def describe_probabilities(labels: Sequence[str], calibration: Calibration) -> str:
    """Return sentences that say which prevalence each label's probabilities assume."""
    if not calibration:
        return "The scores are not calibrated; a job's final rounds calibrate the version of `padsum export --best`."
    items = dict(zip(labels, calibration, strict=True))
    prevalences = {label: f"{item.get_prevalence():.3g}" for label, item in items.items() if item is not None}
    if not prevalences:
        return (
            "The scores are not calibrated: the job had only hospital-level statistics, or its validation split had "
            "too few cases for the noise of its sum."
        )
    distinct_values = set(prevalences.values())
    by_label = ", ".join(f"{value} for {label!r}" for label, value in prevalences.items())
    text = f"The probabilities assume a prevalence of {by_label if len(distinct_values) > 1 else min(distinct_values)}"
    text += "; --prevalence states another."
    if uncalibrated := [repr(label) for label in labels if label not in prevalences]:
        text += f" The scores of {', '.join(uncalibrated)} are not calibrated."
    return text


def _compute_log_odds(probability: float) -> float:
    return math.log(probability) - math.log1p(-probability)
