"""The links on which a call of this hospital has failed. The leader plans no pad on them.

See journal/decisions/failed-links.md.
"""

from collections.abc import Collection, Iterable

# A link that fails again after a passed test stays failed for this long. The time doubles with each further failure.
FIRST_BACKOFF_S = 1.0
MAX_BACKOFF_S = 60.0


class LinkFailures:
    """A link is failed from a call that gives no pad until a test draw or the same call succeeds."""

    def __init__(self) -> None:
        # By peer ID: the earliest time of the link's test.
        self._test_times: dict[int, float] = {}
        # By call and peer ID: the backoff after the next failure. Only a successful call of a round resets it, because
        # a link may pass the small test and fail every pad.
        self._backoffs_s: dict[str, dict[int, float]] = {"draw": {}, "fetch": {}}

    @property
    def peer_ids(self) -> Collection[int]:
        return self._test_times.keys()

    def record_failures(self, call: str, peer_ids: Iterable[int], now: float) -> list[int]:
        """Return the links that have failed again after a passed test."""
        backoffs_s, repeated_ids = self._backoffs_s[call], []
        for peer_id in peer_ids:
            # Overlapping rounds meet the same failure.
            if peer_id not in self._test_times:
                backoff_s = backoffs_s.get(peer_id, 0.0)
                self._test_times[peer_id] = now + backoff_s
                backoffs_s[peer_id] = min(max(2 * backoff_s, FIRST_BACKOFF_S), MAX_BACKOFF_S)
                if backoff_s:
                    repeated_ids.append(peer_id)
        return repeated_ids

    def record_successes(self, call: str, peer_ids: Iterable[int]) -> list[int]:
        """Return the links on which `call` had failed before."""
        backoffs_s = self._backoffs_s[call]
        recovered_ids = list(backoffs_s.keys() & peer_ids) if backoffs_s else []
        for peer_id in recovered_ids:
            del backoffs_s[peer_id]
        self.record_passed_tests(recovered_ids)
        return recovered_ids

    def list_due_tests(self, now: float) -> list[int]:
        return [peer_id for peer_id, test_at in self._test_times.items() if now >= test_at]

    def record_passed_tests(self, peer_ids: Iterable[int]) -> None:
        for peer_id in peer_ids:
            self._test_times.pop(peer_id, None)
