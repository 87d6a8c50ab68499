"""Certificate and key files, their expiry, and revocation lists."""

from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from padsum.errors import ConfigError
from padsum.storage import convert_read_error

EXPIRY_WARNING_PERIOD = timedelta(days=30)

PrivateKey = ec.EllipticCurvePrivateKey


def read_private_key(path: Path) -> PrivateKey:
    try:
        private_key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except OSError as error:
        raise convert_read_error(path, error) from None
    except (ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise ConfigError(f"{path} is not an unencrypted PEM private key") from error
    if not isinstance(private_key, PrivateKey):
        raise ConfigError(f"{path} is not an ECDSA private key")
    return private_key


def read_certificate(path: Path) -> x509.Certificate:
    return read_certificates(path)[0]


def read_certificates(path: Path) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(path.read_bytes())
    except OSError as error:
        raise convert_read_error(path, error) from None
    except ValueError as error:
        raise ConfigError(f"{path} is not a PEM certificate") from error


def describe_expiry(expires_at: datetime) -> str | None:
    """Return a warning if `expires_at` is less than EXPIRY_WARNING_PERIOD away."""
    remaining = expires_at - datetime.now(UTC)
    if remaining >= EXPIRY_WARNING_PERIOD:
        return None
    return (
        f"the certificate expires in {remaining / timedelta(days=1):.1f} days, at {format_time(expires_at)}: "
        "run `padsum certificate renew`"
    )


def format_time(time: datetime) -> str:
    return f"{time:%Y-%m-%d %H:%M} UTC"


def build_revocation_list(serial_numbers: Iterable[str]) -> bytes:
    """Return a DER CRL of hexadecimal `serial_numbers` for etcd, which reads neither its issuer nor its signature."""
    now = datetime.now(UTC)
    builder = x509.CertificateRevocationListBuilder().issuer_name(x509.Name.from_rfc4514_string("CN=padsum"))
    for serial_number in serial_numbers:
        revoked = x509.RevokedCertificateBuilder().serial_number(int(serial_number, 16)).revocation_date(now)
        builder = builder.add_revoked_certificate(revoked.build())
    builder = builder.last_update(now).next_update(now + timedelta(days=20 * 365))
    signed = builder.sign(ec.generate_private_key(ec.SECP256R1()), hashes.SHA256())
    return signed.public_bytes(serialization.Encoding.DER)
