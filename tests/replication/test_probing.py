"""When links are probed, and the probe itself on modelled links in virtual time."""

import asyncio
import math
from collections import defaultdict
from functools import partial
from types import SimpleNamespace

import pytest

from padsum.replication import probing
from padsum.replication.environment import Environment
from padsum.replication.messages import ReplicaHealthReport
from padsum.replication.probing import REPEAT_INTERVAL_S, LinkProbe, ProbeTrigger

SLOW_LEADER_RATES = (1.25e6, 1e7, 1e7)


def count_probes(trigger, wait_s, commit_indexes, has_work=True):
    ticks = range(round(wait_s / 0.1))
    return sum(trigger.handle_tick(0.1, index, has_work, False) for index in commit_indexes for _ in ticks)


def test_unusual_wait_starts_a_probe_and_a_cluster_that_is_always_slow_is_seldom_probed():
    trigger = ProbeTrigger()

    assert count_probes(trigger, 0.4, range(100)) == 0
    assert count_probes(trigger, 0.8, [100]) == 1
    assert count_probes(trigger, 0.8, [101], has_work=False) == 1
    assert count_probes(trigger, 5.0, range(102, 200)) <= 5 + 25 / REPEAT_INTERVAL_S


def test_long_wait_leaves_probes_for_a_later_one():
    trigger = ProbeTrigger()
    count_probes(trigger, 0.1, range(20))

    assert count_probes(trigger, 10.0, [20], has_work=False) == 2
    assert count_probes(trigger, 0.8, [21]) == 1


def test_first_round_of_a_term_is_probed_only_if_it_is_very_late():
    trigger = ProbeTrigger()
    count_probes(trigger, 0.1, [*range(20), None])

    assert count_probes(trigger, 1.4, [30]) == 0
    assert count_probes(trigger, 2.5, [31]) == 1


def test_earlier_probes_never_delay_the_first_one_of_an_unusual_wait():
    trigger = ProbeTrigger()
    for first_index in range(0, 400, 20):
        count_probes(trigger, 0.1, range(first_index, first_index + 19))
        assert count_probes(trigger, 0.8, [first_index + 19]) == 1


class VirtualLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        super().__init__()
        self._now, self._selector.select = 0.0, self._advance_time

    def time(self):
        return self._now

    def _advance_time(self, timeout_s):
        self._now += timeout_s
        return []


class Links:
    """Replica 0 leads. A connection carries at most `connection_rate`, and nothing during its first `ramp_s`."""

    def __init__(self, rates, connection_rate=math.inf, leader_rate=0.0, ramp_s=0.0, result_delay_s=0.0, busy_share=0):
        self._rates, self._connection_rate, self._ramp_s = rates, connection_rate, ramp_s
        self._result_delay_s, self._now = result_delay_s, asyncio.get_running_loop().time
        self._free_at, self._opened_at, self._byte_counts = defaultdict(float), {}, defaultdict(int)
        self._health, self.probes = {}, []
        for key in range(len(rates)):
            peers = [self._create_peer(key, other) for other in range(len(rates)) if other != key]
            peer_set = SimpleNamespace(
                get_live_peers=peers.copy,
                get_health=partial(self._get_health, key),
                broadcast_heartbeat=partial(self._broadcast_health, key),
            )
            environment = Environment(
                get_busy_time=lambda: busy_share * self._now(),
                get_traffic_bytes=partial(self._get_traffic, key, leader_rate * (key == 0)),
            )
            self.probes.append(LinkProbe(peer_set, environment, lambda key=key: key == 0))

    def _create_peer(self, key, other):
        clients = [
            SimpleNamespace(
                transfer=partial(self._transfer, key, other, index),
                close=partial(self._opened_at.pop, (key, other, index), None),
            )
            for index in (0, 1)
        ]
        return SimpleNamespace(round_trips=[(0.0, self._ramp_s / 7)], probes=clients)

    def _get_traffic(self, key, other_rate):
        return tuple(self._byte_counts[key, index] + other_rate * self._now() for index in (0, 1))

    def _get_health(self, key):
        return [
            self._health.get((other, key), ReplicaHealthReport()) for other in range(len(self._rates)) if other != key
        ]

    def _broadcast_health(self, key):
        probe = self.probes[key]
        health = ReplicaHealthReport(
            probe_number=probe.number,
            measured_number=probe.measured_number,
            filler_bytes_per_s=probe.filler_bytes_per_s,
        )
        for other in range(len(self._rates)):
            delay_s = self._result_delay_s * (other == 0) + 0.001
            asyncio.get_running_loop().call_later(delay_s, self._health.update, {(key, other): health})

    async def _transfer(self, key, other, index, request, *_):
        connection, size_bytes = (key, other, index), len(request.data) + request.reply_size_bytes
        await asyncio.sleep(self._opened_at.setdefault(connection, self._now()) + self._ramp_s - self._now())
        ends = [((key, index), self._rates[key]), ((other, 1 - index), self._rates[other])]
        for name, rate in ((connection, self._connection_rate), *sorted(ends, key=lambda end: end[1])):
            self._free_at[name] = max(self._free_at[name], self._now()) + size_bytes / rate
            await asyncio.sleep(self._free_at[name] - self._now())
        for name, _ in ends:
            self._byte_counts[name] += size_bytes
        self.probes[other].answer_request(request)


