"""The files of a hospital's bundle that only its administrator writes: site.toml, consent.json and decisions.json."""

import re
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec

from padsum.config.toml import convert_table, read_table
from padsum.datasets.policy import Selection
from padsum.errors import ConfigError, check_format_version
from padsum.learning.job import JobSpec
from padsum.storage import decode_with_checksum
from padsum.transport.proxy import Proxy, parse_proxy, select_proxy

SETTINGS_FILE_NAME = "site.toml"
CONSENT_FILE_NAME = "consent.json"
DECISIONS_FILE_NAME = "decisions.json"
# An empty file that tells a site whose decisions have vanished from one that has never made any.
DECISIONS_MARKER_NAME = "has-decisions"
FORMAT_VERSION = 1


class VanishedDecisionsError(ConfigError):
    """Both files of the decisions are missing."""


class SiteSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """docs/hospital.md explains each key."""

    version: int = FORMAT_VERSION
    # True gives the administrator the last word on each job. It is off because the site's limits already bound every
    # job, and each job would wait for a person; turn it on if a board must review studies
    # (journal/decisions/site-control.md).
    require_approval: bool = False
    proxy: str | None = None
    no_proxy: str | None = None
    metrics_port: Annotated[int, msgspec.Meta(ge=0, le=65535)] | None = None

    def __post_init__(self) -> None:
        check_format_version("version", self.version, FORMAT_VERSION, ConfigError)
        if self.proxy:
            parse_proxy(self.proxy, "", "proxy")

    def get_proxy(self) -> Proxy | None:
        return select_proxy(self.proxy, self.no_proxy)


class VersionedFile(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION


class JobDecision(msgspec.Struct, frozen=True):
    job_id: str
    approval_code: str
    is_approved: bool
    wall_time: float
    job: JobSpec


class Consent(VersionedFile, frozen=True, forbid_unknown_fields=True):
    """`decisions` only grows. With `has_unaccepted_limits`, an upgraded node.toml protects less than the defaults."""

    state: Literal["active", "paused", "left"] = "active"
    decisions: tuple[JobDecision, ...] = ()
    has_unaccepted_limits: bool = False

    def find_decision(self, job_id: str) -> JobDecision | None:
        return next((decision for decision in reversed(self.decisions) if decision.job_id == job_id), None)


class Decisions(VersionedFile, frozen=True, forbid_unknown_fields=True):
    """A copy of consent.json and `require_approval`, with a checksum. Release 0.3.0 refuses one in consent.json.

    `selections` has the views and label map of each decided job that has any, by approval code.
    """

    consent: Consent = Consent()
    requires_approval: bool = False
    selections: dict[str, Selection] = {}


File = TypeVar("File", bound=VersionedFile)


def read_versioned_file(path: Path, file_type: type[File]) -> File | None:
    """Return the JSON file at `path`, or None if there is none."""
    try:
        content = path.read_bytes()
        version = decode_with_checksum(content, VersionedFile, msgspec.json).format_version
        check_format_version(path, version, FORMAT_VERSION, ConfigError)
        return decode_with_checksum(content, file_type, msgspec.json)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise ConfigError(f"{path} is damaged: {error}") from None


def read_decisions(bundle_directory: Path) -> Decisions | None:
    return read_versioned_file(bundle_directory / DECISIONS_FILE_NAME, Decisions)


def read_consent(bundle_directory: Path) -> Consent:
    """Either file stands in for the other if that is missing. Raise ConfigError if one is damaged or they differ."""
    has_decisions = (bundle_directory / DECISIONS_MARKER_NAME).exists()
    consent = read_versioned_file(path := bundle_directory / CONSENT_FILE_NAME, Consent)
    if (decisions := read_decisions(bundle_directory)) is None:
        if consent is None and has_decisions:
            raise VanishedDecisionsError(
                f"{path} has vanished, and so has {DECISIONS_FILE_NAME}; restore either, or repeat any "
                "`padsum site refuse` and then run `padsum site resume`, `pause` or `leave`"
            )
        return consent or Consent()
    if consent not in (None, decisions.consent):
        raise ConfigError(
            f"{path} differs from its checksummed copy {DECISIONS_FILE_NAME}; delete {CONSENT_FILE_NAME}, "
            f"or {DECISIONS_FILE_NAME} if you have since made a decision with an earlier release"
        )
    return decisions.consent


def read_site_settings(bundle_directory: Path) -> SiteSettings:
    """A missing `require_approval` has the value of its checksummed copy, so only an explicit value turns it off."""
    table = {}
    if (path := bundle_directory / SETTINGS_FILE_NAME).exists() and not (table := read_table(path)):
        raise ConfigError(f"{path} is empty, and may have lost require_approval; restore or delete it")
    if "require_approval" not in table:
        table["require_approval"] = (read_decisions(bundle_directory) or Decisions()).requires_approval
    try:
        return convert_table(table, SiteSettings, path)
    except ConfigError as error:
        # The value of a mistyped key may be the proxy's URL with its password.
        raise ConfigError(re.sub(r" = .*(@|://).*: ", ": ", str(error))) from None
