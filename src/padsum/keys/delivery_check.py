"""The check of `padsum doctor` that needs both ends of a link: one draws test keys, and the other fetches them.

Both ends destroy the keys. A code with their IDs takes the test from the first end to the second.
"""

import base64
import hashlib
from functools import partial
from typing import Annotated

import msgspec

from padsum.clock import get_monotonic_time
from padsum.config.keys import KeyDevice
from padsum.config.nodes import HospitalConfig, read_latest_roster
from padsum.errors import ConfigError, PadsumError
from padsum.keys.buffer import Block, destroy_blocks
from padsum.keys.device import DeviceApi, choose_key_bytes
from padsum.keys.diagnosis import Severity, open_device
from padsum.keys.draining import NEVER_EMPTY_TEXT, drain_pool
from padsum.keys.endpoint import Endpoint
from padsum.keys.etsi import DeviceStatus, KeyIdText
from padsum.keys.health import MIN_BIAS_TEST_BYTES, HealthTests
from padsum.keys.shared_pools import PoolTurns
from padsum.keys.wire import zero_buffer
from padsum.protocol.key_messages import BufferDemand

CODE_PREFIX = "keytest1-"
# Enough to tell another key from the right one.
DIGEST_BYTES = 2
CHECKSUM_BYTES = 3


class KeyTest(msgspec.Struct, frozen=True, array_like=True):
    """`keys` has the ID and the digest of one key from each of two `enc_keys` calls."""

    sender_id: int
    recipient_id: int
    keys: Annotated[list[tuple[KeyIdText, bytes]], msgspec.Meta(min_length=2, max_length=2)]


def encode_test(test: KeyTest) -> str:
    data = msgspec.msgpack.encode(test)
    return CODE_PREFIX + base64.urlsafe_b64encode(data + _compute_digest(data, CHECKSUM_BYTES)).decode().rstrip("=")


def decode_test(code: str) -> KeyTest:
    """Ignore white space, which mail programs insert, and the punctuation of a sentence around the code."""
    text = "".join(code.split()).strip("`'\".")
    try:
        data = base64.urlsafe_b64decode(text.removeprefix(CODE_PREFIX) + "==")
        if data[-CHECKSUM_BYTES:] != _compute_digest(data[:-CHECKSUM_BYTES], CHECKSUM_BYTES):
            raise ValueError("wrong checksum")
        return msgspec.msgpack.decode(data[:-CHECKSUM_BYTES], type=KeyTest)
    except (ValueError, msgspec.DecodeError):
        raise ConfigError(
            f"--key-test is incomplete or damaged: expected the whole code, from {CODE_PREFIX} on, that "
            "`padsum doctor` printed at the link's other end"
        ) from None


async def draw_test_keys(config: HospitalConfig, device: KeyDevice, peer_ids: list[int]) -> KeyTest | None:
    """Draw on the first of `peer_ids` that delivers key. Raise PadsumError if the daemon would refuse that key."""
    async with open_device(config, device, peer_ids) as (endpoint, api):
        for peer_id in peer_ids:
            if (status := await api.read_status(peer_id)) is not None:
                if (keys := await _draw_on_link(endpoint, api, device, peer_id, status)) is not None:
                    return KeyTest(config.hospital_id, peer_id, keys)
            elif not endpoint.is_reachable:
                break
    return None


async def fetch_test_keys(config: HospitalConfig, test: KeyTest) -> tuple[Severity, str]:
    peer_id = test.sender_id
    if test.recipient_id != config.hospital_id or peer_id not in config.list_peer_ids(
        read_latest_roster(config).roster
    ):
        raise ConfigError(f"--key-test is for the link from hospital {peer_id} to hospital {test.recipient_id}")
    device = config.keys.get_device(config.hospital_id, peer_id)
    async with open_device(config, device, [peer_id]) as (endpoint, api):
        name = f"{endpoint.problems.source_name}, link from hospital {peer_id} to {config.hospital_id}"
        digests, started_at = [], get_monotonic_time()
        if (status := await api.read_status(peer_id)) is not None:
            for key_id, _ in test.keys:
                blocks = await api.fetch_keys(peer_id, 0, [key_id], status, started_at)
                digests.append(_compute_digest(blocks[0].material) if blocks else b"")
                destroy_blocks(blocks)
        if status is None or not digests[1]:
            causes = ", ".join(problem.detail for problem in endpoint.problems.list_problems([peer_id]))
            return "failure", (
                f"{name}: the test keys cannot be fetched ({causes}). Check the SAE IDs of both ends. A code works "
                "once, and only while the device holds its keys"
            )
        if any(digest not in (b"", expected) for digest, (_, expected) in zip(digests, test.keys, strict=True)):
            return "failure", f"{name}: the two ends get different keys under one ID"
        if await api.detect_repeated_fetch(peer_id, test.keys[1][0], status):
            return "warning", (
                f"{name}: a second dec_keys call delivers the key again, so the hospital refuses this device for "
                f"lifetime_s={device.lifetime_s:g} after each start"
            )
    if not digests[0]:
        return "warning", (
            f"{name}: the device drops unfetched keys at the next enc_keys call, so this link carries at most "
            f"max_key_per_request={status.max_key_per_request} keys about twice per second, and none if calls on "
            "other links drop them too"
        )
    return "ok", f"{name}: dec_keys delivers the keys of two enc_keys calls, each once"


async def _draw_on_link(
    endpoint: Endpoint, api: DeviceApi, device: KeyDevice, peer_id: int, status: DeviceStatus
) -> list[tuple[str, bytes]] | None:
    key_bytes, keys = choose_key_bytes(status, BufferDemand()), []
    blocks: list[Block] = []
    material = bytearray()
    try:
        sample_count = min(-(-MIN_BIAS_TEST_BYTES // key_bytes), status.stock_bytes // key_bytes - 2)
        for key_count in (max(sample_count, 1), 1, 1):
            if (drawn := await api.draw_keys(peer_id, key_count, key_bytes, status)) is None:
                return None
            blocks.append(drawn.block)
            keys.append((drawn.key_id_texts[0], _compute_digest(drawn.block.material)))
        material = bytearray().join(block.material for block in blocks)
        failure = HealthTests().find_failures(material, len(material), key_bytes).get(0)
    finally:
        destroy_blocks(blocks)
        zero_buffer(material)
    if len({key_id.lower() for key_id, _ in keys}) < len(keys):
        failure = "two enc_keys calls returned the same key ID"
    if failure is None and device.drain_pools:
        is_empty = await drain_pool(api, PoolTurns(), peer_id, partial(api.read_status, peer_id), lambda _: None)
        failure = NEVER_EMPTY_TEXT if is_empty is False else None
    if failure is not None:
        raise PadsumError(f"{endpoint.problems.source_name}, link to hospital {peer_id}: {failure}")
    return keys[1:]


def _compute_digest(data: bytes | memoryview, size_bytes: int = DIGEST_BYTES) -> bytes:
    return hashlib.sha256(data).digest()[:size_bytes]
