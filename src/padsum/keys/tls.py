"""TLS contexts for key delivery."""

import asyncio
import contextlib
import ssl

from padsum.config.keys import KeyDevice
from padsum.transport.connection import CONNECT_TIMEOUT_S
from padsum.transport.proxy import find_proxy, open_tunnel
from padsum.transport.sessions import Session
from padsum.transport.tls import Credentials, IdentityError, create_client_context, get_peer_identity

# Under TLS 1.3, a server refuses the client's certificate only after the client's handshake has ended.
REFUSAL_TIMEOUT_S = 1.0


class _KeyServerSession(Session):
    """Fails the handshake unless the peer is a key server.

    A host name check is not enough: the federation's authority also certifies the coordinators, and one that answered
    at a key server's address could hand out pads that it knows.
    """

    def do_handshake(self) -> None:
        super().do_handshake()
        try:
            identity = get_peer_identity(self.getpeercert())
        except IdentityError as error:
            raise ssl.SSLError(ssl.SSL_ERROR_SSL, str(error)) from None
        if identity.role != "key-server":
            raise ssl.SSLError(ssl.SSL_ERROR_SSL, f"the peer is {identity}; expected a key server")


class DeviceContexts:
    """Devices with the same credentials share a context."""

    def __init__(self, hospital_credentials: Credentials) -> None:
        self._defaults = hospital_credentials
        self._contexts: dict[Credentials, ssl.SSLContext] = {}

    def get_context(self, device: KeyDevice) -> ssl.SSLContext:
        """Check the server's role under the federation's authority, and its host name under a device's own."""
        credentials = Credentials(
            authority_path=device.ca_path or self._defaults.authority_path,
            certificate_path=device.certificate_path or self._defaults.certificate_path,
            private_key_path=device.key_path or self._defaults.private_key_path,
        )
        if credentials not in self._contexts:
            is_federation_authority = credentials.authority_path == self._defaults.authority_path
            context = create_client_context(credentials, check_hostname=not is_federation_authority)
            if is_federation_authority:
                context.sslobject_class = _KeyServerSession
            else:
                # `ca_path` may hold an issuing authority without its root, as curl and browsers allow.
                context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
            self._contexts[credentials] = context
        return self._contexts[credentials]


async def find_tls_mismatch(credentials: Credentials, device: KeyDevice) -> str | None:
    """Explain why a listening device gives no reply. No request crosses a connection with lowered requirements."""
    context = DeviceContexts(credentials).get_context(device)
    if (outcome := await _try_handshake(device, context)) is not None:
        certificate_path = device.certificate_path or credentials.certificate_path
        return None if outcome[1] else f"TLS mismatch: the server refuses the client certificate {certificate_path}"
    context.minimum_version = ssl.TLSVersion.MINIMUM_SUPPORTED
    context.set_ciphers("ALL:!aNULL:@SECLEVEL=0")
    if (outcome := await _try_handshake(device, context)) is None:
        return None
    return (
        f"TLS mismatch: the server offers {outcome[0]}; padsum needs TLS 1.3, or TLS 1.2 with forward secrecy and "
        "without SHA-1"
    )


async def _try_handshake(device: KeyDevice, context: ssl.SSLContext) -> tuple[str, bool] | None:
    """Return the negotiated version and cipher, and whether the connection then stays open."""
    host, port, proxy = device.address.host, device.address.port, find_proxy(device.address)
    try:
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            if proxy is None:
                reader, writer = await asyncio.open_connection(host, port, ssl=context)
            else:
                tunnel = await open_tunnel(proxy, device.address, CONNECT_TIMEOUT_S)
                reader, writer = await asyncio.open_connection(sock=tunnel, ssl=context, server_hostname=host)
    except OSError:
        return None
    session, is_open = writer.get_extra_info("ssl_object"), False
    description = f"{session.version()} with {session.cipher()[0]}" if session and session.cipher() else "an older TLS"
    with contextlib.suppress(OSError):
        try:
            await asyncio.wait_for(reader.read(1), REFUSAL_TIMEOUT_S)
        except TimeoutError:
            is_open = True
    writer.transport.abort()
    return description, is_open
