from padsum.masking.selection import select_participants
from padsum.masking.spanning import SpanningRule

RULE = SpanningRule([89], range(10), 2, 1)
NO_SKIPS = dict.fromkeys(range(10), ())


def test_sender_whose_pads_are_missing_is_dropped():
    missing = dict.fromkeys(range(10), (3,))
    assert select_participants(RULE, 8, NO_SKIPS, missing, 9).participant_ids == (0, 1, 2, 4, 5, 6, 7, 8, 9)
    assert select_participants(RULE, 8, NO_SKIPS, missing, 10) is None


def test_margin_costs_at_most_one_sender_per_holder():
    missing = NO_SKIPS | {0: (5,), 1: (6, 7)}
    assert len(select_participants(RULE, 8, NO_SKIPS, missing, 5).participant_ids) == 10
    assert select_participants(RULE, 8, NO_SKIPS, missing, 5, margin=2).participant_ids == (0, 1, 2, 3, 4, 6, 7, 8, 9)


def test_sender_that_the_groups_need_is_kept():
    skips = dict.fromkeys(range(4, 8), (8, 9)) | {0: (4,), 1: (5,), 2: (6,), 3: (7,)}
    selection = select_participants(RULE, 9, skips, NO_SKIPS | {1: (0,), 2: (4,)}, 5, margin=1)
    assert selection.participant_ids == (0, 1, 2, 3, 5, 6, 7)
    RULE.check_groups({i: skips[i] for i in selection.participant_ids}, selection.groups)
    assert select_participants(RULE, 10, skips, NO_SKIPS | {1: (0,)}, 5) is None
