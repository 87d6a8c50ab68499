"""Recent failures, and the redundancy that they call for (journal/spares.md)."""

import math
from collections import defaultdict, deque
from collections.abc import Collection, Set
from dataclasses import dataclass

import numpy as np

from padsum.masking.layout import Layout
from padsum.scheduling.decisions import RoundResult
from padsum.scheduling.stock import Floats, Indexes

PRIOR_FAILURE_RATE = 1 / 8
# A new leader does not know which hospitals fail often. Those have spent the least key, so it prefers them as holders.
FIRST_SUBSET_FAILURE_RATE = 1 / 4
PRIOR_ROUND_COUNT = 6
WINDOW_ROUND_COUNT = 40
ROUNDS_WITH_RAISED_SPARES = 4
MIN_SPARE_COUNT = 2
FAILURE_RATE_WEIGHT = 0.05
MIN_UPLOAD_FAILURE_RATE = 0.02
MAX_UPLOAD_RISK = 0.004
SILENCE_TIMEOUT_S = 0.6
FIRST_BACKOFF_S = 0.25
MAX_BACKOFF_S = 30.0


def get_max_spare_count(holder_count: int, collusion_threshold: int) -> int:
    """Return the most holders that can fail while more than (holder_count + T) / 2 still confirm."""
    return max(holder_count - (holder_count + collusion_threshold) // 2 - 1, 0)


@dataclass
class _RoundFailures:
    holder_count: int
    failed_ids: set[int]

    @property
    def is_survivable(self) -> bool:
        """No spare count survives the loss of half of the holders, so such a round says nothing about spares."""
        return 2 * len(self.failed_ids) < self.holder_count

    def scale_count(self, holder_count: int) -> int:
        """Return the failures to expect among `holder_count` holders. A small change in size is ignored."""
        return math.floor(len(self.failed_ids) * max(1.0, 0.8 * holder_count / self.holder_count))


class FailureHistory:
    def __init__(self) -> None:
        self._rounds: deque[_RoundFailures] = deque(maxlen=WINDOW_ROUND_COUNT)
        self._failure_rates: defaultdict[int, float] = defaultdict(float)
        self._upload_failure_rate = PRIOR_FAILURE_RATE
        self._raised_spare_count = 0
        self._raised_rounds_left = 0
        self._unheard_holder_ids: set[int] = set()
        self._silence_deadline = math.inf
        self.consecutive_loss_count = 0

    def record_result(self, layout: Layout, result: RoundResult) -> set[int]:
        """Record a round, and return the hospitals that are known to have failed in it."""
        unlisted_ids = set(layout.contributor_ids).difference(result.participant_ids)
        failed_ids = unlisted_ids.union(result.failed_holder_ids)
        failed_holder_ids = set(result.failed_holder_ids).intersection(layout.holder_ids)
        self._rounds.append(_RoundFailures(len(layout.holder_ids), failed_holder_ids))
        self._unheard_holder_ids = set(layout.holder_ids) - failed_holder_ids
        self._silence_deadline = math.inf
        for hospital_id in layout.member_ids:
            rate = self._failure_rates[hospital_id]
            self._failure_rates[hospital_id] += FAILURE_RATE_WEIGHT * ((hospital_id in failed_ids) - rate)
        unlisted_fraction = len(unlisted_ids) / len(layout.contributor_ids)
        self._upload_failure_rate += 0.15 * (min(unlisted_fraction, 0.5) - self._upload_failure_rate)
        if result.saved:
            self.consecutive_loss_count = 0
            self._raised_rounds_left -= 1
        else:
            self.consecutive_loss_count += 1
            covered_count = max(layout.spare_count, len(failed_holder_ids) if self._rounds[-1].is_survivable else 0)
            self._raised_spare_count = covered_count + self.consecutive_loss_count
            self._raised_rounds_left = ROUNDS_WITH_RAISED_SPARES
        return failed_ids

    def observe_live(self, live_ids: Set[int], now: float) -> set[int]:
        """Return the last round's holders that turn out to have failed silently, and count them.

        A round ends at its response threshold, so it cannot tell a paused holder from one that was not needed.
        Without this count the spares would shrink until the paused holders cost a round.
        """
        self._unheard_holder_ids -= live_ids
        if not self._unheard_holder_ids:
            return set()
        if 2 * len(self._unheard_holder_ids) < self._rounds[-1].holder_count:
            self._silence_deadline = min(self._silence_deadline, now + SILENCE_TIMEOUT_S)
        return self.count_unheard_holders() if now >= self._silence_deadline else set()

    def count_unheard_holders(self) -> set[int]:
        silent_ids, self._unheard_holder_ids = self._unheard_holder_ids, set()
        for hospital_id in silent_ids:
            self._rounds[-1].failed_ids.add(hospital_id)
            self._failure_rates[hospital_id] = min(self._failure_rates[hospital_id] + FAILURE_RATE_WEIGHT, 1)
        return silent_ids

    def choose_spare_count(self, holder_count: int, candidate_count: int, collusion_threshold: int) -> int:
        """Return the spares for `holder_count` holders that are drawn from `candidate_count` hospitals."""
        counts = sorted(failures.scale_count(holder_count) for failures in self._rounds if failures.is_survivable)
        # A spare costs about 3% of every round's key, so a failure count that occurred only once is not covered.
        expected_count = counts[-2] if len(counts) > 1 else sum(counts)
        sampling_variance = holder_count * (1 - holder_count / candidate_count)
        if len(self._rounds) < WINDOW_ROUND_COUNT and counts:
            rate = sum(counts) / len(counts) / holder_count
            expected_count = max(expected_count, _estimate_tail(holder_count, sampling_variance, rate))
        if len(counts) < PRIOR_ROUND_COUNT:
            is_first_subset = not counts and 2 * holder_count <= candidate_count
            rate = FIRST_SUBSET_FAILURE_RATE if is_first_subset else PRIOR_FAILURE_RATE
            expected_count = max(expected_count, _estimate_tail(holder_count, sampling_variance, rate))
        elif holder_count < candidate_count and expected_count:
            expected_count += 1
        spare_count = max(expected_count + 1, MIN_SPARE_COUNT)
        if self._raised_rounds_left > 0:
            spare_count = max(spare_count, self._raised_spare_count)
        return min(spare_count, get_max_spare_count(holder_count, collusion_threshold))

    def count_needed_senders(
        self,
        listed_count: int,
        max_count: int,
        max_risk: float = MAX_UPLOAD_RISK,
        min_rate: float = MIN_UPLOAD_FAILURE_RATE,
    ) -> int:
        """Return how many senders to plan so that fewer than `listed_count` upload with at most `max_risk`."""
        rate = max(self._upload_failure_rate, min_rate)
        for count in range(listed_count, max_count):
            risk = sum(
                math.comb(count, listed) * (1 - rate) ** listed * rate ** (count - listed)
                for listed in range(listed_count)
            )
            if risk <= max_risk:
                return count
        return max_count

    def get_failure_rates(self, hospital_ids: Indexes | Collection[int]) -> Floats:
        return np.array([self._failure_rates.get(int(hospital_id), 0.0) for hospital_id in hospital_ids])

    def get_backoff_s(self) -> float:
        """Return the pause after the last round. The first loss has none, since its cause has usually passed."""
        if self.consecutive_loss_count < 2:
            return 0.0
        return min(FIRST_BACKOFF_S * 2.0 ** min(self.consecutive_loss_count - 2, 16), MAX_BACKOFF_S)


def _estimate_tail(holder_count: int, sampling_variance: float, rate: float) -> int:
    """Return the mean plus two deviations of the holder failures, if a fixed fraction of all hospitals fails."""
    return math.ceil(holder_count * rate + 2 * math.sqrt(sampling_variance * rate * (1 - min(rate, 1))) - 1e-9)
