"""The authority's private keys, which may be stored under a passphrase."""

import contextlib
import getpass
import os
import sys
import unicodedata
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Annotated

import msgspec
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from nacl.exceptions import CryptoError
from nacl.pwhash import argon2id
from nacl.secret import SecretBox

from padsum.config.nodes import SIGNING_KEY_FILE_NAME, TLS_DIRECTORY_NAMES, get_credentials, read_signer
from padsum.errors import ConfigError, check_format_version
from padsum.operations.certificates import encode_private_key, generate_private_key
from padsum.operations.transaction import Transaction
from padsum.protocol.signing import Signer, generate_signing_key
from padsum.storage import convert_read_error
from padsum.transport.pem import PrivateKey, read_private_key

PASSPHRASE_VARIABLE = "PADSUM_PASSPHRASE_FILE"
MIN_PASSPHRASE_LENGTH = 12
# Format 1 derives the key with Argon2id in 3 passes over 256 MiB, and encrypts with XSalsa20-Poly1305.
FORMAT_VERSION = 1
PASS_COUNT, MEMORY_BYTES = 3, 256 * 2**20
_ENCRYPTED_TLS_KEY_NOTE = f"This key is encrypted, in ../{SIGNING_KEY_FILE_NAME}.\n".encode()


class MissingPassphraseError(ConfigError):
    pass


@dataclass(frozen=True)
class AuthorityKeys:
    """`tls_keys` are by TLS directory name. `passphrase` is the one under which they are stored."""

    signer: Signer = field(repr=False)
    tls_keys: dict[str, PrivateKey] = field(repr=False)
    passphrase: str | None = field(default=None, repr=False)


class _EncryptedKeys(msgspec.Struct):
    format_version: int
    public_key: bytes
    salt: Annotated[bytes, msgspec.Meta(min_length=argon2id.SALTBYTES, max_length=argon2id.SALTBYTES)]
    ciphertext: bytes


class KeyStore:
    """Asks for the passphrase only when a private key is first needed. `keys` are those that are not stored yet."""

    def __init__(self, directory: Path, keys: AuthorityKeys | None = None) -> None:
        self._directory = directory
        self._encrypted = None if keys else read_encrypted_keys(directory)
        self._keys = keys or (None if self._encrypted else self._read_plain_keys())

    @property
    def public_key(self) -> bytes:
        return self._encrypted.public_key if self._encrypted else self.keys.signer.public_key

    @cached_property
    def keys(self) -> AuthorityKeys:
        if self._keys is not None:
            return self._keys
        assert self._encrypted is not None
        passphrase = read_passphrase(f"Passphrase of {self._directory}: ")
        try:
            plaintext = _create_box(passphrase, self._encrypted.salt).decrypt(self._encrypted.ciphertext)
        except CryptoError:
            path = self._directory / SIGNING_KEY_FILE_NAME
            raise ConfigError(f"the passphrase is wrong, or {path} is damaged; nothing was changed") from None
        signing_key, pem_keys = msgspec.msgpack.decode(plaintext)
        tls_keys = {name: load_pem_private_key(pem, None) for name, pem in pem_keys.items()}
        return AuthorityKeys(Signer(signing_key), tls_keys, passphrase)  # type: ignore[arg-type]

    def _read_plain_keys(self) -> AuthorityKeys:
        paths = {name: get_credentials(self._directory / name).private_key_path for name in TLS_DIRECTORY_NAMES}
        tls_keys = {name: read_private_key(path) for name, path in paths.items()}
        return AuthorityKeys(read_signer(self._directory / SIGNING_KEY_FILE_NAME), tls_keys)


def generate_authority_keys(passphrase: str | None) -> AuthorityKeys:
    tls_keys = {name: generate_private_key() for name in TLS_DIRECTORY_NAMES}
    return AuthorityKeys(Signer(generate_signing_key()), tls_keys, passphrase)


