"""Tells an operator why no round opens, and why a hospital is in none."""

import math
from collections.abc import Sequence

import numpy as np

from padsum.formatting import MAX_NAMED_COUNT, format_bytes, format_ids, format_names
from padsum.masking.layout import Layout
from padsum.masking.policy import Policy
from padsum.scheduling.availability import HospitalState, get_ids
from padsum.scheduling.decisions import ExcludedHospital, Link, Wait, WaitCause
from padsum.scheduling.failures import FailureHistory
from padsum.scheduling.forecast import select_connected_hubs
from padsum.scheduling.network import LIMITING_UTILIZATION, STOCK_HORIZON_S, Mask, Network
from padsum.scheduling.planner import Proposal
from padsum.scheduling.readiness import Delay, States
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.striped_planner import list_shapes


def explain_missing_hospitals(states: States, min_count: int, retry_at: float) -> Wait:
    ready_count = np.count_nonzero(states == HospitalState.READY)
    is_missing = (states != HospitalState.READY) & (states != HospitalState.REMOVED)
    is_computing = bool(np.count_nonzero(states >= HospitalState.TRAINING) >= min_count)
    subject = "the hospitals to compute their updates" if is_computing else "hospitals"
    reason = f"waiting for {subject}: {ready_count} are ready and min_participants is {min_count}"
    reason += _describe_states(states, is_missing)
    return Wait(reason, WaitCause.HOSPITALS, retry_at, (), get_ids(is_missing), is_computing=is_computing)


def explain_missing_hubs(network: Network, min_count: int, retry_at: float) -> Wait:
    reason = (
        f"waiting for hubs: a round needs {min_count} to hold its pads, and all but {network.hub_count} are "
        "disconnected, suspended or not reporting their key"
    )
    return Wait(reason, WaitCause.HOSPITALS, retry_at, is_endless=True)


def explain_full_holders(holder_ids: Sequence[int], retry_at: float) -> Wait:
    reason = f"waiting for other rounds to end: their pads fill the memory of {format_ids('hospital', holder_ids)}"
    return Wait(reason, WaitCause.READINESS, retry_at, hospital_ids=tuple(holder_ids))


def explain_delay(states: States, delay: Delay, now: float, max_retry_at: float) -> Wait:
    reason = (
        f"waiting for more hospitals: {np.count_nonzero(states == HospitalState.READY)} are ready, and the round opens "
        f"with {delay.required_count} or after {max(delay.ends_at - now, 0):.1f} s at the latest"
    )
    reason += _describe_states(states, delay.is_awaited)
    return Wait(reason, WaitCause.READINESS, min(delay.retry_at, max_retry_at), (), get_ids(delay.is_awaited))


def _describe_states(states: States, is_named: Mask) -> str:
    descriptions = {
        HospitalState.ABSENT: "disconnected or silent",
        HospitalState.BUSY: "catching up, uploading or not reporting its key",
        HospitalState.TRAINING: "no update yet",
        HospitalState.ABSTAINING: "sending no updates",
    }
    groups = ((text, get_ids(is_named & (states == state))) for state, text in descriptions.items())
    return "".join(f"; {text}: {format_ids('hospital', ids)}" for text, ids in groups if ids)


def explain_reserved_key(job_count: int, retry_at: float) -> Wait:
    subject = "another job, which goes" if job_count == 1 else f"{job_count} other jobs, which go"
    return Wait(f"waiting for key: it is reserved for {subject} first", WaitCause.KEY, retry_at)


