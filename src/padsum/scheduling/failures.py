"""Recent failures, and the redundancy that they call for (journal/spares.md)."""

import math
from collections import defaultdict, deque
from collections.abc import Collection
from dataclasses import dataclass
from functools import lru_cache
from itertools import pairwise
from statistics import median

import numpy as np

from padsum.masking.layout import Layout
from padsum.scheduling.decisions import RoundResult
from padsum.scheduling.network import Floats

PRIOR_FAILURE_RATE = 1 / 8
# A new leader does not know which hospitals fail often. Those have spent the least key, so it prefers them as holders.
FIRST_SUBSET_FAILURE_RATE = 1 / 4
PRIOR_ROUND_COUNT = 6
WINDOW_ROUND_COUNT = 40
ROUNDS_WITH_RAISED_SPARES = 4
MIN_SPARE_COUNT = 2
TAIL_DEVIATIONS = 2.4
FAILURE_RATE_WEIGHT = 0.05
# The share of the contributors that is not listed: before any round, and the least that is ever assumed.
PRIOR_UNLISTED_RATE = 0.1
MIN_UNLISTED_RATE = 0.03
UNLISTED_RATE_WEIGHT = 0.1
# The probability that a round misses its own min_participants, and that the smallest round misses the policy's.
MAX_UPLOAD_RISK = 0.004
MAX_SMALL_ROUND_RISK = 0.01
FIRST_BACKOFF_S = 0.25
MAX_BACKOFF_S = 30.0


