"""A real cluster whose coordinators' aggregators crash, hang and return wrong sums."""

import os

import psutil
import pytest

from tests.support.cluster import is_process_alive, run_padsum, start_cluster
from tests.support.waiting import wait_until

AGGREGATOR_COUNT = 2
# Python imports this at the start of every process of the cluster.
SITE_CUSTOMIZATION = """
import os, sys

if "padsum.coordinator.aggregators.process" in sys.orig_argv:
    from padsum.masking.coder import MaskedSum

    def encode_wrongly(self, encode=MaskedSum.encode):
        self._totals[0][::2, 0] += os.path.exists(os.path.join(os.path.dirname(__file__), "corrupt"))
        return encode(self)

    MaskedSum.encode = encode_wrongly
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("aggregators")
    (directory / "sitecustomize.py").write_text(SITE_CUSTOMIZATION)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(directory), prepend=os.pathsep)
        with start_cluster(directory, {"rounds": {"aggregator_count": AGGREGATOR_COUNT}}) as cluster:
            yield cluster


def wait_for_aggregators(cluster):
    """Return the leader's node and aggregators, once those hold the connections of all hospitals."""
    status = cluster.wait_for_rounds()
    node = cluster.nodes[f"coordinator-{status.replication.leader_id}"]

    def find_aggregators():
        aggregators = list_aggregators(node)
        connection_count = sum(len(process.net_connections("tcp")) for process in aggregators)
        return connection_count == len(status.hospitals) and aggregators

    aggregators = wait_until(find_aggregators, "all hospitals are connected to aggregators")
    return node, sorted(aggregators, key=lambda process: -len(process.net_connections("tcp")))


def list_aggregators(node):
    return [
        child for child in psutil.Process(node.pid).children() if is_process_alive(child) and child.name() != "etcd"
    ]


@pytest.mark.parametrize("method_name", ["kill", "suspend"])
def test_failed_aggregator_is_replaced_and_its_hospitals_return(cluster, method_name):
    node, (aggregator, *_) = wait_for_aggregators(cluster)
    cluster.wait_for_rounds(2)
    getattr(aggregator, method_name)()
    wait_until(lambda: not is_process_alive(aggregator), "the aggregator has ended")
    for hospital_id in range(AGGREGATOR_COUNT):
        cluster.wait_for_inclusion(hospital_id)
    wait_until(lambda: len(list_aggregators(node)) == AGGREGATOR_COUNT, "the aggregator is replaced")


def test_aggregators_end_with_their_coordinator(cluster):
    node, aggregators = wait_for_aggregators(cluster)
    psutil.Process(node.pid).kill()
    wait_until(lambda: not any(map(is_process_alive, aggregators)), "the aggregators have ended")
    node.kill()
    node.start()


def test_wrong_partial_sums_are_never_saved_and_disable_the_aggregators(cluster):
    node, _ = wait_for_aggregators(cluster)
    (cluster.directory.parent / "corrupt").touch()
    wait_until(lambda: "ends its aggregators" in node.log_path.read_text(), "the aggregators are disabled")
    cluster.wait_for_rounds(2)
    assert not list_aggregators(node)
    cluster.check_nodes()
    run_padsum("job", "pause", cluster.directory)
    run_padsum("verify", cluster.directory)
