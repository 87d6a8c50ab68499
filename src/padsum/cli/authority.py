"""`padsum authority`."""

from pathlib import Path
from typing import Annotated

import typer

from padsum.cli.arguments import BundleArgument, FederationArgument
from padsum.cli.member import OfflineOption
from padsum.errors import ConfigError

app = typer.Typer(help="Protect, rotate or replace the authority's keys.")


@app.command("passphrase")
def change_passphrase(
    directory: FederationArgument,
    passphrase_path: Annotated[
        Path | None, typer.Option("--new-file", metavar="FILE", help="Holds the new passphrase. Default: ask.")
    ] = None,
    is_removed: Annotated[bool, typer.Option("--remove", help="Store the keys unencrypted.")] = False,
) -> None:
    """Encrypt the authority's keys under a new passphrase."""
    from dataclasses import replace

    from padsum.operations.authority import load_authority
    from padsum.operations.authority_keys import read_new_passphrase, write_authority_keys

    if is_removed and passphrase_path:
        raise ConfigError("--remove and --new-file exclude each other")
    authority = load_authority(directory)
    keys = replace(authority.key_store.keys, passphrase=None if is_removed else read_new_passphrase(passphrase_path))
    with authority.open_transaction() as transaction:
        # This fails if a rotation has replaced `keys` meanwhile.
        authority.read_roster()
        write_authority_keys(transaction, authority.directory, keys)
    print(f"The keys in {authority.directory} are now {'unencrypted' if is_removed else 'encrypted'}.")
    if not is_removed:
        print(f"Earlier copies stay usable without this passphrase until: padsum authority rotate {directory}")


@app.command("rotate")
def rotate_authority(directory: FederationArgument, offline: OfflineOption = False) -> None:
    """Replace the authority's keys and all certificates while jobs run. The sites need to do nothing."""
    from padsum.operations import succession
    from padsum.operations.adoption import compute_record_fingerprint
    from padsum.operations.rosters import open_authority, publish_roster

    authority = open_authority(directory, is_offline=offline)
    handover = succession.rotate_authority(authority)
    roster = handover.signed_roster.roster
    print(f"Rotated the authority in roster version {roster.version}. Replace every backup of {authority.directory}.")
    print(f"The authority's fingerprint is {compute_record_fingerprint(roster.authorities[-1])}.")
    for name in handover.missing_names:
        print(f"{name} keeps the certificate from another copy of the authority; `member replace-key` renews it.")
    if not offline:
        publish_roster(directory, print)


