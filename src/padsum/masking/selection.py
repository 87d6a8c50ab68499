"""The leader's choice of the participant list of a striped round."""

from collections import Counter
from collections.abc import Collection, Mapping
from typing import NamedTuple

from padsum.masking.scheme import Skips
from padsum.masking.spanning import Groups, SpanningRule


class Selection(NamedTuple):
    participant_ids: tuple[int, ...]  # sorted
    groups: Groups


def select_participants(
    rule: SpanningRule,
    response_threshold: int,
    skips_by_uploader: Skips,
    missing_by_holder: Mapping[int, Collection[int]],
    min_participants: int,
    margin: int = 0,
) -> Selection | None:
    """Return a large safe list for which `response_threshold` holders have every pad, or None. The search is greedy.

    `missing_by_holder` has one entry per acknowledging holder: the uploaders whose pads it lacks. A holder that names
    itself has lost its own share. `margin` is the number of spare holders to keep where that costs at most one
    participant each.
    """
    # Holders grouped by the senders that must leave the list before they can respond.
    holder_counts = Counter(
        frozenset(
            sender_id
            for sender_id in skips_by_uploader.keys() & missing_ids
            if holder_id not in skips_by_uploader[sender_id]
        )
        for holder_id, missing_ids in missing_by_holder.items()
        if holder_id in rule.points
    )
    if holder_counts.total() < response_threshold or len(skips_by_uploader) < min_participants:
        return None
    listed_ids = set(skips_by_uploader)
    groups = rule.find_groups(skips_by_uploader)
    if groups is None:
        return None
    while (complete_count := holder_counts[frozenset()]) < response_threshold + margin:
        is_decodable = complete_count >= response_threshold
        deficit = response_threshold + (margin if is_decodable else 0) - complete_count
        for dropped_ids in _rank_removals(holder_counts, deficit, min_gain_per_sender=int(is_decodable)):
            remaining_ids = listed_ids - dropped_ids
            if len(remaining_ids) < min_participants:
                continue
            if remaining_groups := rule.find_groups({i: skips_by_uploader[i] for i in remaining_ids}):
                listed_ids, groups = remaining_ids, remaining_groups
                holder_counts = Counter(missing - dropped_ids for missing in holder_counts.elements())
                break
        else:
            return Selection(tuple(sorted(listed_ids)), groups) if is_decodable else None
    return Selection(tuple(sorted(listed_ids)), groups)


def _rank_removals(
    holder_counts: Counter[frozenset[int]], deficit: int, min_gain_per_sender: int
) -> list[frozenset[int]]:
    """Return the sets of senders whose removal completes holders, by descending holders gained per sender."""
    scores = {}
    for sender_ids in filter(None, holder_counts):
        gain = sum(count for missing, count in holder_counts.items() if missing and missing <= sender_ids)
        if min(gain, deficit) >= min_gain_per_sender * len(sender_ids):
            scores[sender_ids] = (min(gain, deficit) / len(sender_ids), gain, -len(sender_ids))
    return sorted(scores, key=scores.__getitem__, reverse=True)
