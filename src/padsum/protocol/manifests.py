"""A contributor's manifest: its creation, the leader's checks, and its division into one part per holder."""

from collections.abc import Collection, Sequence
from functools import lru_cache
from itertools import chain
from typing import NamedTuple

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from padsum.masking.coder import get_payload_size, get_tag_size
from padsum.masking.layout import get_pad_bytes
from padsum.masking.scheme import Scheme
from padsum.protocol.errors import ProtocolError
from padsum.protocol.macs import MAC_BYTES, Authenticator
from padsum.protocol.plan import RoundPlan
from padsum.protocol.round_messages import Manifest, Manifests

KEY_ID_BYTES = 16
UPLOAD_ID_BYTES = 8
# A buffered pad and its MAC key are joined from keys of at least 256 bits, and its reference ends with the MAC.
MIN_KEY_BYTES = 32
# It replaces that MAC if the sender has withheld the pad, or has yet to get its grant.
NO_PAD_MAC = bytes(12)


class ManifestPart(NamedTuple):
    """What a sender's MAC tells one holder. Without a pad for that holder, `key_id` is empty and `tag` is zero."""

    skipped_ids: tuple[int, ...]
    key_id: bytes
    tag: bytes
    upload_id: bytes

    @property
    def statement(self) -> tuple[object, ...]:
        return self if self.upload_id else self[:-1]