@app.command("replace")
def replace_authority(
    directory: Annotated[Path, typer.Argument(metavar="DIR", help="A directory that holds an operator's bundle.")],
    federation_path: Annotated[
        Path | None, typer.Option("--federation", metavar="FILE", help="The file of `init`, if authority/ is lost.")
    ] = None,
    certificate_directory: Annotated[
        Path | None,
        typer.Option("--certificates", exists=True, file_okay=False, help="Holds the sites' tls/certificate.pem."),
    ] = None,
    roster_path: Annotated[
        Path | None, typer.Option("--roster", metavar="FILE", help="The last roster that the authority has signed.")
    ] = None,
    keeps_changes: Annotated[
        bool | None,
        typer.Option("--keep-changes/--discard-changes", help="For the changes that only the cluster's roster has."),
    ] = None,
    allows_missing: Annotated[
        bool, typer.Option("--allow-missing", help="Go on without the certificates of some members.")
    ] = False,
    has_passphrase: Annotated[
        bool | None,
        typer.Option("--passphrase/--no-passphrase", help="Encrypt the new keys. Default: if the former ones were."),
    ] = None,
) -> None:
    """After a loss or theft: create a new authority without the former keys. Each site must then adopt it."""
    from padsum.config import nodes
    from padsum.operations import authority_keys, lost_authority, membership, succession
    from padsum.operations.adoption import compute_record_fingerprint
    from padsum.operations.authority import load_authority
    from padsum.operations.rosters import check_clock, fetch_rosters
    from padsum.operations.transaction import complete_transaction

    complete_transaction(directory)
    operator, authority_directory = nodes.load_operator_config(directory), directory / nodes.AUTHORITY_DIRECTORY_NAME
    if operator.bundle_directory.parent != directory.absolute():
        raise ConfigError(f"{directory} is no parent of an operator's bundle: expected DIR/{operator.name}")
    held_rosters = [operator.signed_roster, *fetch_rosters(directory)]
    local = lost_authority.read_local_roster(operator, roster_path)
    previous = lost_authority.choose_roster(local, held_rosters, keeps_changes)
    is_own_roster = previous is local and local is not operator.signed_roster
    federation = lost_authority.restore_federation(operator, previous.roster, federation_path)
    check_clock(directory, federation)
    if has_passphrase is None:
        has_passphrase = authority_keys.has_passphrase(authority_directory)
    handover = succession.replace_authority(
        operator,
        federation,
        previous,
        [path for path in certificate_directory.rglob("*") if path.is_file()] if certificate_directory else (),
        passphrase=authority_keys.read_new_passphrase() if has_passphrase else None,
        allows_missing=allows_missing,
        min_next_hospital_id=max(held.roster.next_hospital_id for held in held_rosters),
    )
    roster = handover.signed_roster.roster
    fingerprint = compute_record_fingerprint(roster.authorities[-1])
    print(f"Replaced the authority in roster version {roster.version}, after version {previous.roster.version}.")
    print(f"The authority's fingerprint is {fingerprint}.")
    if not has_passphrase:
        print("Its keys have no passphrase; `padsum authority passphrase` sets one.")
    if notice := membership.describe_token_change(load_authority(directory), previous.roster, operator.name):
        print(notice)
    if not is_own_roster:
        print(f"A thief may have signed version {previous.roster.version}. First check `padsum certificate list`.")
    print(
        f"Send {authority_directory / nodes.ROSTER_FILE_NAME} to every site, and the fingerprint by a second channel."
    )
    print("At each, coordinators first, run: padsum authority adopt BUNDLE roster.json --fingerprint FINGERPRINT")
    for name in handover.missing_names:
        print(f"{name} has no new certificate: run `padsum member replace-key` for it.")
    if key_paths := list(directory.glob(f"*-*/{nodes.TLS_DIRECTORY_NAME}/private-key.pem")):
        print(
            f"{len(key_paths)} bundles in {directory} hold a private key. If they were stolen too, first run "
            "`padsum member replace-key --offline` for each."
        )


@app.command("adopt")
def adopt_authority(
    bundle_directory: BundleArgument,
    roster_path: Annotated[Path, typer.Argument(metavar="ROSTER.json", help="From `padsum authority replace`.")],
    fingerprint: Annotated[str, typer.Option(help="The new authority's, received over a second channel.")],
    discards_changes: Annotated[
        bool, typer.Option("--discard-changes", help="Undo roster changes that the new authority lacks.")
    ] = False,
) -> None:
    """At a site: trust a new authority instead of a lost or stolen one. The ID, ledger and models stay."""
    from padsum.config.nodes import NodeConfig, load_node_config
    from padsum.operations import adoption
    from padsum.operations.renewal import has_current_certificate
    from padsum.operations.transaction import complete_transaction

    complete_transaction(bundle_directory)
    config = load_node_config(bundle_directory, NodeConfig)
    if not adoption.adopt_authority(config, roster_path, fingerprint, discards_changes=discards_changes):
        print(f"{config.name} already trusts this authority.")
    else:
        print(f"{config.name} has adopted the authority. A running daemon exits with code 1, and must start again.")
    config = load_node_config(bundle_directory, NodeConfig)
    if not has_current_certificate(config):
        print(
            f"Warning: the roster has no certificate for the key of {config.name}. Tell the authority, and send it "
            "the output of `padsum certificate request` for `padsum member replace-key`."
        )
