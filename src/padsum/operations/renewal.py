"""Certificate renewal. A renewed certificate has the same key, so one file changes and no private key travels."""

from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from msgspec.structs import replace

from padsum.config.nodes import (
    CONFIG_FILE_NAME,
    TLS_DIRECTORY_NAME,
    TLS_DIRECTORY_NAMES,
    NodeConfig,
    check_bundle_owner,
    load_node_config,
    read_latest_roster,
    read_roster,
)
from padsum.config.trust import InvalidRenewalError, encode_chain, encode_trusted, install_trust, list_credentials
from padsum.errors import ConfigError
from padsum.operations.authority import Authority
from padsum.operations.certificates import encode_der, list_certified_hosts
from padsum.operations.transaction import open_transaction
from padsum.protocol.operators import get_common_name, is_issued_by
from padsum.protocol.roster import encode_renewals, find_conflict
from padsum.storage import path_exists
from padsum.transport.pem import format_time, read_certificate, read_certificates, read_private_key
from padsum.transport.tls import Credentials

RENEWED_DIRECTORY_NAME = "renewed"


class ValidityPeriodError(ConfigError):
    """A certificate is not valid at the time of this machine's clock."""


def list_member_names(authority: Authority) -> list[str]:
    """Return the nodes and operators that hold a certificate, without those that are removed or revoked."""
    signed_roster = authority.read_roster()
    keys = (authority.read_issued_key(signed_roster, name) for name in authority.list_issued_names())
    return [key.name for key in keys if not signed_roster.roster.excludes_key(key)]


def get_renewed_path(authority: Authority, node_name: str) -> Path:
    return authority.directory.parent / RENEWED_DIRECTORY_NAME / f"{node_name}.pem"


def renew_certificates(authority: Authority, node_names: Sequence[str] = ()) -> list[str]:
    """Reissue the certificates of `node_names`, by default of all members, each into one file. Return the names."""
    with authority.open_transaction() as transaction:
        signed_roster, member_names = authority.read_roster(), list_member_names(authority)
        for node_name in (renewed_names := list(dict.fromkeys(node_names or member_names))):
            if node_name not in member_names:
                raise ConfigError(f"node={node_name!r} is not a member of {authority.federation.name}")
            authority.require_current_key(signed_roster, node_name)
            authority.require_current_hosts(signed_roster.roster, [node_name])
            tls_names = [name for name in TLS_DIRECTORY_NAMES if authority.read_issued(name, node_name)]
            content = b"".join(authority.reissue_certificate(transaction, name, node_name) for name in tls_names)
            transaction.write_file(get_renewed_path(authority, node_name), content, is_public=True)
    return renewed_names


def sign_renewals(authority: Authority, node_names: Sequence[str]) -> None:
    """Sign a roster that carries the latest certificates of `node_names`, and still the earlier renewals of others."""
    with authority.open_transaction() as transaction:
        roster, member_names = authority.read_roster().roster, set(list_member_names(authority))
        renewals = {name: items for name, items in roster.read_renewals().items() if name in member_names}
        for node_name in node_names:
            records = (authority.read_issued(name, node_name) for name in TLS_DIRECTORY_NAMES)
            renewals[node_name] = tuple(encode_der(issued[0]) for issued in records if issued)
        authority.sign_next_roster(transaction, replace(roster, renewals=encode_renewals(renewals)))


def install_local_renewals(authority: Authority, node_names: Sequence[str]) -> list[NodeConfig]:
    """Install the renewals in the bundles beside the authority that hold the certified key, and return those.

    A bundle whose key is at its site gets them too, since `padsum join` copies its certificates.
    """
    configs, signed_roster = [], authority.read_roster()
    for node_name in node_names:
        if path_exists(authority.directory.parent / node_name / CONFIG_FILE_NAME):
            config = load_node_config(authority.directory.parent / node_name, NodeConfig)
            try:
                install_trust(config, signed_roster)
            except InvalidRenewalError:
                # A wrong clock has dated them. A bundle that lacks that rotation gets it in the next roster.
                if read_certificate(config.credentials.authority_path) != authority.issuers[TLS_DIRECTORY_NAME][0]:
                    continue
            config = load_node_config(config.bundle_directory, NodeConfig)
            renewed_path, key_path = get_renewed_path(authority, node_name), config.credentials.private_key_path
            if (
                path_exists(key_path)
                and read_private_key(key_path).public_key() == read_certificate(renewed_path).public_key()
            ):
                install_certificates(config, renewed_path)
                configs.append(config)
            else:
                _write_certificates(config, _read_renewed(renewed_path))
    return configs