def read_encrypted_keys(directory: Path) -> _EncryptedKeys | None:
    """Return None if the keys have no passphrase."""
    path = directory / SIGNING_KEY_FILE_NAME
    try:
        if not (content := path.read_bytes()).startswith(b"{"):
            return None
        encrypted = msgspec.json.decode(content, type=_EncryptedKeys)
    except OSError as error:
        raise convert_read_error(path, error) from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ConfigError(f"{path} is damaged: {error}") from None
    check_format_version(path, encrypted.format_version, FORMAT_VERSION)
    return encrypted


def has_passphrase(directory: Path) -> bool:
    """Return whether any key file, even a damaged one, is encrypted. If none shows, PASSPHRASE_VARIABLE decides."""
    paths = [get_credentials(directory / name).private_key_path for name in TLS_DIRECTORY_NAMES]
    contents = []
    for path in (directory / SIGNING_KEY_FILE_NAME, *paths):
        with contextlib.suppress(OSError):
            contents.append(path.read_bytes())
    if any(content.startswith((b"{", _ENCRYPTED_TLS_KEY_NOTE)) for content in contents):
        return True
    return _get_passphrase_path() is not None and not any(b"PRIVATE KEY" in content for content in contents)


def write_authority_keys(transaction: Transaction, directory: Path, keys: AuthorityKeys) -> None:
    """Both forms use the same files, so the transaction leaves no key of the other form behind."""
    signing_key = keys.signer.get_private_key()
    pem_keys, content = (
        {name: encode_private_key(key) for name, key in keys.tls_keys.items()},
        signing_key.hex().encode(),
    )
    if keys.passphrase is not None:
        salt = os.urandom(argon2id.SALTBYTES)
        ciphertext = bytes(_create_box(keys.passphrase, salt).encrypt(msgspec.msgpack.encode((signing_key, pem_keys))))
        content = msgspec.json.encode(_EncryptedKeys(FORMAT_VERSION, keys.signer.public_key, salt, ciphertext))
        pem_keys = dict.fromkeys(pem_keys, _ENCRYPTED_TLS_KEY_NOTE)
    transaction.write_file(directory / SIGNING_KEY_FILE_NAME, content)
    for name, pem in pem_keys.items():
        transaction.write_file(get_credentials(directory / name).private_key_path, pem)


def _create_box(passphrase: str, salt: bytes) -> SecretBox:
    # Editors and keyboards differ in what they write for the same visible text.
    password = unicodedata.normalize("NFKC", passphrase).encode()
    return SecretBox(argon2id.kdf(SecretBox.KEY_SIZE, password, salt, PASS_COUNT, MEMORY_BYTES))


def read_passphrase(prompt: str, path: Path | None = None) -> str:
    """Return the line in `path`, or else in the file that PASSPHRASE_VARIABLE names, or else ask on the terminal."""
    if (path := path or _get_passphrase_path()) is None:
        if not sys.stdin.isatty():
            raise MissingPassphraseError(
                f"the authority's passphrase is needed: use a terminal, or set {PASSPHRASE_VARIABLE} to a file with it"
            )
        return getpass.getpass(prompt).strip()
    try:
        passphrase = path.read_text("utf-8-sig").strip()
    except OSError as error:
        raise convert_read_error(path, error) from None
    except UnicodeDecodeError:
        passphrase = "\0"
    if "\n" in passphrase or "\0" in passphrase:
        raise ConfigError(f"{path} must hold the passphrase as one line of UTF-8 text")
    return passphrase


def read_new_passphrase(path: Path | None = None) -> str:
    passphrase = read_passphrase("New passphrase: ", path)
    if len(passphrase) < MIN_PASSPHRASE_LENGTH:
        raise ConfigError(f"the passphrase has {len(passphrase)} characters; expected {MIN_PASSPHRASE_LENGTH} or more")
    if not (path or _get_passphrase_path()) and read_passphrase("Repeat it: ") != passphrase:
        raise ConfigError("the two passphrases differ; nothing was changed")
    return passphrase


def _get_passphrase_path() -> Path | None:
    return Path(value) if (value := os.environ.get(PASSPHRASE_VARIABLE)) else None
