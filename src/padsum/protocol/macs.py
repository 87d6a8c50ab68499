"""MACs from one hospital to another, on a plan's manifests and participant list, and on the grants of buffered pads.

Their keys come from the roster keys, never from pads: key offers are unsigned, so a leader could offer a colluder's
key as an honest hospital's.
"""

import hmac
from hashlib import blake2s
from typing import Literal

from padsum.protocol.roster import Roster
from padsum.protocol.signing import Signer, encode_canonically

MAC_BYTES = 16

MacPurpose = Literal["manifest", "list", "grant request", "grant"]


def get_mac(macs: bytes, index: int) -> bytes:
    return macs[index * MAC_BYTES : (index + 1) * MAC_BYTES]


class Authenticator:
    """Each MAC covers its purpose, the plan, the sender and the recipient, so it cannot be replayed or reflected."""

    def __init__(self, hospital_id: int, signer: Signer, roster: Roster, plan_hash: bytes) -> None:
        self._hospital_id = hospital_id
        self._signer = signer
        self._members = roster.hospitals_by_id
        self._plan_hash = plan_hash

    def create_mac(self, purpose: MacPurpose, recipient_id: int, statement: object) -> bytes:
        return self._compute_mac(recipient_id, (purpose, self._plan_hash, self._hospital_id, recipient_id, statement))

    def is_authentic(self, purpose: MacPurpose, sender_id: int, statement: object, mac: bytes) -> bool:
        return sender_id in self._members and hmac.compare_digest(
            self._compute_mac(sender_id, (purpose, self._plan_hash, sender_id, self._hospital_id, statement)), mac
        )

    def _compute_mac(self, peer_id: int, content: object) -> bytes:
        key = self._signer.derive_shared_key(self._members[peer_id].public_key)
        return blake2s(encode_canonically(content), key=key, digest_size=MAC_BYTES).digest()
