"""The limits and padsum's own calls, which the key client and the key server share. `etsi` has the standard's."""

import hashlib
import struct
from collections.abc import Sequence
from typing import Annotated

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType

KEY_ID_SIZE = 16
NONCE_BYTES = 16
# Shorter keys are too short for the health tests.
MIN_KEY_BYTES = 32
# One stripe of 100 million symbols of 24 bits.
MAX_KEY_BYTES = 320 << 20
MAX_BATCH_BYTES = MAX_KEY_BYTES
MAX_BATCH_LINKS = 4096
MAX_VOID_ROUNDS = 64
MAX_VOID_AFTER_S = 3600.0
MAX_REQUEST_BYTES = 1 << 20
# A roster of 4,096 hospitals with their renewed certificates takes 2 MB as JSON.
MAX_ROSTER_BYTES = 4 << 20

EXTENSION_PREFIX = "/padsum/v1"
HEALTH_PATH = f"{EXTENSION_PREFIX}/health"
ROSTER_PATH = f"{EXTENSION_PREFIX}/roster"
ROSTER_VERSION_HEADER = "Padsum-Roster-Version"
SOCKET_PATH = f"{EXTENSION_PREFIX}/socket"
# A WebSocket request is the index of its call as one byte, then the call's body.
SOCKET_CALL_PATHS = tuple(f"{EXTENSION_PREFIX}/{call}" for call in ("draw", "fetch", "stock"))
# A WebSocket reply is the call's body, then its HTTP status and the roster version.
SOCKET_TRAILER = struct.Struct("<HQ")

RoundId = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Seconds = Annotated[float, Meta(ge=0, le=365 * 86400)]
KeySize = Annotated[int, Meta(ge=1, le=MAX_KEY_BYTES)]


class KeyServerHealth(Struct, frozen=True, omit_defaults=True):
    """The JSON reply at HEALTH_PATH. `warnings` has a description for each KeyProblemCause value that applies."""

    name: str
    roster_version: int
    warnings: dict[str, str] = {}
    cluster_version: int = 1  # The highest that it can read.


# Batch calls. Bodies are msgpack.


class BatchRequest(Struct, frozen=True, kw_only=True):
    peer_ids: Annotated[list[Annotated[int, Meta(ge=0, le=65535)]], Meta(max_length=MAX_BATCH_LINKS)]
    # Ended rounds. The server destroys the undelivered copies of the keys that the caller drew for them.
    void_round_ids: Annotated[list[RoundId], Meta(max_length=MAX_VOID_ROUNDS)] = []


class DeliveryRequest(BatchRequest, frozen=True, kw_only=True):
    round_id: RoundId
    size_bytes: KeySize
    # For a server that can read SNAPSHOT_CLUSTER_VERSION. It is new in each request, and asks for `request_digest`.
    nonce: Annotated[bytes, Meta(max_length=NONCE_BYTES)] | UnsetType = UNSET


class DrawRequest(DeliveryRequest, frozen=True, kw_only=True):
    min_lifetime_s: Seconds
    void_after_s: Seconds
    # Empty for a test draw, which masks nothing and may be repeated.
    plan_hash: Annotated[bytes, Meta(max_length=32)] = b""


class FetchRequest(DeliveryRequest, frozen=True, kw_only=True):
    # One ID per element of `peer_ids`, concatenated.
    key_ids: bytes


class StockRequest(BatchRequest, frozen=True, kw_only=True):
    min_lifetime_s: Seconds


class StockReply(Struct, frozen=True):
    # Little-endian int64 and float64 arrays, one element per requested peer.
    stock_bytes: bytes
    rates: bytes
    # Key that expired on these links since the last stock call that named them.
    expired_bytes: int
    # By name: the stock of the capacity groups that name the caller. `stock_bytes` ignores them.
    group_bytes: dict[str, float] = {}


class DeliveryHeader(Struct, frozen=True):
    """The keys of a draw or fetch reply. Links that could not deliver are absent."""

    peer_ids: list[int]
    key_ids: bytes
    lifetimes_s: list[float]
    request_digest: bytes | UnsetType = UNSET


_HEADER_LENGTH = struct.Struct("<I")
_MAX_FIXED_HEADER_BYTES = 128
_MAX_HEADER_BYTES_PER_LINK = 64
_header_decoder = msgspec.msgpack.Decoder(DeliveryHeader)


def compute_request_digest(request: DeliveryRequest, request_body: bytes) -> bytes | UnsetType:
    """Two runs from one memory snapshot share a TLS stream, so one can receive the reply to the other's request."""
    return UNSET if request.nonce is UNSET else hashlib.sha256(request_body).digest()


def encode_delivery_header(header: DeliveryHeader, request: DeliveryRequest, request_body: bytes) -> bytes:
    """Return what follows the keys in the reply to `request_body`: the header, then the header's length."""
    header = msgspec.structs.replace(header, request_digest=compute_request_digest(request, request_body))
    encoded_header = msgspec.msgpack.encode(header)
    return encoded_header + _HEADER_LENGTH.pack(len(encoded_header))


def get_max_reply_bytes(link_count: int, size_bytes: int = 0) -> int:
    """Return an upper bound on a batch reply with `size_bytes` of key for each link."""
    return _MAX_FIXED_HEADER_BYTES + (size_bytes + _MAX_HEADER_BYTES_PER_LINK) * link_count


def decode_delivery_header(body: bytearray, size_bytes: int) -> DeliveryHeader:
    """Return the header of `body`, whose key `index` starts at `index * size_bytes`. Raise ValueError if malformed."""
    header_end = len(body) - _HEADER_LENGTH.size
    if header_end < 0 or (header_start := header_end - _HEADER_LENGTH.unpack_from(body, header_end)[0]) < 0:
        raise ValueError(f"a delivery of {len(body)} bytes is too short for its header")
    header = _header_decoder.decode(body[header_start:header_end])
    key_count = len(header.peer_ids)
    if (header_start, len(header.key_ids), len(header.lifetimes_s)) != (
        key_count * size_bytes,
        key_count * KEY_ID_SIZE,
        key_count,
    ):
        raise ValueError(f"a delivery does not hold key_count={key_count} keys of size_bytes={size_bytes}")
    return header


def split_key_ids(key_ids: bytes, part_size: int = KEY_ID_SIZE) -> list[bytes]:
    return [key_ids[start : start + part_size] for start in range(0, len(key_ids), part_size)]


def zero_buffer(buffer: bytearray | memoryview) -> None:
    buffer[:] = bytes(len(buffer))


def zero_buffers(buffers: Sequence[bytearray]) -> None:
    """Faster than `zero_buffer` for many small buffers."""
    zeros_by_size = {size: bytearray(size) for size in set(map(len, buffers))}
    for buffer in buffers:
        buffer[:] = zeros_by_size[len(buffer)]
