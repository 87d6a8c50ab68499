"""What count jobs reveal of one hospital's case mix: `python -m benchmarks.count_leakage 0.02`.

For each of 40 hospitals, an observer runs pairs of counts whose cohorts differ by that hospital alone. Their
`min_cases` is the median, which splits the hospitals best. The observer adds up the differences of all labels.
"""

import numpy as np
import typer

from benchmarks.cohorts import build_job, open_dataset, partition_by_prevalence
from benchmarks.evaluation_coverage import run_job
from padsum.datasets.dataset import Dataset
from padsum.learning.model import create_model
from padsum.operations.study_jobs import build_count_job

HOSPITAL_COUNT = 40


def measure_correlation(sites: list[Dataset], pair_count: int = 1) -> float:
    """Return the correlation, over the hospitals, with the surplus of the last label's cases in the train split."""
    cases = np.array([sum((item.labels == 1).sum(axis=0) for item in site.splits.values()) for site in sites])
    job = build_count_job(build_job(sites[0], 1), {"min_cases": int(np.median(cases[:, -1]))})

    def count_hospitals(cohort: list[Dataset]) -> float:
        result = run_job(create_model(job), cohort).progress.count_result
        assert result is not None
        # The answers of a label that nearly all hospitals have, or lack, would add only noise.
        is_informative = (cases >= job.min_cases).std(axis=0) > 0.3
        return float(np.array([item.value for item in result.hospital_counts]) @ is_informative)

    differences = [
        sum(count_hospitals(sites) - count_hospitals(sites[:index] + sites[index + 1 :]) for _ in range(pair_count))
        for index in range(len(sites))
    ]
    positives, sizes = np.array([((site.train.labels[:, -1] == 1).sum(), len(site.train)) for site in sites]).T
    return float(np.corrcoef(differences, positives - sizes * positives.sum() / sizes.sum())[0, 1])


def main(source: str, split_count: int = 12, pair_count: int = 1) -> None:
    correlations = [
        measure_correlation(partition_by_prevalence(open_dataset(source, seed), HOSPITAL_COUNT, seed), pair_count)
        for seed in range(split_count)
    ]
    print(f"{np.mean(correlations):.2f} +- {np.std(correlations, ddof=1) / split_count**0.5:.2f}")


if __name__ == "__main__":
    typer.run(main)
