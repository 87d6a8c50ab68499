"""One-time pads: their size, and their conversion to exactly uniform symbols.

A *lane* has a state that is uniform below a public range. Each step extends the state, divides it by a power of the
prime of at most 32 bits, emits the remainder's digits, and keeps the quotient. The extension is key bits, or the state
of another lane, which then ends. Only a word in the last, incomplete multiple of the divisor is rejected, and it
rejects its whole pad. So any prime costs its logarithm in key bits, plus about 4 bytes for the last lane's final state.
See journal/decisions/pad-sampling.md.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from itertools import accumulate
from typing import NamedTuple, NoReturn, TypeAlias

import numpy as np
from numpy.typing import NDArray

from padsum.masking.errors import PadConsumedError, PadError, PadExpiredError, PadRejectedError
from padsum.masking.field import BLOCK_ELEMENTS, Field, Symbols

# The (field, symbol_count) of each part of a pad.
PadFormat: TypeAlias = tuple[tuple[Field, int], ...]

# A step rejects with probability below 2 ** -30. That costs one upload, never secrecy.
MAX_DIVISOR = 2**32
# Steps are sequential NumPy calls. More lanes need fewer steps at first, but more to merge them.
MIN_WORDS_PER_LANE = 16
_STATE_BITS = 32


class Pad:
    """Key material that is consumed at most once.

    The pad takes ownership of `material` and zeroes it. `expires_at` is on the clock of `consume_pads`'s `now`.
    Manifests carry `reference`, by which the peer fetches its copy, and events carry `key_id`. `requested_at` is set
    for buffered key, which was requested before its round.
    """

    __slots__ = ("_material", "expires_at", "is_withheld", "key_id", "reference", "requested_at", "size")

    def __init__(
        self,
        key_id: bytes,
        material: bytearray | memoryview | NDArray[np.uint8],
        expires_at: float,
        *,
        reference: bytes | None = None,
        requested_at: float | None = None,
    ) -> None:
        view = memoryview(material).cast("B")  # type: ignore[arg-type]
        if view.readonly:
            raise PadError("material is read-only, so it could not be zeroed")
        self.key_id = key_id
        self.reference = key_id if reference is None else reference
        self.requested_at = requested_at
        self.size = len(view)
        self.expires_at = expires_at
        self.is_withheld = False
        self._material: memoryview | None = view

    def __repr__(self) -> str:
        return f"Pad(key_id={self.key_id.hex()}, size={self.size}, is_destroyed={self.is_destroyed})"

    def __reduce__(self) -> NoReturn:
        raise PadError("a pad cannot be copied or serialized")

    @property
    def is_destroyed(self) -> bool:
        return self._material is None

    def withhold(self, reference: bytes) -> None:
        """Zero the material, so that it masks nothing. `reference` must give the peer no copy."""
        self._get_material()[:] = bytes(self.size)
        self.is_withheld, self.reference = True, reference

    def destroy(self) -> None:
        """Zero the material. Calling this again has no effect."""
        material, self._material = self._material, None
        if material is not None:
            material[:] = bytes(self.size)

    def _get_material(self) -> memoryview:
        if self._material is None:
            raise PadConsumedError(f"key_id={self.key_id.hex()} is already consumed or destroyed")
        return self._material

    def _move_material(self, target: NDArray[np.uint8]) -> None:
        target.data[: self.size] = self._get_material()
        self.destroy()


class _Step(NamedTuple):
    """Makes the words from `start` on, one per lane. A merge has no key bits: `factor` is the other lane's range."""

    start: int
    lane_count: int
    is_merge: bool
    factor: int
    divisor: int
    state_range: int  # after the step


class _Schedule(NamedTuple):
    """The words are those of each part, then each lane's first state. They take their key bits in that order."""

    steps: tuple[_Step, ...]
    word_counts: tuple[int, ...]  # by part
    lane_count: int
    pad_size: int


def _count_key_bits(step: _Step) -> int:
    return 0 if step.is_merge else step.factor.bit_length() - 1


@lru_cache(maxsize=64)
def _count_digits(prime: int) -> int:
    return max(count for count in range(1, 32) if prime**count < MAX_DIVISOR)


