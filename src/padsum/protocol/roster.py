"""The signed, versioned list of a federation's members."""

import zlib
from collections.abc import Iterable, Iterator, Mapping
from functools import cached_property
from typing import Literal

import msgspec

from padsum.compatibility import CLUSTER_VERSION, Extensible, describe_outdated_release
from padsum.legacy import roster as legacy
from padsum.protocol.authorities import AuthorityRecord, count_replacements, get_version_range, verify_succession
from padsum.protocol.errors import ProtocolError
from padsum.protocol.signing import Signer, compute_digest, verify_signature

ROSTER_FORMAT_VERSION = 3


class Member(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    member_id: int
    name: str
    public_key: bytes


class Endpoint(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Where other nodes dial a server, as "host:port". `former_addresses` are those from which it has moved.

    A process whose node.toml has a lower `move_count` runs on a former machine. A key server holds the links from its
    `first_hospital_id` to the next one's.
    """

    role: Literal["coordinator", "aggregator", "key-server"]
    node_id: int
    address: str
    former_addresses: tuple[str, ...] = ()
    move_count: int = 0
    first_hospital_id: int = 0

    @property
    def name(self) -> str:
        return f"{self.role}-{self.node_id}"

    @property
    def all_addresses(self) -> set[str]:
        return {self.address, *self.former_addresses}


class SaeName(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A hospital's SAE ID in the key network, on its links to `peer_ids`. Empty: on all links that no other names."""

    hospital_id: int
    sae_id: str
    peer_ids: tuple[int, ...] = ()


class Roster(Extensible, frozen=True, dict=True):
    """Hospital IDs are never reused: `next_hospital_id` exceeds every ID that any version has held.

    `revoked_keys` holds digests of TLS keys, of operators' names and of shared dashboard tokens, and only grows.
    """

    federation_name: str
    version: int
    hospitals: tuple[Member, ...]
    coordinators: tuple[Member, ...]
    next_hospital_id: int
    revoked_keys: tuple[bytes, ...] = ()
    # Hexadecimal. etcd refuses certificates by serial number only.
    revoked_etcd_serials: tuple[str, ...] = ()
    # An aggregator is a member only while it is listed here.
    endpoints: tuple[Endpoint, ...] = ()
    # Sorted. Only the key links with an end at one of these hospitals exist. None: all links do.
    hub_ids: tuple[int, ...] | None = None
    sae_names: tuple[SaeName, ...] = ()
    # Empty until the first change of the authority, and then all of them, in order.
    authorities: tuple[AuthorityRecord, ...] = ()
    # A former authority's certificate is valid only for these keys, so its private key can certify no other.
    inherited_keys: tuple["IssuedKey", ...] = ()
    # See `encode_renewals`.
    renewals: bytes = b""
    # Once this is committed, nodes may write the fields of that version. It never falls.
    cluster_version: int = 1
    # Empty until the number of coordinators first changes, and then each number that they have had, in order.
    coordinator_counts: tuple[int, ...] = ()

    def read_renewals(self) -> dict[str, tuple[bytes, ...]]:
        """Call this only on a verified roster."""
        return msgspec.msgpack.decode(zlib.decompress(self.renewals), type=_Renewals) if self.renewals else {}

    def list_endpoints(self, role: str) -> list[Endpoint]:
        """Omit retired coordinators. Their endpoints stay, so that a later addition counts as a move."""
        endpoints = [endpoint for endpoint in self.endpoints if endpoint.role == role]
        if role != "coordinator" or not self.coordinator_counts:
            return endpoints
        active_ids = {*range(self.coordinator_counts[-1]), *(member.member_id for member in self.coordinators)}
        return [endpoint for endpoint in endpoints if endpoint.node_id in active_ids]

    def find_endpoint(self, name: str) -> Endpoint | None:
        return next((endpoint for endpoint in self.endpoints if endpoint.name == name), None)

    def is_retired(self, name: str) -> bool:
        return (endpoint := self.find_endpoint(name)) is not None and endpoint not in self.list_endpoints(endpoint.role)

    def get_move_count(self, name: str) -> int:
        return 0 if (endpoint := self.find_endpoint(name)) is None else endpoint.move_count

    @cached_property
    def aggregator_ids(self) -> frozenset[int]:
        return frozenset(endpoint.node_id for endpoint in self.list_endpoints("aggregator"))

    def is_revoked(self, key_digest: bytes, name: str = "") -> bool:
        """Return whether this key is revoked, or every key of the common name `name`."""
        return key_digest in self.revoked_keys or (bool(name) and compute_name_digest(name) in self.revoked_keys)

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


class IssuedKey(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The digest of the TLS key that the authority has certified for the common name `name`."""

    name: str
    key_digest: bytes
    is_read_only: bool = False

    @property
    def etcd_serials(self) -> set[str]:
        return {f"{derive_etcd_serial(self.key_digest):x}"} if self.name.startswith("coordinator-") else set()


_Renewals = dict[str, tuple[bytes, ...]]


def encode_renewals(certificates: Mapping[str, tuple[bytes, ...]]) -> bytes:
    """Take, by common name, the DER certificates for TLS and for etcd. Their common parts compress well."""
    return zlib.compress(msgspec.msgpack.encode(certificates))


def compute_name_digest(name: str) -> bytes:
    """Return what revokes every key of an operator, for an authority that does not know the one in use."""
    return compute_digest(b"padsum revoked name\0" + name.encode())


def derive_etcd_serial(key_digest: bytes) -> int:
    """Return the serial number of a coordinator's etcd certificate, which whoever knows its TLS key can then revoke."""
    return int.from_bytes(key_digest[:19])


class RosterStatement(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What the authority signs.

    `keys` are those in use that were certified after provisioning, which an older copy of the authority does not know.
    `removals` holds the name and roster version of each removed server or operator, and only grows: the revoked key
    alone does not tell a removal from a replacement.
    """

    format_version: int
    roster: Roster
    keys: tuple[IssuedKey, ...]
    removals: tuple[tuple[str, int], ...]


class _RosterHeader(msgspec.Struct, frozen=True):
    cluster_version: int = 1


class _FormatHeader(msgspec.Struct):
    format_version: int
    roster: _RosterHeader = _RosterHeader()


class SignedRoster(msgspec.Struct, frozen=True, dict=True, forbid_unknown_fields=True):
    """Signed by the federation's authority, whose key no coordinator holds.

    The signature covers `content`, an encoded RosterStatement, as stored. A new field thus invalidates no old roster.
    """

    content: bytes
    signature: bytes

    def __post_init__(self) -> None:
        # A malformed `content` fails the decoding of the message or file that holds it, instead of a later access.
        _ = self.statement

    @cached_property
    def statement(self) -> RosterStatement:
        content, header = self.content, msgspec.msgpack.decode(self.content, type=_FormatHeader)
        if problem := describe_outdated_release(CLUSTER_VERSION, header.roster.cluster_version):
            raise ValueError(f"roster: {problem}")
        if (version := header.format_version) in legacy.FORMAT_VERSIONS:
            content = legacy.upgrade_content(content)
        elif version != ROSTER_FORMAT_VERSION:
            raise ValueError(f"roster: format_version={version} is not supported; expected {ROSTER_FORMAT_VERSION}")
        return msgspec.msgpack.decode(content, type=RosterStatement)

    @cached_property
    def roster(self) -> Roster:
        return self.statement.roster

    @cached_property
    def keys_by_name(self) -> dict[str, IssuedKey]:
        return {key.name: key for key in self.statement.keys}

    @property
    def removals(self) -> set[tuple[str, int]]:
        return set(self.statement.removals)

    @property
    def has_key_record(self) -> bool:
        return bool(self.statement.keys or self.statement.removals)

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
    keys = tuple(key for key in issued_keys if not roster.excludes_key(key))
    content = msgspec.msgpack.encode(RosterStatement(ROSTER_FORMAT_VERSION, roster, keys, tuple(sorted(removals))))
    return SignedRoster(content, authority.sign("roster", content))


def verify_roster(signed: SignedRoster, authority_public_key: bytes) -> Roster:
    """`authority_public_key` is that of the signer, or of a predecessor from which rotations lead to it."""
    roster = signed.roster
    if roster.version not in (versions := get_version_range(roster.authorities)):
        raise ProtocolError(f"roster version={roster.version} is outside its authority's {versions}")
    public_key = verify_succession(roster.authorities, authority_public_key)
    signatures: list[tuple[object, bytes]] = [(signed.content, signed.signature)]
    if signed.statement.format_version in legacy.FORMAT_VERSIONS:
        signatures = legacy.list_signatures(signed.content, signed.signature)
    for value, signature in signatures:
        verify_signature(public_key, "roster", value, signature, "the roster authority")
    return signed.roster


def decode_roster_file(data: bytes) -> SignedRoster:
    """Return the unverified roster in a roster.json of any release, or raise msgspec.DecodeError."""
    try:
        return msgspec.convert(legacy.upgrade_envelope(msgspec.json.decode(data)), SignedRoster)
    except (UnicodeDecodeError, RecursionError, OverflowError) as error:
        raise msgspec.DecodeError(str(error)) from None


def check_successor(current: SignedRoster, offered: SignedRoster, authority_public_key: bytes) -> bool:
    """Return whether `offered` replaces `current`. Raise ProtocolError if it is not older, and forged or forked."""
    if offered.roster.version < current.roster.version or offered == current:
        return False
    verify_roster(offered, authority_public_key)
    if is_replaced(current, offered) and is_signed_by(current, authority_public_key):
        raise ProtocolError(f"roster version={offered.roster.version} presents a known authority as a replacement")
    if conflict := find_conflict(current, offered):
        raise ProtocolError(f"{conflict}; two copies of the authority directory have signed rosters")
    return offered.roster.version > current.roster.version


def is_signed_by(signed: SignedRoster, authority_public_key: bytes) -> bool:
    try:
        verify_roster(signed, authority_public_key)
    except ProtocolError:
        return False
    return True


def is_replaced(earlier: SignedRoster, later: SignedRoster) -> bool:
    """Return whether the authority of `later` has replaced that of `earlier` without its endorsement."""
    return count_replacements(earlier.roster.authorities) < count_replacements(later.roster.authorities)


def find_conflict(first: SignedRoster, second: SignedRoster) -> str | None:
    """Return why neither roster can descend from the other, or None. The versions between them need not be known."""
    earlier, later = sorted((first, second), key=lambda signed: signed.roster.version)
    if is_replaced(earlier, later):
        # A replacement must be able to undo what a thief has signed. Each administrator sees the list first.
        return None
    if earlier.roster.version == later.roster.version:
        # A release up to 0.3.0 stores a roster without its key record.
        has_equal_keys = (earlier.keys_by_name, earlier.removals) == (later.keys_by_name, later.removals)
        lacks_record = not (earlier.has_key_record and later.has_key_record)
        is_equal = (has_equal_keys or lacks_record) and earlier.roster == later.roster
        return None if is_equal else f"two different rosters have version={later.roster.version}"
    if (change := next(iterate_undone_changes(earlier, later), None)) is None:
        return None
    return f"roster version={later.roster.version} lacks {change} in version={earlier.roster.version}"


def iterate_undone_changes(earlier: SignedRoster, later: SignedRoster) -> Iterator[str]:
    """Each change of the authority adds to a set that never shrinks: of IDs, keys, revocations or addresses."""
    old, new = earlier.roster, later.roster
    if old.authorities != new.authorities[: len(old.authorities)]:
        yield "a change of the authority"
    if new.cluster_version < old.cluster_version:
        yield f"cluster_version={old.cluster_version}"
    if old.coordinator_counts != new.coordinator_counts[: len(old.coordinator_counts)]:
        yield f"the change to {old.coordinator_counts[-1]} coordinators"
    yield from (f"the removal of hospital-{key}" for key in sorted(old.removed_ids & new.hospital_ids))
    if new.next_hospital_id < old.next_hospital_id:
        yield f"the addition of hospital-{new.next_hospital_id}"
    old_revoked, new_revoked = ({*item.revoked_keys, *item.revoked_etcd_serials} for item in (old, new))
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
    for endpoint in old.endpoints:
        successor = endpoint if endpoint.role == "aggregator" else new.find_endpoint(endpoint.name) or endpoint
        if not endpoint.all_addresses <= successor.all_addresses or successor.move_count < endpoint.move_count:
            yield f"the move of {endpoint.name}"
