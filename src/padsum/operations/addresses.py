"""Completes a federation file: lists every node and chooses the omitted addresses."""

from collections.abc import Callable, Collection, Iterable
from itertools import chain

from msgspec.structs import astuple, replace

from padsum.config.address import LOOPBACK_HOST, Address, get_listen_address, parse_address
from padsum.config.federation import (
    COORDINATOR_COUNTS,
    AggregatorSpec,
    CoordinatorSpec,
    Federation,
    HospitalSpec,
    KeyServerSpec,
    PolicySpec,
    check_resolved_federation,
)
from padsum.errors import ConfigError
from padsum.operations.ports import PortAllocator
from padsum.protocol.roster import Endpoint, Roster


def resolve_federation(
    federation: Federation, port_allocator: PortAllocator, aggregator_ids: Collection[int] | None = None
) -> Federation:
    """Return `federation` with every node listed, and with every address and policy value set.

    `aggregator_ids` are the aggregators that are members, by default all.
    """
    coordinators = [*federation.coordinators, *[CoordinatorSpec()] * federation.get_coordinator_count()]
    aggregators = [*federation.aggregators, *[AggregatorSpec()] * federation.get_aggregator_count()]
    key_servers = [*federation.key_servers, *[KeyServerSpec()] * federation.get_key_server_count()]
    hospitals = [*federation.hospitals, *[HospitalSpec()] * federation.get_hospital_count()]
    # A configured port is free while its node is stopped, and must not be allocated to another.
    servers = (*federation.coordinators, *federation.aggregators, *federation.key_servers)
    for value in chain.from_iterable(map(astuple, servers)):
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
        aggregators=tuple(
            _resolve_aggregator(spec, port_allocator) for spec in aggregators[: federation.get_aggregator_count()]
        ),
        key_servers=tuple(
            _resolve_key_server(spec, port_allocator) for spec in key_servers[: federation.get_key_server_count()]
        ),
        hospitals=tuple(hospitals[: federation.get_hospital_count()]),
    )
    member_ids = [key for key in range(len(resolved.aggregators)) if aggregator_ids is None or key in aggregator_ids]
    check_resolved_federation(resolved, member_ids)
    return resolved


def _choose_addresses(
    spec: CoordinatorSpec | AggregatorSpec, port_allocator: PortAllocator
) -> tuple[Address, Callable[[str, int], Address]]:
    """Return the server's address, and a function from a host and a port offset to another address for it."""
    address = spec.address or port_allocator.allocate_address()
    # A listen address on loopback marks a local cluster behind proxies, whose neighbouring ports are not reserved.
    is_local = spec.address is None or (spec.listen_address or address).host == address.host == LOOPBACK_HOST

    def derive_address(host: str, port_offset: int) -> Address:
        if is_local:
            return port_allocator.allocate_address()
        if address.port + port_offset > 65535:
            raise ConfigError(f'address = "{address}": the server also needs port {address.port + port_offset}')
        return Address(host, address.port + port_offset)

    return address, derive_address


def _resolve_aggregator(spec: AggregatorSpec, port_allocator: PortAllocator) -> AggregatorSpec:
    address, derive_address = _choose_addresses(spec, port_allocator)
    return replace(
        spec,
        address=address,
        listen_address=spec.listen_address or get_listen_address(address),
        metrics_address=spec.metrics_address or derive_address(LOOPBACK_HOST, 1),
    )


def _resolve_coordinator(spec: CoordinatorSpec, port_allocator: PortAllocator) -> CoordinatorSpec:
    address, derive_address = _choose_addresses(spec, port_allocator)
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


def match_server_counts(federation: Federation, roster: Roster) -> Federation:
    """Return `federation` with as many coordinators and key servers as `roster`. Another copy may have signed that."""
    coordinators, key_servers = list(federation.coordinators), list(federation.key_servers)
    if roster.coordinator_counts:
        last_id = roster.list_endpoints("coordinator")[-1].node_id
        count = next(count for count in COORDINATOR_COUNTS if count > last_id)
        addresses = [parse_address(item.address) for item in roster.endpoints if item.role == "coordinator"]
        coordinators += [CoordinatorSpec(address=address) for address in addresses[len(coordinators) :]]
        del coordinators[count:]
    if endpoints := roster.list_endpoints("key-server"):
        key_servers += [KeyServerSpec(address=parse_address(item.address)) for item in endpoints[len(key_servers) :]]
        del key_servers[len(endpoints) :]
    if (len(coordinators), len(key_servers)) == (len(federation.coordinators), len(federation.key_servers)):
        return federation
    matched = replace(
        federation,
        coordinator_count=len(coordinators),
        coordinators=tuple(coordinators),
        key_server_count=len(key_servers),
        key_servers=tuple(key_servers),
    )
    with PortAllocator() as port_allocator:
        return resolve_federation(matched, port_allocator, roster.aggregator_ids)


def list_server_endpoints(federation: Federation) -> list[Endpoint]:
    """Return the coordinators and key servers of a resolved federation."""
    return [Endpoint("coordinator", key, str(spec.address)) for key, spec in enumerate(federation.coordinators)] + [
        Endpoint("key-server", shard.key_server_id, str(shard.address), first_hospital_id=shard.first_hospital_id)
        for shard in federation.get_key_shards()
    ]


def update_endpoints(
    roster: Roster, federation: Federation, aggregator_ids: Iterable[int] = (), moved_names: Collection[str] = ()
) -> Roster:
    """Return `roster` with the addresses of `federation` for `aggregator_ids` and for the servers `moved_names`.

    Other endpoints stay, because another copy of the authority may have changed them. Missing servers are added.
    """
    endpoints = {endpoint.name: endpoint for endpoint in roster.endpoints}
    for endpoint in list_server_endpoints(federation):
        if (earlier := endpoints.setdefault(endpoint.name, endpoint)) is not endpoint and endpoint.name in moved_names:
            moved = replace(earlier, address=endpoint.address, move_count=earlier.move_count + 1)
            endpoints[endpoint.name] = add_former_addresses(moved, earlier)
    for key in aggregator_ids:
        endpoint = Endpoint("aggregator", key, str(federation.aggregators[key].address))
        endpoints[endpoint.name] = add_former_addresses(endpoint, endpoints.get(endpoint.name, endpoint))
    ordered = sorted(
        endpoints.values(), key=lambda endpoint: (endpoint.role != "coordinator", endpoint.role, endpoint.node_id)
    )
    return replace(roster, endpoints=tuple(ordered))


def add_former_addresses(endpoint: Endpoint, earlier: Endpoint) -> Endpoint:
    former_addresses = (endpoint.all_addresses | earlier.all_addresses) - {endpoint.address}
    move_count = max(endpoint.move_count, earlier.move_count)
    return replace(endpoint, former_addresses=tuple(sorted(former_addresses)), move_count=move_count)
