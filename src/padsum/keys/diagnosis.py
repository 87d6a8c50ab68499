"""The key check of `padsum doctor`: whether a hospital's links work, and whether its devices can sustain the job.

It draws one key per device link, and more on a few links to find shared pools. Status calls stand in for the
delivering calls in measuring a request rate.
"""

import asyncio
import contextlib
import itertools
import math
import statistics
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

import numpy as np
from msgspec.structs import replace

from padsum.clock import get_monotonic_time
from padsum.config.endpoints import get_key_settings
from padsum.config.keys import KeyDevice
from padsum.config.nodes import HospitalConfig, read_latest_roster
from padsum.formatting import format_bytes, format_ids
from padsum.keys.batch import BatchSource
from padsum.keys.buffer import destroy_blocks
from padsum.keys.client import create_endpoint
from padsum.keys.device import DeviceApi, choose_key_bytes
from padsum.keys.endpoint import MAX_CONNECTIONS, Endpoint
from padsum.keys.etsi import DeviceStatus
from padsum.keys.health import HealthTests
from padsum.keys.job_sizes import create_sizer
from padsum.keys.pool_probe import find_shared_pools, read_statuses
from padsum.keys.seen_ids import MAX_SEGMENT_COUNT, SEGMENT_ID_COUNT, WRITE_INTERVAL_S
from padsum.keys.tls import DeviceContexts, find_tls_mismatch
from padsum.learning.job import create_vector_job
from padsum.masking.layout import compute_pad_bytes
from padsum.masking.task import Task
from padsum.protocol.key_messages import BufferDemand, KeyProblemCause
from padsum.protocol.roster import Roster
from padsum.scheduling.admission import build_empty_network, compute_paced_load, estimate_demand
from padsum.scheduling.budget import Conditions
from padsum.scheduling.capacity import SharedCapacity, Trunk
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.workload import Workload, WorkloadJob, forecast_workload

MEASUREMENT_S = 2.0
MAX_MEASURED_REQUEST_COUNT = 2000
MAX_LISTED_PEER_COUNT = 20
# The round that the estimate assumes: at most this many holders, a tenth of them spare.
TYPICAL_MAX_HOLDER_COUNT = 64
TYPICAL_SPARE_FRACTION = 0.1
# Most rounds use the narrow field, whose pads have about this fraction of the wide size.
NARROW_PAD_FRACTION = 0.55
# The planner gets this lifetime, so that it also gives the time of a round whose key would expire.
UNLIMITED_LIFETIME_S = 1e9

Severity = Literal["ok", "warning", "failure"]


class Limit(NamedTuple):
    """One of a device's limits, and the shortest round interval that it allows."""

    interval_s: float
    description: str


@dataclass
class _SourceReport:
    # The stock in bytes of each link that has or generates key.
    stocks: dict[int, int] = field(default_factory=dict)
    # Of both directions together, for the links that show one.
    rates: dict[int, float] = field(default_factory=dict)
    # The peers of each pool that serves several links.
    shared_pools: list[frozenset[int]] = field(default_factory=list)
    limit: Limit | None = None
    # The longest time for which buffered key stays usable.
    max_refill_s: float = math.inf
    notes: list[str] = field(default_factory=list)


