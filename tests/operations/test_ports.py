import socket
from pathlib import Path

from padsum.config.federation import Federation, KeyServerSpec
from padsum.operations import ports
from padsum.operations.addresses import resolve_federation
from padsum.operations.ports import PortAllocator


def test_allocators_share_no_port_and_avoid_the_ephemeral_range():
    first_port, last_port = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    with PortAllocator() as first, PortAllocator() as second:
        addresses = [allocator.allocate_address() for _ in range(200) for allocator in (first, second)]
        assert len(set(addresses)) == 400
        assert not any(first_port <= address.port <= last_port for address in addresses)
        assert not second.reserve_address(addresses[0])


def test_port_with_a_listener_cannot_be_reserved():
    with PortAllocator() as first, PortAllocator() as second:
        address = first.allocate_address()
        with socket.create_server((address.host, address.port)):
            first.close()
            assert not second.reserve_address(address)


def test_configured_port_of_a_stopped_node_is_not_allocated(monkeypatch):
    with PortAllocator() as allocator:
        address = allocator.allocate_address()
    candidates = [*ports._list_candidate_ports(), address.port]
    monkeypatch.setattr(ports, "_list_candidate_ports", lambda: candidates)
    with PortAllocator() as allocator:
        federation = resolve_federation(
            Federation(hospital_count=11, key_servers=(KeyServerSpec(address=address),)), allocator
        )
    assert federation.coordinators[0].address != address
