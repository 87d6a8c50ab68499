"""A move or addition of a server is one command and a start of that node. No other node is edited or restarted."""

from functools import partial

import pytest

from tests.support.cluster import run_padsum, start_cluster
from tests.support.servers import copy_authority, start_bundle, wait_for_exit, wait_for_voters
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The commands run on a copy, so that they rewrite no bundle of a running node or of the test's operator."""
    with start_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        cluster.authority_directory = copy_authority(cluster)
        yield cluster


def move_server(cluster, role, node_id, *options):
    address = cluster.port_allocator.allocate_address()
    return run_padsum(f"move-{role}", cluster.authority_directory, node_id, address, *options), address


def test_key_server_is_added(cluster):
    run_padsum("member", "add", cluster.authority_directory, "--key-server")
    start_bundle(cluster, "key-server-1")

    for hospital_id in (0, 11):
        cluster.wait_for_inclusion(hospital_id)
    command = partial(run_padsum, "doctor", cluster.directory / "hospital-11", expected_exit_code=None)
    wait_until(lambda: "11 of 11 have key" in command().stdout, "both key servers supply hospital 11")
    cluster.nodes["key-server-1"].kill()
    output = command().stdout
    assert "key-server-1 at" in output and "key-server-0 at" not in output
    cluster.nodes["key-server-1"].start()


def test_key_server_is_moved_and_its_former_machine_stops(cluster):
    former = cluster.nodes.pop("key-server-0")
    move_server(cluster, "key-server", 0)
    assert wait_for_exit(former) == 1
    start_bundle(cluster, "key-server-0")

    cluster.wait_for_rounds(3)
    former.start()
    assert wait_for_exit(former) == 2 and "has moved to" in former.read_log_tail()


def test_every_coordinator_is_moved_while_rounds_go_on(cluster):
    """In the end, the operator's bundle holds no address at which a coordinator runs."""
    for key in range(3):
        former = cluster.nodes.pop(name := f"coordinator-{key}")
        move_server(cluster, "coordinator", key)
        cluster.wait_for_status(
            lambda status, key=key: status.replication.replicas[key].faults and status.replication.leader_id != key,
            "the former machine says that it has moved, and does not lead",
        )
        wait_for_voters(cluster, 3)

        start_bundle(cluster, name)

        assert wait_for_exit(former) == 2 and "has moved to" in former.read_log_tail()
        wait_for_voters(cluster, 3)
        cluster.wait_for_rounds(2)
    assert cluster.load_operator_config().roster.version == 1


def test_former_machine_without_the_roster_is_refused(cluster):
    """The new machine starts without a publication, and so is alone in having the roster."""
    former = cluster.nodes.pop("coordinator-1")
    former.kill()
    version = cluster.wait_for_rounds().roster_version
    move_server(cluster, "coordinator", 1, "--offline")
    start_bundle(cluster, "coordinator-1")
    wait_for_voters(cluster, 3)
    cluster.wait_for_status(lambda status: status.roster_version > version, "the roster is committed")
    incarnation = cluster.get_status().replication.replicas[1].incarnation

    former.start()

    assert wait_for_exit(former) == 2
    assert cluster.wait_for_rounds().replication.replicas[1].incarnation == incarnation
