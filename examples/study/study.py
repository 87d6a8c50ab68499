"""A whole study on a running federation: `python study.py OPERATOR_DIR DATASET`. See docs/studies.md.

It counts the cases, trains three settings side by side at half of the hospitals, compares them, validates the best
at the other half, and writes the report with subgroups.
"""

import argparse
import sys
from pathlib import Path

from padsum import api

TRAINING_IDS = list(range(12))
VALIDATION_IDS = list(range(12, 24))
MIN_CASES = 30
MIN_HOSPITAL_COUNT = 6
SETTINGS = {
    "baseline": {"rounds": 30},
    "low-epsilon": {"rounds": 30, "privacy": {"epsilon": 4}},
    "short": {"rounds": 20},
}


def check_feasibility(operator_directory: Path, dataset_directory: Path) -> None:
    counts = api.count_cases(operator_directory, dataset_directory, hospital_ids=TRAINING_IDS, min_cases=MIN_CASES)
    for label, item in counts.labels.items():
        if item.hospitals is None or item.hospitals.value < MIN_HOSPITAL_COUNT:
            sys.exit(f"Fewer than {MIN_HOSPITAL_COUNT} hospitals have {MIN_CASES} cases of {label}.")
        print(f"{label}: about {item.hospitals.value:.0f} of {counts.participant_count} hospitals have enough cases")


def train_settings(operator_directory: Path, dataset_directory: Path) -> list[str]:
    """Return the jobs' IDs. All start before the first is awaited, so they run side by side."""
    job_ids = []
    for name, settings in SETTINGS.items():
        job = api.build_job(dataset_directory, name=name, hospital_ids=TRAINING_IDS, parameter_count=14_000, **settings)
        job_ids.append(api.start_job(operator_directory, job, report_warning=print).job_id)
    for job_id in job_ids:
        api.wait_for_job(operator_directory, job=job_id)
    return job_ids


def choose_best_job(operator_directory: Path, job_ids: list[str]) -> str:
    """Compare on the validation splits, by lower limits: the highest AUC is often just the noisiest."""
    jobs = [job for job in api.list_jobs(operator_directory) if job["job_id"] in job_ids and job["best_auc"]]
    if not jobs:
        sys.exit("No job has a validation AUC.")
    for job in jobs:
        print(f"{job['name']}: validation AUC {job['best_auc']:.3f} +- {job['best_auc_error']:.3f}")
    return max(jobs, key=lambda job: job["best_auc"] - 2 * job["best_auc_error"])["job_id"]


def run_study(operator_directory: Path, dataset_directory: Path, output_directory: Path) -> None:
    output_directory.mkdir(parents=True)  # Fails before any budget is spent if an earlier study has used it.
    check_feasibility(operator_directory, dataset_directory)
    best_id = choose_best_job(operator_directory, train_settings(operator_directory, dataset_directory))
    model = api.export_model(operator_directory, output_directory / "model.safetensors", best_id, best=True)
    # The model has seen no patient of these hospitals, so their train splits count too.
    report = api.evaluate_model(
        operator_directory, model, hospital_ids=VALIDATION_IDS, include_train=True, subgroups=["sex", "age"]
    )
    api.save_report(report, output_directory / "report.html")
    print(f"Validation of {model.job.name} at the other hospitals:\n{api.format_report(report)}")
    print(f"Wrote model.safetensors and report.html to {output_directory}.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("operator_directory", type=Path)
    parser.add_argument("dataset_directory", type=Path, help="any imported data set with the backbone and the labels")
    parser.add_argument("--output", type=Path, default=Path("results"), dest="output_directory")
    run_study(**vars(parser.parse_args()))
