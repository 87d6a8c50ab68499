import pytest

from padsum.protocol.errors import ProtocolError
from padsum.protocol.signing import Signer, verify_signature

SIGNER = Signer(bytes(range(32)))
ARGUMENTS = {"public_key": SIGNER.public_key, "purpose": "entry", "statement": 7, "signature": SIGNER.sign("entry", 7)}


@pytest.mark.parametrize(
    "change",
    [{"purpose": "job"}, {"statement": 8}]
    + [{name: bytes(size)} for name in ("public_key", "signature") for size in (0, 32, 64, 65)],
)
def test_any_changed_or_malformed_argument_is_refused(change):
    verify_signature(**ARGUMENTS, signer_name="hospital 3")
    with pytest.raises(ProtocolError, match="signature of hospital 3 is invalid"):
        verify_signature(**ARGUMENTS | change, signer_name="hospital 3")
