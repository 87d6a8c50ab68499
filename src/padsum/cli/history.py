"""`padsum history`: the job's federated validation results."""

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
) -> None:
    """Show the validation AUC of each evaluation, and of each label in the latest one."""
    import msgspec

    from padsum import api
    from padsum.learning.curve import draw_curve, format_history
    from padsum.storage import write_durably

    if plot_path is not None and plot_path.suffix.lower() != ".svg":
        raise ConfigError(f"--plot={plot_path} does not end in .svg")
    progress = api.read_history(directory, job_reference)
    if as_json:
        fields = {"labels": progress.job.labels, "evaluations": progress.evaluations, "best": progress.best_evaluation}
        typer.echo(msgspec.json.encode(fields))
    else:
        typer.echo(format_history(progress))
    if plot_path is not None:
        write_durably(plot_path.absolute(), draw_curve(progress))
