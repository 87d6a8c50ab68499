import json
import os
import subprocess
import sys

import pytest

LOGGING_PROGRAM = """
import logging
from padsum.launcher.logs import configure_logging
configure_logging("hospital-0", "debug")
for level in range(logging.DEBUG, logging.CRITICAL + 1, 10):
    logging.log(level, "level=%d\\nsecond line", level)
"""


def capture_standard_error(path, arguments, is_journal):
    """Return the lines of a Python process. Unless `is_journal`, its JOURNAL_STREAM names another file."""
    with path.open("w") as file:
        status = (path if is_journal else path.parent).stat()
        environment = os.environ | {"JOURNAL_STREAM": f"{status.st_dev}:{status.st_ino}"}
        subprocess.run([sys.executable, *arguments], stderr=file, env=environment)
    return path.read_text().splitlines()


@pytest.mark.parametrize(("is_journal", "prefixes"), [(True, ["<7>", "<6>", "<4>", "<3>", "<2>"]), (False, [""] * 5)])
def test_only_the_journal_gets_priorities(tmp_path, is_journal, prefixes):
    lines = capture_standard_error(tmp_path / "stderr", ["-c", LOGGING_PROGRAM], is_journal)
    assert [line.partition("{")[0] for line in lines] == prefixes
    levels = [json.loads(line[line.index("{") :])["level"] for line in lines]
    assert levels == ["debug", "info", "warning", "error", "critical"]


def test_each_line_of_a_fatal_error_has_the_error_priority(tmp_path):
    arguments = ["-m", "padsum", "hospital", tmp_path / "missing\nbundle"]
    lines = capture_standard_error(tmp_path / "stderr", arguments, is_journal=True)
    assert lines[0].startswith("<3>error: ")
    assert lines[1].startswith("<3>bundle")
