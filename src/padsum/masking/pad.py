"""One-time pads: their size, and their conversion to exactly uniform symbols.

A *lane* has a state that is uniform below a public range. Each step appends key bits until the range fills 64 bits,
divides the word by a power of the prime of at most 32 bits, emits the remainder's digits, and keeps the quotient as the
state. Only a word in the last, incomplete multiple of the divisor is rejected, and it rejects its whole pad. So any
prime costs its logarithm in key bits, plus about 4 bytes per lane for the final state. See journal/pad-sampling.md.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import NamedTuple, NoReturn, TypeAlias

import numpy as np
from numpy.typing import NDArray

from padsum.masking.errors import PadConsumedError, PadError, PadExpiredError, PadRejectedError
from padsum.masking.field import BLOCK_ELEMENTS, Field, Symbols

# The (field, symbol_count) of each part of a pad.
PadFormat: TypeAlias = tuple[tuple[Field, int], ...]

# A step rejects with probability below 2 ** -31. That costs one upload, never secrecy.
MAX_DIVISOR = 2**32
# Steps are sequential and cost time; lanes are parallel and cost key.
STEPS_PER_LANE = 256


class Pad:
    """Key material that is consumed at most once.

    The pad takes ownership of `material` and zeroes it. `expires_at` is on the clock of `consume_pads`'s `now`.
    Manifests carry `reference`, by which the peer fetches its copy, and events carry `key_id`. `requested_at` is set
    for buffered key, which was requested before its round.
    """

    __slots__ = ("_material", "expires_at", "key_id", "reference", "requested_at", "size")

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
        self._material: memoryview | None = view

    def __repr__(self) -> str:
        return f"Pad(key_id={self.key_id.hex()}, size={self.size}, is_destroyed={self.is_destroyed})"

    def __reduce__(self) -> NoReturn:
        raise PadError("a pad cannot be copied or serialized")

    @property
    def is_destroyed(self) -> bool:
        return self._material is None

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


class _Schedule(NamedTuple):
    """The steps of every lane. Step s of lane l reads `bit_counts[s]` bits, after earlier steps and lanes."""

    lane_count: int
    step_counts: tuple[int, ...]  # by part of the pad
    bit_counts: NDArray[np.uint64]
    divisors: NDArray[np.uint64]
    state_ranges: NDArray[np.uint64]  # after each step
    pad_size: int


@lru_cache(maxsize=256)
def _build_schedule(pad_format: PadFormat) -> _Schedule:
    if min(symbol_count for _, symbol_count in pad_format) < 1:
        raise PadError(f"a symbol_count of pad_format={pad_format} is below 1")
    parts = [
        (field.prime, symbol_count, max(count for count in range(1, 32) if field.prime**count < MAX_DIVISOR))
        for field, symbol_count in pad_format
    ]
    lane_count = -(-sum(-(-symbol_count // digit_count) for _, symbol_count, digit_count in parts) // STEPS_PER_LANE)
    # The first step only fills the state, so that no step reads more bits than one unaligned load holds.
    steps, step_counts, state_range = [(32, 1, 2**32)], [], 2**32
    for prime, symbol_count, digit_count in parts:
        lane_length = -(-symbol_count // lane_count)
        step_counts.append(-(-lane_length // digit_count))
        for step in range(step_counts[-1]):
            # This step yields the symbols `step`, `step + step_count` and so on of its lane.
            divisor = prime ** len(range(step, lane_length, step_counts[-1]))
            bit_count = 64 - (state_range - 1).bit_length()
            state_range = (state_range << bit_count) // divisor
            steps.append((bit_count, divisor, state_range))
    bit_counts, divisors, state_ranges = np.array(steps, np.uint64).T
    pad_size = -(-int(bit_counts.sum()) * lane_count // 8)
    return _Schedule(lane_count, tuple(step_counts), bit_counts, divisors, state_ranges, pad_size)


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
        batch_size = max(1, 2 * BLOCK_ELEMENTS // (schedule.lane_count * len(schedule.divisors)))
        for start in range(0, len(pads), batch_size):
            remainders = _sample_remainders(pads[start : start + batch_size], schedule, are_copies)
            parts = np.split(remainders[:, 1:], np.cumsum(schedule.step_counts[:-1], dtype=int), axis=1)
            for (field, _), part, symbols in zip(pad_format, parts, matrices, strict=True):
                _split_digits(part.reshape(len(part), -1), field.prime, symbols[start : start + batch_size])
            remainders.fill(0)
        return matrices
    finally:
        for pad in pads:
            pad.destroy()


def _read_bit_fields(pads: Sequence[Pad], schedule: _Schedule) -> NDArray[np.uint64]:
    """Consume the pads, which are little-endian bit strings, and return their bit fields by step, lane and pad."""
    bit_counts = schedule.bit_counts[:, None]
    offsets = (bit_counts.cumsum(axis=0) - bit_counts) * np.uint64(schedule.lane_count)
    offsets = offsets + bit_counts * np.arange(schedule.lane_count, dtype=np.uint64)
    staging = np.zeros((len(pads), schedule.pad_size + 8), np.uint8)
    try:
        for pad, row in zip(pads, staging, strict=True):
            pad._move_material(row)
        # Element (offset, pad) of this view is an unaligned 8-byte load.
        loads = np.ndarray((schedule.pad_size + 1, len(pads)), "<u8", staging, strides=(1, staging.shape[1]))
        fields: NDArray[np.uint64] = np.ascontiguousarray(loads[(offsets >> 3).astype(np.intp)], np.uint64)
    finally:
        staging.fill(0)
    fields >>= (offsets & 7)[:, :, None]
    fields &= ((1 << bit_counts) - 1)[:, :, None]
    return fields


def _split_operands(values: NDArray[np.uint64]) -> Iterable[NDArray[np.uint64]]:
    """Return each value as a zero-dimensional array. NumPy would convert a scalar to one in every call."""
    integers = values.tolist()
    return map({value: np.array(value, np.uint64) for value in set(integers)}.__getitem__, integers)


def _sample_remainders(pads: Sequence[Pad], schedule: _Schedule, are_copies: bool) -> NDArray[np.uint32]:
    """Consume the pads, and return by pad, step and lane a uniform integer below the step's divisor."""
    words = _read_bit_fields(pads, schedule).reshape(len(schedule.divisors), -1)
    states = np.empty_like(words)
    try:
        state = np.zeros(words.shape[1], np.uint64)
        shift, combine, divide = np.left_shift, np.bitwise_or, np.floor_divide
        for word, next_state, bit_count, divisor in zip(
            words, states, _split_operands(schedule.bit_counts), _split_operands(schedule.divisors), strict=True
        ):
            combine(word, shift(state, bit_count, next_state), word)
            state = divide(word, divisor, next_state)
        if not are_copies and np.any(states.max(axis=1) >= schedule.state_ranges):
            raise PadRejectedError(f"rejection sampling has discarded one of pad_count={len(pads)} pads")
        states *= schedule.divisors[:, None]
        words -= states
        return words.reshape(len(words), -1, len(pads)).transpose(2, 0, 1).astype(np.uint32, "C")
    finally:
        words.fill(0)
        states.fill(0)


def _split_digits(words: NDArray[np.uint32], prime: int, symbols: Symbols) -> None:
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
