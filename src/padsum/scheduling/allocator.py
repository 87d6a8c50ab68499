"""Decides which job plans next, and on which stock (journal/decisions/key-allocator.md).

The jobs are totally ordered, and each plans on the stock that the reservations of the earlier ones leave.
"""

import math
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import IntEnum
from statistics import median_low

import numpy as np

from padsum.scheduling.availability import SAMPLE_COUNT
from padsum.scheduling.key_meter import WINDOW_S, KeyMeter
from padsum.scheduling.reservations import KeyPools, Reservation
from padsum.scheduling.scheduler import Allocation, Scheduler
from padsum.scheduling.shares import compute_served_fractions

# A paced job's key is complete within this part of its interval, or twice that after a start or a late round. The rest
# is for a change of leader and for the repetition of a lost round.
ACCUMULATION_FRACTION = 0.25
# Jobs that get less than this part of the links' rate may borrow the key that a paced round does not need before the
# last ACCUMULATION_FRACTION of its interval.
MIN_RATE_FRACTION = 0.05


class Priority(IntEnum):
    WITHIN_SHARE = 0  # paced jobs that ask for at most their max-min fair share, by deadline
    ABOVE_SHARE = 1  # the other paced jobs, by virtual time
    UNPACED = 2  # by virtual time


@dataclass(eq=False)
class _Job:
    job_id: str
    scheduler: Scheduler
    weight: float
    priority: Priority
    # The key bytes of its rounds per unit of weight, as in start-time fair queueing.
    virtual_time: float
    meter: KeyMeter = field(default_factory=KeyMeter)
    opened_at: float = -math.inf
    # Until then it counts as above its share, whatever the reported rates allow.
    demoted_until: float = -math.inf

    @property
    def is_paced(self) -> bool:
        return self.priority is not Priority.UNPACED

    @property
    def virtual_cost(self) -> float:
        demand = self.scheduler.key_demand
        return 0.0 if demand is None else demand.total_bytes / self.weight

    def get_rank(self, now: float) -> tuple[Priority, float, float, str]:
        grid = self.scheduler.grid
        ends_at = grid.get_end(max(now, self.scheduler.due_at))
        # A long interval goes with long rounds. Once a job has missed its margin, it must not cost others theirs.
        needed_at = ends_at - ACCUMULATION_FRACTION * grid.interval_s
        deadline = needed_at if now < needed_at else ends_at
        return self.priority, deadline if self.priority is Priority.WITHIN_SHARE else 0, self.virtual_time, self.job_id