def get_max_spare_count(holder_count: int, collusion_threshold: int) -> int:
    """Return the most holders that can fail while more than (holder_count + T) / 2 still confirm."""
    return max(holder_count - (holder_count + collusion_threshold) // 2 - 1, 0)


@dataclass(frozen=True)
class _RoundFailures:
    holder_count: int
    failure_count: int
    unlisted_fraction: float
    is_overlapping: bool

    @property
    def is_survivable(self) -> bool:
        """No spare count survives the loss of half of the holders, so such a round says nothing about spares."""
        return 2 * self.failure_count < self.holder_count

    def scale_count(self, holder_count: int) -> int:
        """Return the failures to expect among `holder_count` holders. A small change in size is ignored."""
        return math.floor(self.failure_count * max(1.0, 0.8 * holder_count / self.holder_count))


class FailureHistory:
    def __init__(self) -> None:
        self._rounds: deque[_RoundFailures] = deque(maxlen=WINDOW_ROUND_COUNT)
        self._failure_rates: defaultdict[int, float] = defaultdict(float)
        self._unlisted_rate = PRIOR_UNLISTED_RATE
        self._raised_spare_count = 0
        self._raised_rounds_left = 0
        self.consecutive_loss_count = 0
        # Whether the round that is being planned may overlap another.
        self.is_overlapping = False

    def record_result(self, layout: Layout, result: RoundResult, is_overlapping: bool = False) -> set[int]:
        """Record a round, and return the hospitals that are known to have failed in it."""
        unlisted_ids = set(layout.contributor_ids).difference(result.participant_ids)
        failed_ids = unlisted_ids.union(result.failed_holder_ids)
        failed_holder_ids = set(result.failed_holder_ids).intersection(layout.holder_ids)
        unlisted_fraction = min(len(unlisted_ids) / len(layout.contributor_ids), 0.5)
        self._rounds.append(
            _RoundFailures(len(layout.holder_ids), len(failed_holder_ids), unlisted_fraction, is_overlapping)
        )
        weight = max(FAILURE_RATE_WEIGHT, 1 / (len(self._rounds) + 2))
        for hospital_id in layout.member_ids:
            rate = self._failure_rates[hospital_id]
            self._failure_rates[hospital_id] += weight * ((hospital_id in failed_ids) - rate)
        self._unlisted_rate += UNLISTED_RATE_WEIGHT * (unlisted_fraction - self._unlisted_rate)
        if result.saved:
            self.consecutive_loss_count = 0
            self._raised_rounds_left -= 1
        else:
            self.consecutive_loss_count += 1
            covered_count = max(layout.spare_count, len(failed_holder_ids) if self._rounds[-1].is_survivable else 0)
            self._raised_spare_count = covered_count + self.consecutive_loss_count
            self._raised_rounds_left = ROUNDS_WITH_RAISED_SPARES
        return failed_ids

    def choose_spare_count(self, holder_count: int, hospital_count: int, collusion_threshold: int) -> int:
        """Return the spares for `holder_count` holders that are drawn from `hospital_count` hospitals."""
        counts = [
            failures.scale_count(holder_count)
            for failures in self._rounds
            if failures.is_survivable and failures.is_overlapping == self.is_overlapping
        ]
        sample_count = len(counts)
        if sample_count > 1:
            # A spare costs about 3% of every round's key, so a failure count that occurred only once is not covered.
            counts.remove(max(counts))
        expected_count = max(counts, default=0)
        # Among a subset of the hospitals the count varies by sampling.
        sampling_variance = holder_count * (1 - holder_count / hospital_count)
        if counts:
            rate = sum(counts) / len(counts) / holder_count
            if sampling_variance:
                # Reliable holders are preferred only until their links are empty. Then the average hospital counts,
                # and about half of its failures leave it unlisted.
                rate = min(max(rate, 2 * self._unlisted_rate), 0.5)
            # Successive differences measure the variance without taking a change of the level for one.
            variance = sum((first - second) ** 2 for first, second in pairwise(counts)) / 2 / len(counts)
            variance = max(variance, sampling_variance * rate * (1 - rate))
            expected_count = max(expected_count, math.floor(holder_count * rate + TAIL_DEVIATIONS * variance**0.5))
        if sample_count < PRIOR_ROUND_COUNT:
            is_first_subset = not counts and 2 * holder_count <= hospital_count
            rate = FIRST_SUBSET_FAILURE_RATE if is_first_subset else PRIOR_FAILURE_RATE
            if self.is_overlapping:
                # The round may also lose the holders that fail in the other round.
                rates = [item.failure_count / item.holder_count for item in self._rounds if not item.is_overlapping]
                rate = min(max(rate, 2 * median(rates or [rate])), 0.5)
            deviation = math.sqrt(sampling_variance * rate * (1 - rate))
            expected_count = max(expected_count, math.ceil(holder_count * rate + TAIL_DEVIATIONS * deviation))
        spare_count = max(expected_count + 1, MIN_SPARE_COUNT)
        if self._raised_rounds_left > 0:
            spare_count = max(spare_count, self._raised_spare_count)
        return min(spare_count, get_max_spare_count(holder_count, collusion_threshold))

    def get_unlisted_rate(self) -> float:
        """Return the probability that a planned contributor is not on its round's list."""
        return round(max(self._unlisted_rate, MIN_UNLISTED_RATE), 3)

    def bound_unlisted_count(self, contributor_count: int) -> int:
        """Return the most contributors that a round is expected to lose before Close.

        That is a binomial tail or, since failures can be correlated, one more than has recently occurred twice.
        """
        fractions = sorted([0.0, 0.0, *(failures.unlisted_fraction for failures in self._rounds)])
        tail_count = _compute_binomial_tail(contributor_count, self.get_unlisted_rate(), MAX_UPLOAD_RISK)
        # After a lost round, its own loss counts too.
        return max(tail_count, math.ceil(fractions[-1 if self._raised_rounds_left > 0 else -2] * contributor_count) + 1)

    def count_needed_senders(self, listed_count: int, max_risk: float = MAX_SMALL_ROUND_RISK) -> int:
        """Return how many senders to plan so that fewer than `listed_count` are listed with at most `max_risk`."""
        count = listed_count
        while count - _compute_binomial_tail(count, self.get_unlisted_rate(), max_risk) < listed_count:
            count += 1
        return count

    def get_failure_rates(self, hospital_ids: Collection[int]) -> Floats:
        return np.array([self._failure_rates.get(hospital_id, 0.0) for hospital_id in hospital_ids])

    def get_backoff_s(self) -> float:
        """Return the pause after the last round. The first loss has none, since its cause has usually passed."""
        if self.consecutive_loss_count < 2:
            return 0.0
        return min(FIRST_BACKOFF_S * 2.0 ** min(self.consecutive_loss_count - 2, 16), MAX_BACKOFF_S)


@lru_cache(maxsize=4096)
def _compute_binomial_tail(trial_count: int, rate: float, max_risk: float) -> int:
    """Return the least count that a binomial variable exceeds with a probability of at most `max_risk`."""
    counts = np.arange(trial_count)
    log_ratios = np.log((trial_count - counts) / (counts + 1) * rate / (1 - rate))
    probabilities = np.exp(trial_count * math.log1p(-rate) + np.append(0, np.cumsum(log_ratios)))
    return int(np.searchsorted(np.cumsum(probabilities), 1 - max_risk))
