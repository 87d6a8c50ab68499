"""The bound on a whole hospital's values, which hides its size and prevalences.

See journal/decisions/hospital-statistics.md.

Norms are in units of one patient's sensitivity. A projection onto a ball is non-expansive, so it keeps that.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.learning.counts import CountEncoding
from padsum.learning.feature_statistic.values import MAX_STATISTIC_NORM
from padsum.learning.head import BuiltinHead
from padsum.learning.job import DEFAULT_EPSILON, DEFAULT_MIN_CASES, DEFAULT_STUDY_EPSILON, JobSpec, PrivacySettings
from padsum.learning.privacy.accounting import calibrate_budget
from padsum.learning.progress import JobProgress, RoundKind
from padsum.masking.policy import MIN_HONEST_PARTICIPANTS

# The largest norm of one class contrast, with one label and with very many. The more directions the whitened features
# have, the less of that norm is signal, and only the signal follows a prevalence. These limits hold under a forged
# statistic (journal/decisions/co-occurring-findings.md).
_MAX_CONTRAST_NORMS: Final = (1.25, 1.5)
_CONTRAST_NORM_PER_DIRECTION: Final = 0.085
MAX_CLASS_WEIGHT: Final = 28.0
# The most that a hospital's rows with several findings weigh together. How often findings occur together follows their
# prevalences, and those rows put that into every column. A small roster needs more of them to learn.
MAX_CO_OCCURRING_MASS: Final = 100.0
_SMALL_ROSTER_CO_OCCURRING_MASS: Final = 300.0
# Pair contrasts need all of those rows, so a large roster lowers their norm and class weight instead.
_PAIR_CONTRAST_NORMS: Final = (0.9, 0.7)
_MAX_PAIR_CLASS_WEIGHTS: Final = (MAX_CLASS_WEIGHT, 17.0)
_FIXED_CONTRAST_HOSPITAL_COUNT: Final = 16
# The model's influence fades over the first range, and the pair contrasts are lowered over the second.
_STEERED_HOSPITAL_COUNTS: Final = (12, _FIXED_CONTRAST_HOSPITAL_COUNT)
_PAIR_HOSPITAL_COUNTS: Final = (_FIXED_CONTRAST_HOSPITAL_COUNT, 24)
# With more, a forged model makes every label's column count one label's cases (journal/decisions/small-rosters.md).
_MAX_MODEL_INFLUENCE: Final = 0.5
# One label's norm in values that a model steers, with one label and with very many. In the second case less of that
# norm lies in the direction of the label's prevalence, so that both reveal equally little.
_SINGLE_LABEL_NORM: Final = 0.9
_MULTI_LABEL_NORM: Final = 1.2
# A hospital's largest weight in a statistic of one label. Below about twice this, the weight follows the count of the
# rarer class. The test round needs the highest for its intervals; the others share the validation split's budget.
_MAX_BALANCED_WEIGHTS: Final = {"evaluation": 4.5, "calibration": 4.5, "test": 8.0}
_UNBOUNDED_WEIGHT_SHARE: Final = 0.25
# An evaluation job's test round has the ratio of weight to noise of a default training job's, down to a quarter of its
# budget. A cheaper job has a lower one, or many of them would reveal more (journal/decisions/evaluation-jobs.md).
_MAX_EVALUATION_GAIN: Final = 2.0
# Without a hospital level, a count's answer may rise over more cases, which divides its noise by as many.
_UNBOUNDED_RAMP_RATIO: Final = 10
_MAX_UNBOUNDED_RAMP_LENGTH: Final = 10.0
# What an upload reveals about its sender grows with the share of the roster that a list may omit.
_FULL_WEIGHT_OMITTED_SHARE: Final = 0.25
# A smaller roster needs all of its weight for a defined report. A larger one gives each hospital less, down to a share
# that hides a case mix from a model that recognizes the hospital's images (journal/bugs/roster-weight.md).
FULL_WEIGHT_HOSPITAL_COUNT: Final = 12
_MIN_ROSTER_SHARE: Final = 0.3
# The shares of _MAX_BALANCED_WEIGHTS from 40 hospitals on, with one label and with very many. Lower ones leave small
# sites without a defined evaluation or a calibration, or widen the AUC interval.
_MIN_STATISTIC_SHARES: Final = {"evaluation": (0.47, 0.32), "calibration": (0.2, 0.4), "test": (0.375, 0.3)}
_TRAINING_SHARE_FACTOR: Final = 2.0  # Up to 24 hospitals with one label need their full weight to learn.
_MIN_TRAINING_SHARE_EXPONENT: Final = 1.3  # Gives a least weight of 0.51 with one label, and 0.22 with 14.


def compute_patient_weight(patient_count: float, max_weight: float) -> float:
    """Return the weight of each of a hospital's patients, such that their total is at most `max_weight`.

    The weight falls slowly enough that one more patient, with the reweighting of the others, moves the sum by at most
    1. A hard cap would move it by 2.
    """
    return 1 - patient_count / (4 * max_weight) if patient_count <= 2 * max_weight else max_weight / patient_count


def compute_list_weight(job: JobSpec, kind: RoundKind, min_participants: int, hospital_count: int) -> float:
    """Return the factor on every participant's values in a round whose list may be as short as `min_participants`."""
    if job.hospital_level == "off":
        return 1.0
    ratio = _FULL_WEIGHT_OMITTED_SHARE / max(1 - min_participants / hospital_count, _FULL_WEIGHT_OMITTED_SHARE)
    # Statistic rounds wait for every connected hospital, so a short list is rare, and their sums have less noise.
    return math.sqrt(ratio) if kind == "training" else ratio


