"""Accuracy and leakage across rounds, as means of `padsum leakage` over several splits. See docs/privacy.md."""

import json
import os
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import typer

from padsum.datasets.synthetic import draw_examples, get_synthetic_label_names

LABEL_COUNT = 14
BATCH_COUNT, BATCH_SIZE = 8, 15_000

app = typer.Typer()


@app.command("generate")
def generate_archive(output_path: Path) -> None:
    """Write 120,000 synthetic images with 14 labels. Half of the labels are random, and 60% of positives are lost."""
    examples = [item for seed in range(BATCH_COUNT) for item in draw_examples(BATCH_SIZE, LABEL_COUNT, seed)]
    images, labels = map(np.stack, zip(*examples, strict=True))
    is_kept, is_positive, is_reported = np.random.default_rng(0).random((3, *labels.shape))
    labels = np.where(is_kept < 0.5, labels, is_positive < np.geomspace(0.4, 0.1, LABEL_COUNT)) & (is_reported < 0.4)
    label_names = get_synthetic_label_names(LABEL_COUNT)
    np.savez(output_path, images=images, labels=labels, label_names=label_names, patient_ids=np.arange(len(labels)))


@app.command("measure", context_settings={"allow_extra_args": True, "ignore_unknown_options": True})
def measure_splits(context: typer.Context, splits: int = 10, jobs: int = os.cpu_count() or 1) -> None:
    """Pass all other arguments to `padsum leakage`, once per split, and print each mean with its standard error."""

    def run_split(seed: int) -> Any:
        command = [sys.executable, "-m", "padsum", "leakage", "--json", f"--seed={seed}", *context.args]
        return json.loads(subprocess.check_output(command, env=os.environ | {"OPENBLAS_NUM_THREADS": "1"}))

    with ThreadPoolExecutor(jobs) as executor:
        reports = list(executor.map(run_split, range(splits)))
    columns = {name: [report[name] for report in reports] for name in ("test_auc", "prevalence_correlation")}
    excesses = {
        f"{scores[0]['estimate']}{'*' * scores[0]['uses_head_structure']}": [
            score["median_cosine"] - score["baseline_median_cosine"] for score in scores
        ]
        for scores in zip(*(report["scores"] for report in reports), strict=True)
    }
    estimate = max(excesses, key=lambda name: statistics.fmean(excesses[name]))
    columns[f"largest median cosine above its control ({estimate})"] = excesses[estimate]
    cells = (
        f"{name} {statistics.fmean(values):.4f} +- {statistics.stdev(values) / splits**0.5:.4f}"
        for name, values in columns.items()
    )
    typer.echo(f"{' '.join(context.args)}: {'; '.join(cells)}")


if __name__ == "__main__":
    app()
