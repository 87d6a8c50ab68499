"""Race-free allocation of loopback ports for local clusters.

A port is reserved by binding the UDP port with the same number. The kernel grants that to one process only and
releases it when the process exits, and the TCP port stays free for the daemon, also across its restarts.
Ports lie outside the ephemeral range, so no outgoing connection can take one while its daemon is down.
"""

import random
import socket
from pathlib import Path
from typing import Self

from padsum.config.address import LOOPBACK_HOST, Address, can_listen
from padsum.errors import PadsumError

FIRST_PORT = 10_000
_EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
_DEFAULT_EPHEMERAL_RANGE = (32768, 65535)


def _list_candidate_ports() -> list[int]:
    first, last = _DEFAULT_EPHEMERAL_RANGE
    if _EPHEMERAL_RANGE_PATH.exists():
        first, last = map(int, _EPHEMERAL_RANGE_PATH.read_text().split())
    # If the ephemeral range covers every port, a rare collision is better than no cluster.
    ports = [*range(FIRST_PORT, first), *range(max(last + 1, FIRST_PORT), 65536)] or list(range(FIRST_PORT, 65536))
    random.SystemRandom().shuffle(ports)
    return ports


class PortAllocator:
    """Holds loopback ports until it is closed."""

    def __init__(self) -> None:
        self._reservations: dict[int, socket.socket] = {}
        self._candidates: list[int] = []

    def allocate_address(self) -> Address:
        """Reserve a free loopback port."""
        self._candidates = self._candidates or _list_candidate_ports()
        while self._candidates:
            address = Address(LOOPBACK_HOST, self._candidates.pop())
            if address.port not in self._reservations and self.reserve_address(address):
                return address
        raise PadsumError(f"no free port from {FIRST_PORT} outside the ephemeral range")

    def reserve_address(self, address: Address) -> bool:
        """Reserve `address`. Return False if another process has reserved it or listens on it."""
        if address.port in self._reservations:
            return True
        reservation = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        try:
            reservation.bind((LOOPBACK_HOST, address.port))
        except OSError:
            reservation.close()
            return False
        if not can_listen(address):
            reservation.close()
            return False
        self._reservations[address.port] = reservation
        return True

    def close(self) -> None:
        while self._reservations:
            self._reservations.popitem()[1].close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
