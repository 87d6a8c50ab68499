"""Whole rounds, from key bytes to the signed sum, at extreme values and sizes."""

import numpy as np
import pytest

from padsum.masking import coder
from padsum.masking.checksum import ChecksumContext
from padsum.masking.errors import ChecksumError, FieldError, MaskedSumError, SelfCheckError, TagError
from padsum.masking.field import MAX_PRIME, Field, choose_field
from padsum.masking.graph import GraphScheme
from padsum.masking.segments import VectorFormat
from padsum.masking.striped import StripedScheme
from padsum.masking.syndromes import count_blocks
from tests.masking.layouts import create_graph, create_striped, draw_skips, draw_subset
from tests.masking.rounds import MaskedRound


def draw_updates(rng, hospital_count, length, bound):
    """The first two coordinates reach the two extreme sums."""
    updates = rng.integers(-bound, bound + 1, (hospital_count, length))
    updates[:, :2] = [bound, -bound][:length]
    return updates


def run_round(rng, scheme, updates, skips, participant_ids, responder_ids):
    return MaskedRound(rng, scheme, updates, skips).decode_sum(participant_ids, responder_ids)


def create_narrow_scheme(scheme_name, length, prime=17, wrap_capacity=8):
    vector_format = VectorFormat(Field(prime), length, wrap_capacity)
    if scheme_name == "graph":
        return GraphScheme(vector_format, 2, range(17), create_graph(17, 2, reach=2).recipients)
    return StripedScheme(vector_format, 2, range(17), spare_count=2, skip_limit=1)


