"""Finds hospitals that make sums wrong or impossible, although each of their messages passes its own checks.

After such a failure, plans exclude hospitals at random. For a healthy hospital the outcome is independent of its own
draw, so its likelihood ratio is a martingale and exceeds a bound b with probability at most 1 / b, however many others
are faulty. See journal/decisions/suspect-search.md.
"""

import math
from collections.abc import Collection
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray

FALSE_SUSPENSION_PROBABILITY: Final = 1e-4  # Per search, for all healthy hospitals together.
# The hypotheses: the share of its rounds that a hospital spoils, given that it is listed in 7 of 8.
_FAULT_RATES: Final = 0.875 * np.array([0, 0.015, 0.05, 0.3, 0.98])
_INITIAL_FAULTY_COUNT: Final = 0.5  # Expected hospitals per hypothesis when a search starts.
# Both must be far below the lowest fault rate, or they explain a rare fault as well as its hospital does.
_ONSET_RATE: Final = 1e-4  # Expected hospitals per hypothesis and round that turn faulty.
_BACKGROUND_FAILURE_RATE: Final = 1e-3
# Below it, exclusions pause. Once a failure has recurred, they must outlast the gaps between rare faults.
_MIN_FAILURE_PROBABILITY: Final = 0.03
_MIN_RECURRING_FAILURE_PROBABILITY: Final = 0.007
_RECURRING_FAILURE_COUNT: Final = 6
_MIN_PROBE_FAILURE_PROBABILITY: Final = 0.2
# A fault that no hospital causes must not stop training.
_MAX_PASSED_PROBE_COUNT: Final = 40
_MAX_PASSED_STATISTIC_PROBE_COUNT: Final = 120
_MAX_PASS_STREAK: Final = 1000
_EXCLUDED_SURPLUS_SHARE: Final = 0.75  # Of the hospitals above the minimum. The rest are for dropouts.


@dataclass(frozen=True)
class Draw:
    """The arrays are by hospital ID. In a probe, healthy hospitals send only noise and spend no privacy budget."""

    search: "_Search"
    probabilities: NDArray[np.float64]
    is_excluded: NDArray[np.bool_]
    is_probe: bool

    @property
    def excluded_ids(self) -> set[int]:
        return set(np.flatnonzero(self.is_excluded & (self.probabilities < 1)).tolist())


