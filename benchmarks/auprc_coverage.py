"""How often the federation's AUPRC interval holds, for made-up scores of 40 hospitals with 150 patients each."""

import argparse
from collections.abc import Callable
from functools import cache
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import special  # type: ignore[import-untyped]

from benchmarks.report_coverage import compute_true_values
from padsum.learning.balancing import build_final_values
from padsum.learning.calibration import NO_CALIBRATION, Calibration
from padsum.learning.final.curves import Values
from padsum.learning.final.federated import compute_federated_metrics
from padsum.learning.final.fitting import choose_test_thresholds
from padsum.learning.final.metrics import Estimate
from padsum.learning.final.statistic import FinalEvaluation, FinalSum, get_calibration_thresholds

HOSPITAL_COUNT: Final = 40
PATIENT_COUNT: Final = 150
MAX_WEIGHT: Final = 3.3
# The noise's deviation and the assumed prevalence. At epsilon 8, one label has about 1, and 14 labels about 3.5.
CASES: Final = ((0.02, 0.5), (1.0, 0.5), (1.0, 0.2), (1.0, 0.03), (3.5, 0.5), (3.5, 0.1))
# From a standard normal value, a uniform one and the label.
DISTRIBUTIONS: Final[dict[str, Callable[[Values, Values, NDArray[np.int8]], Values]]] = {
    "normal": lambda normal, _, label: normal + 1.5 * label,
    "strong": lambda normal, _, label: normal + 2.8 * label,
    "subtle": lambda normal, uniform, label: 1.5 * normal - 3 + label * np.where(uniform < 0.25, 0.75, 7.5),
    "sigmoid": lambda normal, uniform, label: special.expit(3 * normal - 4 + label * np.where(uniform < 0.25, 1, 9)),
    "relu": lambda normal, _, label: np.maximum(normal + 1.5 * label - 0.75, 0),
    "clamped": lambda normal, _, label: np.minimum(normal + 1.5 * label, 1.5),
    "cauchy": lambda _, uniform, label: np.tan(np.pi * (uniform - 0.5)) + 3 * label,
    "far": lambda normal, _, label: normal + 2 * label - 60,
}


def draw_logits(name: str, row_count: int, generator: np.random.Generator) -> tuple[Values, NDArray[np.int8]]:
    labels = (np.arange(row_count)[:, None] % 2).astype(np.int8)
    return DISTRIBUTIONS[name](generator.standard_normal(labels.shape), generator.random(labels.shape), labels), labels


@cache
def compute_true_auprc(name: str, prevalence: float) -> float:
    """Tied scores have a random order."""
    logits, labels = draw_logits(name, 200_000, generator := np.random.default_rng(0))
    logits += 1e-12 * generator.random(logits.shape)
    return compute_true_values(logits[:, 0], labels[:, 0], NO_CALIBRATION, prevalence)["auprc"]


def draw_evaluation(
    name: str, deviation: float, generator: np.random.Generator, calibration: Calibration = ()
) -> FinalEvaluation:
    def draw_sum(thresholds: Values) -> FinalSum:
        sites = (draw_logits(name, PATIENT_COUNT, generator) for _ in range(HOSPITAL_COUNT))
        total = np.sum([build_final_values(*site, np.ones(PATIENT_COUNT), MAX_WEIGHT, thresholds) for site in sites], 0)
        values = generator.normal(total, deviation).astype("<f4").tobytes()
        return FinalSum(1, HOSPITAL_COUNT, values, deviation, model_format=7)

    validation = draw_sum(get_calibration_thresholds(7)[None])
    return FinalEvaluation(1, 1, validation, draw_sum(choose_test_thresholds(validation, calibration)))


def measure_report(
    name: str, deviation: float, prevalence: float, generator: np.random.Generator, calibration: Calibration = ()
) -> tuple[Estimate | None, float]:
    """Return the AUPRC that a report shows, and the true one."""
    final = draw_evaluation(name, deviation, generator, calibration)
    (metrics,) = compute_federated_metrics(final, [prevalence], calibration)
    return metrics.estimates["auprc"] if metrics else None, compute_true_auprc(name, prevalence)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--reports", type=int, default=10, help="per distribution and case")
    report_count, generator = parser.parse_args().reports, np.random.default_rng(0)
    for name in DISTRIBUTIONS:
        for deviation, prevalence in CASES:
            results = [measure_report(name, deviation, prevalence, generator) for _ in range(report_count)]
            shown = [(item.low <= true <= item.high, item.high - item.low) for item, true in results if item]
            summary = ", coverage {:.2f}, width {:.2f}".format(*np.mean(shown, axis=0)) if shown else ""
            print(f"{name}, {deviation=}, {prevalence=}: {len(shown)} shown{summary}", flush=True)


if __name__ == "__main__":
    main()
