from tests.support.cluster import start_cluster


def test_planned_restarts_of_the_key_servers_abandon_no_round(tmp_path):
    overrides = {"key_server_count": 2, "rounds": {"interval_s": 0}, "key": {"rate_bytes_per_s": 1e6}}
    with start_cluster(tmp_path, overrides) as cluster:
        abandoned_count = cluster.wait_for_rounds(5).abandoned_round_count
        for name in ("key-server-0", "key-server-1"):
            cluster.nodes[name].stop(timeout_s=90)
            assert cluster.nodes[name].exit_code == 0
            cluster.start([name])
            status = cluster.wait_for_rounds(5)
        assert status.abandoned_round_count == abandoned_count
