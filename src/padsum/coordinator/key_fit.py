"""Decides whether a job fits the key links, alone and beside the running jobs."""

import dataclasses
import math
from collections.abc import Iterable
from itertools import compress

import numpy as np
from msgspec.structs import replace

from padsum.errors import ConfigError
from padsum.formatting import format_bytes
from padsum.keys.job_sizes import (
    COORDINATE_FRACTIONS,
    compute_usable_lifetime,
    create_progress,
    create_round_sizer,
    create_sizer,
    list_statistic_rounds,
)
from padsum.learning.encoding import build_task, get_block_length
from padsum.learning.job import JobSpec, create_vector_job
from padsum.learning.progress import JobProgress
from padsum.masking.policy import Policy
from padsum.protocol.leader.machine import Leader
from padsum.scheduling.admission import JobDemand, build_empty_network, compute_paced_load, estimate_demand
from padsum.scheduling.capacity import CapacityGroup
from padsum.scheduling.decisions import PadSizer
from padsum.scheduling.intervals import get_effective_interval
from padsum.scheduling.network import Floats, Mask
from padsum.scheduling.settings import MAX_UNVERIFIED_PAD_BYTES, RoundSettings

LIFETIME_FACTORS = (1.5, 2, 3, 5, 10, 30, 100)
# In bytes/s, above that of any key link.
UNLIMITED_RATE = 1e9


