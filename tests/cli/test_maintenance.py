"""The maintenance commands on a federation that keeps training."""

import contextlib
import shutil

import pytest

from padsum.cli.maintenance import recover_log
from padsum.operations.client import CoordinatorsUnavailableError, OperatorClient
from padsum.operations.ports import PortAllocator
from tests.support.cluster import run_padsum
from tests.support.costs import continue_job
from tests.support.waiting import WAIT_TIMEOUT_S, wait_until

COORDINATOR_NAMES = [f"coordinator-{key}" for key in range(3)]


def wait_until_healthy(cluster):
    return cluster.wait_for_status(
        lambda status: all(replica.state in ("leader", "follower") for replica in status.replication.replicas),
        "all replicas are healthy",
    )


def test_rolling_restart_keeps_saved_rounds(cluster):
    before = wait_until_healthy(cluster)
    model = cluster.call_operator(lambda client: client.get_model(before.version_round_id))

    assert run_padsum("restart", cluster.directory).stdout.count("has restarted") == 3

    after = cluster.wait_for_rounds()
    incarnations = {replica.incarnation for status in (before, after) for replica in status.replication.replicas}
    assert len(incarnations) == 6
    assert after.abandoned_round_count == before.abandoned_round_count
    assert cluster.call_operator(lambda client: client.get_model(before.version_round_id)) == model
    assert "Nothing was changed" in run_padsum("recover", cluster.directory, "--yes").stdout


def test_recover_changes_nothing_while_only_the_leaders_reply_is_late(cluster, monkeypatch, capsys):
    before, get_statuses = wait_until_healthy(cluster).replication, OperatorClient.get_replica_statuses

    async def get_follower_statuses(client):
        return {key: status for key, status in (await get_statuses(client)).items() if key != before.leader_id}

    monkeypatch.setattr(OperatorClient, "get_replica_statuses", get_follower_statuses)
    recover_log(cluster.directory, yes=True)

    assert "a majority of the coordinators follows it" in capsys.readouterr().out
    assert cluster.wait_for_rounds().replication.generation == before.generation


def test_sigterm_of_the_leader_hands_over_and_abandons_no_round(cluster):
    before = wait_until_healthy(cluster)
    name = f"coordinator-{before.replication.leader_id}"

    cluster.nodes[name].stop(WAIT_TIMEOUT_S)

    assert "handing the leadership over" in cluster.nodes[name].read_log_tail(20)
    cluster.start([name])
    wait_until_healthy(cluster)
    assert cluster.wait_for_rounds().abandoned_round_count == before.abandoned_round_count


def test_handover_moves_the_leadership_and_abandons_no_round(cluster):
    before = wait_until_healthy(cluster)
    leader_id = before.replication.leader_id
    successor_id = (leader_id + 2) % 3

    output = run_padsum("handover", cluster.directory, "--to", successor_id).stdout

    assert output == f"coordinator-{successor_id} has succeeded coordinator-{leader_id}.\n"
    after = cluster.wait_for_rounds()
    assert (after.replication.leader_id, after.abandoned_round_count) == (successor_id, before.abandoned_round_count)
    assert "already leads" in run_padsum("handover", cluster.directory, "--to", successor_id).stdout
    assert "--to=7 is not among" in run_padsum("handover", cluster.directory, "--to", 7, expected_exit_code=2).stderr


@pytest.mark.parametrize(
    ("old", "new"),
    [("interval_s", "intervall_s"), ('\nlisten_address = "127.0.0.1:', '\nlisten_address = "127.0.0.1:9" # ')],
)
def test_restart_keeps_a_coordinator_whose_configuration_has_a_typo(cluster, old, new):
    before = wait_until_healthy(cluster).replication.replicas
    contents = {path: path.read_text() for path in cluster.directory.glob("coordinator-*/node.toml")}
    try:
        for path, content in contents.items():
            path.write_text(content.replace(old, new))
        assert "keeps running" in run_padsum("restart", cluster.directory, expected_exit_code=1).stderr
    finally:
        for path, content in contents.items():
            path.write_text(content)
    after = wait_until_healthy(cluster).replication.replicas
    assert [replica.incarnation for replica in after] == [replica.incarnation for replica in before]


