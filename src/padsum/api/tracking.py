"""A job's history in MLflow and TensorBoard. `history` comes from `read_history` or `simulate_job`."""

from pathlib import Path

from padsum.api.calls import PathLike
from padsum.learning.progress import JobProgress


def write_mlflow_run(history: JobProgress, tracking_uri: str | None = None, experiment_name: str = "padsum") -> str:
    """Create or extend the job's run, and return its ID. `tracking_uri` defaults to MLflow's own setting."""
    from padsum.operations.tracking import mlflow_runs, runs

    return mlflow_runs.write_run(runs.build_run(history), tracking_uri, experiment_name)


def write_tensorboard_run(history: JobProgress, log_directory: PathLike) -> Path:
    """Create or replace the job's events in a subdirectory of `log_directory`, and return that."""
    from padsum.operations.tracking import runs, tensorboard_runs

    return tensorboard_runs.write_run(runs.build_run(history), Path(log_directory))
