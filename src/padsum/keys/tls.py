"""TLS contexts for key delivery."""

import ssl

from padsum.config.keys import KeyDevice
from padsum.transport.sessions import Session
from padsum.transport.tls import Credentials, IdentityError, create_client_context, get_peer_identity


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
