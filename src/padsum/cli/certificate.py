"""`padsum certificate`."""

from pathlib import Path
from typing import Annotated

import typer

from padsum.cli.arguments import BundleArgument, FederationArgument

app = typer.Typer(help="Request, renew and install certificates.")


@app.command("request")
def request_certificate(
    bundle_directory: Annotated[
        Path, typer.Argument(metavar="BUNDLE", help="A new bundle, or one whose key is to be replaced.")
    ],
) -> None:
    """At a site: generate its private keys, which never leave the site, and a request for the authority."""
    from padsum.operations.enrolment import create_request, read_request

    request_path = create_request(bundle_directory)
    print(f"Send {request_path} to the authority. Its fingerprint is {read_request(request_path).fingerprint}.")
    print(f"With the directory that you get back, run: padsum join {bundle_directory} RETURNED")


@app.command("renew")
def renew_certificates(
    directory: FederationArgument,
    node_names: Annotated[
        list[str] | None, typer.Argument(metavar="[NODE]...", help="Such as hospital-7. Default: all members.")
    ] = None,
) -> None:
    """At the authority: reissue certificates, and send them to their nodes through the cluster."""
    import asyncio

    from padsum.config.address import is_loopback
    from padsum.config.federation import require_address
    from padsum.errors import PadsumError
    from padsum.operations import renewal, rosters
    from padsum.operations.authority import load_authority
    from padsum.operations.installed_certificates import present_certificates

    authority = load_authority(directory)
    rosters.check_clock(directory, authority.federation)
    renewed_names = renewal.renew_certificates(authority, node_names or ())
    configs = renewal.install_local_renewals(authority, renewed_names)
    if is_loopback(require_address(authority.federation.coordinators[0].address)):
        # Elsewhere, a bundle beside the authority is only a copy of the one in use.
        asyncio.run(present_certificates(configs))
    print(
        f"Renewed {len(renewed_names)} members for {authority.federation.certificate_lifetime_days:g} "
        f"days; {len(configs)} bundles in {directory} are updated."
    )
    try:
        rosters.require_latest_copy(authority)
        renewal.sign_renewals(authority, renewed_names)
        rosters.publish_roster(directory, print)
        print("Each node installs its certificate once it has that roster.")
    except PadsumError as error:
        print(f"The cluster does not deliver them yet: {error}.")
    print(f"If a node cannot connect, run: padsum certificate install BUNDLE {renewal.RENEWED_DIRECTORY_NAME}/NODE.pem")


@app.command("install")
def install_certificates(
    bundle_directory: BundleArgument,
    renewed_path: Annotated[
        Path, typer.Argument(metavar="FILE", help="A renewed NODE.pem, or the latest roster.json.")
    ],
) -> None:
    """At a site: check a renewed certificate and install it. The running daemon needs no restart."""
    import asyncio

    from padsum.config.nodes import NodeConfig, load_node_config
    from padsum.operations import renewal
    from padsum.operations.installed_certificates import present_certificates
    from padsum.transport.pem import format_time

    config = load_node_config(bundle_directory, NodeConfig)
    if renewed_path.suffix.lower() == ".json":
        expires_at = renewal.install_roster_certificates(config, renewed_path)
    else:
        expires_at = renewal.install_certificates(config, renewed_path)
    asyncio.run(present_certificates([config]))
    print(f"{config.name} is certified until {format_time(expires_at)}.")


@app.command("list")
def list_certificates(directory: FederationArgument) -> None:
    """At the authority: show when the certificate that each member uses expires, and the renewals not installed."""
    import asyncio

    from padsum.config.nodes import load_operator_config
    from padsum.errors import ConfigError
    from padsum.operations.authority import load_authority
    from padsum.operations.installed_certificates import describe_certificate, fetch_expiry_times
    from padsum.operations.renewal import list_member_names

    authority, expiry_times = load_authority(directory), {}
    try:
        expiry_times = asyncio.run(fetch_expiry_times(load_operator_config(directory)))
    except ConfigError as error:
        typer.echo(f"The coordinators cannot be asked: {error}", err=True)
    for node_name in list_member_names(authority):
        print(f"{node_name:<20} {describe_certificate(authority, node_name, expiry_times.get(node_name, set()))}")
