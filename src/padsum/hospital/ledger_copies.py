"""The copies of a site's privacy ledger: one in the bundle outlives `data/`, and one in each data set outlives both.

The lifetime budget belongs to the patients, so a bundle takes over every ledger that covers its data sets.
"""

import logging
import os
import threading
from collections.abc import Collection, Container, Mapping, Set
from functools import partial
from pathlib import Path
from typing import Final

import msgspec
from msgspec.structs import replace

from padsum.config.nodes import HospitalConfig
from padsum.config.site import SiteSettings, get_dataset_directories, read_site_settings
from padsum.datasets.dataset import LEDGER_DIRECTORY_NAME
from padsum.errors import ConfigError, PadsumError
from padsum.hospital.other_ledgers import CopyReader, DatasetCopy, merge_foreign_account, merge_peer_account
from padsum.learning.cohorts import Membership
from padsum.learning.job import DEFAULT_DATASET_NAME
from padsum.learning.privacy.accounts import JobAccount, PatientSelection
from padsum.learning.privacy.added_fields import has_other_added_fields, replace_added_fields, write_added_fields
from padsum.learning.privacy.ledger import LEDGER_NAME, PrivacyLedger
from padsum.learning.settings import LearningSettings
from padsum.storage import create_directory, encode_with_checksum, path_exists, write_durably

BUNDLE_COPY_NAME: Final = "privacy-ledger-copy.json"

logger = logging.getLogger(__name__)


class _CopyWriter:
    """This hospital's copy in one data set."""

    def __init__(self, reader: CopyReader, copy: DatasetCopy, is_successor: bool) -> None:
        self.reader = reader
        self._is_successor = is_successor
        self.copy = copy
        self._directory = reader.directory
        self._lock = threading.Lock()

    def store_admissions(self, ledger: PrivacyLedger) -> None:
        if _list_admissions(ledger.accounts) != _list_admissions(self.copy.jobs):
            self.store_accounts(ledger)

    def store_accounts(self, ledger: PrivacyLedger) -> None:
        with self._lock:
            # `first_unproven_id` stays, since `cohort_ids` would look proven without it.
            jobs = {
                key: replace(item, assumed_budget=None, updated_budget=None, statistic_cost=None)
                for key, item in ledger.accounts.items()
            }
            if (copy := replace(self.copy, jobs=jobs)) == self.copy:
                return
            try:
                create_directory(self._directory)
                if self._is_successor and not path_exists(path := self._directory / copy.successor_marker_name):
                    write_durably(path, b"")
                ledger.selections.copy_selections(ledger.list_selection_ids(), self._directory)
                if has_other_added_fields(jobs, self.copy.jobs):
                    write_added_fields(self._directory / copy.file_name, jobs)
                stored = replace(copy, jobs={key: replace_added_fields(item) for key, item in jobs.items()})
                write_durably(self._directory / copy.file_name, encode_with_checksum(stored, msgspec.json))
            except OSError as error:
                raise OSError(error.errno, f"{error.strerror}: {_describe_write_need(self._directory)}") from error
            self.copy = copy


