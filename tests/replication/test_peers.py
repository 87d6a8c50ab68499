import pytest

from padsum.clock import get_monotonic_time
from padsum.config.federation import Federation
from padsum.config.nodes import load_coordinator_config
from padsum.operations.provision import provision_federation
from padsum.replication import peers
from padsum.replication.environment import Environment


@pytest.mark.parametrize(
    ("busy_s", "blob_bytes", "expected_timeout_s"),
    [(4.0, 0, 12.0), (0.3, 2e6, 2.0), (0.3, 30e6, 10.0), (0.3, 1e9, 15.0)],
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
