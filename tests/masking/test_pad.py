import copy
import itertools
import math

import numpy as np
import pytest
from scipy import stats

from padsum.masking.errors import PadConsumedError, PadError, PadExpiredError, PadRejectedError
from padsum.masking.field import MAX_PRIME, Field
from padsum.masking.pad import Pad, _build_schedule, check_expiry, consume_pads, get_pad_size

PAD_FORMAT = ((Field(10321), 100),)
# These cover from 1 to 20 digits per step, and each type of symbol.
PRIMES = [3, 17, 41, 83, 89, 251, 257, 1627, 10321, 65521, 65537, 104021, MAX_PRIME]


def create_pad(pad_format=PAD_FORMAT, seed=0):
    material = bytearray(np.random.default_rng(seed).bytes(get_pad_size(pad_format)))
    return Pad(b"\x07" * 16, material, expires_at=10.0), material


def sample_with_integers(material, pad_format):
    """The definition of the sampling, in unbounded integers.

    Each step maps the accepted pairs (state, extension) one to one onto all pairs (next state, digits), and uses each
    extension once. So by induction the digits of an accepted pad are exactly uniform, in any order of steps.
    """
    schedule, bits = _build_schedule(pad_format), int.from_bytes(material, "little")
    parts = [(field.prime, count, int(32 / math.log2(field.prime))) for field, count in pad_format]
    divisors = [prime**digit_count for prime, count, digit_count in parts for _ in range(0, count, digit_count)]
    key_values, remainders = {}, {}
    for step in sorted(schedule.steps):
        for index in range(step.start, step.start + step.lane_count * (not step.is_merge)):
            assert step.factor.bit_count() == 1
            bits, key_values[index] = divmod(bits, step.factor)
    states, state_range = [(bits >> 32 * lane) % 2**32 for lane in range(schedule.lane_count)], 2**32
    assert 0 <= 8 * len(material) - count_used_bits(schedule) < 8
    for step in schedule.steps:
        indexes = range(step.start, step.start + step.lane_count)
        if step.is_merge:
            assert step.factor == state_range
            states, extensions = states[: len(indexes)], states[len(indexes) :]
        else:
            extensions = [key_values.pop(index) for index in indexes]
        assert state_range * step.factor <= 2**64
        state_range = state_range * step.factor // step.divisor
        assert step.state_range == state_range >= 2**30
        for lane, (index, state, extension) in enumerate(zip(indexes, states, extensions, strict=True)):
            assert index not in remainders and divisors[index] == step.divisor
            states[lane], remainders[index] = divmod(state * step.factor + extension, step.divisor)
            assert states[lane] < state_range
    assert len(states) == 1
    words, rows = (remainders[index] for index in range(len(divisors))), []
    for prime, count, digit_count in parts:
        part_words = list(itertools.islice(words, math.ceil(count / digit_count)))
        rows.append([word // prime**digit % prime for digit in range(digit_count) for word in part_words][:count])
    return rows


def count_used_bits(schedule):
    key_steps = [step for step in schedule.steps if not step.is_merge]
    return 32 * schedule.lane_count + sum(step.lane_count * int(math.log2(step.factor)) for step in key_steps)


@pytest.mark.parametrize("prime", PRIMES)
@pytest.mark.parametrize(("symbol_count", "check_count"), [(1, 7), (2, 7), (64, 7), (3001, 7), (1, 300), (640, 257)])
def test_symbols_match_the_definition(prime, symbol_count, check_count):
    pad_format = ((Field(prime), symbol_count), (Field(65521), check_count))
    pads, materials = zip(*(create_pad(pad_format, seed) for seed in range(3)), strict=True)
    expected = [sample_with_integers(material, pad_format) for material in materials]
    matrices = consume_pads(pads, pad_format, now=0.0)
    assert [[matrix[index].tolist() for matrix in matrices] for index in range(3)] == expected


@pytest.mark.parametrize("prime", [41, 83, 1621, 65521])
def test_exactly_the_words_of_the_incomplete_multiple_are_rejected(prime):
    digit_count = int(32 / math.log2(prime))
    bit_count = int(digit_count * math.log2(prime))
    pad_format, word_range = ((Field(prime), digit_count),), 2 ** (32 + bit_count)
    limit = word_range - word_range % prime**digit_count

    def consume_word(word, **options):
        material = bytearray(word.to_bytes(get_pad_size(pad_format), "little"))
        return consume_pads([Pad(b"", material, 1.0)], pad_format, now=0.0, **options)[0]

    assert (consume_word(limit - 1) == prime - 1).all()
    with pytest.raises(PadRejectedError):
        consume_word(limit)
    assert consume_word(word_range - 1, are_copies=True).max() < prime


@pytest.mark.parametrize("prime", [41, 83, 587, 10321])
def test_symbols_are_uniform_at_every_digit(prime):
    digit_count = int(32 / math.log2(prime))
    pad_format = ((Field(prime), digit_count * 256 * 1500),)
    [symbols] = consume_pads([create_pad(pad_format, seed=prime)[0]], pad_format, now=0.0)
    digits = symbols.reshape(digit_count, -1).astype(np.int64)
    for values in [*digits, (digits[0] - digits[-1]) % prime, (digits[0] - np.roll(digits[-1], 1500)) % prime]:
        assert stats.chisquare(np.bincount(values, minlength=prime)).pvalue > 1e-4


@pytest.mark.parametrize("prime", PRIMES)
@pytest.mark.parametrize("symbol_count", [5358, 1_500_005])
def test_pad_is_close_to_the_entropy_of_its_symbols(prime, symbol_count):
    assert 1 < get_pad_size(((Field(prime), symbol_count),)) / (symbol_count * math.log2(prime) / 8) < 1.01


def test_pad_is_zeroed_and_cannot_be_used_again():
    pad, material = create_pad()
    consume_pads([pad], PAD_FORMAT, now=0.0)
    assert pad.is_destroyed and not any(material)
    with pytest.raises(PadConsumedError):
        consume_pads([pad], PAD_FORMAT, now=0.0)


def test_pad_cannot_appear_twice_in_one_call():
    pad, _ = create_pad()
    with pytest.raises(PadConsumedError):
        consume_pads([pad, pad], PAD_FORMAT, now=0.0)


@pytest.mark.parametrize(
    ("symbol_count", "now", "error"),
    [(100, 10.0, PadExpiredError), (100, math.nan, PadExpiredError), (200, 0.0, PadError)],
)
def test_failure_destroys_every_pad(symbol_count, now, error):
    pads, materials = zip(create_pad(), create_pad(), strict=True)
    with pytest.raises(error):
        consume_pads(pads, ((Field(10321), symbol_count),), now)
    assert not any(map(any, materials))


def test_expiry_can_be_checked_after_use():
    pad, _ = create_pad()
    consume_pads([pad], PAD_FORMAT, now=9.0)
    with pytest.raises(PadExpiredError, match=r"expires_at=10\.0"):
        check_expiry([pad], now=10.5)


def test_pad_cannot_be_copied_printed_or_left_unzeroed():
    pad, material = create_pad()
    assert material[:4].hex() not in repr(pad)
    with pytest.raises(PadError, match="copied"):
        copy.copy(pad)
    with pytest.raises(PadError, match="read-only"):
        Pad(b"", bytes(material), 10.0)
