"""The certificates that coordinators have seen, from which `padsum certificate list` finds uninstalled renewals."""

from datetime import datetime

from padsum.coordinator.requests import GetPeerExpiryTimes
from tests.support.cluster import start_cluster


def test_coordinator_does_not_take_its_etcd_certificate_for_its_own(tmp_path):
    with start_cluster(tmp_path) as cluster:
        cluster.wait_for_rounds(1)
        replies = cluster.call_operator(lambda client: client.call_all(GetPeerExpiryTimes(), dict[str, datetime]))
    assert any("coordinator-0" in names for names in replies.values())
    assert [key for key, names in replies.items() if f"coordinator-{key}" in names] == []
