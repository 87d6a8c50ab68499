"""What a site's patients have left of their lifetime budgets. Only its administrator may see these counts."""

from collections.abc import Iterable, Mapping
from contextlib import suppress
from functools import cache
from operator import attrgetter
from pathlib import Path

import msgspec

from padsum.datasets.dataset import SPLIT_NAMES, DataError, DatasetManifest, map_array, read_manifest
from padsum.learning.privacy.accounting import calibrate_budget, compute_lifetime_limit
from padsum.learning.privacy.ledger import PrivacyLedger
from padsum.learning.privacy.lifetime import get_import_scope
from padsum.learning.privacy.selections import (
    Aliases,
    PatientHashes,
    collect_patients,
    compute_highest_cost,
    compute_patient_costs,
)
from padsum.learning.settings import LearningSettings


class DatasetBudget(msgspec.Struct, frozen=True):
    """`eligible_count` of the `patient_count` patients can still join a job of `epsilon`."""

    dataset: str
    has_stable_ids: bool
    patient_count: int
    eligible_count: int
    epsilon: float


class PatientBudgets:
    """A snapshot, which reads each selection and data set once."""

    def __init__(self, ledger: PrivacyLedger, settings: LearningSettings) -> None:
        self._accounts, self._lifetime_costs, self._settings = ledger.accounts, ledger.lifetime_costs, settings
        self._load_selection, self._read_patients = cache(ledger.selections.load_selection), cache(_read_patients)

    def compute_highest_costs(self, directories: Iterable[Path] = ()) -> tuple[float, float]:
        """Return the most that any patient has spent, without and with the reserved budgets.

        Only the data sets in `directories` tell which hashes are spellings of one ID.
        """
        accounts, getters = self._accounts.values(), [attrgetter(name) for name in ("spent_cost", "committed_cost")]
        costs = [compute_highest_cost(accounts, self._load_selection, get_cost) for get_cost in getters]
        for directory in directories:
            with suppress(DataError, OSError):
                manifest, hashes, aliases = self._read_patients(directory)
                if len(aliases.hashes):
                    for index, get_cost in enumerate(getters):
                        arguments = (
                            accounts,
                            self._load_selection,
                            manifest.patient_secret_id,
                            hashes,
                            get_cost,
                            aliases,
                        )
                        costs[index] = float(compute_patient_costs(*arguments).max(initial=costs[index]))
        return costs[0], costs[1]

    def count_job_patients(self, job_id: str) -> tuple[int | None, int | None]:
        """Return the number of patients in the import of the job's latest selection, and how many it leaves out."""
        selection_ids = list(self._accounts[job_id].selections) if job_id in self._accounts else []
        if not selection_ids or not selection_ids[-1] or (patients := self._load_selection(selection_ids[-1])) is None:
            return None, None
        return len(patients.hashes), int((~patients.is_selected).sum())

    def list_dataset_budgets(self, directories: Mapping[str, Path]) -> tuple[DatasetBudget, ...]:
        """A data set that cannot be read has none. The daemon reports why."""
        budgets: list[DatasetBudget] = []
        for name, directory in directories.items() if self._settings.privacy.enabled else ():
            with suppress(DataError, OSError):
                budgets += filter(None, [self._count_patients(name, directory)])
        return tuple(budgets)

    def _count_patients(self, name: str, directory: Path) -> DatasetBudget | None:
        manifest, keys, aliases = self._read_patients(directory)
        if not manifest.has_patients:
            return None
        secret_id, privacy = manifest.patient_secret_id, self._settings.privacy
        max_cost, eligible_count = compute_lifetime_limit(self._settings) - calibrate_budget(privacy), len(keys)
        if self._lifetime_costs.get_cost(get_import_scope(secret_id, manifest.revision)) > max_cost:
            eligible_count = 0
        elif secret_id:
            costs = compute_patient_costs(
                self._accounts.values(), self._load_selection, secret_id, keys, aliases=aliases
            )
            eligible_count = int((costs <= max_cost).sum())
        return DatasetBudget(name, bool(secret_id), len(keys), eligible_count, privacy.epsilon)


def _read_patients(directory: Path) -> tuple[DatasetManifest, PatientHashes, Aliases]:
    """Without stable IDs, the patients' numbers stand in for their hashes."""
    manifest = read_manifest(directory)
    array_name = "patient_hashes" if manifest.patient_secret_id else "patient_indices"
    return manifest, *collect_patients(
        (
            map_array(directory, manifest, split, array_name).astype("u8"),
            map_array(directory, manifest, split, "patient_aliases") if manifest.alias_count else None,
        )
        for split in (SPLIT_NAMES if manifest.has_patients else ())
    )
