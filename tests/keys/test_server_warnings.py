import asyncio
from datetime import timedelta

from padsum.audit.log import AuditLog
from padsum.transport import pem
from tests.support.waiting import wait_until_async


async def test_expiring_certificate_and_unwritable_audit_log_reach_the_leader(network, tmp_path, monkeypatch):
    monkeypatch.setattr(pem, "EXPIRY_WARNING_PERIOD", timedelta(days=100_000))
    (tmp_path / "file").touch()
    await network.stop_server(0)
    await network.start_server(0, observer=AuditLog(tmp_path / "file" / "audit"))
    key_client, reports = network.create_client(0), []
    task = asyncio.create_task(key_client.run(reports.append, lambda: True))
    await wait_until_async(lambda: reports)
    task.cancel()
    details = {problem.cause: problem.detail for problem in reports[0].problems}
    assert details.keys() == {"certificate_expiry", "audit_log"}
    assert "padsum certificate renew" in details["certificate_expiry"]
    assert (await key_client.get_stock([1], 30)).failed_peer_ids == ()
