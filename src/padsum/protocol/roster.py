"""The signed, versioned list of a federation's members."""

from collections.abc import Iterable, Iterator
from functools import cached_property
from typing import Literal

import msgspec

from padsum.errors import check_format_version
from padsum.protocol.errors import ProtocolError
from padsum.protocol.signing import Signer, compute_digest, verify_signature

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

    @property
    def all_addresses(self) -> set[str]:
        return {self.address, *self.former_addresses}


class Roster(msgspec.Struct, frozen=True, dict=True):
    """Hospital IDs are never reused: `next_hospital_id` exceeds every ID that any version has held.

    `revoked_keys` holds digests of TLS keys and of operators' names, and only grows. A field that is UNSET is not part
    of the signed bytes.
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

    def is_revoked(self, key_digest: bytes, name: str = "") -> bool:
        """Return whether this key is revoked, or every key of the common name `name`."""
        revoked_keys = self.revoked_keys or ()
        return key_digest in revoked_keys or (bool(name) and compute_name_digest(name) in revoked_keys)

    @cached_property
    def hospitals_by_id(self) -> dict[int, Member]:
        return {member.member_id: member for member in self.hospitals}

    @cached_property
    def hospital_ids(self) -> frozenset[int]:
        return frozenset(self.hospitals_by_id)

    @cached_property
    def removed_ids(self) -> frozenset[int]:
        return frozenset(range(self.next_hospital_id)) - self.hospital_ids

    def excludes_key(self, key: "IssuedKey") -> bool:
        """Return whether `key` is revoked, or belongs to a removed hospital."""
        role, _, number = key.name.partition("-")
        return self.is_revoked(key.key_digest, key.name) or (role == "hospital" and int(number) in self.removed_ids)


class IssuedKey(msgspec.Struct, frozen=True):
    """The digest of the TLS key that the authority has certified for the common name `name`."""

    name: str
    key_digest: bytes
    is_read_only: bool = False

    @property
    def etcd_serials(self) -> set[str]:
        return {f"{derive_etcd_serial(self.key_digest):x}"} if self.name.startswith("coordinator-") else set()


def compute_name_digest(name: str) -> bytes:
    """Return what revokes every key of an operator, for an authority that does not know the one in use."""
    return compute_digest(b"padsum revoked name\0" + name.encode())


def derive_etcd_serial(key_digest: bytes) -> int:
    """Return the serial number of a coordinator's etcd certificate, which whoever knows its TLS key can then revoke."""
    return int.from_bytes(key_digest[:19])


class KeyRecord(msgspec.Struct, frozen=True):
    """The keys in use that were certified after provisioning, which an older copy of the authority does not know.

    `removals` holds the name and roster version of each removed server or operator, and only grows: the revoked key
    alone does not tell a removal from a replacement. The record has its own signature, over the roster and these
    fields, so that releases up to 0.3.0 can still verify the roster.
    """

    keys: tuple[IssuedKey, ...]
    removals: tuple[tuple[str, int], ...]
    signature: bytes


class SignedRoster(msgspec.Struct, frozen=True, dict=True):
    """Signed by the federation's authority, whose key no coordinator holds."""

    roster: Roster
    signature: bytes
    key_record: KeyRecord | msgspec.UnsetType = msgspec.UNSET

    @cached_property
    def keys_by_name(self) -> dict[str, IssuedKey]:
        return {key.name: key for key in self.key_record.keys} if self.key_record else {}

    @property
    def removals(self) -> set[tuple[str, int]]:
        return set(self.key_record.removals if self.key_record else ())

    def refuses_key(self, name: str, key_digest: bytes) -> bool:
        """Return whether the key is revoked, or another one is recorded for the common name `name`."""
        issued = self.keys_by_name.get(name)
        return self.roster.is_revoked(key_digest, name) or (issued is not None and issued.key_digest != key_digest)

    def find_refusal(self, hospital_id: int, key_digest: bytes) -> str | None:
        """Return why the holder of the TLS key `key_digest` may not act as that hospital, or None."""
        roster = self.roster
        if hospital_id not in roster.hospital_ids:
            return f"hospital_id={hospital_id} is not in roster version={roster.version}"
        if self.refuses_key(f"hospital-{hospital_id}", key_digest):
            return f"hospital_id={hospital_id} has another key in roster version={roster.version}"
        return None


