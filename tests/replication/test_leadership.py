import asyncio

import numpy as np
import pytest

from padsum.events import BlobsReplicated, BlobWritten
from padsum.masking.checksum import ChecksumContext
from padsum.protocol.aggregate import encode_aggregate
from padsum.protocol.errors import LogError
from padsum.protocol.log import JobChanged, RoundAbandoned, RoundSaved
from padsum.protocol.signing import compute_digest
from padsum.replication.errors import LeadershipLostError, StorageUnavailableError
from padsum.replication.etcd.log import acquire_term
from padsum.replication.machine.effects import AcquireTerm
from padsum.replication.records import LogPosition
from tests.support.replicas import close_round, save_round
from tests.support.waiting import wait_until_async


async def test_commit_follows_majority_fsync_and_leaves_nothing_behind(cluster):
    await cluster.save_rounds(10)
    await cluster.assert_no_loss()

    events = [event for key in cluster.events for event in cluster.events[key]]
    digest = cluster.saved_entries[-1].body.aggregate_digest
    replicated = next(event for event in events if isinstance(event, BlobsReplicated) and digest in event.digests)
    assert len(replicated.coordinator_ids) >= 2
    assert all(BlobWritten(digest) in cluster.events[key] for key in replicated.coordinator_ids)
    await wait_until_async(
        lambda: not list(cluster.directory.glob("*/data/replica/masked-sums/*")), "masked sums were deleted"
    )

    _, leadership = await cluster.find_leader()
    with pytest.raises(LogError, match="round_id=99"):
        await leadership.commit(RoundAbandoned(99, "test"))
    await asyncio.gather(*(leadership.confirm() for _ in range(200)))


async def test_new_leader_finishes_closed_round(cluster):
    await cluster.wait_until_healthy()
    leader_id, leadership = await cluster.find_leader()
    closed_entry = await close_round(cluster.replicas[leader_id], leadership)
    await cluster.stop(leader_id)

    await cluster.save_rounds(1)

    assert cluster.saved_entries[0].body.round_id == closed_entry.body.round_id
    assert cluster.saved_entries[0].term > closed_entry.term
    cluster.start(leader_id)
    await cluster.assert_no_loss()


@pytest.mark.parametrize("operation", ["commit", "confirm"])
async def test_etcd_fences_leader_that_has_not_heard_of_later_term(cluster, operation):
    await cluster.wait_until_healthy()
    leader_id, leadership = await cluster.find_leader()
    closed_entry = await close_round(cluster.replicas[leader_id], leadership)
    run_transaction = cluster.replicas[(leader_id + 1) % 3]._bind_generation(60)
    await acquire_term(run_transaction, AcquireTerm(leadership.term + 1, ("other", 0), LogPosition()))

    with pytest.raises(LeadershipLostError):
        await (leadership.confirm() if operation == "confirm" else save_round(cluster.replicas[leader_id], leadership))

    next_leader_id, _ = await cluster.find_leader()
    assert cluster.replicas[next_leader_id].state.closed_entries == (closed_entry,)
    await cluster.assert_no_loss()


async def test_full_disks_stop_rounds_only_without_writable_majority(cluster):
    full_directories = cluster.full_directories
    await cluster.wait_until_healthy()
    first_id, *_ = await cluster.save_rounds(1)
    full_directories.add(cluster.get_directory(first_id))
    leader_id, *follower_ids = await cluster.save_rounds(3)
    assert leader_id != first_id

    replica, (_, leadership) = cluster.replicas[leader_id], await cluster.find_leader()
    closed_entry = await close_round(replica, leadership)
    full_directories.update(map(cluster.get_directory, follower_ids))
    for _ in range(2):
        with pytest.raises(StorageUnavailableError, match="disk space"):
            await save_round(replica, leadership)
    assert replica.state.closed_entries == (closed_entry,)
    await cluster.wait_for_reason("waiting for disk space")

    full_directories.clear()
    await cluster.assert_no_loss()


async def test_killed_etcd_members_are_replaced(cluster):
    await cluster.wait_until_healthy()
    for count in (1, 3):
        for key in (await cluster.save_rounds(1))[:count]:
            cluster.replicas[key]._etcd._process.kill()
        await cluster.assert_no_loss()


async def test_concurrent_commits_keep_their_order_and_share_a_transaction(cluster):
    await cluster.wait_until_healthy()
    leader_id, leadership = await cluster.find_leader()
    models = [bytes([index]) for index in range(20)]
    digests = tuple(map(compute_digest, models))

    commits = (leadership.commit(JobChanged("running", compute_digest(model), True), [model]) for model in models)
    entries = await asyncio.gather(*commits)

    assert await cluster.replicas[leader_id].read_entries(entries[0].index, 20) == entries
    assert [event.digests for event in cluster.events[leader_id] if isinstance(event, BlobsReplicated)] == [digests]


@pytest.mark.parametrize("is_leader_faulty", [False, True])
async def test_wrong_aggregate_is_never_committed(cluster, is_leader_faulty):
    await cluster.wait_until_healthy()
    leader_id, leadership = await cluster.find_leader()
    closed = (await close_round(cluster.replicas[leader_id], leadership)).body
    context = ChecksumContext(closed.plan_hash, closed.round_id, 1)
    total = np.ones(100, np.int32)
    checksums = context.compute_checksums(total, closed.participant_ids)
    total[7] += 1
    digest = compute_digest(aggregate := encode_aggregate(total, context, checksums))
    if is_leader_faulty:
        cluster.replicas[leader_id]._store.log_format.verify_blobs = lambda *_: None

    with pytest.raises(LeadershipLostError, match="no majority" if is_leader_faulty else "checksums"):
        await leadership.commit(RoundSaved(closed.round_id, closed.participant_ids, 1, digest, b"", False), [aggregate])

    await cluster.assert_no_loss()
    assert cluster.saved_entries[0].body.round_id == closed.round_id
    assert [key for key in range(3) if cluster.get_blob_path(key, digest).exists()] == [leader_id] * is_leader_faulty
