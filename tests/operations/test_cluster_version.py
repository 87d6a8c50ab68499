import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest
from msgspec.structs import replace

from padsum.cli.cluster_version import show_cluster_version
from padsum.compatibility import CLUSTER_VERSION
from padsum.config.federation import parse_federation
from padsum.coordinator.requests import JobInfo
from padsum.errors import PadsumError
from padsum.operations import cluster_version, rosters
from padsum.operations.provision import provision_federation
from padsum.protocol.roster import Member, Roster

ROSTER = Roster("test", 1, tuple(Member(key, f"hospital-{key}", bytes(32)) for key in range(14)), (), 14)
COHORT_JOB = JobInfo(3, 0.0, planned_round_count=600, hospital_ids=tuple(range(12)))


def check_commit(late_ids, jobs=(), hub_count=None, roster=ROSTER):
    """A round needs 11 hospitals, and 2 hubs if there are any."""
    table = {"hospital_count": 14, "key": {"hub_count": hub_count} if hub_count else {}}
    versions = {f"hospital-{key}": CLUSTER_VERSION - (key in late_ids) for key in roster.hospital_ids}
    cluster_version.check_remaining_hospitals(versions, roster, parse_federation(table, "test federation"), jobs)


@pytest.mark.parametrize("hub_ids", [None, (0, 1, 2)], ids=["derived", "listed"])
def test_commit_leaves_enough_hubs(hub_ids):
    roster = replace(ROSTER, hub_ids=hub_ids)
    check_commit({0, 12, 13}, hub_count=3, roster=roster)
    with pytest.raises(PadsumError, match=r"without hospitals 0, 1, only 1 hubs .* needs 2"):
        check_commit({0, 1, 13}, hub_count=3, roster=roster)


@pytest.mark.parametrize("status", ["queued", "running", "paused"])
def test_commit_leaves_enough_of_each_unfinished_cohort(status):
    job = replace(COHORT_JOB, status=status)
    check_commit({0, 12, 13}, [job])
    with pytest.raises(PadsumError, match=r"without hospitals 0, 1, only 10 hospitals of job 3 .* needs 11"):
        check_commit({0, 1}, [job])


@pytest.mark.parametrize(
    "changes", [{"status": "stopped"}, {"round_count": 600}, {"hospital_ids": None}, {"hospital_ids": (2, 3, 20)}]
)
def test_job_that_the_commit_does_not_stop_permits_it(changes):
    check_commit({0, 1}, [replace(COHORT_JOB, **changes)])


def test_leader_knows_the_current_release_of_a_hospital(monkeypatch):
    """Coordinator 0 has led earlier. Hospital 0 has since returned from an old disk, and hospital 2 is down."""
    replies = {0: {"hospital-0": 2, "hospital-1": 1, "hospital-2": 2}, 1: {"hospital-0": 1, "hospital-1": 2}}
    client = AsyncMock(signed_roster=SimpleNamespace(roster=ROSTER, removals=()))
    client.__aenter__.return_value, client.call_all.return_value = client, replies
    monkeypatch.setattr(cluster_version, "OperatorClient", lambda _: client)
    monkeypatch.setattr(cluster_version, "find_leader_status", lambda _: SimpleNamespace(coordinator_id=1), False)
    _, versions = asyncio.run(cluster_version.fetch_versions(MagicMock(key_shards=())))
    assert [versions[f"hospital-{key}"] for key in range(4)] == [1, 2, 2, None]


def test_commit_without_a_majority_advises_no_option_that_it_lacks(tmp_path, monkeypatch):
    provision_federation(parse_federation({"hospital_count": 12}, "test federation"), tmp_path)
    monkeypatch.setattr(cluster_version, "fetch_versions", AsyncMock(return_value=(1, {})))
    monkeypatch.setattr(rosters, "check_clock", MagicMock())
    monkeypatch.setattr(rosters, "fetch_rosters", lambda _: [])
    with pytest.raises(PadsumError, match=r"repeat the command when the cluster is up$"):
        show_cluster_version(tmp_path, commit=True)
