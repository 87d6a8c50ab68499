"""Followers that lack the memory for a new job's model say so, also on a connection that the model opens."""

import resource

import psutil

from tests.support.cluster import run_padsum, start_cluster

HEADROOM_BYTES = 30_000_000


def test_start_is_refused_if_no_follower_can_receive_its_model(tmp_path):
    with start_cluster(tmp_path, {"job": None}) as cluster:
        status = cluster.wait_for_status(
            lambda status: sum(item.state == "follower" for item in status.replication.replicas) == 2, "both follow"
        )
        for index, replica in enumerate(status.replication.replicas):
            if replica.state == "follower":
                process = psutil.Process(cluster.nodes[f"coordinator-{index}"].pid)
                hard_limit = process.rlimit(resource.RLIMIT_AS)[1]
                process.rlimit(resource.RLIMIT_AS, (process.memory_info().vms + HEADROOM_BYTES, hard_limit))
        options = "--data", tmp_path / "dataset", "--set=parameter_count=12000000", "--set=coordinate_fraction=0.01"
        error = " ".join(run_padsum("job", "start", cluster.directory, *options, expected_exit_code=1).stderr.split())
        assert "no memory" in error and "nothing was committed" in error
