"""`padsum cluster-version`."""

from typing import Annotated

import typer

from padsum.cli.arguments import OperatorArgument


def show_cluster_version(
    directory: OperatorArgument,
    commit: Annotated[
        bool, typer.Option("--commit", help="At the authority: enable this release's formats. This cannot be undone.")
    ] = False,
    leaves_hospitals: Annotated[
        bool, typer.Option("--leave-behind", help="Commit although some hospitals have not upgraded.")
    ] = False,
) -> None:
    """Show how far an upgrade has come, and complete it."""
    import asyncio

    from padsum.api.calls import call_coordinators
    from padsum.compatibility import CLUSTER_VERSION
    from padsum.config.nodes import load_operator_config
    from padsum.formatting import format_names
    from padsum.operations import cluster_version
    from padsum.operations.rosters import open_authority, publish_roster

    if leaves_hospitals and not commit:
        raise typer.BadParameter("it needs --commit", param_hint="--leave-behind")
    committed_version, versions = asyncio.run(cluster_version.fetch_versions(load_operator_config(directory)))
    print(f"The cluster has version {committed_version}. This program can read {CLUSTER_VERSION}.")
    for version in sorted(set(versions.values()), key=lambda item: item or 0, reverse=True):
        names = [name for name in versions if versions[name] == version]
        label = "Unknown" if version is None else f"Can read {version}"
        print(f"{label}: {format_names(names, len(names), cluster_version.MAX_NAMED_COUNT)}")
    if not commit:
        return
    authority = open_authority(directory, is_offline=False, has_offline_option=False)
    if (roster := authority.read_roster().roster).cluster_version < CLUSTER_VERSION:
        min_participants = authority.federation.get_policy().min_participants
        cluster_version.check_readiness(versions, min_participants, leaves_hospitals=leaves_hospitals)
        if leaves_hospitals:
            jobs = call_coordinators(directory, lambda client: client.list_jobs())
            cluster_version.check_remaining_hospitals(versions, roster, authority.federation, jobs)
        cluster_version.raise_version(authority)
    publish_roster(directory, print)
    print(f"The cluster has version {CLUSTER_VERSION}.")
