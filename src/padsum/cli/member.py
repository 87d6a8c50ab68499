"""`padsum member`."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from padsum.cli.arguments import FederationArgument, YesOption
from padsum.errors import ConfigError

if TYPE_CHECKING:
    from padsum.config.nodes import NodeConfig

app = typer.Typer(help="Add and remove members and replace their keys, without a stop.")

RequestOption = Annotated[
    Path | None, typer.Option("--request", help="From `padsum certificate request`. Default: generate the keys here.")
]
MemberArgument = Annotated[
    str, typer.Argument(help="A hospital's ID or name, or a bundle's name, such as aggregator-0 or operator-ada.")
]
OfflineOption = Annotated[
    bool, typer.Option("--offline", help="Only sign the roster; send it later with `padsum member publish`.")
]


@app.command("add")
def add_member(
    directory: FederationArgument,
    name: Annotated[str | None, typer.Option(help="The site's name. Default: hospital-ID.")] = None,
    request_path: RequestOption = None,
    data_path: Annotated[Path | None, typer.Option("--data", help="learning.data, as the site sees it.")] = None,
    assignments: Annotated[
        list[str] | None,
        typer.Option("--set", metavar="KEY=VALUE", help="Another key of the node's table, such as key_device."),
    ] = None,
    returning_ids: Annotated[
        list[int] | None,
        typer.Option("--returning", metavar="ID", help="An earlier ID of this site, whose spent budget it keeps."),
    ] = None,
    is_new_site: Annotated[bool, typer.Option("--new-site", help="This site is none of the removed ones.")] = False,
    is_aggregator: Annotated[bool, typer.Option("--aggregator", help="Add an aggregator node instead.")] = False,
    is_key_server: Annotated[bool, typer.Option("--key-server", help="Add a key server instead.")] = False,
    address: Annotated[
        str | None, typer.Option(metavar="HOST:PORT", help="The server's address. Default: a free loopback port.")
    ] = None,
    offline: OfflineOption = False,
) -> None:
    """Sign a roster with one more hospital, aggregator or key server, write its bundle, and publish the roster."""
    from padsum.config.federation import AggregatorSpec, HospitalSpec, KeyServerSpec
    from padsum.config.toml import build_table, convert_table, keep_site_paths, merge_tables, parse_overrides
    from padsum.operations.membership import add_aggregator, add_hospital, add_key_server
    from padsum.operations.rosters import open_authority
    from padsum.operations.unfinished import find_addition, run_addition

    is_server = is_aggregator or is_key_server
    if is_server and (name or data_path):
        raise ConfigError("--name and --data apply to a hospital, not to --aggregator or --key-server")
    if is_new_site + bool(returning_ids) + is_aggregator + is_key_server > 1:
        raise ConfigError("--new-site, --returning, --aggregator and --key-server exclude each other")
    if address and not is_server:
        raise ConfigError(f"--address={address} needs --aggregator or --key-server, because a hospital only dials out")
    overrides, authority = parse_overrides(assignments or ()), open_authority(directory, is_offline=offline)
    server_table = build_table({"address": address, "request": request_path}) | overrides
    spec: AggregatorSpec | KeyServerSpec | HospitalSpec
    add_node: Callable[[], NodeConfig]
    if is_aggregator:
        spec = convert_table(server_table, AggregatorSpec, "member add")
        add_node = partial(add_aggregator, authority, spec)
    elif is_key_server:
        spec = convert_table(server_table, KeyServerSpec, "member add")
        add_node = partial(add_key_server, authority, spec)
    else:
        # `convert_table` makes only strings absolute. A relative path in node.toml would start at the bundle.
        learning = build_table(authority.federation.learning) | ({"data": str(data_path)} if data_path else {})
        learning["former_hospital_ids"] = sorted(set(returning_ids or ()))
        table = {"name": name, "request": request_path, "learning": learning}
        spec = convert_table(keep_site_paths(merge_tables(table, overrides)), HospitalSpec, "member add")
        add_node, roster = partial(add_hospital, authority, spec), authority.read_roster().roster
        if unknown_ids := [key for key in returning_ids or () if not 0 <= key < roster.next_hospital_id]:
            raise ConfigError(f"--returning={unknown_ids[0]} has never been a hospital ID of this federation")
        is_declared = is_new_site or returning_ids or "former_hospital_ids" in overrides.get("learning", {})
        if roster.removed_ids and not is_declared:
            raise ConfigError(
                f"the hospital IDs {sorted(roster.removed_ids)} were removed; pass --returning ID for each that was "
                "this site, so that its patients get no second lifetime privacy budget, or else --new-site"
            )
    with run_addition(authority):
        config = find_addition(authority, spec) or add_node()
        bundle_directory = directory / config.name
        print(f"Added {config.name} in roster version {config.roster.version}. Its bundle is {bundle_directory}.")
        if isinstance(spec, HospitalSpec) and spec.learning and (former_ids := spec.learning.former_hospital_ids):
            print(f"Its lifetime privacy budget includes what the hospital IDs {list(former_ids)} have spent.")
        if is_key_server:
            print("It takes over a share of the links, which supply no key until it runs.")
        print_fingerprints(config, spec.request)
        if not offline:
            publish_members(directory)


@app.command("add-operator")
def add_operator(
    directory: FederationArgument,
    name: Annotated[str, typer.Argument(help="The operator's name.")],
    read_only: Annotated[bool, typer.Option("--read-only", help="Permit only status, results and backups.")] = False,
    request_path: RequestOption = None,
    offline: OfflineOption = False,
) -> None:
    """Write the bundle of a new operator, and send a roster that records its key to the cluster, if that is up."""
    from padsum.config.federation import OperatorSpec
    from padsum.config.toml import convert_table
    from padsum.operations import membership
    from padsum.operations.rosters import UnpublishedRosterError, open_authority
    from padsum.operations.unfinished import find_addition, run_addition

    spec = convert_table({"name": name, "read_only": read_only, "request": request_path}, OperatorSpec, "the operator")
    authority = open_authority(directory, is_offline=offline, needs_majority=False)
    with run_addition(authority):
        config = find_addition(authority, spec) or membership.add_operator(authority, spec)
        print(f"Added {config.name}. Its bundle is {directory / config.name}.")
        print_fingerprints(config, request_path)
        try:
            if not offline:
                publish_members(directory)
        except UnpublishedRosterError as error:
            # The new operator may be the only one that can publish.
            typer.echo(f"The bundle is valid, but {error}.", err=True)


@app.command("remove")
def remove_member(
    directory: FederationArgument,
    member: MemberArgument,
    offline: OfflineOption = False,
    is_by_name: Annotated[
        bool, typer.Option("--by-name", help="Permanently revoke every key of this operator, also unknown ones.")
    ] = False,
    is_confirmed: YesOption = False,
) -> None:
    """Remove a hospital, or revoke a server or operator, and send the roster to the cluster."""
    from padsum.operations import membership
    from padsum.operations.rosters import fetch_rosters, open_latest_authority, publish_roster

    authority = open_latest_authority(directory, print, is_offline=offline)
    if warning := membership.describe_lost_links(authority, member):
        print(warning)
        if not is_confirmed:
            typer.confirm("Remove it anyway?", abort=True)
    previous = authority.read_roster().roster
    try:
        removed_name = str(membership.remove_member(authority, member, is_by_name=is_by_name))
    except membership.UnknownMemberError:
        # The cluster may not have received an earlier removal, or may have lost it in a restore.
        held_rosters, removed_name = [] if offline else fetch_rosters(directory), member
        hospitals = (item for held in held_rosters for item in held.roster.hospitals)
        if not any(membership.names_hospital(member, item.member_id, item.name) for item in hospitals):
            raise
    roster, min_participants = authority.read_roster().roster, authority.federation.get_policy().min_participants
    print(f"Removed {removed_name} in roster version {roster.version}.")
    if len(roster.hospitals) < min_participants:
        print(f"No round can run: {len(roster.hospitals)} hospitals are below min_participants={min_participants}.")
    notices = (
        membership.describe_new_hubs(authority),
        membership.describe_token_change(authority, previous, removed_name),
    )
    for notice in filter(None, notices):
        print(notice)
    if not offline:
        publish_roster(directory, print)


@app.command("replace-key")
def replace_key(
    directory: FederationArgument,
    member: MemberArgument,
    request_path: RequestOption = None,
    offline: OfflineOption = False,
) -> None:
    """Revoke a member's keys, write its bundle with new ones, and send the roster to the cluster."""
    from padsum.operations import membership
    from padsum.operations.rosters import check_clock, open_latest_authority
    from padsum.operations.unfinished import finish_addition

    authority = open_latest_authority(directory, print, is_offline=offline)
    if not offline:
        check_clock(directory, authority.federation)
    previous = authority.read_roster().roster
    config = membership.replace_key(authority, member, request_path)
    print(f"Replaced the key of {config.name} in roster version {config.roster.version}.")
    print(f"Its bundle is {directory / config.name}. A daemon must restart with it.")
    if notice := membership.describe_token_change(authority, previous, config.name):
        print(notice)
    print_fingerprints(config, request_path)
    if not offline:
        publish_members(directory)
    if request_path is not None:
        finish_addition(authority)


