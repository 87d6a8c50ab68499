"""Mutual TLS. A certificate's common name, `ROLE-NAME`, decides the role and identity of its holder."""

import logging
import os
import re
import ssl
from pathlib import Path
from typing import Any, Literal, cast, get_args

import msgspec
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes

from padsum.errors import ConfigError, PadsumError
from padsum.transport.pem import read_certificate
from padsum.transport.sessions import Session

Role = Literal["hospital", "coordinator", "aggregator", "key-server", "operator"]

IDENTITY_PATTERN = re.compile(
    r"(hospital|coordinator|aggregator|key-server)-(0|[1-9][0-9]{0,5})|(operator)-([\w.-]{1,50})"
)
SEED_BYTES = 32

logger = logging.getLogger(__name__)

_pinned_keys: dict[Path, CertificatePublicKeyTypes] = {}


class IdentityError(PadsumError):
    """A certificate names no identity, or not the expected one."""


class Identity(msgspec.Struct, frozen=True):
    role: Role
    name: str

    def __str__(self) -> str:
        return f"{self.role}-{self.name}"

    @property
    def node_id(self) -> int:
        """The ID of any node but an operator."""
        return int(self.name)


class Address(msgspec.Struct, frozen=True):
    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


class Credentials(msgspec.Struct, frozen=True):
    """Paths of PEM files."""

    authority_path: Path
    certificate_path: Path
    private_key_path: Path


def parse_identity(common_name: str) -> Identity:
    match = IDENTITY_PATTERN.fullmatch(common_name)
    if match is None:
        raise IdentityError(f"common_name={common_name!r} is not ROLE-NAME with a role of {get_args(Role)}")
    return Identity(cast(Role, match[1] or match[3]), match[2] or match[4])


def get_peer_identity(peer_certificate: dict[str, Any] | None) -> Identity:
    """Return the identity in a transport's verified `peercert`."""
    subject = (peer_certificate or {}).get("subject", ())
    return parse_identity(",".join(value for part in subject for key, value in part if key == "commonName"))


def load_credentials(context: ssl.SSLContext, credentials: Credentials) -> None:
    def refuse_password() -> str:
        """Without this callback, OpenSSL would prompt on the terminal."""
        raise ConfigError(
            f"private_key={credentials.private_key_path} is encrypted, and a service cannot ask for its pass phrase: "
            "decrypt it with `openssl pkey -in ENCRYPTED -out DECRYPTED` into a file that only its owner can read"
        )

    try:
        context.load_verify_locations(credentials.authority_path)
        context.load_cert_chain(credentials.certificate_path, credentials.private_key_path, refuse_password)
    except OSError as error:
        raise ConfigError(
            f"cannot load certificate={credentials.certificate_path}, private_key={credentials.private_key_path} "
            f"and authority={credentials.authority_path}: {error}"
        ) from None


def pin_public_key(certificate_path: Path) -> None:
    """Make this process's contexts reload `certificate_path` only if it still certifies its present key."""
    _pinned_keys[certificate_path] = read_certificate(certificate_path).public_key()


def _check_pinned_key(certificate_path: Path) -> None:
    pinned_key = _pinned_keys.get(certificate_path)
    if pinned_key is not None and read_certificate(certificate_path).public_key() != pinned_key:
        raise ConfigError(f"certificate={certificate_path} certifies a new key, which needs a restart")


class _RenewingContext(ssl.SSLContext):
    """Reloads its credentials before a handshake if the certificate file has changed. Open connections go on."""

    sslobject_class: type[ssl.SSLObject] = Session
    records_expiry = True
    _credentials: Credentials
    _file_version: tuple[int, int] | None = None

    def set_credentials(self, credentials: Credentials) -> None:
        self._credentials = credentials
        # Reading the version first makes a renewal during the load cause another load.
        self._file_version = self._read_file_version()
        load_credentials(self, credentials)

    def wrap_bio(self, incoming: ssl.MemoryBIO, *arguments: Any, **options: Any) -> ssl.SSLObject:
        """asyncio and uvloop call this once per connection."""
        if self._read_file_version() != self._file_version:
            try:
                # A failed load can leave a context without a usable key, so another context tries the files first.
                load_credentials(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), self._credentials)
                _check_pinned_key(self._credentials.certificate_path)
                self.set_credentials(self._credentials)
                logger.info("loaded the renewed certificate=%s", self._credentials.certificate_path)
            except (ConfigError, OSError) as error:
                logger.warning("keeping the previous certificate: %s", error)
        # OpenSSL's generator is part of a memory snapshot, so two runs would otherwise repeat their handshakes' keys.
        ssl.RAND_add(os.urandom(SEED_BYTES), SEED_BYTES)
        session = cast(Session, super().wrap_bio(incoming, *arguments, **options))
        session.incoming, session.records_expiry = incoming, self.records_expiry
        return session

    def _read_file_version(self) -> tuple[int, int] | None:
        try:
            status = self._credentials.certificate_path.stat()
        except OSError:
            return None
        return status.st_ino, status.st_mtime_ns


def create_server_context(credentials: Credentials) -> ssl.SSLContext:
    context = _RenewingContext(ssl.PROTOCOL_TLS_SERVER)
    context.verify_mode = ssl.CERT_REQUIRED
    context.num_tickets = 0
    context.set_credentials(credentials)
    return context


def create_client_context(
    credentials: Credentials, *, check_hostname: bool = False, records_expiry: bool = True
) -> ssl.SSLContext:
    """Without `check_hostname`, the caller must compare the peer's identity, as `connection.connect` does."""
    context = _RenewingContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.records_expiry = check_hostname, records_expiry
    context.set_credentials(credentials)
    return context
