"""The bound on a whole hospital's values, which hides its size and prevalences.

See journal/decisions/hospital-statistics.md.

Norms are in units of one patient's sensitivity. A projection onto a ball is non-expansive, so it keeps that.
"""

import math
from typing import Final

from padsum.legacy.model.inputs import MIN_HONEST_PARTICIPANTS
from padsum.legacy.model.job import JobSpec
from padsum.legacy.model.progress import FORMAT_VERSION, RoundKind

# One label's norm in a training round, with one label and with very many. In the second case less of that norm lies in
# the direction of the label's prevalence, so that both reveal equally little.
_SINGLE_LABEL_NORM: Final = 0.9
_MULTI_LABEL_NORM: Final = 1.2
_FORMAT2_MULTI_LABEL_NORM: Final = 1.4
_CENTERING_NORM: Final = 50.0
# A hospital's largest weight in a statistic of one label. Below about twice this, the weight follows the count of the
# rarer class. The test round needs the highest for its intervals; the others share the validation split's budget.
_MAX_BALANCED_WEIGHTS: Final = {"evaluation": 4.5, "calibration": 4.5, "test": 8.0}
_FORMAT3_BALANCED_WEIGHTS: Final = {"evaluation": 4.0, "calibration": 4.0, "test": 8.0}
_UNBOUNDED_WEIGHT_SHARE: Final = 0.25


def _get_label_factor(job: JobSpec) -> float:
    return math.sqrt(math.sqrt(len(job.labels)))


def get_max_norm(job: JobSpec, kind: RoundKind, format_version: int = FORMAT_VERSION) -> float:
    """Return the largest norm of an honest hospital's values in a round of `kind`, in any roster."""
    if kind == "training" and not job.clips_patients:
        return 1.0
    if job.hospital_level == "off":
        return job.max_hospital_weight * (_UNBOUNDED_WEIGHT_SHARE if kind in _MAX_BALANCED_WEIGHTS else 1)
    if job.hospital_level == "vector":
        return 1.0
    if kind == "centering":
        return _CENTERING_NORM
    if kind in _MAX_BALANCED_WEIGHTS:
        weights = _MAX_BALANCED_WEIGHTS if format_version > 3 else _FORMAT3_BALANCED_WEIGHTS
        return weights[kind] * _get_label_factor(job)
    # If each hospital adds all of the noise, a sum has at least this many times the variance.
    variance_factor = 1 if job.can_share_noise else MIN_HONEST_PARTICIPANTS
    multi_label_norm = _MULTI_LABEL_NORM if format_version > 2 else _FORMAT2_MULTI_LABEL_NORM
    label_norm = multi_label_norm - (multi_label_norm - _SINGLE_LABEL_NORM) / len(job.labels)
    return label_norm * math.sqrt(len(job.labels) * variance_factor)
