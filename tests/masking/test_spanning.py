import numpy as np
import pytest

from padsum.masking.errors import SchemeError, UnsafeParticipantsError
from padsum.masking.spanning import SpanningRule


def compute_reference_rank(zero_sets, skip_limit, prime):
    """Work on values at the points 0 to skip_limit - 1, where the rule works on coefficients."""
    rows = []
    for zeros in zero_sets:
        values = [int(np.prod([point - zero for zero in zeros], dtype=object)) for point in range(skip_limit)]
        for power in range(skip_limit - len(zeros)):
            rows.append([value * point**power % prime for point, value in enumerate(values)])
    rank = 0
    for column in range(skip_limit):
        if pivot := next((row for row in rows if row[column]), None):
            inverse = pow(pivot[column], -1, prime)
            rows = [[(a - row[column] * inverse * b) % prime for a, b in zip(row, pivot, strict=True)] for row in rows]
            rank += 1
    return rank


def draw_skips(generator, sender_count, holder_count, skip_counts):
    return {
        sender_id: generator.permutation(np.setdiff1d(range(holder_count), sender_id))[
            : generator.choice(skip_counts)
        ].tolist()
        for sender_id in range(sender_count)
    }


@pytest.mark.parametrize("prime", [11, 89, 2**24 - 3])
def test_check_agrees_with_an_independent_rank(prime):
    generator = np.random.default_rng(prime)
    outcomes = []
    for _ in range(300):
        skip_limit = int(generator.integers(1, 7))
        skips = draw_skips(generator, 9, 9, range(max(skip_limit - 3, 0), skip_limit + 1))
        groups = [part.tolist() for part in np.split(generator.permutation(9), [generator.integers(3, 7)])]
        expected = all(
            compute_reference_rank([skips[i] for i in group], skip_limit, prime) == skip_limit for group in groups
        )
        rule = SpanningRule([prime], range(9), skip_limit, 1)
        if expected:
            rule.check_groups(skips, groups)
        else:
            with pytest.raises(UnsafeParticipantsError, match="not spanning"):
                rule.check_groups(skips, groups)
        outcomes.append(expected)
    assert 30 < sum(outcomes) < 270


def test_rank_is_computed_in_the_field_of_the_round():
    # The determinant of x(x - 1), (x - 2)(x - 3) and (x - 4)(x - 6) is 42.
    skips = {10: (0, 1), 11: (2, 3), 12: (4, 6), 13: ()}
    groups = ((10, 11, 12), (13,))
    SpanningRule([11], range(7), 3, 1).check_groups(skips, groups)
    with pytest.raises(UnsafeParticipantsError, match="rank=2"):
        SpanningRule([7], range(7), 3, 1).check_groups(skips, groups)
    assert SpanningRule([7], range(7), 3, 1).find_groups(skips) is None


@pytest.mark.parametrize("skip_limit", [0, 2])
@pytest.mark.parametrize(
    "groups", [(), ((0,),), ((0,), ()), ((0,), (0,)), ((0,), (1, 0)), ((0,), (7,)), ((0,), (1, 1))]
)
def test_malformed_groups_are_refused(skip_limit, groups):
    with pytest.raises(UnsafeParticipantsError):
        SpanningRule([89], range(8), skip_limit, 1).check_groups(dict.fromkeys(range(4), ()), groups)


@pytest.mark.parametrize("skipped_ids", [(1, 2, 3), (9,)])
def test_invalid_skips_are_refused(skipped_ids):
    with pytest.raises(SchemeError, match="sender_id=0"):
        SpanningRule([89], range(8), 2, 1).check_groups({0: skipped_ids, 1: ()}, ((0,), (1,)))


def test_no_groups_exist_if_a_holder_has_too_few_senders():
    skips = dict.fromkeys(range(2, 12), (0,)) | {0: (), 1: ()}
    assert SpanningRule([89], range(12), 4, 2).find_groups(skips) is None


@pytest.mark.parametrize(
    ("sender_count", "holder_count", "skip_limit", "skip_counts", "threshold"),
    [(37, 40, 6, [5], 4), (37, 40, 12, [10], 4), (37, 40, 24, [19, 20, 20, 21], 4), (900, 64, 9, [8, 9, 9, 9], 8)],
)
def test_search_finds_groups_with_little_surplus_slack(sender_count, holder_count, skip_limit, skip_counts, threshold):
    generator = np.random.default_rng(0)
    rule = SpanningRule([89 if holder_count == 40 else 127], range(holder_count), skip_limit, threshold)
    for _ in range(20):
        skips = draw_skips(generator, sender_count, holder_count, skip_counts)
        rule.check_groups(skips, rule.find_groups(skips))
