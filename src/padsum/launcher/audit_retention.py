"""Deletes the files of a node's audit log that are older than its `audit_retention_days`."""

import logging
import time
from datetime import timedelta
from pathlib import Path

from padsum.audit.log import FILE_PATTERN

logger = logging.getLogger(__name__)


def delete_old_audit_files(directory: Path, retention_days: float) -> None:
    """Delete from the oldest file on, so that the rest has no hole. The newest stays: the daemon may be writing it."""
    min_wall_time = time.time() - timedelta(days=retention_days).total_seconds()
    try:
        for path in sorted(directory.glob(FILE_PATTERN))[:-1]:
            if path.stat().st_mtime >= min_wall_time:
                return
            path.unlink()
    except OSError as error:
        logger.warning("cannot apply audit_retention_days=%g: %s", retention_days, error)
