"""Digests, Ed25519 signatures and pairwise key agreement. Keys are raw 32-byte strings."""

import hashlib
import secrets
from typing import Literal

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from nacl.bindings import crypto_scalarmult
from nacl.exceptions import CryptoError
from nacl.signing import SigningKey, VerifyKey

from padsum.protocol.errors import ProtocolError

# The purpose prefixes the signed bytes, so that a signature is valid for one kind of statement only.
Purpose = Literal["roster", "entry", "job", "operator", "authority", "record", "restrictions", "dashboard"]

# Applied to typed values, never to received bytes. The order of a mapping is part of its value.
encode_canonically = msgspec.msgpack.Encoder().encode


def compute_digest(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def build_signed_bytes(purpose: Purpose, statement: object) -> bytes:
    return b"padsum " + purpose.encode() + b"\0" + compute_digest(encode_canonically(statement))


def _agree_on_secret(private_key: Ed25519PrivateKey, peer_public_key: bytes) -> bytes:
    scalar = SigningKey(private_key.private_bytes_raw()).to_curve25519_private_key().encode()
    try:
        return crypto_scalarmult(scalar, VerifyKey(peer_public_key).to_curve25519_public_key().encode())
    except CryptoError:
        # Nobody owns an invalid or low-order key, so nobody may know the secret.
        return secrets.token_bytes(32)


class Signer:
    def __init__(self, private_key: bytes) -> None:
        self._private_key = Ed25519PrivateKey.from_private_bytes(private_key)
        self.public_key = self._private_key.public_key().public_bytes_raw()
        self._shared_keys: dict[bytes, bytes] = {}

    def get_private_key(self) -> bytes:
        return self._private_key.private_bytes_raw()

    def derive_shared_key(self, peer_public_key: bytes) -> bytes:
        """Return the key that only this signer and the owner of `peer_public_key` can compute.

        It is a hash of X25519 on the Montgomery form of the two Ed25519 keys, so the roster needs no second key.
        """
        if (key := self._shared_keys.get(peer_public_key)) is None:
            secret = _agree_on_secret(self._private_key, peer_public_key)
            public_keys = b"".join(sorted((self.public_key, peer_public_key)))
            key = self._shared_keys[peer_public_key] = compute_digest(b"padsum shared key\0" + secret + public_keys)
        return key

    def sign(self, purpose: Purpose, statement: object) -> bytes:
        """Sign the canonical MessagePack encoding of `statement`."""
        return self._private_key.sign(build_signed_bytes(purpose, statement))


def generate_signing_key() -> bytes:
    return Ed25519PrivateKey.generate().private_bytes_raw()


def verify_signature(
    public_key: bytes, purpose: Purpose, statement: object, signature: bytes, signer_name: str
) -> None:
    try:
        VerifyKey(public_key).verify(build_signed_bytes(purpose, statement), signature)
    except CryptoError:
        raise ProtocolError(f"the {purpose} signature of {signer_name} is invalid") from None
