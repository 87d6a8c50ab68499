"""Digests and Ed25519 signatures. Keys are raw 32-byte strings."""

import hashlib
from typing import Literal

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from padsum.protocol.errors import ProtocolError

# The purpose prefixes the signed bytes, so that a signature is valid for one kind of statement only.
Purpose = Literal["roster", "entry", "manifest", "list", "job"]

# Applied to typed values, never to received bytes. The order of a mapping is part of its value.
encode_canonically = msgspec.msgpack.Encoder().encode


def compute_digest(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def build_signed_bytes(purpose: Purpose, statement: object) -> bytes:
    return b"padsum " + purpose.encode() + b"\0" + compute_digest(encode_canonically(statement))


class Signer:
    def __init__(self, private_key: bytes) -> None:
        self._private_key = Ed25519PrivateKey.from_private_bytes(private_key)
        self.public_key = self._private_key.public_key().public_bytes_raw()

    def sign(self, purpose: Purpose, statement: object) -> bytes:
        """Sign the canonical MessagePack encoding of `statement`."""
        return self._private_key.sign(build_signed_bytes(purpose, statement))


def generate_signing_key() -> bytes:
    return Ed25519PrivateKey.generate().private_bytes_raw()


def verify_signature(
    public_key: bytes, purpose: Purpose, statement: object, signature: bytes, signer_name: str
) -> None:
    # A holder verifies about 1.5 signatures per hospital and round, and libsodium takes half of OpenSSL's time.
    try:
        VerifyKey(public_key).verify(build_signed_bytes(purpose, statement), signature)
    except CryptoError:
        raise ProtocolError(f"the {purpose} signature of {signer_name} is invalid") from None
