"""A release that is installed under a running hospital replaces the files that it has not imported yet."""

import subprocess
import sys

import pytest

from tests.support.known_issues import KnownIssueError, mark_known_issue


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="SciPy and its users are imported at the test round")
def test_hospital_has_loaded_the_code_of_a_test_round_at_its_start():
    command = [sys.executable, "-c", "import sys, padsum.hospital.daemon; print(*sys.modules)"]
    module_names = subprocess.run(command, capture_output=True, text=True, check=True).stdout.split()
    assert "padsum.learning.local_work" in module_names
    with mark_known_issue():
        assert "padsum.learning.final.fitting" in module_names