class _CoveringLedger(PrivacyLedger):
    """Also writes a data set's copy before a job's first upload from it, and all copies after a job and at a shutdown.

    Each copy has all of the site's jobs, because two data sets may have the same patients.
    """

    def __init__(self, config: HospitalConfig) -> None:
        super().__init__(*_get_ledger_arguments(config))
        self.former_hospital_ids: set[int] = set()
        self._config = config
        self._writers: dict[Path, _CopyWriter] = {}
        self._named_writers: dict[str, _CopyWriter] = {}
        # By job ID: the federations whose copies have had it open, if this process has learned of its cost from one.
        self._job_origins: dict[str, frozenset[str]] = {}
        # By job ID: the account before this process took over a job that another ID of this federation has open.
        self._replaced_accounts: dict[str, JobAccount] = {}
        for name, directory in list_dataset_directories(config).items():
            try:
                self.former_hospital_ids.update(self.adopt_copies(directory))
            except (PadsumError, OSError):
                # The daemon loads another data set only after `adopt_copies` has succeeded.
                if name == DEFAULT_DATASET_NAME:
                    raise
            else:
                self._named_writers[name] = self._writers[directory]
        self._copied_admissions = _list_admissions({})

    @property
    def has_unstored_changes(self) -> bool:
        return super().has_unstored_changes or self._copied_admissions != _list_admissions(self.accounts)

    def adopt_copies(self, dataset_directory: Path) -> Collection[int]:
        reader = CopyReader(self._config, dataset_directory / LEDGER_DIRECTORY_NAME)
        own, copies = reader.read_own_copy(), reader.read_other_copies()
        self.selections.add_source(reader.directory)
        known_ids = {(own.federation_id, key) for key in self._config.learning.former_hospital_ids}
        former_copies = [
            copy for copy in copies if copy.precedes(own) or (copy.federation_id, copy.hospital_id) in known_ids
        ]
        for copy in (own, *former_copies):
            self.merge_accounts(copy.jobs)
        self._merge_copies(reader, own, copies, frozenset(), Membership())
        self._writers.setdefault(dataset_directory, _CopyWriter(reader, own, bool(known_ids))).copy = own
        return {copy.hospital_id for copy in former_copies}

    def list_covered_datasets(self) -> list[str]:
        return list(self._named_writers)

    def refresh_copies(self, name: str, started_job_ids: Set[str], membership: Membership) -> None:
        if (writer := self._named_writers.get(name)) is not None:
            copies = writer.reader.read_other_copies()
            self._merge_copies(writer.reader, writer.copy, copies, started_job_ids, membership)
            self._release_rehearsal_jobs(writer.reader.rehearsal_ids, writer.copy.federation_id)

    def list_foreign_jobs(self) -> Collection[str]:
        return {
            job_id
            for writer in self._writers.values()
            for copy in writer.reader.read_other_copies()
            for job_id, account in copy.jobs.items()
            if account.state == "open" and copy.federation_id != writer.copy.federation_id
        }

    def name_datasets(self, directories: Mapping[str, Path]) -> None:
        self._named_writers = {name: self._writers[directory] for name, directory in directories.items()}

    def cover_dataset(self, name: str, job_id: str) -> None:
        if (writer := self._named_writers.get(name)) is not None:
            copied, account = writer.copy.jobs.get(job_id, JobAccount()), self.get_account(job_id)
            if _get_admission(copied) != _get_admission(account):
                writer.store_accounts(self)

    def store_changes(self) -> None:
        super().store_changes()
        self._copied_admissions = _list_admissions(self.accounts)
        for writer in self._named_writers.values():
            try:
                writer.store_admissions(self)
            except OSError as error:
                logger.error("cannot update a data set's copy of the privacy ledger: %s", error)

    def flush(self) -> None:
        super().flush()
        for writer in self._named_writers.values():
            if writer.copy.jobs:
                writer.store_accounts(self)

    def _merge_copies(
        self,
        reader: CopyReader,
        own: DatasetCopy,
        copies: list[DatasetCopy],
        started_job_ids: Set[str],
        membership: Membership,
    ) -> None:
        """The hospitals of a rehearsal admit each job before its first round, which is no cost to one another."""
        former_ids = {*self.former_hospital_ids, *self._config.learning.former_hospital_ids}
        peer_ids = {copy.hospital_id for copy in copies if copy.federation_id == own.federation_id} - former_ids
        have_peers_left = bool(membership.hospital_ids) and peer_ids.isdisjoint(membership.hospital_ids)
        peer_copies = [
            item for item in copies if item.federation_id == own.federation_id and item.hospital_id in peer_ids
        ]
        started_job_ids = started_job_ids - reader.list_rehearsed_jobs(peer_copies)
        with self._lock:
            earlier = {
                job_id: self.get_account(job_id)
                for copy in peer_copies
                for job_id, account in copy.jobs.items()
                if account.state == "open" and self.get_account(job_id).state == "seen"
            }
            self._merge_other_accounts(own, copies, peer_ids, started_job_ids, have_peers_left)
            self._replaced_accounts |= {
                job_id: account for job_id, account in earlier.items() if self.get_account(job_id).state == "closed"
            }

    def _merge_other_accounts(
        self,
        own: DatasetCopy,
        copies: list[DatasetCopy],
        peer_ids: Container[int],
        started_job_ids: Container[str],
        have_peers_left: bool,
    ) -> None:
        for copy in copies:
            if copy.federation_id != own.federation_id:
                self._record_origins(copy)
                self.restore_accounts({key: partial(merge_foreign_account, item) for key, item in copy.jobs.items()})
            elif copy.hospital_id in peer_ids:
                self.restore_accounts(
                    {
                        job_id: partial(merge_peer_account, account)
                        for job_id, account in copy.jobs.items()
                        if have_peers_left or account.state == "closed" or job_id in started_job_ids
                    }
                )

    def _record_origins(self, copy: DatasetCopy) -> None:
        for job_id, account in copy.jobs.items():
            if account.state == "open" and (job_id in self._job_origins or job_id not in self.accounts):
                self._job_origins[job_id] = self._job_origins.get(job_id, frozenset()) | {copy.federation_id}

    def _release_rehearsal_jobs(self, rehearsal_ids: frozenset[str], own_federation_id: str) -> None:
        """A rehearsal's copies count as any others until enough of its hospitals have written theirs."""
        with self._lock:
            while self._replaced_accounts and own_federation_id in rehearsal_ids:
                job_id, account = self._replaced_accounts.popitem()
                self.update_account(job_id, partial(_restore_account, account))
            for job_id, origins in self._job_origins.items():
                if origins <= rehearsal_ids and self.get_account(job_id).state == "uncertain":
                    self.update_account(job_id, lambda _: JobAccount("closed"))


