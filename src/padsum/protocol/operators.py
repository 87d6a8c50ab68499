"""Statements signed by an operator, with the ECDSA key of its TLS certificate.

The certificate travels with the signature, so a verifier needs only its own copy of the authority's certificate.
The signed bytes start with "padsum ", which no message that TLS signs does, so a handshake yields no such signature.
"""

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.x509.oid import NameOID

from padsum.protocol.errors import ProtocolError
from padsum.protocol.roster import IssuedKey, Roster
from padsum.protocol.signing import Purpose, build_signed_bytes, compute_digest

OPERATOR_NAME_PREFIX = "operator-"
# The organizational unit of a read-only operator. The certificate holds it: a coordinator can withhold a roster.
READ_ONLY_UNIT = "read-only"
_ALGORITHM = ec.ECDSA(hashes.SHA256())


class OperatorSignature(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Both fields are DER."""

    certificate: bytes
    signature: bytes


def get_common_name(certificate: x509.Certificate) -> str:
    return ",".join(str(name.value) for name in certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME))


def is_read_only(certificate: x509.Certificate) -> bool:
    units = certificate.subject.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME)
    return any(unit.value == READ_ONLY_UNIT for unit in units)


def compute_key_digest(certificate: x509.Certificate) -> bytes:
    """Return the digest of the certified key. A roster revokes that, and so every renewal of the certificate too."""
    return compute_public_key_digest(certificate.public_key())


def compute_public_key_digest(key: CertificatePublicKeyTypes) -> bytes:
    return compute_digest(key.public_bytes(serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo))


def describe_certified_key(certificate: x509.Certificate) -> IssuedKey:
    return IssuedKey(get_common_name(certificate), compute_key_digest(certificate), is_read_only(certificate))


def is_issued_by(certificate: x509.Certificate, issuer: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(issuer)
    except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm):
        return False
    return True


def is_certified(certificate: x509.Certificate, authority_certificate: x509.Certificate, roster: Roster) -> bool:
    """`authority_certificate` applies only to a roster from before the first change of the authority."""
    issuers = [x509.load_der_x509_certificate(record.tls_certificate) for record in roster.authorities]
    *former, current = issuers or [authority_certificate]
    return is_issued_by(certificate, current) or (
        any(is_issued_by(certificate, issuer) for issuer in former)
        and describe_certified_key(certificate) in roster.inherited_keys
    )


def is_disinherited(signed: OperatorSignature, roster: Roster) -> bool:
    """Return whether a former authority has certified the signer's key, and its successor has not inherited that."""
    try:
        certificate = x509.load_der_x509_certificate(signed.certificate)
    except (ValueError, x509.InvalidVersion):
        return False
    issuers = (x509.load_der_x509_certificate(record.tls_certificate) for record in roster.authorities[:-1])
    is_former = any(is_issued_by(certificate, issuer) for issuer in issuers)
    return is_former and describe_certified_key(certificate) not in roster.inherited_keys


class OperatorSigner:
    def __init__(self, certificate: x509.Certificate, private_key: ec.EllipticCurvePrivateKey) -> None:
        self.name = get_common_name(certificate).removeprefix(OPERATOR_NAME_PREFIX)
        self._certificate = certificate.public_bytes(serialization.Encoding.DER)
        self._private_key = private_key

    def sign(self, purpose: Purpose, statement: object) -> OperatorSignature:
        """Sign the canonical MessagePack encoding of `statement`. ECDSA gives another signature each time."""
        signature = self._private_key.sign(build_signed_bytes(purpose, statement), _ALGORITHM)
        return OperatorSignature(self._certificate, signature)


def verify_operator_signature(
    signed: OperatorSignature,
    purpose: Purpose,
    statement: object,
    authority_certificate: x509.Certificate,
    roster: Roster,
    *,
    allows_read_only: bool = False,
) -> str:
    """Return the operator's name. Raise ProtocolError unless an operator, by default with write access, has signed.

    The validity period is not checked, because a job outlasts a certificate. See `JobVerifier.check_expiry`.
    """
    try:
        certificate = x509.load_der_x509_certificate(signed.certificate)
        is_trusted = is_certified(certificate, authority_certificate, roster)
    except (ValueError, TypeError, UnsupportedAlgorithm, x509.InvalidVersion):
        is_trusted = False
    if not is_trusted:
        raise ProtocolError(f"the {purpose} signature has no certificate of this federation's authority")
    signer_name, public_key = get_common_name(certificate), certificate.public_key()
    if not signer_name.startswith(OPERATOR_NAME_PREFIX) or not isinstance(public_key, ec.EllipticCurvePublicKey):
        raise ProtocolError(f"the {purpose} is signed by {signer_name}, which is not an operator")
    if is_read_only(certificate) and not allows_read_only:
        raise ProtocolError(f"the {purpose} is signed by {signer_name}, which is read-only")
    if roster.is_revoked(compute_key_digest(certificate), signer_name):
        raise ProtocolError(
            f"the {purpose} is signed by {signer_name}, whose key is revoked in roster version={roster.version}"
        )
    try:
        public_key.verify(signed.signature, build_signed_bytes(purpose, statement), _ALGORITHM)
    except InvalidSignature:
        raise ProtocolError(f"the {purpose} signature of {signer_name} is invalid") from None
    return signer_name.removeprefix(OPERATOR_NAME_PREFIX)
