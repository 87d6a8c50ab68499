"""The text that tells an operator why no round opens."""

import math
from collections.abc import Collection

import numpy as np

from padsum.formatting import MAX_NAMED_COUNT, format_bytes, format_ids, format_names
from padsum.scheduling.decisions import Link, Wait, WaitCause
from padsum.scheduling.planner import Proposal
from padsum.scheduling.stock import Network

# An unpaced wait for key that is longer than this is reported as a shortage.
SHORTAGE_PERIOD_S = 60.0


def explain_missing_hospitals(
    ready_count: int, min_count: int, absent_ids: Collection[int], training_ids: Collection[int], retry_at: float
) -> Wait:
    reason = f"waiting for hospitals: {ready_count} are ready and min_participants is {min_count}"
    if absent_ids:
        reason += f"; not connected or not reporting: {format_ids('hospital', absent_ids)}"
    if training_ids:
        reason += f"; no update yet: {format_ids('hospital', training_ids)}"
    return Wait(reason, WaitCause.HOSPITALS, retry_at, hospital_ids=tuple(sorted({*absent_ids, *training_ids})))


def explain_missing_key(network: Network, proposal: Proposal, interval_s: float, retry_at: float) -> Wait:
    """Name the links that are furthest from paying for the round, and the sites that have mostly dead links."""
    is_short = np.triu(network.stock_bytes < proposal.link_bytes, 1)
    rows, columns = np.nonzero(is_short)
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
    count = len(network.hospital_ids)
    is_shortage = math.isinf(proposal.period_s) or proposal.period_s > max(interval_s, SHORTAGE_PERIOD_S)
    reason = (
        f"{'key shortage' if is_shortage else 'waiting for key'}: {len(rows)} of {count * (count - 1) // 2} links "
        f"hold less than the {format_bytes(proposal.link_bytes)} that a round takes"
    )
    if dead_count := int((rates == 0).sum()):
        reason += f", and {dead_count} of them generate no key or are quarantined"
    if names:
        reason += f"; slowest: {format_names(names, len(rows))}"
    starved_ids = network.get_ids(2 * (network.rates > 0).sum(axis=1) < count - 1)
    if starved_ids:
        reason += f"; most links are dead at {format_ids('hospital', starved_ids)}"
    return Wait(reason, WaitCause.KEY_SHORTAGE if is_shortage else WaitCause.KEY, retry_at, links, starved_ids)
