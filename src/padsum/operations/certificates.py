"""X.509 certificate authorities, certificates and certificate requests (ECDSA P-256)."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from padsum.config.address import parse_ip_address
from padsum.errors import ConfigError

AUTHORITY_LIFETIME = timedelta(days=20 * 365)
# A certificate is valid from before it is issued, so that a site with a slow clock accepts it.
BACKDATING = timedelta(days=1)

PrivateKey = ec.EllipticCurvePrivateKey


def generate_private_key() -> PrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def encode_private_key(private_key: PrivateKey) -> bytes:
    return private_key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def encode_pem(document: x509.Certificate | x509.CertificateSigningRequest) -> bytes:
    return document.public_bytes(serialization.Encoding.PEM)


def read_private_key(path: Path) -> PrivateKey:
    try:
        private_key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except OSError as error:
        raise ConfigError(f"{path}: {error.strerror}") from None
    except (ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise ConfigError(f"{path} is not an unencrypted PEM private key") from error
    if not isinstance(private_key, PrivateKey):
        raise ConfigError(f"{path} is not an ECDSA private key")
    return private_key


def read_certificate(path: Path) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(path.read_bytes())
    except OSError as error:
        raise ConfigError(f"{path}: {error.strerror}") from None
    except ValueError as error:
        raise ConfigError(f"{path} is not a PEM certificate") from error


def get_common_name(document: x509.Certificate | x509.CertificateSigningRequest) -> str:
    return ",".join(str(name.value) for name in document.subject.get_attributes_for_oid(NameOID.COMMON_NAME))


def build_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


@dataclass(frozen=True)
class CertificateAuthority:
    certificate: x509.Certificate
    private_key: PrivateKey = field(repr=False)

    @classmethod
    def create(cls, common_name: str) -> "CertificateAuthority":
        private_key = generate_private_key()
        builder = _start_certificate(common_name, private_key.public_key(), AUTHORITY_LIFETIME, is_authority=True)
        return cls(builder.issuer_name(build_name(common_name)).sign(private_key, hashes.SHA256()), private_key)

    def issue_certificate(
        self, common_name: str, public_key: ec.EllipticCurvePublicKey, lifetime: timedelta, hosts: Iterable[str] = ()
    ) -> x509.Certificate:
        """Certify `public_key` as a TLS client and, only if `hosts` is not empty, as a server at those hosts."""
        builder = _start_certificate(common_name, public_key, lifetime, is_authority=False)
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if alternative_names := [_build_alternative_name(host) for host in dict.fromkeys(hosts)]:
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
            builder = builder.add_extension(x509.SubjectAlternativeName(alternative_names), critical=False)
        key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.private_key.public_key())
        return (
            builder.issuer_name(self.certificate.subject)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(key_identifier, critical=False)
            .sign(self.private_key, hashes.SHA256())
        )


def _build_alternative_name(host: str) -> x509.GeneralName:
    ip_address = parse_ip_address(host)
    return x509.DNSName(host) if ip_address is None else x509.IPAddress(ip_address)


def _start_certificate(
    common_name: str, public_key: ec.EllipticCurvePublicKey, lifetime: timedelta, *, is_authority: bool
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(build_name(common_name))
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - BACKDATING)
        .not_valid_after(now + lifetime)
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )
