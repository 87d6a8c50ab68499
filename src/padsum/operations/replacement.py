"""Moves a coordinator to another address. Its ID and its keys stay the same."""

from pathlib import Path

from msgspec.structs import replace

from padsum.config.address import Address
from padsum.config.federation import CoordinatorSpec, require_address, resolve_federation
from padsum.config.nodes import (
    CONFIG_FILE_NAME,
    ETCD_TLS_DIRECTORY_NAME,
    TLS_DIRECTORY_NAME,
    CoordinatorConfig,
    CoordinatorPeer,
    HospitalConfig,
    NodeConfig,
    OperatorConfig,
    get_credentials,
    load_coordinator_config,
    load_node_config,
    save_node_config,
)
from padsum.config.ports import PortAllocator
from padsum.config.toml import build_table, encode_table
from padsum.errors import ConfigError
from padsum.operations.authority import FEDERATION_FILE_NAME, Authority
from padsum.operations.certificates import encode_pem
from padsum.operations.provision import list_hosts
from padsum.storage import write_durably
from padsum.transport.pem import read_private_key


def move_coordinator(authority: Authority, coordinator_id: int, address: Address) -> CoordinatorSpec:
    """Update the federation file and every bundle beside the authority. An interrupted call may be repeated."""
    directory, specs = authority.directory.parent, list(authority.federation.coordinators)
    if not 0 <= coordinator_id < len(specs):
        raise ConfigError(f"coordinator_id={coordinator_id} is outside 0..{len(specs) - 1}")
    moved = load_coordinator_config(directory / f"coordinator-{coordinator_id}")
    configs = [load_node_config(path.parent, NodeConfig) for path in sorted(directory.glob(f"*/{CONFIG_FILE_NAME}"))]
    specs[coordinator_id] = CoordinatorSpec(address=address, etcd_binary=specs[coordinator_id].etcd_binary)
    with PortAllocator() as port_allocator:
        federation = resolve_federation(replace(authority.federation, coordinators=tuple(specs)), port_allocator)
    spec = federation.coordinators[coordinator_id]
    _reissue_certificate(authority, moved, TLS_DIRECTORY_NAME, list_hosts(spec.address, spec.dashboard_address))
    etcd_hosts = list_hosts(spec.etcd_peer_address, spec.etcd_client_address)
    _reissue_certificate(authority, moved, ETCD_TLS_DIRECTORY_NAME, etcd_hosts)
    for config in configs:
        if (updated := _update_addresses(config, coordinator_id, spec)) is not None:
            save_node_config(updated)
    write_durably(authority.directory / FEDERATION_FILE_NAME, encode_table(build_table(federation)))
    return spec


def _reissue_certificate(authority: Authority, config: NodeConfig, tls_directory_name: str, hosts: list[str]) -> None:
    credentials = get_credentials(config.bundle_directory / tls_directory_name)
    public_key = read_private_key(credentials.private_key_path).public_key()
    certificate = encode_pem(authority.issue_certificate(tls_directory_name, config.name, public_key, hosts))
    paths: tuple[Path, ...] = authority.get_issued_path(tls_directory_name, config.name), credentials.certificate_path
    for path in paths:
        write_durably(path, certificate)


def _update_addresses(config: NodeConfig, coordinator_id: int, spec: CoordinatorSpec) -> NodeConfig | None:
    address, dashboard_address = require_address(spec.address), require_address(spec.dashboard_address)
    match config:
        case HospitalConfig():
            return replace(config, coordinator_addresses=config.coordinator_addresses | {coordinator_id: address})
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
