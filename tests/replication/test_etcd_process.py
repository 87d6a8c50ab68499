"""What etcd takes from its machine: the environment, the disk, and the time that a new member needs."""

import asyncio
import contextlib
import re
import signal

import psutil
from msgspec.structs import replace

from padsum.replication.errors import EtcdError
from padsum.replication.etcd.client import EtcdClient, build_put
from padsum.replication.etcd.process import UNRESPONSIVE_TIMEOUT_S
from padsum.transport.tls import Address
from tests.support.waiting import WAIT_TIMEOUT_S, wait_until_async


async def read_fsync_count(replica):
    async with replica._etcd.client._session.get("/metrics") as response:
        return int(re.search(r"etcd_disk_wal_fsync_duration_seconds_count (\d+)", await response.text())[1])


async def test_etcd_inherits_no_proxy(cluster, monkeypatch):
    await cluster.wait_until_healthy()
    etcd = cluster.replicas[(await cluster.save_rounds(1))[1]]._etcd
    monkeypatch.setenv("NO_PROXY", "127.0.0.1")
    for name in ("HTTPS_PROXY", "https_proxy"):
        monkeypatch.setenv(name, "http://127.0.0.1:9")
    process = etcd._process

    process.kill()
    await wait_until_async(lambda: etcd._process not in (None, process), "the member was replaced")

    assert not [name for name in psutil.Process(etcd._process.pid).environ() if "proxy" in name.lower()]


async def test_hung_member_is_replaced(cluster):
    await cluster.wait_until_healthy()
    etcd = cluster.replicas[(await cluster.save_rounds(1))[1]]._etcd
    (process := etcd._process).send_signal(signal.SIGSTOP)
    await wait_until_async(lambda: etcd._unanswered_s > 1, "the member stopped answering")

    etcd._unanswered_s += UNRESPONSIVE_TIMEOUT_S

    await wait_until_async(lambda: etcd._process is not process and etcd.voter_id, "the member was replaced")


async def test_commits_wait_for_no_fsync_of_etcd(cluster):
    await cluster.wait_until_healthy()
    leader = cluster.replicas[(await cluster.save_rounds(1))[0]]
    fsync_count = await read_fsync_count(leader)

    await cluster.save_rounds(3)

    assert await read_fsync_count(leader) == fsync_count


async def test_member_never_opens_files_that_could_not_be_deleted(cluster, monkeypatch):
    await cluster.save_rounds(2)
    await cluster.wait_until_healthy()
    with monkeypatch.context() as patch:
        patch.setattr("padsum.replication.etcd.process.shutil.rmtree", lambda *_, **__: None)
        await cluster.stop()
        for path in cluster.directory.glob("*/data/etcd/**/*.wal"):
            path.write_bytes(b"torn by a power loss")
        cluster.start()
        await cluster.assert_no_loss()


async def test_new_member_votes_before_it_answers_clients(cluster, monkeypatch):
    await cluster.wait_until_healthy()
    _, follower_id, _ = await cluster.save_rounds(1)
    await cluster.stop(follower_id)
    cluster.start(follower_id)
    etcd = cluster.replicas[follower_id]._etcd
    monkeypatch.setattr(etcd, "watch_member", lambda *_: asyncio.Event().wait())

    await cluster.assert_no_loss()

    assert etcd.status is None and etcd.voter_id is not None


async def restart_without_client_port(cluster, monkeypatch, replica_id):
    """Return an event that opens the port, as for a member that has joined by snapshot."""

    async def send_request(client, *arguments, **options):
        if client is etcd._client and not is_open.is_set():
            raise EtcdError("the client port is closed")
        return await send_original(client, *arguments, **options)

    await cluster.stop(replica_id)
    cluster.start(replica_id)
    etcd, is_open, send_original = cluster.replicas[replica_id]._etcd, asyncio.Event(), EtcdClient._post_json
    monkeypatch.setattr(EtcdClient, "_post_json", send_request)
    monkeypatch.setattr("padsum.replication.etcd.process.UNRESPONSIVE_TIMEOUT_S", WAIT_TIMEOUT_S)
    await cluster.wait_until_healthy()
    return is_open


async def test_coordinator_leads_before_its_member_answers_clients(cluster, monkeypatch):
    await cluster.wait_until_healthy()
    leader_id, follower_id, _ = await cluster.save_rounds(1)
    await restart_without_client_port(cluster, monkeypatch, follower_id)
    leader = cluster.replicas[leader_id]
    await wait_until_async(lambda: len(leader._machine.leader.list_candidates(leader._machine.view)) == 2)

    assert await leader.hand_over(follower_id, 0) == follower_id

    await cluster.save_rounds(1)
    assert cluster.replicas[follower_id]._etcd.status is None


async def test_stop_waits_until_another_member_answers_clients(cluster, monkeypatch):
    await cluster.wait_until_healthy()
    leader_id, *follower_ids = await cluster.save_rounds(1)
    events = [await restart_without_client_port(cluster, monkeypatch, key) for key in follower_ids]
    monkeypatch.setattr("padsum.coordinator.replica.STOP_STEP_TIMEOUT_S", WAIT_TIMEOUT_S)
    leader = cluster.replicas[leader_id]
    await wait_until_async(lambda: len(leader._machine.leader.list_candidates(leader._machine.view)) == 2)

    task = asyncio.create_task(leader.prepare_stop())

    await cluster.save_rounds(1)
    assert leader.is_stopping and leader._leadership.successor_id is None and leader.leader_id == leader_id
    for event in events:
        event.set()
    await task
    assert leader.leader_id in follower_ids


async def test_members_dial_names_through_a_relay_that_is_restarted(cluster):
    def count_connections(process):
        with contextlib.suppress(psutil.Error):
            return sum(item.status == "ESTABLISHED" for item in psutil.Process(process.pid).net_connections())

    await cluster.stop()
    for index, config in enumerate(cluster.configs):
        # Go bypasses a proxy only for the lower-case name.
        peers = [
            replace(peer, etcd_peer_address=Address("LOCALHOST", peer.etcd_peer_address.port)) for peer in config.peers
        ]
        cluster.configs[index] = replace(config, peers=tuple(peers))
    cluster.start()
    await cluster.wait_until_healthy()
    leader_id, follower_id, _ = await cluster.save_rounds(1)
    relay = cluster.replicas[follower_id]._etcd._relay
    process = relay._process
    assert count_connections(process)

    process.kill()
    await wait_until_async(lambda: relay._process is not process and count_connections(relay._process))
    await cluster.stop(leader_id)
    await cluster.save_rounds(1)

    process = relay._process
    await cluster.stop()
    assert process.poll() is not None


async def test_failover_succeeds_right_after_all_followers_have_joined_by_snapshot(cluster):
    """Such an etcd member may answer clients only after 6 s, which delays the failover."""
    await cluster.wait_until_healthy()
    leader_id, *follower_ids = await cluster.save_rounds(1)
    client = cluster.replicas[leader_id]._etcd.client
    # More entries than etcd keeps for a slow follower.
    for _ in range(150):
        await asyncio.gather(*(client.run_transaction([], [build_put("filler", b"")], [], 60) for _ in range(50)))
    for follower_id in follower_ids:
        await cluster.stop(follower_id)
        cluster.start(follower_id)
        await cluster.wait_until_healthy()

    await cluster.stop(leader_id)

    successor_id, *_ = await cluster.save_rounds(1)
    assert successor_id in follower_ids
