"""The text that tells an operator why no round opens."""

import math
from collections.abc import Collection, Sequence

import numpy as np

from padsum.protocol.scheduling.decisions import Link, Wait, WaitCause
from padsum.protocol.scheduling.planner import Proposal
from padsum.protocol.scheduling.stock import Network

MAX_NAMED_COUNT = 5
# An unpaced wait for key that is longer than this is reported as a shortage.
SHORTAGE_PERIOD_S = 60.0


def format_bytes(byte_count: float) -> str:
    for unit, size in (("GB", 1e9), ("MB", 1e6), ("KB", 1e3)):
        if byte_count >= size:
            return f"{byte_count / size:.1f} {unit}"
    return f"{byte_count:.0f} B"


def format_names(names: Sequence[object], total_count: int) -> str:
    text = ", ".join(map(str, names[:MAX_NAMED_COUNT]))
    return text if total_count <= MAX_NAMED_COUNT else f"{text} and {total_count - MAX_NAMED_COUNT} more"


def format_hospitals(hospital_ids: Collection[int]) -> str:
    noun = "hospital" if len(hospital_ids) == 1 else "hospitals"
    return f"{noun} {format_names(sorted(hospital_ids), len(hospital_ids))}"


def explain_missing_hospitals(
    ready_count: int, min_count: int, absent_ids: Collection[int], training_ids: Collection[int], retry_at: float
) -> Wait:
    reason = f"waiting for hospitals: {ready_count} are ready and min_participants is {min_count}"
    if absent_ids:
        reason += f"; not connected or not reporting: {format_hospitals(absent_ids)}"
    if training_ids:
        reason += f"; no update yet: {format_hospitals(training_ids)}"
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
        reason += f"; most links are dead at {format_hospitals(starved_ids)}"
    return Wait(reason, WaitCause.KEY_SHORTAGE if is_shortage else WaitCause.KEY, retry_at, links, starved_ids)
