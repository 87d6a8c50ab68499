"""Where the coordinators serve their dashboards, so that a page can lead to another one when its own fails."""

import asyncio
import contextlib
from collections.abc import Mapping

import msgspec

from padsum.config.address import Address, is_loopback
from padsum.config.nodes import CoordinatorConfig
from padsum.errors import PadsumError
from padsum.transport.rpc import RpcClient

PEER_TIMEOUT_S = 2.0
REFRESH_INTERVAL_S = 10.0


class GetDashboardLocation(msgspec.Struct, frozen=True, tag=True):
    """Any coordinator replies with its DashboardLocation."""


class DashboardLocation(msgspec.Struct, frozen=True):
    """With a `tunnel_host`, `url` is valid only on that machine."""

    coordinator_id: int
    url: str
    tunnel_host: str | None


def format_dashboard_url(address: Address) -> str:
    return f"{'http' if is_loopback(address) else 'https'}://{address}/"


class DashboardDirectory:
    """Asks the peers only while a page is open, and remembers the location of one that has failed."""

    def __init__(self, config: CoordinatorConfig, peers: Mapping[int, RpcClient]) -> None:
        address = next(peer.address for peer in config.peers if peer.coordinator_id == config.coordinator_id)
        needs_tunnel = is_loopback(config.dashboard_address) and not is_loopback(address)
        url = format_dashboard_url(config.dashboard_address)
        self._own_location = DashboardLocation(config.coordinator_id, url, address.host if needs_tunnel else None)
        self._locations = {config.coordinator_id: self._own_location}
        self._peers = peers
        self._is_requested = asyncio.Event()

    async def get_own_location(self, _: GetDashboardLocation) -> DashboardLocation:
        return self._own_location

    def list_locations(self) -> list[DashboardLocation]:
        self._is_requested.set()
        member_ids = {self._own_location.coordinator_id, *self._peers}
        return [location for key, location in sorted(self._locations.items()) if key in member_ids]

    async def run(self) -> None:
        while True:
            await self._is_requested.wait()
            self._is_requested.clear()
            await asyncio.gather(*map(self._fetch_location, self._peers, self._peers.values()))
            await asyncio.sleep(REFRESH_INTERVAL_S)

    async def _fetch_location(self, peer_id: int, client: RpcClient) -> None:
        with contextlib.suppress(PadsumError):
            self._locations[peer_id] = await client.call(GetDashboardLocation(), DashboardLocation, PEER_TIMEOUT_S)
