"""The tokens that open the dashboard.

All bundles begin with one shared token. The roster that revokes an operator's or coordinator's key also revokes that
token. Each operator then uses a personal one: its own signature, which is valid until its own key is revoked,
or that of a coordinator, which may have received it. So it signs how many etcd certificates the roster has revoked.
"""

import base64
import contextlib
import hmac
from pathlib import Path

import msgspec
from cryptography import x509

from padsum.config.nodes import DASHBOARD_TOKEN_FILE_NAME, OperatorConfig
from padsum.errors import ConfigError
from padsum.protocol.errors import ProtocolError
from padsum.protocol.operators import OperatorSignature, OperatorSigner, verify_operator_signature
from padsum.protocol.roster import Roster
from padsum.protocol.signing import compute_digest
from padsum.storage import write_durably
from padsum.transport.pem import read_certificate, read_private_key

PERSONAL_PREFIX = "operator."
# Coordinators of an earlier cluster version accept no personal token.
MIN_CLUSTER_VERSION = 2
# The shared token that a personal one has replaced. A new authority may discard the roster that has revoked it.
FORMER_TOKEN_FILE_NAME = f"former-{DASHBOARD_TOKEN_FILE_NAME}"


def compute_token_digest(token: str) -> bytes:
    """Return the entry of `Roster.revoked_keys` that revokes the shared `token`."""
    return compute_digest(b"padsum revoked dashboard token\0" + token.strip().encode())


def list_shared_tokens(federation_directory: Path) -> set[str]:
    """Return those of the authority and the bundles beside it. They can differ, for example in an old copy."""
    tokens = set()
    for name in (DASHBOARD_TOKEN_FILE_NAME, FORMER_TOKEN_FILE_NAME):
        for path in federation_directory.glob(f"*/{name}"):
            with contextlib.suppress(OSError, UnicodeDecodeError):
                tokens.add(path.read_text().strip())
    return {token for token in tokens if token and not token.startswith(PERSONAL_PREFIX)}


def revoke_shared_tokens(roster: Roster, *tokens: str) -> Roster:
    if roster.cluster_version < MIN_CLUSTER_VERSION:
        return roster
    digests = {*roster.revoked_keys, *map(compute_token_digest, tokens)}
    return msgspec.structs.replace(roster, revoked_keys=tuple(sorted(digests)))


def is_valid_token(token: str, shared_token: str, authority_certificate: x509.Certificate, roster: Roster) -> bool:
    if hmac.compare_digest(token.encode(errors="replace"), shared_token.encode()):
        return not roster.is_revoked(compute_token_digest(shared_token))
    return _is_valid_personal_token(token, authority_certificate, roster)


def update_operator_token(config: OperatorConfig, roster: Roster) -> None:
    """Write a personal token into the bundle if `roster` has revoked its token, but not its key."""
    with contextlib.suppress(ConfigError):
        token = config.load_dashboard_token()
        if token.startswith(PERSONAL_PREFIX):
            is_revoked = not _is_valid_personal_token(token, config.load_authority_certificate(), roster)
        else:
            is_revoked = roster.is_revoked(compute_token_digest(token))
        if is_revoked and roster.cluster_version >= MIN_CLUSTER_VERSION and not config.is_revoked(roster):
            paths = config.credentials
            signer = OperatorSigner(read_certificate(paths.certificate_path), read_private_key(paths.private_key_path))
            signature = signer.sign("dashboard", revocation_count := len(roster.revoked_etcd_serials))
            content = base64.urlsafe_b64encode(msgspec.msgpack.encode(signature)).rstrip(b"=")
            if not token.startswith(PERSONAL_PREFIX):
                write_durably(config.bundle_directory / FORMER_TOKEN_FILE_NAME, token.encode())
            prefix = f"{PERSONAL_PREFIX}{revocation_count}.".encode()
            write_durably(config.bundle_directory / DASHBOARD_TOKEN_FILE_NAME, prefix + content)


def _is_valid_personal_token(token: str, authority_certificate: x509.Certificate, roster: Roster) -> bool:
    try:
        count_text, _, content = token.removeprefix(PERSONAL_PREFIX).partition(".")
        signature = msgspec.msgpack.decode(base64.urlsafe_b64decode(content + "=="), type=OperatorSignature)
        verify_operator_signature(
            signature, "dashboard", int(count_text), authority_certificate, roster, allows_read_only=True
        )
    except (ValueError, OverflowError, msgspec.DecodeError, ProtocolError):
        return False
    # The token may be from a later roster than this one.
    return int(count_text) >= len(roster.revoked_etcd_serials)
