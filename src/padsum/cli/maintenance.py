"""`padsum backup`, `restore`, `prune`, `restart`, `handover` and `recover`."""

import contextlib
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from padsum.cli.arguments import OperatorArgument, YesOption
from padsum.errors import PadsumError

if TYPE_CHECKING:
    from padsum.operations.client import ReplicaStatuses

JobScopeOption = Annotated[
    str | None, typer.Option("--job", metavar="JOB", help="Prune only this job: its number, ID or name. Default: all.")
]


def _find_job_number(directory: Path, job: str | None) -> int | None:
    """This needs no leader, since none is elected while all disks are full."""
    from padsum.api.calls import read_results
    from padsum.operations.results import find_job_number

    return None if job is None else read_results(directory, lambda client: find_job_number(client, job))


def _describe_kept_rounds(round_id: int, job_number: int | None) -> str:
    scope = "" if job_number is None else f" of job {job_number}"
    return f"The coordinators keep the aggregates{scope} from round {round_id} on."


def back_up_log(
    directory: OperatorArgument,
    output_directory: Annotated[Path, typer.Argument(metavar="BACKUP", help="A new directory, or an earlier backup.")],
    retention_days: Annotated[
        float | None,
        typer.Option(help="Then prune older rounds, if this backup holds them. Default: retention_days in node.toml."),
    ] = None,
    job: JobScopeOption = None,
) -> None:
    """Copy the round log, aggregates and checkpoints from the running coordinators, and verify the copy."""
    import asyncio

    from padsum.config.nodes import MAX_RETENTION_DAYS, load_operator_config
    from padsum.errors import check_range
    from padsum.operations.backup import apply_retention, create_backup, get_default_retention, require_complete_backup

    check_range("--retention-days", retention_days or 0, 0, MAX_RETENTION_DAYS)
    config, job_number = load_operator_config(directory), _find_job_number(directory, job)
    manifest = asyncio.run(create_backup(config, output_directory))
    print(f"{output_directory} holds {manifest.saved_round_count} saved rounds, up to round {manifest.round_id}.")
    require_complete_backup(manifest)
    cause = "pruned or lost" if manifest.lost_file_count else "pruned"
    if manifest.missing_round_count:
        print(
            f"It lacks the aggregates of {manifest.missing_round_count} of them, which the coordinators have {cause}."
        )
    if manifest.missing_model_count:
        print(
            f"The models of {manifest.missing_model_count} starts, changes or ends of a job are missing or corrupt in "
            f"it, and the coordinators have {cause} them. It cannot export the rounds that need those models."
        )
    if (retention_days := get_default_retention(config) if retention_days is None else retention_days) is not None:
        oldest_round_id = asyncio.run(apply_retention(config, output_directory, retention_days, job_number))
        if oldest_round_id is not None:
            print(_describe_kept_rounds(oldest_round_id or 1, job_number))


def restore_log(
    bundle_directory: Annotated[Path, typer.Argument(metavar="BUNDLE", help="The bundle of a stopped coordinator.")],
    backup_directory: Annotated[Path, typer.Argument(metavar="BACKUP", help="A directory from `padsum backup`.")],
    allows_incomplete_model: Annotated[
        bool, typer.Option("--allow-incomplete-model", help="Also restore a backup whose last model is damaged.")
    ] = False,
    accepted_loss_index: Annotated[
        int | None,
        typer.Option(
            "--accept-loss-from", metavar="ENTRY", help="Give up the log from the damaged entry that a refusal names."
        ),
    ] = None,
) -> None:
    """Verify a backup and copy it to a coordinator that has no log. A single lost disk needs no restore."""
    import asyncio

    from padsum.config.nodes import load_coordinator_config
    from padsum.operations.restore import restore_backup

    config = load_coordinator_config(bundle_directory)
    manifest = asyncio.run(
        restore_backup(
            config,
            backup_directory,
            allows_incomplete_model=allows_incomplete_model,
            accepted_loss_index=accepted_loss_index,
        )
    )
    print(f"{config.name} holds {manifest.saved_round_count} saved rounds, up to round {manifest.round_id}.")
    print("Start it. If the hospitals have seen later rounds that no coordinator holds, `padsum status` says so.")


def prune_aggregates(
    directory: OperatorArgument,
    before_round: Annotated[int, typer.Option(min=1, max=2**62, help="The oldest round whose aggregate must stay.")],
    job: JobScopeOption = None,
    yes: YesOption = False,
) -> None:
    """Delete old aggregates and checkpoints at all coordinators, up to each job's latest checkpoint that permits it."""
    from padsum.api.calls import call_coordinators
    from padsum.operations import maintenance

    job_number = _find_job_number(directory, job)
    if not yes:
        scope = "except each job's last" if job_number is None else f"of job {job_number} and except its last"
        typer.confirm(
            f"Aggregates and models before round {before_round}, {scope}, will exist only in backups. Prune?",
            abort=True,
        )
    oldest_round_id = call_coordinators(
        directory, lambda client: maintenance.prune_aggregates(client, before_round, job_number)
    )
    if oldest_round_id:
        print(_describe_kept_rounds(oldest_round_id, job_number))
    else:
        print(f"Nothing was pruned: no round up to {before_round} has a checkpoint.")


