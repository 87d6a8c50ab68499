"""The part of the status whose cost grows with the number of links."""

from collections.abc import Collection
from dataclasses import dataclass, replace

import numpy as np

from padsum.coordinator.monitoring.jobs import choose_default_job
from padsum.coordinator.status import GroupStatus
from padsum.formatting import MAX_NAMED_COUNT
from padsum.masking.layout import Layout
from padsum.protocol.leader.machine import Leader
from padsum.scheduling.capacity import CapacityGroup
from padsum.scheduling.decisions import ExcludedHospital, Link
from padsum.scheduling.network import Mask, Network

# 0.02 s for 40 hospitals, and 10 s for 1,000 that all have links to each other.
CACHE_S_PER_MATRIX_CELL = 1e-5


@dataclass(frozen=True)
class LinkSummary:
    """`dead_links` has the first of `dead_link_count`. `isolated_ids` are the hospitals whose links are all dead."""

    link_count: int = 0
    dead_link_count: int = 0
    dead_links: tuple[Link, ...] = ()
    isolated_ids: tuple[int, ...] = ()
    excluded_hospitals: tuple[ExcludedHospital, ...] = ()


@dataclass(frozen=True)
class LinkAnalysis:
    term: int
    expires_at: float
    network: Network
    pad_bytes: int
    summary: LinkSummary
    limiting_groups: tuple[GroupStatus, ...]


def select_dead_links(network: Network, pad_bytes: int) -> Mask:
    """A standard-only device with a full pool shows no rate either, so a link that holds a pad is not dead."""
    is_dead: Mask = network.is_reported & (network.rates == 0) & (network.stock_bytes < max(pad_bytes, 1))
    return is_dead


def summarize_links(
    network: Network, pad_bytes: int, excluded_hospitals: tuple[ExcludedHospital, ...] = ()
) -> LinkSummary:
    is_link = np.tri(len(network.hospital_ids), network.hub_count, -1, dtype=bool) & network.is_reported
    is_dead = select_dead_links(network, pad_bytes)
    lower_indexes, higher_indexes = np.nonzero((is_link & is_dead).T)
    ends = (network.get_ids(indexes[:MAX_NAMED_COUNT]) for indexes in (lower_indexes, higher_indexes))
    isolated_ids = network.get_ids(is_dead.any(axis=1) & (is_dead == network.is_reported).all(axis=1))
    return LinkSummary(
        int(is_link.sum()), len(lower_indexes), tuple(zip(*ends, strict=True)), isolated_ids, excluded_hospitals
    )


def analyze_links(leader: Leader, now: float) -> LinkAnalysis:
    """Only links between connected hospitals count, since the others' reports are out of date.

    The analysis is too slow to repeat for each job, so it uses the active one with the largest cohort.
    """
    cohort_sizes = {
        key: len(job.subscriptions.cohort_ids)
        for key, job in leader.jobs.items()
        if leader.state.get_job(key).is_active
    }
    scheduler = leader.get_job(
        max(cohort_sizes, key=cohort_sizes.__getitem__, default=choose_default_job(leader.state))
    ).scheduler
    network = scheduler.get_network(set(leader.sessions.get_accepted_ids()) - leader.traffic.silent_ids, now)
    pad_bytes = scheduler.required_pad_bytes
    summary = summarize_links(network, pad_bytes, tuple(scheduler.get_excluded_hospitals(now)))
    if now < leader.stock.get_settling_time():
        summary = LinkSummary(summary.link_count)  # A link without a rate may be yet to report one.
    limiting_groups = network.list_limiting_groups(_list_delayed_layouts(leader, now))
    for key, job in leader.jobs.items():
        if leader.state.get_job(key).is_running:
            excluding_groups = job.scheduler.list_excluding_groups(network, now)
            limiting_groups += [group for group in excluding_groups if group not in limiting_groups]
    groups = tuple(GroupStatus(item.name, item.description, item.bytes_per_s) for item in limiting_groups)
    expires_at = now + CACHE_S_PER_MATRIX_CELL * network.rates.size
    return LinkAnalysis(leader.term, expires_at, divide_groups(network, limiting_groups), pad_bytes, summary, groups)


def divide_groups(network: Network, groups: Collection[CapacityGroup]) -> Network:
    """Return `network` with no link above an equal part of the stock and the rate of each of `groups` that has it."""
    if not groups:
        return network
    index, is_link = (
        network.group_index,
        network.is_reported & np.tri(len(network.rates), network.hub_count, -1, dtype=bool),
    )
    is_selected = np.array([group in groups for group in index.groups])
    max_bytes, max_rates = (
        index.share_equally(np.where(is_selected, amounts, np.inf), is_link)
        for amounts in (network.group_stock_bytes, network.group_rates)
    )
    return replace(
        network, stock_bytes=np.minimum(network.stock_bytes, max_bytes), rates=np.minimum(network.rates, max_rates)
    )


def _list_delayed_layouts(leader: Leader, now: float) -> list[Layout]:
    """Return the next round of each running job that waits for key, unless that job is paced and on time."""
    return [
        demand.layout
        for job in leader.jobs.values()
        if (demand := job.scheduler.key_demand) is not None
        and now < job.scheduler.key_limited_until
        and (not job.scheduler.settings.interval_s or job.lateness.find_lateness(now) is not None)
    ]
