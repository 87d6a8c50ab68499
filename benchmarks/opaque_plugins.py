"""Simulated private jobs of an opaque plug-in: when failures are detected, and how precise the test AUC is."""

import argparse
import logging

import numpy as np

from padsum.datasets.dataset import Dataset, Examples
from padsum.learning.job import JobSpec, PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.report.page import compute_test_metrics
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds

ROUND_COUNT = 60


class FixedTrainer:
    """Its scores have an AUC of 0.921."""

    def __init__(self, is_failing):
        self.is_failing = is_failing

    def train(self, parameters, examples, seed):
        return parameters + (np.nan if self.is_failing else 1)

    def predict(self, parameters, features):
        return 1 / (1 + np.exp(-features))


def run_job(hospital_count, failing_count, generator, epsilon=8.0, backbone="test", label_count=1):
    """Return the progress at the detection of failures, or at the job's end."""
    names = tuple(f"label{index}" for index in range(label_count))
    fields = {"backbone": backbone, "feature_count": label_count, "labels": names, "trainer": "plugin.py:create"}
    job, datasets = JobSpec(rounds=ROUND_COUNT, privacy=PrivacySettings(epsilon=epsilon), **fields), []
    for _ in range(hospital_count):
        labels = np.int8(generator.random((150, label_count)) < 0.3)
        examples = Examples(np.float32(generator.normal(2 * labels)), labels)
        datasets.append(Dataset("test", names, examples, examples, examples))
    plugins = [FixedTrainer(index < failing_count) for index in range(hospital_count)]
    contributors = create_contributors(job, datasets, plugins)
    for saved_round in simulate_rounds(create_model(job, np.zeros(10, np.float32)), contributors, Participation(0)):
        if saved_round.model.progress.plugin_failures.is_detected:
            break
    return saved_round.model.progress


def measure_detection(job_count, generator, hospital_count, failing_count, **options):
    results = [run_job(hospital_count, failing_count, generator, **options) for _ in range(job_count)]
    shares = [item.spent_costs["train"] / item.budget for item in results if item.plugin_failures.is_detected]
    spent = f" median_share={np.median(shares):.2f} max_share={max(shares):.2f}" if shares else ""
    print(f"{hospital_count=} {failing_count=} {options} paused={len(shares)}/{job_count}{spent}", flush=True)


def measure_intervals(job_count, generator, hospital_count, label_count):
    results = (run_job(hospital_count, 0, generator, label_count=label_count) for _ in range(job_count))
    aucs = [item.estimates["auc"] for result in results for item in compute_test_metrics(result).values() if item]
    width = f" median_width={np.median([auc.high - auc.low for auc in aucs]):.2f}" if aucs else ""
    print(f"{hospital_count=} {label_count=} defined={len(aucs)}/{job_count * label_count}{width}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=40)
    job_count, generator = parser.parse_args().jobs, np.random.default_rng(0)
    logging.disable()
    for count in (12, 40):
        for options in ({"backbone": "none"}, {}, {"epsilon": 2.0}):
            for failing_count in (count, count // 4, 0):
                measure_detection(job_count, generator, count, failing_count, **options)
        for label_count in (1, 14):
            measure_intervals(job_count, generator, count, label_count)


if __name__ == "__main__":
    main()
