"""Keeps a running hospital's named data sets loaded, as its settings and the imports change."""

import asyncio
import logging
from collections.abc import Callable, Mapping
from pathlib import Path

from padsum.clock import get_monotonic_time
from padsum.datasets.dataset import Dataset, load_dataset, read_manifest
from padsum.datasets.earlier_imports import UNCONFIRMED_NEGATIVES_MESSAGE, has_unreported_negatives
from padsum.datasets.integrity import IntegrityCheck
from padsum.errors import PadsumError
from padsum.learning.job import DEFAULT_DATASET_NAME, describe_dataset
from padsum.learning.plugins.messages import pin_files
from padsum.learning.privacy.lifetime import get_import_scope
from padsum.learning.site import LearningSite
from padsum.tasks import wait_for_event

CHECK_INTERVAL_S = 2.0
# A damaged data set is read again and again, which may take this share of the time.
_MAX_RETRY_TIME_SHARE = 0.05

logger = logging.getLogger(__name__)


class DatasetCatalog:
    """Sets the data sets of `site`, and then calls `handle_change`. Jobs and names share a directory's one copy."""

    def __init__(self, site: LearningSite, directories: Mapping[str, Path], handle_change: Callable[[], None]) -> None:
        """Raise if the default data set cannot be loaded. The problem of any other stops only its own jobs."""
        self._site = site
        self._handle_change = handle_change
        self._directories: Mapping[str, Path] = {}
        self._checks: dict[Path, IntegrityCheck] = {}
        self._problems: dict[Path, str] = {}
        self._retry_times: dict[Path, float] = {}
        self._has_changed = asyncio.Event()
        if (directory := directories.get(DEFAULT_DATASET_NAME)) is not None:
            self._load_import(directory)
        for directory in directories.values():
            self._check_directory(directory)
        self.set_directories(directories)

    def list_problems(self) -> list[str]:
        problems = ((name, self._describe_problem(directory)) for name, directory in self._directories.items())
        return [f"{describe_dataset(name)}: {problem}" for name, problem in problems if problem]

    def set_directories(self, directories: Mapping[str, Path]) -> None:
        """A name that `directories` lacks is withdrawn at once."""
        if directories != self._directories:
            self._directories = directories
            self._publish_datasets()
            self._has_changed.set()

    async def run(self) -> None:
        while True:
            await wait_for_event(self._has_changed, CHECK_INTERVAL_S if self._directories else None)
            self._has_changed.clear()
            directories = dict.fromkeys(self._directories.values())
            if self._checks.keys() - directories:
                checks = {key: item for key, item in self._checks.items() if key in directories}
                await asyncio.to_thread(self._set_checks, checks)
            for directory in directories:
                if await asyncio.to_thread(self._check_directory, directory):
                    self._publish_datasets()

    def _describe_problem(self, directory: Path) -> str | None:
        if (check := self._checks.get(directory)) is None or directory in self._problems:
            return self._problems.get(directory)
        if has_unreported_negatives(check.dataset):
            return check.damage or f"{directory} {UNCONFIRMED_NEGATIVES_MESSAGE}"
        return check.damage

    def _publish_datasets(self) -> None:
        datasets, site = {key: check.dataset for key, check in self._checks.items()}, self._site
        loaded = {name: directory for name, directory in self._directories.items() if directory in datasets}
        site.budget.ledger.name_datasets(loaded)
        site.integrity_checks = tuple(self._checks.values())
        site.datasets = {name: datasets[directory] for name, directory in loaded.items()}
        site.budget.dataset_scopes = {
            name: get_import_scope(item.patient_secret_id, item.revision) for name, item in site.datasets.items()
        }
        site.unavailable_datasets = self._directories.keys() - loaded.keys()
        self._handle_change()

    def _check_directory(self, directory: Path) -> bool:
        """Return whether the loaded import has changed. After an error it stays in use, unless it is damaged."""
        started_at, check = get_monotonic_time(), self._checks.get(directory)
        if check is not None and not check.verify_arrays(()):
            logger.error("withdrawing a data set: %s", check.damage)
            self._problems[directory] = check.damage
            self._set_checks({key: item for key, item in self._checks.items() if key != directory})
            return True
        if started_at < self._retry_times.get(directory, started_at):
            return False
        try:
            if is_new := check is None or not _is_current(check.dataset, directory):
                self._load_import(directory)
        except (PadsumError, OSError) as error:
            if str(error) != self._problems.get(directory):
                logger.error("cannot load a data set: %s", error)
            self._problems[directory] = str(error)
            self._retry_times[directory] = started_at + (get_monotonic_time() - started_at) / _MAX_RETRY_TIME_SHARE
            return False
        self._problems.pop(directory, None)
        return is_new

    def _load_import(self, directory: Path) -> None:
        dataset, site = load_dataset(directory), self._site
        if new_ids := set(site.budget.ledger.adopt_copies(directory)) - set(site.settings.former_hospital_ids):
            raise PadsumError(
                f"{directory} has taken part as hospital_ids={sorted(new_ids)}; restart the hospital, so that it "
                "learns their privacy costs"
            )
        self._set_checks(self._checks | {directory: IntegrityCheck(directory, dataset)})

    def _set_checks(self, checks: dict[Path, IntegrityCheck]) -> None:
        pin_files(check.dataset for check in checks.values())
        self._checks = checks


def _is_current(dataset: Dataset, directory: Path) -> bool:
    """`padsum data upgrade --confirm-negatives` changes only the selection."""
    manifest = read_manifest(directory)
    return (dataset.revision, dataset.selection) == (manifest.revision, manifest.selection)
