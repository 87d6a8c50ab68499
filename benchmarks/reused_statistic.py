"""The test AUC of a job that reuses the feature statistic of a smaller cohort, or of another data set.

Usage: python -m benchmarks.reused_statistic SOURCE...
A SOURCE is that of `benchmarks.cohorts.open_dataset`.
"""

from dataclasses import replace

import numpy as np
import typer

from benchmarks.cohorts import build_job, open_dataset
from padsum.datasets.dataset import Dataset
from padsum.datasets.partition import partition_dataset
from padsum.learning.feature_statistic.record import StatisticRecord
from padsum.learning.model import GlobalModel, create_model
from padsum.learning.scoring import compute_label_aucs, compute_mean_auc
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds

HOSPITAL_COUNT = 40


def release_statistic(datasets: list[Dataset], seed: int) -> GlobalModel:
    job = build_job(datasets[0], 60)
    rounds = simulate_rounds(create_model(job), create_contributors(job, datasets), Participation(0, seed=seed))
    return next(rounds).model


def measure_aucs(source: str, seed: int) -> dict[str, float]:
    dataset, generator = open_dataset(source, seed), np.random.default_rng(seed)
    sites, features = partition_dataset(dataset, HOSPITAL_COUNT, seed), np.asarray(dataset.train.features)
    shift = generator.standard_normal(dataset.feature_count, np.float32) * features.std(axis=0)

    def partition_features(values: np.ndarray) -> list[Dataset]:
        return partition_dataset(replace(dataset, train=replace(dataset.train, features=values)), HOSPITAL_COUNT, seed)

    def train_job(model: GlobalModel, has_approval: bool = True) -> float:
        contributors = create_contributors(model.job, sites)
        for contributor in contributors:
            contributor.site.statistics = StatisticRecord(is_approved=lambda _: has_approval)
        *_, last_round = simulate_rounds(model, contributors, Participation(2, seed=seed))
        return compute_mean_auc(compute_label_aucs(last_round.model, dataset.test)) or 0.5

    origins = {
        "own": sites,
        "24 hospitals": sites[:24],
        "14 hospitals": sites[:14],
        "shifted": partition_features(features + shift),
        "unrelated": partition_features(features[:, generator.permutation(dataset.feature_count)]),
    }
    model = create_model(build_job(dataset, 60))
    aucs = {name: train_job(model.reuse_statistic(release_statistic(item, seed))) for name, item in origins.items()}
    return aucs | {"none": train_job(model, has_approval=False)}


def measure_sources(sources: list[str], splits: int = 6) -> None:
    for source in sources:
        runs = [measure_aucs(source, seed) for seed in range(splits)]
        typer.echo(f"{source}: " + "; ".join(f"{name} {np.mean([run[name] for run in runs]):.3f}" for name in runs[0]))


if __name__ == "__main__":
    typer.run(measure_sources)
