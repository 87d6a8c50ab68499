"""Tests whether the coordinators and aggregators accept a node's certificate."""

import asyncio
from collections.abc import Mapping

from padsum.config.address import Address
from padsum.config.endpoints import DialingConfig, get_aggregator_addresses, get_coordinator_addresses
from padsum.config.nodes import (
    CoordinatorConfig,
    HospitalConfig,
    NodeConfig,
    OperatorConfig,
    read_latest_roster,
)
from padsum.config.site import read_site_settings
from padsum.protocol.errors import ProtocolError
from padsum.protocol.messages import Refusal, decode_coordinator_message
from padsum.transport.connection import ConnectionClosedError, connect
from padsum.transport.proxy import use_proxy
from padsum.transport.tls import Identity, Role, create_client_context

GREETING_TIMEOUT_S = 2.0


async def probe_coordinators(config: DialingConfig) -> list[str | None]:
    """Return, for each other coordinator, why it cannot be used, or None."""
    addresses = get_coordinator_addresses(config, read_latest_roster(config).roster)
    if isinstance(config, CoordinatorConfig):
        addresses.pop(config.coordinator_id, None)
    return await _probe_servers(config, "coordinator", addresses)


async def probe_aggregators(config: NodeConfig) -> list[str | None]:
    """Return, for each aggregator node, why it cannot be used, or None."""
    return await _probe_servers(config, "aggregator", get_aggregator_addresses(read_latest_roster(config).roster))


async def _probe_servers(config: NodeConfig, role: Role, addresses: Mapping[int, Address]) -> list[str | None]:
    context = create_client_context(config.credentials)

    async def probe_server(node_id: int, address: Address) -> str | None:
        try:
            connection = await connect(address, context, Identity(role, str(node_id)))
        except ConnectionClosedError as error:
            return str(error)
        try:
            # With TLS 1.3, the server's refusal of this certificate arrives only after the client's handshake.
            greeting = decode_coordinator_message(await asyncio.wait_for(connection.receive(), GREETING_TIMEOUT_S))
            if isinstance(greeting, Refusal):
                raise ProtocolError(greeting.reason)
        except (ConnectionClosedError, ProtocolError) as error:
            return f"{role}-{node_id} at {address} refused {config.name}: {error}"
        except TimeoutError:
            pass
        finally:
            connection.abort()
        return None

    uses_proxy = isinstance(config, HospitalConfig | OperatorConfig)
    with use_proxy(read_site_settings(config.bundle_directory).get_proxy() if uses_proxy else None):
        return await asyncio.gather(*(probe_server(*item) for item in addresses.items()))
