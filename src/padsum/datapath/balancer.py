"""The leader's choice of an aggregator for each hospital (journal/decisions/data-path.md)."""

import math
import statistics
from collections import Counter, deque
from collections.abc import Collection, Mapping
from dataclasses import dataclass

from padsum.datapath.routes import FIRST_AVOIDANCE_S, LARGE_ROSTER_SIZE, MAX_AVOIDANCE_S, get_near_limit

# A measurement must hold for this long before hospitals move because of it.
PERSISTENCE_S = 3.0
# A relayed round has five more round trips between the aggregator and the leader. Spreading must save twice that.
SPREAD_ROUND_TRIP_COUNT = 10
# Below this share of the time between rounds, uploads are not what limits the rate.
SPREAD_PERIOD_FRACTION = 1 / 3
PRIOR_LINK_BYTES_PER_S = 125e6
# An aggregator is slow if its uploads take this multiple of the median of the other aggregators, plus a margin.
SLOW_FACTOR = 2.0
SLOW_MARGIN_S = 0.25
# Loads that differ by this share of the mean count as equal, and a far aggregator counts as this much more loaded.
LOAD_TOLERANCE = 0.05
REPLICATION_LOAD = 2
FAR_LOAD_FRACTION = 0.5
# Once the leader's one thread runs for the first share of the time, it relays no hospital that another aggregator can
# take. That lasts until the share has been below the second for CPU_BOUND_TIMEOUT_S.
CPU_BOUND_SHARES = (0.6, 0.25)
CPU_BOUND_TIMEOUT_S = 30.0


@dataclass
class _Slowness:
    since: float = math.inf
    round_count: int = 0
    avoided_until: float = -math.inf
    avoidance_s: float = FIRST_AVOIDANCE_S


