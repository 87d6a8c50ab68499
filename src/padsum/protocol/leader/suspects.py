"""The last resort against a hospital whose uploads have valid tags, but whose checksums belong to another update."""

from collections.abc import Collection

# After this many exact sums in a row, the fault counts as gone.
MAX_SEARCH_ROUNDS = 16


class SuspectSearch:
    """The suspects were in every wrong sum. An exact sum clears none of them, because faults can be intermittent.

    From the second wrong sum on, their two halves are left out alternately, so each further one halves them.
    With several such hospitals the last suspect can be healthy, so it is reported as suspected, not as faulty.
    """

    def __init__(self) -> None:
        self._suspect_ids: set[int] = set()
        self._is_searching = False
        self._exact_count = 0

    def select_excluded_ids(self, max_count: int) -> list[int]:
        if not self._is_searching:
            return []
        return sorted(self._suspect_ids)[self._exact_count % 2 :: 2][: max(max_count, 0)]

    def record_wrong_sum(self, participant_ids: Collection[int]) -> None:
        common_ids = self._suspect_ids.intersection(participant_ids)
        self._suspect_ids, self._is_searching, self._exact_count = (
            common_ids or set(participant_ids),
            bool(common_ids),
            0,
        )

    def record_exact_sum(self) -> int | None:
        """Return the only suspect, if one remains. An exact sum shows that not every sum fails."""
        self._exact_count += 1
        faulty_id = next(iter(self._suspect_ids)) if len(self._suspect_ids) == 1 else None
        if faulty_id is not None or self._exact_count >= MAX_SEARCH_ROUNDS:
            self._suspect_ids, self._is_searching = set(), False
        return faulty_id
