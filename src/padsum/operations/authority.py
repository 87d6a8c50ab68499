"""The federation's authority: the keys that certify nodes and sign the roster. No daemon reads its directory."""

import os
import secrets
import warnings
from collections.abc import Container, Iterable, Set
from contextlib import AbstractContextManager
from dataclasses import dataclass, field, replace
from datetime import timedelta
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec

from padsum.config.address import parse_address
from padsum.config.federation import Federation, HospitalSpec, load_federation
from padsum.config.nodes import (
    AUTHORITY_DIRECTORY_NAME,
    DASHBOARD_TOKEN_FILE_NAME,
    ETCD_TLS_DIRECTORY_NAME,
    FEDERATION_FILE_NAME,
    ROSTER_FILE_NAME,
    SIGNING_KEY_FILE_NAME,
    TLS_DIRECTORY_NAME,
    TLS_DIRECTORY_NAMES,
    OperatorConfig,
    get_credentials,
    read_roster,
)
from padsum.config.toml import build_table, convert_table, encode_table, keep_site_paths, read_table
from padsum.config.trust import encode_chain, encode_trusted
from padsum.errors import ConfigError, PadsumError
from padsum.operations.addresses import list_server_endpoints, match_server_counts
from padsum.operations.authority_keys import (
    AuthorityKeys,
    KeyStore,
    MissingPassphraseError,
    generate_authority_keys,
    write_authority_keys,
)
from padsum.operations.certificates import CertificateAuthority, encode_pem, list_certified_hosts
from padsum.operations.hubs import HubChoice, choose_hubs
from padsum.operations.transaction import Transaction, complete_transaction, open_transaction
from padsum.protocol.authorities import AuthorityRecord, list_since_root
from padsum.protocol.operators import compute_key_digest, describe_certified_key, is_issued_by, is_read_only
from padsum.protocol.roster import IssuedKey, Roster, SignedRoster, find_conflict, sign_roster
from padsum.protocol.signing import Signer
from padsum.replication.machine.quorum import get_majority
from padsum.storage import list_directory, path_exists
from padsum.transport.pem import read_certificate, read_certificates

ADDED_DIRECTORY_NAME = "hospitals"
# Release 0.4.0 kept its last roster here. After a downgrade, the earlier release signed rosters without a key record.
RECORDED_ROSTER_FILE_NAME = "recorded-roster.json"


