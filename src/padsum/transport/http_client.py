"""The connections of an aiohttp client, directly or through the current proxy."""

import asyncio
import ssl
from typing import Any

import aiohttp
from aiohttp.client_proto import ResponseHandler

from padsum.transport.connection import CONNECT_TIMEOUT_S
from padsum.transport.proxy import Proxy, find_proxy, open_tunnel
from padsum.transport.tls import Address


class _TunnelConnector(aiohttp.BaseConnector):
    """aiohttp's own tunnels accept only 200 of the 2xx codes that open one (RFC 9110, section 9.3.6)."""

    def __init__(self, proxy: Proxy, address: Address, context: ssl.SSLContext, **options: Any) -> None:
        super().__init__(**options)
        self._proxy, self._address, self._context = proxy, address, context

    async def _create_connection(self, *arguments: object) -> ResponseHandler:
        loop, tunnel = asyncio.get_running_loop(), await open_tunnel(self._proxy, self._address, CONNECT_TIMEOUT_S)
        _, protocol = await loop.create_connection(
            lambda: ResponseHandler(loop), sock=tunnel, ssl=self._context, server_hostname=self._address.host
        )
        return protocol


def create_connector(address: Address, context: ssl.SSLContext, **options: Any) -> aiohttp.BaseConnector:
    """Return a connector for a session that calls only `address`. `options` are those of aiohttp.BaseConnector."""
    if (proxy := find_proxy(address)) is None:
        return aiohttp.TCPConnector(ssl=context, **options)
    return _TunnelConnector(proxy, address, context, **options)