async def check_key_links(config: HospitalConfig) -> tuple[Severity, str]:
    """Return the severity and the text of the finding, for the load in `config.keys`."""
    roster = read_latest_roster(config).roster
    config = replace(config, keys=get_key_settings(config.keys, roster))
    member_ids = roster.hospital_ids
    groups = config.keys.group_links(config.hospital_id, config.list_peer_ids(roster))
    pad_bytes = _estimate_pad_bytes(config, len(member_ids))
    reports = await asyncio.gather(*(_check_source(config, *group, pad_bytes) for group in groups))
    stocks = [stock_bytes for report in reports for stock_bytes in report.stocks.values()]
    link_count = sum(len(peer_ids) for _, peer_ids in groups)
    details = [f"{len(stocks)} of {link_count} have key, median stock {statistics.median(stocks or [0]):,.0f} B"]
    details += itertools.chain.from_iterable(report.notes for report in reports)
    severity: Severity = "ok"
    if link_count <= config.policy.collusion_threshold:
        severity = "failure"
        details.append(f"a round needs more links than collusion_threshold={config.policy.collusion_threshold}")
    elif len(stocks) < link_count:
        severity = "warning" if len(stocks) >= config.policy.min_participants - 1 else "failure"
    rates = {peer_id: rate for report in reports for peer_id, rate in report.rates.items()}
    capacity = config.keys.capacity
    for pool_ids in (pool_ids for report in reports for pool_ids in report.shared_pools):
        groups_of_site = capacity.list_groups([config.hospital_id])
        if not any(all(group.contains_link(config.hospital_id, key) for key in pool_ids) for group in groups_of_site):
            capacity, note = _declare_pool(capacity, roster, pool_ids, len(pool_ids) == link_count, rates)
            severity = "warning" if severity == "ok" else severity
            details.append(note)
    limits = [(report.limit, report.max_refill_s) for report in reports if report.limit is not None]
    draw_limit = config.keys.get_draw_limit(config.hospital_id, config.list_peer_ids(roster))
    if stocks and (draw_limit or capacity != SharedCapacity()):
        limit = _find_group_limit(config, roster, capacity, draw_limit, list(rates.values()), is_buffered=bool(limits))
        limits += [] if limit is None else [(limit, min(report.max_refill_s for report in reports))]
    if limits:
        interval_s, (limit, max_refill_s) = config.keys.round_interval_s, max(limits)
        load = f"{config.keys.parameter_count:,} parameters (pads of up to {format_bytes(pad_bytes)})"
        narrow_interval_s = NARROW_PAD_FRACTION * limit.interval_s
        is_late = 0 < interval_s < narrow_interval_s
        if is_late or limit.interval_s > max_refill_s:
            severity = "failure"
            goal = f"every {interval_s:g} s" if is_late else "before its key expires"
            verdict = f"the devices cannot sustain a round of {load} {goal}"
        else:
            verdict = f"the devices sustain rounds of {load}" + (f" every {interval_s:g} s" if interval_s else "")
        details.append(
            f"{verdict}: a round's key takes about {narrow_interval_s:,.1f} s ({limit.interval_s:,.1f} s in the wide "
            f"field), limited by {limit.description}"
        )
    return severity, "; ".join(details)


def _declare_pool(
    capacity: SharedCapacity, roster: Roster, pool_ids: frozenset[int], has_all_links: bool, rates: dict[int, float]
) -> tuple[SharedCapacity, str]:
    """Return `capacity` with the simplest group that explains an undeclared pool, and a note for the administrator."""
    setting = "key.site_bytes_per_s" if has_all_links else "a [[key.trunk]]"
    links = f"the links to {format_ids('hospital', pool_ids, MAX_LISTED_PEER_COUNT)}"
    if not (rate := statistics.median([rates[key] / 2 for key in pool_ids & rates.keys()] or [0])):
        return capacity, f"{links} share one undeclared pool, so the estimate may be far too short: declare {setting}"
    if has_all_links:
        capacity = SharedCapacity(rate, capacity.trunks)
    else:
        trunk = Trunk(tuple(roster.hospital_ids - pool_ids), tuple(pool_ids), rate)
        capacity = SharedCapacity(capacity.site_bytes_per_s, (*capacity.trunks, trunk))
    return capacity, f"{links} share one undeclared pool of about {format_bytes(rate)}/s: declare {setting}"