@app.command("publish")
def publish_members(directory: FederationArgument) -> None:
    """Send the latest signed roster to the key servers and the leader. It is safe to repeat."""
    from padsum.config.nodes import AUTHORITY_DIRECTORY_NAME
    from padsum.operations.authority import load_authority
    from padsum.operations.rosters import publish_roster
    from padsum.operations.unfinished import finish_addition

    publish_roster(directory, print)
    if (directory / AUTHORITY_DIRECTORY_NAME).is_dir():
        finish_addition(load_authority(directory))


@app.command("list")
def list_members(directory: FederationArgument) -> None:
    """Show the hospitals and the servers' addresses in the latest signed roster."""
    from padsum.operations.authority import load_authority

    roster = load_authority(directory).read_roster().roster
    print(f"Roster version {roster.version} of {roster.federation_name}: {len(roster.hospitals)} hospitals")
    for member in roster.hospitals:
        print(f"{member.member_id:>5}  {member.name}")
    for endpoint in roster.endpoints:
        if not roster.is_retired(endpoint.name):
            print(f"{endpoint.name} at {endpoint.address}")


def print_fingerprints(config: "NodeConfig", request_path: Path | None) -> None:
    from padsum.operations.enrolment import read_request
    from padsum.operations.joining import get_authority_fingerprint

    if request_path is not None:
        print(f"Its fingerprint is {read_request(request_path).fingerprint}.")
        print(f"At the site, run: padsum join BUNDLE {config.name} --fingerprint {get_authority_fingerprint(config)}")
