"""Estimates of each hospital's prevalences beyond those of `padsum leakage`. See journal/decisions/privacy-check.md."""

import statistics
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import typer
from numpy.typing import NDArray

from padsum.datasets.dataset import load_dataset
from padsum.datasets.partition import partition_dataset
from padsum.learning import encoding
from padsum.learning.head import BuiltinHead
from padsum.learning.model import create_model
from padsum.learning.prevalence import build_intercepts
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.operations.jobs import build_job

HOSPITAL_COUNT = 40


def estimate_from_training(
    sums: NDArray[np.float32], lists: NDArray[np.bool_], weights: NDArray[np.float32]
) -> dict[str, NDArray[np.float64]]:
    """Regress the public `sums` (round, label, input) on the lists. `weights` (label, input) is the final model."""
    intercepts = build_intercepts(len(sums))
    design = lists - intercepts @ np.linalg.lstsq(intercepts, lists, rcond=None)[0]
    inverse = np.linalg.solve(design.T @ design + len(sums) / 10 * np.eye(HOSPITAL_COUNT), design.T)
    effects = np.tensordot(inverse, sums, 1)
    return {"model direction": np.einsum("hli,li->hl", effects, weights)}


def measure_split(directory: Path, round_count: int, seed: int) -> dict[str, float]:
    job = build_job(None, [f"rounds={round_count}"], data_directory=directory)
    datasets = partition_dataset(load_dataset(directory), HOSPITAL_COUNT, seed)
    sizes = np.array([[len(dataset.train)] for dataset in datasets])
    positive_counts = np.array([(dataset.train.labels == 1).sum(axis=0) for dataset in datasets])
    targets = {
        "surplus": positive_counts - sizes * positive_counts.sum(axis=0) / sizes.sum(),
        "prevalence": positive_counts / sizes,
    }
    head, trained_count = BuiltinHead(job), encoding.get_trained_count(job)

    def project_values(values: NDArray[np.number]) -> NDArray[np.float32]:
        return head.fold_values(values)[: len(job.labels)].astype(np.float32)

    sums, lists = [], []
    participation = Participation(join_rounds={int(sizes.argmax()): round_count // 2}, seed=seed)
    for saved in simulate_rounds(create_model(job), create_contributors(job, datasets), participation):
        if saved.base_model.progress.kind == "training":
            step = saved.base_model.build_quantizer(saved.encoding).step
            sums.append(project_values(saved.total[:trained_count] * step))
            lists.append(np.isin(np.arange(HOSPITAL_COUNT), list(saved.exact_values)))
    weights = head.compute_linear_weights(saved.model.parameters)[:, :-1].astype(np.float32)
    estimates = estimate_from_training(np.array(sums), np.array(lists), weights)
    return {
        f"{name}, {target_name}": statistics.fmean(map(statistics.correlation, estimate.T.tolist(), target.T.tolist()))
        for name, estimate in estimates.items()
        for target_name, target in targets.items()
    }


def measure_splits(directory: Path, rounds: int = 60, splits: int = 10, jobs: int = 4) -> None:
    """Print each estimate's correlation with the truth, as a mean over splits of the imported data set DIRECTORY."""
    with ProcessPoolExecutor(jobs) as executor:
        results = list(executor.map(partial(measure_split, directory, rounds), range(splits)))
    for name in results[0]:
        values = [result[name] for result in results]
        typer.echo(f"{name}: {statistics.fmean(values):.2f} +- {statistics.stdev(values) / splits**0.5:.2f}")


if __name__ == "__main__":
    typer.run(measure_splits)
