"""The HTTP application: access control, error replies, and the routes of each mode."""

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from padsum.key_server.batch_api import BatchApi
from padsum.key_server.membership import Membership
from padsum.key_server.requests import HOSPITAL_ID, ApiError, create_json_response, read_message
from padsum.key_server.service import KeyService
from padsum.key_server.standard_api import StandardApi
from padsum.keys.wire import HEALTH_PATH, MAX_REQUEST_BYTES, ROSTER_PATH, ROSTER_VERSION_HEADER
from padsum.protocol.errors import ProtocolError
from padsum.protocol.roster import SignedRoster
from padsum.transport.tls import IdentityError, get_peer_identity

# Open to every certificate of the federation: they deliver no key, and a roster carries its own signature.
_ADMINISTRATION_PATHS = (HEALTH_PATH, ROSTER_PATH)


def create_application(service: KeyService, membership: Membership, server_name: str) -> web.Application:
    def authorize_request(request: web.Request) -> None:
        # The check runs for each request, so a removal also ends access over connections that are already open.
        try:
            identity = get_peer_identity(request.get_extra_info("peercert"))
        except IdentityError as error:
            raise ApiError(401, str(error)) from None
        if identity.role == "hospital" and identity.node_id in membership.roster.hospital_ids:
            request[HOSPITAL_ID] = identity.node_id
        elif request.path not in _ADMINISTRATION_PATHS:
            raise ApiError(401, f"{identity} is not a hospital of roster version={membership.roster.version}")

    @web.middleware
    async def handle_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            authorize_request(request)
            if (request.content_length or 0) > MAX_REQUEST_BYTES:
                raise ApiError(413, f"the body has {request.content_length} bytes; the limit is {MAX_REQUEST_BYTES}")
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
        return create_json_response({"name": server_name, "roster_version": membership.roster.version})

    async def update_roster(request: web.Request) -> web.Response:
        signed = await read_message(request, lambda body: msgspec.json.decode(body, type=SignedRoster))
        try:
            membership.update_roster(signed)
        except ProtocolError as error:
            raise ApiError(400, str(error)) from None
        return await get_health(request)

    application = web.Application(middlewares=[handle_request], client_max_size=MAX_REQUEST_BYTES)
    if not service.links.supply.standard_only:
        application.add_routes(BatchApi(service).get_routes())
    application.add_routes(StandardApi(service, server_name).get_routes())
    application.add_routes([web.get(HEALTH_PATH, get_health), web.post(ROSTER_PATH, update_roster)])
    return application
