from types import SimpleNamespace

from padsum.operations import resizing


async def test_completed_growth_is_reported_although_the_disks_trail_a_busy_leader(monkeypatch):
    async def get_replica_statuses():
        index = next(commit_indexes)
        replicas = [
            SimpleNamespace(coordinator_id=key, saved_commit_index=index - 1, deferred_entry_count=0)
            for key in range(5)
        ]
        fields = {"coordinator_id": 0, "leader_id": 0, "term": 1, "waiting_for": None, "replica_counts": (5,)}
        return {0: SimpleNamespace(**fields, commit_index=index, replicas=replicas)}

    commit_indexes = iter(range(10, 100))
    monkeypatch.setattr(resizing, "describe_resizing", lambda _: "the change waits")
    monkeypatch.setattr(resizing, "replace", lambda status, **_: status)
    client = SimpleNamespace(get_replica_statuses=get_replica_statuses)
    assert await resizing.wait_for_count(client, 5, print, timeout_s=0.0) is None


async def test_growth_is_incomplete_while_one_disk_lacks_the_change(monkeypatch):
    async def get_replica_statuses():
        replicas = [
            SimpleNamespace(coordinator_id=key, saved_commit_index=10 - (key == 4), deferred_entry_count=0)
            for key in range(5)
        ]
        fields = {"coordinator_id": 0, "leader_id": 0, "term": 1, "waiting_for": None, "replica_counts": (5,)}
        return {0: SimpleNamespace(**fields, commit_index=10, replicas=replicas, awaited_ids=())}

    monkeypatch.setattr(resizing, "RECORD_TIMEOUT_S", resizing.POLL_INTERVAL_S)
    monkeypatch.setattr(resizing, "describe_resizing", lambda status: f"awaits {status.awaited_ids}")
    monkeypatch.setattr(resizing, "replace", lambda _, **fields: SimpleNamespace(**fields))
    client = SimpleNamespace(get_replica_statuses=get_replica_statuses)
    assert await resizing.wait_for_count(client, 5, print, timeout_s=0.0) == "awaits (4,)"
