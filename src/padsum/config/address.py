"""TCP addresses, written as "host:port" in configuration files."""

import ipaddress
import re
import socket

from padsum.transport.tls import Address

__all__ = [
    "LOOPBACK_HOST",
    "Address",
    "can_listen",
    "get_listen_address",
    "is_loopback",
    "parse_address",
    "parse_ip_address",
]

LOOPBACK_HOST = "127.0.0.1"
_HOST_NAME_PATTERN = re.compile(r"[a-z0-9]([a-z0-9-]*[a-z0-9])?(\.[a-z0-9]([a-z0-9-]*[a-z0-9])?)*")
_MAX_HOST_LENGTH = 253


def parse_ip_address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    """Return `host` as an IP address, or None if it is a DNS name."""
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None


def parse_address(text: str) -> Address:
    """Parse "host:port" or "[IPv6 address]:port"."""
    match = re.fullmatch(r"(?:\[(.+)\]|([^:]+)):([0-9]{1,9})", text.strip().lower())
    if match is None:
        raise ValueError('expected "host:port"')
    host, port = match[1] or match[2], int(match[3])
    if len(host) > _MAX_HOST_LENGTH or not (parse_ip_address(host) or _HOST_NAME_PATTERN.fullmatch(host)):
        raise ValueError("the host is neither a DNS name nor an IP address")
    if not 1 <= port <= 65535:
        raise ValueError("the port is outside 1..65535")
    return Address(host, port)


def is_loopback(address: Address) -> bool:
    ip_address = parse_ip_address(address.host)
    return address.host == "localhost" if ip_address is None else ip_address.is_loopback


def can_listen(address: Address) -> bool:
    """Return whether a TCP server could bind `address` now."""
    try:
        socket.create_server(
            (address.host, address.port), family=socket.AF_INET6 if ":" in address.host else socket.AF_INET
        ).close()
    except OSError:
        return False
    return True


def get_listen_address(address: Address) -> Address:
    """Return the default bind address: loopback for a loopback host, otherwise all interfaces."""
    if is_loopback(address):
        return Address(LOOPBACK_HOST, address.port) if address.host == "localhost" else address
    return Address("::" if ":" in address.host else "0.0.0.0", address.port)
