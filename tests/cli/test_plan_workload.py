import json

import pytest
from typer.testing import CliRunner

from benchmarks.key_bound import compute_bound
from padsum.bench.scenario import read_scenario
from padsum.bench.workload import build_workload
from padsum.cli.main import create_app
from padsum.errors import ConfigError
from tests.cli.test_plan import run_plan

SCENARIO = f"""
[federation]
hospitals = 20
[key]
site_bytes_per_s = 50000
[[key.trunk]]
side_a = {list(range(16))}
side_b = [16, 17, 18, 19]
bytes_per_s = 15000
[[jobs]]
name = "all-sites"
interval_s = 60
[[jobs]]
name = "regional"
hospital_ids = {list(range(14))}
interval_s = 0
"""


def write_scenario(directory, text=SCENARIO):
    (directory / "scenario.toml").write_text(text)
    return directory / "scenario.toml"


def test_scenario_is_planned_close_to_its_bound(tmp_path):
    report = json.loads(run_plan("--scenario", path := write_scenario(tmp_path), "--json"))

    paced_utilization, update_rate = compute_bound(build_workload(read_scenario(path)), spare_count=1)
    assert 0.9 * update_rate < report["weighted_updates_per_hour"] < 1.02 * update_rate
    assert [job["is_on_time"] for job in report["jobs"]] == [True, None]
    assert report["paced_limit"]["name"].startswith("trunk 1")
    assert report["paced_limit"]["utilization"] == pytest.approx(paced_utilization, rel=0.1)
    assert "the device of hospital 0" in [limit["name"] for limit in report["limits"]]
    assert report["upgrades"][0]["name"] == "all devices"


def test_slow_trunk_makes_the_job_late_and_is_the_best_upgrade():
    output = run_plan(
        "--hospitals", 20, "--site-rate", "400 kbit/s", "--trunk", "0-15:16,17-19=2 KB/s", "--dropouts", 0
    )

    assert " late" in output
    assert "Limited by trunk 1 (to hospitals 16, 17, 18, 19) (100%)" in output
    assert "2 times the rate of trunk 1" in output and "all devices" not in output


def test_jobs_without_key_or_budget_are_named(tmp_path):
    text = (
        "[federation]\nhospitals = 14\n[key]\nrate_bytes_per_s = 100\n[learning]\nlifetime_epsilon = 9\n"
        '[[jobs]]\nname = "small"\nparameters = 1000\n[[jobs]]\nname = "[bold]large"\nparameters = 5000000\n'
    )
    output = run_plan("--scenario", write_scenario(tmp_path, text))

    assert "on time" in output and "No round of '[bold]large' fits" in output
    assert "'[bold]large' exceeds the lifetime privacy budget of hospitals 0, 1" in output
    assert "'small' exceeds" not in output


@pytest.mark.parametrize(
    ("option", "text", "message"),
    [
        ("--cohort", "0-5", "min_participants=14"),
        ("--cohort", "0-40", "'40' is none"),
        ("--cohort", "20-0", "'20-0' is none"),
        ("--trunk", "0-30=5000", "two lists"),
        ("--trunk", "0:1=fast", "--trunk: rate"),
        ("--site-rate", "0", "not above 0"),
    ],
)
def test_invalid_group_or_cohort_is_named(option, text, message):
    with pytest.raises(ConfigError, match=message):
        run_plan(option, text)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [("--scenario=a.toml --rate=5", "--rate cannot be combined"), ("--job-file=a.toml", "need each other")],
)
def test_option_that_would_be_ignored_is_refused(arguments, message):
    assert message in CliRunner().invoke(create_app(), ["plan", *arguments.split()]).output


@pytest.mark.parametrize("standard_only", ["false", "true"])
def test_bound_halves_links_with_a_pool_per_direction(tmp_path, standard_only):
    text = (
        f"[federation]\nhospitals = 24\n[key]\nhub_count = 10\nstandard_only = {standard_only}\n"
        f"[[jobs]]\nhospital_ids = {list(range(10, 24))}\ninterval_s = 0.1\n"
    )
    workload = build_workload(read_scenario(write_scenario(tmp_path, text)))

    period_s = workload.jobs[0].sizer(14, 10, 7) / (5000 if standard_only == "true" else 10_000)
    assert compute_bound(workload, spare_count=1) == pytest.approx((period_s / 0.1, 14 * 3600 / period_s))
