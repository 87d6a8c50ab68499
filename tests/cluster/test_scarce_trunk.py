"""A trunk that delays no round, because the rounds go on without the hospitals behind it."""

from tests.cluster.test_job_selection import start_job
from tests.support.cluster import start_cluster


def test_status_names_a_trunk_that_keeps_hospitals_out_of_rounds(tmp_path):
    trunk = {"side_a": list(range(12)), "side_b": [12], "bytes_per_s": 1}
    with start_cluster(tmp_path, {"hospital_count": 13, "job": None, "key": {"trunk": [trunk]}}) as cluster:
        cluster.wait_for_status(lambda status: all(item.state == "idle" for item in status.hospitals), "all connect")
        start_job(cluster, "paced", "rounds=100000", "interval_s=1")
        status = cluster.wait_for_status(lambda status: status.saved_round_count >= 5, "five rounds are saved")
    assert status.hospitals[12].missed_round_count >= 3
    assert [group.name for group in status.limiting_groups] == ["trunk 1"]
