"""Checks the key deliveries of all rounds and jobs together."""

from collections import Counter, defaultdict

import numpy as np

from padsum.protocol.messages import encode_message
from padsum.protocol.round_messages import Response, Upload

# Secrets are compared by a 64-bit hash of each block of this size.
BLOCK_BYTES = 32
_HASH_FACTORS = np.random.default_rng(0).integers(2**63, size=BLOCK_BYTES // 8, dtype=np.uint64) * 2 + 1


def hash_blocks(data, step_bytes=BLOCK_BYTES):
    """Return the hash of the block at each multiple of `step_bytes`."""
    count = max((len(data) - BLOCK_BYTES) // step_bytes + 1, 0)
    words = np.ndarray((count, len(_HASH_FACTORS)), "<u8", data, strides=(step_bytes, 8))
    return (words ^ (words >> 31)) @ _HASH_FACTORS


def hash_update(update):
    """Omit the blocks that are mostly zero, which any message may contain."""
    values = update[: len(update) // BLOCK_BYTES * BLOCK_BYTES].astype(np.int8).reshape(-1, BLOCK_BYTES)
    return hash_blocks(values[np.count_nonzero(values, axis=1) >= BLOCK_BYTES // 2].tobytes())


def check_deliveries(transcript, verdict):
    keys = transcript.recording.keys
    counts = Counter((key.key_id, key.is_drawn) for key in keys)
    for key in keys:
        label, drawn = f"round_id={key.round_id}, key_id={key.key_id.hex()}", transcript.drawn_keys.get(key.key_id, key)
        is_single = counts[key.key_id, key.is_drawn] == 1
        is_copy = (key.sender_id, key.recipient_id, key.round_id) == (
            drawn.sender_id,
            drawn.recipient_id,
            drawn.round_id,
        )
        verdict.expect("P2 one delivery per end", is_single and is_copy, f"{label} was delivered again")
    hashes = np.sort(np.concatenate([hash_blocks(key.material) for key in transcript.drawn_keys.values()]))
    repeat_count = np.count_nonzero(hashes[1:] == hashes[:-1])
    verdict.expect("P2 fresh key bytes", not repeat_count, f"{repeat_count} blocks of key were drawn twice")


def check_key_uses(transcript, verdict):
    uses = defaultdict(set)
    for message in transcript.list_messages(Upload):
        plan = transcript.plans.get(message.body.round_id)
        for pad_index, reference in enumerate(message.body.manifest.key_ids):
            for index, key_id in enumerate(transcript.list_key_ids(reference)):
                uses[key_id].add((plan and plan.job_id, message.body.round_id, message.hospital_id, pad_index, index))
    for key_id, items in uses.items():
        verdict.expect("P2 one use in all jobs", len(items) == 1, f"key_id={key_id.hex()} has the uses {items}")


def check_capacity(transcript, verdict):
    """Up to any time, no link, site or trunk has delivered more key than it has generated."""
    supply = transcript.recording.scenario.key
    started_at = transcript.recording.operations[0].started_at - supply.initial_age_s
    drawn_bytes, excess_bytes = Counter(), {}
    for key in transcript.drawn_keys.values():
        end_ids = {key.sender_id, key.recipient_id}
        rates = {f"link {sorted(end_ids)}": supply.rate_bytes_per_s}
        if supply.site_bytes_per_s:
            rates |= {f"site {end_id}": supply.site_bytes_per_s for end_id in end_ids}
        for index, trunk in enumerate(supply.trunks):
            if end_ids & set(trunk.side_a) and end_ids & set(trunk.side_b):
                rates[f"trunk {index}"] = trunk.bytes_per_s
        for name, rate in rates.items():
            drawn_bytes[name] += len(key.material)
            excess_bytes[name] = max(excess_bytes.get(name, 0), drawn_bytes[name] - rate * (key.time - started_at))
    for name, size_bytes in excess_bytes.items():
        verdict.expect("P7 key supply", not size_bytes, f"{name} has delivered {size_bytes:.0f} bytes too many")


def check_plain_messages(transcript, verdict):
    """The payloads are checked with their rounds. No other byte that a hospital sends is key or an update."""
    recording = transcript.recording
    key_hashes = (hash_blocks(key.material) for key in transcript.drawn_keys.values())
    secret_hashes = np.sort(np.concatenate([*key_hashes, *map(hash_update, recording.updates.values())]))
    frames = defaultdict(set)
    for message in recording.messages:
        if message.is_sent and not isinstance(body := message.body, Response):
            frames[message.hospital_id].add(encode_message(body.manifest if isinstance(body, Upload) else body))
    for hospital_id, items in frames.items():
        hashes = np.sort(hash_blocks(b"".join(items), 1))
        count = np.count_nonzero(secret_hashes.take(secret_hashes.searchsorted(hashes), mode="clip") == hashes)
        verdict.expect("P1 no plain secret", not count, f"hospital_id={hospital_id} has sent {count} secret blocks")
