"""What the running jobs need in the buffers of hospitals with key devices (journal/decisions/key-buffering.md)."""

import math

import numpy as np

from padsum.clock import get_monotonic_time
from padsum.config.keys import list_linked_ids
from padsum.protocol.key_messages import USAGE_WINDOW_S, BufferDemand, BufferDemands
from padsum.protocol.leader.machine import Leader

# Before any use, unpaced rounds are expected at this interval.
MIN_EXPECTED_INTERVAL_S = 2.0
# A result is kept for the longer of these times, so that the computation takes a few percent of the event loop at most.
MIN_CACHE_S = 0.2
CACHE_S_PER_JOB_AND_LINK = 1e-5


class BufferPlanner:
    """A link with its own pool is filled for every job of its sender, since a plan may choose any holder.

    A link in a capacity group, or towards a hospital that is no hub, is filled only for the rounds that are planned.
    """

    def __init__(self, leader: Leader) -> None:
        self._leader = leader
        # By hospital ID, with the time of expiry.
        self._cache: dict[int, tuple[BufferDemands, float]] = {}

    def get_demands(self, hospital_id: int) -> BufferDemands:
        now, leader = get_monotonic_time(), self._leader
        if hospital_id not in self._cache or now >= self._cache[hospital_id][1]:
            demands = self._compute_demands(hospital_id)
            cost = len(leader.jobs) * len(self._cache) * (1 + len(demands.by_peer))
            self._cache[hospital_id] = demands, now + max(MIN_CACHE_S, CACHE_S_PER_JOB_AND_LINK * cost)
        return self._cache[hospital_id][0]

    def _compute_demands(self, hospital_id: int) -> BufferDemands:
        leader, roster = self._leader, self._leader.sessions.roster
        schedulers = [
            job.scheduler
            for job in leader.jobs.values()
            if job.is_running(leader.state) and hospital_id in job.subscriptions.cohort_ids
        ]
        default = combine_jobs([(item.required_pad_bytes, item.settings.interval_s) for item in schedulers])
        peer_ids = list_linked_ids(hospital_id, roster.hospital_ids, roster.hub_ids)
        group_rates = leader.stock.groups.get_lowest_rates(hospital_id, np.array(peer_ids, np.intp)).tolist()
        hub_ids = roster.hospital_ids if roster.hub_ids is None else frozenset(roster.hub_ids)
        rates_by_peer = {
            peer_id: rate
            for peer_id, rate in zip(peer_ids, group_rates, strict=True)
            if rate < math.inf or peer_id not in hub_ids
        }
        sizes = leader.stock.groups.get_link_demands(hospital_id) if rates_by_peer else {}
        by_peer = {}
        for peer_id, rate in rates_by_peer.items():
            min_bytes, total_bytes = map(int, sizes.get(peer_id, (0, 0)))
            max_bytes = min(max(default.max_pad_bytes, min_bytes), total_bytes)
            by_peer[peer_id] = BufferDemand(min_bytes, max_bytes, total_bytes, 0, rate)
        leader.stock.buffers.set_target(hospital_id, default.max_pad_bytes, by_peer.keys())
        return BufferDemands(default, by_peer)


def combine_jobs(jobs: list[tuple[int, float]]) -> BufferDemand:
    """`jobs` has each job's pad size and interval."""
    sizes = [int(pad_bytes) for pad_bytes, _ in jobs if pad_bytes]
    margin_bytes = sum(
        pad_bytes * max(USAGE_WINDOW_S / max(interval_s, MIN_EXPECTED_INTERVAL_S) - 1, 0)
        for pad_bytes, interval_s in jobs
    )
    return BufferDemand(min(sizes, default=0), max(sizes, default=0), sum(sizes), int(margin_bytes))
