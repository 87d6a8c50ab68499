"""The TLS sessions of this process: which certificates its peers have presented, and which keys it refuses.

The state is per process, as a node is, so that no connection of any library can miss a revocation.
"""

import ssl
from collections.abc import Iterable
from datetime import datetime
from weakref import WeakSet

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm

from padsum.protocol.operators import OPERATOR_NAME_PREFIX, compute_key_digest, get_common_name

_revoked_keys: set[bytes] = set()
_revoked_etcd_serials: set[str] = set()
_open_sessions: WeakSet["Session"] = WeakSet()
_expiry_times: dict[str, datetime] = {}
_protocol_versions: dict[str, int] = {}


class Session(ssl.SSLObject):
    """Fails the handshake with a revoked node. Operators are checked per request, so that they learn the reason."""

    incoming: ssl.MemoryBIO
    peer_key_digest: bytes

    def do_handshake(self) -> None:
        super().do_handshake()
        if (encoded := self.getpeercert(binary_form=True)) is None:
            return
        try:
            certificate = x509.load_der_x509_certificate(encoded)
            peer_name, self.peer_key_digest = get_common_name(certificate), compute_key_digest(certificate)
        except (ValueError, UnsupportedAlgorithm):
            # OpenSSL has verified it, so it is a key device's certificate from another authority.
            return
        if not peer_name.startswith(OPERATOR_NAME_PREFIX):
            if self.peer_key_digest in _revoked_keys:
                raise ssl.SSLError(ssl.SSL_ERROR_SSL, f"the key of {peer_name} is revoked")
            _open_sessions.add(self)
        _expiry_times[peer_name] = certificate.not_valid_after_utc


def revoke_keys(key_digests: Iterable[bytes]) -> None:
    """Refuse these keys from now on. An open session with one of them fails when its next byte arrives."""
    _revoked_keys.update(key_digests)
    for session in list(_open_sessions):
        if session.peer_key_digest in _revoked_keys:
            session.incoming.write_eof()


def revoke_etcd_serials(serial_numbers: Iterable[str]) -> None:
    """The etcd member of this process must refuse these certificates, whether or not the roster has been stored."""
    _revoked_etcd_serials.update(serial_numbers)


def get_revoked_etcd_serials() -> frozenset[str]:
    return frozenset(_revoked_etcd_serials)


def record_relayed_peer(peer_name: str, protocol_version: int, expires_at: datetime | None) -> None:
    """Record a peer of an aggregator. Its handshake there may be older than a renewal that this process has seen."""
    record_peer_protocol_version(peer_name, protocol_version)
    if expires_at is not None:
        _expiry_times[peer_name] = max(expires_at, _expiry_times.get(peer_name, expires_at))


def get_peer_expiry_times() -> dict[str, datetime]:
    """Return, by common name, when the certificate of each peer's latest handshake expires."""
    return dict(_expiry_times)


def record_peer_protocol_version(peer_name: str, protocol_version: int) -> None:
    _protocol_versions[peer_name] = protocol_version


def get_peer_protocol_versions() -> dict[str, int]:
    """Return, by common name, the protocol version in each peer's latest connection."""
    return dict(_protocol_versions)
