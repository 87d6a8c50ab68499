"""TLS contexts for key delivery."""

import logging
import ssl

from padsum.config.keys import KeyDevice
from padsum.errors import ConfigError
from padsum.transport.tls import Credentials, IdentityError, create_client_context, get_peer_identity, load_credentials

logger = logging.getLogger(__name__)


class _KeyServerSession(ssl.SSLObject):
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


class RenewingContext:
    """Reloads `credentials` into `context` when the certificate file changes."""

    def __init__(self, context: ssl.SSLContext, credentials: Credentials) -> None:
        self._context = context
        self._credentials = credentials
        self._modified_at = credentials.certificate_path.stat().st_mtime_ns

    def get_context(self) -> ssl.SSLContext:
        try:
            modified_at = self._credentials.certificate_path.stat().st_mtime_ns
            if modified_at != self._modified_at:
                # A failed load leaves a context without a usable key, so a new context tries the files first.
                create_client_context(self._credentials)
                load_credentials(self._context, self._credentials)
                self._modified_at = modified_at
        except (OSError, ConfigError) as error:
            logger.warning("keeping the previous certificate: %s", error)
        return self._context


def get_device_credentials(device: KeyDevice, hospital_credentials: Credentials) -> Credentials:
    return Credentials(
        authority_path=device.ca_path or hospital_credentials.authority_path,
        certificate_path=device.certificate_path or hospital_credentials.certificate_path,
        private_key_path=device.key_path or hospital_credentials.private_key_path,
    )


def create_device_context(credentials: Credentials, *, is_federation_authority: bool) -> RenewingContext:
    """Check the server's role under the federation's authority, and its host name under a device's own."""
    context = create_client_context(credentials, check_hostname=not is_federation_authority)
    if is_federation_authority:
        context.sslobject_class = _KeyServerSession
    return RenewingContext(context, credentials)
