import copy
import math

import numpy as np
import pytest
from scipy import stats

from padsum.masking.errors import PadConsumedError, PadError, PadExhaustedError, PadExpiredError
from padsum.masking.field import MAX_PRIME, Field, choose_field
from padsum.masking.pad import EXHAUSTION_PROBABILITY, MAC_KEY_SIZE, Pad, check_expiry, consume_pads, get_pad_size

FIELD = Field(10321)
# These cover aligned and unaligned words, words of up to 64 bits, and low and high rejection rates.
PRIMES = [3, 83, 97, 251, 587, 9739, 10321, 11579, 38959, 65521, 65537, 104021, 262139, 1664501, MAX_PRIME]


def create_pad(symbol_count=100, field=FIELD, seed=0):
    material = bytearray(np.random.default_rng(seed).bytes(get_pad_size(field, symbol_count)))
    return Pad(b"\x07" * 16, material, expires_at=10.0), material


def create_pad_from_words(words, field, symbol_count):
    size = get_pad_size(field, symbol_count) - MAC_KEY_SIZE
    bits = sum(word << index * field.word_bits for index, word in enumerate(words)) % 256**size
    return Pad(b"", bytearray(MAC_KEY_SIZE) + bits.to_bytes(size, "little"), 10.0)


def sample_with_integers(material, field, symbol_count):
    """The definition of the sampling, in unbounded integers."""
    bits = int.from_bytes(material[MAC_KEY_SIZE:], "little")
    word_count = (len(material) - MAC_KEY_SIZE) * 8 // field.word_bits
    words = [(bits >> index * field.word_bits) % 2**field.word_bits for index in range(word_count)]
    required_count = -(-symbol_count // field.word_symbols)
    margin = (word for word in words[required_count:] if word < field.word_limit)
    accepted = [word if word < field.word_limit else next(margin) for word in words[:required_count]]
    digits = [word // field.prime**power % field.prime for power in range(field.word_symbols) for word in accepted]
    return digits[:symbol_count]


@pytest.mark.parametrize("prime", PRIMES)
@pytest.mark.parametrize("symbol_count", [1, 2, 64, 1001])
def test_symbols_match_the_definition(prime, symbol_count):
    field = Field(prime)
    pads, materials = zip(*(create_pad(symbol_count, field, seed) for seed in range(5)), strict=True)
    expected = [sample_with_integers(material, field, symbol_count) for material in materials]
    assert consume_pads(pads, field, symbol_count, now=0.0).tolist() == expected


def test_accepted_words_map_one_to_one_to_symbol_tuples():
    """With every accepted word present once, every tuple of symbols appears once: the sampling is exactly uniform."""
    field = Field(181)
    assert (field.word_symbols, field.word_bits) == (2, 15)
    words = np.random.default_rng(0).permutation(2**15).tolist()
    pad = create_pad_from_words(words, field, 2 * 181**2)
    tuples = consume_pads([pad], field, 2 * 181**2, now=0.0).reshape(2, -1).T.tolist()
    assert sorted(tuples) == [[first, second] for first in range(181) for second in range(181)]


@pytest.mark.parametrize("prime", [83, 97, 587, 10321, 38959])
def test_symbols_are_uniform_at_every_digit(prime):
    field = Field(prime)
    symbol_count = field.word_symbols * 400_000
    [symbols] = consume_pads([create_pad(symbol_count, field, seed=prime)[0]], field, symbol_count, now=0.0)
    digits = symbols.reshape(field.word_symbols, -1).astype(np.int64)
    for values in [*digits, (digits[0] - digits[-1]) % prime, (digits[0] - np.roll(digits[0], 1)) % prime]:
        assert stats.chisquare(np.bincount(values, minlength=prime)).pvalue > 1e-4


def test_uniformity_test_detects_reduction_without_rejection():
    field = Field(587)
    words = np.random.default_rng(0).integers(0, 2**field.word_bits, 400_000)
    top_digits = words // 587 ** (field.word_symbols - 1) % 587
    assert stats.chisquare(np.bincount(top_digits, minlength=587)).pvalue < 1e-4


@pytest.mark.parametrize("prime", [83, 587, 10321, 104021])
@pytest.mark.parametrize("symbol_count", [1, 5358, 1_500_005])
def test_margin_is_sufficient_and_nearly_minimal(prime, symbol_count):
    field = Field(prime)
    required_count = math.ceil(symbol_count / field.word_symbols)
    margin = (get_pad_size(field, symbol_count) - MAC_KEY_SIZE) * 8 // field.word_bits - required_count
    rejections = stats.nbinom(required_count, field.word_limit / 2**field.word_bits)
    assert rejections.sf(margin) <= EXHAUSTION_PROBABILITY < rejections.sf(margin * 0.99 - 2)


def test_reference_pad_is_within_one_percent_of_its_symbols():
    assert get_pad_size(choose_field(40 * 127), 5358) < 1.01 * 5358 * math.log2(2 * 40 * 127 + 1) / 8


def test_exhausted_margin_raises():
    bad_pad = create_pad_from_words([FIELD.word_limit] * 200, FIELD, 100)
    with pytest.raises(PadExhaustedError):
        consume_pads([bad_pad, create_pad()[0]], FIELD, 100, now=0.0)


def test_pad_is_zeroed_and_cannot_be_used_again():
    pad, material = create_pad()
    consume_pads([pad], FIELD, 100, now=0.0)
    assert pad.is_destroyed and not any(material)
    with pytest.raises(PadConsumedError):
        consume_pads([pad], FIELD, 100, now=0.0)
    with pytest.raises(PadConsumedError):
        pad.compute_tag(b"context")


def test_pad_cannot_appear_twice_in_one_call():
    pad, _ = create_pad()
    with pytest.raises(PadConsumedError):
        consume_pads([pad, pad], FIELD, 100, now=0.0)


@pytest.mark.parametrize(
    ("symbol_count", "now", "error"),
    [(100, 10.0, PadExpiredError), (100, math.nan, PadExpiredError), (200, 0.0, PadError)],
)
def test_failure_destroys_every_pad(symbol_count, now, error):
    pads, materials = zip(create_pad(), create_pad(), strict=True)
    with pytest.raises(error):
        consume_pads(pads, FIELD, symbol_count, now)
    assert not any(map(any, materials))


def test_expiry_can_be_checked_after_use():
    pad, _ = create_pad()
    consume_pads([pad], FIELD, 100, now=9.0)
    with pytest.raises(PadExpiredError, match=r"expires_at=10\.0"):
        check_expiry([pad], now=10.5)


def test_tag_detects_any_differing_byte_and_another_context():
    tag = create_pad()[0].compute_tag(b"context")
    assert create_pad()[0].verify_tag(b"context", tag)
    assert not create_pad()[0].verify_tag(b"other", tag)
    assert not create_pad()[0].verify_tag(b"context", tag[:-1])
    for index in range(MAC_KEY_SIZE, get_pad_size(FIELD, 100)):
        pad, material = create_pad()
        material[index] ^= 1
        assert not pad.verify_tag(b"context", tag)


def test_mac_key_authenticates_one_context_only():
    pad, _ = create_pad()
    assert pad.compute_tag(b"context") == pad.compute_tag(b"context")
    with pytest.raises(PadError, match="another context"):
        pad.compute_tag(b"other")


def test_pad_cannot_be_copied_printed_or_left_unzeroed():
    pad, material = create_pad()
    assert material[:4].hex() not in repr(pad)
    with pytest.raises(PadError, match="copied"):
        copy.copy(pad)
    with pytest.raises(PadError, match="read-only"):
        Pad(b"", bytes(material), 10.0)
