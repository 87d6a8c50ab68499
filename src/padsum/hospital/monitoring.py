"""A hospital's HTTP endpoint on loopback. It serves no record and no model, and changes no decision."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from padsum.config.address import LOOPBACK_HOST, Address
from padsum.config.nodes import HospitalConfig
from padsum.errors import PadsumError
from padsum.hospital.daemon_port import announce_daemon_port
from padsum.hospital.metrics import encode_metrics
from padsum.hospital.status import DaemonStatus, build_site_status, get_status_path
from padsum.transport.http import LIVENESS_PATH, send_liveness, serve_application

# By hospital ID. They end where the ports of local clusters begin.
DEFAULT_PORTS = range(9700, 10_000)

logger = logging.getLogger(__name__)


@web.middleware
async def _check_request(request: web.Request, handler: Handler) -> web.StreamResponse:
    # A web page can point its own host name at 127.0.0.1.
    if request.host.partition(":")[0] not in (LOOPBACK_HOST, "localhost"):
        raise web.HTTPForbidden
    try:
        return await handler(request)
    except (PadsumError, OSError) as error:
        raise web.HTTPServiceUnavailable(text=str(error)) from None


@contextlib.asynccontextmanager
async def serve_monitoring(
    config: HospitalConfig,
    port: int | None,
    read_status: Callable[[], Awaitable[DaemonStatus]],
    store_models: Callable[[], Awaitable[None]],
) -> AsyncIterator[int]:
    """Yield the bound port. If `port` is in use, the kernel chooses another, because monitoring must cost no round."""

    async def get_status(_: web.Request) -> web.Response:
        return web.Response(body=msgspec.json.encode(await read_status()), content_type="application/json")

    async def flush_models(_: web.Request) -> web.Response:
        await store_models()
        return web.Response()

    async def get_metrics(_: web.Request) -> web.Response:
        # In a thread, because its time grows with the number of patients.
        body = encode_metrics(await asyncio.to_thread(build_site_status, config, await read_status(), "running"))
        return web.Response(body=body, headers={"Content-Type": "text/plain; version=0.0.4; charset=utf-8"})

    application, path = web.Application(middlewares=[_check_request]), get_status_path(config)
    application.add_routes([web.get("/metrics", get_metrics), web.get(path, get_status), web.post(path, flush_models)])
    application.router.add_get(LIVENESS_PATH, send_liveness)
    if port is None:
        port = DEFAULT_PORTS[config.hospital_id] if config.hospital_id < len(DEFAULT_PORTS) else 0
    async with contextlib.AsyncExitStack() as stack:

        async def bind_port(port: int) -> int:
            address = Address(LOOPBACK_HOST, port)
            return await stack.enter_async_context(serve_application(application, address, None, "metrics_port"))

        try:
            bound_port = await bind_port(port)
        except PadsumError as error:
            bound_port = await bind_port(0)
            logger.warning("%s; using port=%d", error, bound_port)
        with announce_daemon_port(config.data_directory, bound_port):
            yield bound_port
