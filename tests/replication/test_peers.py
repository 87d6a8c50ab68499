import asyncio
from types import SimpleNamespace

import pytest

from padsum.config.federation import Federation
from padsum.config.nodes import load_coordinator_config
from padsum.operations.provision import provision_federation
from padsum.replication import peers
from padsum.tasks import Notifier
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize(("busy_s", "expected_timeout_s"), [(4.0, 12.0), (0.3, peers.MIN_FAILURE_TIMEOUT_S)])
async def test_load_raises_failure_timeout_and_pause_does_not(tmp_path, monkeypatch, busy_s, expected_timeout_s):
    clock = SimpleNamespace(now=0.0, busy_time=0.0)
    monkeypatch.setattr(peers, "get_monotonic_time", lambda: clock.now)
    monkeypatch.setattr(peers, "_get_busy_time", lambda: clock.busy_time)
    provision_federation(Federation(hospital_count=11), tmp_path)
    peer_set = peers.PeerSet(load_coordinator_config(tmp_path / "coordinator-0"), Notifier(), print)
    task = asyncio.create_task(peer_set._measure_stalls())
    await asyncio.sleep(0)

    clock.now, clock.busy_time = 8.0, busy_s
    await wait_until_async(lambda: peer_set.stall_s, "the stall was measured")
    task.cancel()

    assert peer_set.failure_timeout_s == expected_timeout_s
    assert peer_set.get_silence(peer_set.by_id[1]) == pytest.approx(peers.STALL_TICK_S)
