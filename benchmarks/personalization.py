"""The AUC of the federated, the local and the adapted model at each of 40 hospitals, on its own fresh patients.

Usage: python -m benchmarks.personalization [--labels 1] [--patients 150]
"""

from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import typer

from benchmarks.joining import TEST_PATIENT_COUNT, draw_sites, measure_auc
from padsum import api
from padsum.datasets.writer import save_dataset
from padsum.learning.head import BuiltinHead
from padsum.learning.personalization import personalize_weights

HOSPITAL_COUNT = 40
TOLERANCE = 0.005


def compare_models(labels: int = 14, patients: int = 2500, test_patients: int = 10_000, seed: int = 9000) -> None:
    sites = draw_sites(HOSPITAL_COUNT, patients, labels, seed, test_patients)
    with TemporaryDirectory() as directory:
        paths = [Path(directory, f"site-{index}") for index in range(HOSPITAL_COUNT)]
        for path, site in zip(paths, sites, strict=True):
            save_dataset(path, replace(site, test=site.test.select_rows(slice(TEST_PATIENT_COUNT))))
        job = api.build_job(paths[0], rounds=60)
        federated = api.simulate_job(job, paths, dropout_count=HOSPITAL_COUNT // 8, seed=seed).model
    aucs = np.empty((HOSPITAL_COUNT, 3))
    for row, site in zip(aucs, sites, strict=True):
        result = personalize_weights(federated, site)
        for index, weights in enumerate((federated, result.local, result.adapted)):
            row[index] = measure_auc(BuiltinHead(job).compute_logits(weights.parameters, site.test.features), site.test)
    gains = aucs[:, 2] - aucs[:, :2].max(axis=1)
    typer.echo(
        f"{labels} labels, {patients} patients: median federated, local and adapted {np.median(aucs, 0).round(3)}; "
        f"{np.count_nonzero(gains >= -TOLERANCE)} of {HOSPITAL_COUNT} are within {TOLERANCE} of the better or above "
        f"it; the lowest gain is {gains.min():.4f}"
    )


if __name__ == "__main__":
    typer.run(compare_models)
