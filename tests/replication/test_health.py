"""The comparison of replicas."""

from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.operations.maintenance import restart_coordinators
from padsum.replication.disk import Disk
from padsum.replication.errors import ReplicationError
from padsum.replication.health import (
    FAULT_DELAY_S,
    MAX_LAG_SAMPLE_COUNT,
    FaultTracker,
    LagMeter,
    WriteTimer,
    find_faults,
)
from padsum.replication.machine.recovery import describe_disk_wait
from padsum.replication.messages import Degradation, Fault, LocalState, ReplicaHealthReport, Report
from tests.support.statuses import create_status


def build_health(write_s=0.004, max_write_s=None, client_count=40, **fields):
    return ReplicaHealthReport(
        write_latency_s=write_s, max_write_latency_s=max_write_s or write_s, client_count=client_count, **fields
    )


def track_faults(own, other):
    tracker = FaultTracker()
    tracker.observe_faults(find_faults(own, [other], min_client_count=14, failure_timeout_s=2.0), FAULT_DELAY_S)
    return tracker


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
        # Measured with 163 processes on two cores.
        (build_health(0.92, busy_share=1.0, stall_s=1.6), build_health(0.05), Degradation.NONE),
        (build_health(client_count=9, busy_share=1.0), build_health(client_count=27), Degradation.NONE),
        (build_health(client_count=9, is_gaining_clients=True), build_health(client_count=27), Degradation.NONE),
        (build_health(client_count=27, is_gaining_clients=True), build_health(), Degradation.NONE),
        (build_health(1.0, client_count=7, is_link_slow=True), build_health(), Degradation.LINK),
    ],
)
def test_replica_is_degraded_only_beside_a_clearly_better_one(own, other, expected):
    tracker = track_faults(own, other)

    assert tracker.degradation == expected
    assert (not tracker.faults) == (expected == Degradation.NONE)


def test_pending_move_is_not_hidden_by_the_loss_of_hospitals_that_follows_it():
    move_fault, tracker = Fault("route", "it has moved"), FaultTracker()
    measured = list(find_faults(build_health(client_count=0), [build_health()], 14, 2.0))
    assert [fault.cause for _, fault in measured] == ["route"]
    tracker.observe_faults([(Degradation.ROUTE, move_fault), *measured], FAULT_DELAY_S)
    assert tracker.faults == {"route": move_fault}


def test_stall_of_the_process_is_no_silence_of_etcd():
    tracker = FaultTracker()

    def run_ticks(count):
        for _ in range(count):
            tracker.observe_etcd(20.0, 0.1)
            own = build_health(etcd_silence_s=tracker.etcd_silence_s)
            tracker.observe_faults(find_faults(own, [build_health()], 14, 2.0), 0.1)
        return tracker.degradation

    assert run_ticks(round(FAULT_DELAY_S / 0.1)) == Degradation.NONE
    assert run_ticks(20) == Degradation.ETCD


def test_stalled_disk_gets_no_advice_to_prune():
    def describe_wait(**fields):
        return describe_disk_wait([Report(replica_id=1, incarnation=("", 0), local=LocalState(**fields))], 2)

    assert "prune" in describe_wait()
    assert "stalled disk of coordinator 1" in describe_wait(is_disk_stalled=True)
    assert "prune" not in describe_wait(is_disk_stalled=True)


def test_write_in_progress_raises_the_write_latency(monkeypatch):
    def write_for_five_seconds():
        monkeypatch.setattr("padsum.replication.health.get_monotonic_time", lambda: 5.0)
        latencies.append(timer.get_latencies())

    monkeypatch.setattr("padsum.replication.health.get_monotonic_time", lambda: 0.0)
    timer, latencies = WriteTimer(Disk(write_durably=write_for_five_seconds)), []

    timer.disk.write_durably()

    assert latencies == [(5.0, 5.0)]


@pytest.mark.parametrize(
    ("fields", "expected_text"), [({"etcd_silence_s": 3.0}, "its etcd member"), ({"lag_s": 60.0}, "60 s behind")]
)
async def test_route_fault_hides_no_other_fault_from_a_rolling_restart(fields, expected_text):
    async def get_replica_statuses():
        return {key: replace(replication, coordinator_id=key, replicas=replicas) for key in range(3)}

    faults = track_faults(build_health(client_count=0, **fields), build_health()).faults
    replication = create_status().replication
    replicas = (*replication.replicas[:2], replace(replication.replicas[2], faults=tuple(faults.values())))
    client = SimpleNamespace(coordinators=range(3), get_replica_statuses=get_replica_statuses)

    assert next(iter(faults)) == "route"
    with pytest.raises(ReplicationError, match=f"coordinator-2: .*{expected_text}"):
        await restart_coordinators(client, print, timeout_s=0)


@pytest.mark.parametrize(
    ("leader_id", "changes", "expected_ids"),
    [
        (0, {}, [1, 2, 0]),
        (0, {"undialable_ids": (2,)}, [0, 1, 2]),
        (2, {"undialable_ids": (2,), "state": "joining"}, [0, 1, 2]),
    ],
)
async def test_rolling_restart_reloads_outdated_addresses_first(monkeypatch, leader_id, changes, expected_ids):
    replication = replace(create_status().replication, leader_id=leader_id)
    replicas = (replace(replication.replicas[0], **changes), *replication.replicas[1:])
    statuses = {key: replace(replication, coordinator_id=key, replicas=replicas) for key in range(3)}

    def reload_addresses(_, replica_id, *__):
        statuses[replica_id] = replace(replication, coordinator_id=replica_id)
        return statuses

    client = mock.Mock(coordinators=range(3), get_replica_statuses=mock.AsyncMock(return_value=statuses))
    restart = mock.AsyncMock(side_effect=reload_addresses)
    monkeypatch.setattr("padsum.operations.maintenance._restart_coordinator", restart)
    monkeypatch.setattr("padsum.operations.maintenance.hand_over_leadership", mock.AsyncMock())

    await restart_coordinators(client, print)

    assert [call.args[1] for call in restart.await_args_list] == expected_ids


def measure_lag(ticks):
    meter = LagMeter()
    for commit_index, head_index in ticks:
        meter.handle_tick(commit_index, head_index, 1.0)
    return meter.entry_count, meter.lag_s


@pytest.mark.parametrize(
    ("ticks", "expected"),
    [
        pytest.param([(5, 5)] * 100, (0, 0), id="idle"),
        pytest.param([(5, 6)] * 101, (1, 100), id="one missed commit"),
        pytest.param([(index, index + 1) for index in range(100)], (1, 0), id="always one commit in flight"),
        pytest.param([(max(index - 30, 0), index) for index in range(100)], (30, 29), id="constant delay"),
        pytest.param([(5, 9)] * 10 + [(5, None)] * 10, (4, 19), id="election"),
        pytest.param([(5, 9)] * 10 + [(5, 5)], (0, 0), id="forced recovery"),
        pytest.param([(5, 9)] * 10 + [(9, 9)], (0, 0), id="caught up"),
    ],
)
def test_lag_is_the_age_of_the_oldest_missing_commit(ticks, expected):
    assert measure_lag(ticks) == expected


def test_lag_keeps_growing_past_the_limit_of_samples():
    count = 2 * MAX_LAG_SAMPLE_COUNT
    assert measure_lag((0, index + 1) for index in range(count)) == (count, count - 1)
