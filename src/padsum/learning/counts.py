"""The round of a count job. See journal/decisions/feasibility-counts.md.

A hospital sends a constant, which measures the round's public weight, and per label whether it has `min_cases` cases.
Without a hospital level, it adds its numbers of patients, cases and negatives. One patient moves all by at most 1.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Final, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import Examples
from padsum.learning.evaluation import MIN_WEIGHT_DEVIATIONS

Values: TypeAlias = NDArray[np.float64]

# With its repeats, the constant stays in the quantizer's range at the usual step.
_CONSTANT_NORM: Final = 1000.0
# A number of patients is cut into segments, each longer than the last and scaled to this length. One value for the
# whole range would need a step whose noise exceeds the cases of a rare label.
_SEGMENT_LENGTH: Final = 512
_SEGMENT_SCALES: Final = 4.0 ** np.arange(7)
_SEGMENT_STARTS: Final = _SEGMENT_LENGTH * (_SEGMENT_SCALES - 1) / 3


class NoisyCount(msgspec.Struct, frozen=True, array_like=True):
    value: float
    deviation: float


class CountResult(msgspec.Struct, frozen=True):
    """`hospital_counts` has, per label, the participants with enough cases. It is empty if the sum is only noise.

    `totals` has all patients, each label's cases and then each label's negatives, if the job has measured them.
    """

    round_id: int
    participant_count: int
    hospital_counts: tuple[NoisyCount, ...] = ()
    totals: tuple[NoisyCount, ...] = ()


@dataclass(frozen=True)
class CountEncoding:
    """A hospital's answer rises over its last `ramp_length` cases up to `min_cases`, by `slope` <= 1 for each."""

    label_count: int
    min_cases: int
    ramp_length: float
    slope: float
    has_totals: bool
    constant_scale: float = 1.0  # The step follows the constant, and the noise is at least about a step.

    @property
    def value_count(self) -> int:
        return 1 + self.label_count + self.has_totals * (1 + 2 * self.label_count) * len(_SEGMENT_SCALES)

    @property
    def max_values(self) -> Values:
        return self.build_values(np.full(1 + 2 * self.label_count, math.inf))

    @property
    def max_partial_answer(self) -> float:
        """The share with which a hospital that lacks one case is counted."""
        return 1 - 1 / self.ramp_length

    @property
    def _constant(self) -> float:
        return self.constant_scale * _CONSTANT_NORM / math.sqrt(self.value_count)

    @property
    def _answer_scale(self) -> float:
        return self.slope / math.sqrt(self.label_count * (1 + self.has_totals))

    @property
    def _total_scale(self) -> float:
        """A patient is in the total of all, and in at most one of each label's two."""
        return 1 / math.sqrt(2 * (1 + self.label_count))

    def build_values(self, totals: Values) -> Values:
        """`totals` are a result of `count_patients`."""
        missing_counts = self.min_cases - totals[1 : 1 + self.label_count]
        answers = np.clip(self.ramp_length - missing_counts, 0, self.ramp_length) * self._answer_scale
        segments = np.clip((totals[:, None] - _SEGMENT_STARTS) / _SEGMENT_SCALES, 0, _SEGMENT_LENGTH)
        return np.concatenate([[self._constant], answers, segments.ravel() * self._total_scale])[: self.value_count]

    def decode_sum(self, values: Values, deviation: float, round_id: int, participant_count: int) -> CountResult:
        """`deviation` is that of the noise in each of the summed `values`."""
        if (constant_sum := float(values[0])) <= MIN_WEIGHT_DEVIATIONS * deviation:
            return CountResult(round_id, participant_count)
        weight = constant_sum / (participant_count * self._constant)
        answer_unit, total_unit = weight * self._answer_scale * self.ramp_length, weight * self._total_scale
        answers, segments = np.split(values[1:], [self.label_count])
        hospital_counts = [(value, deviation / answer_unit) for value in (answers / answer_unit).tolist()]
        rows = (segments / total_unit).reshape(-1, len(_SEGMENT_SCALES)).tolist()
        totals = [_add_segments(row, deviation / total_unit) for row in rows]

        def add_weight_error(items: list[tuple[float, float]]) -> tuple[NoisyCount, ...]:
            errors = ((value, error, value * deviation / constant_sum) for value, error in items)
            return tuple(NoisyCount(value, math.sqrt(own * own + shared * shared)) for value, own, shared in errors)

        return CountResult(round_id, participant_count, add_weight_error(hospital_counts), add_weight_error(totals))


def count_patients(splits: Iterable[Examples], label_indices: Sequence[int]) -> Values:
    """Return the numbers of patients, of each label's cases, and of its negatives. No patient is in two splits.

    A case is a patient with a positive image. A negative has a negative image, and no positive one.
    """
    totals = np.zeros(1 + 2 * len(label_indices))
    for examples in splits:
        patients = np.arange(len(examples)) if examples.patient_indices is None else examples.patient_indices
        order = np.argsort(patients, kind="stable")
        starts = np.unique(patients[order], return_index=True)[1]
        highest_labels = np.maximum.reduceat(examples.labels[:, label_indices][order], starts)
        totals += np.concatenate([[len(starts)], *((highest_labels == value).sum(axis=0) for value in (1, 0))])
    return totals


def _add_segments(segments: list[float], deviation: float) -> tuple[float, float]:
    """A hospital that reaches a segment has filled the one before, so after a sum below that all are only noise."""
    total = variance = 0.0
    for value, scale in zip(segments, _SEGMENT_SCALES.tolist(), strict=True):
        total, variance = total + value * scale, variance + scale * scale
        if value < _SEGMENT_LENGTH - MIN_WEIGHT_DEVIATIONS * deviation:
            break
    return total, deviation * math.sqrt(variance)
