from tests.support.cluster import run_padsum, start_cluster


def test_job_trains_on_standard_only_key_servers(tmp_path):
    with start_cluster(tmp_path, {"key": {"standard_only": True}}) as cluster:
        cluster.wait_for_rounds(3)
    assert list((cluster.directory / "hospital-0" / "data" / "seen-key-ids").glob("*.ids"))
    run_padsum("verify", cluster.directory)