def restart_coordinators(directory: OperatorArgument) -> None:
    """Restart the coordinators one at a time, with their installed program and configuration, while rounds go on."""
    from padsum.api.calls import call_coordinators
    from padsum.operations import maintenance

    call_coordinators(directory, lambda client: maintenance.restart_coordinators(client, typer.echo))


def hand_over_leadership(
    directory: OperatorArgument,
    successor_id: Annotated[
        int | None, typer.Option("--to", metavar="ID", help="The new leader's number. Default: the best follower.")
    ] = None,
) -> None:
    """Make another coordinator the leader. The active rounds end first, so none is lost."""
    from padsum.api.calls import call_coordinators
    from padsum.operations import maintenance

    old_id, new_id = call_coordinators(directory, lambda client: maintenance.hand_over_leadership(client, successor_id))
    print(f"coordinator-{new_id} " + ("already leads." if new_id == old_id else f"has succeeded coordinator-{old_id}."))


def _accept_log(directory: Path, statuses: "ReplicaStatuses", is_confirmed: bool) -> None:
    from padsum.api.calls import call_coordinators
    from padsum.coordinator.maintenance_requests import AcceptLog
    from padsum.operations.client import describe_problem, find_leader_status

    if (leader := find_leader_status(statuses)) is None or describe_problem(statuses):
        raise PadsumError(
            "nothing was changed: --accept-log ends only a leader's wait for hospitals to compare its log"
        )
    if leader.unverified_reason:
        print(
            f"The log ends with entry {leader.commit_index}. Accept it only if you know that no majority of the "
            "coordinators has started from a snapshot, a backup or an empty disk. Otherwise jobs repeat rounds, and "
            "stop when a hospital or a disk with the later ones returns."
        )
    if not is_confirmed:
        typer.confirm("Continue from this log?", abort=True)
    request = AcceptLog(leader.generation)
    call_coordinators(directory, lambda client: client.call_leader(request, type(None)))
    if leader.enrolment_wait:
        with contextlib.suppress(PadsumError):
            call_coordinators(directory, lambda client: client.call_all(request, type(None)))
    print("The log is accepted, and the jobs go on.")


def recover_log(
    directory: OperatorArgument,
    yes: YesOption = False,
    may_discard_job: Annotated[
        bool,
        typer.Option("--discard-job", help="Also end each job of which no model remains."),
    ] = False,
    accepts_log: Annotated[
        bool,
        typer.Option("--accept-log", help="Only stop waiting for absent hospitals to compare the log. No job ends."),
    ] = False,
) -> None:
    """Continue from the newest log that a reachable coordinator holds, although saved rounds may be missing from it."""
    from padsum.api.calls import call_coordinators
    from padsum.config.nodes import load_operator_config
    from padsum.operations.client import describe_recovery_cause, find_leader_status
    from padsum.operations.continuation import describe_continuations
    from padsum.operations.recovery import describe_loss, force_recovery, plan_recovery

    statuses = call_coordinators(directory, lambda client: client.get_replica_statuses())
    leader, problem = find_leader_status(statuses), describe_recovery_cause(statuses)
    if accepts_log and leader is not None:
        problem = problem or leader.enrolment_wait
    if problem is None:
        if leader is None:
            print("The leader did not answer, but a majority of the coordinators follows it. Nothing was changed.")
        else:
            print("The coordinators have a leader and a complete log. Nothing was changed.")
        return
    print(f"Rounds have stopped: {problem}.")
    if accepts_log:
        _accept_log(directory, statuses, yes)
        return
    plan = call_coordinators(directory, lambda client: plan_recovery(client, may_discard_job))
    print(*describe_loss(plan), sep="\n")
    if not yes:
        typer.confirm("Continue from the remaining log?", abort=True)
    # The remaining log may lack a removal or a revocation.
    call_coordinators(directory, lambda client: client.offer_roster(load_operator_config(directory).signed_roster))
    if not call_coordinators(directory, lambda client: force_recovery(client, plan)):
        print("The coordinators have found a leader without a forced recovery. Nothing was given up.")
    else:
        print("The coordinators have a leader again.")
        continuations = call_coordinators(
            directory, lambda client: describe_continuations(client, directory, plan.ended_jobs)
        )
        print(continuations or "Start the next job with `padsum job start`.")
