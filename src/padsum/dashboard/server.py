"""Serves the dashboard. The page itself holds no data; every request for data needs the dashboard token."""

import asyncio
import hmac
import ssl
from collections.abc import Awaitable, Callable
from importlib import resources

import msgspec
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST

from padsum.config.address import get_listen_address, is_loopback
from padsum.config.nodes import CoordinatorConfig, OperatorConfig
from padsum.coordinator.operator import OperatorService
from padsum.dashboard.metrics import render_metrics
from padsum.dashboard.snapshot import SnapshotSource
from padsum.errors import PadsumError
from padsum.transport.http import serve_application
from padsum.transport.tls import create_server_context

MAX_REQUEST_BYTES = 1024
STATIC_FILES = {
    "/": ("index.html", "text/html"),
    "/dashboard.css": ("dashboard.css", "text/css"),
    "/dashboard.js": ("dashboard.js", "text/javascript"),
    "/charts.js": ("charts.js", "text/javascript"),
}
RESPONSE_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


def get_dashboard_url(config: OperatorConfig, coordinator_id: int | None = None) -> str:
    """Return the address of a coordinator's page. The token is in the fragment, which a browser sends to no server."""
    address = config.dashboard_addresses[min(config.dashboard_addresses) if coordinator_id is None else coordinator_id]
    token = config.load_dashboard_token()
    return f"{'http' if is_loopback(address) else 'https'}://{address}/#token={token}"


def create_application(token: str, snapshots: SnapshotSource, operators: OperatorService) -> web.Application:
    @web.middleware
    async def check_token(request: web.Request, handler: Handler) -> web.StreamResponse:
        given = request.headers.get("Authorization", "").encode(errors="replace")
        if request.path not in STATIC_FILES and not hmac.compare_digest(given, f"Bearer {token}".encode()):
            raise web.HTTPUnauthorized(
                text="the dashboard token is missing or wrong", headers={"WWW-Authenticate": "Bearer"}
            )
        try:
            response = await handler(request)
        except PadsumError as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from None
        response.headers.update(RESPONSE_HEADERS)
        return response

    async def send_file(request: web.Request) -> web.Response:
        name, content_type = STATIC_FILES[request.path]
        content = (resources.files("padsum.dashboard") / "static" / name).read_bytes()
        return web.Response(body=content, content_type=content_type, charset="utf-8")

    async def send_snapshot(_: web.Request) -> web.Response:
        return web.Response(body=msgspec.json.encode(await snapshots.get_snapshot()), content_type="application/json")

    async def send_metrics(_: web.Request) -> web.Response:
        status = await operators.get_status(include_links=False)
        return web.Response(body=render_metrics(status), headers={"Content-Type": CONTENT_TYPE_LATEST})

    application = web.Application(middlewares=[check_token], client_max_size=MAX_REQUEST_BYTES)
    application.add_routes([web.get("/api/snapshot", send_snapshot), web.get("/metrics", send_metrics)])
    application.add_routes(web.get(path, send_file) for path in STATIC_FILES)
    return application


async def serve_dashboard(config: CoordinatorConfig, snapshots: SnapshotSource, operators: OperatorService) -> None:
    """Serve until cancelled: plain HTTP on loopback, and HTTPS anywhere else, so that the token stays secret."""
    context = None
    if not is_loopback(config.dashboard_address):
        context = create_server_context(config.credentials)
        context.verify_mode = ssl.CERT_NONE
    application = create_application(config.load_dashboard_token(), snapshots, operators)
    address = get_listen_address(config.dashboard_address)
    async with serve_application(application, address, context, "dashboard_address"):
        await asyncio.Event().wait()