@pytest.fixture
def probe_links(monkeypatch):
    async def run_probes(*arguments, **options):
        """Return, by replica, the time from the leader's request until it found its link slow."""
        loop, found_at = asyncio.get_running_loop(), {}
        monkeypatch.setattr(probing, "get_monotonic_time", loop.time)
        probes = Links(*arguments, **options).probes
        tasks = [asyncio.create_task(probe.run()) for probe in probes]
        probes[0].request_probe()
        while loop.time() < 8 and not any(task.done() for task in tasks):
            for key, probe in enumerate(probes):
                probe.poll()
                if probe.is_slow:
                    found_at.setdefault(key, loop.time())
            await asyncio.sleep(0.02)
        assert all(probe.measured_number == probes[0].number for probe in probes)
        assert all(probe.is_slow == probe.is_suspected for probe in probes)
        return found_at

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        yield lambda *arguments, **options: runner.run(run_probes(*arguments, **options))


@pytest.mark.parametrize(
    ("rates", "expected_ids"),
    [(SLOW_LEADER_RATES, {0}), ((1e7, 1e7, 1e6), {2}), ((1e6, 2e6, 1e6), set()), ((1e8, 1e9, 1e9), set())],
)
def test_link_is_slow_only_if_it_limits_the_probe_and_another_is_much_faster(probe_links, rates, expected_ids):
    assert probe_links(rates).keys() == expected_ids


def test_busy_cores_are_not_taken_for_a_slow_link(probe_links):
    assert not probe_links(SLOW_LEADER_RATES, busy_share=1.0)


def test_packet_loss_on_all_links_is_not_blamed_on_a_follower_with_fewer_connections(probe_links):
    assert not probe_links((1e8,) * 3, connection_rate=5e5, leader_rate=1e7)


def test_link_that_is_full_of_other_traffic_is_not_slow(probe_links):
    assert not probe_links((1e6, 1e7, 1e7), leader_rate=9e6)


def test_slow_start_of_distant_peers_does_not_hide_a_slow_link(probe_links):
    assert probe_links((1e6, 4e6, 4e6), ramp_s=0.6).keys() == {0}


@pytest.mark.parametrize("result_delay_s", [0.0, 2.0])
def test_results_of_the_peers_travel_while_the_leader_measures(probe_links, result_delay_s):
    found_at = probe_links(SLOW_LEADER_RATES, result_delay_s=result_delay_s)

    assert 1.5 <= found_at[0] < max(1.5, 0.75 + result_delay_s) + 0.2


def test_result_that_arrives_after_the_decision_raises_no_suspicion(probe_links):
    assert not probe_links(SLOW_LEADER_RATES, result_delay_s=6.0)
