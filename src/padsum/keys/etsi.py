"""The messages of ETSI GS QKD 014 V1.1.1, clause 6. Bodies are JSON, and sizes are bits."""

import contextlib
import hashlib
from collections.abc import Sequence
from typing import Annotated, Any

import numpy as np
from msgspec import Meta, Struct

from padsum.keys.wire import KEY_ID_SIZE, MIN_KEY_BYTES

STANDARD_PREFIX = "/api/v1/keys"
NOT_FOUND_MESSAGE = "one or more keys specified are not found on KME"

# The standard prescribes UUIDs, but a device may expect its own spelling back, so IDs stay text.
KeyIdText = Annotated[str, Meta(min_length=1, max_length=64)]

_UUID_LENGTH = 36
_UUID_HYPHEN_COLUMNS = (8, 13, 18, 23)
_UUID_DIGIT_COLUMNS = [column for column in range(_UUID_LENGTH) if column not in _UUID_HYPHEN_COLUMNS]
_MAX_STOCK_BYTES = 2**62


class Status(Struct, frozen=True, kw_only=True, omit_defaults=True):
    source_KME_ID: str
    target_KME_ID: str
    master_SAE_ID: str
    slave_SAE_ID: str
    key_size: int
    stored_key_count: int
    max_key_count: int
    max_key_per_request: int
    max_key_size: int
    min_key_size: int
    max_SAE_ID_count: int
    status_extension: dict[str, Any] | None = None


class DeviceStatus(Struct, kw_only=True):
    """The fields of Status that a client uses. A limit that is absent or 0 gets the most restrictive value."""

    stored_key_count: int
    key_size: int = 0
    max_key_count: int = 0
    max_key_per_request: int = 0
    max_key_size: int = 0
    min_key_size: int = 0

    def __post_init__(self) -> None:
        if self.key_size <= 0:
            self.key_size = max(self.min_key_size, 8 * MIN_KEY_BYTES)
        if self.max_key_size <= 0:
            self.max_key_size = self.key_size
        self.max_key_per_request = max(self.max_key_per_request, 1)

    @property
    def stock_bytes(self) -> int:
        return min(max(self.stored_key_count * self.key_size // 8, 0), _MAX_STOCK_BYTES)

    @property
    def capacity_bytes(self) -> int:
        return self.max_key_count * self.key_size // 8 if self.max_key_count > 0 else self.stock_bytes

    @property
    def is_full(self) -> bool:
        return self.stored_key_count >= self.max_key_count > 0

    def describe_limits(self) -> str:
        return (
            f"max_key_per_request={self.max_key_per_request}, max_key_size={self.max_key_size}, "
            f"max_key_count={self.max_key_count}"
        )


class KeyRequest(Struct, frozen=True, kw_only=True, omit_defaults=True):
    number: int | None = None
    size: int | None = None
    additional_slave_SAE_IDs: list[str] | None = None
    extension_mandatory: list[dict[str, Any]] | None = None
    extension_optional: list[dict[str, Any]] | None = None


class KeyId(Struct, frozen=True, gc=False):
    key_ID: KeyIdText


class KeyIds(Struct, frozen=True):
    key_IDs: list[KeyId]


class Key(Struct, frozen=True, omit_defaults=True, gc=False):
    key_ID: KeyIdText
    key: bytearray
    key_extension: dict[str, Any] | None = None

    def __repr__(self) -> str:
        return f"Key(key_ID={self.key_ID})"


class KeyContainer(Struct, frozen=True, omit_defaults=True):
    keys: list[Key]
    key_container_extension: dict[str, Any] | None = None


def format_key_ids(key_ids: bytes) -> list[str]:
    """Return concatenated binary UUIDs as text."""
    digits = np.frombuffer(key_ids.hex().encode(), np.uint8).reshape(-1, 2 * KEY_ID_SIZE)
    lines = np.full((len(digits), _UUID_LENGTH + 1), ord("-"), np.uint8)
    lines[:, _UUID_DIGIT_COLUMNS] = digits
    lines[:, -1] = ord(" ")
    return lines.tobytes().decode().split()


def parse_key_ids(texts: Sequence[str]) -> bytes:
    """Return KEY_ID_SIZE bytes per ID: the UUID in any letter case, or a hash of an ID that is no UUID."""
    with contextlib.suppress(ValueError):
        joined_text = "".join(texts)
        has_uuid_format = set(map(len, texts)) <= {_UUID_LENGTH} and all(
            joined_text[column::_UUID_LENGTH] == "-" * len(texts) for column in _UUID_HYPHEN_COLUMNS
        )
        key_ids = bytes.fromhex(joined_text.replace("-", ""))
        if len(key_ids) == KEY_ID_SIZE * len(texts) and (has_uuid_format or len(texts) == 1):
            return key_ids
    if len(texts) == 1:
        return hashlib.blake2s(texts[0].lower().encode(), digest_size=KEY_ID_SIZE).digest()
    return b"".join([parse_key_ids([text]) for text in texts])
