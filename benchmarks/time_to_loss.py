"""Prints when the validation loss of `padsum bench` runs with `training.data` first reached each threshold.

Usage: python benchmarks/time_to_loss.py 0.3,0.25,0.2 RUN_DIRECTORY...
"""

import json
import sys
from pathlib import Path

import numpy as np

from padsum.bench.replay import RecordedJob
from padsum.learning.head import BuiltinHead


def read_elapsed_times(directory: Path) -> list[float]:
    """Return the seconds from the first Open to each saved round."""
    paths = directory.glob("history/coordinator-*/events-*.jsonl")
    records = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    started_at = min(record["wall_time"] for record in records if record["event"]["type"] == "RoundOpenCommitted")
    saved_records = (record for record in records if record["event"]["type"] == "RoundSaveCommitted")
    return sorted(record["wall_time"] - started_at for record in saved_records)


def compute_losses(directory: Path) -> list[float]:
    """Return each version's mean cross-entropy on the validation examples of all hospitals."""
    job = RecordedJob(directory)
    features = np.concatenate([dataset.validation.features for dataset in job.datasets])
    labels = np.concatenate([dataset.validation.labels for dataset in job.datasets])
    head, losses = BuiltinHead(job.initial_model.job), []
    for saved_round in job.replay_rounds():
        logits = head.compute_logits(saved_round.model.parameters, features)
        losses.append(float((np.logaddexp(0, logits) - labels * logits)[labels >= 0].mean()))
    return losses


def main() -> None:
    thresholds = [float(text) for text in sys.argv[1].split(",")]
    for directory in map(Path, sys.argv[2:]):
        curve = list(zip(read_elapsed_times(directory), compute_losses(directory), strict=False))
        print(f"{directory}: loss {curve[-1][1]:.4f} after {len(curve)} rounds and {curve[-1][0]:.0f} s")
        for threshold in thresholds:
            times = (f"{elapsed_s:.1f} s" for elapsed_s, loss in curve if loss <= threshold)
            print(f"  {threshold}: {next(times, 'never')}")


if __name__ == "__main__":
    main()
