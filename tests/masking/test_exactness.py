"""Whole rounds, from key bytes to the signed sum, at extreme values and sizes."""

import numpy as np
import pytest

from padsum.masking.checksum import CHECKSUM_LENGTH, append_checksum, verify_checksum
from padsum.masking.field import MAX_PRIME, Field, choose_field
from padsum.masking.graph import GraphScheme
from padsum.masking.pad import Pad, consume_pads, get_pad_size
from tests.masking.layouts import create_graph, create_striped, draw_skips, draw_subset


def draw_updates(rng, hospital_count, length, bound):
    """The first two coordinates reach the two extreme sums."""
    updates = rng.integers(-bound, bound + 1, (hospital_count, length))
    updates[:, :2] = [bound, -bound][:length]
    return updates


def run_round(rng, scheme, updates, skips, participant_ids, responder_ids):
    """Every hospital uploads, and the leader then removes the unlisted uploads."""
    field, pad_size = scheme.field, get_pad_size(scheme.field, scheme.pad_length)
    materials, retained, masked_sum = {}, {}, scheme.create_masked_sum()

    def consume(links):
        return consume_pads(
            [Pad(b"", bytearray(materials[link]), 1.0) for link in links], field, scheme.pad_length, 0.0
        )

    for sender_id, skipped_ids in skips.items():
        links = [(sender_id, peer_id) for peer_id in scheme.get_recipient_ids(sender_id, skipped_ids)]
        materials |= {link: rng.bytes(pad_size) for link in links}
        vector = append_checksum(field.convert_to_symbols(updates[sender_id]), field, b"plan")
        upload, retained[sender_id] = scheme.mask_update(sender_id, vector, consume(links), skipped_ids)
        upload = field.decode(field.encode(upload), scheme.get_upload_length(sender_id, skipped_ids))
        scheme.add_upload(masked_sum, sender_id, upload, skipped_ids)
        if sender_id not in participant_ids:
            scheme.add_upload(masked_sum, sender_id, upload, skipped_ids, sign=-1)
    listed_skips = {sender_id: skips[sender_id] for sender_id in participant_ids}
    scheme.check_participants(listed_skips)
    responses = {}
    for holder_id in responder_ids:
        pads = consume((sender_id, holder_id) for sender_id in scheme.get_sender_ids(holder_id, listed_skips))
        response = scheme.compute_response(holder_id, participant_ids, pads, retained.get(holder_id))
        responses[holder_id] = field.decode(field.encode(response), scheme.response_length)
    stored_sum = field.decode(field.encode(scheme.reduce(masked_sum)), scheme.masked_sum_length)
    total = scheme.unmask_sum(stored_sum, participant_ids, responses)
    assert np.array_equal(total, scheme.unmask_sum(masked_sum, participant_ids, responses))
    return field.convert_to_signed(verify_checksum(total, field, b"plan"))


def check_striped_round(rng, hospital_count, holder_count, length, bound, dropout_count):
    threshold = min(8, max(1, hospital_count // 10), holder_count // 3)
    spare_count, skip_limit = rng.integers(0, holder_count // 4 + 1, 2).tolist()
    field = choose_field(hospital_count * bound, 2 * holder_count)
    holder_ids = rng.permutation(hospital_count)[:holder_count].tolist()
    scheme = create_striped(holder_ids, threshold, spare_count, skip_limit, length + CHECKSUM_LENGTH, field)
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
    scheme = create_graph(hospital_count, 2, reach, length + CHECKSUM_LENGTH, choose_field(hospital_count * bound))
    participant_ids = draw_subset(rng, range(hospital_count), hospital_count - dropout_count)
    skips = draw_skips(rng, scheme, range(hospital_count), range(0, hospital_count, 2), limit=1)
    updates = draw_updates(rng, hospital_count, length, bound)
    total = run_round(rng, scheme, updates, skips, participant_ids, participant_ids)
    assert np.array_equal(total, updates[participant_ids].sum(axis=0))


def test_graph_sum_is_exact_with_an_edge_in_both_directions():
    rng = np.random.default_rng(0)
    scheme = GraphScheme(Field(83), 3 + CHECKSUM_LENGTH, 1, [4, 2, 0], {0: [2, 4], 2: [0, 4]})
    updates = draw_updates(rng, 5, 3, 13)
    total = run_round(rng, scheme, updates, dict.fromkeys([0, 2, 4], ()), [0, 2, 4], [0, 2, 4])
    assert np.array_equal(total, updates[::2].sum(axis=0))
