"""Moves a coordinator to another address. Its ID and its keys stay the same."""

import msgspec
from msgspec.structs import replace

from padsum.config.address import Address
from padsum.config.federation import CoordinatorSpec, require_address
from padsum.config.nodes import (
    CONFIG_FILE_NAME,
    ROSTER_FILE_NAME,
    CoordinatorConfig,
    CoordinatorPeer,
    NodeConfig,
    OperatorConfig,
    encode_node_config,
    get_credentials,
    load_coordinator_config,
    load_node_config,
)
from padsum.errors import ConfigError
from padsum.operations.addresses import resolve_federation, update_endpoints
from padsum.operations.authority import Authority
from padsum.operations.bundles import list_hosts
from padsum.operations.ports import PortAllocator


def move_coordinator(authority: Authority, coordinator_id: int, address: Address) -> CoordinatorSpec:
    """Sign a roster with the new address, and update the coordinators' and operators' bundles beside the authority."""
    with authority.open_transaction() as transaction, PortAllocator() as port_allocator:
        authority, previous = authority.reload_federation(), authority.read_roster()
        directory, specs = authority.directory.parent, list(authority.federation.coordinators)
        if not 0 <= coordinator_id < len(specs):
            raise ConfigError(f"coordinator_id={coordinator_id} is outside 0..{len(specs) - 1}")
        # A repetition of another copy's move brings this copy up to date.
        endpoints = previous.roster.list_endpoints("coordinator")
        if (coordinator_id, str(address)) not in [(endpoint.node_id, endpoint.address) for endpoint in endpoints]:
            authority.require_current_addresses(previous.roster, set(range(len(specs))) - {coordinator_id})
        specs[coordinator_id] = CoordinatorSpec(address=address, etcd_binary=specs[coordinator_id].etcd_binary)
        federation = replace(authority.federation, coordinators=tuple(specs))
        federation = resolve_federation(federation, port_allocator, previous.roster.aggregator_ids)
        spec = federation.coordinators[coordinator_id]
        moved = load_coordinator_config(directory / f"coordinator-{coordinator_id}")
        authority.require_current_key(previous, moved.name)
        for tls_name, hosts in list_hosts(federation, moved.identity).items():
            certificate = authority.reissue_certificate(transaction, tls_name, moved.name, hosts)
            transaction.write_file(get_credentials(moved.bundle_directory / tls_name).certificate_path, certificate)
        for path in directory.glob(f"*/{CONFIG_FILE_NAME}"):
            if updated := _update_addresses(load_node_config(path.parent, NodeConfig), coordinator_id, spec):
                transaction.write_file(path, encode_node_config(updated))
        authority.write_federation(transaction, federation)
        # A roster of format 1 lacks the address that the coordinator leaves.
        roster = update_endpoints(previous.roster, authority.federation)
        roster = update_endpoints(roster, federation, moved_ids=[coordinator_id])
        signed_roster = authority.sign_next_roster(transaction, roster)
        for path in directory.glob(f"coordinator-*/{ROSTER_FILE_NAME}"):
            transaction.write_file(path, msgspec.json.encode(signed_roster))
    return spec


def _update_addresses(config: NodeConfig, coordinator_id: int, spec: CoordinatorSpec) -> NodeConfig | None:
    address, dashboard_address = require_address(spec.address), require_address(spec.dashboard_address)
    match config:
        case OperatorConfig():
            return replace(
                config,
                coordinator_addresses=config.coordinator_addresses | {coordinator_id: address},
                dashboard_addresses=config.dashboard_addresses | {coordinator_id: dashboard_address},
            )
        case CoordinatorConfig():
            moved = CoordinatorPeer(
                coordinator_id=coordinator_id,
                address=address,
                etcd_peer_address=require_address(spec.etcd_peer_address),
            )
            peers = tuple(moved if peer.coordinator_id == coordinator_id else peer for peer in config.peers)
            if config.coordinator_id != coordinator_id:
                return replace(config, peers=peers)
            etcd = replace(
                config.etcd,
                peer_listen_address=require_address(spec.etcd_peer_listen_address),
                client_listen_address=require_address(spec.etcd_client_address),
            )
            listen_address = require_address(spec.listen_address)
            return replace(
                config, peers=peers, etcd=etcd, listen_address=listen_address, dashboard_address=dashboard_address
            )
    return None
