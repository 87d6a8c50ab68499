"""`padsum report`: a job's final evaluation as one HTML page."""

from pathlib import Path
from typing import Annotated

import typer

from padsum.cli.arguments import PrevalenceOption
from padsum.cli.operator import JobOption


def write_report(
    source: Annotated[
        Path, typer.Argument(metavar="SOURCE", help="An operator's bundle, a backup, or with --data an exported model.")
    ],
    output_path: Annotated[Path, typer.Option("--output", "-o", metavar="FILE.html")] = Path("report.html"),
    job_reference: JobOption = None,
    data_directory: Annotated[
        Path | None, typer.Option("--data", help="Add exact figures, without noise, on this data set's test split.")
    ] = None,
    trainer: Annotated[str | None, typer.Option(help="With --data: the import path of the model's plug-in.")] = None,
    prevalence: PrevalenceOption = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print the figures as JSON instead.")] = False,
    overwrite: Annotated[bool, typer.Option("--overwrite", help="Replace FILE if it exists.")] = False,
) -> None:
    """Write a page with test metrics, plots, participation and the privacy statement."""
    import msgspec

    from padsum import api

    report = api.build_report(source, job_reference, data=data_directory, trainer=trainer, prevalence=prevalence)
    if as_json:
        fields = msgspec.structs.asdict(report)
        typer.echo(msgspec.json.encode({name: value for name, value in fields.items() if name != "progress"}))
        return
    api.save_report(report, output_path, overwrite=overwrite)
    typer.echo(f"Wrote the report of job {report.job.name!r} to {output_path}.")
    if report.learning_problem:
        typer.echo(f"warning: {report.learning_problem}", err=True)
    for item in report.statistic_rounds:
        if item.missing_hospitals:
            typer.echo(f"note: The {item.kind} round {item.round_id} lacks {', '.join(item.missing_hospitals)}.")
    if report.progress is not None and report.job.kind != "count" and not report.test_metrics:
        typer.echo("note: The job has had no test round, so the report has no test metrics of the federation.")
