"""Applies the administrator's decisions. They come from files in the bundle, which no message can change."""

import contextlib
import hashlib
import logging
from functools import lru_cache
from pathlib import Path

import msgspec

from padsum.config.nodes import CONFIG_FILE_NAME
from padsum.config.site import (
    DECISIONS_FILE_NAME,
    SETTINGS_FILE_NAME,
    Consent,
    read_consent,
    read_site_settings,
)
from padsum.errors import ConfigError
from padsum.learning.progress import JobProgress
from padsum.protocol.messages import Abstention

APPROVAL_CODE_LENGTH = 32

logger = logging.getLogger(__name__)


@lru_cache(maxsize=2)
def compute_approval_code(statement_content: bytes) -> str:
    """Hash all that the operator has signed but the revision, so that a new signature alone needs no approval."""
    fields = msgspec.msgpack.decode(statement_content, type=dict[str, msgspec.Raw])
    del fields["revision"]
    return hashlib.sha256(msgspec.msgpack.encode(fields)).hexdigest()[:APPROVAL_CODE_LENGTH]


def compute_statistic_code(statistic_key: str) -> str:
    return hashlib.sha256(f"statistic {statistic_key}".encode()).hexdigest()[:APPROVAL_CODE_LENGTH]


def find_abstention(
    consent: Consent, requires_approval: bool, job_id: str | None, approval_code: str
) -> Abstention | None:
    """A refusal covers every revision of a job."""
    if consent.state != "active":
        return consent.state
    if job_id is None:
        return None
    decision = consent.find_decision(job_id)
    if decision is not None and not decision.is_approved:
        return "refused"
    is_approved = decision is not None and decision.approval_code == approval_code
    needs_approval = requires_approval or consent.has_unaccepted_limits
    return "awaiting approval" if needs_approval and not is_approved else None


def describe_unreadable_decisions(error: Exception) -> str:
    return f"paused, because the site's decisions cannot be read: {error}"


class ConsentMonitor:
    """While `problem` says why the decisions cannot be read, the site is paused, because one may be a refusal."""

    def __init__(self, bundle_directory: Path) -> None:
        self.problem = ""
        self._bundle_directory = bundle_directory
        self._consent: Consent
        # Of each group, some file has existed and must go on existing.
        self._required_groups: list[tuple[str, ...]] = []
        self._file_versions = self._read_file_versions()
        self._load_files()

    def reload_changed_files(self) -> None:
        if (file_versions := self._read_file_versions()) == self._file_versions and not self.problem:
            return
        self._file_versions, problem = file_versions, ""
        try:
            self._load_files()
        except (ConfigError, OSError) as error:
            problem = describe_unreadable_decisions(error)
            self._consent = Consent("left" if self._consent.state == "left" else "paused")
            if problem != self.problem:
                logger.error("%s", problem)
        self.problem = problem

    def get_abstention(self, progress: JobProgress | None) -> Abstention | None:
        job_id, signed_job = (None, None) if progress is None else (progress.job_id, progress.signed_job)
        code = "" if signed_job is None else compute_approval_code(signed_job.content)
        return find_abstention(self._consent, self.settings.require_approval, job_id, code)

    def approves_statistic(self, key: str) -> bool:
        """The whole roster and every later job get a feature statistic, so no approval of a job covers it."""
        decision = self._consent.find_decision(key)
        return not self.settings.require_approval if decision is None else decision.is_approved

    def _load_files(self) -> None:
        consent, settings = read_consent(self._bundle_directory), read_site_settings(self._bundle_directory)
        # The volume may have gone or returned during the reads.
        names = self._file_versions.keys() & self._read_file_versions().keys()
        for group in self._required_groups:
            if names.isdisjoint(group):
                raise ConfigError(f"{self._bundle_directory / group[0]} has vanished")
        groups = [(CONFIG_FILE_NAME,), (DECISIONS_FILE_NAME,)]
        groups += [(SETTINGS_FILE_NAME,)] * settings.require_approval
        self._required_groups = [group for group in groups if names.intersection(group)]
        self._consent, self.settings = consent, settings

    def _read_file_versions(self) -> dict[str, tuple[int, int, int]]:
        """Return those of the files that exist, by name."""
        versions = {}
        for name in (CONFIG_FILE_NAME, DECISIONS_FILE_NAME, SETTINGS_FILE_NAME):
            with contextlib.suppress(OSError):
                status = (self._bundle_directory / name).stat()
                versions[name] = status.st_ino, status.st_ctime_ns, status.st_size
        return versions