def compute_training_weight(job: JobSpec, hospital_count: int) -> float:
    """Return the factor on a module's gradient in a roster of `hospital_count`."""
    if not job.has_module or job.hospital_level != "label":
        return 1.0
    # The units of several labels can all be made to detect one, so they get less.
    factor = max(_TRAINING_SHARE_FACTOR / _get_label_factor(job), 1)
    share = min(_get_roster_share(hospital_count) * factor, 1)
    min_weight = math.pow(_MIN_ROSTER_SHARE * factor, _MIN_TRAINING_SHARE_EXPONENT)
    # Without shared noise, a long list already has more variance than the bound assumes.
    return max(share * share, min_weight) if job.can_share_noise else share


def get_max_label_weight(job: JobSpec, kind: RoundKind, hospital_count: int) -> float:
    """Return a hospital's largest weight per label in an evaluation, calibration or test round."""
    if job.hospital_level != "label" or kind not in _MIN_STATISTIC_SHARES:
        return get_max_norm(job, kind)
    reduction = math.pow((1 - _get_roster_share(hospital_count)) / (1 - _MIN_ROSTER_SHARE), 1.5)
    return get_max_norm(job, kind) * (1 - reduction * (1 - _interpolate_by_labels(job, *_MIN_STATISTIC_SHARES[kind])))


def _interpolate_by_labels(job: JobSpec, single_label_value: float, limit_value: float) -> float:
    return limit_value + (single_label_value - limit_value) / math.sqrt(len(job.labels))


def _get_roster_share(hospital_count: int) -> float:
    return min(max(FULL_WEIGHT_HOSPITAL_COUNT / hospital_count, _MIN_ROSTER_SHARE), 1)


def _get_label_factor(job: JobSpec) -> float:
    return math.sqrt(math.sqrt(len(job.labels)))


def get_max_norm(job: JobSpec, kind: RoundKind) -> float:
    """Return the largest norm of an honest hospital's values in a round of `kind` other than a count, in any roster."""
    if kind == "centering":
        return MAX_STATISTIC_NORM
    if kind == "training" and not job.clips_patients:
        return 1.0
    if job.bounds_hospital_statistics:
        return 1.0
    if job.hospital_level == "off":
        return job.max_hospital_weight * (_UNBOUNDED_WEIGHT_SHARE if kind in _MAX_BALANCED_WEIGHTS else 1)
    if kind == "test" and job.kind == "evaluation":
        gain = min(max(_compute_noise_ratio(job, DEFAULT_EPSILON), 1), _MAX_EVALUATION_GAIN)
        return _MAX_BALANCED_WEIGHTS[kind] * _get_label_factor(job) * gain
    if kind in _MAX_BALANCED_WEIGHTS:
        # A correct job repeats its evaluations with different lists, and correlated labels all show one case mix.
        return _MAX_BALANCED_WEIGHTS[kind] * math.pow(_get_label_factor(job), 0.5 if kind == "evaluation" else 1)
    if job.balances_classes:
        column_norm = compute_contrast_norm(job, job.feature_count, _FIXED_CONTRAST_HOSPITAL_COUNT)
        return column_norm * math.sqrt(BuiltinHead(job).value_shape[0])
    return _get_steered_norm(job) * math.sqrt(len(job.labels) * _get_variance_factor(job))


