"""`padsum move-coordinator`, `move-key-server` and `resize-coordinators`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from padsum.cli.arguments import FederationArgument
from padsum.cli.member import OfflineOption, print_fingerprints, publish_members
from padsum.errors import ConfigError, PadsumError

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


def resize_coordinators(
    directory: FederationArgument,
    count: Annotated[int, typer.Argument(metavar="COUNT", help="3 or 5.")],
    addresses: Annotated[
        list[str] | None,
        typer.Option("--address", metavar="HOST:PORT", help="Of coordinators 3 and 4. Default: free loopback ports."),
    ] = None,
    request_paths: Annotated[
        list[Path] | None,
        typer.Option("--request", help="Theirs, from `padsum certificate request`. Default: generate the keys here."),
    ] = None,
) -> None:
    """At the authority: add coordinators 3 and 4, or retire them, while jobs run. It is safe to repeat."""
    from padsum.config.federation import CoordinatorSpec
    from padsum.operations import membership, resizing
    from padsum.operations.authority import load_authority
    from padsum.operations.rosters import check_clock, require_latest_copy

    if count not in (resizing.MIN_COUNT, resizing.MAX_COUNT):
        raise ConfigError(f"COUNT={count}: expected 3 or 5")
    for option, values in (("--address", addresses), ("--request", request_paths)):
        if values and (count, len(values)) != (resizing.MAX_COUNT, 2):
            raise ConfigError(f"{option} must be given twice, for coordinators 3 and 4, and only with COUNT=5")
    specs = [
        CoordinatorSpec(
            address=_parse_address(addresses[index]) if addresses else None,
            request=request_paths[index].absolute() if request_paths else None,
        )
        for index in range(2)
    ]
    check_clock(directory, (authority := load_authority(directory)).federation)
    require_latest_copy(authority, has_offline_option=False)
    if count == resizing.MIN_COUNT:
        resizing.request_three_coordinators(authority)
        publish_members(directory)
        if problem := _wait_for_count(directory, count, resizing.CHANGE_TIMEOUT_S):
            raise PadsumError(f"{problem}; it continues by itself, and a repetition of this command completes it")
        previous = authority.read_roster()
        resizing.retire_coordinators(authority)
        if authority.read_roster() != previous:
            if notice := membership.describe_token_change(authority, previous.roster, "coordinator-3"):
                print(notice)
            publish_members(directory)
        print("The federation has 3 coordinators. Any others have revoked keys, and their data/ may be deleted.")
        return
    for config, spec in zip(resizing.request_five_coordinators(authority, specs), specs, strict=False):
        print(f"Added {config.name}. Its bundle is {directory / config.name}.")
        print_fingerprints(config, spec.request)
    publish_members(directory)
    if problem := _wait_for_count(directory, count, 0.0):
        print(f"Start {directory / 'coordinator-3'} and {directory / 'coordinator-4'}, unless they run: {problem}.")
        print("It completes by itself once all five have the log, and most hospitals the roster. See `padsum status`.")
    else:
        print("The federation has 5 coordinators.")


def _wait_for_count(directory: Path, count: int, timeout_s: float) -> str | None:
    from padsum.api.calls import call_coordinators
    from padsum.operations.resizing import wait_for_count

    return call_coordinators(directory, lambda client: wait_for_count(client, count, print, timeout_s))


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
