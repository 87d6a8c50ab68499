"""Tunnels through an HTTP CONNECT proxy. TLS runs inside the tunnel, so the proxy sees only hosts and sizes."""

import asyncio
import base64
import contextlib
import http.client
import ipaddress
import re
import socket
from collections.abc import Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from urllib.parse import unquote_to_bytes, urlsplit
from urllib.request import getproxies_environment, proxy_bypass_environment  # type: ignore[attr-defined]

from padsum.errors import ConfigError
from padsum.transport.candidates import dial_candidates
from padsum.transport.resolver import resolve_address
from padsum.transport.tls import Address

_LOOPBACK_HOSTS = "localhost,127.0.0.0/8,::1"
_MAX_REPLY_BYTES = 64 << 10
_HEADERS = rb"\r?\n(?:[^\r\n]+\r?\n)*\r?\n"
# Any interim replies, and the final one's status line and headers.
_FINAL_HEAD_PATTERN = re.compile(
    rb"(?:HTTP/1\.\d +1\d\d[^\r\n]*%b)*HTTP/1\.\d +(?P<status>[2-9]\d\d[^\r\n]*)%b" % (_HEADERS, _HEADERS)
)


@dataclass(frozen=True)
class Proxy:
    """`no_proxy` lists hosts, domains and IP networks, separated by commas. Only `headers` holds the credentials."""

    address: Address
    no_proxy: str
    headers: dict[str, str] = field(repr=False)

    def is_bypassed(self, destination: Address) -> bool:
        entries = self.no_proxy.replace(",", " ").replace(";", " ").replace("*.", ".").split()
        entries = [entry.removesuffix(".") for entry in entries]
        for entry in entries:
            with contextlib.suppress(ValueError):
                if ipaddress.ip_address(destination.host) in ipaddress.ip_network(entry.strip("[]"), strict=False):
                    return True
        return "*" in entries or bool(proxy_bypass_environment(str(destination), {"no": ",".join(entries)}))


_current_proxy: ContextVar[Proxy | None] = ContextVar("proxy", default=None)


def parse_proxy(url: str, no_proxy: str, setting_name: str) -> Proxy:
    """The error names `setting_name` but not `url`, which may hold a password."""
    url = url.strip()
    with contextlib.suppress(ValueError):
        parts = urlsplit(url if "://" in url else f"http://{url}")
        has_suffix = parts.path.strip("/") or parts.query or parts.fragment
        if parts.scheme == "http" and parts.hostname and " " not in parts.hostname and not has_suffix:
            credentials = base64.b64encode(unquote_to_bytes(f"{parts.username}:{parts.password or ''}")).decode()
            headers = {"Proxy-Authorization": f"Basic {credentials}"} if parts.username else {}
            address = Address(parts.hostname.encode("idna").decode(), parts.port or http.client.HTTP_PORT)
            return Proxy(address, no_proxy, headers)
    raise ConfigError(f"{setting_name}: expected http://[USER:PASSWORD@]HOST:PORT, with a percent-encoded password")


def read_proxy_variables() -> tuple[str, str]:
    """Return HTTPS_PROXY and NO_PROXY. The environment's proxy never applies to loopback, so NO_PROXY includes it."""
    variables = getproxies_environment()
    return variables.get("https", ""), f"{variables.get('no', '')},{_LOOPBACK_HOSTS}".lstrip(",")


def select_proxy(url: str | None, no_proxy: str | None) -> Proxy | None:
    """None takes the value from the environment. An empty `url` means no proxy."""
    if url is None:
        url, environment_hosts = read_proxy_variables()
        return parse_proxy(url, f"{environment_hosts},{no_proxy or ''}", "HTTPS_PROXY") if url else None
    hosts = getproxies_environment().get("no", "") if no_proxy is None else no_proxy
    return parse_proxy(url, hosts, "proxy") if url else None


@contextlib.contextmanager
def use_proxy(proxy: Proxy | None) -> Iterator[None]:
    """Apply `proxy` to the connections that this block and its tasks open."""
    token = _current_proxy.set(proxy)
    try:
        yield
    finally:
        _current_proxy.reset(token)


def find_proxy(destination: Address) -> Proxy | None:
    proxy = _current_proxy.get()
    return None if proxy is None or proxy.is_bypassed(destination) else proxy


async def open_tunnel(proxy: Proxy, destination: Address, timeout_s: float) -> socket.socket:
    """Return a socket that is connected to `destination`. Raise OSError.

    A proxy may leave a request open for a minute, so this takes no thread, and a cancellation closes the socket.
    """
    headers = "".join(f"{name}: {value}\r\n" for name, value in proxy.headers.items())
    target = str(Address(destination.host.encode("idna").decode(), destination.port))
    request = f"CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n{headers}\r\n"
    async with asyncio.timeout(timeout_s):
        tunnel = await dial_candidates(await resolve_address(proxy.address))
        try:
            await asyncio.get_running_loop().sock_sendall(tunnel, request.encode())
            await _await_success(tunnel)
        except BaseException:
            tunnel.close()
            raise
    return tunnel


async def _await_success(tunnel: socket.socket) -> None:
    """Any 2xx code opens a tunnel (RFC 9110, section 9.3.6). The TLS client speaks first, so no byte follows it."""
    received = b""
    while len(received) < _MAX_REPLY_BYTES and (
        chunk := await asyncio.get_running_loop().sock_recv(tunnel, _MAX_REPLY_BYTES)
    ):
        received += chunk
        if head := _FINAL_HEAD_PATTERN.match(received):
            if not head["status"].startswith(b"2"):
                raise ConnectionError(f"the proxy replied with status={head['status'].decode('latin-1').strip()}")
            return
    raise ConnectionError("the proxy sent no HTTP reply")
