"""Which hospitals are silent or in mid-message, whatever the job (journal/decisions/quorum-scheduler.md)."""

import math
from collections import deque
from collections.abc import Collection, Mapping, Set
from statistics import median

from padsum.scheduling.availability import SAMPLE_COUNT
from padsum.scheduling.readiness import OVERDUE_FACTOR

# A hospital sends nothing while it masks an update or applies an aggregate. This bounds that time on any machine.
ARITHMETIC_S_PER_VALUE = 1e-6


class Traffic:
    def __init__(self) -> None:
        # By hospital ID: the time of the last byte from each connected hospital that counts as failed.
        self.silent_since: dict[int, float] = {}
        # The hospitals with a large message in transit.
        self.transferring_ids: Set[int] = frozenset()
        # Of the largest round, to which the measured silences belong.
        self._value_count = 0
        # When the hospitals have applied the sum of the last such round.
        self._arithmetic_ends_at = -math.inf
        # By hospital ID: its longest silence since the last opening. The median of those, for each recent round.
        self._peak_silences_s: dict[int, float] = {}
        self._usual_silences_s: deque[float] = deque(maxlen=SAMPLE_COUNT)

    @property
    def silent_ids(self) -> Set[int]:
        return self.silent_since.keys()

    def record_traffic(
        self,
        silences_s: Mapping[int, float],
        transferring_ids: Set[int],
        heartbeat_interval_s: float,
        max_silence_s: float,
        active_value_count: int,
        now: float,
    ) -> None:
        """A hospital is silent once it has missed a heartbeat by twice the longest gap that is usual in a round.

        That gap grows with the model, the load of the machines and the batching on the way. `active_value_count` is
        that of the largest active round, or 0.
        """
        if active_value_count >= self._value_count:
            self._arithmetic_ends_at = now + ARITHMETIC_S_PER_VALUE * active_value_count
        # Between the rounds of a large job, those of smaller ones need not allow for its arithmetic.
        value_count = self._value_count if now < self._arithmetic_ends_at else active_value_count or self._value_count
        timeout_s = max_timeout_s = max(max_silence_s, ARITHMETIC_S_PER_VALUE * value_count)
        if self._usual_silences_s or not active_value_count:
            usual_s = max(median(self._usual_silences_s or [0.0]), heartbeat_interval_s)
            timeout_s = min(heartbeat_interval_s + OVERDUE_FACTOR * usual_s, max_timeout_s)
        peaks_s = self._peak_silences_s
        peaks_s.update((key, silence_s) for key, silence_s in silences_s.items() if silence_s > peaks_s.get(key, 0))
        # A transfer pauses while a lost packet is sent again, or while others share its link.
        self.transferring_ids = {key for key in transferring_ids if silences_s.get(key, 0) < max_timeout_s / 2}
        self.silent_since = {
            key: now - silence_s
            for key, silence_s in silences_s.items()
            if silence_s >= timeout_s - 1e-6 and key not in self.transferring_ids
        }

    def record_open(self, member_ids: Collection[int], value_count: int) -> None:
        """Each sample covers a round of the largest job, during which the silences are longest."""
        if value_count < self._value_count:
            return
        if value_count > self._value_count:
            self._reset_measurements(value_count)
        else:
            self._usual_silences_s.append(median(self._peak_silences_s.get(key, 0.0) for key in member_ids))
        self._peak_silences_s = {}

    def limit_value_count(self, value_count: int) -> None:
        """No running job has had a round above `value_count`."""
        if value_count < self._value_count:
            self._reset_measurements(0)

    def _reset_measurements(self, value_count: int) -> None:
        self._value_count = value_count
        self._usual_silences_s.clear()

    def export_scheduler_state(self) -> tuple[int, list[float]]:
        return self._value_count, list(self._usual_silences_s)

    def import_scheduler_state(self, state: tuple[int, list[float]]) -> None:
        self._value_count = state[0]
        self._usual_silences_s.extend(state[1])
