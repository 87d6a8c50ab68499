"""X.509 certificate authorities, certificates and certificate requests (ECDSA P-256)."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from padsum.config.address import parse_ip_address
from padsum.protocol.operators import READ_ONLY_UNIT
from padsum.transport.pem import PrivateKey

AUTHORITY_LIFETIME = timedelta(days=20 * 365)
# A certificate is valid from before it is issued, so that a site with a slow clock accepts it. An authority's is
# valid for AUTHORITY_LIFETIME before, so that a renewal can correct the certificates from a clock that was ahead.
BACKDATING = timedelta(days=1)


def generate_private_key() -> PrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def encode_private_key(private_key: PrivateKey) -> bytes:
    return private_key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def encode_pem(document: x509.Certificate | x509.CertificateSigningRequest) -> bytes:
    return document.public_bytes(serialization.Encoding.PEM)


def encode_der(certificate: x509.Certificate) -> bytes:
    return certificate.public_bytes(serialization.Encoding.DER)


def list_certified_hosts(certificate: x509.Certificate) -> list[str]:
    try:
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    except x509.ExtensionNotFound:
        return []
    return [str(name.value) for name in names]


def _build_name(common_name: str, *, is_read_only: bool = False) -> x509.Name:
    units = [x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, READ_ONLY_UNIT)] if is_read_only else []
    return x509.Name([*units, x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


@dataclass(frozen=True)
class CertificateAuthority:
    certificate: x509.Certificate
    private_key: PrivateKey = field(repr=False)

    @classmethod
    def create_self_signed(cls, common_name: str, private_key: PrivateKey | None = None) -> "CertificateAuthority":
        private_key, subject = private_key or generate_private_key(), _build_name(common_name)
        builder = _start_certificate(subject, private_key.public_key(), AUTHORITY_LIFETIME, is_authority=True)
        builder = builder.issuer_name(subject).serial_number(x509.random_serial_number())
        return cls(builder.sign(private_key, hashes.SHA256()), private_key)

    def certify_successor(self, public_key: ec.EllipticCurvePublicKey) -> x509.Certificate:
        """Certify a new key for this authority's own name. Path lengths omit such a link (RFC 5280, 4.2.1.9)."""
        return self._sign(
            _start_certificate(self.certificate.subject, public_key, AUTHORITY_LIFETIME, is_authority=True)
        )

    def issue_certificate(
        self,
        common_name: str,
        public_key: ec.EllipticCurvePublicKey,
        lifetime: timedelta,
        hosts: Iterable[str] = (),
        *,
        is_read_only: bool = False,
        serial_number: int | None = None,
    ) -> x509.Certificate:
        """Certify `public_key` as a TLS client and, only if `hosts` is not empty, as a server at those hosts."""
        builder = _start_certificate(
            _build_name(common_name, is_read_only=is_read_only), public_key, lifetime, is_authority=False
        )
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if alternative_names := [_build_alternative_name(host) for host in dict.fromkeys(hosts)]:
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
            builder = builder.add_extension(x509.SubjectAlternativeName(alternative_names), critical=False)
        return self._sign(builder.add_extension(x509.ExtendedKeyUsage(usages), critical=False), serial_number)

    def _sign(self, builder: x509.CertificateBuilder, serial_number: int | None = None) -> x509.Certificate:
        key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.private_key.public_key())
        return (
            builder.issuer_name(self.certificate.subject)
            .serial_number(serial_number or x509.random_serial_number())
            .add_extension(key_identifier, critical=False)
            .sign(self.private_key, hashes.SHA256())
        )


def _build_alternative_name(host: str) -> x509.GeneralName:
    ip_address = parse_ip_address(host)
    return x509.DNSName(host) if ip_address is None else x509.IPAddress(ip_address)


def _start_certificate(
    subject: x509.Name, public_key: ec.EllipticCurvePublicKey, lifetime: timedelta, *, is_authority: bool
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
        .subject_name(subject)
        .public_key(public_key)
        .not_valid_before(now - (AUTHORITY_LIFETIME if is_authority else BACKDATING))
        .not_valid_after(now + lifetime)
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )
