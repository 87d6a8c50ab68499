"""The coordinators and any T hospitals learn only the honest listed sum, and each forbidden misuse leaks."""

from itertools import combinations, product

import numpy as np
import pytest

from padsum.masking.errors import UnsafeParticipantsError
from padsum.masking.field import Field
from padsum.masking.graph import GraphScheme
from padsum.masking.segments import VectorFormat
from padsum.masking.striped import StripedScheme
from tests.masking.layouts import SMALL_FIELD, create_graph, create_striped, draw_skips, draw_subset, find_groups
from tests.masking.rank import View, compute_rank, create_coder, is_spanning

REFERENCE_FIELD = Field(41)


def observe_round(scheme, skips, participant_ids, responder_ids=None, has_tags=False, segment_index=0):
    """Return the view of all uploads, unlisted ones too, and of the responses, and the listed uploads."""
    view = View(has_tags, segment_index)
    uploads = {sender_id: view.add_upload(scheme, sender_id, skipped_ids) for sender_id, skipped_ids in skips.items()}
    listed = [uploads[sender_id] for sender_id in participant_ids]
    if responder_ids is None:
        responder_ids = participant_ids if isinstance(scheme, GraphScheme) else scheme.holder_ids
    for holder_id in responder_ids:
        view.add_response(holder_id, listed)
    return view, listed


def list_coalitions(hospital_count, threshold):
    return [ids for size in range(threshold + 1) for ids in combinations(range(hospital_count), size)]


def count_worst_leak(scheme, skips, participant_ids, coalitions, **options):
    view, listed = observe_round(scheme, skips, participant_ids, **options)
    return max(view.count_leaked_symbols(colluder_ids, [listed]) for colluder_ids in coalitions)


def is_accepted(scheme, skips, participant_ids, groups=None):
    listed_skips = {sender_id: skips[sender_id] for sender_id in participant_ids}
    try:
        scheme.check_participants(listed_skips, find_groups(scheme, listed_skips) if groups is None else groups)
    except UnsafeParticipantsError:
        return False
    return True


def skip_nothing(hospital_count):
    return dict.fromkeys(range(hospital_count), ())


def test_rank_is_computed_in_the_field():
    assert compute_rank(np.array([[1, 2], [3, 6 + 101]]), 101) == 1
    assert compute_rank(np.array([[1, 2], [3, 6 + 101]]), 103) == 2


@pytest.mark.parametrize("holder_ids", [range(7), [5, 1, 6, 2, 4], [3, 0, 6]], ids=["all", "subset", "minimal"])
def test_striped_hides_updates_for_every_list_and_coalition(holder_ids):
    scheme = create_striped(holder_ids, threshold=2, spare_count=int(len(holder_ids) > 3))
    for size in range(3, 8):
        for participant_ids in combinations(range(7), size):
            assert count_worst_leak(scheme, skip_nothing(7), participant_ids, list_coalitions(7, 2)) == 0


def test_striped_hides_updates_for_every_accepted_skip_pattern():
    scheme = create_striped(range(4), threshold=1, spare_count=0, skip_limit=1)
    choices = [[(), *((peer_id,) for peer_id in range(4) if peer_id != sender_id)] for sender_id in range(5)]
    patterns = [dict(enumerate(pattern)) for pattern in product(*choices)]
    accepted = [skips for skips in patterns if is_accepted(scheme, skips, range(5))]
    assert len(accepted) == 443
    for skips in accepted:
        assert count_worst_leak(scheme, skips, range(5), list_coalitions(5, 1)) == 0


@pytest.mark.parametrize("seed", range(4))
def test_striped_hides_updates_with_skips_late_uploads_and_long_stripes(seed):
    rng = np.random.default_rng(seed)
    scheme = create_striped(rng.permutation(10)[:9].tolist(), 2, spare_count=1, skip_limit=2, vector_length=11)
    participant_ids = draw_subset(rng, range(10), 7)
    skips = draw_skips(rng, scheme, range(10), draw_subset(rng, participant_ids, 3), limit=2)
    assert count_worst_leak(scheme, skips, participant_ids, list_coalitions(10, 2)) == 0


@pytest.mark.parametrize("scheme", [create_striped(range(7), 2, 1), create_graph(7, 2)], ids=["striped", "graph"])
def test_sum_is_visible_exactly_when_enough_holders_respond(scheme):
    for size in range(8):
        for responder_ids in list(combinations(range(7), size))[::4]:
            view, listed = observe_round(scheme, skip_nothing(7), range(7), responder_ids)
            is_visible = view.count_visible_symbols([]) == scheme.vector_format.length
            assert is_visible == scheme.can_unmask(range(7), responder_ids)
            assert view.count_leaked_symbols([0, 4], [listed]) == 0


def test_uploads_of_an_abandoned_round_reveal_nothing():
    view, _ = observe_round(create_striped(range(7), 2, 1), skip_nothing(7), range(7), responder_ids=())
    assert all(view.count_visible_symbols(colluder_ids) == 0 for colluder_ids in list_coalitions(7, 2))


@pytest.mark.parametrize(("hospital_count", "threshold", "reach"), [(6, 2, None), (8, 1, 2), (8, 2, 2)])
def test_graph_accepts_exactly_the_lists_that_leak_nothing(hospital_count, threshold, reach):
    scheme, skips = create_graph(hospital_count, threshold, reach, vector_length=2), skip_nothing(hospital_count)
    outcomes = set()
    for size in range(threshold + 2, hospital_count + 1):
        for participant_ids in combinations(range(hospital_count), size):
            leak = count_worst_leak(scheme, skips, participant_ids, list_coalitions(hospital_count, threshold))
            assert is_accepted(scheme, skips, participant_ids) == (leak == 0)
            outcomes.add(leak == 0)
    assert outcomes == ({True} if reach is None else {True, False})


def test_graph_accepts_exactly_the_skips_that_leak_nothing():
    rng, scheme, outcomes = np.random.default_rng(0), create_graph(7, 2), set()
    for _ in range(40):
        skips = draw_skips(rng, scheme, range(7), [6, *draw_subset(rng, range(6), 1)], limit=2)
        is_private = count_worst_leak(scheme, skips, range(7), list_coalitions(7, 2)) == 0
        assert is_accepted(scheme, skips, range(7)) == is_private
        outcomes.add(is_private)
    assert outcomes == {True, False}


@pytest.mark.parametrize(("holder_count", "skip_limit"), [(40, 0), (40, 3), (24, 5)])
def test_striped_hides_updates_of_40_hospitals(holder_count, skip_limit):
    rng = np.random.default_rng(holder_count + skip_limit)
    scheme = create_striped(rng.permutation(40)[:holder_count].tolist(), 4, 6, skip_limit, field=REFERENCE_FIELD)
    participant_ids = draw_subset(rng, range(40), 35)
    full_degree_ids = draw_subset(rng, participant_ids, 5)
    skips = draw_skips(rng, scheme, range(40), full_degree_ids, skip_limit)
    view, listed = observe_round(scheme, skips, participant_ids, draw_subset(rng, scheme.holder_ids, holder_count - 2))
    # The worst coalitions come first: all but one full-degree participant, and the holders of the implicit shares.
    coalitions = [full_degree_ids[:4], scheme.holder_ids[:4], *(draw_subset(rng, range(40), 4) for _ in range(3))]
    assert [view.count_leaked_symbols(colluder_ids, [listed]) for colluder_ids in coalitions] == [0] * 5
    assert view.count_visible_symbols(coalitions[-1]) == scheme.vector_format.length
    assert view.count_leaked_symbols({*full_degree_ids, *scheme.holder_ids[:5]}, [listed]) > 0


@pytest.mark.parametrize("reach", [None, 6])
def test_graph_hides_updates_of_40_hospitals(reach):
    rng, scheme = np.random.default_rng(1), create_graph(40, 4, reach, field=REFERENCE_FIELD)
    participant_ids = draw_subset(rng, range(40), 35)
    skips = draw_skips(rng, scheme, range(40), range(0, 40, 2), limit=1)
    assert is_accepted(scheme, skips, participant_ids)
    coalitions = [participant_ids[:4], *(draw_subset(rng, range(40), 4) for _ in range(10))]
    assert count_worst_leak(scheme, skips, participant_ids, coalitions) == 0


def draw_claimed_groups(rng, hospital_ids, group_count):
    """Return a leader's claim: a partition of all uploaders, listed or not, or one that repeats or omits a group."""
    groups = [tuple(group.tolist()) for group in np.array_split(rng.permutation(hospital_ids), group_count)]
    return tuple([groups, groups, groups[:1] * group_count, groups[1:], [(), *groups[1:]]][rng.integers(5)])


@pytest.mark.parametrize(("threshold", "prime"), [(1, 11), (1, 101), (2, 11), (2, 101)])
def test_no_claim_of_groups_gets_a_leaking_list_accepted(threshold, prime):
    """Every sender skips a link. In the smaller field, groups that span over the integers often do not."""
    rng, outcomes = np.random.default_rng(prime + threshold), []
    for _ in range(70):
        skip_limit = int(rng.integers(2, 7 - threshold))
        scheme = create_striped(range(9), threshold, 1, skip_limit, field=Field(prime))
        skippable_ids = set(draw_subset(rng, range(9), rng.integers(skip_limit + 1, 10)))
        skips = {
            key: tuple(draw_subset(rng, skippable_ids - {key}, rng.integers(1, skip_limit + 1))) for key in range(10)
        }
        participant_ids = draw_subset(rng, range(10), rng.integers(3 * threshold + 3, 11))
        claims = [draw_claimed_groups(rng, ids, threshold + 1) for ids in [participant_ids] * 20 + [range(10)] * 10]
        accepted_claims = [groups for groups in claims if is_accepted(scheme, skips, participant_ids, groups)]
        for group in {group for groups in accepted_claims for group in groups}:
            assert is_spanning([skips[key] for key in group], skip_limit, prime)
        has_leak = count_worst_leak(scheme, skips, participant_ids, list_coalitions(10, threshold)) > 0
        outcomes.append((bool(accepted_claims) or is_accepted(scheme, skips, participant_ids), has_leak))
    assert (True, True) not in outcomes
    assert outcomes.count((True, False)) >= 10 and outcomes.count((False, True)) >= 3


def test_groups_that_span_only_in_the_check_field_are_refused_and_leak():
    """The three pairs of zeros have the same sum modulo 11, so their quadratics are dependent only in that field."""
    zero_sets = [(0, 1), (2, 10), (3, 9)]
    skips = {5: (), 21: zero_sets[0], 22: zero_sets[1], 23: zero_sets[2]}
    assert is_spanning(zero_sets, 3) and not is_spanning(zero_sets, 3, prime=11)
    for prime, is_safe in [(11, False), (101, True)]:
        scheme = create_striped(range(11), 1, 1, skip_limit=3, field=Field(prime))
        assert is_accepted(scheme, skips, skips, groups=((5,), (21, 22, 23))) == is_safe
        assert (count_worst_leak(scheme, skips, skips, [(5,)]) == 0) == is_safe


@pytest.mark.parametrize("segment_index", [0, 1], ids=["values", "checks"])
@pytest.mark.parametrize("scheme_name", ["striped", "graph"])
def test_tags_reveal_nothing_in_either_segment(scheme_name, segment_index):
    skips = {key: ((key + 1) % 8,) for key in range(8)} | {8: (0, 1), 9: (2,)}
    scheme = create_striped(range(8), 2, spare_count=1, skip_limit=2, vector_length=8)
    if scheme_name == "graph":
        scheme, skips = create_graph(10, 2, reach=3, vector_length=3), skip_nothing(10)
    assert is_accepted(scheme, skips, range(9))
    options = {"has_tags": True, "segment_index": segment_index}
    assert count_worst_leak(scheme, skips, range(9), list_coalitions(10, 2), **options) == 0
    view, _ = observe_round(scheme, skips, range(9), responder_ids=(), **options)
    assert view.count_visible_symbols([0, 1]) == 0


