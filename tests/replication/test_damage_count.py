from padsum.replication.scrubber import list_segments, verify_segment
from tests.support.waiting import wait_until_async


async def test_full_disk_reports_no_damage_for_a_masked_sum_that_its_peers_have_deleted(cluster, monkeypatch):
    async def count_damaged_files():
        for first_index in list_segments(store):
            async for _ in verify_segment(store, first_index):
                pass
        return replica._build_heartbeat().status.damaged_file_count

    await cluster.wait_until_healthy()
    _, full_id, _ = await cluster.save_rounds(1)
    await cluster.wait_until_healthy()
    await cluster.stop(full_id)
    await cluster.save_rounds(2)
    cluster.start(full_id)
    store = (replica := cluster.replicas[full_id])._store
    monkeypatch.setattr(store, "_has_free_bytes", lambda _: False)
    await wait_until_async(lambda: store.head_state.closed_entries, "the replica had copied the entries without blobs")

    assert await count_damaged_files() == 0
    cluster.get_blob_path(full_id, cluster.saved_entries[0].body.aggregate_digest).unlink()
    assert await count_damaged_files() == 1
