"""`padsum site`: the decisions of a hospital's administrator."""

import shlex
import sys
from pathlib import Path
from typing import Annotated

import typer

from padsum.cli.arguments import YesOption
from padsum.cli.operator import JobOption

SiteArgument = Annotated[Path, typer.Argument(metavar="BUNDLE", help="The hospital's own bundle.")]
ProxyOption = Annotated[
    str | None, typer.Option(metavar="URL", help='http://[USER:PASSWORD@]HOST:PORT, or "". Default: HTTPS_PROXY.')
]
NoProxyOption = Annotated[
    str | None, typer.Option("--no-proxy", metavar="HOSTS", help="Hosts, domains and networks. Default: NO_PROXY.")
]
ApprovalOption = Annotated[bool | None, typer.Option(help="Whether each job waits for `padsum site approve`.")]
StatisticOption = Annotated[bool, typer.Option("--statistic", help="Decide on the feature statistic, not the job.")]
SingleJobOption = Annotated[str | None, typer.Option("--job", help="A number, ID or name. Default: all jobs.")]
DatasetNameArgument = Annotated[str, typer.Argument(metavar="NAME", help="A job's `dataset`.")]
TrainerArgument = Annotated[str, typer.Argument(metavar="TRAINER", help='A job\'s `trainer`, such as "builtin".')]

app = typer.Typer(help="At a hospital: approve or refuse jobs, pause, leave, list what was sent, and adapt a model.")


def read_site_text(bundle_directory: Path, as_json: bool, job_reference: str | None = None) -> str:
    """Return the output of `padsum status` for a hospital's bundle."""
    import msgspec

    from padsum.config.nodes import load_hospital_config
    from padsum.hospital.status_text import format_site_status
    from padsum.operations.site import read_site_status

    status = read_site_status(load_hospital_config(bundle_directory), job_reference)
    return msgspec.json.encode(status).decode() if as_json else format_site_status(status)


@app.command("set")
def change_settings(
    bundle_directory: SiteArgument,
    require_approval: ApprovalOption = None,
    proxy: ProxyOption = None,
    no_proxy: NoProxyOption = None,
    metrics_port: Annotated[int | None, typer.Option(min=0, max=65535, help="Default: 9700 + hospital ID.")] = None,
    min_cohort_size: Annotated[int | None, typer.Option(help="Refuse jobs with fewer hospitals. 0 is none.")] = None,
    training_workers: Annotated[int | None, typer.Option(help="Concurrent training calls. Default: 8.")] = None,
) -> None:
    """Change the site's own settings in site.toml."""
    from padsum.config.nodes import load_hospital_config
    from padsum.operations import site

    needs_restart = (proxy, no_proxy, metrics_port) != (None, None, None)
    if (require_approval, min_cohort_size, training_workers) == (None, None, None) and not needs_restart:
        raise typer.BadParameter("expected at least one option")
    directory = load_hospital_config(bundle_directory).bundle_directory
    site.change_settings(
        directory,
        require_approval=require_approval,
        proxy=proxy,
        no_proxy=no_proxy,
        metrics_port=metrics_port,
        min_cohort_size=min_cohort_size,
        training_workers=training_workers,
    )
    print("Saved. Restart the daemon to apply it." if needs_restart else "Saved. It applies to the current jobs too.")


@app.command("add-dataset")
def add_dataset(
    bundle_directory: SiteArgument,
    name: DatasetNameArgument,
    dataset_directory: Annotated[Path, typer.Argument(metavar="DIRECTORY", help="From `padsum data import`.")],
) -> None:
    """Let jobs with `dataset = NAME` read an imported data set."""
    from padsum.config.nodes import load_hospital_config
    from padsum.operations import site_resources

    site_resources.add_dataset(config := load_hospital_config(bundle_directory), name, dataset_directory)
    print(f"Jobs with dataset={name!r} now read {dataset_directory}.")
    if not dataset_directory.resolve().is_relative_to(config.bundle_directory.resolve()):
        print("note: It is outside the bundle. Under systemd, repeat `padsum install-service` for access.")


@app.command("remove-dataset")
def remove_dataset(bundle_directory: SiteArgument, name: DatasetNameArgument) -> None:
    """Withdraw a data set from all jobs. Its files stay."""
    from padsum.config.nodes import load_hospital_config
    from padsum.operations import site_resources

    site_resources.remove_dataset(load_hospital_config(bundle_directory), name)
    print(f"Jobs with dataset={name!r} are now refused.")


