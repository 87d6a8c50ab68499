"""An operator's own record of each job's latest update, which a recovery may take from the log."""

from collections.abc import Callable
from pathlib import Path
from typing import Final

import msgspec

from padsum.config.nodes import OperatorConfig, check_bundle_owner
from padsum.errors import ConfigError
from padsum.learning.job import PrivacySettings
from padsum.learning.progress import JobProgress
from padsum.storage import create_directory, decode_with_checksum, encode_with_checksum, read_if_exists, write_durably

UPDATES_DIRECTORY_NAME: Final = "job-updates"


class UpdateRecord(msgspec.Struct, frozen=True):
    revision: int
    privacy: PrivacySettings


def record_update(config: OperatorConfig, progress: JobProgress, report_warning: Callable[[str], object]) -> None:
    """Call this once the leader has committed the revision of `progress`. A bundle may be read-only."""
    content = encode_with_checksum(UpdateRecord(progress.revision, progress.job.privacy), msgspec.json)
    try:
        if config.bundle_directory.stat().st_uid:
            check_bundle_owner(config.bundle_directory)
        create_directory((path := _get_path(config, progress.job_id)).parent)
        write_durably(path, content)
    except (ConfigError, OSError) as error:
        report_warning(f"If a recovery loses this update, its printed commands will lack it: {error}.")


def find_lost_update(config: OperatorConfig, progress: JobProgress) -> UpdateRecord | None:
    """Return this operator's latest update of the job, if `progress` precedes it. A damaged record counts as none."""
    try:
        content = read_if_exists(_get_path(config, progress.job_id))
        record = None if content is None else decode_with_checksum(content, UpdateRecord, msgspec.json)
    except (ConfigError, OSError, msgspec.DecodeError):
        return None
    return record if record is not None and record.revision > progress.revision else None


def _get_path(config: OperatorConfig, job_id: str) -> Path:
    return config.data_directory / UPDATES_DIRECTORY_NAME / f"{job_id}.json"