def explain_missing_key(network: Network, proposal: Proposal, settings: RoundSettings, retry_at: float) -> Wait:
    """Name the links that are furthest from holding the key of the round, and the sites that have mostly dead links."""
    is_link = np.tri(len(network.hospital_ids), network.hub_count, -1, dtype=bool)
    is_short = is_link & (network.stock_bytes < proposal.link_bytes)
    columns, rows = np.nonzero(is_short)
    rates = network.rates[is_short]
    delays = (proposal.link_bytes - network.stock_bytes[is_short]) / np.maximum(rates, 1e-9)
    if math.isfinite(proposal.period_s):
        delays[rates == 0] = 0  # The round that is awaited does without the dead links.
    slowest = np.empty(min(len(delays), MAX_NAMED_COUNT), dtype=np.intp)
    for rank in range(len(slowest)):  # Sorting the 80,000 links of 400 hospitals would take 8 ms.
        slowest[rank] = np.argmax(delays)
        delays[slowest[rank]] = -1
    links: tuple[Link, ...] = tuple(zip(network.get_ids(rows[slowest]), network.get_ids(columns[slowest]), strict=True))
    names = [f"{low}-{high} ({format_bytes(rate)}/s)" for (low, high), rate in zip(links, rates[slowest], strict=True)]
    # Waiting for key is normal while it takes no longer than the interval, or than two rounds may take.
    is_shortage = proposal.period_s > max(settings.interval_s, 2 * settings.stock_lifetime_s)
    reason = (
        f"{'key shortage' if is_shortage else 'waiting for key'}: {len(rows)} of {np.count_nonzero(is_link)} links "
        f"hold less than the {format_bytes(proposal.link_bytes)} that a round takes"
    )
    capacities = network.capacity_bytes[is_short]
    full_sizes = capacities[(capacities > 0) & (capacities < proposal.link_bytes)]
    is_key_expiring = is_shortage and len(full_sizes) > 0
    if is_key_expiring:
        reason += (
            f"; {len(full_sizes)} of them hold at most about {format_bytes(float(np.median(full_sizes)))}. "
            "Unless their devices have stopped, their key expires too early: raise key.lifetime_s, "
            "or lower rounds.timeout_s or job.coordinate_fraction"
        )
    elif dead_count := int((rates == 0).sum()):
        reason += f", and {dead_count} of them generate no key or are quarantined"
    if math.isinf(proposal.period_s) and network.hub_count < len(network.hospital_ids):
        reason += f"; only {network.hub_count} hubs report links (key.hub_count)"
    group_bytes = network.group_index.list_values(proposal.link_demand.group_bytes if proposal.link_demand else {})
    group_periods_s = group_bytes / network.group_rates
    if group_bytes.any() and (not len(rows) or group_periods_s.max() >= LIMITING_UTILIZATION * proposal.period_s):
        group = network.group_index.groups[int(group_periods_s.argmax())]
        links, reason = (
            (),
            (
                f"{'key shortage' if is_shortage else 'waiting for key'}: a round takes "
                f"{format_bytes(group_bytes[group_periods_s.argmax()])} from {group.description}, which generates "
                f"{format_bytes(group.bytes_per_s)}/s"
            ),
        )
    elif names:
        reason += f"; slowest: {format_names(names, len(rows))}"
    low_supply_ids = network.get_ids(2 * (network.supply > 0).sum(axis=1) < network.hub_count - 1)
    if low_supply_ids:
        reason += f"; most links are dead at {format_ids('hospital', low_supply_ids)}"
    cause = WaitCause.KEY_SHORTAGE if is_shortage else WaitCause.KEY
    return Wait(reason, cause, retry_at, links, low_supply_ids, is_key_expiring, math.isinf(proposal.period_s))


def find_excluded_hospitals(
    network: Network, policy: Policy, failures: FailureHistory, vector_bytes: int, recent_layouts: Sequence[Layout] = ()
) -> list[ExcludedHospital]:
    """Return the hospitals that, at every stripe count, have too few links that can accumulate a pad.

    The planner avoids stripe counts that would slow all others. A hospital that is in none of `recent_layouts` is
    therefore returned too, with the links that it lacks for the least demanding of them.
    """
    non_hub_count = len(network.hospital_ids) - network.hub_count
    holder_count = list_shapes(network.hub_count, policy, failures, non_hub_count).holder_count
    yields = failures.compute_yields(holder_count, policy.collusion_threshold)
    # Rounds with fewer spares are lost too often to be planned for one hospital's sake.
    min_share_count = policy.collusion_threshold + int(np.argmax(2 * yields >= yields.max())) + 1
    share_counts = np.arange(min_share_count, holder_count + 1)
    stripe_counts = share_counts - min_share_count + 1
    if not len(share_counts):
        return []
    # A link without a report is not known to be unusable.
    stock_bytes = np.where(network.is_reported, network.project_stock(STOCK_HORIZON_S), np.inf)
    can_hold = select_connected_hubs((stock_bytes > 0) & ~np.eye(len(stock_bytes), network.hub_count, dtype=bool))
    np.fill_diagonal(stock_bytes, np.where(can_hold, np.inf, np.nan))  # A holder's own share needs no link.
    usable_counts = np.array([(stock_bytes >= vector_bytes / count).sum(axis=1) for count in stripe_counts])
    included_ids = {hospital_id for layout in recent_layouts for hospital_id in layout.contributor_ids}
    share_count = min((len(layout.holder_ids) - layout.skip_limit for layout in recent_layouts), default=0)
    missing_counts = share_counts[:, None] - usable_counts
    is_omitted = (missing_counts.min(axis=0) <= 0) & ~np.isin(network.hospital_ids, list(included_ids))
    missing_counts = np.where(is_omitted, np.maximum(missing_counts, share_count - usable_counts), missing_counts)
    excluded = []
    for row in np.flatnonzero(missing_counts.min(axis=0) > 0).tolist():
        index = missing_counts[:, row].argmin()
        peer_ids = network.get_ids(np.flatnonzero(stock_bytes[row] < vector_bytes / stripe_counts[index]))
        link_count = int(usable_counts[index, row]) - int(can_hold[row : row + 1].sum())
        excluded.append(
            ExcludedHospital(int(network.hospital_ids[row]), link_count, int(missing_counts[index, row]), peer_ids)
        )
    return excluded