@app.command("add-trainer")
def add_trainer(bundle_directory: SiteArgument, trainer: TrainerArgument) -> None:
    """Permit jobs to run a trainer. A plug-in's code runs with the daemon's rights, so review it first."""
    _permit_trainer(bundle_directory, trainer, is_permitted=True)


@app.command("remove-trainer")
def remove_trainer(bundle_directory: SiteArgument, trainer: TrainerArgument) -> None:
    """Refuse all jobs with a trainer, also running ones."""
    _permit_trainer(bundle_directory, trainer, is_permitted=False)


def _permit_trainer(bundle_directory: Path, trainer: str, *, is_permitted: bool) -> None:
    from padsum.config.nodes import load_hospital_config
    from padsum.operations.site_resources import permit_trainer

    trainers = permit_trainer(load_hospital_config(bundle_directory), trainer, is_permitted=is_permitted)
    print(f"Permitted trainers: {', '.join(trainers) or 'none'}")


@app.command("review")
def review_job(bundle_directory: SiteArgument, job_reference: JobOption = None) -> None:
    """Show a job's cohort and settings, who signed them, and the command that approves them."""
    from padsum.config.nodes import load_hospital_config
    from padsum.hospital.consent import compute_statistic_code
    from padsum.operations.site import describe_job_settings, read_job

    job = read_job(config := load_hospital_config(bundle_directory), job_reference)
    print(describe_job_settings(config, job))
    command = f"padsum site approve {shlex.quote(str(bundle_directory))}"
    if key := job.statistic_key:
        print(
            f"The job also asks, once, for the feature statistic {key!r}: the noisy mean and covariance of the "
            "features, which the whole roster and all later jobs get.\n"
            f"To approve that, before the job: {command} --statistic {compute_statistic_code(key)}"
        )
    if job.signer_name is not None:
        print(f"To approve {'the job' if key else 'it'}: {command} {job.approval_code}")


@app.command("approve")
def approve_job(
    bundle_directory: SiteArgument,
    code: Annotated[str, typer.Argument(help="From `padsum site review`.")],
    statistic: StatisticOption = False,
    job_reference: JobOption = None,
) -> None:
    """Take part in the job that has CODE, with exactly the reviewed settings."""
    from padsum.config.nodes import load_hospital_config
    from padsum.hospital.status_text import format_job
    from padsum.operations.site import decide_job, decide_statistic

    config = load_hospital_config(bundle_directory)
    if statistic:
        print(f"Approved the feature statistic {decide_statistic(config, code, job_reference)!r}.")
    else:
        print(f"Approved job {format_job(decide_job(config, code, job_reference))}.")


@app.command("refuse")
def refuse_job(
    bundle_directory: SiteArgument, statistic: StatisticOption = False, job_reference: JobOption = None
) -> None:
    """Send no further update for a job or any revision of it, and take no further model."""
    from padsum.config.nodes import load_hospital_config
    from padsum.hospital.status_text import format_job
    from padsum.operations.site import decide_job, decide_statistic

    config = load_hospital_config(bundle_directory)
    if statistic:
        print(f"Refused the feature statistic {decide_statistic(config, None, job_reference)!r}.")
    else:
        print(f"Refused job {format_job(decide_job(config, None, job_reference))}.")


@app.command("pause")
def pause_site(bundle_directory: SiteArgument, job_reference: SingleJobOption = None) -> None:
    """Send no update for any job, or for one, until `padsum site resume`."""
    from padsum.config.nodes import load_hospital_config
    from padsum.hospital.status_text import format_job
    from padsum.operations.site import pause_job, set_state

    config = load_hospital_config(bundle_directory)
    if job_reference is None:
        set_state(config, "paused")
        print(f"{config.name} is paused.")
    else:
        print(f"{config.name} has paused job {format_job(pause_job(config, job_reference, is_paused=True))}.")


@app.command("resume")
def resume_site(
    bundle_directory: SiteArgument,
    rejoin: Annotated[bool, typer.Option("--rejoin", help="Undo `leave`, while the site is in the roster.")] = False,
    job_reference: SingleJobOption = None,
) -> None:
    """End all pauses, or one job's. A refused job stays refused."""
    from padsum.config.nodes import load_hospital_config
    from padsum.hospital.status_text import format_job
    from padsum.operations.site import pause_job, set_state

    config = load_hospital_config(bundle_directory)
    if job_reference is None:
        set_state(config, "active", rejoins=rejoin)
        print(f"{config.name} has resumed.")
    elif rejoin:
        raise typer.BadParameter("--rejoin covers all jobs, so it takes no --job")
    else:
        print(f"{config.name} has resumed job {format_job(pause_job(config, job_reference, is_paused=False))}.")


