"""Finds the exceptions that daemons in other processes have confined to one job."""

import os
from pathlib import Path

from padsum.launcher.cluster import LOG_DIRECTORY_NAME

JOB_ERROR_MESSAGE = b"a job's work has failed"


def list_job_errors(directory):
    """Return each such line, with its path, of the logs of every cluster below `directory`."""
    log_paths = [
        Path(parent, name)
        for parent, _, names in os.walk(directory)
        if os.path.basename(parent) == LOG_DIRECTORY_NAME
        for name in names
    ]
    return [
        f"{path}: {line.decode(errors='replace')}"
        for path in sorted(log_paths)
        for line in path.read_bytes().splitlines()
        if JOB_ERROR_MESSAGE in line
    ]


def check_job_errors(directory):
    if errors := list_job_errors(directory):
        raise AssertionError("\n".join(["a daemon has logged an unexpected exception:", *errors]))
