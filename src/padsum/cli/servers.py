"""`padsum move-coordinator` and `move-key-server`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from padsum.cli.arguments import FederationArgument
from padsum.cli.member import OfflineOption, publish_members
from padsum.errors import ConfigError

if TYPE_CHECKING:
    from padsum.transport.tls import Address, Role

IdArgument = Annotated[int, typer.Argument(metavar="ID", help="The server's number.")]
AddressArgument = Annotated[str, typer.Argument(metavar="HOST:PORT", help="The address of its new machine.")]


def move_coordinator(
    directory: FederationArgument, coordinator_id: IdArgument, address: AddressArgument, offline: OfflineOption = False
) -> None:
    """At the authority: give a coordinator a new address. A replacement at the old address does not need this."""
    _move_server(directory, "coordinator", coordinator_id, address, offline)
    print("The old machine keeps voting until then, and then stops by itself. No other node needs a change.")


def move_key_server(
    directory: FederationArgument, key_server_id: IdArgument, address: AddressArgument, offline: OfflineOption = False
) -> None:
    """At the authority: give a key server a new address. A replacement at the old address does not need this."""
    from padsum.operations.rosters import notify_former_key_servers

    name = _move_server(directory, "key-server", key_server_id, address, offline)
    if offline:
        print(f"Then repeat this command without --offline. Until then, the hospitals use the old {name}.")
    else:
        notify_former_key_servers(directory, name)
        print("Its links supply no key until it runs. The old machine stops by itself. No other node needs a change.")


def _parse_address(text: str) -> "Address":
    from padsum.config.address import parse_address

    try:
        return parse_address(text)
    except ValueError as error:
        raise ConfigError(f"address={text!r}: {error}") from None


def _move_server(directory: Path, role: "Role", node_id: int, address_text: str, is_offline: bool) -> str:
    from padsum.operations.replacement import move_server
    from padsum.operations.rosters import open_authority
    from padsum.transport.tls import Identity

    address = _parse_address(address_text)
    config = move_server(open_authority(directory, is_offline=is_offline), Identity(role, str(node_id)), address)
    print(f"{config.name} is now at {address}.")
    if not is_offline:
        publish_members(directory)
    print(f"Start the bundle {directory / config.name} there, without data/.")
    if not config.credentials.private_key_path.exists():
        print(f"Its keys are at its site: copy that BUNDLE instead, and run `padsum join BUNDLE {config.name}` first.")
    return config.name
