"""`padsum history`: the job's federated validation results."""

import os
from pathlib import Path
from typing import Annotated

import typer

from padsum.cli.operator import JobOption, ResultsArgument
from padsum.errors import ConfigError


def show_history(
    directory: ResultsArgument,
    job_reference: JobOption = None,
    plot_path: Annotated[Path | None, typer.Option("--plot", metavar="FILE.svg", help="Write the curve.")] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print every label of every evaluation as JSON.")] = False,
    tensorboard_directory: Annotated[
        Path | None, typer.Option("--tensorboard", metavar="DIR", help="Write the job as a run in this log directory.")
    ] = None,
    mlflow_uri: Annotated[
        str | None,
        typer.Option("--mlflow", metavar="URI", help="Write the job as a run to this server, or sqlite:///FILE."),
    ] = None,
    experiment_name: Annotated[
        str | None, typer.Option("--experiment", metavar="NAME", help="MLflow's experiment. Default: padsum.")
    ] = None,
) -> None:
    """Show the validation AUC of each evaluation, and of each label in the latest one."""
    import msgspec

    from padsum import api
    from padsum.learning.curve import draw_curve, format_history
    from padsum.storage import write_durably

    if plot_path is not None and plot_path.suffix.lower() != ".svg":
        raise ConfigError(f"--plot={plot_path} does not end in .svg")
    if experiment_name is not None and mlflow_uri is None:
        raise ConfigError(f"--experiment={experiment_name!r} needs --mlflow")
    progress = api.read_history(directory, job_reference)
    if as_json:
        fields = {"labels": progress.job.labels, "evaluations": progress.evaluations, "best": progress.best_evaluation}
        typer.echo(msgspec.json.encode(fields))
    else:
        typer.echo(format_history(progress))
    if plot_path is not None:
        write_durably(plot_path.absolute(), draw_curve(progress))
    if tensorboard_directory is not None:
        typer.echo(f"Wrote {api.write_tensorboard_run(progress, tensorboard_directory)}", err=True)
    if mlflow_uri is not None:
        os.environ.setdefault("MLFLOW_HTTP_REQUEST_MAX_RETRIES", "2")  # The default takes minutes to report a typo.
        run_id = api.write_mlflow_run(progress, mlflow_uri, experiment_name or "padsum")
        typer.echo(f"Wrote MLflow's run {run_id}", err=True)
