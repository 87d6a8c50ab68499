"""A blob that never gets its entry leaves a replica with the space that it had."""

from padsum.coordinator.round_log import RoundLogFormat
from padsum.replication import store as store_module
from padsum.replication.store import RESERVED_BLOB_COUNT, ReplicaStore
from padsum.storage import list_directory
from tests.replication.test_staging import LARGE_BLOB, LARGE_START
from tests.replication.test_store import build_record


async def test_failed_start_of_a_large_job_does_not_leave_the_disk_full(tmp_path, monkeypatch):
    for name in ("RESERVED_BYTES", "STAGING_LIFETIME_S", "REFUSAL_TIMEOUT_S"):
        monkeypatch.setattr(store_module, name, 0)
    free_bytes = (RESERVED_BLOB_COUNT - 1) * len(LARGE_BLOB)
    monkeypatch.setattr(ReplicaStore, "free_bytes", property(lambda _: free_bytes, lambda *_: None), raising=False)
    async with ReplicaStore(tmp_path, RoundLogFormat()) as store:
        assert store.has_space
        await store.stage_blobs(build_record(store.state, body=LARGE_START).entry, [LARGE_BLOB])
        await store.delete_staged_blobs()
        assert not list_directory(store.blobs.staging_directory)
        await store.probe_disk()
        assert store.has_space
