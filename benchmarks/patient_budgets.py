"""The CPU time of a lifetime budget per patient: a job's admission, the site's status, and a round with left-out rows.

python -m benchmarks.patient_budgets --patients 5000 200000 --jobs 100
"""

import argparse
import tempfile
import time
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np

from padsum.datasets.dataset import Dataset, Examples, assume_one_image_per_patient, load_dataset
from padsum.datasets.writer import save_dataset
from padsum.hospital.patient_budgets import PatientBudgets
from padsum.learning.job import JobSpec, PrivacySettings
from padsum.learning.local_work import compute_result
from padsum.learning.model import create_model
from padsum.learning.privacy.budget import HospitalBudget
from padsum.learning.privacy.selections import SelectedPatients
from padsum.learning.selected_rows import compute_on_selection
from padsum.learning.settings import LearningSettings
from padsum.protocol.model import RoundSummary

FEATURE_COUNT = 384
JOB = JobSpec(backbone="test", feature_count=FEATURE_COUNT, labels=("mass",), privacy=PrivacySettings(epsilon=2))
JOBS_PER_IMPORT = 8


def time_call(call, repeat_count=1):
    """Return the median process time in milliseconds."""
    durations_s = []
    for _ in range(repeat_count):
        started_at = time.process_time()
        call()
        durations_s.append(time.process_time() - started_at)
    return round(1000 * float(np.median(durations_s)))


def draw_dataset(patient_count):
    generator = np.random.default_rng(0)

    def draw_examples(count):
        features = generator.standard_normal((count, FEATURE_COUNT), np.float32)
        hashes = generator.integers(0, 2**64, count, np.uint64)
        return Examples(
            features,
            (features[:, :1] > 1).astype(np.int8),
            patient_hashes=hashes,
            patient_aliases=np.zeros((count, 32), np.uint64),
        )

    splits = (draw_examples(round(share * patient_count)) for share in (0.8, 0.1, 0.1))
    return assume_one_image_per_patient(Dataset("test", JOB.labels, *splits, patient_secret_id="secret"))


def measure_ledger(directory, dataset, job_count):
    budget = HospitalBudget(settings := LearningSettings(lifetime_epsilon=100), directory, 0)
    for index in range(job_count):
        # Each import replaces a twentieth of the train patients.
        hashes, import_index = dataset.train.patient_hashes.copy(), index // JOBS_PER_IMPORT
        hashes[::20] += np.uint64(import_index)
        current = replace(dataset, train=replace(dataset.train, patient_hashes=hashes), revision=f"{import_index:x}")
        admission_ms = time_call(partial(budget.reserve_round, create_model(JOB).progress, 1, current))

    def read_status():
        budgets = PatientBudgets(budget.ledger, settings)
        return budgets.compute_highest_costs(), budgets.list_dataset_budgets({"default": directory / "dataset"})

    print(f"  job {job_count}: admission {admission_ms} ms, status {time_call(read_status, 3)} ms")


def measure_rounds(dataset):
    hashes, model = (
        np.sort(np.concatenate([item.patient_hashes for item in dataset.splits.values()])),
        create_model(JOB),
    )
    for _ in range(2):
        durations_ms = [time_call(partial(compute_result, model, dataset, None), 5)]
        for share in (0, 0.5, 1):
            patients = SelectedPatients("", hashes, np.linspace(0, 1, len(hashes), endpoint=False) >= share)
            durations_ms.append(
                time_call(partial(compute_on_selection, compute_result, model, dataset, None, patients), 5)
            )
        print(f"  {model.progress.kind}, without a selection and with none, half and all left out: {durations_ms} ms")
        model = model.apply_aggregate(
            np.zeros(model.task.length, np.int32), RoundSummary(model.round_count + 1, 40, model.round_count + 1)
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--patients", type=int, nargs="+", default=[5000])
    parser.add_argument("--jobs", type=int, default=100)
    arguments = parser.parse_args()
    for patient_count in arguments.patients:
        print(f"{patient_count} patients")
        with tempfile.TemporaryDirectory() as name:
            save_dataset(Path(name, "dataset"), draw_dataset(patient_count))
            measure_ledger(Path(name), dataset := load_dataset(Path(name, "dataset")), arguments.jobs)
            measure_rounds(dataset)


if __name__ == "__main__":
    main()
