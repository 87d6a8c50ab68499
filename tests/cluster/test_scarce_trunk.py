"""Rounds beside a trunk that has too little key for some of them."""

import json

import pytest

from tests.bench.test_runner import run_padsum
from tests.cluster.test_job_selection import start_job
from tests.support.cluster import start_cluster

# Key is usable for 21 s, and the smallest round of 58,000 values takes 20.6 s of the trunk,
# which has hardly any stock at the start.
NEAR_LIMIT_SCENARIO = """
duration_s = 240
federation.hospitals = 12
rounds.timeout_s = 4
job.rounds = 1

[key]
standard_only = true
hub_count = 2
lifetime_s = 90
rate_bytes_per_s = 40000
trunk = [{side_a = [0, 1], side_b = [2, 3, 4, 5, 6, 7, 8, 9, 10, 11], bytes_per_s = 40000}]
"""


def test_status_names_a_trunk_that_keeps_hospitals_out_of_rounds(tmp_path):
    trunk = {"side_a": list(range(12)), "side_b": [12], "bytes_per_s": 1}
    with start_cluster(tmp_path, {"hospital_count": 13, "job": None, "key": {"trunk": [trunk]}}) as cluster:
        cluster.wait_for_status(lambda status: all(item.state == "idle" for item in status.hospitals), "all connect")
        start_job(cluster, "paced", "rounds=100000", "interval_s=1")
        status = cluster.wait_for_status(lambda status: status.saved_round_count >= 5, "five rounds are saved")
    assert status.hospitals[12].missed_round_count >= 3
    assert [group.name for group in status.limiting_groups] == ["trunk 1"]


@pytest.mark.parametrize("parameter_counts", [[58_000], [33_000, 32_000]], ids=["one job", "two jobs"])
def test_devices_fill_their_buffers_for_a_round_near_the_limit_of_a_trunk(tmp_path, parameter_counts):
    jobs = (f'[[jobs]]\nname = "job-{count}"\nparameters = {count}\ninterval_s = 0\n' for count in parameter_counts)
    (tmp_path / "scenario.toml").write_text(NEAR_LIMIT_SCENARIO + "".join(jobs))
    result = run_padsum("bench", tmp_path / "scenario.toml", "--output", tmp_path / "run")
    assert result.returncode == 0, result.stdout + result.stderr
    assert json.loads((tmp_path / "run/report.json").read_text())["saved_rounds"] == len(parameter_counts), (
        result.stdout
    )
