import pytest
from cryptography import x509
from msgspec.structs import replace

from padsum.operations.certificates import CertificateAuthority
from padsum.protocol.errors import ProtocolError
from padsum.protocol.operators import compute_key_digest, verify_operator_signature
from padsum.protocol.roster import Roster
from tests.support.operators import AUTHORITY, create_operator_signer

ROSTER = Roster("test", 1, (), (), 0)


def verify_job(signed, statement="statement", roster=ROSTER):
    return verify_operator_signature(signed, "job", statement, AUTHORITY.certificate, roster)


def test_a_valid_signature_gives_the_operator_name():
    assert verify_job(create_operator_signer("operator-ada").sign("job", "statement")) == "ada"


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"common_name": "coordinator-0"}, "coordinator-0, which is not an operator"),
        ({"common_name": "hospital-3"}, "not an operator"),
        ({"is_read_only": True}, "read-only"),
        ({"authority": CertificateAuthority.create_self_signed("test")}, "no certificate of this federation"),
    ],
)
def test_other_signers_are_refused(options, message):
    with pytest.raises(ProtocolError, match=message):
        verify_job(create_operator_signer(**options).sign("job", "statement"))


def test_a_signature_covers_its_statement_purpose_and_certificate():
    signer = create_operator_signer()
    signed = signer.sign("job", "statement")
    other_certificate = create_operator_signer().sign("job", "statement").certificate
    for forged in (
        signer.sign("job", "other"),
        signer.sign("list", "statement"),
        replace(signed, certificate=other_certificate),
        replace(signed, certificate=b"junk"),
        replace(signed, signature=b""),
    ):
        with pytest.raises(ProtocolError):
            verify_job(forged)


def test_a_revoked_operator_is_refused():
    signed = create_operator_signer().sign("job", "statement")
    roster = replace(ROSTER, revoked_keys=(compute_key_digest(x509.load_der_x509_certificate(signed.certificate)),))
    with pytest.raises(ProtocolError, match="revoked"):
        verify_job(signed, roster=roster)