def _restore_account(earlier: JobAccount, account: JobAccount) -> JobAccount:
    return replace(
        earlier, accepted=account.accepted, restore_count=account.restore_count, updated_budget=account.updated_budget
    )


def list_dataset_directories(config: HospitalConfig) -> dict[str, Path]:
    """Return only the default one while site.toml is unreadable. No daemon starts then, and the status says why."""
    try:
        return get_dataset_directories(config, read_site_settings(config.bundle_directory))
    except (ConfigError, OSError):
        return get_dataset_directories(config, SiteSettings())


def list_copy_directories(config: HospitalConfig) -> list[Path]:
    return [directory / LEDGER_DIRECTORY_NAME for directory in dict.fromkeys(list_dataset_directories(config).values())]


def open_ledger(config: HospitalConfig, includes_dataset: bool = True) -> PrivacyLedger:
    """Return the site's ledger. This writes nothing."""
    if includes_dataset:
        return _CoveringLedger(config)
    ledger = PrivacyLedger(*_get_ledger_arguments(config))
    for directory in list_copy_directories(config):
        ledger.selections.add_source(directory)
    return ledger


def add_former_ids(config: HospitalConfig) -> LearningSettings:
    """Return `config.learning`, with every ID under which a data set has taken part in this federation before."""
    former_ids = {*config.learning.former_hospital_ids, *_CoveringLedger(config).former_hospital_ids}
    return replace(config.learning, former_hospital_ids=tuple(sorted(former_ids)))


def check_copy_directory(config: HospitalConfig) -> None:
    for directory in list_copy_directories(config):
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


def _get_admission(account: JobAccount) -> tuple[str, float, dict[str, PatientSelection], bool]:
    return account.state, account.budget, account.selections, account.has_unknown_selection


def _list_admissions(accounts: Mapping[str, JobAccount]) -> dict[str, object]:
    return {job_id: _get_admission(account) for job_id, account in accounts.items() if account.state != "seen"}
