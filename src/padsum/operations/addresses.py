"""Completes a federation file: lists every node and chooses the omitted addresses."""

from itertools import chain

from msgspec.structs import astuple, replace

from padsum.config.address import LOOPBACK_HOST, Address, get_listen_address
from padsum.config.federation import (
    CoordinatorSpec,
    Federation,
    HospitalSpec,
    KeyServerSpec,
    PolicySpec,
    check_resolved_federation,
)
from padsum.errors import ConfigError
from padsum.operations.ports import PortAllocator


def resolve_federation(federation: Federation, port_allocator: PortAllocator) -> Federation:
    """Return `federation` with every node listed, and with every address and policy value set."""
    coordinators = [*federation.coordinators, *[CoordinatorSpec()] * federation.get_coordinator_count()]
    key_servers = [*federation.key_servers, *[KeyServerSpec()] * federation.get_key_server_count()]
    hospitals = [*federation.hospitals, *[HospitalSpec()] * federation.get_hospital_count()]
    # A configured port is free while its node is stopped, and must not be allocated to another.
    for value in chain.from_iterable(map(astuple, (*federation.coordinators, *federation.key_servers))):
        if isinstance(value, Address) and value.host == LOOPBACK_HOST:
            port_allocator.reserve_address(value)
    policy = federation.get_policy()
    resolved = replace(
        federation,
        key_server_count=federation.get_key_server_count(),
        policy=PolicySpec(collusion_threshold=policy.collusion_threshold, min_participants=policy.min_participants),
        coordinators=tuple(
            _resolve_coordinator(spec, port_allocator) for spec in coordinators[: federation.get_coordinator_count()]
        ),
        key_servers=tuple(
            _resolve_key_server(spec, port_allocator) for spec in key_servers[: federation.get_key_server_count()]
        ),
        hospitals=tuple(hospitals[: federation.get_hospital_count()]),
    )
    check_resolved_federation(resolved)
    return resolved


def _resolve_coordinator(spec: CoordinatorSpec, port_allocator: PortAllocator) -> CoordinatorSpec:
    address = spec.address or port_allocator.allocate_address()
    # A listen address on loopback marks a local cluster behind proxies, whose neighbouring ports are not reserved.
    is_local = spec.address is None or (spec.listen_address or address).host == address.host == LOOPBACK_HOST

    def derive_address(host: str, port_offset: int) -> Address:
        if is_local:
            return port_allocator.allocate_address()
        if address.port + port_offset > 65535:
            raise ConfigError(f'coordinator.address = "{address}": the three ports after it are needed too')
        return Address(host, address.port + port_offset)

    etcd_peer_address = spec.etcd_peer_address or derive_address(address.host, 1)
    return replace(
        spec,
        address=address,
        listen_address=spec.listen_address or get_listen_address(address),
        etcd_peer_address=etcd_peer_address,
        etcd_peer_listen_address=spec.etcd_peer_listen_address or get_listen_address(etcd_peer_address),
        etcd_client_address=spec.etcd_client_address or derive_address(LOOPBACK_HOST, 2),
        dashboard_address=spec.dashboard_address or derive_address(LOOPBACK_HOST, 3),
    )


def _resolve_key_server(spec: KeyServerSpec, port_allocator: PortAllocator) -> KeyServerSpec:
    address = spec.address or port_allocator.allocate_address()
    return replace(spec, address=address, listen_address=spec.listen_address or get_listen_address(address))
