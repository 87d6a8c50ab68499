"""Whether the report is true, over whole simulated jobs: `python -m benchmarks.report_coverage`.

Each job has 40 uneven hospitals and default privacy. The true values come from 200,000 fresh patients.
"""

from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

import numpy as np
import typer
from numpy.typing import NDArray
from scipy import special

from benchmarks.cohorts import build_job, create_cohort
from padsum.datasets.partition import partition_dataset
from padsum.learning.calibration import LabelCalibration, calibrate_logits
from padsum.learning.evaluation import compute_exact_auc
from padsum.learning.final.metrics import Estimate
from padsum.learning.head import BuiltinHead
from padsum.learning.model import create_model
from padsum.learning.report.page import compute_test_metrics
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.learning.weights import get_tested_weights

HOSPITAL_COUNT = 40
FEATURE_COUNT = 48
MAX_AUC_WIDTH = 0.08


@dataclass(frozen=True)
class Case:
    """Patients are counted per hospital, on average."""

    label_count: int
    min_prevalence: float
    max_prevalence: float
    test_count: int
    train_count: int = 1000
    population_count: int = 200_000


@dataclass(frozen=True)
class LabelOutcome:
    """`figures` has each metric's true value and its estimate, if the report shows one.

    `excess_loss` is the log loss at the true prevalence, less that of the best linear calibration.
    """

    figures: dict[str, tuple[float, Estimate | None]]
    auc_loss: float
    excess_loss: float | None


CASES = [
    Case(1, 0.2, 0.6, 150),
    Case(1, 0.02, 0.2, 150),
    Case(1, 0.02, 0.6, 20, 120),
    Case(14, 0.02, 0.6, 150),
    Case(14, 0.02, 0.2, 500),
]


def compute_true_values(
    logits: NDArray[np.float64], labels: NDArray[np.int8], calibration: LabelCalibration, prevalence: float
) -> dict[str, float]:
    weights = np.where(labels == 1, prevalence / labels.sum(), (1 - prevalence) / (1 - labels).sum())
    probabilities, order = special.expit(calibration.scale * logits + calibration.offset), np.argsort(-logits)
    positive_weights = (weights * labels)[order]
    values = {
        "auc": compute_exact_auc(logits[:, None], labels[:, None])[0] or 0.0,
        "auprc": positive_weights @ (positive_weights.cumsum() / weights[order].cumsum()) / prevalence,
        "mean_probability": weights @ probabilities,
        "brier": weights @ (probabilities - labels) ** 2,
    }
    for name, threshold in zip(("balanced", "sensitive"), calibration.thresholds, strict=True):
        values[f"{name}_sensitivity"] = np.mean(logits[labels == 1] >= threshold)
        values[f"{name}_specificity"] = np.mean(logits[labels == 0] < threshold)
    return values


def compute_excess_loss(logits: NDArray[np.float64], labels: NDArray[np.int8], calibration: LabelCalibration) -> float:
    design, best = np.column_stack([logits - logits.mean(), np.ones_like(logits)]), np.zeros(2)
    for _ in range(10):
        probabilities = special.expit(design @ best)
        hessian = design.T * (probabilities * (1 - probabilities)) @ design
        best += np.linalg.solve(hessian, design.T @ (labels - probabilities))
    log_odds = np.stack([calibration.scale * logits + calibration.offset, design @ best])
    return -float(np.diff(np.logaddexp(0, (1 - 2 * labels) * log_odds).mean(axis=1))[0])


def measure_job(case: Case, seed: int) -> list[LabelOutcome]:
    generator = np.random.default_rng([seed, case.label_count, case.test_count])
    prevalences = np.exp(generator.uniform(*np.log([case.min_prevalence, case.max_prevalence]), case.label_count))
    cohort = create_cohort(prevalences, generator.uniform(0.7, 3.5, case.label_count), FEATURE_COUNT, seed)
    dataset = cohort.draw_dataset(HOSPITAL_COUNT * case.train_count, HOSPITAL_COUNT * case.test_count, generator)
    job = build_job(dataset, 30, 2)
    contributors = create_contributors(job, partition_dataset(dataset, HOSPITAL_COUNT, seed))
    *_, last_round = simulate_rounds(create_model(job), contributors, Participation(2, seed=seed))
    stated = dict(zip(job.labels, prevalences.tolist(), strict=True))
    weights = get_tested_weights(last_round.model).assume_prevalence(stated)
    population = cohort.draw_examples(case.population_count, generator)
    logits = BuiltinHead(job).compute_logits(weights.parameters, population.features).astype(np.float64)
    aucs = [
        compute_exact_auc(item, population.labels) for item in (logits, calibrate_logits(logits, weights.calibration))
    ]
    outcomes = []
    for index, metrics in enumerate(compute_test_metrics(last_round.model.progress, stated).values()):
        calibration, column = weights.calibration[index], (logits[:, index], population.labels[:, index])
        true_values = compute_true_values(*column, calibration or LabelCalibration(1, 0, (0, 0)), prevalences[index])
        figures = {name: (value, metrics and metrics.estimates.get(name)) for name, value in true_values.items()}
        auc_loss = (aucs[0][index] or 0) - (aucs[1][index] or 0)
        outcomes.append(LabelOutcome(figures, auc_loss, calibration and compute_excess_loss(*column, calibration)))
    return outcomes


def summarize_outcomes(outcomes: list[LabelOutcome]) -> dict[str, tuple[float, float, float]]:
    """Return by metric the share of the labels that show it, their coverage and their median width."""
    rows = defaultdict(list)
    for outcome in outcomes:
        for name, (value, estimate) in outcome.figures.items():
            if estimate is not None:
                rows[name].append((estimate.low <= value <= estimate.high, estimate.high - estimate.low))
    return {
        name: (len(items) / len(outcomes), float(np.mean(items, axis=0)[0]), float(np.median(items, axis=0)[1]))
        for name, items in rows.items()
    }


def measure_cases(
    jobs_per_case: int = 40, first_seed: int = 0, processes: int = 4, case_count: int = len(CASES)
) -> None:
    for case in CASES[:case_count]:
        with ProcessPoolExecutor(processes) as executor:
            results = executor.map(measure_job, [case] * jobs_per_case, range(first_seed, first_seed + jobs_per_case))
            outcomes = [outcome for result in results for outcome in result]
        aucs = [outcome.figures["auc"][1] for outcome in outcomes]
        narrow_share = np.mean([item is not None and item.high - item.low <= MAX_AUC_WIDTH for item in aucs])
        losses = [outcome.excess_loss for outcome in outcomes if outcome.excess_loss is not None]
        typer.echo(
            f"{case}\n  AUC interval within {MAX_AUC_WIDTH}: {narrow_share:.3f}; largest AUC lost to calibration: "
            f"{max(outcome.auc_loss for outcome in outcomes):.1e}; calibrated: {len(losses) / len(outcomes):.2f}, "
            f"with median and largest excess log loss {np.median(losses):.4f} and {max(losses):.4f}"
        )
        for name, (shown_share, coverage, width) in summarize_outcomes(outcomes).items():
            typer.echo(f"  {name:<22} shown {shown_share:.2f}  coverage {coverage:.3f}  median width {width:.3f}")


if __name__ == "__main__":
    typer.run(measure_cases)