def _find_group_limit(
    config: HospitalConfig,
    roster: Roster,
    capacity: SharedCapacity,
    draw_limit: float | None,
    link_rates: list[float],
    is_buffered: bool,
) -> Limit | None:
    """Plan a round of all hospitals. The other hospitals' links count as this one's median link."""
    member_ids = sorted(roster.hospital_ids)
    groups = capacity.list_groups(member_ids, {config.hospital_id: draw_limit} if draw_limit else None)
    link_rate = statistics.median(link_rates or [max(group.bytes_per_s for group in groups)])
    rates = np.full((len(member_ids), len(roster.hub_ids or member_ids)), link_rate)
    network = build_empty_network(member_ids, rates, groups, UNLIMITED_LIFETIME_S)
    sizer = create_sizer(create_vector_job(config.keys.parameter_count), config.policy, is_buffered)
    if (demand := estimate_demand(network, config.policy, RoundSettings(interval_s=1), sizer, None)) is None:
        return None
    load = compute_paced_load(network, [demand])
    rate = link_rate if load.group is None else load.group.bytes_per_s
    updates_per_hour = 3600 * len(demand.key_demand.layout.contributor_ids) / demand.period_s
    throughput = f"{updates_per_hour:,.0f} updates per hour"
    if load.group is not None and load.group.side_b is not None:
        # Unpaced rounds include the hospitals behind a trunk only as often as it has their key.
        job = WorkloadJob("", 0, sizer, sizer, UNLIMITED_LIFETIME_S, range(len(member_ids)), 0.0, 1.0)
        matrix = np.zeros((len(member_ids), len(member_ids)))
        matrix[:, : network.hub_count], matrix[: network.hub_count] = network.rates, network.rates.T
        conditions = Conditions(0, has_split_pools=is_buffered)
        workload = Workload(matrix, _renumber_trunks(capacity, member_ids), config.policy, conditions, [job])
        if result := forecast_workload(workload).jobs.get(job):
            unpaced_count = 3600 * result.rounds_per_s * result.saved_fraction * result.participant_count
            throughput = f"{unpaced_count:,.0f} updates per hour, or {updates_per_hour:,.0f} in rounds of all hospitals"
    description = f"{load.description} at {format_bytes(rate)}/s, which allows about {throughput}"
    return Limit(demand.period_s / NARROW_PAD_FRACTION, description)


def _renumber_trunks(capacity: SharedCapacity, member_ids: list[int]) -> SharedCapacity:
    """Return `capacity` with each hospital's index in `member_ids` instead of its ID."""
    trunks = []
    for trunk in capacity.trunks:
        side_a, side_b = (np.flatnonzero(np.isin(member_ids, side)).tolist() for side in (trunk.side_a, trunk.side_b))
        trunks += [Trunk(tuple(side_a), tuple(side_b), trunk.bytes_per_s)] if side_a and side_b else []
    return SharedCapacity(capacity.site_bytes_per_s, tuple(trunks))


