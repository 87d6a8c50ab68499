"""Makes reads of real files fail, as a failing device or an outage of shared storage does."""

import contextlib
import errno
import os
from pathlib import Path
from unittest import mock


@contextlib.contextmanager
def fail_reads(*patterns):
    """Opening a matching path for reading, or listing it, raises EIO. Yield the paths for which that has happened."""
    failed_paths, open_path, list_path = [], Path.open, Path.iterdir

    def check_path(path):
        if any(map(path.match, patterns)):
            failed_paths.append(path)
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return path

    def open_checked(path, mode="r", *arguments, **options):
        return open_path(check_path(path) if mode in ("r", "rb") else path, mode, *arguments, **options)

    with mock.patch.multiple(Path, open=open_checked, iterdir=lambda path: list_path(check_path(path))):
        yield failed_paths