def check_striped_round(rng, hospital_count, holder_count, length, bound, dropout_count):
    threshold = min(8, max(1, hospital_count // 10), holder_count // 3)
    spare_count, skip_limit = rng.integers(0, holder_count // 4 + 1, 2).tolist()
    field = choose_field(hospital_count * bound, max(holder_count, 17))
    holder_ids = rng.permutation(hospital_count)[:holder_count].tolist()
    scheme = create_striped(holder_ids, threshold, spare_count, skip_limit, length, field)
    participant_ids = draw_subset(rng, range(hospital_count), hospital_count - dropout_count)
    skips = draw_skips(rng, scheme, range(hospital_count), participant_ids[: threshold + 1], skip_limit)
    responder_ids = rng.permutation(holder_ids)[spare_count:].tolist()
    updates = draw_updates(rng, hospital_count, length, bound)
    total = run_round(rng, scheme, updates, skips, participant_ids, responder_ids)
    assert np.array_equal(total, updates[participant_ids].sum(axis=0))


@pytest.mark.parametrize("seed", range(40))
def test_striped_sum_is_exact_for_random_shapes(seed):
    rng = np.random.default_rng(seed)
    hospital_count = int(rng.integers(10, 60))
    holder_count = int(rng.integers(4, hospital_count + 1))
    length, bound = int(rng.choice([1, 2, 7, 97, 1001, 4099])), int(rng.choice([1, 7, 127, 32767]))
    check_striped_round(rng, hospital_count, holder_count, length, bound, dropout_count=seed % 3)


@pytest.mark.parametrize(
    ("hospital_count", "holder_count", "length", "bound"),
    [
        (10, 10, 1, 1),
        (40, 40, 150_001, 127),
        (40, 40, 3001, 1),
        (41, 41, 3001, 127),
        (150, 64, 3001, 127),
        (400, 64, 3001, 127),
        (400, 100, 101, MAX_PRIME // 2 // 400),
        (12, 12, 1_500_001, 127),
    ],
)
def test_striped_sum_is_exact_when_every_hospital_is_at_the_bound(hospital_count, holder_count, length, bound):
    check_striped_round(np.random.default_rng(length), hospital_count, holder_count, length, bound, dropout_count=0)


@pytest.mark.parametrize(
    ("hospital_count", "reach", "length", "bound", "dropout_count"),
    [
        (10, None, 1, 1, 0),
        (11, None, 150_001, 127, 1),
        (40, None, 1001, 127, 0),
        (40, 6, 1001, 7, 5),
        (150, 8, 97, 127, 10),
        (400, 8, 97, MAX_PRIME // 2 // 400, 0),
    ],
)
def test_graph_sum_is_exact(hospital_count, reach, length, bound, dropout_count):
    rng = np.random.default_rng(hospital_count)
    scheme = create_graph(hospital_count, 2, reach, length, choose_field(hospital_count * bound))
    participant_ids = draw_subset(rng, range(hospital_count), hospital_count - dropout_count)
    skips = draw_skips(rng, scheme, range(hospital_count), range(0, hospital_count, 2), limit=1)
    updates = draw_updates(rng, hospital_count, length, bound)
    total = run_round(rng, scheme, updates, skips, participant_ids, participant_ids)
    assert np.array_equal(total, updates[participant_ids].sum(axis=0))


def test_graph_sum_is_exact_with_an_edge_in_both_directions():
    rng = np.random.default_rng(0)
    scheme = GraphScheme(VectorFormat(Field(83), 3), 1, [4, 2, 0], {0: [2, 4], 2: [0, 4]})
    updates = draw_updates(rng, 5, 3, 13)
    total = run_round(rng, scheme, updates, dict.fromkeys([0, 2, 4], ()), [0, 2, 4], [0, 2, 4])
    assert np.array_equal(total, updates[::2].sum(axis=0))


def run_narrow_round(scheme, total):
    """Split `total` into 17 updates that each exceed the field, and return their decoded sum."""
    rng = np.random.default_rng(0)
    updates = (total + np.arange(17)[:, None]) // 17
    offsets = rng.integers(-100, 101, (8, len(total)))
    updates[:16] += np.concatenate([offsets, -offsets])
    return run_round(rng, scheme, updates, dict.fromkeys(range(17), ()), range(17), range(17))


@pytest.mark.parametrize("scheme_name", ["striped", "graph"])
@pytest.mark.parametrize(
    ("length", "prime", "wrap_capacity"),
    [(9, 17, 8), (4095, 17, 1), (4096, 17, 1), (4097, 251, 64), (20_001, 509, 20), (20_001, 521, 3), (300_001, 71, 16)],
)
def test_narrow_sum_is_exact_up_to_the_wrap_capacity_and_refused_beyond(scheme_name, length, prime, wrap_capacity):
    rng, scheme = np.random.default_rng(length), create_narrow_scheme(scheme_name, length, prime, wrap_capacity)
    total, block_count = rng.integers(-(prime // 2), prime // 2 + 1, length), count_blocks(length)
    for block in range(block_count):
        wrap_count = rng.integers(wrap_capacity + 1) if block else wrap_capacity
        indexes = np.arange(block, length, block_count)
        wrapped_indexes = [indexes[-1], *rng.permutation(indexes[1:-1])][:wrap_count]
        total[wrapped_indexes] = rng.choice([-1, 1], wrap_count) * rng.choice([prime // 2 + 1, prime, 2000], wrap_count)
    assert np.array_equal(run_narrow_round(scheme, total), total)
    total[0] = prime
    with pytest.raises(ChecksumError, match=f"does not fit prime={prime}"):
        run_narrow_round(scheme, total)


@pytest.mark.parametrize("length", [9, 100, 4097, 20_001])
@pytest.mark.parametrize("pattern", ["random", "constant"])
def test_sum_that_wraps_everywhere_is_refused(length, pattern):
    total = 17 * (np.random.default_rng(length).integers(1, 9, length) if pattern == "random" else np.ones(length, int))
    with pytest.raises(ChecksumError):
        run_narrow_round(create_narrow_scheme("striped", length), total)


def test_masked_sum_that_is_wrong_by_the_prime_of_the_checksums_is_refused():
    rng, scheme = np.random.default_rng(0), create_striped(range(2), 1, 0, 0, 50, choose_field(12 * 32767))
    round_ = MaskedRound(rng, scheme, draw_updates(rng, 12, 50, 32767), dict.fromkeys(range(12), ()))
    errors = [np.zeros((2, segment.row_length), segment.field.dtype) for segment in scheme.segments]
    errors[0][1, 3] = 65521
    round_.masked_sum.merge_partial_sum(round_.coder.encode_rows(errors))
    with pytest.raises(MaskedSumError):
        round_.decode_sum(range(12), range(2))


def list_corruptions(payload):
    """Return the payload with each byte changed in turn, zeroed and truncated."""
    changed = [payload[:index] + bytes([byte ^ 1]) + payload[index + 1 :] for index, byte in enumerate(payload)]
    return [*changed, bytes(len(payload)), payload[:-1]]


@pytest.mark.parametrize("prime", [17, 10321])
def test_any_wrong_byte_of_an_upload_or_its_tags_is_found_before_it_is_added(prime):
    rng, scheme = np.random.default_rng(0), create_narrow_scheme("striped", 30, prime, wrap_capacity=0)
    updates = np.eye(17, 30, dtype=int)
    round_ = MaskedRound(rng, scheme, updates, dict.fromkeys(range(17), ()) | {3: (9,)})
    tags, payload = round_.pad_tags[3], round_.payloads[3]
    variants = [(tags, data) for data in list_corruptions(payload)]
    for variant in variants + [(data, payload) for data in list_corruptions(tags)[:-1]]:
        with pytest.raises((TagError, FieldError)):
            round_.masked_sum.add_upload(3, (9,), *variant)
    assert np.array_equal(round_.decode_sum(range(17), range(17)), updates.sum(axis=0))


@pytest.mark.parametrize("scheme_name", ["striped", "graph"])
def test_any_wrong_byte_of_a_response_is_found_without_other_responses(scheme_name):
    scheme, participant_ids = create_narrow_scheme(scheme_name, 30), range(1, 17)
    round_ = MaskedRound(np.random.default_rng(0), scheme, np.eye(17, 30, dtype=int), dict.fromkeys(range(17), ()))
    response_tags = round_.compute_response_tags(participant_ids)
    other_responses = [round_.compute_response(2, participant_ids), round_.compute_response(1, range(17))]
    for payload in list_corruptions(round_.compute_response(1, participant_ids)) + other_responses:
        with pytest.raises((TagError, FieldError)):
            round_.coder.decode_responses({1: payload}, response_tags)
        with pytest.raises((TagError, FieldError)):
            round_.coder.decode_responses({2: other_responses[0], 1: payload}, response_tags)


@pytest.mark.parametrize(
    ("owner", "function_name", "argument_index"),
    [(coder, "compute_syndromes", 0), (ChecksumContext, "compute_checksums", 1), (Field, "convert_to_symbols", 1)],
)
def test_sender_finds_a_bit_that_flips_in_a_working_copy_of_its_update(
    monkeypatch, owner, function_name, argument_index
):
    function = getattr(owner, function_name)

    def call_once_with_flipped_bit(*arguments):
        monkeypatch.undo()
        arguments = list(arguments)
        arguments[argument_index] = arguments[argument_index] ^ (np.arange(30) == 7)
        return function(*arguments)

    round_coder = coder.RoundCoder(create_narrow_scheme("striped", 30), ChecksumContext(b"plan", 1, 127))
    monkeypatch.setattr(owner, function_name, call_once_with_flipped_bit)
    with pytest.raises(SelfCheckError):
        round_coder.build_stripes(0, np.arange(30))
