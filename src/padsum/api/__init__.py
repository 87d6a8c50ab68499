"""The Python interface for researchers, which the command line uses too. See docs/data-and-models.md."""

from padsum.api.data import import_data
from padsum.api.federation import (
    build_job,
    export_model,
    fetch_model,
    list_jobs,
    pause_job,
    read_history,
    resume_job,
    start_job,
    stop_job,
    wait_for_job,
)
from padsum.api.models import load_model, save_model
from padsum.api.prediction import Predictions, predict
from padsum.api.reports import build_report, format_report, save_report
from padsum.api.simulation import SimulationResult, simulate_job
from padsum.api.study import build_count_job, build_evaluation_job, count_cases, evaluate_model
from padsum.api.tracking import write_mlflow_run, write_tensorboard_run

__all__ = [
    "Predictions",
    "SimulationResult",
    "build_count_job",
    "build_evaluation_job",
    "build_job",
    "build_report",
    "count_cases",
    "evaluate_model",
    "export_model",
    "fetch_model",
    "format_report",
    "import_data",
    "list_jobs",
    "load_model",
    "pause_job",
    "predict",
    "read_history",
    "resume_job",
    "save_model",
    "save_report",
    "simulate_job",
    "start_job",
    "stop_job",
    "wait_for_job",
    "write_mlflow_run",
    "write_tensorboard_run",
]
