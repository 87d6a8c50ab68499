"""`padsum job`: start, change, pause, resume and stop the training job."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from padsum.cli.arguments import OperatorArgument, YesOption
from padsum.cli.operator import ResultsArgument

if TYPE_CHECKING:
    from padsum.learning.job import JobSpec
    from padsum.learning.progress import JobProgress

app = typer.Typer(help="Start, change, pause, resume, stop, await or list training jobs. One job runs at a time.")

JobFileArgument = Annotated[
    Path | None, typer.Argument(metavar="[JOB.toml]", help="Job keys, at the top level or in a [job] table.")
]
AssignmentsOption = Annotated[
    list[str] | None, typer.Option("--set", metavar="KEY=VALUE", help="A job key, such as rounds=300. Repeatable.")
]


@app.command("start")
def start_job(
    directory: OperatorArgument,
    job_path: JobFileArgument = None,
    data_directory: Annotated[
        Path | None, typer.Option("--data", help="An imported data set whose backbone and labels the job takes.")
    ] = None,
    assignments: AssignmentsOption = None,
    weights_path: Annotated[
        Path | None, typer.Option("--initial-model", help="Start from this output of `padsum export`.")
    ] = None,
    has_same_settings: Annotated[
        bool, typer.Option("--same-settings", help="Take the job keys of --initial-model in place of the defaults.")
    ] = False,
) -> None:
    """Start a new job with a new privacy budget. A plug-in trainer runs here once, for its initial parameters."""
    from padsum import api
    from padsum.operations import jobs
    from padsum.operations.continuation import read_job_settings

    if has_same_settings and weights_path is None:
        raise typer.BadParameter("--same-settings needs --initial-model")
    base_job = read_job_settings(weights_path) if has_same_settings and weights_path else None
    job = jobs.build_job(job_path, assignments, base_job=base_job, data_directory=data_directory)
    model = api.start_job(directory, job, weights_path, typer.echo)
    typer.echo(f"Started job {job.name!r}: {job.rounds} rounds, {len(model.parameters)} parameters.")
    typer.echo(_describe_privacy(model.progress))


@app.command("update")
def update_job(
    directory: OperatorArgument, job_path: JobFileArgument = None, assignments: AssignmentsOption = None
) -> None:
    """Change the given keys of the current job, if any, and sign it. Its parameters and spent budget stay."""
    from padsum.api.calls import call_coordinators
    from padsum.operations import jobs
    from padsum.operations.continuation import change_job

    progress = call_coordinators(
        directory,
        lambda client: change_job(
            client, directory, jobs.update_job(client, job_path, assignments, typer.echo, _review_job)
        ),
    )
    typer.echo(f"Updated job {progress.job.name!r} at round {progress.round_count} of {progress.job.rounds}.")
    if not progress.is_finished:
        typer.echo(_describe_privacy(progress))


@app.command("pause")
def pause_job(directory: OperatorArgument) -> None:
    """Open no more rounds until `padsum job resume`."""
    from padsum.api.calls import call_coordinators

    call_coordinators(directory, lambda client: client.set_job_status("paused"))
    typer.echo("The job is paused.")


@app.command("resume")
def resume_job(directory: OperatorArgument) -> None:
    """Continue a paused job."""
    from padsum.api.calls import call_coordinators
    from padsum.operations.continuation import change_job

    call_coordinators(directory, lambda client: change_job(client, directory, client.set_job_status("running")))
    typer.echo("The job is running.")


@app.command("stop")
def stop_job(directory: OperatorArgument, yes: YesOption = False) -> None:
    """End the job permanently. Its model can still be exported. On a terminal, this asks first."""
    import sys

    from padsum.api.calls import call_coordinators

    job_id = None
    if not yes and sys.stdin.isatty():
        progress = call_coordinators(directory, lambda client: client.get_progress())
        job_id = progress.job_id
        typer.confirm(
            f"Job {progress.job.name!r} has saved {progress.round_count} of {progress.job.rounds} rounds. Unlike a "
            "paused job, a stopped one cannot continue, and its privacy budget stays spent. Stop it?",
            abort=True,
        )
    call_coordinators(directory, lambda client: client.set_job_status("stopped", job_id))
    typer.echo("The job is stopped.")


@app.command("wait")
def wait_for_job(
    directory: OperatorArgument,
    timeout_s: Annotated[float, typer.Option("--timeout", min=0, help="In seconds.")] = float("inf"),
) -> None:
    """Wait until the job has finished. Fail if it is stopped, or at the timeout."""
    from padsum import api
    from padsum.learning.curve import find_learning_problem

    typer.echo("Waiting for the job's last round; `padsum status` shows its progress.", err=True)
    progress = api.wait_for_job(directory, timeout_s)
    typer.echo(f"Job {progress.job.name!r} has finished its {progress.round_count} rounds.")
    if problem := find_learning_problem(progress):
        typer.echo(f"warning: {problem}", err=True)


@app.command("list")
def list_jobs(
    directory: ResultsArgument, as_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False
) -> None:
    """Show every job of the federation, the oldest first."""
    import time

    import msgspec

    from padsum.api.calls import read_results
    from padsum.operations.results import describe_job

    jobs = [describe_job(job) for job in read_results(directory, lambda source: source.list_jobs())]
    if as_json:
        typer.echo(msgspec.json.encode(jobs))
        return
    row_format = "{:>3}  {:<16}  {:<8}  {:>13}  {:>15}  {:<16}  {}"
    typer.echo(row_format.format("Job", "Started (UTC)", "Status", "Rounds", "Round IDs", "ID", "Name"))
    for job in jobs:
        typer.echo(
            row_format.format(
                job["number"] or "?",
                time.strftime("%Y-%m-%d %H:%M", time.gmtime(job["start_wall_time"])),
                job["status"],
                f"{job['round_count']}/{job['planned_round_count'] or '?'}",
                f"{job['first_round_id'] or '?'}..{job['last_round_id']}" if job["round_count"] else "none",
                job["job_id"] or "?",
                "(pruned)" if job["name"] is None else repr(job["name"]),
            )
        )


def _review_job(job: "JobSpec") -> None:
    import sys

    from padsum.config.toml import build_table, encode_table

    typer.echo(f"No operator has signed this job yet:\n{encode_table(build_table(job)).decode()}")
    if sys.stdin.isatty():
        typer.confirm("Sign it?", abort=True)


def _describe_privacy(progress: "JobProgress") -> str:
    privacy = progress.job.privacy
    if not privacy.enabled:
        return "Differential privacy is OFF. Hospitals refuse this job unless they have turned theirs off too."
    return (
        f"Patient-level epsilon {privacy.epsilon:g} at delta {privacy.delta:g}; "
        f"the next {progress.kind} round has noise multiplier {progress.noise_multiplier:.1f}."
    )