def sign_roster(
    roster: Roster, authority: Signer, issued_keys: Iterable[IssuedKey] = (), removals: Iterable[tuple[str, int]] = ()
) -> SignedRoster:
    fields = tuple(key for key in issued_keys if not roster.excludes_key(key)), tuple(sorted(removals))
    key_record = KeyRecord(*fields, authority.sign("roster", (roster, *fields))) if any(fields) else msgspec.UNSET
    return SignedRoster(roster, authority.sign("roster", roster), key_record)


def verify_roster(signed: SignedRoster, authority_public_key: bytes) -> Roster:
    if signed.roster.format_version != 1:
        check_format_version("roster", signed.roster.format_version, ROSTER_FORMAT_VERSION, ProtocolError)
    verify_signature(authority_public_key, "roster", signed.roster, signed.signature, "the roster authority")
    if record := signed.key_record:
        statement = signed.roster, record.keys, record.removals
        verify_signature(authority_public_key, "roster", statement, record.signature, "the roster authority")
    return signed.roster


def check_successor(current: SignedRoster, offered: SignedRoster, authority_public_key: bytes) -> bool:
    """Return whether `offered` replaces `current`. Raise ProtocolError if it is not older, and forged or forked."""
    if offered.roster.version < current.roster.version or offered == current:
        return False
    verify_roster(offered, authority_public_key)
    if conflict := find_conflict(current, offered):
        raise ProtocolError(f"{conflict}; two copies of the authority directory have signed rosters")
    return offered.roster.version > current.roster.version


def find_conflict(first: SignedRoster, second: SignedRoster) -> str | None:
    """Return why neither roster can descend from the other, or None. The versions between them need not be known."""
    earlier, later = sorted((first, second), key=lambda signed: signed.roster.version)
    if earlier.roster.version == later.roster.version:
        # A release up to 0.3.0 stores a roster without its key record.
        has_equal_keys = not (earlier.key_record and later.key_record) or earlier.key_record == later.key_record
        is_equal = has_equal_keys and earlier.roster == later.roster
        return None if is_equal else f"two different rosters have version={later.roster.version}"
    if (change := next(_iterate_undone_changes(earlier, later), None)) is None:
        return None
    return f"roster version={later.roster.version} lacks {change} in version={earlier.roster.version}"


def _iterate_undone_changes(earlier: SignedRoster, later: SignedRoster) -> Iterator[str]:
    """Each change of the authority adds to a set that never shrinks: of IDs, keys, revocations or addresses."""
    old, new = earlier.roster, later.roster
    yield from (f"the removal of hospital-{key}" for key in sorted(old.removed_ids & new.hospital_ids))
    if new.next_hospital_id < old.next_hospital_id:
        yield f"the addition of hospital-{new.next_hospital_id}"
    old_revoked, new_revoked = ({*(item.revoked_keys or ()), *(item.revoked_etcd_serials or ())} for item in (old, new))
    if not old_revoked <= new_revoked:
        yield "a revocation"
    yield from (f"the removal of {name}" for name, _ in sorted(earlier.removals - later.removals))
    for name, key in earlier.keys_by_name.items():
        if later.keys_by_name.get(name) != key and not new.excludes_key(key):
            yield f"the key of {name}"
    if old_revoked == new_revoked:
        for member in old.hospitals:
            if new.hospitals_by_id.get(member.member_id, member).public_key != member.public_key:
                yield f"the key of hospital-{member.member_id}"
    addresses = {endpoint.node_id: endpoint.all_addresses for endpoint in new.list_endpoints("coordinator")}
    for endpoint in old.list_endpoints("coordinator"):
        if not endpoint.all_addresses <= addresses.get(endpoint.node_id, endpoint.all_addresses):
            yield f"the move of coordinator-{endpoint.node_id}"
