"""The figures of a count job, and the hospitals behind a test AUC, with 95% intervals for the noise."""

import math
from typing import Final

import msgspec
import numpy as np

from padsum.learning.bounded_statistics import estimate_hospital_counts
from padsum.learning.counts import NoisyCount
from padsum.learning.final.metrics import Estimate
from padsum.learning.job import DEFAULT_DATASET_NAME
from padsum.learning.privacy.hospital_bound import choose_count_encoding, compute_list_weight
from padsum.learning.progress import JobProgress
from padsum.learning.report.participation import Participation

_NORMAL_QUANTILE: Final = 1.96
MEASURED_HOSPITALS_STATEMENT: Final = (
    "A hospital has no AUC if it lacks a class, or if its plug-in has failed or exceeded training_s. Only its own log "
    "says which."
)


class LabelCounts(msgspec.Struct, frozen=True):
    """`hospitals` have at least `min_cases` cases. The totals of patients need `hospital_level = "off"`."""

    hospitals: Estimate | None
    cases: Estimate | None = None
    negatives: Estimate | None = None


class Counts(msgspec.Struct, frozen=True):
    """The figures cover the data set `dataset` at `participant_count` hospitals.

    In a job of model format 6, one below `min_cases` counts with up to `max_partial_answer`; the intervals cover that.
    """

    participant_count: int
    min_cases: int
    labels: dict[str, LabelCounts]
    patients: Estimate | None = None
    dataset: str = DEFAULT_DATASET_NAME
    max_partial_answer: float = 0.0


def compute_counts(progress: JobProgress) -> Counts | None:
    if (result := progress.count_result) is None:
        return None
    labels = progress.job.labels
    encoding, hospital_count = choose_count_encoding(progress), result.participant_count
    partial_answer = encoding.max_partial_answer
    hospitals = [_build_hospital_estimate(item, hospital_count, partial_answer) for item in result.hospital_counts]
    totals = [_build_estimate(item) for item in result.totals]
    rows = {
        label: LabelCounts(hospitals[index] if hospitals else None, *totals[1 + index :: len(labels)])
        for index, label in enumerate(labels)
    }
    patients = totals[0] if totals else None
    return Counts(hospital_count, encoding.min_cases, rows, patients, progress.job.dataset, partial_answer)


def compute_measured_hospitals(progress: JobProgress, participation: Participation) -> dict[str, Estimate]:
    """Return, by label, the hospitals in a test round's mean AUC, if the round has measured nothing else."""
    if (final := progress.final_evaluation) is None or (test := final.test) is None:
        return {}
    threshold, cohort_size = participation.collusion_threshold, participation.test_cohort_size
    if threshold is None or not (test.plan_weight and test.honest_count and cohort_size):
        return {}
    min_participants = test.honest_count + threshold
    weight = test.plan_weight * compute_list_weight(progress.job, "test", min_participants, cohort_size)
    counts = estimate_hospital_counts(np.frombuffer(test.values, "<f4"), test.deviation, weight)
    factors = 1.0, 1.0
    if progress.job.hospital_level == "off":
        # After an abandoned attempt, which the model need not know, a weight may be only half of the plan's limit.
        factors = (0.5, 1.0) if test.plan_weight < test.weight else (1.0, 2.0)

    def build_estimate(value: float, deviation: float) -> Estimate:
        lowest, central, highest = (
            _build_estimate(NoisyCount(value * factor, deviation * factor), test.participant_count)
            for factor in (factors[0], 1.0, factors[1])
        )
        return Estimate(central.value, lowest.low, highest.high)

    return {label: build_estimate(*item) for label, item in zip(progress.job.labels, counts, strict=True)}


def list_measured_rows(measured_hospitals: dict[str, Estimate]) -> list[list[str]]:
    """Return the headings, and then a row per label."""
    rows = [[label, _format_count(item)] for label, item in measured_hospitals.items()]
    return [["Label", "Hospitals with an AUC"], *rows]


def _build_hospital_estimate(count: NoisyCount, hospital_count: int, max_partial_answer: float) -> Estimate:
    """At the lower end, every hospital without enough cases has added `max_partial_answer`."""
    estimate = _build_estimate(count, hospital_count)
    low = (estimate.low - max_partial_answer * hospital_count) / (1 - max_partial_answer)
    return Estimate(estimate.value, max(low, 0.0), estimate.high)


def _build_estimate(count: NoisyCount, limit: float = math.inf) -> Estimate:
    """The interval of a value that noise has pushed out of its range starts at the end of that range."""
    value, radius = min(max(count.value, 0.0), float(limit)), _NORMAL_QUANTILE * count.deviation
    return Estimate(value, max(value - radius, 0.0), min(value + radius, float(limit)))


def describe_counts(counts: Counts) -> str:
    text = (
        f"From one masked sum over {counts.participant_count} hospitals, of the data set {counts.dataset!r}, with 95% "
        "intervals for its noise. A case is a patient with a positive image, in any split."
    )
    if counts.max_partial_answer:
        text += (
            " A hospital just below the limit counts in part, so the intervals reach lower; a job that starts after "
            "the commit of cluster version 2 counts it as 0."
        )
    elif len(counts.labels) > 1 and counts.patients is None:
        text += " Fewer labels, or a higher privacy.epsilon, give narrower intervals."
    if counts.patients is None:
        return text + ' Totals of patients need privacy.hospital_level="off", which each site must have accepted.'
    return text + f" The hospitals have {_format_count(counts.patients)} patients."


def list_count_rows(counts: Counts) -> list[list[str]]:
    """Return the headings, and then a row per label."""
    rows = [["Label", f"Hospitals with {counts.min_cases} cases or more", "Cases", "Negative patients"]]
    rows += [[label, *map(_format_count, msgspec.structs.astuple(item))] for label, item in counts.labels.items()]
    return rows if counts.patients else [row[:2] for row in rows]


def _format_count(estimate: Estimate | None) -> str:
    if estimate is None:
        return "unavailable"
    return f"{estimate.value:,.0f} ({estimate.low:,.0f}\N{EN DASH}{estimate.high:,.0f})"
