"""Gives a federation a new authority, which certifies the members' existing keys. Each change is one transaction."""

import dataclasses
import secrets
from collections.abc import Iterable, Mapping
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from padsum.config.address import parse_address, parse_ip_address
from padsum.config.dashboard_tokens import PERSONAL_PREFIX, list_shared_tokens, revoke_shared_tokens
from padsum.config.federation import Federation
from padsum.config.nodes import (
    AUTHORITY_DIRECTORY_NAME,
    CONFIG_FILE_NAME,
    DASHBOARD_TOKEN_FILE_NAME,
    ETCD_TLS_DIRECTORY_NAME,
    TLS_DIRECTORY_NAME,
    NodeConfig,
    OperatorConfig,
    get_credentials,
    load_node_config,
)
from padsum.errors import ConfigError
from padsum.operations.addresses import list_server_endpoints
from padsum.operations.adoption import write_adoption
from padsum.operations.authority import Authority, create_issuers
from padsum.operations.authority_keys import KeyStore, generate_authority_keys
from padsum.operations.bundles import list_hosts
from padsum.operations.certificates import CertificateAuthority, encode_der, generate_private_key, list_certified_hosts
from padsum.operations.renewal import list_member_names
from padsum.operations.transaction import Transaction, open_transaction
from padsum.protocol.authorities import AuthorityRecord, endorse_authority, get_version_range
from padsum.protocol.operators import (
    OPERATOR_NAME_PREFIX,
    compute_public_key_digest,
    describe_certified_key,
    get_common_name,
    is_certified,
    is_read_only,
)
from padsum.protocol.roster import IssuedKey, SignedRoster, derive_etcd_serial, encode_renewals
from padsum.storage import path_exists
from padsum.transport.pem import read_certificates
from padsum.transport.tls import IDENTITY_PATTERN, parse_identity


@dataclasses.dataclass(frozen=True)
class Handover:
    """`missing_names` are the members whose certificate is unknown, so that they got no new one."""

    signed_roster: SignedRoster
    missing_names: list[str]


def rotate_authority(authority: Authority) -> Handover:
    """Replace the keys by new ones, which the old ones endorse. The passphrase stays."""
    with authority.open_transaction() as transaction:
        former, previous = authority.reload_federation(), authority.read_roster()
        former.require_current_hosts(previous.roster, list_member_names(former))
        keys, issuer = generate_authority_keys(former.key_store.keys.passphrase), former.get_issuer(TLS_DIRECTORY_NAME)
        tls_key = keys.tls_keys[TLS_DIRECTORY_NAME]
        certificates = create_issuers(former.federation, keys)
        name = get_common_name(issuer.certificate)
        certificates[TLS_DIRECTORY_NAME] = CertificateAuthority.create_self_signed(name, tls_key).certificate
        record = replace(
            _build_record(keys.signer.public_key, certificates),
            link_certificate=encode_der(issuer.certify_successor(tls_key.public_key())),
        )
        first = _build_record(former.signer.public_key, {name: items[0] for name, items in former.issuers.items()})
        successor = dataclasses.replace(
            former,
            key_store=KeyStore(former.directory, keys),
            issuers={name: [certificate, *former.issuers[name]] for name, certificate in certificates.items()},
            succession=(*(former.succession or [first]), endorse_authority(record, former.signer)),
        )
        issued = [item for name in former.list_issued_names() for item in former.read_issued(TLS_DIRECTORY_NAME, name)]
        handover = _hand_over(transaction, successor, previous, issued, former.read_recorded_roster())
        for name in handover.missing_names:
            # Any other member can go on with its certificate. etcd accepts none from a former authority.
            if name.startswith("coordinator-") or name not in previous.keys_by_name:
                raise ConfigError(
                    f"another copy of {former.directory} has certified the key of {name}: use that copy, "
                    f"or first run `padsum member replace-key` for {name}"
                )
    return handover


