"""Serves the dashboard. The page itself holds no data; every request for data needs a dashboard token."""

import ssl
from collections.abc import Awaitable, Callable
from functools import lru_cache, partial
from importlib import resources

import msgspec
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST

from padsum.config.address import get_listen_address, is_loopback
from padsum.config.dashboard_tokens import is_valid_token
from padsum.config.nodes import CoordinatorConfig, OperatorConfig
from padsum.coordinator.daemon import Coordinator
from padsum.coordinator.operator import OperatorService
from padsum.dashboard.addresses import DashboardDirectory, GetDashboardLocation, format_dashboard_url
from padsum.dashboard.cache import MAX_VIEWED_JOB_COUNT, CachedValue
from padsum.dashboard.history import HISTORY_LIFETIME_S, build_history
from padsum.dashboard.metrics import render_metrics
from padsum.dashboard.snapshot import GetSnapshot, SnapshotSource
from padsum.errors import PadsumError
from padsum.transport.http import LIVENESS_PATH, create_json_response, send_liveness, serve_application
from padsum.transport.sessions import get_applied_roster
from padsum.transport.tls import create_server_context

MAX_REQUEST_BYTES = 1024
CONTENT_TYPES = {"html": "text/html", "css": "text/css", "js": "text/javascript"}
RESPONSE_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


def get_dashboard_url(config: OperatorConfig, coordinator_id: int | None = None) -> str:
    """Return the address of a coordinator's page. The token is in the fragment, which a browser sends to no server."""
    address = config.dashboard_addresses[min(config.dashboard_addresses) if coordinator_id is None else coordinator_id]
    return f"{format_dashboard_url(address)}#token={config.load_dashboard_token()}"


def format_dashboard_urls(config: OperatorConfig) -> str:
    """Return one line per coordinator, because any of them may be the one that fails."""
    return "\n".join(
        f"{'' if index else 'Dashboard:':<11}{get_dashboard_url(config, coordinator_id)}"
        for index, coordinator_id in enumerate(sorted(config.dashboard_addresses))
    )


def create_application(
    config: CoordinatorConfig, snapshots: SnapshotSource, directory: DashboardDirectory, operators: OperatorService
) -> web.Application:
    shared_token, authority_certificate = config.load_dashboard_token(), config.load_authority_certificate()
    get_history = lru_cache(MAX_VIEWED_JOB_COUNT)(
        lambda key: CachedValue(partial(build_history, operators.archive, key))
    )
    # Reading the files now keeps the page in step with this process while a newer release is installed.
    static_files = {
        f"/{path.name.removesuffix('index.html')}": (path.read_bytes(), content_type)
        for path in (resources.files("padsum.dashboard") / "static").iterdir()
        if (content_type := CONTENT_TYPES.get(path.name.rpartition(".")[2]))
    }
    public_paths = {*static_files, LIVENESS_PATH}

    @web.middleware
    async def check_token(request: web.Request, handler: Handler) -> web.StreamResponse:
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        roster = (get_applied_roster() or config.signed_roster).roster
        if request.path not in public_paths and not (
            scheme == "Bearer" and is_valid_token(token, shared_token, authority_certificate, roster)
        ):
            raise web.HTTPUnauthorized(
                text="the dashboard token is missing, wrong or revoked", headers={"WWW-Authenticate": "Bearer"}
            )
        try:
            response = await handler(request)
        except PadsumError as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from None
        response.headers.update(RESPONSE_HEADERS)
        return response

    async def send_file(request: web.Request) -> web.Response:
        content, content_type = static_files[request.path]
        return web.Response(body=content, content_type=content_type, charset="utf-8")

    async def send_snapshot(request: web.Request) -> web.Response:
        locations, snapshot = directory.list_locations(), await snapshots.get_snapshot(request.query.get("job"))
        own_fields = {"coordinator_id": config.coordinator_id, "dashboards": locations}
        return create_json_response(msgspec.structs.asdict(snapshot) | own_fields)

    async def send_history(request: web.Request) -> web.Response:
        return create_json_response(await get_history(request.query.get("job")).get_value(HISTORY_LIFETIME_S))

    async def send_health(_: web.Request) -> web.Response:
        health = (await snapshots.get_snapshot()).status.health
        return create_json_response(health, 503 if health.level == "critical" else 200)

    async def send_metrics(_: web.Request) -> web.Response:
        status = await operators.get_status(include_links=False)
        body = render_metrics(status, operators.backup_time.wall_time)
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    application = web.Application(middlewares=[check_token], client_max_size=MAX_REQUEST_BYTES)
    handlers: dict[str, Handler] = {"/api/snapshot": send_snapshot, "/api/history": send_history}
    handlers |= {"/health": send_health, "/metrics": send_metrics, LIVENESS_PATH: send_liveness}
    application.add_routes(web.get(path, handler) for path, handler in handlers.items())
    application.add_routes(web.get(path, send_file) for path in static_files)
    return application


async def serve_dashboard(config: CoordinatorConfig, coordinator: Coordinator) -> None:
    """Serve until cancelled: plain HTTP on loopback, and HTTPS anywhere else, so that the token stays secret."""
    context = None
    if not is_loopback(config.dashboard_address):
        context = create_server_context(config.credentials)
        context.verify_mode = ssl.CERT_NONE
    peers = coordinator.replica.peer_clients
    snapshots = SnapshotSource(peers, coordinator.replica, coordinator.operators)
    directory = DashboardDirectory(config, peers)
    coordinator.peer_handlers[GetSnapshot] = snapshots.get_local_snapshot
    coordinator.peer_handlers[GetDashboardLocation] = directory.get_own_location
    application = create_application(config, snapshots, directory, coordinator.operators)
    address = get_listen_address(config.dashboard_address)
    async with serve_application(application, address, context, "dashboard_address"):
        await directory.run()
