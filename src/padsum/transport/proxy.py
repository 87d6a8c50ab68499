"""Tunnels through an HTTP CONNECT proxy. TLS runs inside the tunnel, so the proxy sees only hosts and sizes."""

import asyncio
import base64
import contextlib
import http.client
import ipaddress
import socket
from collections.abc import Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from urllib.parse import unquote_to_bytes, urlsplit
from urllib.request import getproxies_environment, proxy_bypass_environment  # type: ignore[attr-defined]

from padsum.errors import ConfigError
from padsum.transport.tls import Address

_LOOPBACK_HOSTS = "localhost,127.0.0.0/8,::1"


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
    """Return a socket that is connected to `destination`. Raise OSError."""
    connection = http.client.HTTPConnection(proxy.address.host, proxy.address.port, timeout_s)

    def request_tunnel() -> None:
        # `HTTPConnection.set_tunnel` omits an IPv6 address's brackets, and accepts only 200 of the 2xx codes that
        # open a tunnel (RFC 9110, section 9.3.6).
        connection.putrequest("CONNECT", str(destination), skip_host=True, skip_accept_encoding=True)
        for name, value in {"Host": str(destination), **proxy.headers}.items():
            connection.putheader(name, value)
        connection.endheaders()
        with http.client.HTTPResponse(connection.sock, method="CONNECT") as response:
            response.begin()
            if not 200 <= response.status < 300:
                raise ConnectionError(f"the proxy replied with status={response.status} {response.reason}")

    attempt = asyncio.get_running_loop().run_in_executor(None, request_tunnel)

    def discard_attempt(_: object) -> None:
        attempt.exception()
        connection.close()

    try:
        await asyncio.wait([attempt])
        attempt.result()
    except BaseException as error:
        attempt.add_done_callback(discard_attempt)
        if isinstance(error, http.client.HTTPException):
            raise ConnectionError(f"the proxy sent no HTTP reply ({type(error).__name__})") from None
        raise
    tunnel: socket.socket = connection.sock
    return tunnel
