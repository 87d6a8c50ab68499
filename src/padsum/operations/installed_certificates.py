"""Which certificates the members use, as opposed to those that the authority has issued."""

import asyncio
import contextlib
from datetime import datetime

from padsum.config.endpoints import DialingConfig, get_key_shards
from padsum.config.keys import KeyShard
from padsum.config.nodes import TLS_DIRECTORY_NAME, NodeConfig, OperatorConfig
from padsum.coordinator.requests import GetPeerExpiryTimes
from padsum.errors import PadsumError
from padsum.operations.authority import Authority
from padsum.operations.client import STATUS_TIMEOUT_S, OperatorClient
from padsum.operations.probes import probe_coordinators
from padsum.transport.connection import connect
from padsum.transport.pem import describe_expiry, format_time
from padsum.transport.sessions import get_peer_expiry_times
from padsum.transport.tls import Identity, create_client_context


async def present_certificates(configs: list[NodeConfig]) -> None:
    """Show newly installed certificates to the coordinators, because a daemon's next handshake may be weeks away."""
    probes = [probe_coordinators(config) for config in configs if isinstance(config, DialingConfig)]
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(asyncio.gather(*probes), STATUS_TIMEOUT_S)


async def fetch_expiry_times(config: OperatorConfig) -> dict[str, set[datetime]]:
    """Return, by member, the expiry times in its latest handshakes with the coordinators and with this process."""
    context = create_client_context(config.credentials)

    async def probe_key_server(shard: KeyShard) -> None:
        with contextlib.suppress(PadsumError, TimeoutError):
            async with asyncio.timeout(STATUS_TIMEOUT_S):
                (await connect(shard.address, context, Identity("key-server", str(shard.key_server_id)))).abort()

    replies = {}
    async with OperatorClient(config) as client:
        await asyncio.gather(*map(probe_key_server, get_key_shards(config.key_shards, config.roster)))
        with contextlib.suppress(PadsumError):
            replies = await client.call_all(GetPeerExpiryTimes(), dict[str, datetime])
    expiry_times: dict[str, set[datetime]] = {}
    for reply in (get_peer_expiry_times(), *replies.values()):
        for name, expires_at in reply.items():
            expiry_times.setdefault(name, set()).add(expires_at)
    return expiry_times


def describe_certificate(authority: Authority, node_name: str, seen_expiry_times: set[datetime]) -> str:
    """Describe the newest certificate that `node_name` is known to have installed, and a renewal after that."""
    issued = [item.not_valid_after_utc for item in authority.read_issued(TLS_DIRECTORY_NAME, node_name)]
    if not issued:
        return "certified by another copy of the authority directory; only that copy can renew it"
    expires_at = next(
        (time for time in issued if time in seen_expiry_times), max(seen_expiry_times, default=issued[-1])
    )
    description = describe_expiry(expires_at) or format_time(expires_at)
    if expires_at == issued[0]:
        return description
    if not seen_expiry_times:
        return f"unknown, because no coordinator has seen it; a renewal until {format_time(issued[0])} was issued"
    return f"{description}; the renewal until {format_time(issued[0])} is not installed"
