from tests.support.cluster import run_padsum, start_cluster


def test_next_members_replace_removed_hubs_without_a_restart(tmp_path):
    with start_cluster(tmp_path, {"hospital_count": 13, "key_server_count": 2, "key": {"hub_count": 2}}) as cluster:
        cluster.wait_for_rounds()
        for hub_id in (0, 1):
            run_padsum("member", "remove", cluster.directory, hub_id)
            cluster.wait_for_rounds(2)
        assert "10 of 10 have key" in run_padsum("doctor", cluster.directory / "hospital-3").stdout
