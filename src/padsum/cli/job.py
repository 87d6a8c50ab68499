"""`padsum job`: start, change, pause, resume and stop training jobs."""

import json
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from padsum.cli.arguments import OperatorArgument, PrevalenceOption, YesOption
from padsum.cli.operator import JobOption, ResultsArgument

if TYPE_CHECKING:
    from padsum.learning.job import JobSpec
    from padsum.learning.progress import JobProgress
    from padsum.operations.jobs import Submission
    from padsum.protocol.log import JobStatus

app = typer.Typer(help="Start, change, pause, resume, stop, await or list jobs. Several can run at once.")

JobFileArgument = Annotated[
    Path | None, typer.Argument(metavar="[JOB.toml]", help="Job keys, at the top level or in a [job] table.")
]
AssignmentsOption = Annotated[
    list[str] | None, typer.Option("--set", metavar="KEY=VALUE", help="A job key, such as rounds=300. Repeatable.")
]
DryRunOption = Annotated[
    bool, typer.Option("--dry-run", help="Only check the cohort, its privacy budgets and the key links.")
]
TimeoutOption = Annotated[float, typer.Option("--timeout", min=0, help="In seconds.")]
DetachOption = Annotated[bool, typer.Option("--no-wait", help="Only start the job. `padsum report` has its result.")]
TrainerOption = Annotated[str | None, typer.Option(help="The import path of the model's plug-in.")]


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
    trainer: TrainerOption = None,
    is_dry_run: DryRunOption = False,
) -> None:
    """Start a new job with a new privacy budget. A plug-in trainer runs here once, for its initial parameters."""
    from padsum.api.calls import call_coordinators
    from padsum.datasets.dataset import read_manifest
    from padsum.datasets.policy import describe_undeclared_labels
    from padsum.operations import jobs
    from padsum.operations.continuation import omit_removed_hospitals, read_job_settings

    if has_same_settings and weights_path is None:
        raise typer.BadParameter("--same-settings needs --initial-model")
    if trainer is not None:
        assignments = [*(assignments or ()), f"trainer={json.dumps(trainer, ensure_ascii=False)}"]
    named_trainer = jobs.read_job_keys(job_path, assignments).get("trainer")
    base_job = read_job_settings(weights_path, named_trainer) if has_same_settings and weights_path else None
    job = jobs.build_job(job_path, assignments, base_job=base_job, data_directory=data_directory)
    if data_directory and (problem := describe_undeclared_labels(read_manifest(data_directory).selection, job.labels)):
        typer.echo(f"A site with an import like {data_directory} refuses this job: that data set {problem}.")
    if base_job is not None and base_job.hospital_ids and job.hospital_ids == base_job.hospital_ids:
        job = call_coordinators(directory, lambda client: omit_removed_hospitals(client, job, typer.echo))
    _submit_job(directory, job, weights_path, is_dry_run)


@app.command("evaluate")
def evaluate_model(
    directory: OperatorArgument,
    weights_path: Annotated[Path, typer.Argument(metavar="MODEL", help="A safetensors file from `padsum export`.")],
    assignments: AssignmentsOption = None,
    trainer: TrainerOption = None,
    prevalence: PrevalenceOption = None,
    timeout_s: TimeoutOption = float("inf"),
    is_detached: DetachOption = False,
    is_dry_run: DryRunOption = False,
) -> None:
    """Measure exactly this model, with its own thresholds, on the hospitals' test splits. Nothing is trained."""
    from padsum.config.toml import parse_overrides
    from padsum.learning.assumptions import resolve_prevalences
    from padsum.learning.weights import load_weights
    from padsum.operations.study_jobs import build_evaluation_job

    settings = parse_overrides(assignments or ()) | ({} if trainer is None else {"trainer": trainer})
    job = build_evaluation_job(load_weights(weights_path), settings)
    prevalences = resolve_prevalences(prevalence, job.labels)
    job_id = _submit_job(directory, job, weights_path, is_dry_run)
    if not (is_detached or is_dry_run):
        _print_results(directory, job_id, timeout_s, prevalences)


@app.command("count")
def count_cases(
    directory: OperatorArgument,
    data_directory: Annotated[
        Path | None, typer.Option("--data", help="An imported data set whose labels to count. Default: the last job's.")
    ] = None,
    labels: Annotated[list[str] | None, typer.Option("--label", help="Count only this label. Repeatable.")] = None,
    min_cases: Annotated[int | None, typer.Option(help="The cases that one hospital needs. Default: 30.")] = None,
    assignments: AssignmentsOption = None,
    timeout_s: TimeoutOption = float("inf"),
    is_detached: DetachOption = False,
    is_dry_run: DryRunOption = False,
) -> None:
    """Show how many hospitals have enough cases of each label. The noise hides each hospital's own answer."""
    from padsum.api.study import choose_example_job
    from padsum.config.toml import parse_overrides
    from padsum.operations.study_jobs import build_count_job

    options = {key: value for key, value in {"labels": labels, "min_cases": min_cases}.items() if value is not None}
    job = build_count_job(choose_example_job(directory, data_directory), parse_overrides(assignments or ()) | options)
    job_id = _submit_job(directory, job, None, is_dry_run)
    if not (is_detached or is_dry_run):
        _print_results(directory, job_id, timeout_s, {})


