"""Validation and the choice of participants."""

from itertools import combinations

import numpy as np
import pytest

from padsum.masking.connectivity import find_cut, iterate_vertices
from padsum.masking.errors import SchemeError, UnsafeParticipantsError
from padsum.masking.graph import GraphScheme
from padsum.masking.segments import VectorFormat
from padsum.masking.striped import StripedScheme
from tests.masking.layouts import SMALL_FIELD, create_graph, create_striped

EVERYONE = tuple(range(20))
NO_SKIPS = dict.fromkeys(EVERYONE, ())
STRIPED = create_striped(EVERYONE, threshold=2, spare_count=4, skip_limit=2, vector_length=24)


def select(scheme, missing, *, skips=NO_SKIPS, silent_ids=(), min_participants=12, margin=0):
    missing_by_holder = {key: missing.get(key, ()) for key in scheme.holder_ids if key not in silent_ids}
    selection = scheme.select_participants(skips, missing_by_holder, min_participants, margin)
    return selection and selection[0]


def list_all_except(*excluded_ids):
    return tuple(key for key in EVERYONE if key not in excluded_ids)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ((0, 1, range(5), 0, 0), "vector_length=0"),
        ((9, 0, range(5), 0, 0), "collusion_threshold=0"),
        ((9, 1, [0, 1, 2, 1], 0, 0), "duplicate"),
        ((9, 1, range(5), -1, 0), "spare_count=-1"),
        ((9, 2, range(5), 0, -1), "skip_limit=-1"),
        ((9, 2, range(5), 2, 1), "no stripe"),
        ((9, 1, range(102), 0, 0), "prime=101"),
    ],
)
def test_invalid_striped_layout_is_refused(arguments, message):
    with pytest.raises(SchemeError, match=message):
        StripedScheme(VectorFormat(SMALL_FIELD, arguments[0]), *arguments[1:])


@pytest.mark.parametrize("recipients", [{0: [0]}, {0: [1, 1]}, {0: [7]}, {7: [0]}])
def test_invalid_graph_is_refused(recipients):
    with pytest.raises(SchemeError, match="holders"):
        GraphScheme(VectorFormat(SMALL_FIELD, 1), 1, range(4), recipients)


@pytest.mark.parametrize("scheme", [STRIPED, create_graph(20, 2, reach=2)], ids=["striped", "graph"])
@pytest.mark.parametrize("skipped_ids", [(1, 2, 3), (1, 1), (0,), (99,)])
def test_invalid_skips_are_refused(scheme, skipped_ids):
    with pytest.raises(SchemeError):
        scheme.get_recipient_ids(0, skipped_ids)
    with pytest.raises(SchemeError):
        scheme.check_participants(NO_SKIPS | {0: skipped_ids}, ((1,), (2,), (3,)))


def test_upload_omits_the_rows_that_are_zero():
    assert STRIPED.get_upload_rows(0, ()) == EVERYONE[5:]
    assert STRIPED.get_upload_rows(0, (5, 6)) == list_all_except(0, 1, 2, 5, 6)
    assert STRIPED.get_upload_rows(25, ()) == EVERYONE[4:]


def test_arrays_of_the_wrong_shape_are_refused():
    stripes, pads = np.zeros((12, 2), np.uint8), np.zeros((19, 2), np.uint8)
    for arguments in [(stripes[:1], pads), (stripes, pads[:, :1]), (stripes, pads[:18]), (stripes * 1.0, pads)]:
        with pytest.raises(SchemeError, match="shape"):
            STRIPED.mask_stripes(SMALL_FIELD, 0, *arguments, ())


@pytest.mark.parametrize("scheme", [STRIPED, create_graph(20, 2)], ids=["striped", "graph"])
def test_listed_holder_without_its_own_share_cannot_respond(scheme):
    with pytest.raises(SchemeError, match="retained"):
        scheme.compute_response(SMALL_FIELD, 19, EVERYONE, np.zeros(2, np.int64), None)


@pytest.mark.parametrize(("scheme", "count"), [(STRIPED, 15), (create_graph(20, 2), 19)], ids=["striped", "graph"])
def test_too_few_responses_are_refused(scheme, count):
    responses = dict.fromkeys(range(count), np.zeros(2, np.uint8))
    assert not scheme.can_unmask(EVERYONE, [*responses, 99])
    with pytest.raises(SchemeError):
        scheme.unmask_stripes(SMALL_FIELD, np.zeros((scheme.masked_row_count, 2), np.uint8), EVERYONE, responses)


def test_striped_requires_threshold_plus_one_spanning_groups():
    skips, groups = {key: (0,) if key > 2 else () for key in EVERYONE}, ((0,), (1,), (2, 3))
    STRIPED.check_participants(skips | {2: (1,)}, groups)
    with pytest.raises(UnsafeParticipantsError, match="not spanning"):
        STRIPED.check_participants(skips | {2: (0,)}, groups)


def test_one_bad_link_costs_a_spare_holder_while_the_margin_remains():
    assert select(STRIPED, {3: [7]}, margin=3) == EVERYONE
    assert select(STRIPED, {3: [7]}, margin=3, silent_ids=[0]) == list_all_except(7)


