"""A CONNECT proxy on loopback, through which etcd dials the peers that have a host name.

etcd allows a dial 1 s beyond its election timeout, including the lookup, and tries a name's addresses in turn. The
relay is a process of its own, so that a stall of the coordinator's event loop delays no heartbeat.
"""

import asyncio
import base64
import contextlib
import hmac
import ipaddress
import os
import secrets
import signal
import socket
import subprocess
import sys
from collections.abc import Iterable
from typing import Any
from urllib.parse import urlsplit

from padsum.transport.candidates import MAX_TOTAL_DELAY_S, dial_candidates

# The last address gets as long as etcd itself would allow.
DIAL_TIMEOUT_S = MAX_TOTAL_DELAY_S + 1.5
REQUEST_TIMEOUT_S = 10.0
CHUNK_BYTES = 2**16
# etcd's own TCP keepalives end at the relay.
KEEPALIVE_INTERVAL_S = 30
_PASSWORD_VARIABLE = "PADSUM_RELAY_PASSWORD"


def is_host_name(host: str) -> bool:
    """Return whether etcd dials `host` through the relay. Go uses no proxy for "localhost"."""
    with contextlib.suppress(ValueError):
        ipaddress.ip_address(host)
        return False
    return host != "localhost"


class RelayProcess:
    """Keeps the listening socket, so that the relay can be restarted under a running etcd member."""

    def __init__(self, peer_addresses: Iterable[str]) -> None:
        self._peer_addresses = list(peer_addresses)
        self._password = secrets.token_hex(16)
        self._listener: socket.socket | None = None
        self._process: subprocess.Popen[bytes] | None = None

    def start(self) -> dict[str, str]:
        """Start the relay unless it runs, and return the environment variables for etcd."""
        self._listener = self._listener or socket.create_server(("127.0.0.1", 0))
        if self._process is None or self._process.poll() is not None:
            self._stop_process()
            descriptor = self._listener.fileno()
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", __name__, str(descriptor), *self._peer_addresses],
                stdin=subprocess.PIPE,
                pass_fds=[descriptor],
                env=os.environ | {_PASSWORD_VARIABLE: self._password},
            )
        url = f"http://etcd:{self._password}@127.0.0.1:{self._listener.getsockname()[1]}"
        return {"HTTPS_PROXY": url, "NO_PROXY": "0.0.0.0/0,::/0"}

    def close(self) -> None:
        self._stop_process()
        if self._listener is not None:
            self._listener.close()
        self._listener = None

    def _stop_process(self) -> None:
        if self._process is not None:
            with self._process:
                self._process.kill()
        self._process = None


class Destination:
    """Dials the addresses of the last lookup while the next one runs, the one that has last answered first."""

    def __init__(self, address: str) -> None:
        self._url = urlsplit(f"//{address}")
        self._candidates: list[Any] = []
        self._answered_address: object = None
        self._lookup = asyncio.create_task(self._resolve_name())

    async def open_socket(self) -> socket.socket:
        """Raise OSError. etcd repeats a failed dial, which then gets the new addresses."""
        if self._lookup.done():
            self._lookup = asyncio.create_task(self._resolve_name())
        if not self._candidates:
            await asyncio.wait([self._lookup])
        if not self._candidates:
            raise OSError(f"host={self._url.hostname} has no address")
        candidates = sorted(self._candidates, key=lambda item: item[-1] != self._answered_address)
        async with asyncio.timeout(DIAL_TIMEOUT_S):
            connection = await dial_candidates(candidates)
        self._answered_address = connection.getpeername()
        return connection

    async def _resolve_name(self) -> None:
        with contextlib.suppress(OSError):
            loop = asyncio.get_running_loop()
            self._candidates = await loop.getaddrinfo(self._url.hostname, self._url.port, type=socket.SOCK_STREAM)


class Relay:
    def __init__(self, password: str, peer_addresses: Iterable[str]) -> None:
        self._authorization = b"Proxy-Authorization: Basic " + base64.b64encode(f"etcd:{password}".encode())
        self._destinations = {address: Destination(address) for address in peer_addresses}

    async def serve_client(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError, ValueError, asyncio.LimitOverrunError):
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                request, *headers = (await reader.readuntil(b"\r\n\r\n")).splitlines()
                if not any(hmac.compare_digest(header, self._authorization) for header in headers):
                    return
                _, address, _ = request.decode().split()
                if address not in self._destinations:
                    self._destinations[address] = Destination(address)
                connection = await self._destinations[address].open_socket()
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
            for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
                connection.setsockopt(socket.IPPROTO_TCP, option, KEEPALIVE_INTERVAL_S)
            peer_reader, peer_writer = await asyncio.open_connection(sock=connection)
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await asyncio.gather(_copy_bytes(reader, peer_writer), _copy_bytes(peer_reader, writer))


async def _copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(CHUNK_BYTES):
            writer.write(data)
            await writer.drain()


async def _run_relay(descriptor: str, *peer_addresses: str) -> None:
    """Exit when the standard input closes, which is when the coordinator ends or replaces its program."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    asyncio.get_running_loop().add_reader(sys.stdin.fileno(), os._exit, 0)
    relay = Relay(os.environ[_PASSWORD_VARIABLE], peer_addresses)
    server = await asyncio.start_server(relay.serve_client, sock=socket.socket(fileno=int(descriptor)))
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(_run_relay(*sys.argv[1:]))
