"""Nothing pages between the rounds of a job that is on time."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest
from msgspec.structs import replace

from padsum.dashboard.metrics import render_metrics
from tests.support.statuses import create_status

RULES_PATH = Path(__file__).parents[2] / "deploy/alerts.yml"


@pytest.mark.skipif(shutil.which("promtool") is None, reason="needs promtool")
@pytest.mark.parametrize(
    ("interval_s", "is_late", "waiting_cause", "is_firing"),
    [
        (3600, False, "pacing", False),
        (3600, False, "readiness", False),
        (3600, True, "pacing", False),
        (3600, True, "key", True),
        (180, True, "pacing", True),
        (0, False, "key", True),
    ],
)
def test_45_minutes_without_a_round_page_only_if_one_is_overdue(
    tmp_path, interval_s, is_late, waiting_cause, is_firing
):
    (job,) = (status := create_status()).jobs
    job = replace(job, interval_s=interval_s, is_late=is_late, waiting_cause=waiting_cause)
    status = replace(
        status, jobs=(job, replace(job, number=job.number + 1, interval_s=1, state="paused", is_late=False))
    )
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
    assert (result.returncode != 0) == is_firing
