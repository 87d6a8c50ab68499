"""The private side of the lifetime budget: which patients each job has read, and what that has cost each of them."""

import logging
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Final, Literal, NamedTuple, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.learning.privacy.accounts import JobAccount
from padsum.storage import (
    create_directory,
    decode_with_checksum,
    encode_with_checksum,
    list_directory,
    read_if_exists,
    write_durably,
)

DIRECTORY_NAME: Final = "patient-selections"

PatientHashes: TypeAlias = NDArray[np.uint64]

logger = logging.getLogger(__name__)


@dataclass(frozen=True, eq=False)
class SelectedPatients:
    """`hashes` are the sorted ones of a whole import, so that no size or duration depends on `is_selected`."""

    selection_id: str
    hashes: PatientHashes = field(repr=False)
    is_selected: NDArray[np.bool_] = field(repr=False)

    def match_hashes(self, hashes: PatientHashes) -> NDArray[np.bool_]:
        """Return whether each of `hashes` is that of a selected patient."""
        return self.match_indices(self.find_indices(hashes))

    def find_indices(self, hashes: PatientHashes) -> NDArray[np.intp]:
        """Return the index of each of `hashes` in `self.hashes`, or -1."""
        return _find_indices(self.hashes, hashes)

    def match_indices(self, indices: NDArray[np.intp]) -> NDArray[np.bool_]:
        return np.append(self.is_selected, False)[indices]


class Aliases(NamedTuple):
    """Further sorted `hashes` that a selection may have for the patients with `patient_indices`.

    Unless `is_complete`, the import is from 0.5.0, and any hash may be that of another spelling of a patient's ID.
    """

    hashes: PatientHashes = np.empty(0, np.uint64)
    patient_indices: NDArray[np.intp] = np.empty(0, np.intp)
    is_complete: bool = True


NO_ALIASES: Final = Aliases()

SelectionLoader: TypeAlias = Callable[[str], SelectedPatients | None]