def replace_authority(
    operator: OperatorConfig,
    federation: Federation,
    previous: SignedRoster,
    certificate_paths: Iterable[Path] = (),
    *,
    passphrase: str | None = None,
    allows_missing: bool = False,
    min_next_hospital_id: int = 0,
) -> Handover:
    """Write a new authority beside the bundle of `operator`, and adopt it in every bundle there.

    It needs no former private key. `previous` is the verified roster from which it continues.
    """
    federation_directory = operator.bundle_directory.parent
    directory, keys = federation_directory / AUTHORITY_DIRECTORY_NAME, generate_authority_keys(passphrase)
    with open_transaction(federation_directory, owner_path=operator.bundle_directory) as transaction:
        certificates = create_issuers(federation, keys)
        issuers = {
            name: _read_certificates([get_credentials(directory / name).authority_path]) for name in certificates
        }
        first_certificate = read_certificates(operator.credentials.authority_path)[-1]
        first = AuthorityRecord(operator.federation_key, encode_der(first_certificate), b"")
        succession = (*(previous.roster.authorities or [first]), _build_record(keys.signer.public_key, certificates))
        issuers = {name: [certificate, *issuers[name]] for name, certificate in certificates.items()}
        known_tokens = list_shared_tokens(federation_directory)
        if (token := operator.load_dashboard_token()).startswith(PERSONAL_PREFIX):
            # New bundles get the authority's token, and operators replace it if it is revoked.
            known_tokens.add(token := secrets.token_urlsafe(24))
        successor = Authority(directory, federation, KeyStore(directory, keys), issuers, succession, token)
        transaction.write_file(directory / DASHBOARD_TOKEN_FILE_NAME, token.encode())
        successor.write_federation(transaction, federation)
        paths = [*directory.glob(f"{TLS_DIRECTORY_NAME}/issued/*.pem"), *certificate_paths]
        paths += federation_directory.glob(f"*/{TLS_DIRECTORY_NAME}/certificate.pem")
        renewals = [x509.load_der_x509_certificate(items[0]) for items in previous.roster.read_renewals().values()]
        known = [
            certificate
            for certificate in (*_read_certificates(paths), *renewals)
            if IDENTITY_PATTERN.fullmatch(get_common_name(certificate))
            and is_certified(certificate, first_certificate, previous.roster)
            and not _lacks_current_host(certificate, previous)
        ]
        handover = _hand_over(transaction, successor, previous, known, previous, min_next_hospital_id, known_tokens)
        if handover.missing_names and not allows_missing:
            raise ConfigError(
                f"the certificates of {', '.join(handover.missing_names)} are unknown: put each site's "
                f"{TLS_DIRECTORY_NAME}/certificate.pem into a directory, and pass it as --certificates; or pass "
                "--allow-missing, and then run `padsum member replace-key` for each"
            )
        for path in sorted(federation_directory.glob(f"*/{CONFIG_FILE_NAME}")):
            if (config := load_node_config(path.parent, NodeConfig)).federation_key == operator.federation_key:
                write_adoption(transaction, config, handover.signed_roster)
    return handover


def _build_record(public_key: bytes, certificates: Mapping[str, x509.Certificate]) -> AuthorityRecord:
    return AuthorityRecord(
        public_key, encode_der(certificates[TLS_DIRECTORY_NAME]), encode_der(certificates[ETCD_TLS_DIRECTORY_NAME])
    )


def _read_certificates(paths: Iterable[Path]) -> list[x509.Certificate]:
    """Skip the files without a certificate. The members that then lack one are named later."""
    return [
        certificate
        for path in paths
        if path_exists(path) and b"-----BEGIN CERTIFICATE" in path.read_bytes()
        for certificate in read_certificates(path)
    ]


def _lacks_current_host(certificate: x509.Certificate, signed_roster: SignedRoster) -> bool:
    """Return whether it is a server's certificate from before a move."""
    if (endpoint := signed_roster.roster.find_endpoint(get_common_name(certificate))) is None:
        return False
    host = parse_address(endpoint.address).host
    return str(parse_ip_address(host) or host) not in list_certified_hosts(certificate)


