"""An aggregator node. It reads its bundle at the start, and writes nothing."""

import asyncio
import logging
import ssl
from collections.abc import Awaitable, Callable

from padsum.aggregator.service import AggregatorService
from padsum.config.endpoints import get_coordinator_addresses
from padsum.config.nodes import AggregatorConfig
from padsum.datapath.aggregator import Aggregator
from padsum.protocol.roster import SignedRoster, check_successor
from padsum.tasks import run_until_cancelled, unwrap_task_errors
from padsum.transport.connection import Connection
from padsum.transport.server import serve_connections
from padsum.transport.sessions import apply_roster
from padsum.transport.tls import Identity, create_client_context, create_server_context

MetricsServer = Callable[[Callable[[], dict[str, float]]], Awaitable[None]]

logger = logging.getLogger(__name__)


class AggregatorNode:
    def __init__(self, config: AggregatorConfig) -> None:
        self._config = config
        self._signed_roster = config.signed_roster
        aggregator = Aggregator(lambda: self._signed_roster, self._adopt_roster, _log_refusal)
        self.service = AggregatorService(
            aggregator, lambda: get_coordinator_addresses(config, self._signed_roster.roster)
        )

    async def run(self, server_context: ssl.SSLContext | None, client_context: ssl.SSLContext) -> None:
        """Serve until cancelled, and then drain."""
        await run_until_cancelled(self._serve(server_context, client_context), self.service.drain)

    async def _serve(self, server_context: ssl.SSLContext | None, client_context: ssl.SSLContext) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.service.run(client_context))
            address = self._config.listen_address
            await serve_connections(address, server_context, self._serve_peer, self._get_frame_limit)

    def _get_frame_limit(self, peer: Identity) -> int:
        return self.service.aggregator.get_frame_limit() if peer.role == "hospital" else 0

    async def _serve_peer(self, connection: Connection) -> None:
        if connection.peer.role == "hospital":
            await self.service.serve_hospital(connection)

    def _adopt_roster(self, signed_roster: SignedRoster) -> None:
        if check_successor(self._signed_roster, signed_roster, self._config.authority_public_key):
            self._signed_roster = signed_roster
            apply_roster(signed_roster)


def _log_refusal(peer_name: str, reason: str) -> None:
    logger.warning("refused a message from %s: %s", peer_name, reason)


async def run_aggregator(config: AggregatorConfig, serve_monitoring: MetricsServer | None = None) -> None:
    """Serve until cancelled, and then drain. `serve_monitoring` gets the function that returns the metrics."""
    node = AggregatorNode(config)
    with unwrap_task_errors():
        async with asyncio.TaskGroup() as tasks:
            if serve_monitoring is not None:
                tasks.create_task(serve_monitoring(node.service.get_metrics))  # type: ignore[arg-type]
            await node.run(create_server_context(config.credentials), create_client_context(config.credentials))
