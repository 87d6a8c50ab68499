"""Tests whether the coordinators accept a node's certificate."""

import asyncio
from collections.abc import Mapping

from padsum.config.address import Address
from padsum.config.nodes import CoordinatorConfig, HospitalConfig, OperatorConfig
from padsum.protocol.errors import ProtocolError
from padsum.protocol.messages import Refusal, decode_coordinator_message
from padsum.transport.connection import ConnectionClosedError, connect
from padsum.transport.tls import Identity, create_client_context

GREETING_TIMEOUT_S = 2.0


async def probe_coordinators(config: HospitalConfig | CoordinatorConfig | OperatorConfig) -> list[str | None]:
    """Return, for each other coordinator, why it cannot be used, or None."""
    addresses: Mapping[int, Address]
    if isinstance(config, CoordinatorConfig):
        addresses = {peer.coordinator_id: peer.address for peer in config.peers}
        addresses = {peer_id: address for peer_id, address in addresses.items() if peer_id != config.coordinator_id}
    else:
        addresses = config.coordinator_addresses
    context = create_client_context(config.credentials)

    async def probe_coordinator(coordinator_id: int, address: Address) -> str | None:
        try:
            connection = await connect(address, context, Identity("coordinator", str(coordinator_id)))
        except ConnectionClosedError as error:
            return str(error)
        try:
            # With TLS 1.3, the server's refusal of this certificate arrives only after the client's handshake.
            greeting = decode_coordinator_message(await asyncio.wait_for(connection.receive(), GREETING_TIMEOUT_S))
            if isinstance(greeting, Refusal):
                raise ProtocolError(greeting.reason)
        except (ConnectionClosedError, ProtocolError) as error:
            return f"coordinator-{coordinator_id} at {address} refused {config.name}: {error}"
        except TimeoutError:
            pass
        finally:
            connection.abort()
        return None

    return await asyncio.gather(*(probe_coordinator(*item) for item in addresses.items()))
