"""Decides whether a job fits the key links, alone and beside the running jobs."""

from collections.abc import Iterable
from dataclasses import dataclass
from itertools import compress

import numpy as np
from msgspec.structs import replace

from padsum.errors import ConfigError
from padsum.keys.job_sizes import COORDINATE_FRACTIONS, compute_usable_lifetime, create_sizer
from padsum.learning.encoding import STATISTIC_LENGTH, get_block_length
from padsum.learning.job import JobSpec, create_vector_job
from padsum.masking.policy import Policy
from padsum.protocol.leader.machine import Leader
from padsum.scheduling.admission import JobDemand, build_empty_network, compute_paced_load, estimate_demand
from padsum.scheduling.capacity import CapacityGroup
from padsum.scheduling.intervals import get_effective_interval
from padsum.scheduling.network import Floats
from padsum.scheduling.settings import RoundSettings


@dataclass(frozen=True)
class KeyCapacity:
    """The links' usual capacity, which shares no mutable state with the leader."""

    policy: Policy
    settings: RoundSettings
    hospital_ids: list[int]
    rates: Floats
    groups: tuple[CapacityGroup, ...]
    lifetime_s: float

    def check_fit(
        self, job: JobSpec, interval_s: float, other_demands: Iterable[JobDemand]
    ) -> tuple[JobDemand | None, str | None]:
        """Return the results of `check_job` and `check_load`."""
        demand = self.check_job(job, interval_s)
        return demand, None if demand is None else self.check_load(demand, other_demands)

    def check_job(self, job: JobSpec, interval_s: float) -> JobDemand | None:
        """Return the job's demand, if that is known. Raise ConfigError if no round of it can ever fit."""
        if len({*self.hospital_ids} & {*(job.cohort_ids or self.hospital_ids)}) < self.policy.min_participants:
            return None  # The hospitals keep its rounds from opening, and the key does not.
        if job.kind != "training":
            # Its rounds are statistics, whatever the size of its model.
            job = replace(create_vector_job(STATISTIC_LENGTH), hospital_ids=job.hospital_ids, privacy=job.privacy)
            if self._estimate_demand(job, interval_s, is_first_round=True) is None:
                raise ConfigError(f"the key links can never hold a statistic of {STATISTIC_LENGTH:,} values")
            return None
        if self._estimate_demand(job, interval_s, is_first_round=True) is None:
            raise ConfigError(
                f"the key links can never hold a round of {get_block_length(job):,} values, because their key expires "
                f"after lifetime_s={self.lifetime_s:g}; {self._suggest_setting(job, interval_s)}"
            )
        return self._estimate_demand(job, interval_s, is_first_round=False)

    def check_load(self, demand: JobDemand, other_demands: Iterable[JobDemand]) -> str | None:
        """Return a warning if paced jobs would be late."""
        interval_s = demand.interval_s
        network = build_empty_network(self.hospital_ids, self.rates, self.groups, self.lifetime_s)
        load = compute_paced_load(network, [*other_demands, demand])
        if load.utilization <= 1:
            return None
        problem = f"the paced jobs need {load.utilization:.0%} of the key of {load.description}"
        if not interval_s:
            return f"{problem}, so little or none of it is left for this job"
        return (
            f"with this job, {problem}, so those above their fair share will be late. "
            f"The key of its round takes {demand.period_s:.3g} s, at interval_s={interval_s:g}"
        )

    def _estimate_demand(self, job: JobSpec, interval_s: float, *, is_first_round: bool) -> JobDemand | None:
        settings = replace(self.settings, interval_s=get_effective_interval(interval_s))
        usable_lifetime_s = compute_usable_lifetime(job, self.policy, settings, self.lifetime_s)
        # Only the hubs and the cohort can take part.
        is_involved = np.isin(self.hospital_ids, list(job.cohort_ids or self.hospital_ids))
        is_involved[: self.rates.shape[1]] = True
        involved_ids = list(compress(self.hospital_ids, is_involved))
        groups = [group for group in self.groups if group.side_b or not group.side_a.isdisjoint(involved_ids)]
        network = build_empty_network(involved_ids, self.rates[is_involved], groups, usable_lifetime_s)
        trained_count = min(get_block_length(job) * job.block_count, job.parameter_count)
        sizer = create_sizer(job, self.policy, is_first_round=is_first_round, parameter_count=trained_count)
        return estimate_demand(network, self.policy, settings, sizer, job.cohort_ids)

    def _suggest_setting(self, job: JobSpec, interval_s: float) -> str:
        for fraction in (item for item in COORDINATE_FRACTIONS if item < job.coordinate_fraction):
            if self._estimate_demand(replace(job, coordinate_fraction=fraction), interval_s, is_first_round=True):
                return f"it would fit with job.coordinate_fraction = {fraction:g}"
        return "no job.coordinate_fraction would fit either, so it needs a smaller model or faster links"


def capture_key_capacity(leader: Leader, policy: Policy, settings: RoundSettings) -> KeyCapacity | None:
    """Return None before any link has reported a rate."""
    hospital_ids, hub_ids = sorted(leader.sessions.member_ids), leader.sessions.roster.hub_ids
    hub_count = len(hospital_ids) if hub_ids is None else int(np.isin(hospital_ids, hub_ids).sum())
    if (rates := leader.stock.get_peak_rates(hospital_ids, hub_count)) is None:
        return None
    lifetimes_s = leader.sessions.get_key_lifetimes().by_hospital_s
    lifetime_s = max(lifetimes_s[np.isfinite(lifetimes_s)].tolist(), default=np.inf)
    groups = leader.stock.groups.list_groups(hospital_ids)
    return KeyCapacity(policy, settings, hospital_ids, rates, groups, lifetime_s)