@dataclass(frozen=True)
class Authority:
    """`federation` is the resolved file with the servers' current addresses; the roster says who is still a member.

    `issuers` holds, by TLS directory name, this authority's certificate and then those of its known predecessors.
    """

    directory: Path
    federation: Federation
    key_store: KeyStore
    issuers: dict[str, list[x509.Certificate]]
    succession: tuple[AuthorityRecord, ...]
    dashboard_token: str = field(repr=False)

    @property
    def signer(self) -> Signer:
        return self.key_store.keys.signer

    @property
    def root_public_key(self) -> bytes:
        """The key that bundles trust. It stays the same in a rotation."""
        return list_since_root(self.succession)[0].public_key if self.succession else self.key_store.public_key

    def get_issuer(self, tls_directory_name: str) -> CertificateAuthority:
        return CertificateAuthority(
            self.issuers[tls_directory_name][0], self.key_store.keys.tls_keys[tls_directory_name]
        )

    def encode_trusted(self, tls_directory_name: str) -> bytes:
        """Return a bundle's authority.pem."""
        if self.succession:
            return encode_trusted(tls_directory_name, self.succession)
        return encode_pem(self.issuers[tls_directory_name][0])

    def write_keys(self, transaction: Transaction) -> None:
        write_authority_keys(transaction, self.directory, self.key_store.keys)
        for name, certificates in self.issuers.items():
            path = get_credentials(self.directory / name).authority_path
            transaction.write_file(path, b"".join(map(encode_pem, certificates)))

    def open_transaction(self) -> AbstractContextManager[Transaction]:
        """Return a transaction over the authority's directory and the bundles beside it."""
        return open_transaction(self.directory.parent, owner_path=self.directory)

    def issue_certificate(
        self,
        transaction: Transaction,
        tls_directory_name: str,
        node_name: str,
        public_key: ec.EllipticCurvePublicKey,
        hosts: Iterable[str],
        *,
        is_read_only: bool,
        etcd_serial: int,
    ) -> bytes:
        """Return a new certificate.pem, and record its certificate for renewal and revocation.

        etcd refuses certificates only by serial number, so one for etcd gets `etcd_serial`, which every copy can know.
        """
        serial_number = etcd_serial if tls_directory_name == ETCD_TLS_DIRECTORY_NAME else None
        lifetime = timedelta(days=self.federation.certificate_lifetime_days)
        issuer, previous = self.get_issuer(tls_directory_name), self.read_issued(tls_directory_name, node_name)
        certificate = issuer.issue_certificate(
            node_name, public_key, lifetime, hosts, is_read_only=is_read_only, serial_number=serial_number
        )
        issued = map(encode_pem, (certificate, *previous))
        transaction.write_file(self._get_issued_path(tls_directory_name, node_name), b"".join(issued))
        return encode_chain(certificate, tls_directory_name, self.succession)

    def reissue_certificate(
        self, transaction: Transaction, tls_directory_name: str, node_name: str, hosts: Iterable[str] | None = None
    ) -> bytes:
        """Certify the key of the latest certificate again, with the same access and by default the same hosts."""
        previous = self.read_issued(tls_directory_name, node_name)[0]
        if not isinstance(public_key := previous.public_key(), ec.EllipticCurvePublicKey):
            raise ConfigError(f"{self._get_issued_path(tls_directory_name, node_name)} does not certify an ECDSA key")
        hosts = list_certified_hosts(previous) if hosts is None else hosts
        return self.issue_certificate(
            transaction,
            tls_directory_name,
            node_name,
            public_key,
            hosts,
            is_read_only=is_read_only(previous),
            etcd_serial=previous.serial_number,
        )

    def read_issued(self, tls_directory_name: str, node_name: str) -> list[x509.Certificate]:
        """Return the certificates issued to `node_name`, the latest first. Raise ConfigError if one is damaged."""
        path = self._get_issued_path(tls_directory_name, node_name)
        if not path_exists(path):
            return []
        try:
            certificates = read_certificates(path)
            for certificate in certificates:
                if not any(is_issued_by(certificate, issuer) for issuer in self.issuers[tls_directory_name]):
                    raise ValueError("a certificate has another issuer")
            # The parser skips a section whose label is damaged.
            if max(map(path.read_bytes().count, (b"-----BEGIN", b"-----END"))) != len(certificates):
                raise ValueError("a section is no certificate")
        except (ConfigError, ValueError, x509.InvalidVersion):
            raise ConfigError(
                f"{path} is damaged: restore it from a backup, or replace it with "
                f"{tls_directory_name}/certificate.pem from the bundle of {node_name}"
            ) from None
        # A bundle's certificate.pem also holds the links between authorities.
        return [certificate for certificate in certificates if certificate.subject != certificate.issuer]

    def read_issued_key(self, signed_roster: SignedRoster, node_name: str) -> IssuedKey:
        """Return the latest key of `node_name`, which another copy of the authority may have certified."""
        if key := signed_roster.keys_by_name.get(node_name):
            return key
        if not (issued := self.read_issued(TLS_DIRECTORY_NAME, node_name)):
            raise ConfigError(f"{self.directory} has no record of the key of {node_name}: use its latest copy")
        return describe_certified_key(issued[0])

    def require_current_key(self, signed_roster: SignedRoster, node_name: str) -> None:
        """Raise ConfigError unless the latest certificate that is recorded here is for the key in use."""
        key, issued = self.read_issued_key(signed_roster, node_name), self.read_issued(TLS_DIRECTORY_NAME, node_name)
        if not issued or compute_key_digest(issued[0]) != key.key_digest:
            raise ConfigError(
                f"another copy of {self.directory} has certified the key of {node_name}: use that copy, "
                f"or run `padsum member replace-key` for {node_name}"
            )

    def require_current_addresses(self, roster: Roster, names: Container[str]) -> None:
        """Raise ConfigError if `federation` lacks the roster's address of one of the servers `names`."""
        addresses = {endpoint.name: endpoint.address for endpoint in list_server_endpoints(self.federation)}
        for endpoint in roster.list_endpoints("coordinator") + roster.list_endpoints("key-server"):
            if endpoint.name in names and endpoint.address != addresses.get(endpoint.name):
                raise ConfigError(
                    f"another copy of {self.directory} has moved {endpoint.name}: use that copy, or first repeat "
                    f"`padsum move-{endpoint.role} {self.directory.parent} {endpoint.node_id} {endpoint.address}`"
                )

    def require_current_hosts(self, roster: Roster, names: Container[str]) -> None:
        """A certificate names no port, so only another copy's move to a new host prevents a renewal."""
        for known in list_server_endpoints(self.federation):
            endpoint = roster.find_endpoint(known.name) if known.name in names else None
            if endpoint is not None and parse_address(endpoint.address).host != parse_address(known.address).host:
                self.require_current_addresses(roster, [known.name])

    def get_coordinator_majority(self) -> int:
        """While the number of coordinators changes, it is that of five."""
        count = len(self.read_roster().roster.list_endpoints("coordinator")) or len(self.federation.coordinators)
        return get_majority(count)

    def list_issued_names(self) -> list[str]:
        """Return the name of every node and operator that has ever been certified, in natural order."""
        names = [path.stem for path in list_directory(self.directory / TLS_DIRECTORY_NAMES[0] / "issued", "*.pem")]
        return sorted(
            {*names, *self.read_roster().keys_by_name}, key=lambda name: (name.rstrip("0123456789"), len(name), name)
        )

    def read_roster(self) -> SignedRoster:
        signed_roster = read_roster(self.directory / ROSTER_FILE_NAME, self.key_store.public_key)
        self.require_own_roster(signed_roster)
        return signed_roster

    def require_own_roster(self, signed_roster: SignedRoster) -> None:
        """Raise ConfigError if a successor of this authority has signed it."""
        succession = signed_roster.roster.authorities
        if succession != self.succession[: len(succession)] or (
            succession and self.succession[-1].public_key != self.key_store.public_key
        ):
            raise ConfigError(
                f"{self.directory} holds the keys of a former authority, which roster "
                f"version={signed_roster.roster.version} has retired: use the directory with the new keys, or if that "
                "is lost, run `padsum authority replace`"
            )

    def write_roster(self, transaction: Transaction, signed_roster: SignedRoster) -> SignedRoster:
        """Store the roster here and in the local operators' bundles. Do not publish it before the commit."""
        for path in (self.directory / ROSTER_FILE_NAME, *self.directory.parent.glob(f"operator-*/{ROSTER_FILE_NAME}")):
            transaction.write_file(path, msgspec.json.encode(signed_roster))
        return signed_roster

    def read_recorded_roster(self) -> SignedRoster:
        """Return the latest roster, or the one before it whose key record an earlier release has dropped."""
        latest, path = self.read_roster(), self.directory / RECORDED_ROSTER_FILE_NAME
        if latest.has_key_record or self.succession or not path_exists(path):
            return latest
        recorded = read_roster(path, self.key_store.public_key)
        return recorded if recorded.roster.version < latest.roster.version else latest

    def restore_key_record(self) -> None:
        """After such a downgrade, sign a roster that the nodes which were down meanwhile accept as a successor too."""
        if find_conflict(self.read_recorded_roster(), self.read_roster()):
            with self.open_transaction() as transaction:
                self.sign_next_roster(transaction, self.read_roster().roster)

    def choose_hubs(self, member_ids: Set[int]) -> HubChoice:
        def has_device(hospital_id: int) -> bool:
            try:
                return bool(self.read_hospital_spec(hospital_id).key_devices)
            except (PadsumError, OSError) as error:
                # This must not delay a revocation. A site with a device refuses new links by itself.
                warnings.warn(f"assuming that hospital-{hospital_id} has no key device: {error}", stacklevel=1)
                return False

        return choose_hubs(self.federation, member_ids, has_device)

    def sign_roster(
        self,
        transaction: Transaction,
        roster: Roster,
        keys: Iterable[IssuedKey] = (),
        removals: Iterable[tuple[str, int]] = (),
    ) -> SignedRoster:
        """Sign and store `roster`, with the hubs for its members."""
        roster = msgspec.structs.replace(roster, hub_ids=self.choose_hubs(roster.hospital_ids).hub_ids)
        return self.write_roster(transaction, sign_roster(roster, self.signer, keys, removals))

    def sign_next_roster(
        self, transaction: Transaction, roster: Roster, *new_keys: IssuedKey, removed_names: Iterable[str] = ()
    ) -> SignedRoster:
        previous, roster = self.read_recorded_roster(), msgspec.structs.replace(roster, version=roster.version + 1)
        keys = previous.keys_by_name | {key.name: key for key in new_keys}
        removals = previous.removals | {(name, roster.version) for name in removed_names}
        return self.sign_roster(transaction, roster, keys.values(), removals)

    def read_hospital_spec(self, hospital_id: int) -> HospitalSpec:
        """Return a hospital's table: from the federation file, or as `padsum member add` has recorded it."""
        if hospital_id < len(self.federation.hospitals):
            return self.federation.hospitals[hospital_id]
        path = self.directory / ADDED_DIRECTORY_NAME / f"{hospital_id}.toml"
        return (
            convert_table(keep_site_paths(read_table(path)), HospitalSpec, path)
            if path_exists(path)
            else HospitalSpec()
        )

    def write_hospital_spec(self, transaction: Transaction, hospital_id: int, spec: HospitalSpec) -> None:
        """The federation file cannot take the table, because its hospital count fixes the key servers' ranges."""
        transaction.write_file(
            self.directory / ADDED_DIRECTORY_NAME / f"{hospital_id}.toml", encode_table(build_table(spec))
        )

    def reload_federation(self) -> "Authority":
        """Call at the start of a transaction, because another command may have changed the file since it was read."""
        federation = load_federation(self.directory / FEDERATION_FILE_NAME)
        return replace(self, federation=match_server_counts(federation, self.read_roster().roster))

    def write_federation(self, transaction: Transaction, federation: Federation) -> None:
        transaction.write_file(self.directory / FEDERATION_FILE_NAME, encode_table(build_table(federation)))

    def _get_issued_path(self, tls_directory_name: str, node_name: str) -> Path:
        return self.directory / tls_directory_name / "issued" / f"{node_name}.pem"