def test_broken_sender_is_dropped():
    assert select(STRIPED, {key: [7] for key in list_all_except(7)}) == list_all_except(7)
    assert select(STRIPED, {key: [7, 8 + key % 2] for key in EVERYONE}) == list_all_except(7, 8, 9)


def test_broken_holder_costs_no_participant():
    assert select(STRIPED, {3: EVERYONE, 4: [5, 6]}, margin=4) == EVERYONE


def test_cheapest_senders_are_dropped_to_reach_the_response_threshold():
    missing = {0: [5, 6, 7], 1: [5, 6, 7], 2: [5, 6, 7], 3: [5, 6, 7], 4: [9]}
    assert select(STRIPED, missing) == list_all_except(9)


def test_pads_that_were_never_drawn_are_not_missing():
    assert select(STRIPED, {3: [7, 99]}, skips=NO_SKIPS | {7: (3,)}, silent_ids=range(4, 8)) == EVERYONE


def test_last_full_degree_participants_are_kept():
    skips = {key: (19,) if 2 < key < 19 else () for key in range(19)}
    assert select(STRIPED, {5: [0], 6: [10, 11]}, skips=skips, silent_ids=range(15, 18)) == tuple(
        key for key in range(19) if key not in (10, 11)
    )


def test_no_list_is_selected_without_enough_holders_or_participants():
    assert select(STRIPED, {}, silent_ids=range(5)) is None
    assert select(STRIPED, {key: [7] for key in EVERYONE}, min_participants=20) is None


@pytest.mark.parametrize("scheme", [STRIPED, create_graph(20, 2, reach=3)], ids=["striped", "graph"])
def test_selected_list_is_always_safe_and_decodable(scheme):
    rng, selected_count = np.random.default_rng(0), 0
    for _ in range(300):
        skips = {key: ((key + 1) % 20,) if rng.random() < 0.4 else () for key in EVERYONE if rng.random() < 0.9}
        rate = rng.choice([0.0, 0.01, 0.05])
        missing = {key: np.flatnonzero(rng.random(20) < rate).tolist() for key in EVERYONE if rng.random() < 0.93}
        if selection := scheme.select_participants(skips, missing, 10, margin=int(rng.integers(3))):
            selected_count += 1
            participant_ids, groups = selection
            listed_skips = {key: skips[key] for key in participant_ids}
            scheme.check_participants(listed_skips, groups)
            complete_ids = [key for key in missing if not {*missing[key]} & {*scheme.get_sender_ids(key, listed_skips)}]
            assert len(participant_ids) >= 10 and scheme.can_unmask(participant_ids, complete_ids)
    assert selected_count > 150


def test_graph_drops_the_common_end_of_bad_links():
    scheme = create_graph(20, 2)
    assert select(scheme, {key: [0] for key in range(1, 20)}) == list_all_except(0)
    assert select(scheme, {19: range(19)}, silent_ids=[4]) == list_all_except(4, 19)


def test_graph_drops_a_weakly_connected_hospital():
    assert select(create_graph(20, 2), {}, skips=NO_SKIPS | {0: tuple(range(3, 20))}) == list_all_except(0)


def is_disconnected(neighbors, removed):
    remaining = sum(1 << vertex for vertex in neighbors) & ~removed
    reached = remaining & -remaining
    for _ in neighbors:
        for vertex in iterate_vertices(reached):
            reached |= neighbors[vertex] & remaining
    return reached != remaining


def test_cut_search_agrees_with_exhaustive_search():
    rng, outcomes = np.random.default_rng(0), []
    for _ in range(400):
        count, connectivity = int(rng.integers(6, 14)), int(rng.integers(1, 5))
        # Two dense clusters give cuts that the vertices' degrees do not show.
        clusters = rng.integers(0, 2, count)
        adjacency = np.triu(rng.random((count, count)) < np.where(clusters == clusters[:, None], 0.9, 0.2), 1)
        neighbors = {
            key: sum(1 << int(other) for other in np.flatnonzero(row))
            for key, row in enumerate(adjacency | adjacency.T)
        }
        separators = (sum(1 << key for key in keys) for keys in combinations(range(count), connectivity - 1))
        cut = find_cut(neighbors, connectivity)
        assert (cut is not None) == any(is_disconnected(neighbors, separator) for separator in separators)
        if cut is not None:
            assert cut.separator.bit_count() < connectivity and is_disconnected(neighbors, cut.separator)
        outcomes.append(cut is None)
    assert 100 < sum(outcomes) < 300


@pytest.mark.parametrize("reach", [3, 5])
def test_ring_of_150_has_twice_its_reach_as_connectivity(reach):
    everyone = dict.fromkeys(range(150), ())
    create_graph(150, 2 * reach - 1, reach).check_participants(everyone, ())
    with pytest.raises(UnsafeParticipantsError):
        create_graph(150, 2 * reach - 2, reach).check_participants({key: () for key in everyone if key % 75}, ())
