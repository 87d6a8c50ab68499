import re
import shutil
import subprocess
from pathlib import Path

import pytest

CASES_PATH = Path(__file__).with_name("alert_cases.yml")


@pytest.mark.skipif(shutil.which("promtool") is None, reason="needs promtool")
def test_alerts_fire_as_the_cases_expect():
    result = subprocess.run(["promtool", "test", "rules", CASES_PATH], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_each_alert_has_a_case_in_which_it_fires():
    rules = (Path(__file__).parents[2] / "deploy" / "alerts.yml").read_text()
    firing_names = re.findall(r"alertname: (\w+)\n", CASES_PATH.read_text())
    assert set(firing_names) == set(re.findall(r"- alert: (\w+)", rules))
