"""`padsum job`: start, change, pause, resume and stop the training job."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from padsum.cli.arguments import OperatorArgument
from padsum.cli.operator import ResultsArgument, call_coordinators, read_results
from padsum.errors import ConfigError

if TYPE_CHECKING:
    from padsum.config.toml import Table
    from padsum.learning.job import JobSpec
    from padsum.learning.progress import JobProgress
    from padsum.learning.trainer import FloatArray
    from padsum.operations.client import OperatorClient

app = typer.Typer(help="Start, change, pause, resume, stop or list training jobs. One job runs at a time.")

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
) -> None:
    """Start a new job with a new privacy budget. A plug-in trainer runs here once, for its initial parameters."""
    from padsum.learning.model import create_model

    job = build_job(job_path, assignments, data_directory=data_directory)
    model = create_model(job, _load_initial_parameters(job, weights_path))
    call_coordinators(directory, lambda client: client.start_job(model.serialize()))
    typer.echo(f"Started job {job.name!r}: {job.rounds} rounds, {len(model.parameters)} parameters.")
    typer.echo(_describe_privacy(model.progress))


@app.command("update")
def update_job(
    directory: OperatorArgument, job_path: JobFileArgument = None, assignments: AssignmentsOption = None
) -> None:
    """Change the given keys of the current job. Its parameters and its spent privacy budget stay."""
    if job_path is None and not assignments:
        raise ConfigError("nothing to change; pass JOB.toml or --set KEY=VALUE")

    async def send_update(client: "OperatorClient") -> "JobProgress":
        await client.update_job(build_job(job_path, assignments, base_job=(await client.get_progress()).job))
        return await client.get_progress()

    progress = call_coordinators(directory, send_update)
    typer.echo(f"Updated job {progress.job.name!r} at round {progress.round_count} of {progress.job.rounds}.")
    typer.echo(_describe_privacy(progress))


@app.command("pause")
def pause_job(directory: OperatorArgument) -> None:
    """Open no more rounds until `padsum job resume`."""
    call_coordinators(directory, lambda client: client.set_job_status("paused"))
    typer.echo("The job is paused.")


@app.command("resume")
def resume_job(directory: OperatorArgument) -> None:
    """Continue a paused job."""
    call_coordinators(directory, lambda client: client.set_job_status("running"))
    typer.echo("The job is running.")


@app.command("stop")
def stop_job(directory: OperatorArgument) -> None:
    """End the job permanently. Its model can still be exported."""
    call_coordinators(directory, lambda client: client.set_job_status("stopped"))
    typer.echo("The job is stopped.")


@app.command("list")
def list_jobs(
    directory: ResultsArgument, as_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False
) -> None:
    """Show every job of the federation, the oldest first."""
    import time

    import msgspec

    from padsum.operations.results import describe_job

    jobs = [describe_job(job) for job in read_results(directory, lambda source: source.list_jobs())]
    if as_json:
        typer.echo(msgspec.json.encode(jobs))
        return
    row_format = "{:>3}  {:<16}  {:<8}  {:>13}  {:>15}  {}"
    typer.echo(row_format.format("Job", "Started (UTC)", "Status", "Rounds", "Round IDs", "Name"))
    for job in jobs:
        typer.echo(
            row_format.format(
                job["number"],
                time.strftime("%Y-%m-%d %H:%M", time.gmtime(job["start_wall_time"])),
                job["status"],
                f"{job['round_count']}/{job['planned_round_count'] or '?'}",
                f"{job['first_round_id']}..{job['last_round_id']}" if job["round_count"] else "none",
                "(pruned)" if job["name"] is None else repr(job["name"]),
            )
        )


def build_job(
    job_path: Path | None,
    assignments: list[str] | None,
    *,
    base_job: "JobSpec | None" = None,
    data_directory: Path | None = None,
) -> "JobSpec":
    """Return `base_job` or the defaults, overridden in turn by the data set, the file and the assignments."""
    from padsum.config.toml import build_table, convert_table, merge_tables, parse_overrides, read_table
    from padsum.datasets.dataset import get_job_fields, read_manifest
    from padsum.learning.job import JobSpec

    table = {} if base_job is None else build_table(base_job)
    if data_directory is not None:
        table |= get_job_fields(read_manifest(data_directory))
    file_table = {} if job_path is None else read_table(job_path)
    if job_path is not None and not file_table:
        raise ConfigError(f"{job_path} has no keys; omit it to use the defaults")
    table = merge_tables(table, _select_job_table(file_table, ignored_keys=_list_federation_keys(file_table)))
    table = merge_tables(table, _select_job_table(parse_overrides(assignments or ()), ignored_keys=set()))
    return convert_table(table, JobSpec, job_path or "the job")


def _list_federation_keys(table: "Table") -> set[str]:
    """Return the keys that may accompany [job] in a federation file. There, `rounds` is a table, not a count."""
    from padsum.config.federation import Federation

    keys = set(Federation.__struct_encode_fields__)
    return keys if isinstance(table.get("rounds"), dict) else keys - {"rounds"}


def _select_job_table(table: "Table", ignored_keys: set[str]) -> "Table":
    """Return the [job] table, or `table` itself if it has none."""
    job_table = table.get("job")
    if not isinstance(job_table, dict):
        return table
    if outside_keys := sorted(table.keys() - ignored_keys - {"job"}):
        raise ConfigError(f"keys are given both inside and outside of the [job] table: {', '.join(outside_keys)}")
    return job_table


def _load_initial_parameters(job: "JobSpec", weights_path: Path | None) -> "FloatArray | None":
    from contextlib import closing

    from padsum.learning.plugins.isolation import IsolatedTrainer
    from padsum.learning.settings import LearningSettings
    from padsum.learning.trainer import TrainerContext
    from padsum.learning.weights import load_weights

    if weights_path is None:
        if not job.has_plugin:
            return None
        context = TrainerContext(job.feature_count, job.labels, job.trainer_options)
        with closing(IsolatedTrainer(job.trainer, context, LearningSettings().trainer_timeout_s)) as trainer:
            return trainer.get_initial_parameters()
    weights = load_weights(weights_path)
    for name in ("backbone", "feature_count", "labels", "trainer"):
        if getattr(weights.job, name) != getattr(job, name):
            raise ConfigError(
                f"job.{name}={getattr(job, name)!r}, but {weights_path} has {getattr(weights.job, name)!r}"
            )
    return weights.parameters


def _describe_privacy(progress: "JobProgress") -> str:
    privacy = progress.job.privacy
    if not privacy.enabled:
        return "Differential privacy is OFF. Hospitals refuse this job unless they have turned theirs off too."
    return (
        f"Record-level epsilon {privacy.epsilon:g} at delta {privacy.delta:g}; "
        f"the next {progress.kind} round has noise multiplier {progress.noise_multiplier:.1f}."
    )
