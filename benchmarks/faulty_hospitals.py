"""What two hospitals that always send random bytes cost. Usage: faulty_hospitals.py DATASET|synthetic SEED_COUNT

`synthetic` has 1,000 images per hospital and 14 labels. See journal/decisions/suspect-search.md.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from padsum.datasets.dataset import Dataset, Examples, load_dataset
from padsum.datasets.partition import partition_dataset
from padsum.learning.job import JobSpec
from padsum.learning.model import create_model
from padsum.learning.scoring import compute_label_aucs, compute_mean_auc
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds

HOSPITAL_COUNT = 40


def draw_dataset() -> Dataset:
    """The rows share an offset and have 32 strong directions, as a backbone's features do."""
    generator = np.random.default_rng(0)
    basis, offset = generator.normal(size=(32, 576)) / 32**0.5, 2 * generator.normal(size=576)

    def draw_examples(count: int) -> Examples:
        factors = generator.normal(size=(count, 32))
        labels = factors[:, :14] + generator.normal(size=(count, 14)) > np.linspace(0, 2.5, 14)
        features = factors @ basis + offset + 0.5 * generator.normal(size=(count, 576))
        return Examples(features.astype(np.float32), labels.astype(np.int8))

    return Dataset(
        "synthetic", tuple(f"label{index}" for index in range(14)), *map(draw_examples, (40_000, 5000, 5000))
    )


def run_job(source: str, faulty_count: int, seed: int) -> tuple[float, int]:
    """Return the test AUC and the number of saved rounds."""
    dataset = draw_dataset() if source == "synthetic" else load_dataset(Path(source))
    job = JobSpec(rounds=60, backbone=dataset.backbone, feature_count=dataset.feature_count, labels=dataset.label_names)
    contributors = create_contributors(job, partition_dataset(dataset, HOSPITAL_COUNT, seed))
    generator = np.random.default_rng(seed)
    for index in generator.choice(HOSPITAL_COUNT, faulty_count, replace=False):
        contributors[index].encode = lambda _, model, *plan: generator.integers(-127, 128, model.task.length, np.int8)
    for saved_round in simulate_rounds(create_model(job), contributors, Participation(seed=seed)):
        model = saved_round.model
    return compute_mean_auc(compute_label_aucs(model, dataset.test)) or 0.0, model.progress.closed_round_count


if __name__ == "__main__":
    with ProcessPoolExecutor() as executor:
        for count in (0, 2):
            aucs, round_counts = np.transpose(
                list(executor.map(partial(run_job, sys.argv[1], count), range(int(sys.argv[2]))))
            )
            error = aucs.std(ddof=1) / len(aucs) ** 0.5
            print(f"{count} faulty: AUC {aucs.mean():.4f} +- {error:.4f} after {round_counts.mean():.0f} saved rounds")