@lru_cache(maxsize=64)
def _build_schedule(pad_format: PadFormat) -> _Schedule:
    """Each step serves the part with the most missing words. Lanes merge just in time to end as a single one."""
    if min(symbol_count for _, symbol_count in pad_format) < 1:
        raise PadError(f"a symbol_count of pad_format={pad_format} is below 1")
    divisors = [field.prime ** _count_digits(field.prime) for field, _ in pad_format]
    word_counts = tuple(-(-symbol_count // _count_digits(field.prime)) for field, symbol_count in pad_format)
    missing_counts, stops = list(word_counts), list(accumulate(word_counts))
    first_lane_count = lane_count = 1 << max(sum(word_counts) // MIN_WORDS_PER_LANE, 1).bit_length() - 1
    # While this many words per lane are missing, some part has one for every lane.
    min_words_per_lane = max(len(pad_format), 2) + 1
    steps, state_range, is_merge = [], 2**_STATE_BITS, False
    while missing_count := sum(missing_counts):
        part = missing_counts.index(max(missing_counts))
        is_merge = lane_count > 1 and not is_merge and missing_count < min_words_per_lane * lane_count
        lane_count >>= is_merge
        # Key bits bring the next range to between 2 ** 31 and 2 ** 32, so that two states fit one word.
        factor = state_range if is_merge else 1 << ((divisors[part] << _STATE_BITS) // state_range).bit_length() - 1
        state_range = state_range * factor // divisors[part]
        steps.append(
            _Step(stops[part] - missing_counts[part], lane_count, is_merge, factor, divisors[part], state_range)
        )
        missing_counts[part] -= lane_count
    bit_count = _STATE_BITS * first_lane_count + sum(_count_key_bits(step) * step.lane_count for step in steps)
    return _Schedule(tuple(steps), word_counts, first_lane_count, -(-bit_count // 8))


@lru_cache(maxsize=16384)
def get_pad_size(pad_format: PadFormat) -> int:
    """Return the key bytes of one pad."""
    return _build_schedule(pad_format).pad_size


def check_expiry(pads: Iterable[Pad], now: float) -> None:
    """Raise if a pad has expired. Call it on the consumed pads again before a result leaves the process."""
    for pad in pads:
        if not now < pad.expires_at:
            raise PadExpiredError(f"key_id={pad.key_id.hex()}: now={now} is not before expires_at={pad.expires_at}")


def consume_pads(pads: Sequence[Pad], pad_format: PadFormat, now: float, are_copies: bool = False) -> list[Symbols]:
    """Return a matrix for each part of `pad_format`, with one row of independent, exactly uniform symbols per pad.

    Every pad is destroyed, on failure too. The caller zeroes the result after use. With `are_copies` no pad is
    rejected: its sender has accepted it, and a copy that differs fails its tag.
    """
    try:
        check_expiry(pads, now)
        schedule = _build_schedule(pad_format)
        for pad in pads:
            if pad.size != schedule.pad_size:
                raise PadError(f"key_id={pad.key_id.hex()} has size={pad.size} bytes, expected {schedule.pad_size}")
        matrices: list[Symbols] = [np.empty((len(pads), count), field.dtype) for field, count in pad_format]
        batch_size = max(1, BLOCK_ELEMENTS // sum(schedule.word_counts))
        for start in range(0, len(pads), batch_size):
            remainders = _sample_remainders(pads[start : start + batch_size], schedule, are_copies)
            for (field, _), part, symbols in zip(pad_format, remainders, matrices, strict=True):
                _split_digits(part, field.prime, symbols[start : start + batch_size])
        return matrices
    finally:
        for pad in pads:
            pad.destroy()


def _read_bit_fields(pads: Sequence[Pad], schedule: _Schedule) -> NDArray[np.uint64]:
    """Consume the pads, which are little-endian bit strings, and return their bit fields by word and pad."""
    steps = sorted(schedule.steps)
    bit_counts = np.array([*map(_count_key_bits, steps), _STATE_BITS], np.uint64)
    bit_counts = bit_counts.repeat([*(step.lane_count for step in steps), schedule.lane_count])
    offsets = bit_counts.cumsum() - bit_counts
    staging = np.zeros((len(pads), schedule.pad_size + 8), np.uint8)
    try:
        for pad, row in zip(pads, staging, strict=True):
            pad._move_material(row)
        # Element (offset, pad) of this view is an unaligned 8-byte load.
        loads = np.ndarray((schedule.pad_size + 1, len(pads)), "<u8", staging, strides=(1, staging.shape[1]))
        fields: NDArray[np.uint64] = np.ascontiguousarray(loads[(offsets >> 3).astype(np.intp)], np.uint64)
    finally:
        staging.fill(0)
    fields >>= (offsets & 7)[:, None]
    fields &= ((1 << bit_counts) - 1)[:, None]
    return fields


def _sample_remainders(pads: Sequence[Pad], schedule: _Schedule, are_copies: bool) -> list[NDArray[np.uint32]]:
    """Consume the pads, and return for each part, by pad and word, a uniform integer below its divisor."""
    words = _read_bit_fields(pads, schedule)
    states = words[-schedule.lane_count :]
    products = np.empty_like(states)
    try:
        for start, lane_count, is_merge, factor, divisor, state_range in schedule.steps:
            word, state, product = words[start : start + lane_count], states[:lane_count], products[:lane_count]
            np.multiply(state, factor, product)
            np.add(product, states[lane_count : 2 * lane_count] if is_merge else word, word)
            np.floor_divide(word, divisor, state)
            if not are_copies and state.max() >= state_range:
                raise PadRejectedError(f"rejection sampling has discarded one of pad_count={len(pads)} pads")
            word -= np.multiply(state, divisor, product)
        stops = accumulate(schedule.word_counts)
        return [
            words[stop - count : stop].T.astype(np.uint32, "C")
            for stop, count in zip(stops, schedule.word_counts, strict=True)
        ]
    finally:
        words.fill(0)
        products.fill(0)


def _split_digits(words: NDArray[np.uint32], prime: int, symbols: Symbols) -> None:
    """Fill `symbols` with the lowest base-`prime` digit of every word, then the next digit, and so on. Zero `words`."""
    dividends, quotients = words, np.empty_like(words)
    low_bits = dividends.astype(symbols.dtype)
    for start in range(0, symbols.shape[1], words.shape[1]):
        target = symbols[:, start : start + words.shape[1]]
        np.floor_divide(dividends, prime, out=quotients)
        # The remainder fits the narrow type, so wrapping arithmetic in that type is exact.
        target[:] = low_bits[:, : target.shape[1]]
        np.copyto(low_bits, quotients, casting="unsafe")
        target -= low_bits[:, : target.shape[1]] * symbols.dtype.type(prime)
        dividends, quotients = quotients, dividends
    for array in (dividends, quotients, low_bits):
        array.fill(0)
