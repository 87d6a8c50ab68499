import shutil
import subprocess
from pathlib import Path

import pytest


@pytest.mark.skipif(shutil.which("promtool") is None, reason="needs promtool")
def test_alerts_fire_as_the_cases_expect():
    cases_path = Path(__file__).with_name("alert_cases.yml")
    result = subprocess.run(["promtool", "test", "rules", cases_path], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