def test_restore_of_old_backup_needs_explicit_recovery(cluster, tmp_path):
    run_padsum("backup", cluster.directory, tmp_path / "backup")
    shutil.copytree(cluster.directory / "operator-admin", tmp_path / "operator")
    run_padsum("member", "add", cluster.directory)
    run_padsum("member", "remove", cluster.directory, 12)
    lost_round_id = cluster.wait_for_rounds(2).version_round_id
    assert (
        "in use"
        in run_padsum("restore", cluster.directory / "coordinator-0", tmp_path / "backup", expected_exit_code=1).stderr
    )
    for name in COORDINATOR_NAMES:
        cluster.nodes[name].kill()
    for name in COORDINATOR_NAMES:
        shutil.rmtree(cluster.directory / name / "data")
        run_padsum("restore", cluster.directory / name, tmp_path / "backup")
    cluster.start()

    def is_loss_noticed():
        # The hospitals contradict the log before or after a leader is elected, depending on the order of the starts.
        with contextlib.suppress(CoordinatorsUnavailableError):
            return "a hospital holds" in cluster.get_status().waiting_for

    wait_until(is_loss_noticed, "the loss is noticed")
    assert cluster.get_status().version_round_id < lost_round_id

    # This operator's roster is as old as the backup's, so only the hospitals can supply the latest one.
    run_padsum("recover", tmp_path / "operator", "--yes")
    continue_job(run_padsum("job", "resume", cluster.directory, expected_exit_code=1).stderr, tmp_path)

    status = cluster.wait_for_rounds(2)
    assert status.version_round_id > lost_round_id
    assert status.roster_version == 3
    run_padsum("member", "remove", cluster.directory, 12)


def test_operator_reaches_a_moved_leader_until_its_old_machine_stops(cluster):
    leader_id = wait_until_healthy(cluster).replication.leader_id
    old_address = cluster.load_operator_config().coordinator_addresses[leader_id]
    paths = [*cluster.directory.glob("coordinator-*/node.toml"), cluster.directory / "authority/federation.toml"]
    contents = {path: path.read_bytes() for path in paths}

    run_padsum("move-coordinator", cluster.directory, leader_id, cluster.port_allocator.allocate_address())

    assert leader_id in cluster.call_operator(lambda client: client.get_replica_statuses())
    cluster.wait_for_rounds()
    run_padsum("move-coordinator", cluster.directory, leader_id, old_address)
    # The running coordinators keep their etcd ports, which each move has chosen anew.
    for path, content in contents.items():
        path.write_bytes(content)


def test_coordinator_is_replaced_at_new_address(cluster):
    with PortAllocator() as port_allocator:
        address = port_allocator.allocate_address()
    cluster.nodes["coordinator-0"].kill()
    shutil.rmtree(cluster.directory / "coordinator-0" / "data")
    run_padsum("move-coordinator", cluster.directory, 3, address, expected_exit_code=2)
    wait_until(lambda: not cluster.get_status().replication.replicas[0].is_voter, "the absence is noticed")

    run_padsum("move-coordinator", cluster.directory, 0, address)
    roster_version = cluster.wait_for_rounds(2).roster_version
    assert roster_version == cluster.load_operator_config().roster.version
    for name, node in cluster.nodes.items():
        if name.startswith(("hospital", "coordinator")):
            node.kill()
    cluster.start()

    wait_until_healthy(cluster)
    cluster.wait_for_rounds()
    assert cluster.load_operator_config().coordinator_addresses[0] == address


def test_prune_stops_at_checkpoint(cluster):
    assert "Nothing was pruned" in run_padsum("prune", cluster.directory, "--before-round", 1, "--yes").stdout
