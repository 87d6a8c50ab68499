"""The HTTP application: access control, error replies, and the routes of each mode."""

import contextlib
from collections.abc import Callable
from weakref import WeakKeyDictionary

import msgspec
from aiohttp import WSMsgType, web
from aiohttp.typedefs import Handler

from padsum.compatibility import CLUSTER_VERSION
from padsum.config.roster_writer import RosterWriteError
from padsum.key_server.batch_api import BatchApi
from padsum.key_server.membership import Membership
from padsum.key_server.requests import HOSPITAL_ID, ApiError, read_message
from padsum.key_server.service import KeyService
from padsum.key_server.standard_api import StandardApi
from padsum.keys.reply_cipher import SECRET_HEADER, encrypt_reply, parse_secret
from padsum.keys.wire import (
    HEALTH_PATH,
    MAX_REQUEST_BYTES,
    MAX_ROSTER_BYTES,
    ROSTER_PATH,
    ROSTER_VERSION_HEADER,
    SOCKET_CALL_PATHS,
    SOCKET_PATH,
    SOCKET_TRAILER,
    KeyServerHealth,
)
from padsum.protocol.errors import ProtocolError
from padsum.protocol.roster import SignedRoster
from padsum.transport.http import create_json_response
from padsum.transport.sessions import Session
from padsum.transport.tls import Identity, IdentityError, get_peer_identity

# Open to every certificate of the federation: the first two deliver no key, a roster carries its own signature, and
# a socket authorizes each of its calls.
_UNRESTRICTED_PATHS = (HEALTH_PATH, ROSTER_PATH, SOCKET_PATH)


def _protect_reply(secret: bytes | None, reply: bytes) -> bytes:
    """A hospital may send no `secret` before SNAPSHOT_CLUSTER_VERSION is committed."""
    return reply if secret is None else encrypt_reply(secret, reply)


def create_application(
    service: KeyService, membership: Membership, server_name: str, list_warnings: Callable[[], dict[str, str]]
) -> web.Application:
    batch_calls = BatchApi(service).calls

    # By TLS session: its peer, and the last roster that has admitted that peer.
    identities = WeakKeyDictionary[Session, Identity]()
    admitting_rosters = WeakKeyDictionary[Session, SignedRoster]()

    def authorize_hospital(identity: Identity, session: Session) -> int:
        # The check runs for each roster, so a removal also ends access over connections that are already open.
        if admitting_rosters.get(session) is not (signed_roster := membership.signed_roster):
            if identity.role != "hospital" or signed_roster.find_refusal(identity.node_id, session.peer_key_digest):
                raise ApiError(401, f"{identity} is not a hospital of roster version={membership.roster.version}")
            admitting_rosters[session] = signed_roster
        return identity.node_id

    def authorize_request(request: web.Request) -> None:
        session = request.get_extra_info("ssl_object")
        if session is None or (identity := identities.get(session)) is None:
            try:
                identity = get_peer_identity(request.get_extra_info("peercert"))
            except IdentityError as error:
                raise ApiError(401, str(error)) from None
            identities[session] = identity
        if request.path not in _UNRESTRICTED_PATHS:
            request[HOSPITAL_ID] = authorize_hospital(identity, session)

    @web.middleware
    async def handle_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            authorize_request(request)
            limit_bytes = MAX_ROSTER_BYTES if request.path == ROSTER_PATH else MAX_REQUEST_BYTES
            if (request.content_length or 0) > limit_bytes:
                raise ApiError(413, f"the body has {request.content_length} bytes; the limit is {limit_bytes}")
            response = await handler(request)
        except ApiError as error:
            response = create_json_response({"message": str(error)}, error.status)
        except web.HTTPException as error:
            response = create_json_response({"message": error.text}, error.status)
        except (ConnectionError, web.RequestPayloadError):
            response = create_json_response({"message": "the request body is incomplete"}, 400)
        response.headers[ROSTER_VERSION_HEADER] = str(membership.roster.version)
        return response

    async def get_health(request: web.Request) -> web.Response:
        health = KeyServerHealth(server_name, membership.roster.version, list_warnings(), CLUSTER_VERSION)
        return create_json_response(health)

    async def get_roster(request: web.Request) -> web.Response:
        authorize_hospital(get_peer_identity(request.get_extra_info("peercert")), request.get_extra_info("ssl_object"))
        return create_json_response(membership.signed_roster)

    async def update_roster(request: web.Request) -> web.Response:
        upload = request.clone(client_max_size=MAX_ROSTER_BYTES)
        signed = await read_message(upload, lambda body: msgspec.json.decode(body, type=SignedRoster))
        try:
            membership.update_roster(signed)
        except ProtocolError as error:
            raise ApiError(400, str(error)) from None
        try:
            await membership.writer.confirm_write(membership.signed_roster)
        except RosterWriteError as error:
            # A hospital sends the roster again after each restart, and would take an error for a failed key source.
            if get_peer_identity(request.get_extra_info("peercert")).role != "hospital":
                raise ApiError(507, str(error)) from None
        return await get_health(request)

    async def handle_batch_call(request: web.Request) -> web.Response:
        call = batch_calls[SOCKET_CALL_PATHS.index(request.path)]
        return web.Response(body=await call(request[HOSPITAL_ID], await request.read(), b""))

    async def handle_socket_call(identity: Identity, session: Session, data: bytes) -> bytes:
        roster_version = membership.roster.version
        try:
            hospital_id = authorize_hospital(identity, session)
            if not data or data[0] >= len(batch_calls):
                raise ApiError(400, f"the first byte must be a call index below {len(batch_calls)}")
            return await batch_calls[data[0]](hospital_id, data[1:], SOCKET_TRAILER.pack(200, roster_version))
        except ApiError as error:
            return msgspec.json.encode({"message": str(error)}) + SOCKET_TRAILER.pack(error.status, roster_version)

    async def serve_socket(request: web.Request) -> web.StreamResponse:
        identity, session = get_peer_identity(request.get_extra_info("peercert")), request.get_extra_info("ssl_object")
        try:
            secret = parse_secret(request.headers[SECRET_HEADER]) if SECRET_HEADER in request.headers else None
        except ValueError as error:
            raise ApiError(400, str(error)) from None
        socket = web.WebSocketResponse(compress=False, max_msg_size=MAX_REQUEST_BYTES)
        await socket.prepare(request)
        tracking = (
            service.drain.track_socket(identity.node_id) if identity.role == "hospital" else contextlib.nullcontext()
        )
        with tracking, contextlib.suppress(ConnectionError):
            while (message := await socket.receive()).type is WSMsgType.BINARY:
                await socket.send_bytes(
                    _protect_reply(secret, await handle_socket_call(identity, session, message.data))
                )
        return socket

    application = web.Application(middlewares=[handle_request], client_max_size=MAX_REQUEST_BYTES)
    if not service.links.supply.standard_only:
        application.add_routes([web.post(path, handle_batch_call) for path in SOCKET_CALL_PATHS])
        application.add_routes([web.get(SOCKET_PATH, serve_socket)])
    application.add_routes(StandardApi(service, server_name).get_routes())
    application.add_routes([web.get(HEALTH_PATH, get_health)])
    application.add_routes([web.get(ROSTER_PATH, get_roster), web.post(ROSTER_PATH, update_roster)])
    return application
