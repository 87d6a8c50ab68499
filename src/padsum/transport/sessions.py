"""The TLS sessions of this process: which certificates its peers have presented, and which keys it refuses.

The state is per process, as a node is, so that no connection of any library can miss a revocation.
"""

import contextlib
import ssl
import threading
from datetime import datetime
from weakref import WeakSet

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm

from padsum.protocol.operators import OPERATOR_NAME_PREFIX, compute_key_digest, describe_certified_key
from padsum.protocol.roster import IssuedKey, SignedRoster

_applied_roster: SignedRoster | None = None
# The digests of the TLS keys of that roster's authorities, in order.
_authority_keys: list[bytes] = []
_revoked_keys: set[bytes] = set()
_revoked_etcd_serials: set[str] = set()
_open_sessions: WeakSet["Session"] = WeakSet()
_sessions_lock = threading.Lock()  # Each thread that calls the API has an event loop of its own.
_expiry_times: dict[str, datetime] = {}
_protocol_versions: dict[str, int] = {}
_cluster_versions: dict[str, int] = {}


class Session(ssl.SSLObject):
    """Fails the handshake with a revoked node, and with a key that only a former authority has certified.

    An operator's revocation is checked per request, so that it learns the reason.
    """

    incoming: ssl.MemoryBIO
    peer_key: IssuedKey
    records_expiry = True

    @property
    def peer_key_digest(self) -> bytes:
        return self.peer_key.key_digest

    def do_handshake(self) -> None:
        super().do_handshake()
        if (encoded := self.getpeercert(binary_form=True)) is None:
            return
        try:
            self.peer_key = describe_certified_key(certificate := x509.load_der_x509_certificate(encoded))
        except (ValueError, UnsupportedAlgorithm):
            # OpenSSL has verified it, so it is a key device's certificate from another authority.
            if self._has_former_issuer():
                raise ssl.SSLError(ssl.SSL_ERROR_SSL, "the peer's certificate is from a former authority") from None
            return
        if refusal := self.find_refusal():
            raise ssl.SSLError(ssl.SSL_ERROR_SSL, refusal)
        _add_session(self)
        if self.records_expiry:
            _expiry_times[self.peer_key.name] = certificate.not_valid_after_utc

    def find_refusal(self) -> str | None:
        key = self.peer_key
        if key.key_digest in _revoked_keys and not key.name.startswith(OPERATOR_NAME_PREFIX):
            return f"the key of {key.name} is revoked"
        if _applied_roster and self._has_former_issuer() and key not in _applied_roster.roster.inherited_keys:
            return f"the key of {key.name} is certified only by a former authority"
        return None

    def _has_former_issuer(self) -> bool:
        """OpenSSL cannot drop a trusted certificate, and peers that have missed a rotation need the former ones."""
        if not _authority_keys:
            return False
        # Python 3.13 has made this method public. A resumed session has no chain.
        chain = self._sslobj.get_verified_chain()  # type: ignore[attr-defined]
        if not chain:
            return True
        issuer_keys = set()
        for item in chain[1:]:
            with contextlib.suppress(ValueError, UnsupportedAlgorithm):
                issuer_keys.add(compute_key_digest(x509.load_pem_x509_certificate(item.public_bytes().encode())))
        return _authority_keys[-1] not in issuer_keys and not issuer_keys.isdisjoint(_authority_keys)


def _add_session(session: Session) -> None:
    with _sessions_lock:
        _open_sessions.add(session)


def apply_roster(signed_roster: SignedRoster) -> None:
    """Refuse what it revokes, whether or not it is stored. An open session fails when its next byte arrives."""
    global _applied_roster
    _applied_roster, roster = signed_roster, signed_roster.roster
    issuers = (x509.load_der_x509_certificate(record.tls_certificate) for record in roster.authorities)
    _authority_keys[:] = map(compute_key_digest, issuers)
    _revoked_keys.update(roster.revoked_keys)
    _revoked_etcd_serials.update(roster.revoked_etcd_serials)
    with _sessions_lock:
        open_sessions = list(_open_sessions)
    for session in open_sessions:
        if session.find_refusal():
            session.incoming.write_eof()


def get_applied_roster() -> SignedRoster | None:
    return _applied_roster


def get_authority_count() -> int:
    """Return 0 before the first change of the authority. etcd trusts only the last one, and must restart for it."""
    return len(_authority_keys)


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


def record_peer_cluster_version(peer_name: str, cluster_version: int) -> None:
    _cluster_versions[peer_name] = cluster_version


def get_peer_cluster_versions() -> dict[str, int]:
    """Return, by common name, the highest cluster version that each hospital and aggregator can read."""
    return dict(_cluster_versions)
