"""Nothing pages between the rounds of a job that is on time."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from padsum.dashboard.metrics import render_metrics
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.statuses import create_status

RULES_PATH = Path(__file__).parents[2] / "deploy/alerts.yml"


@pytest.mark.skipif(shutil.which("promtool") is None, reason="needs promtool")
@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="the rule expects a round in every 30 minutes")
def test_rounds_of_an_hourly_job_have_not_stalled_after_45_minutes(tmp_path):
    status = create_status(round_interval_s=3600.0)
    assert (status.health.level, status.jobs[0].is_late) == ("healthy", False)
    samples = [
        line.rsplit(" ", 1) for line in render_metrics(status).decode().splitlines() if line.startswith("padsum")
    ]
    case = {
        "interval": "1m",
        "input_series": [{"series": series, "values": f"{float(value):f}x45"} for series, value in samples],
        "alert_rule_test": [{"eval_time": "45m", "alertname": "PadsumRoundsStalled", "exp_alerts": []}],
    }
    (path := tmp_path / "cases.yml").write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [case]}))
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    assert result.returncode == 0 or 'alertname="PadsumRoundsStalled"' in result.stdout + result.stderr, result
    with mark_known_issue():
        assert result.returncode == 0
