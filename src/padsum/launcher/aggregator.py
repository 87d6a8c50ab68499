"""An aggregator node's process: the aggregator and its Prometheus metrics."""

import asyncio
import logging
from collections.abc import Callable, Iterator
from functools import partial

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, Metric, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from padsum.aggregator.daemon import run_aggregator
from padsum.config.nodes import AggregatorConfig
from padsum.errors import PadsumError
from padsum.transport.http import LIVENESS_PATH, send_liveness, serve_application
from padsum.transport.pem import read_certificate

BIND_RETRY_S = 60.0

logger = logging.getLogger(__name__)


class _AggregatorCollector(Collector):
    def __init__(self, config: AggregatorConfig, get_metrics: Callable[[], dict[str, float]]) -> None:
        self._config, self._get_metrics = config, get_metrics

    def collect(self) -> Iterator[Metric]:
        for name, value in self._get_metrics().items():
            family_type = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
            yield family_type(f"padsum_aggregator_{name}", f"The aggregator's {name.replace('_', ' ')}.", value)
        expires_at = read_certificate(self._config.credentials.certificate_path).not_valid_after_utc
        yield GaugeMetricFamily(
            "padsum_certificate_expiry_timestamp_seconds", "Expiry of this node's certificate.", expires_at.timestamp()
        )


async def run_aggregator_node(config: AggregatorConfig) -> None:
    """Serve until cancelled."""
    await run_aggregator(config, partial(_serve_metrics, config))


async def _serve_metrics(config: AggregatorConfig, get_metrics: Callable[[], dict[str, float]]) -> None:
    """The metrics are only counts, so they need no token. A busy port must cost no round."""
    registry = CollectorRegistry()
    ProcessCollector(registry=registry)
    registry.register(_AggregatorCollector(config, get_metrics))

    async def send_metrics(_: web.Request) -> web.Response:
        return web.Response(body=generate_latest(registry), headers={"Content-Type": CONTENT_TYPE_LATEST})

    while True:
        application = web.Application()
        application.add_routes([web.get("/metrics", send_metrics), web.get(LIVENESS_PATH, send_liveness)])
        try:
            async with serve_application(application, config.metrics_address, None, "metrics_address"):
                await asyncio.Event().wait()
        except PadsumError as error:
            logger.warning("%s", error)
            await asyncio.sleep(BIND_RETRY_S)
