"""The signed, versioned list of a federation's members."""

from functools import cached_property
from typing import Literal

import msgspec

from padsum.errors import check_format_version
from padsum.protocol.errors import ProtocolError
from padsum.protocol.signing import Signer, verify_signature

ROSTER_FORMAT_VERSION = 2  # Version 1 has no endpoints.


class Member(msgspec.Struct, frozen=True):
    member_id: int
    name: str
    public_key: bytes


class Endpoint(msgspec.Struct, frozen=True):
    """Where other nodes dial a server, as "host:port". `former_addresses` are those from which it has moved."""

    role: Literal["coordinator", "aggregator"]
    node_id: int
    address: str
    former_addresses: tuple[str, ...] = ()


class Roster(msgspec.Struct, frozen=True, dict=True):
    """Hospital IDs are never reused: `next_hospital_id` exceeds every ID that any version has held.

    `revoked_keys` holds digests of TLS keys, and only grows. A field that is UNSET is not part of the signed bytes.
    """

    federation_name: str
    version: int
    hospitals: tuple[Member, ...]
    coordinators: tuple[Member, ...]
    next_hospital_id: int
    format_version: int = ROSTER_FORMAT_VERSION
    revoked_keys: tuple[bytes, ...] | msgspec.UnsetType = msgspec.UNSET
    # Hexadecimal. etcd refuses certificates by serial number only.
    revoked_etcd_serials: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    # An aggregator is a member only while it is listed here.
    endpoints: tuple[Endpoint, ...] | msgspec.UnsetType = msgspec.UNSET

    def list_endpoints(self, role: str) -> list[Endpoint]:
        return [endpoint for endpoint in self.endpoints or () if endpoint.role == role]

    @cached_property
    def aggregator_ids(self) -> frozenset[int]:
        return frozenset(endpoint.node_id for endpoint in self.list_endpoints("aggregator"))

    def is_revoked(self, key_digest: bytes) -> bool:
        return self.revoked_keys is not msgspec.UNSET and key_digest in self.revoked_keys

    @cached_property
    def hospitals_by_id(self) -> dict[int, Member]:
        return {member.member_id: member for member in self.hospitals}

    @cached_property
    def hospital_ids(self) -> frozenset[int]:
        return frozenset(self.hospitals_by_id)


class SignedRoster(msgspec.Struct, frozen=True):
    """Signed by the federation's authority, whose key no coordinator holds."""

    roster: Roster
    signature: bytes


def sign_roster(roster: Roster, authority: Signer) -> SignedRoster:
    return SignedRoster(roster, authority.sign("roster", roster))


def verify_roster(signed: SignedRoster, authority_public_key: bytes) -> Roster:
    if signed.roster.format_version != 1:
        check_format_version("roster", signed.roster.format_version, ROSTER_FORMAT_VERSION, ProtocolError)
    verify_signature(authority_public_key, "roster", signed.roster, signed.signature, "the roster authority")
    return signed.roster
