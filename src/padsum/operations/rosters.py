"""Sends the authority's roster to a running federation."""

import asyncio
import contextlib
from collections.abc import Callable
from pathlib import Path

import aiohttp
import msgspec

from padsum.config.keys import KeyShard
from padsum.config.nodes import OperatorConfig, load_operator_config
from padsum.coordinator.status import FederationStatus
from padsum.errors import ConfigError, PadsumError
from padsum.keys.wire import ROSTER_PATH
from padsum.operations.authority import Authority, load_authority
from padsum.operations.client import CoordinatorsUnavailableError, OperatorClient, use_operator_proxy
from padsum.operations.transaction import complete_transaction
from padsum.protocol.roster import SignedRoster
from padsum.transport.proxy import find_proxy
from padsum.transport.rpc import AccessDeniedError
from padsum.transport.tls import create_client_context

KEY_SERVER_TIMEOUT_S = 5.0


def open_authority(directory: Path, *, is_offline: bool) -> Authority:
    """Load the authority. Refuse a copy that is older than the cluster's roster, which would reuse an ID or version."""
    authority = load_authority(directory)
    status = None if is_offline else fetch_cluster_status(directory)
    if status is not None and status.roster_version > (own_version := authority.read_roster().roster.version):
        raise PadsumError(
            f"{authority.directory} has roster version={own_version}, but the cluster has version="
            f"{status.roster_version}: use the latest copy of the authority directory"
        )
    return authority


def publish_roster(directory: Path, report: Callable[[str], object]) -> None:
    """Send the authority's roster, or that of the operator's bundle `directory`."""
    complete_transaction(directory)
    config = load_operator_config(directory)
    is_bundle = config.bundle_directory == directory.absolute()
    signed_roster = config.signed_roster if is_bundle else load_authority(directory).read_roster()
    try:
        asyncio.run(_send_roster(config, signed_roster, report))
    except PadsumError as error:
        raise PadsumError(
            f"roster version={signed_roster.roster.version} is signed but not known to be committed: {error}. "
            "Run `padsum member publish` with a valid operator's bundle when the cluster is up"
        ) from error
    report(f"The cluster has committed roster version {signed_roster.roster.version}.")


def fetch_cluster_status(directory: Path) -> FederationStatus | None:
    """Return None without a usable operator or coordinator, because a removal must not wait for them."""

    async def get_status() -> FederationStatus:
        async with OperatorClient(load_operator_config(directory)) as client:
            return await client.get_status()

    with contextlib.suppress(CoordinatorsUnavailableError, AccessDeniedError, ConfigError):
        return asyncio.run(get_status())
    return None


async def _send_roster(config: OperatorConfig, signed_roster: SignedRoster, report: Callable[[str], object]) -> None:
    """The key servers get it directly, so that a lockout from key depends on no coordinator."""
    connector = aiohttp.TCPConnector(ssl=create_client_context(config.credentials, check_hostname=True))
    async with aiohttp.ClientSession(
        connector=connector, timeout=aiohttp.ClientTimeout(KEY_SERVER_TIMEOUT_S)
    ) as session:

        async def send_to_key_server(shard: KeyShard) -> None:
            url = f"https://{shard.address}{ROSTER_PATH}"
            with use_operator_proxy(config):
                proxy = find_proxy(shard.address)
            try:
                async with session.post(
                    url,
                    json=msgspec.to_builtins(signed_roster),
                    raise_for_status=True,
                    proxy=None if proxy is None else f"http://{proxy.address}",
                    proxy_headers=None if proxy is None else proxy.headers,
                ):
                    pass
            except (aiohttp.ClientError, TimeoutError) as error:
                cause = str(error) or f"no reply in {KEY_SERVER_TIMEOUT_S:g} s"
                report(f"key-server-{shard.key_server_id} will get the roster from the hospitals later: {cause}")

        await asyncio.gather(*map(send_to_key_server, config.key_shards))
    async with OperatorClient(config) as client:
        # The others then disconnect from a revoked leader, which might never commit its own revocation.
        await client.offer_roster(signed_roster)
        await client.change_roster(signed_roster)
