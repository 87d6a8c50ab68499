"""The fast forms of the arithmetic, against their definitions."""

import numpy as np
import pytest

from padsum.masking.field import MAX_PRIME, Field
from padsum.masking.hashing import LinearHash
from padsum.masking.segments import VectorFormat
from padsum.masking.striped import StripedScheme
from padsum.masking.syndromes import LOCATOR_BASE, MAX_BLOCK_LENGTH, compute_syndromes, count_blocks

CHECK_PRIME = 65521


def test_locators_are_distinct():
    assert len({pow(LOCATOR_BASE, row, CHECK_PRIME) for row in range(MAX_BLOCK_LENGTH)}) == MAX_BLOCK_LENGTH


@pytest.mark.parametrize(("length", "wrap_capacity"), [(1, 1), (455, 4), (456, 5), (4095, 64), (8200, 7)])
@pytest.mark.parametrize(
    ("dtype", "low", "high"), [(np.int8, -128, -127), (np.int8, -128, 128), (np.int32, -(2**23), 2**23)]
)
def test_syndromes_match_the_definition(length, wrap_capacity, dtype, low, high):
    values, block_count = np.random.default_rng(0).integers(low, high, length).astype(dtype), count_blocks(length)
    locators = np.array([pow(LOCATOR_BASE, index // block_count, CHECK_PRIME) for index in range(length)])
    terms = values.astype(np.int64)
    for syndromes in compute_syndromes(values, wrap_capacity):
        assert syndromes.tolist() == [terms[block::block_count].sum() % CHECK_PRIME for block in range(block_count)]
        terms = terms * locators % CHECK_PRIME


@pytest.mark.parametrize("prime", [17, 251, 509, 65521, MAX_PRIME])
@pytest.mark.parametrize("shape", [(0, 5), (3, 1), (40, 5001), (2, 100_003)])
def test_hash_matches_the_definition(prime, shape):
    linear_hash = LinearHash(Field(prime), shape[1], 3, b"seed")
    weights = linear_hash._row_weights[:, None] * linear_hash._column_weights.astype(np.int64) % prime
    rows = np.random.default_rng(0).integers(prime // 2, prime, shape)
    expected = (rows[:, :, None] * weights.reshape(-1, 3)[: shape[1]] % prime).sum(axis=1) % prime
    assert np.array_equal(linear_hash.hash_rows(rows), expected)


@pytest.mark.parametrize("prime", [17, 127, 131, 65521])
@pytest.mark.parametrize("dtype", [np.int8, np.uint8, np.int16])
def test_extreme_values_convert_to_their_remainders(prime, dtype):
    values = np.arange(np.iinfo(dtype).min, np.iinfo(dtype).max + 1)
    assert np.array_equal(Field(prime).convert_to_symbols(values.astype(dtype)), values % prime)


@pytest.mark.parametrize("sender_id", range(10))
@pytest.mark.parametrize("skip_steps", [(), (1,), (5, 2)])
def test_exactly_the_tags_of_masked_zeros_are_valid(sender_id, skip_steps):
    """Sender 9 is no holder."""
    field, skipped_ids = Field(101), tuple((sender_id + step) % 9 for step in skip_steps)
    scheme = StripedScheme(VectorFormat(field, 4), 2, range(9), spare_count=1, skip_limit=2)
    pad_count = len(scheme.get_recipient_ids(sender_id, skipped_ids))
    pads = np.random.default_rng(sender_id).integers(0, 101, (pad_count, 2)).astype(np.uint8)
    upload, _ = scheme.mask_stripes(field, sender_id, np.zeros((scheme.stripe_count, 2), np.uint8), pads, skipped_ids)
    assert scheme.are_upload_tags_valid(field, sender_id, skipped_ids, pads, upload)
    for array in (pads, upload):
        for index, value in np.ndenumerate(array):
            array[index] = (value + 1) % 101
            assert not scheme.are_upload_tags_valid(field, sender_id, skipped_ids, pads, upload)
            array[index] = value