def create_issuers(federation: Federation, keys: AuthorityKeys) -> dict[str, x509.Certificate]:
    """Return self-signed certificates with new names, by TLS directory name."""
    return {
        name: CertificateAuthority.create_self_signed(
            f"{federation.name} {name} {secrets.token_hex(4)}", key
        ).certificate
        for name, key in keys.tls_keys.items()
    }


def create_authority(
    transaction: Transaction, federation_directory: Path, federation: Federation, passphrase: str | None = None
) -> Authority:
    directory, keys = federation_directory / AUTHORITY_DIRECTORY_NAME, generate_authority_keys(passphrase)
    issuers = {name: [certificate] for name, certificate in create_issuers(federation, keys).items()}
    authority = Authority(directory, federation, KeyStore(directory, keys), issuers, (), secrets.token_urlsafe(24))
    authority.write_keys(transaction)
    transaction.write_file(directory / DASHBOARD_TOKEN_FILE_NAME, authority.dashboard_token.encode())
    authority.write_federation(transaction, federation)
    return authority


def sign_operator_key(config: OperatorConfig) -> bytes:
    """Return the signature by which an authority beside the bundle vouches for its key, or b"" if there is none."""
    directory = config.bundle_directory.parent / AUTHORITY_DIRECTORY_NAME
    if not os.access(directory / SIGNING_KEY_FILE_NAME, os.R_OK):
        return b""
    key_store = KeyStore(directory)
    key_digest = compute_key_digest(read_certificate(config.credentials.certificate_path))
    if read_roster(directory / ROSTER_FILE_NAME, key_store.public_key).refuses_key(config.name, key_digest):
        return b""
    try:
        return key_store.keys.signer.sign("operator", key_digest)
    except MissingPassphraseError:
        return b""


def load_authority(federation_directory: Path) -> Authority:
    complete_transaction(federation_directory)
    directory = federation_directory / AUTHORITY_DIRECTORY_NAME
    if not directory.is_dir():
        raise ConfigError(f"{directory} does not exist: expected the output directory of `padsum init`")
    return Authority(
        directory,
        load_federation(directory / FEDERATION_FILE_NAME),
        KeyStore(directory),
        {name: read_certificates(get_credentials(directory / name).authority_path) for name in TLS_DIRECTORY_NAMES},
        read_roster(directory / ROSTER_FILE_NAME).roster.authorities,
        (directory / DASHBOARD_TOKEN_FILE_NAME).read_text(),
    )