class KeyAllocator:
    """Plan the jobs that may open a round in the order of `sort_jobs`, each with its `allocate_key`.

    Call `record_open` for each round. A job's demand, and whether it waits for key, are read from its scheduler.
    """

    def __init__(self) -> None:
        self._jobs: dict[str, _Job] = {}
        # For paced and for unpaced jobs: those that opened the latest rounds.
        self._recent_jobs = {is_paced: deque[_Job](maxlen=SAMPLE_COUNT) for is_paced in (False, True)}
        self._opened_at = self._shares_due_at = -math.inf
        # By job ID. It is empty until `get_key_share` needs it.
        self._key_rates: dict[str, float] = {}

    def set_job(self, job_id: str, scheduler: Scheduler, weight: float) -> None:
        """Add a running job, or adopt a change of its weight or of its scheduler's interval."""
        job, is_paced = self._jobs.get(job_id), scheduler.settings.interval_s > 0
        if job is not None and job.scheduler is not scheduler:
            job.scheduler.release_demand()
        if job is None or job.scheduler is not scheduler or job.is_paced != is_paced:
            # Jobs with rare, large rounds are far behind or ahead of the others.
            virtual_time = median_low([item.virtual_time for item in self._recent_jobs[is_paced]] or [0.0])
            priority = Priority.WITHIN_SHARE if is_paced else Priority.UNPACED
            job = self._jobs[job_id] = _Job(job_id, scheduler, weight, priority, virtual_time)
        job.weight, self._shares_due_at = weight, -math.inf

    def remove_job(self, job_id: str) -> None:
        if (job := self._jobs.pop(job_id, None)) is not None:
            job.scheduler.release_demand()
            self._shares_due_at, self._key_rates = -math.inf, {}

    def sort_jobs(self, job_ids: Iterable[str], now: float) -> list[str]:
        self._update_priorities(now)
        return sorted(job_ids, key=lambda job_id: self._jobs[job_id].get_rank(now))

    def allocate_key(self, job_id: str, now: float) -> Allocation:
        job = self._jobs[job_id]
        others, rank = [other for other in self._jobs.values() if other is not job], job.get_rank(now)
        paced_load = sum(other.scheduler.get_key_load(now) for other in others if other.is_paced)
        earlier = sorted((item for item in others if item.get_rank(now) < rank), key=lambda item: item.get_rank(now))
        weight_fraction = job.weight / sum(item.weight for item in self._jobs.values() if item.priority is job.priority)
        is_starved = (now - job.scheduler.reserved_since) * weight_fraction * MIN_RATE_FRACTION > job.scheduler.period_s
        reservations = [
            item for other in earlier if (item := _build_reservation(other, job, paced_load, is_starved, now))
        ]
        return Allocation(
            reservations,
            contended_at=now if reservations else max((other.opened_at for other in others), default=-math.inf),
            other_load=sum(other.scheduler.get_key_load(now) for other in others),
            job_count=len(self._jobs),
        )

    def record_open(self, job_id: str, now: float) -> None:
        """Call this after the scheduler's `reserve_round`."""
        job, self._key_rates = self._jobs[job_id], {}
        job.meter.record_round(round(job.virtual_cost * job.weight), now)
        job.virtual_time += job.virtual_cost
        job.opened_at = self._opened_at = now
        self._recent_jobs[job.is_paced].append(job)
        self._limit_credit(job.is_paced)

    def get_key_share(self, job_id: str) -> float:
        """Return the job's part of the rate at which the running jobs take key, as of the latest round."""
        self._key_rates = self._key_rates or {
            key: job.meter.measure_rate(job.scheduler.settings.interval_s or WINDOW_S, self._opened_at)
            for key, job in self._jobs.items()
        }
        rate = self._key_rates.get(job_id, 0.0)
        return rate and rate / sum(self._key_rates.values())

    def is_above_share(self, job_id: str) -> bool:
        """Return whether the paced jobs ask for more key than there is, and this one for more than its share."""
        return job_id in self._jobs and self._jobs[job_id].priority is Priority.ABOVE_SHARE

    def _limit_credit(self, is_paced: bool) -> None:
        """Close the gaps in virtual time that no round spans. A job thus cannot save up a share that it left unused."""
        jobs = [job for job in self._jobs.values() if job.is_paced == is_paced]
        jobs.sort(key=lambda job: job.virtual_time)
        shift, finish_time = 0.0, jobs[0].virtual_time
        for job in jobs:
            shift = max(shift, job.virtual_time - job.virtual_cost - finish_time)
            job.virtual_time -= shift
            finish_time = max(finish_time, job.virtual_time + job.virtual_cost)

    def _update_priorities(self, now: float) -> None:
        """The shares follow the demands and the reported rates."""
        if now < self._shares_due_at:
            return
        demands = {job: demand for job in self._jobs.values() if job.is_paced and (demand := job.scheduler.key_demand)}
        if len(demands) < 2:
            for job in demands:
                job.priority = Priority.WITHIN_SHARE
            return
        scheduler = next(iter(demands)).scheduler
        pools = KeyPools(network := scheduler.get_network(scheduler.availability.member_ids, now))
        supply, loads = np.append(network.supply, network.group_rates), []
        for job, demand in demands.items():
            indexes, debit_bytes = pools.list_debits(demand)
            # The job's later rounds skip the links of this one that are slow or have failed.
            debit_bytes = np.minimum(debit_bytes, supply[indexes] * job.scheduler.period_s)
            loads.append((indexes[debit_bytes > 0], debit_bytes[debit_bytes > 0] / job.scheduler.settings.interval_s))
        fractions = compute_served_fractions(loads, np.array([job.weight for job in demands]), supply)
        for job, fraction in zip(demands, fractions, strict=True):
            job.priority = Priority.WITHIN_SHARE if fraction >= 1 and now >= job.demoted_until else Priority.ABOVE_SHARE
        for job in demands:
            _demote_larger_jobs(job, demands, now)
        self._shares_due_at = now + scheduler.stock.max_report_age_s