def choose_count_encoding(progress: JobProgress) -> CountEncoding:
    """Under a hospital level, any change of the records moves the values by at most `ramp_length` times `slope`.

    That may grow with the labels like W, and no budget raises it further over the noise. Format 6 reaches that limit
    at the default budget, with a ramp that counts a hospital below `min_cases` in part.
    """
    job = progress.job
    min_cases, level = job.min_cases or DEFAULT_MIN_CASES, job.hospital_level
    max_shift = 1.0 if level == "vector" else min(_get_label_factor(job), min_cases)
    if progress.format_version >= 7:
        if level == "off":
            return CountEncoding(len(job.labels), min_cases, 1.0, 1.0, has_totals=True)
        noise_ratio = _compute_noise_ratio(job, DEFAULT_STUDY_EPSILON)
        slope = min(max_shift * noise_ratio, 1.0)
        return CountEncoding(len(job.labels), min_cases, 1.0, slope, False, constant_scale=min(noise_ratio, 1.0))
    ramp_length = max_shift
    if level == "off":
        ramp_length = max(ramp_length, min(min_cases / _UNBOUNDED_RAMP_RATIO, _MAX_UNBOUNDED_RAMP_LENGTH))
        return CountEncoding(len(job.labels), min_cases, ramp_length, 1.0, has_totals=True)
    slope = min(_compute_noise_ratio(job, DEFAULT_STUDY_EPSILON), 1.0)
    return CountEncoding(len(job.labels), min_cases, ramp_length, slope, has_totals=False)


def _compute_noise_ratio(job: JobSpec, epsilon: float) -> float:
    """Return a private job's noise over that at `epsilon`. Rounding makes it independent of the math library."""
    return round(math.sqrt(calibrate_budget(PrivacySettings(epsilon=epsilon)) / calibrate_budget(job.privacy)), 3)


def compute_model_influence(hospital_count: int) -> float:
    """Return the share of a row's weight in the class contrasts that the model decides, in a roster of this size.

    A small roster's moment is too noisy to whiten alone. A larger one gives a forged model no influence here.
    Pair contrasts, which a hospital sends for any model without a statistic, read the model in every roster.
    """
    return _interpolate_by_roster(hospital_count, _STEERED_HOSPITAL_COUNTS, _MAX_MODEL_INFLUENCE, 0.0)


def _interpolate_by_roster(
    hospital_count: int, counts: tuple[int, int], first_value: float, last_value: float
) -> float:
    share = min(max((hospital_count - counts[0]) / (counts[1] - counts[0]), 0.0), 1.0)
    return (1 - share) * first_value + share * last_value


def get_max_co_occurring_mass(hospital_count: int) -> float:
    return max(_SMALL_ROSTER_CO_OCCURRING_MASS * _get_roster_share(hospital_count), MAX_CO_OCCURRING_MASS)


def get_max_pair_class_weight(job: JobSpec, hospital_count: int) -> float:
    large_roster_weight = _interpolate_by_labels(job, *_MAX_PAIR_CLASS_WEIGHTS)
    return _interpolate_by_roster(hospital_count, _PAIR_HOSPITAL_COUNTS, MAX_CLASS_WEIGHT, large_roster_weight)


def compute_contrast_norm(job: JobSpec, effective_rank: float | None, hospital_count: int) -> float:
    """Return the largest norm of one column of class contrasts, whose inputs span `effective_rank` directions.

    `effective_rank` is None for pair contrasts.
    """
    if job.hospital_level == "vector":
        return 1 / math.sqrt(BuiltinHead(job).value_shape[0])
    steered_norm, max_norm = _get_steered_norm(job), _interpolate_by_labels(job, *_MAX_CONTRAST_NORMS)
    if effective_rank is None:
        counts, norm = _PAIR_HOSPITAL_COUNTS, _interpolate_by_labels(job, *_PAIR_CONTRAST_NORMS)
    else:
        counts = _STEERED_HOSPITAL_COUNTS
        norm = max(min(_CONTRAST_NORM_PER_DIRECTION * math.sqrt(effective_rank), max_norm), steered_norm)
    return _interpolate_by_roster(hospital_count, counts, steered_norm, norm) * math.sqrt(_get_variance_factor(job))


def _get_steered_norm(job: JobSpec) -> float:
    return _MULTI_LABEL_NORM - (_MULTI_LABEL_NORM - _SINGLE_LABEL_NORM) / len(job.labels)


def _get_variance_factor(job: JobSpec) -> int:
    """If each hospital adds all of the noise, a sum has at least this many times the variance."""
    return 1 if job.can_share_noise else MIN_HONEST_PARTICIPANTS


def limit_values(groups: NDArray[np.floating], job: JobSpec, kind: RoundKind, patient_count: int) -> None:
    """Scale a hospital's sum over its patients, in place, to a norm of at most `get_max_norm`.

    `groups` is a view of the sum with three axes. Each index of the middle one, such as a label, gets an equal share of
    the squared norm.
    """
    if job.hospital_level == "off":
        groups *= compute_patient_weight(patient_count, get_max_norm(job, kind))
    else:
        project_groups(groups, get_max_norm(job, kind) / math.sqrt(groups.shape[1]))


def project_groups(groups: NDArray[np.floating], radius: float) -> None:
    """Scale the values at each index of the middle one of three axes, in place, to a norm of at most `radius`."""
    norms = np.sqrt(np.einsum("igj,igj->ig", groups, groups).sum(axis=0, dtype=np.float64))
    groups *= (radius / np.maximum(norms, radius)).astype(groups.dtype)[:, None]