def _submit_job(directory: Path, job: "JobSpec", weights_path: Path | None, is_dry_run: bool) -> str:
    """Return the job's ID."""
    from padsum.api.calls import call_coordinators
    from padsum.operations import jobs

    print_submission = partial(_print_submission, job, is_dry_run)
    return call_coordinators(
        directory, lambda client: jobs.start_job(client, job, weights_path, typer.echo, is_dry_run, print_submission)
    ).model.job_id


def _print_submission(job: "JobSpec", is_dry_run: bool, submission: "Submission") -> None:
    model, number, is_queued, notes = submission
    size = f"{job.rounds} round{'s' * (job.rounds > 1)}, {len(model.parameters)} parameters"
    description = f"job {job.name!r}: {size if job.kind != 'count' else 'one round, for ' + ', '.join(job.labels)}."
    if is_dry_run:
        typer.echo(f"Would {'queue' if is_queued else 'start'} {description}")
    else:
        typer.echo(f"{'Queued' if is_queued else 'Started'} {description} Select it with --job {number}.")
    typer.echo(
        "It has finished." if model.progress.is_finished else "\n".join([_describe_privacy(model.progress), *notes])
    )


def _print_results(directory: Path, job_id: str, timeout_s: float, prevalences: dict[str, float]) -> None:
    from padsum.api.reports import format_report
    from padsum.api.study import wait_for_report

    typer.echo("Waiting for the result. The job goes on after an interrupt, and `padsum report` shows it.", err=True)
    typer.echo(format_report(wait_for_report(directory, job_id, timeout_s, prevalences)))


@app.command("update")
def update_job(
    directory: OperatorArgument,
    job_path: JobFileArgument = None,
    assignments: AssignmentsOption = None,
    job_reference: JobOption = None,
) -> None:
    """Change the given keys of a job, if any, and sign it. Its parameters and spent budget stay."""
    from padsum.api.calls import call_coordinators
    from padsum.operations import jobs
    from padsum.operations.continuation import change_job

    progress = call_coordinators(
        directory,
        lambda client: change_job(
            client,
            directory,
            job_reference,
            lambda job: jobs.update_job(client, job_path, assignments, typer.echo, _review_job, str(job.number)),
        ),
    )
    typer.echo(f"Updated job {progress.job.name!r} at round {progress.round_count} of {progress.job.rounds}.")
    if not progress.is_finished:
        typer.echo(_describe_privacy(progress))


@app.command("pause")
def pause_job(directory: OperatorArgument, job_reference: JobOption = None) -> None:
    """Open no more rounds of a job until `padsum job resume`."""
    _set_status(directory, job_reference, "paused")


@app.command("resume")
def resume_job(directory: OperatorArgument, job_reference: JobOption = None) -> None:
    """Continue a paused job."""
    _set_status(directory, job_reference, "running")


def _set_status(directory: Path, job_reference: str | None, status: "JobStatus") -> None:
    """The status of a finished job applies only to the rounds of an extension."""
    from padsum.api.federation import set_job_status

    if (job := set_job_status(directory, job_reference, status)).is_finished:
        advice = "`padsum job update --set rounds=N` extends a training job"
        typer.echo(f"Job {job.name!r} has finished its {job.round_count} rounds; {advice}.")
    else:
        typer.echo(f"The job is {status}.")


@app.command("stop")
def stop_job(directory: OperatorArgument, yes: YesOption = False, job_reference: JobOption = None) -> None:
    """End a job permanently. Its model can still be exported. On a terminal, this asks first."""
    import sys

    from padsum import api
    from padsum.api.calls import call_coordinators
    from padsum.operations.results import find_job

    if not yes and sys.stdin.isatty():
        job = call_coordinators(directory, lambda client: find_job(client, job_reference))
        job_reference = job.job_id or str(job.number)
        typer.confirm(
            f"Job {job.name!r} has saved {job.round_count} of {job.planned_round_count} rounds. Unlike a "
            "paused job, a stopped one cannot continue, and its privacy budget stays spent. Stop it?",
            abort=True,
        )
    api.stop_job(directory, job_reference)
    typer.echo("The job is stopped.")


@app.command("wait")
def wait_for_job(
    directory: OperatorArgument,
    timeout_s: TimeoutOption = float("inf"),
    job_reference: JobOption = None,
) -> None:
    """Wait until the job has finished. Fail if it is stopped, or at the timeout."""
    from padsum import api
    from padsum.learning.curve import find_learning_problem

    typer.echo("Waiting for the job's last round; `padsum status` shows its progress.", err=True)
    progress = api.wait_for_job(directory, timeout_s, job_reference)
    typer.echo(f"Job {progress.job.name!r} has finished its {progress.round_count} rounds.")
    if problem := find_learning_problem(progress):
        typer.echo(f"warning: {problem}", err=True)


@app.command("list")
def list_jobs(
    directory: ResultsArgument,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False,
    compared_count: Annotated[
        int | None, typer.Option("--compare", min=0, help="Compare this many of the latest ended jobs. Default: 32.")
    ] = None,
) -> None:
    """Show every job, the oldest first, with its best validation AUC and the settings in which the jobs differ."""
    import msgspec

    from padsum import api
    from padsum.operations.job_list import format_jobs

    jobs = api.list_jobs(directory) if compared_count is None else api.list_jobs(directory, compared_count)
    typer.echo(msgspec.json.encode(jobs) if as_json else format_jobs(jobs))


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
