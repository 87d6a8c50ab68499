"""Enrolment by certificate request, so that a member's private keys never leave its site.

A request is a PKCS #10 file. Its key is the site's TLS key, and its subject's UID is the site's Ed25519 public key.
"""

import hashlib
from dataclasses import dataclass
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from padsum.config.nodes import CONFIG_FILE_NAME, SIGNING_KEY_FILE_NAME, TLS_DIRECTORY_NAME, get_credentials
from padsum.errors import ConfigError, PadsumError
from padsum.operations.certificates import encode_pem, encode_private_key, generate_private_key
from padsum.operations.limits import Limits, read_accepted_limits, write_limits
from padsum.operations.transaction import Transaction, open_transaction
from padsum.protocol.signing import Signer, generate_signing_key
from padsum.storage import create_directory, path_exists
from padsum.transport.pem import read_certificate

REQUEST_FILE_NAME = "request.pem"
PENDING_DIRECTORY_NAME = "pending"
MAX_REQUEST_BYTES = 16 * 1024


@dataclass(frozen=True)
class PublicKeys:
    tls_key: ec.EllipticCurvePublicKey
    signing_key: bytes

    @property
    def fingerprint(self) -> str:
        """A digest of both keys, which the site and the authority compare over a second channel."""
        numbers = self.tls_key.public_numbers()
        return hashlib.sha256(numbers.x.to_bytes(32) + numbers.y.to_bytes(32) + self.signing_key).hexdigest()[:32]


def create_request(bundle_directory: Path) -> Path:
    """Generate both private keys in `bundle_directory`, and return the path of the request for them.

    An unanswered request is returned again. In a bundle that is in use, the keys wait in a subdirectory.
    """
    create_directory(bundle_directory, parent_mode=0o777)
    with open_transaction(bundle_directory) as transaction:
        is_replacement = path_exists(bundle_directory / CONFIG_FILE_NAME)
        directory = bundle_directory / PENDING_DIRECTORY_NAME if is_replacement else bundle_directory
        request_path, signing_key_path = directory / REQUEST_FILE_NAME, bundle_directory / SIGNING_KEY_FILE_NAME
        if is_replacement:
            installed_key = read_certificate(
                get_credentials(bundle_directory / TLS_DIRECTORY_NAME).certificate_path
            ).public_key()
            if not path_exists(request_path) or read_request(request_path).tls_key == installed_key:
                _write_request(transaction, directory)
        elif not path_exists(request_path):
            for path in filter(path_exists, (bundle_directory / TLS_DIRECTORY_NAME, signing_key_path)):
                raise PadsumError(f"{path} exists, and a private key is never overwritten; choose another directory")
            _write_request(transaction, directory)
            write_limits(transaction, bundle_directory, read_accepted_limits(bundle_directory) or Limits())
    return request_path


def _write_request(transaction: Transaction, directory: Path) -> None:
    private_key, signing_key = generate_private_key(), generate_signing_key()
    subject = x509.Name([x509.NameAttribute(NameOID.USER_ID, Signer(signing_key).public_key.hex())])
    request = x509.CertificateSigningRequestBuilder().subject_name(subject).sign(private_key, hashes.SHA256())
    transaction.write_file(
        get_credentials(directory / TLS_DIRECTORY_NAME).private_key_path, encode_private_key(private_key)
    )
    transaction.write_file(directory / SIGNING_KEY_FILE_NAME, signing_key.hex().encode())
    transaction.write_file(directory / REQUEST_FILE_NAME, encode_pem(request), is_public=True)


def read_request(path: Path) -> PublicKeys:
    """Return only the keys: the authority, never the request, decides the role and the ID."""
    try:
        with path.open("rb") as file:
            request = x509.load_pem_x509_csr(file.read(MAX_REQUEST_BYTES))
        tls_key, is_signature_valid = request.public_key(), request.is_signature_valid
        (attribute,) = request.subject.get_attributes_for_oid(NameOID.USER_ID)
        signing_key = bytes.fromhex(str(attribute.value))
    except OSError as error:
        raise ConfigError(f'request = "{path}": {error.strerror}') from None
    except (ValueError, UnsupportedAlgorithm, x509.InvalidVersion):
        raise ConfigError(f'request = "{path}": not a file written by `padsum certificate request`') from None
    if not is_signature_valid:
        raise ConfigError(f'request = "{path}": the signature is invalid')
    if not isinstance(tls_key, ec.EllipticCurvePublicKey) or tls_key.curve.name != "secp256r1":
        raise ConfigError(f'request = "{path}": the key is not ECDSA P-256')
    if len(signing_key) != 32:
        raise ConfigError(f'request = "{path}": the signing key has {len(signing_key)} bytes; expected 32')
    return PublicKeys(tls_key, signing_key)
