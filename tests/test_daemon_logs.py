"""A test fails if one of its daemons has confined an exception to a job, unless it uses `job_boundaries`."""

import subprocess
import sys
from pathlib import Path

TESTS = """
import logging

import pytest

from padsum.launcher.cluster import LOG_DIRECTORY_NAME
from padsum.launcher.logs import JsonFormatter
from padsum.protocol import job_errors


def write_log(directory):
    (log_directory := directory / "federation" / LOG_DIRECTORY_NAME).mkdir(parents=True)
    handler = logging.FileHandler(log_directory / "hospital-0.log")
    handler.setFormatter(JsonFormatter("hospital-0"))
    job_errors.logger.addHandler(handler)
    job_errors.report_job_error(KeyError(), "1")
    job_errors.logger.removeHandler(handler)
    handler.close()


def test_unexpected(tmp_path):
    write_log(tmp_path)


def test_expected(tmp_path, job_boundaries):
    write_log(tmp_path)


def test_shared(tmp_path_factory):
    write_log(tmp_path_factory.mktemp("shared"))
"""


def test_logged_job_error_fails_its_test_or_module(tmp_path, job_boundaries):
    (test_path := tmp_path / "test_logs.py").write_text(TESTS)
    options = "-p", "tests.conftest", "-o", "tmp_path_retention_policy=failed", f"--basetemp={tmp_path / 'base'}"
    command = [sys.executable, "-m", "pytest", "-q", "--tb=no", "-rE", *options, test_path]
    result = subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True)
    error_lines = [line for line in result.stdout.splitlines() if line.startswith("ERROR")]
    assert [line.split("::")[1].split()[0] for line in error_lines] == ["test_unexpected", "test_shared"], result.stdout
