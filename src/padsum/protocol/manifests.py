"""The checks on a contributor's manifest, made by the leader and again by every holder."""

from padsum.masking.coder import get_payload_size, get_tag_size
from padsum.masking.layout import get_pad_bytes
from padsum.masking.scheme import Scheme
from padsum.protocol.errors import ProtocolError
from padsum.protocol.plan import RoundPlan
from padsum.protocol.roster import Roster
from padsum.protocol.round_messages import SignedManifest

KEY_ID_BYTES = 16
# A buffered pad and its MAC key are joined from keys of at least 256 bits, and its reference ends with the MAC.
MIN_KEY_BYTES = 32


def _get_max_key_id_bytes(scheme: Scheme) -> int:
    return KEY_ID_BYTES * (get_pad_bytes(scheme) // MIN_KEY_BYTES + 3)


def get_max_message_bytes(scheme: Scheme) -> int:
    """Return a bound on the payload and key IDs in one upload or response."""
    payload_bytes = get_payload_size(scheme, max(scheme.masked_row_count, 1))
    return payload_bytes + len(scheme.holder_ids) * _get_max_key_id_bytes(scheme)


def verify_manifest(signed: SignedManifest, plan: RoundPlan, scheme: Scheme, roster: Roster) -> tuple[int, ...]:
    """Return the recipients of the manifest's pads. Raise ProtocolError or MaskingError."""
    manifest = signed.manifest
    sender_id = manifest.sender_id
    if manifest.plan_hash != plan.plan_hash:
        raise ProtocolError(f"the manifest of hospital_id={sender_id} belongs to another plan")
    if sender_id not in plan.layout.contributor_ids:
        raise ProtocolError(f"hospital_id={sender_id} is not a contributor of round_id={plan.round_id}")
    roster.verify_hospital_signature(sender_id, "manifest", manifest, signed.signature)
    recipient_ids = scheme.get_recipient_ids(sender_id, manifest.skipped_ids)
    if len(manifest.key_ids) != len(recipient_ids) or len(manifest.tags) != get_tag_size(scheme) * len(recipient_ids):
        raise ProtocolError(f"the manifest of hospital_id={sender_id} does not list pad_count={len(recipient_ids)}")
    max_size = _get_max_key_id_bytes(scheme)
    if any(size % KEY_ID_BYTES or not 0 < size <= max_size for size in set(map(len, manifest.key_ids))):
        raise ProtocolError(f"the manifest of hospital_id={sender_id} has a malformed key ID")
    return recipient_ids
