"""Whether an evaluation job's report is true, also on shifted scores: `python -m benchmarks.evaluation_coverage`.

Each job measures a fixed model with default privacy. The true values come from 100,000 fresh patients.
"""

import re
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial

import numpy as np
import typer

from benchmarks.cohorts import Cohort, build_job, create_cohort
from benchmarks.report_coverage import compute_true_values
from padsum.datasets.dataset import ATTRIBUTE_NAMES, Dataset, Examples, assume_one_image_per_patient
from padsum.datasets.partition import partition_dataset
from padsum.learning.final.metrics import Estimate
from padsum.learning.final.subgroups import list_groups
from padsum.learning.head import BuiltinHead
from padsum.learning.model import GlobalModel, create_model
from padsum.learning.report.page import compute_subgroup_results, compute_test_metrics
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.learning.weights import Weights, get_tested_weights
from padsum.operations.study_jobs import build_evaluation_job

POPULATION_COUNT = 100_000
Figures = list[tuple[str, float, Estimate | None]]  # A metric's name, true value and estimate.


@dataclass(frozen=True)
class Case:
    """`shift` moves all features along the first label's direction, in deviations. `test_count` is per hospital."""

    hospital_count: int = 12
    label_count: int = 1
    test_count: int = 150
    shift: float = 0.0
    prevalence: float = 0.2
    include_train: bool = False
    subgroups: tuple[str, ...] = ()
    hospital_level: str = "label"


CASES = [
    Case(),
    Case(shift=1),
    Case(shift=-3),
    Case(hospital_count=40),
    Case(test_count=20),
    Case(test_count=20, include_train=True),
    Case(label_count=14, prevalence=0.1),
    Case(hospital_count=40, label_count=14, prevalence=0.1),
    Case(subgroups=("sex",)),
    Case(subgroups=("sex",), include_train=True),
    Case(hospital_count=40, subgroups=("sex",)),
    Case(hospital_count=40, subgroups=ATTRIBUTE_NAMES),
    Case(hospital_count=40, subgroups=ATTRIBUTE_NAMES, include_train=True),
    Case(hospital_count=40, subgroups=ATTRIBUTE_NAMES, include_train=True, hospital_level="off"),
    Case(hospital_count=40, label_count=14, prevalence=0.1, subgroups=("sex",), include_train=True),
]


def run_job(model: GlobalModel, sites: list[Dataset]) -> GlobalModel:
    *_, last_round = simulate_rounds(model, create_contributors(model.job, sites), Participation(0))
    return last_round.model


def train_model(label_count: int, prevalence: float, seed: int) -> tuple[Cohort, Weights]:
    cohort = create_cohort(np.full(label_count, prevalence), np.full(label_count, 2.0), 32, seed)
    dataset = cohort.draw_dataset(8000, 4000, np.random.default_rng(seed))
    model = run_job(create_model(build_job(dataset, 20)), partition_dataset(dataset, 16, seed))
    return cohort, get_tested_weights(model)


def draw_examples(cohort: Cohort, count: int, shift: float, generator: np.random.Generator) -> Examples:
    """With attributes. Men have higher scores for the first label, and AP images noisier ones."""
    examples = cohort.draw_examples(count, generator)
    attributes = generator.integers([0, 10, 0], [2, 90, 2], (count, len(ATTRIBUTE_NAMES)), np.int8)
    shifts = shift + attributes[:, 0] - 0.5 + attributes[:, 2] * generator.standard_normal(count)
    direction = cohort.directions[0] / np.linalg.norm(cohort.directions[0]) * cohort.deviations
    features = examples.features + np.outer(shifts, direction).astype(np.float32)
    return replace(examples, features=features, attributes=attributes)


def measure_job(case: Case, seed: int) -> Figures:
    """The name of a subgroup's figure starts with that of its group."""
    cohort, weights = train_model(case.label_count, case.prevalence, seed)
    generator, test_count = np.random.default_rng([seed, 1]), case.test_count * case.hospital_count
    counts = 8 * test_count, test_count, test_count, POPULATION_COUNT
    *splits, population = (draw_examples(cohort, count, case.shift, generator) for count in counts)
    dataset = Dataset(weights.job.backbone, weights.job.labels, *splits, attribute_names=ATTRIBUTE_NAMES)
    sites = partition_dataset(assume_one_image_per_patient(dataset), case.hospital_count, seed)
    settings = {"include_train": case.include_train, "subgroups": case.subgroups}
    job = build_evaluation_job(weights, settings | {"privacy": {"hospital_level": case.hospital_level}})
    progress = run_job(create_model(job, weights.parameters), sites).progress
    metrics, group_metrics = compute_test_metrics(progress, case.prevalence), compute_subgroup_results(progress)
    logits = BuiltinHead(job).compute_logits(weights.parameters, population.features).astype(np.float64)
    figures: Figures = []
    for label, calibration in weights.assume_prevalence(case.prevalence).calibration_by_label:
        arrays, item = [item[:, job.labels.index(label)] for item in (logits, population.labels)], metrics[label]
        values = compute_true_values(*arrays, calibration, case.prevalence)
        figures += [(name, value, item and item.estimates[name]) for name, value in values.items()]
        for group in list_groups(job):
            if (is_member := group.select_rows(population.attributes)).any():
                values = compute_true_values(*(array[is_member] for array in arrays), calibration, case.prevalence)
                estimates = group_metrics[label][group.name]
                figures += [(f"{group.name} {name}", values[name], item) for name, item in estimates.items()]
    return figures


def format_figures(figures: Figures) -> str:
    """Pool both thresholds, and the groups of each attribute."""
    groups = defaultdict(list)
    for name, value, estimate in figures:
        groups[re.sub(r"=\S*|balanced_|sensitive_", "", name)].append(
            estimate and (estimate.low <= value <= estimate.high, estimate.high - estimate.low)
        )
    lines = []
    for name, items in groups.items():
        is_covered, widths = np.transpose(shown) if (shown := list(filter(None, items))) else np.full((2, 1), np.nan)
        lines.append(
            f"  {name:<32} coverage {is_covered.mean():.2f}  shown {len(shown) / len(items):.2f}  "
            f"median width {np.median(widths):.3f}"
        )
    return "\n".join(lines)


def main(job_count: int = 40, first_seed: int = 0, first_case: int = 0, worker_count: int = 4) -> None:
    with ProcessPoolExecutor(worker_count) as executor:
        for case in CASES[first_case:]:
            seeds = range(first_seed, first_seed + (job_count if case.label_count == 1 else job_count // 8))
            figures = [item for items in executor.map(partial(measure_job, case), seeds) for item in items]
            print(case, format_figures(figures), sep="\n", flush=True)


if __name__ == "__main__":
    typer.run(main)
