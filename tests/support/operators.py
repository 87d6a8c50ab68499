"""An authority and its operators, in memory."""

from datetime import timedelta

from padsum.operations.certificates import CertificateAuthority, generate_private_key
from padsum.protocol.operators import OperatorSigner

AUTHORITY = CertificateAuthority.create_self_signed("test")


def create_operator_signer(common_name="operator-admin", authority=AUTHORITY, lifetime=timedelta(days=1), **options):
    private_key = generate_private_key()
    certificate = authority.issue_certificate(common_name, private_key.public_key(), lifetime, **options)
    return OperatorSigner(certificate, private_key)
