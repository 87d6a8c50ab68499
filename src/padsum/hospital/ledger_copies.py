"""The copies of a site's privacy ledger: one in the bundle outlives `data/`, and one in the data set outlives both.

The lifetime budget belongs to the patients, so a new bundle takes over every ledger that has covered its data set.
"""

import itertools
import os
import threading
from collections.abc import Mapping
from pathlib import Path
from typing import Final

import msgspec
from msgspec.structs import replace

from padsum.config.nodes import HospitalConfig, read_latest_roster
from padsum.datasets.dataset import LEDGER_DIRECTORY_NAME
from padsum.errors import PadsumError, check_format_version
from padsum.learning.privacy.accounts import JobAccount
from padsum.learning.privacy.ledger import FORMAT_VERSION, LEDGER_NAME, PrivacyLedger, StoredLedger, read_ledger_file
from padsum.learning.settings import LearningSettings
from padsum.storage import create_directory, encode_with_checksum, list_directory, path_exists, write_durably

BUNDLE_COPY_NAME: Final = "privacy-ledger-copy.json"


class _DatasetCopy(StoredLedger, forbid_unknown_fields=True):
    """The IDs below `next_hospital_id` had been issued in the federation when this hospital first used the data set."""

    federation_id: str
    hospital_id: int
    next_hospital_id: int

    @property
    def file_name(self) -> str:
        return f"{self.federation_id}-hospital-{self.hospital_id}.json"


class _CoveringLedger(PrivacyLedger):
    """Also writes the data set's copy: before a job's first upload, at its end, and at a shutdown."""

    def __init__(self, config: HospitalConfig, directory: Path) -> None:
        super().__init__(*_get_ledger_arguments(config))
        self._directory, self._copy_lock = directory, threading.Lock()
        self._copy, earlier_copies = _read_copies(config, directory)
        for copy in (self._copy, *earlier_copies):
            self.merge_accounts(copy.jobs)

    def store_changes(self) -> None:
        super().store_changes()
        if _list_admissions(self.accounts) != _list_admissions(self._copy.jobs):
            self._store_copy()

    def flush(self) -> None:
        super().flush()
        if self._copy.jobs and self._copy.jobs != self.accounts:
            self._store_copy()

    def _store_copy(self) -> None:
        with self._copy_lock:
            copy = replace(self._copy, jobs=dict(self.accounts))
            try:
                create_directory(self._directory)
                write_durably(self._directory / copy.file_name, encode_with_checksum(copy, msgspec.json))
            except OSError as error:
                raise OSError(error.errno, f"{error.strerror}: {_describe_write_need(self._directory)}") from error
            self._copy = copy


def get_copy_directory(config: HospitalConfig) -> Path | None:
    return config.learning.data and config.learning.data / LEDGER_DIRECTORY_NAME


def open_ledger(config: HospitalConfig, includes_dataset: bool = True) -> PrivacyLedger:
    """Return the site's ledger. This writes nothing."""
    if includes_dataset and (directory := get_copy_directory(config)):
        return _CoveringLedger(config, directory)
    return PrivacyLedger(*_get_ledger_arguments(config))


def add_former_ids(config: HospitalConfig) -> LearningSettings:
    """Return `config.learning`, with every ID under which the data set has taken part in this federation before."""
    if (directory := get_copy_directory(config)) is None:
        return config.learning
    own, earlier_copies = _read_copies(config, directory)
    found_ids = {copy.hospital_id for copy in earlier_copies if copy.federation_id == own.federation_id}
    return replace(
        config.learning, former_hospital_ids=tuple(sorted({*config.learning.former_hospital_ids, *found_ids}))
    )


def check_copy_directory(config: HospitalConfig) -> None:
    if (directory := get_copy_directory(config)) is not None:
        existing = next(filter(path_exists, (directory, directory.parent)), None)
        if existing is not None and not os.access(existing, os.W_OK | os.X_OK):
            raise PadsumError(_describe_write_need(directory))


def _describe_write_need(directory: Path) -> str:
    return (
        f"a job reads the data set only once {directory} records that; create that directory for the daemon's user, "
        "and mount it writable, or repeat `padsum install-service`"
    )


def _get_ledger_arguments(config: HospitalConfig) -> tuple[Path, Path, set[int]]:
    hospital_ids = {config.hospital_id, *config.learning.former_hospital_ids}
    return config.data_directory / LEDGER_NAME, config.bundle_directory / BUNDLE_COPY_NAME, hospital_ids


def _list_admissions(accounts: Mapping[str, JobAccount]) -> dict[str, tuple[str, float]]:
    return {job_id: (account.state, account.budget) for job_id, account in accounts.items() if account.state != "seen"}


def _read_copies(config: HospitalConfig, directory: Path) -> tuple[_DatasetCopy, list[_DatasetCopy]]:
    """Return this hospital's copy, which may be new, and those that it takes over.

    Real sites never share a data set. So a federation in which two hospitals have used it, although both were enrolled
    before either did, is a rehearsal, and its copies are not taken over.
    """
    next_hospital_id = read_latest_roster(config).roster.next_hospital_id
    own = _DatasetCopy(FORMAT_VERSION, {}, config.authority_public_key.hex()[:16], config.hospital_id, next_hospital_id)
    copies = {own.file_name: own}
    for path in list_directory(directory, "*.json"):
        copy = read_ledger_file(path, _DatasetCopy)
        check_format_version(path, copy.format_version, FORMAT_VERSION)
        copies[copy.file_name] = copy
    ordered = sorted(copies.values(), key=lambda copy: (copy.federation_id, copy.hospital_id))
    rehearsal_ids = {
        first.federation_id
        for first, second in itertools.pairwise(ordered)
        if first.federation_id == second.federation_id and second.hospital_id < first.next_hospital_id
    }
    own = copies.pop(own.file_name)
    return own, [copy for copy in copies.values() if copy.federation_id not in rehearsal_ids]