class Balancer:
    """`aggregator_count` is the setting: None spreads the hospitals whenever that is faster."""

    def __init__(self, own_name: str, aggregator_count: int | None) -> None:
        # By hospital ID, also after a session has ended: its last aggregator, and its round trip to each that works.
        self.names: dict[int, str] = {}
        self.round_trips_s: dict[int, Mapping[str, float]] = {}
        # None until it has been measured; hospitals then stay where an earlier leader has put them.
        self.is_upload_bound: bool | None = None
        self.is_cpu_bound = False
        self._own_name = own_name
        self._aggregator_count = aggregator_count
        self._verdict: tuple[bool, float] | None = None
        self._collected_at: float | None = None
        self._slowness: dict[str, _Slowness] = {}
        # The times and the thread's CPU times, back to PERSISTENCE_S ago.
        self._cpu_samples: deque[tuple[float, float]] = deque()
        self._busy_at = -math.inf

    def is_slow(self, name: str, now: float) -> bool:
        return name in self._slowness and now < self._slowness[name].avoided_until

    def record_cpu_time(self, cpu_time: float, now: float) -> None:
        """`cpu_time` is the total of the thread that runs the leader."""
        samples = self._cpu_samples
        samples.append((now, cpu_time))
        while len(samples) > 1 and samples[1][0] <= now - PERSISTENCE_S:
            samples.popleft()
        share = (cpu_time - samples[0][1]) / max(now - samples[0][0], PERSISTENCE_S)
        if share > CPU_BOUND_SHARES[self.is_cpu_bound]:
            self._busy_at = now
        self.is_cpu_bound = self._aggregator_count is None and now < self._busy_at + CPU_BOUND_TIMEOUT_S

    def estimate_load(self, upload_bytes: int, link_round_trips_s: Mapping[str, float]) -> None:
        """Spread unpaced rounds before any measurement if even a fast link would need long for their uploads."""
        if upload_bytes / PRIOR_LINK_BYTES_PER_S > max(self._get_relay_cost(link_round_trips_s), SLOW_MARGIN_S):
            self.is_upload_bound = True

    def record_round(
        self, latencies_s: Mapping[str, float], link_round_trips_s: Mapping[str, float], opened_at: float, now: float
    ) -> None:
        """`latencies_s` has, by aggregator, the median time from the plan to an upload, which may be infinite."""
        period_s = now - (opened_at if self._collected_at is None else self._collected_at)
        self._collected_at = now
        # This is about what the uploads would take through one aggregator.
        total_s = sum(min(latency_s, now - opened_at) for latency_s in latencies_s.values())
        is_bound = total_s > max(self._get_relay_cost(link_round_trips_s), SPREAD_PERIOD_FRACTION * period_s)
        if self._verdict is None or self._verdict[0] != is_bound:
            self._verdict = is_bound, opened_at
        if now >= self._verdict[1] + PERSISTENCE_S:
            self.is_upload_bound = is_bound
        for name, latency_s in latencies_s.items():
            others_s = statistics.median_low([item for key, item in latencies_s.items() if key != name] or [math.inf])
            limit_s = SLOW_FACTOR * (others_s + link_round_trips_s.get(name, 0.0)) + SLOW_MARGIN_S
            self._record_speed(self._slowness.setdefault(name, _Slowness()), latency_s > limit_s, opened_at, now)

    def is_load_balanced(self, hospital_count: int, has_aggregator_nodes: bool) -> bool | None:
        if self._aggregator_count is not None:
            return self._aggregator_count > 0
        return True if has_aggregator_nodes or hospital_count >= LARGE_ROSTER_SIZE else self.is_upload_bound

    def spares_leader(self, hospital_count: int) -> bool:
        return self.is_cpu_bound or hospital_count >= LARGE_ROSTER_SIZE

    def place_hospital(self, hospital_id: int, usable_names: Collection[str], hospital_count: int) -> str:
        """Choose for a hospital that has reported no routes yet, assuming that it reaches all aggregators."""
        names, loads = self._count_loads(usable_names, hospital_count)
        self.names[hospital_id] = min(names, key=loads.__getitem__, default=self._own_name)
        return self.names[hospital_id]

    def plan_moves(
        self, usable_names: Collection[str], is_load_balanced: bool | None, hospital_count: int
    ) -> dict[int, str]:
        """Return the new aggregator of each hospital that should move. The others keep theirs."""
        names, loads = self._count_loads(usable_names, hospital_count)
        mean_load = len(self.names) / max(len(names), 1)
        moves = {}
        for hospital_id, round_trips_s in self.round_trips_s.items():
            current = self.names[hospital_id]
            candidates = [name for name in names if name in round_trips_s]
            candidates = candidates or [name for name in sorted(usable_names) if name in round_trips_s]
            if is_load_balanced is False and self._own_name in candidates:
                candidates = [self._own_name]
            elif not is_load_balanced and current in usable_names:
                continue
            near_limit_s = get_near_limit(round_trips_s[name] for name in candidates if name != self._own_name)
            loads[current] -= 1
            costs = {
                name: loads[name] + FAR_LOAD_FRACTION * mean_load * (round_trips_s[name] > near_limit_s)
                for name in candidates
            }
            target = min(costs, key=costs.__getitem__, default=current)
            if target != current and costs.get(current, math.inf) > costs[target] + LOAD_TOLERANCE * mean_load:
                moves[hospital_id] = target
            loads[moves.get(hospital_id, current)] += 1
        return moves

    def _count_loads(self, usable_names: Collection[str], hospital_count: int) -> tuple[list[str], Counter[str]]:
        """Return the aggregators to spread over, and the hospitals at each one."""
        # Each aggregator costs the leader's link a partial sum and an aggregate, and saves the others' links a share of
        # the hospitals, so the best number is about the square root. Nodes of their own come first, the leader last.
        count = self._aggregator_count or math.isqrt(hospital_count)
        names = sorted(usable_names, key=lambda name: (name == self._own_name, name))[:count]
        loads = Counter(self.names.values())
        # A follower also receives the masked sum and the aggregate. In a large roster, the leader's CPU is the limit.
        loads.update(dict.fromkeys((name for name in names if name.startswith("coordinator")), REPLICATION_LOAD))
        loads[self._own_name] += hospital_count if self.spares_leader(hospital_count) else len(names) - 1
        return names, loads

    def _get_relay_cost(self, link_round_trips_s: Mapping[str, float]) -> float:
        round_trips_s = [item for name, item in link_round_trips_s.items() if name != self._own_name]
        return SPREAD_ROUND_TRIP_COUNT * statistics.median(round_trips_s or [0.0])

    @staticmethod
    def _record_speed(slowness: _Slowness, is_slow: bool, opened_at: float, now: float) -> None:
        if not is_slow or now < slowness.avoided_until:
            slowness.since, slowness.round_count = math.inf, 0
            return
        slowness.since, slowness.round_count = min(slowness.since, opened_at), slowness.round_count + 1
        if slowness.round_count > 1 and now >= slowness.since + PERSISTENCE_S:
            slowness.avoided_until = now + slowness.avoidance_s
            slowness.avoidance_s = min(2 * slowness.avoidance_s, MAX_AVOIDANCE_S)
