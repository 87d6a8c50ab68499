"""`padsum member`."""

from pathlib import Path
from typing import Annotated

import typer

from padsum.cli.arguments import FederationArgument

app = typer.Typer(help="Add and remove hospitals without a stop.")

OfflineOption = Annotated[
    bool, typer.Option("--offline", help="Only sign the roster; send it later with `padsum member publish`.")
]


@app.command("add")
def add_member(
    directory: FederationArgument,
    name: Annotated[str | None, typer.Option(help="The site's name. Default: hospital-ID.")] = None,
    request_path: Annotated[
        Path | None,
        typer.Option("--request", help="From `padsum certificate request`. Default: generate the keys here."),
    ] = None,
    data_path: Annotated[Path | None, typer.Option("--data", help="learning.data, as the site sees it.")] = None,
    assignments: Annotated[
        list[str] | None,
        typer.Option("--set", metavar="KEY=VALUE", help="Another key of a [[hospital]] table, such as key_device."),
    ] = None,
    offline: OfflineOption = False,
) -> None:
    """Sign a roster with one more hospital, write its bundle, and send the roster to the cluster."""
    from padsum.config.federation import HospitalSpec
    from padsum.config.toml import build_table, convert_table, merge_tables, parse_overrides
    from padsum.operations.enrolment import read_request
    from padsum.operations.membership import add_hospital
    from padsum.operations.rosters import open_authority

    authority = open_authority(directory, is_offline=offline)
    # `convert_table` makes only strings absolute. A relative path in node.toml would start at the bundle.
    learning = build_table(authority.federation.learning) | ({"data": str(data_path)} if data_path else {})
    table = {"name": name, "request": request_path, "learning": learning}
    spec = convert_table(merge_tables(table, parse_overrides(assignments or ())), HospitalSpec, "member add")
    config = add_hospital(authority, spec)
    print(f"Added {config.name} in roster version {config.roster.version}. Its bundle is {directory / config.name}.")
    if spec.request is not None:
        print(f"Its fingerprint is {read_request(spec.request).fingerprint}.")
    if not offline:
        publish_members(directory)


@app.command("remove")
def remove_member(
    directory: FederationArgument,
    hospital: Annotated[str, typer.Argument(help="An ID, hospital-ID, or the site's name.")],
    offline: OfflineOption = False,
) -> None:
    """Sign a roster without a hospital and send it to the cluster, which locks the hospital out."""
    from padsum.operations.membership import remove_hospital
    from padsum.operations.rosters import open_authority

    authority = open_authority(directory, is_offline=offline)
    member = remove_hospital(authority, hospital)
    roster, min_participants = authority.read_roster().roster, authority.federation.get_policy().min_participants
    print(f"Removed hospital-{member.member_id} in roster version {roster.version}.")
    if len(roster.hospitals) < min_participants:
        print(f"No round can run: {len(roster.hospitals)} hospitals are below min_participants={min_participants}.")
    if not offline:
        publish_members(directory)


@app.command("publish")
def publish_members(directory: FederationArgument) -> None:
    """Send the latest signed roster to the key servers and the leader. It is safe to repeat."""
    from padsum.operations.rosters import publish_roster

    publish_roster(directory, print)


@app.command("list")
def list_members(directory: FederationArgument) -> None:
    """Show the hospitals in the latest signed roster."""
    from padsum.operations.authority import load_authority

    roster = load_authority(directory).read_roster().roster
    print(f"Roster version {roster.version} of {roster.federation_name}: {len(roster.hospitals)} hospitals")
    for member in roster.hospitals:
        print(f"{member.member_id:>5}  {member.name}")
