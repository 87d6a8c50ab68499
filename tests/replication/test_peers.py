import pytest

from padsum.clock import get_monotonic_time
from padsum.config.federation import Federation
from padsum.config.nodes import load_coordinator_config
from padsum.operations.provision import provision_federation
from padsum.replication import peers
from padsum.replication.environment import Environment
from padsum.replication.messages import Heartbeat, LocalState, ReplicaHealthReport, ReplicaStatus, Report


@pytest.mark.parametrize(
    ("busy_s", "blob_bytes", "expected_timeout_s"),
    [(4.0, 0, 12.0), (7.0, 0, 21.0), (0.3, 2e6, 2.0), (0.3, 30e6, 10.0), (0.3, 1e9, 15.0)],
)
def test_load_and_large_blobs_raise_failure_timeout_and_pause_does_not(
    tmp_path, busy_s, blob_bytes, expected_timeout_s
):
    provision_federation(Federation(hospital_count=11), tmp_path)
    peer_set = peers.PeerSet(
        load_coordinator_config(tmp_path / "coordinator-0"), Environment(), [blob_bytes], lambda: None
    )
    peer_set.handle_tick(now := get_monotonic_time(), 0.0)
    peer_set.by_id[1].heard_at = now

    peer_set.handle_tick(now + 8.0, busy_s)

    assert peer_set.failure_timeout_s == expected_timeout_s
    assert now + 8.0 - peer_set.by_id[1].heard_at == pytest.approx(Environment.tick_s)


@pytest.mark.parametrize(
    ("is_deposed", "round_trip_s", "successor_id", "is_live"),
    [(False, 0.01, None, True), (True, 0.01, None, False), (True, 0.5, None, True), (True, 0.01, 2, True)],
)
def test_short_silence_is_a_failure_only_if_etcd_agrees_and_the_link_is_not_lossy(
    tmp_path, monkeypatch, is_deposed, round_trip_s, successor_id, is_live
):
    provision_federation(Federation(hospital_count=11), tmp_path)
    now = 0.0
    monkeypatch.setattr(peers, "get_monotonic_time", lambda: now)
    peer_set = peers.PeerSet(load_coordinator_config(tmp_path / "coordinator-0"), Environment(), [0], lambda: None)
    report = Report(replica_id=1, incarnation=("", 0), local=LocalState(etcd_member_id="1"), successor_id=successor_id)
    heartbeat = Heartbeat(report, 0, 0, ReplicaStatus(coordinator_id=1, state="leader"))
    peer_set.receive_heartbeat(1, heartbeat)
    # The stalls of another replica say nothing about this one.
    stalled = ReplicaStatus(coordinator_id=2, state="joining", health=ReplicaHealthReport(stall_s=1.0))
    peer_set.receive_heartbeat(2, Heartbeat(Report(replica_id=2, incarnation=("", 0)), 0, 0, stalled))
    peer_set.by_id[1].round_trips.append((now, round_trip_s))
    peer_set.suspect_peer("1" if is_deposed else "2")

    for _ in range(10):
        peer_set.handle_tick(now := now + Environment.tick_s, 0.0)

    assert (report in peer_set.get_reports()) == is_live
    peer_set.receive_heartbeat(1, heartbeat)
    assert report in peer_set.get_reports() and not peer_set.by_id[1].is_suspected


def test_late_heartbeat_of_a_dead_peer_hides_it_for_one_failure_timeout(tmp_path, monkeypatch):
    provision_federation(Federation(hospital_count=11), tmp_path)
    now = 0.0
    monkeypatch.setattr(peers, "get_monotonic_time", lambda: now)
    peer_set = peers.PeerSet(load_coordinator_config(tmp_path / "coordinator-0"), Environment(), [0], lambda: None)
    for sequence in range(2):
        status = ReplicaStatus(coordinator_id=1, state="leader")
        peer_set.receive_heartbeat(1, Heartbeat(Report(replica_id=1, incarnation=("", 0)), sequence, 0, status))
        peer_set.by_id[1].refusal_count = 2
    assert peer_set.get_reports()

    while now < peers.MIN_FAILURE_TIMEOUT_S + Environment.tick_s:
        peer_set.handle_tick(now := now + Environment.tick_s, 0.0)

    assert (peer_set.get_reports(), peer_set.get_down_ids()) == ((), {1})
