"""Writes a run to an MLflow tracking server or database."""

import os
import time

from padsum.errors import ConfigError, PadsumError
from padsum.formatting import format_missing_extra
from padsum.operations.tracking.runs import TrackedRun

_KEY_TAG = "padsum_job"


def write_run(run: TrackedRun, tracking_uri: str | None, experiment_name: str) -> str:
    """Return the ID of MLflow's run. A repeated call adds only the scalars that the run lacks."""
    os.environ.setdefault("MLFLOW_DISABLE_TELEMETRY", "true")  # MLflow would report its use to its makers.
    try:
        from mlflow import MlflowClient
        from mlflow.entities import Metric, Param
    except ModuleNotFoundError as error:
        raise ConfigError(f"MLflow {format_missing_extra(error, 'mlflow')}") from error
    try:
        client = MlflowClient(tracking_uri)
        experiment = client.get_experiment_by_name(experiment_name)
        experiment_id = experiment.experiment_id if experiment else client.create_experiment(experiment_name)
        matches = client.search_runs([experiment_id], f"tags.{_KEY_TAG} = '{run.key}'", max_results=1)
        stored = (
            matches[0] if matches else client.create_run(experiment_id, tags={_KEY_TAG: run.key}, run_name=run.name)
        )
        run_id: str = stored.info.run_id
        histories = (client.get_metric_history(run_id, name) for name in stored.data.metrics)
        stored_scalars = {(item.key, item.step, item.value) for history in histories for item in history}
        timestamp_ms = round(time.time() * 1000)
        metrics = [
            Metric(item.name, item.value, timestamp_ms, item.step) for item in run.scalars if item not in stored_scalars
        ]
        settings = [Param(name, str(value)) for name, value in run.settings.items() if name not in stored.data.params]
        client.log_batch(run_id, metrics, settings, synchronous=True)
        client.set_terminated(run_id)
    except (
        Exception
    ) as error:  # The errors of MLflow, SQLAlchemy and the database drivers share no narrower base class.
        raise PadsumError(f"cannot write to MLflow's experiment {experiment_name!r}: {error}") from error
    return run_id