class _StoredSelection(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    format_version: Literal[1]
    selection_id: str
    hashes: bytes
    is_selected: bytes


class SelectionStore:
    """One file per selection, which never changes, beside each copy of the ledger.

    `add_selection` writes beside the copies in `ledger_directories`. Without any, as in a simulation, it writes none.
    """

    def __init__(self, ledger_directories: Iterable[Path]) -> None:
        self._own_directories = tuple(ledger_directories)
        self._directories = self._own_directories
        self._unstored: dict[str, SelectedPatients] = {}

    def add_source(self, ledger_directory: Path) -> None:
        if ledger_directory not in self._directories:
            self._directories += (ledger_directory,)

    def add_selection(self, patients: SelectedPatients, earlier_ids: Collection[str]) -> None:
        """Durably store `patients`, and restore the lost copies of the selections with `earlier_ids`."""
        if not self._own_directories:
            self._unstored[patients.selection_id] = patients
        for directory in self._own_directories:
            _write_selection(directory, patients)
            self.copy_selections(earlier_ids, directory)

    def copy_selections(self, selection_ids: Collection[str], ledger_directory: Path) -> None:
        """Durably add those that `ledger_directory` lacks."""
        names = {path.name for path in list_directory(ledger_directory / DIRECTORY_NAME)} if selection_ids else ()
        missing_ids = (key for key in selection_ids if _get_path(ledger_directory, key).name not in names)
        for patients in filter(None, map(self.load_selection, missing_ids)):
            _write_selection(ledger_directory, patients)

    def load_selection(self, selection_id: str) -> SelectedPatients | None:
        """Return None if every copy is lost or damaged."""
        for directory in self._directories:
            if (content := read_if_exists(path := _get_path(directory, selection_id))) is None:
                continue
            try:
                stored = decode_with_checksum(content, _StoredSelection, msgspec.msgpack)
            except msgspec.DecodeError as error:
                logger.warning("%s is damaged: %s", path, error)
                continue
            if stored.selection_id == selection_id:
                hashes = np.frombuffer(stored.hashes, "<u8")
                is_selected = np.unpackbits(np.frombuffer(stored.is_selected, np.uint8), count=len(hashes))
                return SelectedPatients(selection_id, hashes, is_selected.astype(bool))
        return self._unstored.get(selection_id)


def _get_path(ledger_directory: Path, selection_id: str) -> Path:
    return ledger_directory / DIRECTORY_NAME / f"{selection_id}.msgpack"


def _write_selection(ledger_directory: Path, patients: SelectedPatients) -> None:
    hashes, is_selected = patients.hashes.astype("<u8").tobytes(), np.packbits(patients.is_selected).tobytes()
    content = encode_with_checksum(_StoredSelection(1, patients.selection_id, hashes, is_selected), msgspec.msgpack)
    create_directory(ledger_directory / DIRECTORY_NAME)
    write_durably(_get_path(ledger_directory, patients.selection_id), content)


def join_hashes(arrays: Iterable[PatientHashes]) -> PatientHashes:
    """Return the distinct values in ascending order. `np.unique` takes several times as long."""
    hashes = np.sort(np.concatenate([np.empty(0, np.uint64), *arrays]))
    return np.concatenate([hashes[:1], hashes[1:][hashes[1:] != hashes[:-1]]])


def collect_patients(splits: Iterable[tuple[PatientHashes, PatientHashes | None]]) -> tuple[PatientHashes, Aliases]:
    """Return the distinct patients of each split's `Examples.patient_hashes` and `Examples.patient_aliases`."""
    splits = list(splits)
    hashes = join_hashes(row_hashes for row_hashes, _ in splits)
    parts = [NO_ALIASES]
    for row_hashes, row_aliases in splits:
        if row_aliases is not None:
            split_hashes, rows = np.unique(row_hashes, return_index=True)
            is_alias = (values := row_aliases[rows]) != 0
            parts.append(Aliases(values[is_alias], np.searchsorted(hashes, split_hashes).repeat(is_alias.sum(axis=1))))
    alias_hashes = np.concatenate([part.hashes for part in parts])
    patient_indices = np.concatenate([part.patient_indices for part in parts])
    is_complete = all(row_aliases is not None for _, row_aliases in splits)
    order = np.argsort(alias_hashes)
    return hashes, Aliases(alias_hashes[order], patient_indices[order], is_complete)


def _find_indices(sorted_hashes: PatientHashes, hashes: PatientHashes) -> NDArray[np.intp]:
    if not len(sorted_hashes):
        return np.full(len(hashes), -1, np.intp)
    indices = np.searchsorted(sorted_hashes, hashes)
    return np.where(sorted_hashes.take(indices, mode="clip") == hashes, indices, -1)


def compute_patient_costs(
    accounts: Iterable[JobAccount],
    load_selection: SelectionLoader,
    secret_id: str,
    hashes: PatientHashes,
    get_cost: Callable[[JobAccount], float] = lambda account: account.committed_cost,
    aliases: Aliases = NO_ALIASES,
) -> NDArray[np.float64]:
    """Return what `accounts` have cost each patient of `hashes`, whose secret has `secret_id`.

    A job counts for every patient unless all of its selections are known and have that secret. Otherwise it counts for
    a patient up to the highest budget of a selection with that patient. A selection that has one patient under k hashes
    costs them k² times as much. No value depends on another patient.
    """
    costs = np.zeros(len(hashes))
    # The search takes most of the time, and successive jobs usually have the same import.
    searched_hashes, indices, alias_indices = hashes, np.arange(len(hashes)), np.full(len(hashes), -1)
    for account in accounts:
        selections = list(map(load_selection, account.selections)) if account.secret_id == secret_id else [None]
        job_costs = np.full(len(hashes), get_cost(account) if None in selections else 0.0)
        for patients in filter(None, selections):
            if not np.array_equal(patients.hashes, searched_hashes):
                searched_hashes, indices = patients.hashes, patients.find_indices(hashes)
                alias_indices = _find_indices(aliases.hashes, patients.hashes)
            alias_patients = aliases.patient_indices[alias_indices[patients.is_selected & (alias_indices >= 0)]]
            counts = patients.match_indices(indices) + np.bincount(alias_patients, minlength=len(hashes))
            counts += (indices < 0) & (not aliases.is_complete)
            cost = min(account.selections[patients.selection_id].budget, get_cost(account))
            job_costs = np.maximum(job_costs, cost * counts * counts)
        costs += job_costs
    return costs


def compute_highest_cost(
    accounts: Collection[JobAccount], load_selection: SelectionLoader, get_cost: Callable[[JobAccount], float]
) -> float:
    """Return a bound on the cost of any patient, also of one whom no current import has."""
    cost = sum(get_cost(account) for account in accounts if not account.secret_id)
    for secret_id in sorted({account.secret_id for account in accounts} - {""}):
        group = [account for account in accounts if account.secret_id == secret_id]
        selections = filter(None, (load_selection(key) for account in group for key in account.selections))
        imports = [np.zeros(1, np.uint64)]  # This hash stands for the patients whom only a lost selection had.
        for patients in selections:
            if not np.array_equal(patients.hashes, imports[-1]):
                imports.append(patients.hashes)
        hashes = join_hashes(imports)
        cost += float(compute_patient_costs(group, load_selection, secret_id, hashes, get_cost).max())
    return cost