@dataclasses.dataclass(frozen=True)
class KeyCapacity:
    """The links' usual capacity, which shares no mutable state with the leader."""

    policy: Policy
    settings: RoundSettings
    hospital_ids: list[int]
    rates: Floats
    groups: tuple[CapacityGroup, ...]
    lifetime_s: float
    # Like `rates`. A dead link has the median rate there, because an outage must not cause a refusal.
    is_split: Mask | bool = False
    is_dead: Mask | bool = False
    # By position in `hospital_ids`, the part of `lifetime_s` that the hospital's key lives.
    lifetime_fractions: Floats | float = 1.0
    # Like `rates`: where a link may generate more.
    is_lower_bound: Mask | bool = False

    def remove_lower_bounds(self) -> "KeyCapacity":
        """Return the highest capacity that the links may have."""
        rates = np.where(self.is_lower_bound, np.maximum(self.rates, UNLIMITED_RATE), self.rates)
        return dataclasses.replace(self, rates=rates, is_lower_bound=False)

    def check_fit(
        self, job: JobSpec, interval_s: float, other_demands: Iterable[JobDemand], progress: JobProgress | None = None
    ) -> tuple[JobDemand | None, str | None]:
        """Return the result of `check_job`, and a warning on dead links or that of `check_load`."""
        demand = self.check_job(job, interval_s, progress)
        if dead_count := np.count_nonzero(np.tril(np.broadcast_to(self.is_dead, self.rates.shape))):
            live = dataclasses.replace(self, rates=self.rates * ~np.asarray(self.is_dead))
            try:
                live.check_job(job, interval_s, progress)
            except ConfigError:
                return demand, (
                    f"the job can run no round until more links have key: {dead_count} generate no key, and the others "
                    f"do not suffice for its hospitals with rounds.scheme={self.settings.scheme}"
                )
        return demand, None if demand is None else self.check_load(demand, other_demands)

    def check_job(self, job: JobSpec, interval_s: float, progress: JobProgress | None = None) -> JobDemand | None:
        """Return the job's demand, if that is known. Raise ConfigError if one of its rounds can never fit."""
        if len({*self.hospital_ids} & {*(job.cohort_ids or self.hospital_ids)}) < self.policy.min_participants:
            return None  # The hospitals keep its rounds from opening, and the key does not.
        if job.kind == "training" and self._estimate_training(job, interval_s, is_first_round=True) is None:
            raise ConfigError(f"{self._explain_training(job, interval_s)}; {self._suggest_fraction(job, interval_s)}")
        for item in list_statistic_rounds(progress or create_progress(job)):
            self._check_statistic(item, interval_s)
        return self._estimate_training(job, interval_s, is_first_round=False) if job.kind == "training" else None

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

    def _check_statistic(self, progress: JobProgress, interval_s: float) -> None:
        """Statistics are not compressed, so no setting of the job makes them fit."""
        length = build_task(progress).length
        sizer = create_round_sizer(progress, self.policy, bool(np.any(self.is_split)), is_first_round=True)
        job = replace(create_vector_job(length), hospital_ids=progress.job.hospital_ids)
        if self._estimate_demand(job, interval_s, sizer):
            return
        longer = (dataclasses.replace(self, lifetime_s=self.lifetime_s * factor) for factor in LIFETIME_FACTORS)
        lifetime_s = next((item.lifetime_s for item in longer if item._estimate_demand(job, interval_s, sizer)), None)
        advice = "it needs faster links" if lifetime_s is None else f"it would fit with key.lifetime_s = {lifetime_s:g}"
        raise ConfigError(
            f"the key links can never hold the {length:,} values of the job's {progress.kind} round, because their key "
            f"expires after lifetime_s={self.lifetime_s:g}; {advice}"
        )

    def _estimate_training(self, job: JobSpec, interval_s: float, *, is_first_round: bool) -> JobDemand | None:
        count, is_buffered = min(get_block_length(job) * job.block_count, job.parameter_count), np.any(self.is_split)
        sizer = create_sizer(job, self.policy, bool(is_buffered), is_first_round=is_first_round, parameter_count=count)
        return self._estimate_demand(job, interval_s, sizer)

    def _estimate_demand(self, job: JobSpec, interval_s: float, sizer: PadSizer) -> JobDemand | None:
        settings, hub_count = replace(self.settings, interval_s=get_effective_interval(interval_s)), self.rates.shape[1]
        # Only the hubs and the cohort can take part.
        is_involved = np.isin(self.hospital_ids, list(job.cohort_ids or self.hospital_ids))
        is_involved[:hub_count] = True
        involved_ids = list(compress(self.hospital_ids, is_involved))
        groups = [group for group in self.groups if group.side_b or not group.side_a.isdisjoint(involved_ids)]
        lifetimes_s = self.lifetime_s * np.broadcast_to(self.lifetime_fractions, is_involved.shape)
        if math.isfinite(shortest_s := float(lifetimes_s.min())):
            lifetimes_s -= shortest_s - compute_usable_lifetime(job, self.policy, settings, shortest_s)
        network = build_empty_network(involved_ids, self.rates[is_involved], groups, math.inf)
        if np.any(self.is_split):
            network = dataclasses.replace(network, is_split=np.asarray(self.is_split)[is_involved])
        network = network.limit_capacity(lifetimes_s[is_involved])
        return estimate_demand(network, self.policy, settings, sizer, job.cohort_ids)

    def _explain_training(self, job: JobSpec, interval_s: float) -> str:
        subject = f"a round of {get_block_length(job):,} values"
        if dataclasses.replace(self, lifetime_s=math.inf)._estimate_training(job, interval_s, is_first_round=True):
            cause = f"their key expires after lifetime_s={self.lifetime_s:g}"
            return f"the key links can never hold {subject}, because {cause}"
        return (
            f"the hubs can never hold {subject}: the cohort has too few of them, and one outside job.hospital_ids "
            f"takes at most {format_bytes(MAX_UNVERIFIED_PAD_BYTES)} of pads"
        )

    def _suggest_fraction(self, job: JobSpec, interval_s: float) -> str:
        for fraction in (item for item in COORDINATE_FRACTIONS if item < job.coordinate_fraction):
            if self._estimate_training(replace(job, coordinate_fraction=fraction), interval_s, is_first_round=True):
                return f"it would fit with job.coordinate_fraction = {fraction:g}"
        return "no job.coordinate_fraction would fit either, so it needs a smaller model or faster links"


def capture_key_capacity(leader: Leader, policy: Policy, settings: RoundSettings) -> KeyCapacity | None:
    """Return None before any link has reported a rate."""
    hospital_ids, hub_ids, stock = sorted(leader.sessions.member_ids), leader.sessions.roster.hub_ids, leader.stock
    hub_count = len(hospital_ids) if hub_ids is None else int(np.isin(hospital_ids, hub_ids).sum())
    if (rates := stock.get_peak_rates(hospital_ids, hub_count)) is None:
        return None
    lifetimes_s = leader.sessions.get_key_lifetimes().by_hospital_s[hospital_ids]
    is_known = np.isfinite(lifetimes_s)
    lifetime_s = max(lifetimes_s[is_known].tolist(), default=math.inf)
    return KeyCapacity(
        policy,
        settings,
        hospital_ids,
        rates,
        stock.groups.list_groups(hospital_ids),
        lifetime_s,
        stock.select_split_links(hospital_ids, hub_count),
        stock.select_dead_links(hospital_ids, hub_count),
        np.divide(lifetimes_s, lifetime_s, out=np.ones(len(hospital_ids)), where=is_known),
        stock.select_lower_bounds(hospital_ids, hub_count),
    )
