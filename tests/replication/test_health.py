"""The comparison of replicas, and the link probe on modelled links."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from padsum.replication import probing
from padsum.replication.environment import Environment
from padsum.replication.health import find_fault
from padsum.replication.machine.recovery import describe_disk_wait
from padsum.replication.messages import Degradation, Health, LocalState, Report
from padsum.replication.probing import MAX_TOKEN_COUNT, TOKEN_INTERVAL_S, LinkProbe, ProbeTrigger


def build_health(write_s=0.004, max_write_s=None, client_count=40, **fields):
    return Health(
        write_latency_s=write_s, max_write_latency_s=max_write_s or write_s, client_count=client_count, **fields
    )


@pytest.mark.parametrize(
    ("own", "other", "expected"),
    [
        (build_health(1.0), build_health(), Degradation.DISK),
        (build_health(2.0), build_health(1.0), Degradation.NONE),
        (build_health(0.04), build_health(0.001), Degradation.NONE),
        # The other's disk has just become slow too, or has not written yet.
        (build_health(1.0), build_health(max_write_s=1.0), Degradation.NONE),
        (build_health(1.0), build_health(0.0), Degradation.NONE),
        (build_health(client_count=27), build_health(), Degradation.ROUTE),
        (build_health(client_count=35), build_health(), Degradation.NONE),
        (build_health(client_count=13), build_health(client_count=14), Degradation.NO_ROUTE),
        (build_health(client_count=0), build_health(client_count=0), Degradation.NONE),
        (build_health(etcd_silence_s=3.0), build_health(etcd_silence_s=0.3), Degradation.ETCD),
        (build_health(etcd_silence_s=3.0), build_health(etcd_silence_s=2.5), Degradation.NONE),
        (build_health(0.2, client_count=27, etcd_silence_s=3.0, busy_share=1.0), build_health(), Degradation.NONE),
        (build_health(0.2, busy_share=0.65), build_health(), Degradation.DISK),
        (build_health(0.2, busy_share=0.85), build_health(), Degradation.NONE),
        (build_health(1.0, busy_share=1.0), build_health(), Degradation.DISK),
        (build_health(client_count=27, is_gaining_clients=True), build_health(), Degradation.NONE),
        (build_health(1.0, client_count=7, is_link_slow=True), build_health(), Degradation.LINK),
    ],
)
def test_replica_is_degraded_only_beside_a_clearly_better_one(own, other, expected):
    degradation, fault = find_fault(own, [other], min_client_count=14)

    assert degradation == expected
    assert (fault is None) == (expected == Degradation.NONE)


def test_stalled_disk_gets_no_advice_to_prune():
    def describe_wait(**fields):
        return describe_disk_wait([Report(replica_id=1, incarnation=("", 0), local=LocalState(**fields))], 2)

    assert "prune" in describe_wait()
    assert "stalled disk of coordinator 1" in describe_wait(is_disk_stalled=True)
    assert "prune" not in describe_wait(is_disk_stalled=True)


def test_unusual_wait_starts_a_probe_and_a_cluster_that_is_always_slow_is_seldom_probed():
    trigger = ProbeTrigger()

    def count_probes(wait_s, commit_indexes, has_work=True):
        ticks = range(round(wait_s / 0.1))
        return sum(trigger.handle_tick(0.1, index, has_work, False) for index in commit_indexes for _ in ticks)

    assert count_probes(0.4, range(100)) == 0
    assert count_probes(0.8, [100]) == 1
    assert count_probes(0.8, [101], has_work=False) == 1
    assert count_probes(5.0, range(102, 200)) <= MAX_TOKEN_COUNT + 25 / TOKEN_INTERVAL_S


def test_long_wait_leaves_probes_for_a_later_one():
    trigger = ProbeTrigger()

    assert sum(trigger.handle_tick(0.1, 1, False, False) for _ in range(100)) == 2
    assert sum(trigger.handle_tick(0.1, 2, True, False) for _ in range(8)) == 1


async def probe_links(monkeypatch, rates, get_busy_time=lambda: 0.0, round_trip_s=0.0, result_delay_s=0.0):
    """Return which replicas find their link slow. Each has traffic at its rate, on a clock that only the test moves.

    The traffic of a probe starts after seven round trips. A result reaches the peers after `result_delay_s`.
    """
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(probing, "get_monotonic_time", lambda: clock.now)
    monkeypatch.setattr(probing, "PROBE_DURATION_S", 0.05)
    monkeypatch.setattr(probing, "SAMPLE_INTERVAL_S", 0.001)
    probes, reports, byte_counts, probe_times = [], [], [0.0] * len(rates), {}

    def get_health():
        return next((health for at, health in reversed(reports) if at <= time.monotonic() - result_delay_s), [])

    async def transfer_forever(*_):
        await asyncio.Future()

    peer = SimpleNamespace(round_trips=[(0.0, round_trip_s)], probes=[Mock(transfer=transfer_forever)] * 2)
    peers = Mock(by_id={}, get_health=get_health, get_live_peers=lambda: [peer])
    environment = Environment(get_busy_time=get_busy_time)
    probes += [LinkProbe(peers, environment, lambda i=i: (byte_counts[i],) * 2) for i in range(len(rates))]
    tasks = [asyncio.create_task(probe.run()) for probe in probes]
    probes[0].request_probe()
    while any(item.measured_number < probes[0].number or item.is_comparing for item in probes):
        health = [
            Health(
                probe_number=item.number, measured_number=item.measured_number, transfer_bytes_per_s=item.bytes_per_s
            )
            for item in probes
        ]
        reports.append((time.monotonic(), health))
        for probe in probes:
            probe.number = probes[0].number
            probe.poll()
        await asyncio.sleep(0.005)
        if any(item.measured_number < item.number for item in probes):
            clock.now += 0.002
            is_ramping = clock.now <= probe_times.setdefault(probes[0].number, clock.now - 0.002) + 7 * round_trip_s
            for index, rate in enumerate(rates):
                byte_counts[index] += 0.002 * (min(rates) if is_ramping else rate)
    for task in tasks:
        task.cancel()
    return [probe.is_slow for probe in probes]


@pytest.mark.parametrize(
    ("rates", "expected_flags"),
    [((1e6, 1e7, 1e7), [True, False, False]), ((1e6, 2e6, 1e6), [False] * 3), ((1e10, 1e11, 1e11), [False] * 3)],
)
async def test_link_is_slow_only_if_it_limits_the_probe_and_another_is_much_faster(monkeypatch, rates, expected_flags):
    assert await probe_links(monkeypatch, rates) == expected_flags


async def test_busy_cores_are_not_taken_for_a_slow_link(monkeypatch):
    assert await probe_links(monkeypatch, (1e6, 1e7, 1e7), time.monotonic) == [False] * 3


async def test_slow_start_of_distant_peers_does_not_hide_a_slow_link(monkeypatch):
    assert await probe_links(monkeypatch, (1e6, 4e6, 4e6), round_trip_s=0.006) == [True, False, False]


async def test_late_results_of_the_peers_do_not_hide_a_slow_link(monkeypatch):
    assert await probe_links(monkeypatch, (1e6, 1e7, 1e7), result_delay_s=0.1) == [True, False, False]
