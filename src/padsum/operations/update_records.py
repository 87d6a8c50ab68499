"""The updates that a recovery may take from the log: an operator's own record of them, and the hospitals' reports."""

import asyncio
from collections.abc import Callable
from pathlib import Path
from typing import Final

import msgspec

from padsum.clock import get_monotonic_time
from padsum.config.nodes import OperatorConfig, check_bundle_owner
from padsum.coordinator.requests import GetReportedUpdates, ReportedUpdates
from padsum.errors import ConfigError
from padsum.learning.job import PrivacySettings
from padsum.learning.progress import JobProgress
from padsum.operations.client import OperatorClient
from padsum.protocol.costs import UpdatedBudget
from padsum.storage import create_directory, decode_with_checksum, encode_with_checksum, read_if_exists, write_durably
from padsum.transport.rpc import RemoteError

UPDATES_DIRECTORY_NAME: Final = "job-updates"
POLL_INTERVAL_S: Final = 0.25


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


async def collect_lost_updates(client: OperatorClient, progress: JobProgress, deadline: float) -> ReportedUpdates:
    """Return the updates after `progress`, once all hospitals of the job have reported or at `deadline`."""
    reported = await _fetch_reports(client, progress.job_id, deadline)
    budgets = filter(None, (*reported.budgets, _read_own_update(client.config, progress.job_id)))
    confirmed, unconfirmed = (
        {item for item in items if item.revision > progress.revision}
        for items in (budgets, reported.unconfirmed_budgets)
    )
    return ReportedUpdates(confirmed, reported.silent_count, unconfirmed)


async def _fetch_reports(client: OperatorClient, job_id: str, deadline: float) -> ReportedUpdates:
    while True:
        try:
            reported = await client.call_leader(GetReportedUpdates(job_id), ReportedUpdates)
        except RemoteError:
            # A leader of 0.5.0 keeps no hospital's report.
            return ReportedUpdates(silent_count=len((await client.get_roster()).hospital_ids))
        if not reported.silent_count or get_monotonic_time() >= deadline:
            return reported
        await asyncio.sleep(POLL_INTERVAL_S)


def _read_own_update(config: OperatorConfig, job_id: str) -> UpdatedBudget | None:
    """A damaged record counts as none."""
    try:
        content = read_if_exists(_get_path(config, job_id))
        record = None if content is None else decode_with_checksum(content, UpdateRecord, msgspec.json)
    except (ConfigError, OSError, msgspec.DecodeError):
        return None
    return None if record is None else UpdatedBudget(record.revision, record.privacy.epsilon, record.privacy.delta)


def _get_path(config: OperatorConfig, job_id: str) -> Path:
    return config.data_directory / UPDATES_DIRECTORY_NAME / f"{job_id}.json"
