"""Moves a coordinator or key server to another address. Its ID and its keys stay the same."""

import dataclasses

import msgspec
from msgspec.structs import replace

from padsum.config.address import Address
from padsum.config.endpoints import get_coordinator_addresses
from padsum.config.federation import CoordinatorSpec, Federation, KeyServerSpec
from padsum.config.nodes import (
    CONFIG_FILE_NAME,
    ROSTER_FILE_NAME,
    CoordinatorConfig,
    KeyServerConfig,
    NodeConfig,
    OperatorConfig,
    encode_node_config,
    get_credentials,
    load_node_config,
)
from padsum.errors import ConfigError
from padsum.operations.addresses import list_server_endpoints, resolve_federation, update_endpoints
from padsum.operations.authority import Authority
from padsum.operations.bundles import build_node_config, list_hosts
from padsum.operations.ports import PortAllocator
from padsum.transport.tls import Identity


def move_server(authority: Authority, identity: Identity, address: Address) -> NodeConfig:
    """Sign a roster with the new address, and update the bundles beside the authority. A repetition changes nothing."""
    with authority.open_transaction() as transaction, PortAllocator() as port_allocator:
        authority, previous, name = authority.reload_federation(), authority.read_roster(), str(identity)
        # A roster of a release up to 0.4.0 may lack the address that the server leaves.
        roster, directory = update_endpoints(previous.roster, authority.federation), authority.directory.parent
        endpoints = {endpoint.name: endpoint for endpoint in roster.list_endpoints(identity.role)}
        if name not in endpoints:
            raise ConfigError(f"{name} is not a member; expected one of: {', '.join(endpoints) or 'none'}")
        known_addresses = {endpoint.name: endpoint.address for endpoint in list_server_endpoints(authority.federation)}
        is_repeated = endpoints[name].address == str(address)
        if is_repeated and known_addresses.get(name) == str(address):
            return load_node_config(directory / name, NodeConfig)
        # A repetition of another copy's move brings this copy up to date.
        if not is_repeated:
            authority.require_current_addresses(roster, endpoints.keys() - {name})
        authority.require_current_key(previous, name)
        federation = resolve_federation(
            _set_address(authority.federation, identity, address), port_allocator, roster.aggregator_ids
        )
        authority = dataclasses.replace(authority, federation=federation)
        authority.write_federation(transaction, federation)
        roster = update_endpoints(roster, federation, moved_names=[] if is_repeated else [name])
        signed_roster = authority.sign_next_roster(transaction, roster)
        moved = build_node_config(authority, signed_roster, identity)
        for tls_name, hosts in list_hosts(federation, identity).items():
            certificate = authority.reissue_certificate(transaction, tls_name, name, hosts)
            transaction.write_file(get_credentials(moved.bundle_directory / tls_name).certificate_path, certificate)
        transaction.write_file(moved.bundle_directory / ROSTER_FILE_NAME, msgspec.json.encode(signed_roster))
        other_paths = [path.parent for path in directory.glob(f"*/{CONFIG_FILE_NAME}") if path.parent.name != name]
        for path in (moved.bundle_directory, *other_paths):
            if (updated := apply_move(config := load_node_config(path, NodeConfig), moved)) != config:
                transaction.write_file(path / CONFIG_FILE_NAME, encode_node_config(updated))
    return moved


def _set_address(federation: Federation, identity: Identity, address: Address) -> Federation:
    """The server's other addresses return to their defaults."""
    key = identity.node_id
    if identity.role == "key-server":
        specs = federation.key_servers
        return replace(federation, key_servers=(*specs[:key], KeyServerSpec(address=address), *specs[key + 1 :]))
    spec = CoordinatorSpec(address=address, etcd_binary=federation.coordinators[key].etcd_binary)
    return replace(federation, coordinators=(*federation.coordinators[:key], spec, *federation.coordinators[key + 1 :]))


def apply_move(config: NodeConfig, moved: NodeConfig) -> NodeConfig:
    """Return `config` with the addresses of the server `moved`. Other nodes' routes to it follow the roster."""
    match config, moved:
        case KeyServerConfig(), KeyServerConfig() if config.name == moved.name:
            return replace(config, listen_address=moved.listen_address, move_count=moved.move_count)
        case CoordinatorConfig(), CoordinatorConfig() if config.name == moved.name:
            addresses = get_coordinator_addresses(config, moved.roster)
            peers = {peer.coordinator_id: peer for peer in config.peers}
            peers = {key: replace(peer, address=addresses.get(key, peer.address)) for key, peer in peers.items()}
            peers |= {peer.coordinator_id: peer for peer in moved.peers if peer.coordinator_id == moved.coordinator_id}
            return replace(
                config,
                peers=tuple(peers.values()),
                etcd=replace(moved.etcd, binary=config.etcd.binary),
                listen_address=moved.listen_address,
                dashboard_address=moved.dashboard_address,
                move_count=moved.move_count,
            )
        case OperatorConfig(), CoordinatorConfig():
            key = moved.coordinator_id
            return replace(
                config,
                coordinator_addresses=config.coordinator_addresses | {key: moved.coordinator_addresses[key]},
                dashboard_addresses=config.dashboard_addresses | {key: moved.dashboard_address},
            )
    return config