def _demote_larger_jobs(job: _Job, paced_jobs: Iterable[_Job], now: float) -> None:
    """If `job` is within its share and has missed an interval for lack of key, the reported rates are too high.

    The jobs that ask for more, and have taken key meanwhile, are then above theirs.
    """
    scheduler, interval_s = job.scheduler, job.scheduler.settings.interval_s
    is_late = scheduler.is_blocked_by_key and scheduler.grid.get_end(scheduler.reserved_since) <= now
    for other in paced_jobs if is_late and job.priority is Priority.WITHIN_SHARE else ():
        is_larger = other.virtual_cost / other.scheduler.settings.interval_s > job.virtual_cost / interval_s
        if is_larger and other.opened_at > scheduler.reserved_since:
            other.priority = Priority.ABOVE_SHARE
            other.demoted_until = max(other.demoted_until, now + SAMPLE_COUNT * interval_s)


def _build_reservation(job: _Job, later: _Job, paced_load: float, is_starved: bool, now: float) -> Reservation | None:
    """Return the part of its next round's key that `job` may keep from `later`."""
    scheduler = job.scheduler
    if scheduler.key_demand is None:
        return None
    is_due, complete_at, needed_at = scheduler.reserved_since <= now, now, now
    if job.priority < later.priority:
        starts_at, complete_at, needed_at = _schedule_accumulation(job, paced_load)
        fraction = (now - starts_at) / (complete_at - starts_at) if starts_at < complete_at else 1.0
    elif not is_due:
        return None
    elif job.priority is not Priority.WITHIN_SHARE:
        # The reservation grows as the later job takes key, so both get their shares without a gap.
        fraction = (later.virtual_time + later.virtual_cost - job.virtual_time) / job.virtual_cost
    else:
        fraction = 1.0
    if fraction <= 0:
        return None
    # The proposal changes with the stock, and each one may contain a slow link. Lending must end nevertheless.
    max_lending_s = max(complete_at, scheduler.reserved_since + scheduler.period_s, now) - now
    min_lending_s = max(needed_at - now, 0) * is_starved
    return Reservation(
        scheduler.key_demand, min(fraction, 1.0), is_due, scheduler.is_blocked_by_key, min_lending_s, max_lending_s
    )


def _schedule_accumulation(job: _Job, paced_load: float) -> tuple[float, float, float]:
    """Return when a paced job's reservation starts to grow, when it is complete, and when it is needed at the latest.

    All of them together grow at the rate that leaves later priorities half of what `paced_load` leaves. They follow
    the intervals, so a new leader keeps the key that its predecessor has accumulated.
    """
    grid = job.scheduler.grid
    due_at, lead_s = grid.get_start(max(job.scheduler.due_at, grid.origin)), ACCUMULATION_FRACTION * grid.interval_s
    duration_s = grid.interval_s * min(2 * paced_load / (1 + paced_load), 1)
    starts_at = max(due_at + min(lead_s - duration_s, 0), job.opened_at, grid.origin)
    return starts_at, min(starts_at + duration_s, due_at + 2 * lead_s), due_at + grid.interval_s - lead_s
