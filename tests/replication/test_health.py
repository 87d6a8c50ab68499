"""The comparison of replicas."""

import pytest

from padsum.replication.disk import Disk
from padsum.replication.health import FAULT_DELAY_S, FaultTracker, WriteTimer, find_fault
from padsum.replication.machine.recovery import describe_disk_wait
from padsum.replication.messages import Degradation, LocalState, ReplicaHealthReport, Report


def build_health(write_s=0.004, max_write_s=None, client_count=40, **fields):
    return ReplicaHealthReport(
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
        # Measured with 163 processes on two cores.
        (build_health(0.92, busy_share=1.0, stall_s=1.6), build_health(0.05), Degradation.NONE),
        (build_health(client_count=9, busy_share=1.0), build_health(client_count=27), Degradation.NONE),
        (build_health(client_count=9, is_gaining_clients=True), build_health(client_count=27), Degradation.NONE),
        (build_health(client_count=27, is_gaining_clients=True), build_health(), Degradation.NONE),
        (build_health(1.0, client_count=7, is_link_slow=True), build_health(), Degradation.LINK),
    ],
)
def test_replica_is_degraded_only_beside_a_clearly_better_one(own, other, expected):
    degradation, fault = find_fault(own, [other], min_client_count=14)

    assert degradation == expected
    assert (fault is None) == (expected == Degradation.NONE)


def test_stall_of_the_process_is_no_silence_of_etcd():
    tracker = FaultTracker()

    def run_ticks(count):
        for _ in range(count):
            tracker.observe_etcd(20.0, 0.1)
            tracker.compare_replicas(build_health(etcd_silence_s=tracker.etcd_silence_s), [build_health()], 14, 0.1)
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the most harmful fault is reported")
def test_route_fault_does_not_hide_a_failed_etcd_member():
    _, fault = find_fault(build_health(client_count=0, etcd_silence_s=3.0), [build_health()], min_client_count=14)

    assert "etcd" in fault.detail
