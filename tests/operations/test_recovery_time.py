import time
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.operations import recovery
from padsum.replication.messages import ForcePermit
from tests.support.statuses import create_status


@pytest.mark.parametrize("offsets_s", [(-9e4, 0), (0, 9e4), (0, -9e4, 0)])
async def test_one_wrong_clock_does_not_date_a_recovery(monkeypatch, offsets_s):
    monkeypatch.setattr(recovery, "sign_operator_key", lambda _: b"")
    client, status = mock.AsyncMock(coordinators={0: mock.AsyncMock()}), create_status().replication
    client.get_replica_statuses.return_value = {
        key: replace(status, wall_time=time.time() + offset_s) for key, offset_s in enumerate(offsets_s)
    }
    summary = SimpleNamespace(report=SimpleNamespace(replica_id=0))

    await recovery._send_permit(
        client, SimpleNamespace(permit=ForcePermit(None, ()), summaries=[summary], model_loss=None)
    )

    assert client.coordinators[0].call.call_args.args[0].permit.wall_time == pytest.approx(time.time(), abs=600)