def find_tightest_limit(
    device: KeyDevice, statuses: dict[int, DeviceStatus], rates: list[float], requests_per_s: float, pad_bytes: int
) -> Limit:
    """A round takes one pad in each direction of each link. `rates` has the bytes/s of the pools that showed one."""
    key_counts = {
        peer_id: -(-pad_bytes // choose_key_bytes(status, BufferDemand(pad_bytes)))
        for peer_id, status in statuses.items()
    }
    request_count = 2 * sum(-(-count // statuses[peer_id].max_key_per_request) for peer_id, count in key_counts.items())
    smallest = min(statuses.values(), key=lambda status: status.capacity_bytes)
    id_count, max_id_count = 2 * sum(key_counts.values()), MAX_SEGMENT_COUNT * SEGMENT_ID_COUNT
    limits = [
        Limit(
            request_count / requests_per_s,
            f"its {request_count:,} requests ({smallest.describe_limits()}) at {requests_per_s:,.0f} requests/s",
        ),
        Limit(
            device.lifetime_s * id_count / max_id_count,
            f"its {id_count:,} keys of max_key_size={smallest.max_key_size}, since a hospital records at most "
            f"{max_id_count:,} key IDs per lifetime_s={device.lifetime_s:g}",
        ),
    ]
    # A device that reports no `max_key_count` has a store of unknown size, of which its stock is only a lower bound.
    limits += [
        Limit(
            pad_bytes / max(status.capacity_bytes, 1) * WRITE_INTERVAL_S,
            f"a store of max_key_count={status.max_key_count} keys of key_size={status.key_size}",
        )
        for status in statuses.values()
        if status.max_key_count > 0
    ]
    if rates:
        rate = statistics.median(rates)
        limits.append(Limit(pad_bytes / rate, f"a median key rate of {format_bytes(rate)}/s per direction"))
    return max(limits)


def _estimate_pad_bytes(config: HospitalConfig, hospital_count: int) -> int:
    """Return the size in the wide field."""
    holder_count = min(hospital_count, config.keys.hub_count or hospital_count, TYPICAL_MAX_HOLDER_COUNT)
    stripe_count = holder_count - round(TYPICAL_SPARE_FRACTION * holder_count) - config.policy.collusion_threshold
    task = Task("estimate", config.keys.parameter_count, bound=127)
    return compute_pad_bytes(task, hospital_count, holder_count, max(stripe_count, 1))


@contextlib.asynccontextmanager
async def open_device(
    config: HospitalConfig, device: KeyDevice, peer_ids: list[int]
) -> AsyncIterator[tuple[Endpoint, DeviceApi]]:
    sae_ids = config.keys.get_sae_ids(config.hospital_id, device, peer_ids, read_latest_roster(config).roster)
    context = DeviceContexts(config.credentials).get_context(device)
    endpoint = create_endpoint(config.keys, device, sae_ids[peer_ids[0]], context)
    try:
        yield endpoint, DeviceApi(endpoint, sae_ids)
    finally:
        await endpoint.close()


async def _check_source(
    config: HospitalConfig, device: KeyDevice, peer_ids: list[int], pad_bytes: int
) -> _SourceReport:
    min_lifetime_s = RoundSettings().stock_lifetime_s
    async with open_device(config, device, peer_ids) as (endpoint, api):
        if device.standard_only:
            report = await _check_device(endpoint, device, api, pad_bytes, min_lifetime_s)
        else:
            report = _SourceReport(max_refill_s=device.lifetime_s - min_lifetime_s)
            if (stock := await BatchSource(endpoint, HealthTests()).read_stock(peer_ids, min_lifetime_s)) is not None:
                report.rates = dict(zip(peer_ids, stock.rates.tolist(), strict=True))
                capacities = stock.stock_bytes.clip(stock.rates * (device.lifetime_s - min_lifetime_s))
                links = zip(peer_ids, stock.stock_bytes.tolist(), capacities, strict=True)
                report.stocks = {peer_id: stock_bytes for peer_id, stock_bytes, size in links if size >= pad_bytes}
                if any(0 < size < pad_bytes for size in capacities):
                    report.notes.append(f"key expires before a link holds a pad of {format_bytes(pad_bytes)}")
    if not endpoint.is_reachable and (mismatch := await find_tls_mismatch(config.credentials, device)):
        report.notes.append(mismatch)
    if dead_ids := set(peer_ids) - report.stocks.keys():
        causes = report.notes + [problem.detail for problem in endpoint.problems.list_problems(dead_ids)]
        report.notes = [
            f"none for the links to {format_ids('hospital', dead_ids, MAX_LISTED_PEER_COUNT)} from "
            f"{endpoint.problems.source_name} ({', '.join(causes) or 'the pools are empty'})"
        ]
    return report


async def _check_device(
    endpoint: Endpoint, device: KeyDevice, api: DeviceApi, pad_bytes: int, min_lifetime_s: float
) -> _SourceReport:
    report = _SourceReport(max_refill_s=device.remaining_lifetime_s - min_lifetime_s)
    if report.max_refill_s <= 0:
        report.notes.append(device.describe_short_lifetime(min_lifetime_s))
        return report
    first_statuses = await read_statuses(api, api.sae_ids)
    if not first_statuses:
        return report
    requests_per_s, _ = await asyncio.gather(
        _measure_request_rate(api, list(first_statuses)), asyncio.sleep(MEASUREMENT_S)
    )
    statuses: dict[int, DeviceStatus] = {}
    empty_statuses: dict[int, DeviceStatus] = {}
    rates = {}
    for peer_id, (status, read_at) in (await read_statuses(api, first_statuses)).items():
        first_status, first_read_at = first_statuses[peer_id]
        (statuses if status.stock_bytes or first_status.stock_bytes else empty_statuses)[peer_id] = status
        if status.stock_bytes > first_status.stock_bytes and not status.is_full:
            rates[peer_id] = (status.stock_bytes - first_status.stock_bytes) / (read_at - first_read_at)
    results = await asyncio.gather(*(_test_empty_pool(api, *item, pad_bytes) for item in empty_statuses.items()))
    for (peer_id, status), has_key in zip(empty_statuses.items(), results, strict=True):
        endpoint.problems.clear_problem(KeyProblemCause.ERROR_REPLIES, peer_id, "enc_keys")
        if has_key:
            statuses[peer_id] = status
    accepted_limits = await asyncio.gather(*(_test_draw(api, *item, pad_bytes) for item in statuses.items()))
    for peer_id, limits in zip(list(statuses), accepted_limits, strict=True):
        advertised = statuses.pop(peer_id)
        if limits is not None:
            statuses[peer_id] = limits
            report.stocks[peer_id] = max(advertised.stock_bytes, first_statuses[peer_id][0].stock_bytes)
            if limits.max_key_size < advertised.max_key_size and not report.notes:
                report.notes.append(
                    f"{endpoint.problems.source_name} advertises max_key_size={advertised.max_key_size} but delivers "
                    f"only key_size={limits.key_size}"
                )
    if statuses:
        report.shared_pools = await find_shared_pools(api, list(statuses), rates)
        # Most pools show no growth if they are full or a running hospital drains them; the rest are then no evidence.
        rates = rates if len(rates) >= 0.9 * len(statuses) else {}
        report.rates = {peer_id: 2 * rate for peer_id, rate in rates.items()}
        interval_s, description = find_tightest_limit(device, statuses, list(rates.values()), requests_per_s, pad_bytes)
        rate_limit = ", which replies with status 429" * endpoint.is_rate_limited
        report.limit = Limit(interval_s, f"{description} on {endpoint.problems.source_name}{rate_limit}")
    return report


async def _test_draw(api: DeviceApi, peer_id: int, status: DeviceStatus, pad_bytes: int) -> DeviceStatus | None:
    """Draw and destroy one key as a hospital would. Return the limits that the device accepts, or None."""
    limits: DeviceStatus | None = status
    while limits is not None and limits.stock_bytes >= (key_bytes := choose_key_bytes(limits, BufferDemand(pad_bytes))):
        if (drawn := await api.draw_keys(peer_id, 1, key_bytes, limits)) is not None:
            destroy_blocks([drawn.block])
            break
        limits = await api.read_status(peer_id) if await api.reduce_requests(peer_id) else None
    return limits


async def _test_empty_pool(api: DeviceApi, peer_id: int, status: DeviceStatus, pad_bytes: int) -> bool:
    """Draw and destroy one key. Return whether the device generates key on request."""
    if (
        drawn := await api.draw_keys(peer_id, 1, choose_key_bytes(status, BufferDemand(pad_bytes)), status)
    ) is not None:
        destroy_blocks([drawn.block])
    return drawn is not None


async def _measure_request_rate(api: DeviceApi, peer_ids: list[int]) -> float:
    """Return the status calls per second over as many connections as a hospital uses."""
    started_at, request_count = get_monotonic_time(), 0
    remaining_peer_ids = itertools.islice(itertools.cycle(peer_ids), MAX_MEASURED_REQUEST_COUNT)

    async def send_requests() -> None:
        nonlocal request_count
        for peer_id in remaining_peer_ids:
            await api.read_status(peer_id)
            request_count += 1
            if get_monotonic_time() >= started_at + MEASUREMENT_S:
                return

    await asyncio.gather(*(send_requests() for _ in range(MAX_CONNECTIONS)))
    return request_count / (get_monotonic_time() - started_at)
