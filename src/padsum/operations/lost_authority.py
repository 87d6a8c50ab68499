"""Finds the roster and the federation file from which a replacement of the authority continues."""

from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from padsum.config.address import parse_address
from padsum.config.endpoints import get_key_shards
from padsum.config.federation import Federation, load_federation
from padsum.config.nodes import (
    AUTHORITY_DIRECTORY_NAME,
    FEDERATION_FILE_NAME,
    ROSTER_FILE_NAME,
    OperatorConfig,
    read_roster,
)
from padsum.errors import ConfigError
from padsum.operations.addresses import match_server_counts, resolve_federation
from padsum.operations.adoption import describe_undone_changes
from padsum.operations.ports import PortAllocator
from padsum.protocol.roster import Roster, SignedRoster
from padsum.storage import path_exists


def read_local_roster(operator: OperatorConfig, path: Path | None) -> SignedRoster:
    """Prefer the authority's own copy, because an operator's bundle also takes what a thief has published."""
    own_path = operator.bundle_directory.parent / AUTHORITY_DIRECTORY_NAME / ROSTER_FILE_NAME
    if path is None and not path_exists(own_path):
        return operator.signed_roster
    return read_roster(path or own_path, operator.authority_public_key)


def choose_roster(
    local: SignedRoster, held_rosters: Sequence[SignedRoster], keeps_changes: bool | None
) -> SignedRoster:
    """Only the administrator knows whether the cluster's further changes are the authority's or a thief's."""
    latest = max((local, *held_rosters), key=lambda signed: signed.roster.version)
    if keeps_changes is None and (changes := describe_undone_changes(latest, local)):
        raise ConfigError(
            f"the cluster's roster version={latest.roster.version} has what the local version={local.roster.version} "
            f"lacks: {changes}. Pass --keep-changes if the authority has signed that, or else --discard-changes"
        )
    return latest if keeps_changes else local


def restore_federation(operator: OperatorConfig, roster: Roster, path: Path | None) -> Federation:
    """Return the file at `path`, by default the authority's own, with the servers and addresses of `roster`."""
    own_path = operator.bundle_directory.parent / AUTHORITY_DIRECTORY_NAME / FEDERATION_FILE_NAME
    if path is None and not path_exists(own_path):
        raise ConfigError(f"{own_path} does not exist: pass the file of `padsum init` as --federation")
    if (federation := load_federation(path := path or own_path)).name != roster.federation_name:
        raise ConfigError(f"{path} has name={federation.name!r}; expected {roster.federation_name!r}")
    addresses = {
        ("key-server", shard.key_server_id): shard.address for shard in get_key_shards(operator.key_shards, roster)
    }
    for role in ("coordinator", "aggregator"):
        addresses |= {(role, item.node_id): parse_address(item.address) for item in roster.list_endpoints(role)}
    fields = {"coordinator": "coordinators", "aggregator": "aggregators", "key-server": "key_servers"}
    with PortAllocator() as port_allocator:
        federation = match_server_counts(resolve_federation(federation, port_allocator, roster.aggregator_ids), roster)
        for (role, node_id), address in sorted(addresses.items()):
            specs = list(getattr(federation, fields[role]))
            if node_id >= len(specs):
                raise ConfigError(f'{path} lacks {role}-{node_id}: add its table, with address = "{address}"')
            if specs[node_id].address != address:
                specs[node_id] = type(specs[node_id])(address=address)
                federation = replace(federation, **{fields[role]: tuple(specs)})
        return resolve_federation(federation, port_allocator, roster.aggregator_ids)
