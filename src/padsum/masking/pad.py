"""One-time pads: their size, their one-time MAC, and their conversion to exactly uniform symbols."""

import hmac
import math
from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import NoReturn

import numpy as np
from cryptography.hazmat.primitives.poly1305 import Poly1305
from numpy.typing import NDArray

from padsum.masking.errors import PadConsumedError, PadError, PadExhaustedError, PadExpiredError
from padsum.masking.field import BLOCK_ELEMENTS, Field, Symbols

MAC_KEY_SIZE = 32
TAG_SIZE = 16
# Probability that one pad has more rejected words than its margin. That costs one upload, never secrecy.
EXHAUSTION_PROBABILITY = 2.0**-32


class Pad:
    """Key material that is consumed at most once: a Poly1305 key, then the words of the symbols.

    The pad takes ownership of `material` and zeroes it. `expires_at` is on the clock of `consume_pads`'s `now`.
    """

    __slots__ = ("_material", "_tagged_context", "expires_at", "key_id", "size")

    def __init__(self, key_id: bytes, material: bytearray | memoryview | NDArray[np.uint8], expires_at: float) -> None:
        view = memoryview(material).cast("B")  # type: ignore[arg-type]
        if view.readonly:
            raise PadError("material is read-only, so it could not be zeroed")
        if len(view) <= MAC_KEY_SIZE:
            raise PadError(f"size={len(view)} bytes does not exceed the MAC key size of {MAC_KEY_SIZE}")
        self.key_id = key_id
        self.size = len(view)
        self.expires_at = expires_at
        self._material: memoryview | None = view
        self._tagged_context: bytes | None = None

    def __repr__(self) -> str:
        return f"Pad(key_id={self.key_id.hex()}, size={self.size}, is_destroyed={self.is_destroyed})"

    def __reduce__(self) -> NoReturn:
        raise PadError("a pad cannot be copied or serialized")

    @property
    def is_destroyed(self) -> bool:
        return self._material is None

    def compute_tag(self, context: bytes) -> bytes:
        """Authenticate `context` and the pad's bytes. Tags of two contexts would reveal the MAC key, so that raises."""
        material = self._get_material()
        if self._tagged_context not in (None, context):
            raise PadError(f"key_id={self.key_id.hex()} has already authenticated another context")
        self._tagged_context = context
        mac = Poly1305(material[:MAC_KEY_SIZE])
        mac.update(len(context).to_bytes(8, "little") + context)
        mac.update(material[MAC_KEY_SIZE:])
        return mac.finalize()

    def verify_tag(self, context: bytes, tag: bytes) -> bool:
        """Return whether the end that computed `tag` holds the same bytes."""
        return hmac.compare_digest(self.compute_tag(context), tag)

    def destroy(self) -> None:
        """Zero the material. Calling this again has no effect."""
        material, self._material = self._material, None
        if material is not None:
            material[:] = bytes(self.size)

    def _get_material(self) -> memoryview:
        if self._material is None:
            raise PadConsumedError(f"key_id={self.key_id.hex()} is already consumed or destroyed")
        return self._material

    def _move_words(self, target: NDArray[np.uint8]) -> None:
        target.data[: self.size - MAC_KEY_SIZE] = self._get_material()[MAC_KEY_SIZE:]
        self.destroy()