@lru_cache(maxsize=8)
def _get_max_key_id_bytes(scheme: Scheme) -> int:
    return KEY_ID_BYTES * (get_pad_bytes(scheme) // MIN_KEY_BYTES + 3)


def get_max_message_bytes(scheme: Scheme) -> int:
    """Return a bound on the payload, key IDs and MACs in one upload or response."""
    payload_bytes = get_payload_size(scheme, max(scheme.masked_row_count, 1))
    return payload_bytes + len(scheme.holder_ids) * (_get_max_key_id_bytes(scheme) + MAC_BYTES)


def _split_bytes(data: bytes, size: int) -> list[bytes]:
    return [data[start : start + size] for start in range(0, len(data), size)]


def _has_malformed_key_id(key_ids: Collection[bytes], scheme: Scheme) -> bool:
    max_size = _get_max_key_id_bytes(scheme)
    return any(size % KEY_ID_BYTES or size > max_size for size in set(map(len, key_ids)))


def authenticate_manifest(manifest: Manifest, scheme: Scheme, authenticator: Authenticator) -> Manifest:
    """Return `manifest` with a MAC on each holder's part. `authenticator` is the sender's."""
    skipped_ids, tag_size = manifest.skipped_ids, get_tag_size(scheme)
    recipient_ids = scheme.get_recipient_ids(manifest.sender_id, skipped_ids)
    tags = _split_bytes(manifest.tags, tag_size)
    pads = dict(zip(recipient_ids, zip(manifest.key_ids, tags, strict=True), strict=True))
    no_pad = b"", bytes(tag_size)
    parts = {key: ManifestPart(skipped_ids, *pads.get(key, no_pad), manifest.upload_id) for key in scheme.holder_ids}
    macs = (authenticator.create_mac("manifest", key, part.statement) for key, part in parts.items())
    return replace(manifest, macs=b"".join(macs) + manifest.upload_id)


def verify_manifest(manifest: Manifest, plan: RoundPlan, scheme: Scheme) -> None:
    """Raise ProtocolError or MaskingError if the manifest is malformed. Only its holders can verify the MACs."""
    sender_id = manifest.sender_id
    if manifest.plan_hash != plan.plan_hash:
        raise ProtocolError(f"the manifest of hospital_id={sender_id} belongs to another plan")
    if sender_id not in plan.layout.contributor_ids:
        raise ProtocolError(f"hospital_id={sender_id} is not a contributor of round_id={plan.round_id}")
    pad_count = len(scheme.get_recipient_ids(sender_id, manifest.skipped_ids))
    if len(manifest.key_ids) != pad_count or len(manifest.tags) != get_tag_size(scheme) * pad_count:
        raise ProtocolError(f"the manifest of hospital_id={sender_id} does not list {pad_count=}")
    if len(manifest.macs) - MAC_BYTES * len(scheme.holder_ids) not in (0, UPLOAD_ID_BYTES):
        raise ProtocolError(f"the manifest of hospital_id={sender_id} does not have one MAC per holder")
    if not all(manifest.key_ids) or _has_malformed_key_id(manifest.key_ids, scheme):
        raise ProtocolError(f"the manifest of hospital_id={sender_id} has a malformed key ID")


def split_manifests(
    round_id: int, manifests: Sequence[Manifest], scheme: Scheme, holder_ids: Collection[int]
) -> dict[int, Manifests]:
    """Return for each of `holder_ids` its parts of `manifests`, which have passed `verify_manifest`."""
    sender_ids = tuple(manifest.sender_id for manifest in manifests)
    skips = tuple(manifest.skipped_ids for manifest in manifests)
    has_pad = scheme.build_pad_matrix(dict(zip(sender_ids, skips, strict=True)))
    key_ids = np.full(has_pad.shape, b"", object)
    key_ids[has_pad] = np.fromiter(chain.from_iterable(manifest.key_ids for manifest in manifests), object)
    tags = np.zeros(has_pad.shape, f"V{get_tag_size(scheme)}")
    tags[has_pad] = np.frombuffer(b"".join(manifest.tags for manifest in manifests), tags.dtype)
    mac_data = b"".join(manifest.macs[: MAC_BYTES * len(scheme.holder_ids)] for manifest in manifests)
    macs = np.frombuffer(mac_data, f"V{MAC_BYTES}").reshape(has_pad.shape)
    upload_ids = b"".join(manifest.upload_id or bytes(UPLOAD_ID_BYTES) for manifest in manifests)
    has_upload_ids = any(manifest.upload_id for manifest in manifests)
    return {
        holder_id: Manifests(
            round_id,
            sender_ids,
            skips,
            tuple(key_ids[:, index].tolist()),
            tags[:, index].tobytes(),
            macs[:, index].tobytes(),
            upload_ids if has_upload_ids else UNSET,
        )
        for index, holder_id in enumerate(scheme.holder_ids)
        if holder_id in holder_ids
    }


def read_manifest_parts(
    message: Manifests, plan: RoundPlan, scheme: Scheme, authenticator: Authenticator
) -> tuple[dict[int, ManifestPart], set[int]]:
    """Return each sender's first authentic part, and the senders that have none. `authenticator` is the holder's."""
    count, tag_size = len(message.sender_ids), get_tag_size(scheme)
    upload_ids = _split_bytes(message.upload_ids, UPLOAD_ID_BYTES) if message.upload_ids else [b""] * count
    sizes = len(message.skips), len(message.key_ids), len(upload_ids), len(message.tags), len(message.macs)
    expected_sizes = count, count, count, count * tag_size, count * MAC_BYTES
    if sizes != expected_sizes or _has_malformed_key_id(message.key_ids, scheme):
        raise ProtocolError(f"the manifests of sender_count={count} are malformed")
    if outsider_ids := set(message.sender_ids).difference(plan.layout.contributor_ids):
        raise ProtocolError(f"hospital_ids={sorted(outsider_ids)} are not contributors of round_id={plan.round_id}")
    parts: dict[int, ManifestPart] = {}
    claims = map(ManifestPart, message.skips, message.key_ids, _split_bytes(message.tags, tag_size), upload_ids)
    for sender_id, part, mac in zip(message.sender_ids, claims, _split_bytes(message.macs, MAC_BYTES), strict=True):
        if authenticator.is_authentic("manifest", sender_id, part.statement, mac):
            parts.setdefault(sender_id, part)
    return parts, set(message.sender_ids) - parts.keys()