class _Search:
    """`_beliefs` is a heuristic that affects only the speed. The bound on false suspensions rests on `_ratios`."""

    def __init__(self, id_count: int, seed: int) -> None:
        self._id_count = id_count
        self._seed = seed
        self._beliefs = np.full((id_count, len(_FAULT_RATES)), _INITIAL_FAULTY_COUNT / id_count)
        self._beliefs[:, 0] = 1 - self._beliefs[:, 1:].sum(axis=1)
        self._ratios = np.ones((id_count, len(_FAULT_RATES) - 1))
        self._passed_probe_count = self._pass_streak = self._failure_count = 0

    @property
    def is_over(self) -> bool:
        return self._pass_streak >= _MAX_PASS_STREAK

    def draw_exclusions(
        self, round_id: int, candidate_ids: Collection[int], max_count: int, is_statistic_round: bool = False
    ) -> Draw:
        """Exclude at most `max_count` of `candidate_ids`. The random numbers depend on `round_id` alone.

        A statistic round should cover every hospital and its repeats have little weight, so it is a probe for as long
        as hospitals are excluded.
        """
        generator = np.random.default_rng([self._seed, round_id])
        priorities, thresholds = generator.exponential(size=self._id_count), generator.random(self._id_count)
        ids = np.array(sorted(candidate_ids), np.intp)
        probabilities, failure_rates = np.ones(self._id_count), self._beliefs @ _FAULT_RATES
        probabilities[ids] = 0
        is_recurring = self._failure_count >= _RECURRING_FAILURE_COUNT and not is_statistic_round
        min_probability = _MIN_RECURRING_FAILURE_PROBABILITY if is_recurring else _MIN_FAILURE_PROBABILITY
        if has_exclusions := bool(max_count > 0 and failure_rates[ids].sum() > min_probability):
            suspicions = 1 - self._beliefs[:, 0]
            chosen_ids = ids[np.argsort(-(suspicions * priorities)[ids])[:max_count]]
            shares = len(chosen_ids) * suspicions[chosen_ids] / suspicions[chosen_ids].sum()
            # With k suspects, a round tells most if it often has just one of them.
            probabilities[chosen_ids] = np.minimum(shares, 1) * np.clip(1 - 0.5 / suspicions[ids].sum(), 0.6, 0.9)
        failure_probability = 1 - np.prod(1 - (1 - probabilities) * failure_rates)
        can_probe = self._passed_probe_count < _MAX_PASSED_PROBE_COUNT
        is_probe = can_probe and bool(failure_probability > _MIN_PROBE_FAILURE_PROBABILITY)
        if is_statistic_round and has_exclusions:
            is_probe = self._passed_probe_count < _MAX_PASSED_STATISTIC_PROBE_COUNT
        return Draw(self, probabilities, thresholds < probabilities, is_probe)

    def record_outcome(self, draw: Draw, has_failed: bool) -> list[int]:
        """Return the IDs to suspend. The ratios use the draw, not the list, so that dropouts cannot bias them."""
        self._pass_streak = 0 if has_failed else self._pass_streak + 1
        self._failure_count += has_failed
        self._passed_probe_count += draw.is_probe and not has_failed
        pass_probabilities = np.where(draw.is_excluded, 1, 1 - self._beliefs @ _FAULT_RATES)
        # The probability of the outcome, by hospital and hypothesis, had that hospital been excluded or included.
        if_excluded = ((1 - _BACKGROUND_FAILURE_RATE) * pass_probabilities.prod() / pass_probabilities)[:, None]
        if_included = if_excluded * (1 - _FAULT_RATES)
        if has_failed:
            if_excluded, if_included = 1 - if_excluded, 1 - if_included
        likelihoods = np.where(draw.is_excluded[:, None], if_excluded, if_included)
        self._ratios *= (likelihoods / (if_included + draw.probabilities[:, None] * (if_excluded - if_included)))[:, 1:]
        self._beliefs *= likelihoods
        self._beliefs = self._beliefs / self._beliefs.sum(axis=1, keepdims=True) + _ONSET_RATE / self._id_count
        self._beliefs /= self._beliefs.sum(axis=1, keepdims=True)
        is_proved = self._ratios.mean(axis=1) >= self._id_count / FALSE_SUSPENSION_PROBABILITY
        if is_proved.any():
            # The beliefs stay, so that a hospital that is still faulty after its suspension is found soon.
            self._ratios[is_proved], self._passed_probe_count, self._failure_count = 1, 0, 0
        faulty_ids: list[int] = np.flatnonzero(is_proved).tolist()
        return faulty_ids


class SuspectSearch:
    """Draws nothing until a sum fails. A hospital with a new, higher ID restarts the search."""

    def __init__(self, seed: int = 0) -> None:
        self._seed = seed
        self._search: _Search | None = None
        self._id_count = 0
        self._has_failed = False

    @property
    def is_active(self) -> bool:
        return self._has_failed

    def draw_exclusions(
        self, round_id: int, candidate_ids: Collection[int], min_count: int, is_statistic_round: bool = False
    ) -> Draw | None:
        """`candidate_ids` may send an update. At least `min_count` of them remain."""
        if not self._has_failed or not candidate_ids:
            return None
        if self._search is None or max(candidate_ids) >= self._id_count:
            self._id_count = max(self._id_count, max(candidate_ids) + 1)
            self._search = _Search(self._id_count, self._seed)
            self._search.record_outcome(self._search.draw_exclusions(0, candidate_ids, 0), has_failed=True)
        max_count = math.ceil(_EXCLUDED_SURPLUS_SHARE * (len(candidate_ids) - min_count))
        return self._search.draw_exclusions(round_id, candidate_ids, max_count, is_statistic_round)

    def record_outcome(self, draw: Draw | None, has_failed: bool) -> list[int]:
        """Return the IDs to suspend. `draw` is that of the round's plan, if it had one."""
        self._has_failed |= has_failed
        if draw is None or draw.search is not self._search:
            return []
        faulty_ids = draw.search.record_outcome(draw, has_failed)
        if draw.search.is_over:
            self._search, self._has_failed = None, False
        return faulty_ids