@app.command("leave")
def leave_federation(bundle_directory: SiteArgument) -> None:
    """Take no further part in any round. The site keeps its models and records."""
    from padsum.config.nodes import load_hospital_config
    from padsum.operations.site import set_state

    set_state(config := load_hospital_config(bundle_directory), "left")
    print(f"{config.name} has left. Its daemon tells the operators; stop it once the authority has removed the site.")


@app.command("confirm-ledger")
def confirm_ledger(
    bundle_directory: SiteArgument,
    job_references: Annotated[list[str] | None, typer.Option("--job", help="Only this job. Repeatable.")] = None,
    yes: YesOption = False,
) -> None:
    """Count jobs at this site's own charges, in place of a whole budget or the coordinators' figure. Stop it first."""
    from padsum.config.nodes import load_hospital_config
    from padsum.operations.site_ledger import confirm_charges

    def review_changes(text: str) -> None:
        print(text)
        if not yes:
            typer.confirm("Does this ledger hold every upload of these jobs?", abort=True)

    job_count = confirm_charges(load_hospital_config(bundle_directory), job_references or (), review_changes)
    print("Saved. Start the hospital again." if job_count else "Every job already counts at this site's own charges.")


@app.command("sent")
def list_sent_data(
    bundle_directory: SiteArgument,
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object per line.")] = False,
    job_reference: SingleJobOption = None,
) -> None:
    """List, as CSV, every masked update and share that has left the site, and the rounds that were saved with it."""
    import msgspec

    from padsum.config.nodes import load_hospital_config
    from padsum.formatting import format_wall_time
    from padsum.hospital.sent_copies import iterate_all_records
    from padsum.hospital.sent_log import SENT_LOG_FILE_NAME
    from padsum.operations.site_results import find_job_id

    config = load_hospital_config(bundle_directory)
    job_id = None if job_reference is None else find_job_id(config, job_reference)
    directory, damaged_count = config.data_directory, 0
    names = ("kind", "round_id", "job_id", "revision", "coordinator_id", "size_bytes", "sha256")
    if not as_json:
        print("time", *names, sep=",")
    for record in iterate_all_records(config):
        if record is None:
            damaged_count += 1
            continue
        if record.kind == "gap":
            print(
                f"warning: {directory / SENT_LOG_FILE_NAME} was restored from a backup, so the list may lack "
                f"messages at its gap row of {format_wall_time(record.wall_time)}",
                file=sys.stderr,
            )
        elif job_id not in (None, record.job_id):
            continue
        row = {"time": format_wall_time(record.wall_time)} | {name: getattr(record, name) for name in names}
        print(msgspec.json.encode(row).decode() if as_json else ",".join(map(str, row.values())))
    if damaged_count:
        print(f"warning: {directory / SENT_LOG_FILE_NAME} has {damaged_count} unreadable lines", file=sys.stderr)


@app.command("personalize")
def personalize_model(
    bundle_directory: SiteArgument,
    output_path: Annotated[
        Path | None, typer.Option("--output", "-o", metavar="FILE", help="Write the adapted model as safetensors.")
    ] = None,
    job_reference: JobOption = None,
    overwrite: Annotated[bool, typer.Option("--overwrite", help="Replace FILE if it exists.")] = False,
) -> None:
    """Adapt a job's model to this site's data, and compare it with the federated and a local one. Sends nothing."""
    import asyncio

    from padsum.api.calls import check_output_path
    from padsum.config.nodes import load_hospital_config
    from padsum.errors import ConfigError
    from padsum.learning.weights import serialize_weights
    from padsum.operations.personalization import format_test_aucs, personalize_job
    from padsum.storage import write_durably

    if output_path is not None and check_output_path(output_path, overwrite).suffix.lower() == ".onnx":
        raise ConfigError(f"the adapted model is written as safetensors, but --output={output_path} ends in .onnx")
    result, dataset = asyncio.run(personalize_job(load_hospital_config(bundle_directory), job_reference))
    typer.echo(format_test_aucs(result, dataset))
    if output_path is not None:
        write_durably(output_path, serialize_weights(result.adapted))
        typer.echo(f"Wrote the adapted model to {output_path}.")
        typer.echo("note: It is not calibrated, and not differentially private: protect it like the data set.")
