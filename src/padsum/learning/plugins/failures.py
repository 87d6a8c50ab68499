"""Detects from the sums that a private job's plug-in fails at most hospitals.

Each training upload, and an opaque plug-in's vote, ends with a failure signal, under the same noise and within the same
sensitivity. A CUSUM test on the summed signals pauses the job. See journal/decisions/failure-detection.md.
"""

import math
from typing import Final

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from padsum.learning.job import JobSpec
from padsum.learning.quantizer import CLIP_SYMBOL_COUNT
from padsum.masking.task import IntegerVector

SIGNAL_LENGTH: Final = 16  # Each value is a quarter of the signal, and so needs no coarser step than the update.
# Two clipped updates are up to 2 apart, and so are an update and a failure: sqrt(1 + 3).
OPAQUE_SIGNAL: Final = math.sqrt(3)
# Two votes are up to 1 apart, and so are a vote and a failure: sqrt(1/4 + 3/4).
VOTE_SIGNAL: Final = OPAQUE_SIGNAL / 2
# A module's sum has half of that sensitivity and noise. Its signal is scaled by the share of the failed patients.
_MODULE_SIGNAL: Final = OPAQUE_SIGNAL / 2
# The least denominator of that share. A patient without a failure then moves the signal by under a tenth.
_MIN_PATIENT_COUNT: Final = 10
_MODULE_SUM_SCALE: Final = math.sqrt(1 - (_MODULE_SIGNAL / _MIN_PATIENT_COUNT) ** 2)
# The test needs this log-likelihood ratio of "all fail" over "none fails", and failures that have cost at least this
# share of the budget if all hospitals have them. The latter tolerates slow starts, and a minority that always fails.
_MIN_LOG_LIKELIHOOD_RATIO: Final = 14.0
_MIN_BUDGET_SHARE: Final = 0.05


class FailureEvidence(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`level` is the test's statistic over its threshold. From 1 on it stays, until an operator resumes the job.

    `detected_round_count` is the job's round count at the latest detection. `suspects_predict` says that the latest
    evaluation seems to have failed at most hospitals. Those at which it has then signal that in training rounds too,
    since the validation budget alone is too small for the test. It needs model format 7.
    """

    level: float = 0.0
    detected_round_count: int | None = None
    suspects_predict: bool | msgspec.UnsetType = msgspec.UNSET

    @property
    def is_detected(self) -> bool:
        return self.level >= 1

    def add_round(
        self, failed_share: float, variance: float, budget_share: float, round_count: int
    ) -> "FailureEvidence":
        """`failed_share` is an estimate with `variance`, from a round that has cost `budget_share`."""
        if self.is_detected:
            return self
        gain = min(1 / (variance * _MIN_LOG_LIKELIHOOD_RATIO), 2 * budget_share / _MIN_BUDGET_SHARE)
        level = max(self.level + gain * (failed_share - 0.5), 0.0)
        return replace(self, level=level, detected_round_count=round_count if level >= 1 else self.detected_round_count)

    def add_evaluation(
        self, failed_share: float, variance: float, budget_share: float, round_count: int
    ) -> "FailureEvidence":
        evidence = self.add_round(failed_share, variance, budget_share, round_count)
        return replace(evidence, suspects_predict=True if failed_share > 0.5 else msgspec.UNSET)

    def reset_level(self) -> "FailureEvidence":
        return FailureEvidence(0.0, self.detected_round_count) if self.is_detected else self

    def format_problem(self, job: JobSpec) -> str:
        timeout = f" or exceeded job.training_s={job.get_training_s():g}" * job.has_opaque_plugin
        return (
            f"the plug-in of job {job.name!r} has failed{timeout} at most hospitals, so the last rounds up to round "
            f"{self.detected_round_count} were mostly noise"
        )


def format_advice(has_ended: bool) -> str:
    return "Each site's log has the error." + (
        "" if has_ended else " The job is paused: fix the cause or update the job, then run `padsum job resume`."
    )


def can_detect_failures(job: JobSpec, training_budget: float, hospital_count: int) -> bool:
    """Return whether the test can be expected to pause `job` within its first half, if all hospitals fail."""
    variance = 4 / (OPAQUE_SIGNAL * hospital_count) ** 2 / (training_budget / 2)
    return 2 * variance * (1 if job.can_share_noise else hospital_count) * _MIN_LOG_LIKELIHOOD_RATIO <= 1


def get_signal_length(job: JobSpec) -> int:
    """Without privacy, a hospital whose plug-in fails reports the error and sends nothing."""
    return SIGNAL_LENGTH * (job.has_plugin and job.privacy.enabled)


def add_module_signal(
    gradient_sum: NDArray[np.floating], failed_weight: float, patient_count: int, max_norm: float
) -> tuple[NDArray[np.floating], float]:
    """Return a module's sum and its signal. Together they keep a sensitivity of 1 and a norm of at most `max_norm`."""
    signal = _MODULE_SIGNAL * failed_weight / max(patient_count, _MIN_PATIENT_COUNT)
    sum_norm = math.sqrt(np.einsum("i,i", gradient_sum, gradient_sum, dtype=np.float64))
    scale = max_norm / max(math.hypot(_MODULE_SUM_SCALE * sum_norm, signal), max_norm)
    return gradient_sum * np.float32(_MODULE_SUM_SCALE * scale), signal * scale


def append_signal(job: JobSpec, values: NDArray[np.floating], signal: float) -> NDArray[np.float32]:
    return np.concatenate([values, np.full(get_signal_length(job), signal * _get_value_scale(job))], dtype=np.float32)


def split_total(job: JobSpec, total: IntegerVector) -> tuple[IntegerVector, IntegerVector]:
    """Return a training round's sum without the signal, and the signal's sum."""
    indices = slice(-CLIP_SYMBOL_COUNT - get_signal_length(job), -CLIP_SYMBOL_COUNT)
    return np.delete(total, indices) if get_signal_length(job) else total, total[indices]


def estimate_failed_share(
    job: JobSpec, signal_total: IntegerVector, step: float, deviation: float, total_weight: float
) -> tuple[float, float]:
    """Return the share of the participants that have failed, and its variance.

    `deviation` is that of each summed integer, and `total_weight` the sum of the participants' weights.
    """
    full_signal = _MODULE_SIGNAL if job.has_module else OPAQUE_SIGNAL
    scale = step / (_get_value_scale(job) * full_signal * total_weight * SIGNAL_LENGTH)
    return sum(signal_total.tolist()) * scale, SIGNAL_LENGTH * (deviation * scale) * (deviation * scale)


def _get_value_scale(job: JobSpec) -> float:
    """The noise of a round grows with the square root of `block_count`, and the signal is sent only once."""
    return math.sqrt(job.block_count / SIGNAL_LENGTH)
