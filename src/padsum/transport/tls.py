"""Mutual TLS. A certificate's common name, `ROLE-NAME`, decides the role and identity of its holder."""

import re
import ssl
from pathlib import Path
from typing import Any, Literal, cast

import msgspec

from padsum.errors import ConfigError, PadsumError

Role = Literal["hospital", "coordinator", "key-server", "operator"]

IDENTITY_PATTERN = re.compile(r"(hospital|coordinator|key-server)-(0|[1-9][0-9]{0,5})|(operator)-([\w.-]{1,50})")


class IdentityError(PadsumError):
    """A certificate names no identity, or not the expected one."""


class Identity(msgspec.Struct, frozen=True):
    role: Role
    name: str

    def __str__(self) -> str:
        return f"{self.role}-{self.name}"

    @property
    def node_id(self) -> int:
        """The ID of a hospital, coordinator or key server."""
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
        raise IdentityError(f"common_name={common_name!r} names no hospital, coordinator, key server or operator")
    return Identity(cast(Role, match[1] or match[3]), match[2] or match[4])


def get_peer_identity(peer_certificate: dict[str, Any] | None) -> Identity:
    """Return the identity in a transport's verified `peercert`."""
    subject = (peer_certificate or {}).get("subject", ())
    return parse_identity(",".join(value for part in subject for key, value in part if key == "commonName"))


def load_credentials(context: ssl.SSLContext, credentials: Credentials) -> None:
    """Load the files into `context`. A repeated call makes later handshakes use a renewed certificate."""
    try:
        context.load_verify_locations(credentials.authority_path)
        context.load_cert_chain(credentials.certificate_path, credentials.private_key_path)
    except OSError as error:
        raise ConfigError(
            f"cannot load certificate={credentials.certificate_path}, private_key={credentials.private_key_path} "
            f"and authority={credentials.authority_path}: {error}"
        ) from None


def create_server_context(credentials: Credentials) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.verify_mode = ssl.CERT_REQUIRED
    context.num_tickets = 0
    load_credentials(context, credentials)
    return context


def create_client_context(credentials: Credentials, *, check_hostname: bool = False) -> ssl.SSLContext:
    """Without `check_hostname`, the caller must compare the peer's identity, as `connection.connect` does."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = check_hostname
    load_credentials(context, credentials)
    return context
