"""The files of a hospital's bundle that only its administrator writes: site.toml and decisions.json."""

import re
from collections.abc import Iterable
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from padsum.config.nodes import HospitalConfig
from padsum.config.toml import Table, convert_table, read_table
from padsum.errors import ConfigError, check_format_version, check_range
from padsum.learning.job import BUILTIN_TRAINER, DEFAULT_DATASET_NAME, check_dataset_name
from padsum.legacy.decisions import upgrade_decisions
from padsum.storage import decode_with_checksum, path_exists, read_if_exists
from padsum.transport.proxy import Proxy, parse_proxy, select_proxy

SETTINGS_FILE_NAME = "site.toml"
DECISIONS_FILE_NAME = "decisions.json"
# Tells a site whose decisions have vanished from one that has never made any.
DECISIONS_MARKER_NAME = "has-decisions"
DECISIONS_MARKER = b"2"
DECISIONS_FORMAT_VERSION = 2
FORMAT_VERSION = 1
MAX_WORKER_COUNT = 1024


class VanishedDecisionsError(ConfigError):
    """The site has made a decision, but the file is missing."""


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
    min_cohort_size: int = 0
    training_workers: int = 8
    trainers: tuple[str, ...] | None = None
    datasets: dict[str, Path] = {}

    def __post_init__(self) -> None:
        check_format_version("version", self.version, FORMAT_VERSION, ConfigError)
        if self.proxy:
            parse_proxy(self.proxy, "", "proxy")
        check_range("min_cohort_size", self.min_cohort_size, 0, 65_536)
        check_range("training_workers", self.training_workers, 2, MAX_WORKER_COUNT)
        for trainer in self.trainers or ():
            if trainer != BUILTIN_TRAINER and not all(trainer.rpartition(":")):
                raise ConfigError(f"trainers has {trainer!r}; expected {BUILTIN_TRAINER!r} or a job's MODULE:NAME")
        _check_dataset_names(self.datasets)

    @property
    def has_restrictions(self) -> bool:
        return self.require_approval or self.min_cohort_size > 0 or self.trainers is not None

    def get_trainers(self, default_trainer: str) -> tuple[str, ...]:
        return (default_trainer,) if self.trainers is None else self.trainers

    def get_proxy(self) -> Proxy | None:
        return select_proxy(self.proxy, self.no_proxy)


def _check_dataset_names(names: Iterable[str]) -> None:
    for name in names:
        check_dataset_name("a data set's name", name)
        if name == DEFAULT_DATASET_NAME:
            raise ConfigError(f"the data set {name!r} is learning.data in node.toml; choose another name")
        if name in SiteSettings.__struct_fields__:
            raise ConfigError(f"{name} is a setting, and no data set's name; it belongs above the header [datasets]")


class JobDecision(msgspec.Struct, frozen=True):
    """`job` has the settings as they were shown, in the format of the release that has recorded them.

    `job_id` may also be the key of a feature statistic, or a subject that `hospital.restrictions` defines.
    """

    job_id: str
    approval_code: str
    is_approved: bool
    wall_time: float
    job: Table


class Consent(msgspec.Struct, frozen=True, forbid_unknown_fields=True, dict=True):
    """`decisions` only grows. With `has_unaccepted_limits`, an upgraded node.toml protects less than the defaults."""

    state: Literal["active", "paused", "left"] = "active"
    decisions: tuple[JobDecision, ...] = ()
    has_unaccepted_limits: bool = False
    paused_job_ids: tuple[str, ...] = ()

    @cached_property
    def _last_decisions(self) -> dict[str, JobDecision]:
        return {decision.job_id: decision for decision in self.decisions}

    def find_decision(self, job_id: str) -> JobDecision | None:
        return self._last_decisions.get(job_id)


class Decisions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`requires_approval` and `min_cohort_size` are the checksummed copies of the settings in site.toml."""

    consent: Consent = Consent()
    requires_approval: bool = False
    min_cohort_size: int = 0
    format_version: int = DECISIONS_FORMAT_VERSION


def get_dataset_directories(config: HospitalConfig, settings: SiteSettings) -> dict[str, Path]:
    """Return the site's data sets by name."""
    return ({} if config.learning.data is None else {DEFAULT_DATASET_NAME: config.learning.data}) | settings.datasets


def read_decisions(bundle_directory: Path) -> Decisions | None:
    """Return None if the site has made no decision. Raise ConfigError if its decisions are damaged or have vanished."""
    marker = read_if_exists(bundle_directory / DECISIONS_MARKER_NAME)
    content = read_if_exists(path := bundle_directory / DECISIONS_FILE_NAME)
    try:
        fields = None if content is None else decode_with_checksum(content, dict, msgspec.json)
        if fields is not None and fields.get("format_version") != 1:
            check_format_version(path, fields.get("format_version"), DECISIONS_FORMAT_VERSION, ConfigError)
        elif fields is not None or marker != DECISIONS_MARKER:
            fields = upgrade_decisions(bundle_directory, fields)
        if fields is not None:
            return msgspec.convert(fields, Decisions)
    except msgspec.DecodeError as error:
        raise ConfigError(f"{path} is damaged: {error}") from None
    if marker is not None:
        raise VanishedDecisionsError(
            f"{path} has vanished; restore it, or repeat any `padsum site refuse` and then run "
            "`padsum site resume`, `pause` or `leave`"
        )
    return None


def read_consent(bundle_directory: Path) -> Consent:
    return (read_decisions(bundle_directory) or Decisions()).consent


def read_site_settings(bundle_directory: Path) -> SiteSettings:
    """A missing key that has a checksummed copy takes its value, so only an explicit value lowers a protection."""
    table: Table = {}
    if path_exists(path := bundle_directory / SETTINGS_FILE_NAME) and not (table := read_table(path)):
        raise ConfigError(f"{path} is empty, and may have lost require_approval; restore or delete it")
    if not table.keys() >= {"require_approval", "min_cohort_size"}:
        with suppress(VanishedDecisionsError):  # `read_consent` reports it.
            copies = read_decisions(bundle_directory) or Decisions()
            table = {"require_approval": copies.requires_approval, "min_cohort_size": copies.min_cohort_size} | table
    if isinstance(datasets := table.get("datasets"), dict):
        # A setting that is appended to the file lands in this table, and the conversion's error would not name it.
        try:
            _check_dataset_names(datasets)
        except ConfigError as error:
            raise ConfigError(f"{path}: {error}") from None
    try:
        return convert_table(table, SiteSettings, path, bundle_directory)
    except ConfigError as error:
        # The value of a mistyped key may be the proxy's URL with its password.
        raise ConfigError(re.sub(r" = .*(@|://).*: ", ": ", str(error))) from None