def _hand_over(
    transaction: Transaction,
    successor: Authority,
    previous: SignedRoster,
    certificates: Iterable[x509.Certificate],
    recorded: SignedRoster,
    min_next_hospital_id: int = 0,
    revoked_tokens: Iterable[str] = (),
) -> Handover:
    """Certify the valid keys among `certificates`, and sign the first roster. `recorded` has the key record."""
    roster, current = previous.roster, dict[str, x509.Certificate]()
    inherited_keys = dict.fromkeys(recorded.statement.keys)
    for certificate in sorted(certificates, key=lambda item: item.not_valid_before_utc):
        key = describe_certified_key(certificate)
        if roster.excludes_key(key):
            # `padsum job update` checks a revoked operator's signature before it signs the job again.
            if key.name.startswith(OPERATOR_NAME_PREFIX):
                inherited_keys[key] = None
        elif not recorded.refuses_key(key.name, key.key_digest) and not _is_unlisted(key, previous):
            if current.setdefault(key.name, certificate).public_key() != certificate.public_key():
                raise ConfigError(f"two different keys are certified for {key.name}; ask that site for its own")
            current[key.name], inherited_keys[key] = certificate, None
    renewals = {name: _certify_member(transaction, successor, name, item) for name, item in current.items()}
    member_names = _list_member_names(successor.federation, recorded, filter(roster.excludes_key, inherited_keys))
    missing_names = [name for name in member_names if name not in current]
    for name in missing_names:
        if name not in recorded.keys_by_name:
            # The record of a key that nobody holds lets `member replace-key` and `member remove` find the member.
            _certify_member(transaction, successor, name, None)
    successor.write_keys(transaction)
    roster = replace(
        revoke_shared_tokens(roster, *revoked_tokens),
        version=get_version_range(successor.succession).start + 1,
        next_hospital_id=max(roster.next_hospital_id, min_next_hospital_id),
        authorities=successor.succession,
        inherited_keys=tuple(inherited_keys),
        renewals=encode_renewals(renewals),
    )
    return Handover(
        successor.sign_roster(transaction, roster, recorded.statement.keys, recorded.removals), missing_names
    )


def _is_unlisted(key: IssuedKey, signed_roster: SignedRoster) -> bool:
    """The roster may precede the addition of a member, whose ID the new authority then gives to another."""
    identity, roster = parse_identity(key.name), signed_roster.roster
    listed_ids = {
        "hospital": roster.hospital_ids,
        "coordinator": {member.member_id for member in roster.coordinators},
        "aggregator": roster.aggregator_ids,
    }
    return identity.role in listed_ids and identity.node_id not in listed_ids[identity.role]


def _list_member_names(
    federation: Federation, signed_roster: SignedRoster, revoked_keys: Iterable[IssuedKey]
) -> list[str]:
    """Return those that the roster or the federation file names. Releases up to 0.3.0 recorded no removal by name."""
    roster, removed_names = signed_roster.roster, dict(signed_roster.removals)
    names = [f"hospital-{key}" for key in sorted(roster.hospital_ids)] + [item.name for item in roster.coordinators]
    names += [f"aggregator-{key}" for key in sorted(roster.aggregator_ids)]
    key_servers = roster.list_endpoints("key-server") or list_server_endpoints(federation)
    names += [item.name for item in key_servers if item.role == "key-server" and item.name not in removed_names]
    operator_names = (OPERATOR_NAME_PREFIX + name for name in (*federation.operators, *federation.read_only_operators))
    former_names = {*removed_names, *(key.name for key in revoked_keys)}
    names += [name for name in operator_names if name not in former_names]
    return list(dict.fromkeys((*names, *signed_roster.keys_by_name)))


def _certify_member(
    transaction: Transaction, successor: Authority, name: str, certificate: x509.Certificate | None
) -> tuple[bytes, ...]:
    """Return its new DER certificates. Without `certificate`, they are for a new key that is not kept."""
    public_key = generate_private_key().public_key() if certificate is None else certificate.public_key()
    if not isinstance(public_key, ec.EllipticCurvePublicKey):
        raise ConfigError(f"the certificate of {name} does not certify an ECDSA key")
    hosts = [] if certificate is None else list_certified_hosts(certificate)
    serial = derive_etcd_serial(compute_public_key_digest(public_key))
    is_reader = certificate is not None and is_read_only(certificate)
    issued = [
        successor.issue_certificate(
            transaction, TLS_DIRECTORY_NAME, name, public_key, hosts, is_read_only=is_reader, etcd_serial=serial
        )
    ]
    if name.startswith("coordinator-"):
        recorded = successor.read_issued(TLS_DIRECTORY_NAME, name)
        is_recorded = recorded and (recorded[0].public_key(), list_certified_hosts(recorded[0])) == (public_key, hosts)
        if is_recorded and successor.read_issued(ETCD_TLS_DIRECTORY_NAME, name):
            issued.append(successor.reissue_certificate(transaction, ETCD_TLS_DIRECTORY_NAME, name))
        else:
            hosts = list_hosts(successor.federation, parse_identity(name))[ETCD_TLS_DIRECTORY_NAME]
            issued.append(
                successor.issue_certificate(
                    transaction,
                    ETCD_TLS_DIRECTORY_NAME,
                    name,
                    public_key,
                    hosts,
                    is_read_only=False,
                    etcd_serial=serial,
                )
            )
    return tuple(encode_der(x509.load_pem_x509_certificate(content)) for content in issued)