@lru_cache(maxsize=16384)
def _count_words(field: Field, symbol_count: int) -> tuple[int, int]:
    """Return the number of words that the symbols need, and that number plus the rejection margin."""
    required_count = -(-symbol_count // field.word_symbols)
    rejection_rate = (2**field.word_bits - field.word_limit) / 2**field.word_bits
    # The number of rejections before `required_count` acceptances is negative binomial. Past the mode the ratio of
    # successive terms falls, so a geometric series bounds the tail from `count` on.
    count = math.ceil(required_count * rejection_rate / (1 - rejection_rate)) + 1
    log_term = (
        math.lgamma(required_count + count)
        - math.lgamma(required_count)
        - math.lgamma(count + 1)
        + required_count * math.log1p(-rejection_rate)
        + count * math.log(rejection_rate)
    )
    term = math.exp(log_term)
    while term > EXHAUSTION_PROBABILITY * (1 - (ratio := rejection_rate * (required_count + count) / (count + 1))):
        term *= ratio
        count += 1
    return required_count, required_count + count - 1


def get_pad_size(field: Field, symbol_count: int) -> int:
    """Return the key bytes of a pad for `symbol_count` symbols, with the rejection margin and the MAC key."""
    if symbol_count < 1:
        raise PadError(f"symbol_count={symbol_count} is below 1")
    return MAC_KEY_SIZE + -(-_count_words(field, symbol_count)[1] * field.word_bits // 8)


def check_expiry(pads: Iterable[Pad], now: float) -> None:
    """Raise if a pad has expired. Call it on the consumed pads again before a result leaves the process."""
    for pad in pads:
        if not now < pad.expires_at:
            raise PadExpiredError(f"key_id={pad.key_id.hex()}: now={now} is not before expires_at={pad.expires_at}")


def consume_pads(pads: Sequence[Pad], field: Field, symbol_count: int, now: float) -> Symbols:
    """Return one row of independent, exactly uniform symbols per pad. Every pad is destroyed, on failure too.

    The caller zeroes the result after use.
    """
    try:
        check_expiry(pads, now)
        expected_size = get_pad_size(field, symbol_count)
        for pad in pads:
            if pad.size != expected_size:
                raise PadError(f"key_id={pad.key_id.hex()} has size={pad.size} bytes, expected {expected_size}")
        required_count, word_count = _count_words(field, symbol_count)
        symbols = np.empty((len(pads), symbol_count), field.dtype)
        batch_size = max(1, BLOCK_ELEMENTS // word_count)
        for start in range(0, len(pads), batch_size):
            words = _read_words(pads[start : start + batch_size], field.word_bits, word_count)
            try:
                _replace_rejected_words(words, required_count, field.word_limit)
                _split_digits(words[:, :required_count], field.prime, symbols[start : start + batch_size])
            finally:
                words.fill(0)
        return symbols
    finally:
        for pad in pads:
            pad.destroy()


def _read_words(pads: Sequence[Pad], word_bits: int, word_count: int) -> NDArray[np.uint64]:
    """Consume the pads, and cut each one's little-endian bit string into `word_count` words."""
    # Word boundaries repeat every `lane_count` words, so each lane is one strided, unaligned 8-byte load.
    lane_count = 8 // math.gcd(word_bits, 8)
    group_size = lane_count * word_bits // 8
    group_count = -(-word_count // lane_count)
    staging = np.zeros((len(pads), group_count * group_size + 16), np.uint8)
    words = np.empty((len(pads), group_count * lane_count), np.uint64)

    def load_lane(offset: int) -> NDArray[np.uint64]:
        return np.ndarray((len(pads), group_count), "<u8", staging, offset, (staging.shape[1], group_size))

    try:
        for pad, row in zip(pads, staging, strict=True):
            pad._move_words(row)
        for lane in range(lane_count):
            offset, shift = divmod(lane * word_bits, 8)
            np.right_shift(load_lane(offset), shift, out=words[:, lane::lane_count])
            if shift + word_bits > 64:
                words[:, lane::lane_count] |= load_lane(offset + 8) << (64 - shift)
    finally:
        staging.fill(0)
    words &= np.uint64(2**word_bits - 1)
    return words[:, :word_count]


def _replace_rejected_words(words: NDArray[np.uint64], required_count: int, word_limit: int) -> None:
    """Replace each row's rejected words before `required_count` by the accepted words of its margin, in order."""
    is_rejected = words >= np.uint64(word_limit)
    rows, columns = np.divmod(np.flatnonzero(is_rejected[:, :required_count]), required_count)
    if not rows.size:
        return
    margin_rows, margin_columns = np.nonzero(~is_rejected[:, required_count:])
    sources = np.searchsorted(margin_rows, rows) + np.arange(rows.size) - np.searchsorted(rows, rows)
    if np.any(sources >= np.searchsorted(margin_rows, rows, side="right")):
        raise PadExhaustedError(f"a pad has more rejected words than its margin of {words.shape[1] - required_count}")
    words[rows, columns] = words[rows, required_count + margin_columns[sources]]


def _split_digits(words: NDArray[np.uint64], prime: int, symbols: Symbols) -> None:
    """Fill `symbols` with the lowest base-`prime` digit of every word, then the next digit, and so on."""
    dividends = words.copy()
    quotients = np.empty_like(dividends)
    for start in range(0, symbols.shape[1], words.shape[1]):
        target = symbols[:, start : start + words.shape[1]]
        np.floor_divide(dividends, prime, out=quotients)
        # The remainder fits the narrow type, so wrapping arithmetic in that type is exact.
        np.copyto(target, dividends[:, : target.shape[1]], casting="unsafe")
        target -= np.multiply(quotients[:, : target.shape[1]], prime, dtype=target.dtype, casting="unsafe")
        dividends, quotients = quotients, dividends
    dividends.fill(0)
    quotients.fill(0)
