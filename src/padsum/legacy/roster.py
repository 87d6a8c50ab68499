"""Rosters of formats 1 and 2, which releases up to 0.4.0 stored as fields and signed in the encoding of these structs.

No node can sign them again. They get the current envelope, with all of their fields and signatures as its content.
"""

from collections.abc import Collection
from typing import Any, Literal

import msgspec

FORMAT_VERSIONS = (1, 2)


class _Member(msgspec.Struct):
    member_id: int
    name: str
    public_key: bytes


class _Endpoint(msgspec.Struct):
    role: str
    node_id: int
    address: str
    former_addresses: tuple[str, ...] = ()


class _Roster(msgspec.Struct):
    """A field that is UNSET is not part of the signed bytes."""

    federation_name: str
    version: int
    hospitals: tuple[_Member, ...]
    coordinators: tuple[_Member, ...]
    next_hospital_id: int
    format_version: Literal[1, 2]
    revoked_keys: tuple[bytes, ...] | msgspec.UnsetType = msgspec.UNSET
    revoked_etcd_serials: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    endpoints: tuple[_Endpoint, ...] | msgspec.UnsetType = msgspec.UNSET


class _IssuedKey(msgspec.Struct):
    name: str
    key_digest: bytes
    is_read_only: bool = False


class _KeyRecord(msgspec.Struct):
    """Added by release 0.4.0, with its own signature over the roster and these fields."""

    keys: tuple[_IssuedKey, ...]
    removals: tuple[tuple[str, int], ...]
    signature: bytes


class _SignedRoster(msgspec.Struct):
    roster: _Roster
    signature: bytes
    key_record: _KeyRecord | None = None


class _Content(msgspec.Struct, forbid_unknown_fields=True):
    format_version: int
    roster: _Roster
    key_record: _KeyRecord | None


def upgrade_envelope(fields: Any) -> Any:
    """Return the current SignedRoster's fields for an old one's, from JSON or MessagePack. Others pass unchanged."""
    if not isinstance(fields, dict) or "roster" not in fields:
        return fields
    old = msgspec.convert(fields, _SignedRoster)
    content = _Content(old.roster.format_version, old.roster, old.key_record)
    return {"content": msgspec.msgpack.encode(content), "signature": old.signature}


def upgrade_content(content: bytes) -> bytes:
    """Return the encoded RosterStatement. It lists no hubs, because each node derived them from its own settings."""
    old = msgspec.msgpack.decode(content, type=_Content)
    roster = msgspec.to_builtins(old.roster, builtin_types=(bytes,))
    keys, removals = (old.key_record.keys, old.key_record.removals) if old.key_record else ((), ())
    return msgspec.msgpack.encode(
        {"format_version": roster.pop("format_version"), "roster": roster, "keys": keys, "removals": removals}
    )


def list_signatures(content: bytes, signature: bytes) -> list[tuple[object, bytes]]:
    """Return each value that the authority has signed, with its signature. `signature` is the envelope's."""
    old = msgspec.msgpack.decode(content, type=_Content)
    if (record := old.key_record) is None:
        return [(old.roster, signature)]
    return [(old.roster, signature), ((old.roster, record.keys, record.removals), record.signature)]


def derive_hub_ids(member_ids: Collection[int], hub_count: int, collusion_threshold: int | None) -> tuple[int, ...]:
    """Return the hubs of such a roster. A key server knows no threshold, so it serves every possible replacement."""
    provisioned_ids = sorted(member_id for member_id in member_ids if member_id < hub_count)
    if collusion_threshold is not None and len(provisioned_ids) > collusion_threshold:
        return tuple(provisioned_ids)
    return tuple(sorted(member_ids)[:hub_count])
