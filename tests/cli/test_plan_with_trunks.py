"""`padsum plan` for paced jobs on two overlapping trunks."""

from benchmarks.key_bound import compute_bound
from padsum.bench.scenario import read_scenario
from padsum.bench.workload import build_workload
from padsum.scheduling.workload import forecast_workload
from tests.cli.test_plan_workload import write_scenario

SCENARIO = f"""
seed = 78
[federation]
hospitals = 36
[key]
site_bytes_per_s = 36000
[[key.trunk]]
side_a = {list(range(20))}
side_b = {list(range(20, 36))}
bytes_per_s = 80000
[[key.trunk]]
side_a = {list(range(31))}
side_b = {list(range(31, 36))}
bytes_per_s = 32000
[[jobs]]
name = "all-sites"
parameters = 120000
interval_s = 70
[[jobs]]
name = "small"
count = 7
parameters = 8000
hospitals = 20
interval_s = 45
[[jobs]]
name = "local"
count = 5
parameters = 8000
hospital_ids = {list(range(20))}
interval_s = 20
"""


def test_jobs_that_need_half_of_the_key_are_planned_on_time(tmp_path):
    workload = build_workload(read_scenario(write_scenario(tmp_path, SCENARIO)))
    assert compute_bound(workload, spare_count=1)[0] < 0.5
    forecast = forecast_workload(workload)
    assert len(forecast.jobs) == len(workload.jobs)
    assert forecast.paced_loads[0].utilization <= 1


def test_skips_that_spanning_forbids_do_not_overload_a_trunk(tmp_path):
    scenario = SCENARIO.replace("seed = 78", "seed = 3").replace("= 80000", "= 55000").replace("= 32000", "= 64000")
    forecast = forecast_workload(build_workload(read_scenario(write_scenario(tmp_path, scenario))))
    assert forecast.paced_loads[0].utilization <= 0.9
