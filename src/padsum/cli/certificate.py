"""`padsum certificate`."""

from pathlib import Path
from typing import Annotated

import typer

from padsum.cli.arguments import BundleArgument, FederationArgument

app = typer.Typer(help="Request, renew and install certificates.")


@app.command("request")
def request_certificate(
    bundle_directory: Annotated[Path, typer.Argument(metavar="BUNDLE", help="The hospital's future bundle.")],
) -> None:
    """At a hospital: generate its private keys, which never leave the site, and a request for the authority."""
    from padsum.operations.enrolment import create_request, read_request

    request_path = create_request(bundle_directory)
    print(f"Send {request_path} to the authority. Its fingerprint is {read_request(request_path).fingerprint}.")
    print(f"Then copy the content of the bundle that you get back into {bundle_directory}.")


@app.command("renew")
def renew_certificates(
    directory: FederationArgument,
    node_names: Annotated[
        list[str] | None, typer.Argument(metavar="[NODE]...", help="Such as hospital-7. Default: all members.")
    ] = None,
) -> None:
    """At the authority: reissue certificates into DIR/renewed, and install them in the bundles that are in DIR."""
    import padsum.operations.renewal as renewal
    from padsum.config.nodes import CONFIG_FILE_NAME, NodeConfig, load_node_config
    from padsum.errors import ConfigError
    from padsum.operations.authority import load_authority

    authority = load_authority(directory)
    member_names = renewal.list_member_names(authority)
    for node_name in node_names or ():
        if node_name not in member_names:
            raise ConfigError(f"node={node_name!r} is not a member of {authority.federation.name}")
    installed_count = 0
    for node_name in node_names or member_names:
        renewed_path = renewal.renew_certificates(authority, node_name)
        if (directory / node_name / CONFIG_FILE_NAME).exists():
            config = load_node_config(directory / node_name, NodeConfig)
            if config.credentials.private_key_path.exists():
                renewal.install_certificates(config, renewed_path)
                installed_count += 1
    print(
        f"Renewed {len(node_names or member_names)} members for {authority.federation.certificate_lifetime_days:g} "
        f"days; {installed_count} bundles in {directory} are updated."
    )
    print(f"At other sites, run: padsum certificate install BUNDLE {renewal.RENEWED_DIRECTORY_NAME}/NODE.pem")


@app.command("install")
def install_certificates(
    bundle_directory: BundleArgument,
    renewed_path: Annotated[Path, typer.Argument(metavar="NODE.pem", help="A file from `padsum certificate renew`.")],
) -> None:
    """At a site: check a renewed certificate and install it. The running daemon needs no restart."""
    import padsum.operations.renewal as renewal
    from padsum.config.nodes import NodeConfig, load_node_config

    config = load_node_config(bundle_directory, NodeConfig)
    expires_at = renewal.install_certificates(config, renewed_path)
    print(f"{config.name} is certified until {renewal.format_time(expires_at)}.")


@app.command("list")
def list_certificates(directory: FederationArgument) -> None:
    """At the authority: show when the latest certificate of each member expires."""
    import padsum.operations.renewal as renewal
    from padsum.config.nodes import TLS_DIRECTORY_NAME
    from padsum.operations.authority import load_authority
    from padsum.transport.pem import read_certificate

    authority = load_authority(directory)
    for node_name in renewal.list_member_names(authority):
        expires_at = read_certificate(authority.get_issued_path(TLS_DIRECTORY_NAME, node_name)).not_valid_after_utc
        print(f"{node_name:<20} {renewal.describe_expiry(expires_at) or renewal.format_time(expires_at)}")
