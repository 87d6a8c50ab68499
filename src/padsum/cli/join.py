"""`padsum join`, `install-service` and `limits`."""

from pathlib import Path
from typing import Annotated

import typer

from padsum.cli.arguments import BundleArgument
from padsum.cli.site import ApprovalOption, NoProxyOption, ProxyOption


def join_federation(
    bundle_directory: Annotated[Path, typer.Argument(metavar="BUNDLE", help="From `padsum certificate request`.")],
    received_directory: Annotated[Path, typer.Argument(metavar="RETURNED", help="The directory from the authority.")],
    fingerprint: Annotated[str | None, typer.Option(help="Refuse an authority with another fingerprint.")] = None,
    data_directory: Annotated[
        Path | None, typer.Option("--data", help="learning.data. Default: BUNDLE/dataset, if it exists.")
    ] = None,
    accept_limits: Annotated[bool, typer.Option("--accept-limits", help="Agree to weaker privacy limits.")] = False,
    require_approval: ApprovalOption = None,
    proxy: ProxyOption = None,
    no_proxy: NoProxyOption = None,
    service: Annotated[bool, typer.Option("--service", help="Then run `padsum install-service`.")] = False,
) -> None:
    """At a site: check and install what the authority has returned for its certificate request."""
    from padsum.operations import joining
    from padsum.operations.systemd import DEFAULT_USER_NAME

    settings = {"require_approval": require_approval, "proxy": proxy, "no_proxy": no_proxy}
    config = joining.join_federation(
        bundle_directory,
        received_directory,
        data_directory=data_directory,
        expected_fingerprint=fingerprint,
        accepts_limits=accept_limits,
        site_settings={key: value for key, value in settings.items() if value is not None},
    )
    print(f"{bundle_directory} is {config.name} of {config.roster.federation_name!r}.")
    print(f"The authority's fingerprint is {joining.get_authority_fingerprint(config)}.", flush=True)
    if service:
        install_service(bundle_directory, DEFAULT_USER_NAME)
    elif config.role != "operator":
        print(
            f"Start it with `padsum install-service {bundle_directory}` or `padsum {config.role} {bundle_directory}`."
        )


def install_service(
    bundle_directory: BundleArgument,
    user_name: Annotated[str, typer.Option("--user", help="The daemon's user, created if need be.")] = "padsum",
) -> None:
    """As root: give a bundle to the daemon's user, check it, and start it as a systemd service."""
    from padsum.config.nodes import NodeConfig, load_node_config
    from padsum.operations import service

    unit_name = service.install_service(load_node_config(bundle_directory, NodeConfig), user_name)
    print(f"Started {unit_name}. Read its log with: journalctl --unit {unit_name}")


def show_limits(
    bundle_directory: BundleArgument,
    accept: Annotated[bool, typer.Option("--accept", help="Make the values in node.toml the site's limits.")] = False,
) -> None:
    """At a hospital: show its privacy limits. The daemon refuses a node.toml that is weaker than the accepted ones."""
    from padsum.config.nodes import load_hospital_config
    from padsum.config.toml import format_value
    from padsum.operations import limits

    config = load_hospital_config(bundle_directory)
    for key, value in limits.list_limits(limits.get_limits(config)).items():
        print(f"{key} = {format_value(value)}")
    if accept:
        limits.accept_limits(config)
    if warning := limits.check_limits(config):
        print(f"{warning}.")
