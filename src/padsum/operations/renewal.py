"""Certificate renewal. A renewed certificate has the same key, so one file changes and no private key travels."""

from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric import ec

from padsum.config.nodes import TLS_DIRECTORY_NAMES, CoordinatorConfig, NodeConfig, check_bundle_owner
from padsum.errors import ConfigError
from padsum.operations.authority import Authority
from padsum.operations.certificates import encode_pem
from padsum.protocol.operators import get_common_name
from padsum.storage import create_directory, write_durably
from padsum.transport.pem import describe_expiry as describe_expiry
from padsum.transport.pem import format_time as format_time
from padsum.transport.pem import read_certificate, read_private_key
from padsum.transport.tls import Credentials, parse_identity

RENEWED_DIRECTORY_NAME = "renewed"


def list_credentials(config: NodeConfig) -> list[Credentials]:
    return [config.credentials, *([config.etcd_credentials] if isinstance(config, CoordinatorConfig) else [])]


def list_member_names(authority: Authority) -> list[str]:
    """Return the nodes and operators that hold a certificate, without the hospitals that have been removed."""
    hospital_ids = authority.read_roster().roster.hospital_ids
    identities = map(parse_identity, authority.list_issued_names())
    return [str(identity) for identity in identities if identity.role != "hospital" or identity.node_id in hospital_ids]


def renew_certificates(authority: Authority, node_name: str) -> Path:
    """Reissue the certificates of `node_name`, and return the path of one PEM file that holds them."""
    content = b""
    for tls_directory_name in TLS_DIRECTORY_NAMES:
        issued_path = authority.get_issued_path(tls_directory_name, node_name)
        if not issued_path.exists():
            continue
        previous = read_certificate(issued_path)
        public_key = previous.public_key()
        if not isinstance(public_key, ec.EllipticCurvePublicKey):
            raise ConfigError(f"{issued_path} does not certify an ECDSA key")
        renewed = encode_pem(
            authority.issue_certificate(tls_directory_name, node_name, public_key, _get_hosts(previous))
        )
        write_durably(issued_path, renewed)
        content += renewed
    output_path = authority.directory.parent / RENEWED_DIRECTORY_NAME / f"{node_name}.pem"
    create_directory(output_path.parent)
    write_durably(output_path, content)
    return output_path


def install_certificates(config: NodeConfig, renewed_path: Path) -> datetime:
    """Check the certificates in `renewed_path`, then replace those of the bundle. Return their expiry time."""
    check_bundle_owner(config)
    try:
        certificates = x509.load_pem_x509_certificates(renewed_path.read_bytes())
    except ValueError:
        raise ConfigError(f"{renewed_path} is not a file written by `padsum certificate renew`") from None
    credentials_by_issuer = {
        read_certificate(paths.authority_path).subject: paths for paths in list_credentials(config)
    }
    for certificate in certificates:
        if certificate.issuer not in credentials_by_issuer:
            raise ConfigError(f"{renewed_path} was not issued for {config.name} by this federation's authority")
        check_certificate(certificate, renewed_path, credentials_by_issuer[certificate.issuer], config.name)
    for certificate in certificates:
        write_durably(credentials_by_issuer[certificate.issuer].certificate_path, encode_pem(certificate))
    return min(certificate.not_valid_after_utc for certificate in certificates)


def check_certificate(certificate: x509.Certificate, path: Path, credentials: Credentials, node_name: str) -> None:
    """Raise ConfigError unless `certificate`, read from `path`, is valid now for `node_name` and its private key."""
    if (common_name := get_common_name(certificate)) != node_name:
        raise ConfigError(f"{path} certifies {common_name!r}; expected {node_name!r}")
    try:
        certificate.verify_directly_issued_by(read_certificate(credentials.authority_path))
    except (ValueError, TypeError, InvalidSignature):
        raise ConfigError(f"{path} was not issued by {credentials.authority_path}") from None
    if certificate.public_key() != read_private_key(credentials.private_key_path).public_key():
        raise ConfigError(f"{path} does not certify the key in {credentials.private_key_path}")
    if not certificate.not_valid_before_utc <= datetime.now(UTC) <= certificate.not_valid_after_utc:
        raise ConfigError(
            f"{path} is valid only from {format_time(certificate.not_valid_before_utc)} to "
            f"{format_time(certificate.not_valid_after_utc)}: check the clock, or run `padsum certificate renew`"
        )


def check_credentials(config: NodeConfig) -> datetime:
    """Check every certificate of a bundle, and return the earliest expiry time."""
    if config.role == "hospital" and not (key_path := config.credentials.private_key_path).exists():
        raise ConfigError(
            f"{key_path} does not exist; if {config.name} was enrolled by request, "
            "copy this bundle's content into the directory from `padsum certificate request`, and use that one"
        )
    expiry_times = []
    for credentials in list_credentials(config):
        certificate = read_certificate(credentials.certificate_path)
        check_certificate(certificate, credentials.certificate_path, credentials, config.name)
        expiry_times.append(certificate.not_valid_after_utc)
    return min(expiry_times)


def _get_hosts(certificate: x509.Certificate) -> list[str]:
    try:
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    except x509.ExtensionNotFound:
        return []
    return [str(name.value) for name in names]
