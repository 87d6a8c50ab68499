"""Encrypts a key server's replies inside TLS (docs/memory-snapshots.md).

Two runs from one memory snapshot encrypt under the same TLS nonces, so an observer can XOR their records and forge
others. Here each reply has its own key, from the socket's secret and a salt that is newer than the plaintext.
"""

import os

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

# In the request that opens a socket, in hexadecimal. Both runs of a resumed hospital send equal bytes there, whereas a
# secret in a later request could share its TLS nonce with known text.
SECRET_HEADER = "Padsum-Reply-Secret"
SECRET_BYTES = 32
_SALT_BYTES = 32
_TAG_BYTES = 16
OVERHEAD_BYTES = _SALT_BYTES + _TAG_BYTES
_KEY_INFO = b"padsum key server reply"
# Each key encrypts one reply.
_NONCE = bytes(12)


def parse_secret(header_value: str) -> bytes:
    """Raise ValueError, whose message does not quote `header_value`."""
    try:
        secret = bytes.fromhex(header_value)
    except ValueError:
        secret = b""
    if len(secret) != SECRET_BYTES:
        raise ValueError(f"{SECRET_HEADER} must have {SECRET_BYTES} bytes in hexadecimal")
    return secret


def encrypt_reply(secret: bytes, reply: bytes) -> bytes:
    """Return the salt, the ciphertext and the tag."""
    salt = os.urandom(_SALT_BYTES)
    return salt + _derive_cipher(secret, salt).encrypt(_NONCE, reply, None)


def decrypt_reply(secret: bytes, message: bytes) -> bytes:
    """Raise ValueError unless `encrypt_reply` has made `message` with `secret`."""
    try:
        return _derive_cipher(secret, message[:_SALT_BYTES]).decrypt(_NONCE, memoryview(message)[_SALT_BYTES:], None)
    except InvalidTag:
        raise ValueError(f"a reply is not encrypted under the socket's {SECRET_HEADER}") from None


def _derive_cipher(secret: bytes, salt: bytes) -> AESGCM:
    return AESGCM(HKDF(SHA256(), 32, salt, _KEY_INFO).derive(secret))
