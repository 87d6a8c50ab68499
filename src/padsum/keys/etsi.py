"""The messages of ETSI GS QKD 014 V1.1.1, clause 6. Bodies are JSON, and sizes are bits."""

from typing import Any
from uuid import UUID

from msgspec import Struct

STANDARD_PREFIX = "/api/v1/keys"
NOT_FOUND_MESSAGE = "one or more keys specified are not found on KME"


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


class KeyRequest(Struct, frozen=True, kw_only=True, omit_defaults=True):
    number: int | None = None
    size: int | None = None
    additional_slave_SAE_IDs: list[str] | None = None
    extension_mandatory: list[dict[str, Any]] | None = None
    extension_optional: list[dict[str, Any]] | None = None


class KeyId(Struct, frozen=True, gc=False):
    key_ID: UUID


class KeyIds(Struct, frozen=True):
    key_IDs: list[KeyId]


class Key(Struct, frozen=True, omit_defaults=True):
    key_ID: UUID
    key: bytearray
    key_extension: dict[str, Any] | None = None

    def __repr__(self) -> str:
        return f"Key(key_ID={self.key_ID})"


class KeyContainer(Struct, frozen=True, omit_defaults=True):
    keys: list[Key]
    key_container_extension: dict[str, Any] | None = None