def install_certificates(config: NodeConfig, renewed_path: Path) -> datetime:
    """Check the certificates in `renewed_path`, then replace those of the bundle. Return their expiry time."""
    certificates = _read_renewed(renewed_path)
    credentials_by_issuer = _get_credentials_by_issuer(config)
    for certificate in certificates:
        paths = credentials_by_issuer.get(certificate.issuer)
        if paths is None or not is_issued_by(certificate, read_certificate(paths.authority_path)):
            raise ConfigError(
                f"{renewed_path} was not issued for {config.name} by this federation's authority; if this site has "
                "missed a rotation, first install the authority's roster.json"
            )
        check_certificate(certificate, renewed_path, paths, config)
        _check_hosts(certificate, renewed_path, paths)
    _write_certificates(config, certificates)
    return min(certificate.not_valid_after_utc for certificate in certificates)


def install_roster_certificates(config: NodeConfig, roster_path: Path) -> datetime:
    """Install the rotations and renewals in a roster file. Return the certificates' expiry time."""
    signed_roster = read_roster(roster_path, config.authority_public_key)
    if conflict := find_conflict(read_latest_roster(config), signed_roster):
        raise ConfigError(f"{roster_path}: {conflict}")
    check_bundle_owner(config.bundle_directory)
    install_trust(config, signed_roster)
    return check_credentials(load_node_config(config.bundle_directory, NodeConfig))


def _read_renewed(path: Path) -> list[x509.Certificate]:
    """Omit the links between authorities, which the bundle takes from its roster."""
    certificates = read_certificates(path)
    return [certificate for certificate in certificates if certificate.subject != certificate.issuer] or certificates


def _get_credentials_by_issuer(config: NodeConfig) -> dict[x509.Name, Credentials]:
    return {read_certificate(paths.authority_path).subject: paths for paths in list_credentials(config)}


def _write_certificates(config: NodeConfig, certificates: Sequence[x509.Certificate]) -> None:
    credentials_by_issuer = _get_credentials_by_issuer(config)
    with open_transaction(config.bundle_directory) as transaction:
        for certificate in certificates:
            if (paths := credentials_by_issuer.get(certificate.issuer)) is not None:
                path = paths.certificate_path
                transaction.write_file(path, encode_chain(certificate, path.parent.name, config.roster.authorities))


def _check_hosts(certificate: x509.Certificate, path: Path, credentials: Credentials) -> None:
    """A renewal from before a move certifies the former address. A damaged installed file may still be replaced."""
    try:
        installed = read_certificate(credentials.certificate_path)
    except ConfigError:
        return
    missing_hosts = set(list_certified_hosts(installed)) - set(list_certified_hosts(certificate))
    if missing_hosts and certificate.not_valid_before_utc < installed.not_valid_before_utc:
        raise ConfigError(
            f"{path} is older than the installed certificate, and lacks hosts={sorted(missing_hosts)}: "
            "run `padsum certificate renew` again"
        )


def check_certificate(certificate: x509.Certificate, path: Path, credentials: Credentials, config: NodeConfig) -> None:
    """Raise ConfigError unless `certificate`, read from `path`, is valid now for this node and its private key."""
    if (common_name := get_common_name(certificate)) != config.name:
        raise ConfigError(f"{path} certifies {common_name!r}; expected {config.name!r}")
    issuers = read_certificates(credentials.authority_path)
    if succession := config.roster.authorities:
        issuers += x509.load_pem_x509_certificates(encode_trusted(credentials.authority_path.parent.name, succession))
    if not any(is_issued_by(certificate, issuer) for issuer in issuers):
        raise ConfigError(f"{path} was not issued by {credentials.authority_path}")
    if certificate.public_key() != read_private_key(credentials.private_key_path).public_key():
        raise ConfigError(f"{path} does not certify the key in {credentials.private_key_path}")
    if not certificate.not_valid_before_utc <= datetime.now(UTC) <= certificate.not_valid_after_utc:
        raise ValidityPeriodError(
            f"{path} is valid only from {format_time(certificate.not_valid_before_utc)} to "
            f"{format_time(certificate.not_valid_after_utc)}: check the clock, or run `padsum certificate renew`"
        )


def has_current_certificate(config: NodeConfig) -> bool:
    """Return False if the bundle's certificate is from a former authority."""
    paths = config.credentials
    return is_issued_by(read_certificate(paths.certificate_path), read_certificate(paths.authority_path))


def check_credentials(config: NodeConfig) -> datetime:
    """Check every certificate of a bundle, and return the earliest expiry time."""
    if not path_exists(key_path := config.credentials.private_key_path):
        raise ConfigError(
            f"{key_path} does not exist; if {config.name} was enrolled by request, "
            "pass this bundle to `padsum join` at the site"
        )
    if config.is_revoked(roster := read_latest_roster(config).roster):
        raise ConfigError(f"the key of {config.name} is revoked in roster version={roster.version}")
    expiry_times = []
    for credentials in list_credentials(config):
        certificate = read_certificate(credentials.certificate_path)
        check_certificate(certificate, credentials.certificate_path, credentials, config)
        expiry_times.append(certificate.not_valid_after_utc)
    return min(expiry_times)
