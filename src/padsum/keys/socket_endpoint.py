"""A key server's batch calls over WebSockets, which cost less CPU than requests.

See journal/decisions/key-delivery-speed.md.
"""

import os
import ssl
from typing import NamedTuple

import aiohttp

from padsum.clock import get_monotonic_time
from padsum.keys.endpoint import KEEPALIVE_TIMEOUT_S, Endpoint, Transfer
from padsum.keys.reply_cipher import OVERHEAD_BYTES, SECRET_BYTES, SECRET_HEADER, decrypt_reply
from padsum.keys.wire import (
    HEALTH_PATH,
    MAX_BATCH_BYTES,
    MAX_BATCH_LINKS,
    SOCKET_CALL_PATHS,
    SOCKET_PATH,
    SOCKET_TRAILER,
    get_max_reply_bytes,
)
from padsum.protocol.key_messages import KeyProblemCause
from padsum.system_errors import describe_error
from padsum.transport.http_client import create_connector
from padsum.transport.http_pool import HANDSHAKE_RESET_TEXT
from padsum.transport.tls import Address

_MAX_MESSAGE_BYTES = MAX_BATCH_BYTES + get_max_reply_bytes(MAX_BATCH_LINKS) + OVERHEAD_BYTES
_CLOSE_TIMEOUT = aiohttp.ClientWSTimeout(ws_close=0.1)


class _IdleSocket(NamedTuple):
    socket: aiohttp.ClientWebSocketResponse
    # Empty if the server does not encrypt its replies.
    secret: bytes
    used_at: float


class SocketEndpoint(Endpoint):
    """A socket carries one call at a time, so replies need no IDs and a failed call ends only its own socket."""

    def __init__(self, name: str, address: Address, context: ssl.SSLContext) -> None:
        super().__init__(name, address, context, HEALTH_PATH)
        self._session = aiohttp.ClientSession(
            f"https://{address}",
            connector=create_connector(address, context, limit=0),
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
            read_bufsize=1 << 20,
        )
        # The most recently used one last.
        self._idle_sockets: list[_IdleSocket] = []

    async def close(self) -> None:
        await super().close()
        await self._session.close()

    async def _transfer_bytes(
        self, path: str, body: bytes | None, max_reply_bytes: int, transfer: Transfer
    ) -> tuple[int, bytearray]:
        if not self.encrypts_replies:
            self.problems.clear_problem(KeyProblemCause.ERROR_REPLIES, call=SOCKET_PATH)
        # A socket for a single call would add a round trip.
        if body is None or path not in SOCKET_CALL_PATHS or transfer.needs_new_connection:
            return await super()._transfer_bytes(path, body, max_reply_bytes, transfer)
        request = bytes([SOCKET_CALL_PATHS.index(path)]) + body
        while self._idle_sockets:
            socket, secret, used_at = self._idle_sockets.pop()
            if get_monotonic_time() - used_at > KEEPALIVE_TIMEOUT_S or bool(secret) != self.encrypts_replies:
                self.start_task(socket.close())
                continue
            try:
                return await self._send_call(socket, secret, request, transfer)
            except ConnectionResetError:
                pass  # The server has closed the idle socket. If it did read the call, only that call's key is lost.
        secret = os.urandom(SECRET_BYTES) if self.encrypts_replies else b""
        headers = {SECRET_HEADER: secret.hex()} if secret else {}
        try:
            socket = await self._session.ws_connect(
                SOCKET_PATH, headers=headers, max_msg_size=_MAX_MESSAGE_BYTES, timeout=_CLOSE_TIMEOUT
            )
        except aiohttp.WSServerHandshakeError as error:
            raise ConnectionError(
                f"{SOCKET_PATH} returned status={error.status}: the server is standard-only or of an older release"
            ) from None
        except aiohttp.ClientConnectorError as error:
            cause = error.__cause__ or error
            raise ConnectionError(
                HANDSHAKE_RESET_TEXT if isinstance(cause, ConnectionResetError) else describe_error(cause)
            ) from None
        except aiohttp.ClientError as error:
            raise ConnectionError(
                describe_error(error) if isinstance(error, OSError) else "no complete and valid HTTP reply"
            ) from None
        return await self._send_call(socket, secret, request, transfer)

    async def _send_call(
        self, socket: aiohttp.ClientWebSocketResponse, secret: bytes, request: bytes, transfer: Transfer
    ) -> tuple[int, bytearray]:
        transfer.set_socket(socket.get_extra_info("socket"))
        try:
            await socket.send_bytes(request)
            message = await socket.receive()
            if message.type is not aiohttp.WSMsgType.BINARY or len(message.data) < SOCKET_TRAILER.size:
                raise ConnectionResetError("the socket closed before the reply")
            try:
                reply = decrypt_reply(secret, message.data) if secret else message.data
            except ValueError as error:
                detail = f"{error}: a proxy has removed that header, the server runs 0.5.0, or the reply is forged"
                # The server still answers probes, and each of those ends the problem UNREACHABLE.
                self.problems.report_problem(KeyProblemCause.ERROR_REPLIES, detail, call=SOCKET_PATH)
                raise ConnectionError(detail) from None
        except BaseException:
            self.start_task(socket.close())
            raise
        self.problems.clear_problem(KeyProblemCause.ERROR_REPLIES, call=SOCKET_PATH)
        self._idle_sockets.append(_IdleSocket(socket, secret, get_monotonic_time()))
        status, self.roster_version = SOCKET_TRAILER.unpack(reply[-SOCKET_TRAILER.size :])
        return status, bytearray(memoryview(reply)[: -SOCKET_TRAILER.size])

    def _handle_timeout(self, sent_at: float, is_arriving: bool) -> None:
        """The idle sockets may be dead too, and each would cost another timeout."""
        while self._idle_sockets:
            self.start_task(self._idle_sockets.pop().socket.close())
        super()._handle_timeout(sent_at, is_arriving)
