"""How long a round may take, and whether rounds overlap (journal/slow-lines.md, journal/overlapping-rounds.md)."""

import math
import statistics
from collections import deque
from collections.abc import Container, Mapping, Set

from padsum.protocol.leader.latency import LatencyHistory
from padsum.scheduling.settings import MAX_ROUND_TIMEOUT_S, RoundSettings

MIN_STRAGGLER_TIMEOUT_S = 1.0
# A transfer without a byte for this long no longer extends a timeout.
MAX_TRANSFER_PAUSE_S = 2.0
# A plan's timeout is at least this multiple of the slowest upload.
UPLOAD_TIMEOUT_FACTOR = 4
# Until the first upload, a value is assumed to take 2 bytes on a 256 kbit/s uplink.
PRIOR_UPLOAD_S_PER_VALUE = 2 / 32_000
# Key must outlive the plan's timeout, so a long timeout shrinks the usable stock. Only a measured upload time may
# claim the larger share of the key's lifetime.
LIFETIME_FRACTION = 0.25
MAX_LIFETIME_FRACTION = 0.5
# A hospital sends nothing while it masks an update or applies an aggregate.
ARITHMETIC_S_PER_VALUE = 1e-6
# For this share of the period that key or pacing imposes anyway, waiting for a slow line delays no later round.
TRANSFER_PERIOD_FRACTION = 0.75
# Training ahead makes updates staler, so it is used only if it shortens the cycle by this factor.
MIN_TRAINING_AHEAD_GAIN = 1.05
# Rounds that overlap suffer each other's dropouts. They overlap only while the cycle is at most this multiple of the
# time from Open to Unmask, which shows that neither key nor absent hospitals are the limit.
MAX_OVERLAP_CYCLE_FACTOR = 1.2
DURATION_SAMPLE_COUNT = 9


class Timing:
    """The measurements that all rounds of one leader share."""

    def __init__(self, settings: RoundSettings) -> None:
        # Paced rounds wait this long for slow or disconnected sites rather than lose them or the key.
        self.slack_s = min(settings.interval_s / 10, settings.timeout_s / 4)
        straggler_timeout_s = max(MIN_STRAGGLER_TIMEOUT_S, self.slack_s)
        self.upload_latencies = LatencyHistory(straggler_timeout_s, self.slack_s)
        self.acknowledge_latencies = LatencyHistory(straggler_timeout_s, self.slack_s)
        # Connected hospitals from which no byte arrives, and those with a large message in transit.
        self.silent_ids: Set[int] = frozenset()
        self.transferring_ids: Set[int] = frozenset()
        self.key_period_s = 0.0
        self.is_key_expiring = False
        self._settings = settings
        # By hospital ID: the value count and the duration of its last full-size upload.
        self._uploads: dict[int, tuple[int, float]] = {}
        # From a round's Open to its end, to its Unmask, and to the next Open.
        self.round_durations_s: deque[float] = deque(maxlen=DURATION_SAMPLE_COUNT)
        self.unmask_delays_s: deque[float] = deque(maxlen=DURATION_SAMPLE_COUNT)
        self._cycles_s: deque[float] = deque(maxlen=DURATION_SAMPLE_COUNT)
        # The number of members that each recent round has timed out on.
        self.overdue_counts: deque[int] = deque([0], maxlen=DURATION_SAMPLE_COUNT)
        self._opened_at: float | None = None

    @property
    def period_s(self) -> float:
        return max(self.key_period_s, self._settings.interval_s)

    @property
    def transfer_timeout_s(self) -> float:
        return TRANSFER_PERIOD_FRACTION * self.period_s

    def record_traffic(
        self, silences_s: Mapping[int, float], transferring_ids: Set[int], max_silence_s: float, value_count: int
    ) -> None:
        timeout_s = max(max_silence_s, self.slack_s, ARITHMETIC_S_PER_VALUE * value_count)
        self.silent_ids = {hospital_id for hospital_id, silence_s in silences_s.items() if silence_s >= timeout_s}
        self.transferring_ids = {key for key in transferring_ids if silences_s.get(key, 0.0) < MAX_TRANSFER_PAUSE_S}

    def record_activity(self, hospital_id: int) -> None:
        if hospital_id in self.silent_ids:
            self.silent_ids = self.silent_ids - {hospital_id}

    def record_upload(self, hospital_id: int, value_count: int, duration_s: float) -> None:
        """The short upload of an evaluation measures latency, so it does not replace a measurement of bandwidth."""
        if value_count >= self._uploads.get(hospital_id, (0, 0.0))[0]:
            self._uploads[hospital_id] = value_count, duration_s

    def record_open(self, now: float) -> None:
        if self._opened_at is not None:
            self._cycles_s.append(now - self._opened_at)
        self._opened_at = now

    def reset_job_measurements(self) -> None:
        self._uploads.clear()
        for samples in (self.round_durations_s, self.unmask_delays_s, self._cycles_s):
            samples.clear()
        self.is_key_expiring = False

    def choose_timeout(self, value_count: int, hospital_ids: Container[int], key_lifetime_s: float) -> float:
        """Return the timeout of the next plan. It moves in powers of two, because every change is sent to all sites."""
        base_s = self._settings.timeout_s
        samples = [duration_s / count for key, (count, duration_s) in self._uploads.items() if key in hospital_ids]
        transfer_s = UPLOAD_TIMEOUT_FACTOR * value_count * max(samples, default=PRIOR_UPLOAD_S_PER_VALUE)
        rounded_s = base_s * 2.0 ** math.ceil(math.log2(max(transfer_s / base_s, 1)))
        limit_s = max(
            LIFETIME_FRACTION * key_lifetime_s,
            min(rounded_s, MAX_LIFETIME_FRACTION * key_lifetime_s) if samples and transfer_s > base_s else 0,
            1 if self.is_key_expiring else base_s,
        )
        return float(min(max(rounded_s, self._settings.interval_s), limit_s, MAX_ROUND_TIMEOUT_S))

    def split_timeout(self, timeout_s: float) -> tuple[float, float]:
        """Return when uploads and acknowledgements end at the latest. The rest is for unmasking and a failover."""
        unmasking_s = max(min(self._settings.timeout_s, timeout_s) / 2, timeout_s / 5)
        return timeout_s - 1.3 * unmasking_s, timeout_s - unmasking_s

    def should_train_ahead(self, training_s: float) -> bool:
        """Return whether hospitals should train the next update before the current round has ended."""
        if self._settings.max_active_rounds == 1 or not self.round_durations_s:
            return False
        serial_cycle_s = statistics.median(self.round_durations_s) + training_s
        if statistics.median_low(self.overdue_counts) and self._cycles_s:
            # Rounds wait for hospitals that hang. Those are ready sooner if they had an update before they stopped.
            serial_cycle_s = max(serial_cycle_s, statistics.median(self._cycles_s))
        return serial_cycle_s > MIN_TRAINING_AHEAD_GAIN * max(self.period_s, training_s)

    def should_overlap(self) -> bool:
        """Return whether the successor of the next round may open before that round's Unmask."""
        if self._settings.max_active_rounds == 1 or not self._cycles_s or not self.unmask_delays_s:
            return False
        delay_s = statistics.median(self.unmask_delays_s)
        return self.period_s < delay_s and statistics.median(self._cycles_s) <= MAX_OVERLAP_CYCLE_FACTOR * delay_s
