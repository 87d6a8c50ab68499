"""The succession of a federation's authorities (journal/decisions/authority-succession.md).

A *rotation* is endorsed by the previous authority, so nodes accept it by themselves. A *replacement* is not: each
site's administrator adopts its key. The first authority and each replacement are *roots*.
"""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from padsum.protocol.errors import ProtocolError
from padsum.protocol.signing import Signer, verify_signature

# Each authority signs roster versions in its own range, so a stolen key cannot outrank its successors.
VERSIONS_PER_AUTHORITY = 100_000
AUTHORITIES_PER_ROOT = 100


class AuthorityRecord(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The public keys of one authority. The certificates are DER.

    `link_certificate` is the previous authority's certificate for this one's TLS key, and `endorsement` its signature
    of this record. A root has neither. A lost authority may have no `etcd_certificate`.
    """

    public_key: bytes
    tls_certificate: bytes
    etcd_certificate: bytes
    link_certificate: bytes = b""
    endorsement: bytes = b""


Succession = Sequence[AuthorityRecord]


def endorse_authority(record: AuthorityRecord, predecessor: Signer) -> AuthorityRecord:
    return replace(record, endorsement=predecessor.sign("authority", record))


def count_replacements(succession: Succession) -> int:
    return sum(not record.endorsement for record in succession[1:])


def list_since_root(succession: Succession) -> Succession:
    """Return the latest root and its successors."""
    return succession[max((index for index, item in enumerate(succession) if not item.endorsement), default=0) :]


def get_version_range(succession: Succession) -> range:
    """Return the roster versions that the last authority may sign."""
    rotation_count = len(list_since_root(succession)[1:])
    if rotation_count >= AUTHORITIES_PER_ROOT:
        raise ProtocolError(
            f"an authority can be rotated {AUTHORITIES_PER_ROOT - 1} times; run `padsum authority replace` instead"
        )
    start = (count_replacements(succession) * AUTHORITIES_PER_ROOT + rotation_count) * VERSIONS_PER_AUTHORITY
    return range(start, start + VERSIONS_PER_AUTHORITY)


def verify_succession(succession: Succession, trusted_key: bytes) -> bytes:
    """Return the last authority's key. Raise ProtocolError unless endorsements lead from `trusted_key` to it."""
    records = list_since_root(succession)
    keys = [record.public_key for record in records] or [trusted_key]
    if trusted_key not in keys:
        raise ProtocolError(
            "the roster is signed by an authority that this node has not adopted; see `padsum authority adopt`"
        )
    for index in range(keys.index(trusted_key) + 1, len(records)):
        statement = replace(records[index], endorsement=b"")
        verify_signature(keys[index - 1], "authority", statement, records[index].endorsement, "the previous authority")
    return keys[-1]
