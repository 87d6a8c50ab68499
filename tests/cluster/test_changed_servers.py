"""One federation grows to five coordinators, moves a key server, gets a new authority and shrinks, under load."""

import pytest

from tests.support.cluster import run_padsum, start_cluster
from tests.support.servers import copy_authority, start_bundle, wait_for_exit, wait_for_voters


def list_saved_rounds(cluster):
    rounds = cluster.call_operator(lambda client: client.get_rounds(1000))
    return {(info.round_id, info.participant_ids) for info in rounds if info.participant_ids}


def check_progress(cluster, saved_rounds):
    """Every hospital still takes part, and the log has kept `saved_rounds`. Return the rounds that it has now."""
    round_id = cluster.wait_for_rounds().version_round_id
    cluster.wait_for_status(
        lambda status: all((item.last_included_round_id or 0) > round_id for item in status.hospitals),
        "every hospital is included",
    )
    current_rounds = list_saved_rounds(cluster)
    assert current_rounds > saved_rounds
    return current_rounds


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path) as cluster:
        cluster.authority_directory = copy_authority(cluster)
        yield cluster


def test_servers_and_authority_change_while_a_job_runs(cluster):
    directory, saved_rounds = cluster.authority_directory, check_progress(cluster, set())
    pids = {name: node.pid for name, node in cluster.nodes.items() if name != "key-server-0"}

    run_padsum("resize-coordinators", directory, 5)
    start_bundle(cluster, "coordinator-3")
    cluster.wait_for_status(lambda status: status.replication.awaited_ids == (4,), "the change waits for coordinator 4")
    assert "waits for coordinator 4" in run_padsum("status", cluster.directory, expected_exit_code=None).stdout
    start_bundle(cluster, "coordinator-4")
    wait_for_voters(cluster, 5)
    run_padsum("handover", cluster.directory, "--to", 4)
    saved_rounds = check_progress(cluster, saved_rounds)
    assert "has 5 coordinators" in run_padsum("resize-coordinators", directory, 5).stdout

    # Three of five suffice, of which only one is among the former three.
    for name in ("coordinator-0", "coordinator-1"):
        cluster.nodes[name].pause()
    cluster.wait_for_rounds(2)
    for name in ("coordinator-0", "coordinator-1"):
        cluster.nodes[name].resume()
    wait_for_voters(cluster, 5)

    former = cluster.nodes.pop("key-server-0")
    run_padsum("move-key-server", directory, 0, cluster.port_allocator.allocate_address())
    start_bundle(cluster, "key-server-0")
    wait_for_exit(former)
    saved_rounds = check_progress(cluster, saved_rounds)

    run_padsum("authority", "rotate", directory)
    wait_for_voters(cluster, 5)
    saved_rounds = check_progress(cluster, saved_rounds)

    run_padsum("handover", cluster.directory, "--to", 3)
    retired = [cluster.nodes.pop(f"coordinator-{key}") for key in (3, 4)]
    for _ in range(2):
        assert "has 3 coordinators" in run_padsum("resize-coordinators", directory, 3).stdout
    assert [wait_for_exit(node) for node in retired] == [2, 2]
    wait_for_voters(cluster, 3)
    saved_rounds = check_progress(cluster, saved_rounds)
    assert {name: cluster.nodes[name].pid for name in pids} == pids

    # Two of three suffice again.
    cluster.nodes["coordinator-0"].kill()
    check_progress(cluster, saved_rounds)