def test_tags_under_hashes_that_differ_between_holders_leak():
    scheme, view = create_striped(range(10), 2, 1), View()
    view.add_upload(scheme, 10, tag_coders=[create_coder(scheme, bytes([holder_id])) for holder_id in range(10)])
    assert view.count_visible_symbols([]) > 0


def test_one_colluder_too_many_leaks():
    assert count_worst_leak(create_striped(range(9), 2, 2), skip_nothing(9), range(9), [(0, 1, 2)]) > 0
    assert count_worst_leak(create_graph(9, 3, reach=2), skip_nothing(9), range(9), [(0, 1, 3, 4)]) > 0


def test_list_without_an_honest_spanning_group_leaks():
    scheme = create_striped(range(9), 2, 1, skip_limit=2)
    skips = {0: (), 1: ()} | {sender_id: (2 + (sender_id - 1) % 7, 2 + sender_id % 7) for sender_id in range(2, 9)}
    assert not is_accepted(scheme, skips, range(9))
    assert count_worst_leak(scheme, skips, range(9), [(0, 1)]) > 0


def test_two_lists_in_one_round_leak():
    view, listed = observe_round(create_striped(range(9), 2, 2), skip_nothing(9), range(9), range(8))
    view.add_response(8, listed[:3] + listed[4:])
    assert view.count_leaked_symbols([0, 1], [listed]) > 0


def test_graph_response_to_a_second_list_leaks():
    view, listed = observe_round(create_graph(6, 1), skip_nothing(6), range(6))
    for holder_id in range(5):
        view.add_response(holder_id, listed[:5])
    assert view.count_leaked_symbols([], [listed]) == 1


def test_incomplete_response_leaks():
    view, listed = observe_round(create_striped(range(9), 2, 2), skip_nothing(9), range(9), range(8))
    view.add_response(8, listed, omitted_ids=[5])
    assert view.count_leaked_symbols([0, 1], [listed]) > 0


def test_two_uploads_of_one_hospital_under_one_plan_leak():
    scheme = create_striped(range(8), 2, 1)
    view, listed = observe_round(scheme, skip_nothing(9), range(9), range(7))
    view.add_response(7, [*listed[:8], view.add_upload(scheme, 8)])
    assert view.count_leaked_symbols([0, 1], [listed]) > 0


def test_reused_pads_leak():
    scheme = create_striped(range(7), 2, 1)
    view, listed = observe_round(scheme, skip_nothing(7), range(7))
    view.add_upload(scheme, 3, pads_of=listed[3])
    assert view.count_leaked_symbols([], [listed]) == scheme.vector_format.length


def test_updates_masked_again_in_a_smaller_round_leak():
    scheme = create_striped(range(7), 2, 1)
    view, listed = observe_round(scheme, skip_nothing(7), range(7))
    repeated = [view.add_upload(scheme, upload.sender_id, update_of=upload) for upload in listed[:6]]
    for holder_id in scheme.holder_ids:
        view.add_response(holder_id, repeated)
    # Allowing the omitted hospital's update explains the whole leak, so that update is what has leaked.
    assert view.count_leaked_symbols([], [listed]) == scheme.vector_format.length
    assert view.count_leaked_symbols([], [listed, listed[6:]]) == 0


def test_scheme_that_repeats_a_pad_symbol_leaks():
    class RepeatingScheme(StripedScheme):
        def mask_stripes(self, field, sender_id, stripes, pads, skipped_ids):
            return super().mask_stripes(field, sender_id, stripes, pads[:, [0, 0]], skipped_ids)

    scheme = RepeatingScheme(VectorFormat(SMALL_FIELD, 8), 2, range(7), spare_count=1)
    view, _ = observe_round(scheme, skip_nothing(7), range(7), responder_ids=())
    assert view.count_visible_symbols([]) > 0
