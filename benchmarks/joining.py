"""What a hospital gains by joining: the AUC of a default job, of each hospital alone and of central training.

Usage: python -m benchmarks.joining [--labels 1] [--patients 150] [--level off] [--cluster]
The cohort is synthetic, and all AUCs are exact, on the hospitals' pooled test splits. Both baselines are ridge
classifiers without privacy, and get the penalty that is best on those test splits, which favors them.
"""

from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated

import numpy as np
import typer
from numpy.typing import NDArray

from benchmarks.cohorts import create_cohort
from padsum import api
from padsum.config.federation import parse_federation
from padsum.datasets.backbones.backbone import standardize_rows
from padsum.datasets.dataset import Dataset, Examples, assume_one_image_per_patient
from padsum.datasets.writer import save_dataset
from padsum.learning.evaluation import compute_exact_auc
from padsum.learning.head import BuiltinHead
from padsum.learning.job import JobSpec
from padsum.learning.scoring import compute_mean_auc
from padsum.learning.weights import Weights
from tests.support.cluster import RunningCluster

FEATURE_COUNT = 384
SEPARATION = 1.32  # Gives the best possible classifier an AUC of 0.8.
# About those of the findings in NIH ChestX-ray14.
PREVALENCES = np.array([177, 119, 103, 56, 52, 47, 42, 30, 25, 22, 21, 15, 13, 2]) / 1000
SINGLE_PREVALENCE = 0.05
TEST_PATIENT_COUNT = 750
PENALTIES = (0.3, 3, 30, 300)  # In units of the features' total variance.


def draw_sites(
    hospital_count: int, patient_count: int, label_count: int, seed: int, test_count: int = TEST_PATIENT_COUNT
) -> list[Dataset]:
    """Sizes are lognormal(0.8) with a mean of `patient_count`, and odds lognormal(0.5). Each scanner has an offset."""
    prevalences = PREVALENCES[:label_count] if label_count > 1 else np.array([SINGLE_PREVALENCE])
    cohort = create_cohort(prevalences, np.full(len(prevalences), SEPARATION), FEATURE_COUNT, seed)
    generator = np.random.default_rng([seed, 1])
    sizes, sites = generator.lognormal(0, 0.8, hospital_count), []
    for size in np.maximum(sizes * patient_count / sizes.mean(), 16).astype(int):
        odds = prevalences / (1 - prevalences) * generator.lognormal(-0.125, 0.5, len(prevalences))
        offset = cohort.offset + 0.2 * cohort.deviations * generator.standard_normal(FEATURE_COUNT, np.float32)
        site_cohort = replace(cohort, prevalences=odds / (1 + odds), offset=offset)
        splits = (site_cohort.draw_examples(count, generator) for count in (size, size // 8, test_count))
        train, validation, test = (replace(item, features=standardize_rows(item.features)) for item in splits)
        names = tuple(f"label{index}" for index in range(len(prevalences)))
        sites.append(assume_one_image_per_patient(Dataset("cohort", names, train, validation, test)))
    return sites


def pool_examples(parts: Sequence[Examples]) -> Examples:
    return Examples(np.concatenate([item.features for item in parts]), np.concatenate([item.labels for item in parts]))


def measure_auc(scores: NDArray[np.floating], test: Examples) -> float:
    return compute_mean_auc(compute_exact_auc(scores, test.labels)) or 0.5


def measure_ridge_aucs(train_sets: Sequence[Examples], test: Examples) -> NDArray[np.float64]:
    """Return each train set's AUC, at the one penalty with the highest median."""
    aucs = np.empty((len(train_sets), len(PENALTIES)))
    for row, train in zip(aucs, train_sets, strict=True):
        deviations = train.features - train.features.mean(axis=0)
        scatters, directions = np.linalg.eigh(deviations.T @ deviations)
        targets = directions.T @ (deviations.T @ train.labels.astype(np.float32))
        for index, penalty in enumerate(PENALTIES):
            weights = directions @ (targets / (scatters + penalty * scatters.sum() / len(train))[:, None])
            row[index] = measure_auc(test.features @ weights, test)
    return np.asarray(aucs[:, np.median(aucs, axis=0).argmax()])


def train_on_cluster(job: JobSpec, data_directories: Sequence[Path], directory: Path) -> Weights:
    """Run `job` on local processes: one per hospital, with coordinators, key servers and masking."""
    privacy = {"enabled": job.privacy.enabled, "hospital_level": job.privacy.hospital_level}
    table = {
        "hospital_count": len(data_directories),
        "hospital": [{"learning": {"data": str(path), "privacy": privacy}} for path in data_directories],
        "rounds": {"interval_s": 0},
        "key": {"initial_age_s": 900},
    }
    with RunningCluster(directory) as cluster:
        cluster.provision_federation(parse_federation(table, "the benchmark's federation"))
        cluster.start()
        cluster.wait_for_status(
            lambda status: all(item.state != "disconnected" for item in status.hospitals), "all hospitals connect"
        )
        api.start_job(directory, job)
        api.wait_for_job(directory)
        return api.fetch_model(directory, best=True)


def compare_training(
    labels: int = 14,
    patients: Annotated[int, typer.Option(help="Mean train patients per hospital.")] = 2500,
    hospitals: int = 40,
    rounds: int = 60,
    level: Annotated[str, typer.Option(help="privacy.hospital_level, or none for no privacy.")] = "label",
    first_seed: int = 9000,
    seeds: int = 3,
    cluster: Annotated[bool, typer.Option(help="Run real processes instead of a simulation with dropouts.")] = False,
) -> None:
    privacy, results = {"enabled": False} if level == "none" else {"hospital_level": level}, []
    template = "padsum {:.3f}, median hospital alone {:.3f}, central {:.3f}; {:.0f} hospitals are better alone"
    for seed in range(first_seed, first_seed + seeds):
        sites = draw_sites(hospitals, patients, labels, seed)
        with TemporaryDirectory() as directory:
            paths = [Path(directory, f"site-{index}") for index in range(hospitals)]
            for path, site in zip(paths, sites, strict=True):
                save_dataset(path, site)
            job = api.build_job(paths[0], rounds=rounds, privacy=privacy)
            if cluster:
                weights = train_on_cluster(job, paths, Path(directory, "federation"))
            else:
                weights = api.simulate_job(job, paths, dropout_count=hospitals // 8, seed=seed).model
        train_sets, test = [site.train for site in sites], pool_examples([site.test for site in sites])
        auc = measure_auc(BuiltinHead(job).compute_logits(weights.parameters, test.features), test)
        alone_aucs, (central_auc,) = (
            measure_ridge_aucs(item, test) for item in (train_sets, [pool_examples(train_sets)])
        )
        results.append((auc, np.median(alone_aucs), central_auc, np.count_nonzero(alone_aucs > auc)))
        typer.echo(f"seed {seed}: {template.format(*results[-1])}")
    typer.echo(f"mean: {template.format(*np.mean(results, axis=0))}")


if __name__ == "__main__":
    typer.run(compare_training)
