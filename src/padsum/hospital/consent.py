"""Applies the administrator's decisions. They come from files in the bundle, and no message can permit more."""

import hashlib
import logging
from collections.abc import Iterable
from functools import lru_cache

import msgspec
from msgspec.structs import replace

from padsum.config.nodes import CONFIG_FILE_NAME, HospitalConfig
from padsum.config.site import (
    DECISIONS_FILE_NAME,
    SETTINGS_FILE_NAME,
    Consent,
    SiteSettings,
    read_consent,
    read_site_settings,
)
from padsum.errors import ConfigError
from padsum.hospital.restrictions import (
    Restriction,
    apply_restrictions,
    encode_copy,
    list_copy_paths,
    list_restrictions,
    read_copies,
    restore_settings,
)
from padsum.learning.feature_statistic.identity import is_same_statistic
from padsum.protocol.messages import Abstention
from padsum.storage import create_directory, read_if_exists, write_durably

APPROVAL_CODE_LENGTH = 32
CACHED_JOB_COUNT = 256

logger = logging.getLogger(__name__)


@lru_cache(CACHED_JOB_COUNT)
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
    """A refusal covers every revision of a job. A pause comes last, since a paused site still gets a job's models."""
    if job_id is not None and consent.state != "left":
        decision = consent.find_decision(job_id)
        if decision is not None and not decision.is_approved:
            return "refused"
        is_approved = decision is not None and decision.approval_code == approval_code
        if (requires_approval or consent.has_unaccepted_limits) and not is_approved:
            return "awaiting approval"
        if job_id in consent.paused_job_ids:
            return "paused"
    return None if consent.state == "active" else consent.state


def describe_unreadable_decisions(error: Exception) -> str:
    return f"paused, because the site's decisions cannot be read: {error}"


class ConsentMonitor:
    """While `problem` says why the decisions cannot be read, the site is paused, because one may be a refusal."""

    def __init__(self, config: HospitalConfig) -> None:
        self.problem = ""
        self.revision = 0  # Counts the changes of the decisions and settings.
        # Replaced as a whole, because the thread that stores the copies reads it too.
        self.restrictions = tuple(read_copies(list_copy_paths(config)))
        self._config = config
        self._bundle_directory = bundle_directory = config.bundle_directory
        # Each masked message checks these files several times, and joining a path costs as much as its system call.
        names = CONFIG_FILE_NAME, DECISIONS_FILE_NAME, SETTINGS_FILE_NAME
        self._paths = {name: bundle_directory / name for name in names}
        self._consent: Consent
        # Of each group, some file has existed and must go on existing.
        self._required_groups: list[tuple[str, ...]] = []
        self._file_versions = self._read_file_versions()
        self._load_files()

    @property
    def requires_approval(self) -> bool:
        return self.settings.require_approval or self._consent.has_unaccepted_limits

    def reload_changed_files(self) -> None:
        if (file_versions := self._read_file_versions()) == self._file_versions and not self.problem:
            return
        self._file_versions, problem, previous = file_versions, "", (self._consent, self.settings)
        try:
            self._load_files()
        except (ConfigError, OSError) as error:
            problem = describe_unreadable_decisions(error)
            consent = apply_restrictions(self._consent, self.restrictions)
            self._consent = replace(consent, state="left" if consent.state == "left" else "paused")
            if problem != self.problem:
                logger.error("%s", problem)
        self.problem = problem
        self.revision += (self._consent, self.settings) != previous

    def add_restrictions(self, restrictions: Iterable[Restriction]) -> None:
        """Take those of the log's copy."""
        if new_items := set(restrictions).difference(self.restrictions):
            self.restrictions, self._file_versions = (*self.restrictions, *sorted(new_items)), {}
            self.reload_changed_files()

    def store_copies(self) -> None:
        """Bring the copies of the restrictions up to date. Raise the last OSError after all attempts."""
        content, last_error = encode_copy(restrictions := self.restrictions), None
        for path in list_copy_paths(self._config):
            try:
                if (stored := read_if_exists(path)) != content and (restrictions or stored is not None):
                    # A missing data set may be a volume that is not mounted.
                    if path.parent.parent.is_dir():
                        create_directory(path.parent)
                    write_durably(path, content)
            except OSError as error:
                last_error = error
        if last_error is not None:
            raise last_error

    def get_abstention(self, job_id: str | None = None, approval_code: str = "") -> Abstention | None:
        return find_abstention(self._consent, self.settings.require_approval, job_id, approval_code)

    def excludes_job(self, job_id: str) -> bool:
        """Return whether the site takes no model of the job, whatever its revision."""
        return self.get_abstention(job_id) in ("refused", "left")

    def approves_statistic(self, key: str) -> bool:
        """The whole roster and every later job get a feature statistic, so no approval of a job covers it."""
        decisions = (item for item in reversed(self._consent.decisions) if is_same_statistic(item.job_id, key))
        return next((item.is_approved for item in decisions), not self.requires_approval)

    def _load_files(self) -> None:
        consent, settings = read_consent(self._bundle_directory), read_site_settings(self._bundle_directory)
        # The volume may have gone or returned during the reads.
        names = self._file_versions.keys() & self._read_file_versions().keys()
        for group in self._required_groups:
            if names.isdisjoint(group):
                raise ConfigError(f"{self._bundle_directory / group[0]} has vanished")
        groups = [(CONFIG_FILE_NAME,), (DECISIONS_FILE_NAME,)]
        groups += [(SETTINGS_FILE_NAME,)] * settings.has_restrictions
        self._required_groups = [group for group in groups if names.intersection(group)]
        self._consent = apply_restrictions(consent, self.restrictions)
        self.settings: SiteSettings = restore_settings(self._config, settings, consent, self._consent)
        self.restrictions = list_restrictions(self._consent)
        if restored := set(self.restrictions).difference(list_restrictions(consent)):
            logger.warning("%s is an old copy; these later decisions still hold: %s", DECISIONS_FILE_NAME, restored)

    def _read_file_versions(self) -> dict[str, tuple[int, int, int]]:
        """Return those of the files that exist, by name."""
        versions = {}
        for name, path in self._paths.items():
            try:
                status = path.stat()
            except OSError:
                continue
            versions[name] = status.st_ino, status.st_ctime_ns, status.st_size
        return versions
