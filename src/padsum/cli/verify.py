"""`padsum verify` and `padsum export-record`."""

from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from padsum.cli.arguments import BundleArgument

if TYPE_CHECKING:
    from padsum.audit.findings import Verification

STATUS_COLORS = {"held": "green", "violated": "red", "incomplete": "yellow", "not shown": "yellow"}

SinceOption = Annotated[
    datetime | None, typer.Option("--since", metavar="YYYY-MM-DD", help="The start of the audited period, in UTC.")
]


def _get_wall_time(since: datetime | None) -> float:
    return 0.0 if since is None else max(since.replace(tzinfo=UTC).timestamp(), 0.0)


def export_record(
    bundle_directory: BundleArgument,
    output_path: Annotated[Path, typer.Option("--output", "-o", metavar="FILE.zip", help="A new file.")],
    since: SinceOption = None,
) -> None:
    """At a hospital or coordinator: sign its audit record for `padsum verify`. It holds no key, update or image."""
    from padsum.config.nodes import NodeConfig, load_node_config
    from padsum.operations import record_export

    config = load_node_config(bundle_directory, NodeConfig)
    manifest = record_export.export_record(config, output_path, _get_wall_time(since))
    size_bytes = sum(file.size_bytes for file in manifest.files)
    print(f"Wrote {output_path}: {size_bytes / 1e6:.1f} MB of events, signed by {config.name}.")


def verify_promises(
    directories: Annotated[
        list[Path],
        typer.Argument(
            metavar="PATH...",
            help="A backup and the files of `padsum export-record`; or the output of `padsum bench`; or directories "
            "that hold the nodes' audit logs and replica files.",
        ),
    ],
    require_complete: Annotated[
        bool, typer.Option("--require-complete", help="Also exit 1 unless the evidence shows every promise in full.")
    ] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print the result as JSON.")] = False,
    summary_path: Annotated[
        Path | None,
        typer.Option("--summarize", metavar="FILE", help="Write a summary of this machine's part of a history."),
    ] = None,
    is_merge: Annotated[bool, typer.Option("--merge", help="The arguments are the summaries of all machines.")] = False,
    since: SinceOption = None,
    fingerprint: Annotated[str | None, typer.Option(help="With a backup: the authority's fingerprint.")] = None,
) -> None:
    """Check a recorded history or audit logs against the promises P1 to P7. Exit 1 if the check fails."""
    import msgspec

    from padsum.audit.checker import verify_history
    from padsum.audit.summaries import verify_summaries, write_summary

    is_signed = not is_merge and any(
        path.suffix.lower() == ".zip" or (path / "backup.json").exists() for path in directories
    )
    if (since or fingerprint is not None) and not is_signed:
        raise typer.BadParameter("it needs a backup", param_hint="--since" if since else "--fingerprint")
    if summary_path is not None:
        if is_merge or as_json or require_complete or since or fingerprint:
            raise typer.BadParameter("it takes no other option", param_hint="--summarize")
        write_summary(summary_path, *directories)
        typer.echo(f"Wrote {summary_path}. Pass all machines' summaries to `padsum verify --merge`.")
        return
    if is_signed:
        from padsum.operations.evidence import verify_evidence

        verification = verify_evidence(directories, _get_wall_time(since), fingerprint)
    else:
        verification = verify_summaries(directories) if is_merge else verify_history(*directories)
    if as_json:
        typer.echo(msgspec.json.format(msgspec.json.encode(verification)).decode())
    else:
        print_verification(verification)
    if reason := verification.get_failure_reason(require_complete):
        typer.echo(f"The check failed: {reason}.", err=True)
        raise typer.Exit(1)


def print_verification(verification: "Verification") -> None:
    from padsum.audit.findings import PROMISES

    results = verification.promises
    for promise, result in results.items():
        status = typer.style(f"{result.status:<10}", fg=STATUS_COLORS[result.status])
        typer.echo(f"{promise}  {status}  {PROMISES[promise]} ({result.checked_count:,} {result.unit})")
    limits = [f"{promise}: {limit}" for promise, result in results.items() for limit in result.limits]
    for title, messages in [
        ("Evidence", verification.notes),
        ("Altered or damaged records", verification.alterations),
        ("Violations", verification.violations),
        ("Missing evidence", verification.gaps),
        ("Limits of this evidence", limits),
    ]:
        if messages:
            typer.echo(f"\n{title}:\n" + "\n".join(f"  {message}" for message in messages))
    violation_count = sum(result.violation_count for result in results.values())
    summary = f"Violations: {violation_count:,}." if violation_count else "No violation."
    if unshown := verification.get_unshown_promises():
        summary += f" Not shown in full: {', '.join(unshown)}."
    typer.echo(f"\n{summary}")
