"""A hospital's durable record of each job's privacy account."""

import threading
from collections.abc import Callable, Collection, Mapping, Set
from functools import cache, partial
from operator import attrgetter
from pathlib import Path
from typing import Final, TypeVar

import msgspec
from msgspec.structs import replace

from padsum.errors import PadsumError, check_format_version
from padsum.journaled_file import JournaledFile, get_journal_path, read_journal
from padsum.learning.cohorts import Membership
from padsum.learning.privacy.accounts import JobAccount, merge_costs
from padsum.learning.privacy.added_fields import (
    get_added_path,
    has_other_added_fields,
    read_added_fields,
    replace_added_fields,
    write_added_fields,
)
from padsum.learning.privacy.lifetime import LifetimeCosts
from padsum.learning.privacy.selections import SelectionStore, compute_highest_cost
from padsum.legacy.ledger import upgrade_ledger
from padsum.protocol.costs import Split
from padsum.storage import append_durably, decode_with_checksum, encode_with_checksum, name_read_errors, write_durably

LEDGER_NAME: Final = "privacy-ledger.json"
FORMAT_VERSION: Final = 2

_EMPTY_ACCOUNT: Final = JobAccount()
_get_commitment: Final = attrgetter("committed_cost", "secret_id", "selections")


class _Versioned(msgspec.Struct):
    format_version: int


class StoredLedger(_Versioned, forbid_unknown_fields=True):
    jobs: dict[str, JobAccount]


Stored = TypeVar("Stored", bound=_Versioned)


class PrivacyLedger:
    """`accounts` by job ID. A stored cost includes a reservation, and is never below what was charged.

    Each write goes to `path` and to `copy_path`, and either file replaces the other if that is lost or old. With
    `path=None` nothing is stored, which suits simulations only. `hospital_ids` are all that the site has had.

    `reserve_cost`, `cover_dataset`, `store_changes` and `flush` write to disk, and `get_lifetime_cost` reads the
    files of `selections`. `adopt_copies` and `refresh_copies` read other ledgers. The other methods do no I/O.
    """

    def __init__(self, path: Path | None, copy_path: Path | None = None, hospital_ids: Collection[int] = ()) -> None:
        self._paths = paths = [item for item in (path, copy_path) if item is not None]
        self._files = [JournaledFile(item, write_durably, append_durably) for item in paths]
        self._lock = threading.RLock()
        self._write_lock = threading.Lock()
        # Replaced as a whole, so that a reader needs no lock.
        self.accounts: Mapping[str, JobAccount] = {}
        self.lifetime_costs = LifetimeCosts()
        self.selections = SelectionStore(item.parent for item in paths)
        self._reservations: dict[str, dict[Split, float]] = {}
        self._changed_ids: set[str] = set()  # The jobs whose stored account may be outdated.
        files = [_read_current_file(item) for item in paths]
        if path is not None and files[0] is None:
            self.merge_accounts(_read_earlier_ledger(path, hospital_ids))
        for accounts in files:
            self.merge_accounts(accounts or {})
        self._stored_accounts = dict(self.accounts) if all(item == self.accounts for item in files) else {}

    @property
    def has_unstored_changes(self) -> bool:
        return bool(self._collect_changes())

    def get_account(self, job_id: str) -> JobAccount:
        return self.accounts.get(job_id, _EMPTY_ACCOUNT)

    def get_job_cost(self, split: Split, job_id: str) -> float:
        return self.get_account(job_id).get_cost(split)

    def get_lifetime_cost(self) -> float:
        """Return the most that any patient has spent."""
        return compute_highest_cost(self.accounts.values(), self.selections.load_selection, attrgetter("spent_cost"))

    def list_selection_ids(self) -> list[str]:
        """Return those that have a file."""
        return [key for account in self.accounts.values() for key in account.selections if key]

    def list_unprotected_jobs(self) -> list[str]:
        return [key for key, item in self.accounts.items() if item.may_be_unprotected]

    def update_account(self, job_id: str, change: Callable[[JobAccount], JobAccount]) -> None:
        """Apply `change` while no other thread changes any account. The next write stores the result."""
        self.update_accounts({job_id: change})

    def update_accounts(self, changes: Mapping[str, Callable[[JobAccount], JobAccount]]) -> None:
        with self._lock:
            pairs = {key: (self.get_account(key), change(self.get_account(key))) for key, change in changes.items()}
            if changed := {job_id: new for job_id, (old, new) in pairs.items() if new != old}:
                self.accounts = {**self.accounts, **changed}
                self._changed_ids.update(changed)
            if any(_get_commitment(new) != _get_commitment(old) for old, new in pairs.values() if new is not old):
                self.lifetime_costs = LifetimeCosts(self.accounts.values())

    def restore_accounts(self, changes: Mapping[str, Callable[[JobAccount], JobAccount]]) -> None:
        """Apply what the log or another copy knows. If that raises a cost, each open job needs a new admission."""
        with self._lock:
            earlier = self.accounts
            self.update_accounts(changes)
            if earlier and any(self.get_account(key).may_exceed(earlier.get(key, _EMPTY_ACCOUNT)) for key in changes):
                self.update_accounts(dict.fromkeys(self.accounts, JobAccount.expire_admissions))

    def merge_accounts(self, accounts: Mapping[str, JobAccount]) -> None:
        self.restore_accounts({job_id: account.merge_copy for job_id, account in accounts.items()})

    def reserve_cost(self, split: Split, job_id: str, required_cost: float, reserved_cost: float) -> None:
        """Unless `required_cost` is reserved already, durably reserve `reserved_cost`. A crash forfeits the rest.

        A job whose account is stored does not wait for another job's write.
        """
        with self._lock:
            spent_cost, reservations = self.get_job_cost(split, job_id), self._reservations.setdefault(job_id, {})
            if spent_cost + required_cost > reservations.get(split, 0.0):
                reservations[split] = spent_cost + reserved_cost
                self._changed_ids.add(job_id)
            is_stored = self._add_reservations(job_id) == self._stored_accounts.get(job_id)
        if not is_stored:
            self._write_changes()

    def adopt_copies(self, dataset_directory: Path) -> Collection[int]:
        """Take over the ledgers in a data set, if this ledger keeps copies there. Return their hospital IDs."""
        return ()

    def name_datasets(self, directories: Mapping[str, Path]) -> None:
        """Set the data sets for `cover_dataset`, after `adopt_copies` of each."""

    def list_covered_datasets(self) -> list[str]:
        """Return the names of the data sets in which this ledger keeps a copy."""
        return []

    def refresh_copies(self, name: str, started_job_ids: Set[str], membership: Membership) -> None:
        """Take over the other ledgers in the data set `name` again, if this ledger keeps a copy there."""

    def list_foreign_jobs(self) -> Collection[str]:
        """Return the jobs that another federation has open on one of the data sets."""
        return ()

    def cover_dataset(self, name: str, job_id: str) -> None:
        """Durably record the job's admission in the data set `name`, if this ledger keeps a copy there."""

    def charge_cost(self, split: Split, job_id: str, cost: float) -> bool:
        """Spend `cost` and return True if it is durably reserved."""
        with self._lock:
            account, stored = self.get_account(job_id), self._stored_accounts.get(job_id, _EMPTY_ACCOUNT)
            spent_cost = account.get_cost(split) + cost
            if account.state == "closed" or spent_cost > stored.costs.get(split, 0.0):
                return False
            self.update_account(job_id, lambda old: replace(old, costs=old.costs | {split: spent_cost}))
            return True

    def store_changes(self) -> None:
        self._write_changes()

    def flush(self) -> None:
        """Release the reservations for the next uploads. No `charge_cost` may overlap with this call."""
        with self._lock:
            self._changed_ids.update(self._reservations)
            self._reservations = {}
        self.store_changes()

    def _write_changes(self) -> None:
        """All changes that arrive during one write share the next."""
        with self._write_lock:
            if not (changes := self._collect_changes()):
                return
            stored, accounts = self._stored_accounts, self._stored_accounts | changes
            encode_snapshot = cache(partial(_encode_accounts, accounts))
            is_monotone = all(item.merge_copy(stored.get(job_id, item)) == item for job_id, item in changes.items())
            if has_other_added_fields(changes, stored):
                for path in self._paths:
                    write_added_fields(path, accounts)
            for file in self._files:
                if is_monotone:
                    file.write_change(_encode_accounts(changes), encode_snapshot)
                else:
                    file.write_snapshot(encode_snapshot())
            with self._lock:
                self._stored_accounts = accounts
                self._changed_ids.update(changes)  # One may have returned to its earlier value during the write.

    def _collect_changes(self) -> dict[str, JobAccount]:
        with self._lock:
            accounts = {job_id: self._add_reservations(job_id) for job_id in sorted(self._changed_ids)}
            stored = self._stored_accounts
            changes = {job_id: item for job_id, item in accounts.items() if item != stored.get(job_id, _EMPTY_ACCOUNT)}
            self._changed_ids = set(changes)
            return changes

    def _add_reservations(self, job_id: str) -> JobAccount:
        account, costs = self.get_account(job_id), self._reservations.get(job_id)
        if not costs or account.state == "closed":
            return account
        return replace(account, costs=merge_costs(account.costs, costs))


def _encode_accounts(accounts: dict[str, JobAccount]) -> bytes:
    jobs = {job_id: replace_added_fields(item) for job_id, item in accounts.items()}
    return encode_with_checksum(StoredLedger(FORMAT_VERSION, jobs), msgspec.json)


def read_ledger_file(path: Path, file_type: type[Stored]) -> Stored:
    try:
        with name_read_errors(path):
            return decode_with_checksum(path.read_bytes(), file_type, msgspec.json)
    except msgspec.DecodeError as error:
        raise _create_damage_error(path, error) from error


def _read_current_file(path: Path) -> dict[str, JobAccount] | None:
    """Return the snapshot at `path` with its journal, or None without either."""
    lines, accounts = read_journal(path), _read_snapshot(path)
    for line in lines:
        try:
            changes = decode_with_checksum(line, StoredLedger, msgspec.json).jobs
        except msgspec.DecodeError as error:
            raise _create_damage_error(get_journal_path(path), error) from error
        accounts = accounts or {}
        accounts |= {job_id: item.merge_copy(accounts.get(job_id, item)) for job_id, item in changes.items()}
    return accounts and complete_accounts(path, accounts)


def complete_accounts(path: Path, accounts: Mapping[str, JobAccount]) -> dict[str, JobAccount]:
    """Return `accounts`, which are those of the ledger at `path`, with the added fields beside it."""
    try:
        return read_added_fields(path, accounts)
    except msgspec.DecodeError as error:
        raise _create_damage_error(get_added_path(path), error) from error


def _read_snapshot(path: Path) -> dict[str, JobAccount] | None:
    """Return None if the file is missing, or of an earlier release."""
    try:
        version = read_ledger_file(path, _Versioned).format_version
    except FileNotFoundError:
        return None
    if version == 1:
        return None
    check_format_version(path, version, FORMAT_VERSION)
    return read_ledger_file(path, StoredLedger).jobs


def _read_earlier_ledger(path: Path, hospital_ids: Collection[int]) -> dict[str, JobAccount]:
    try:
        return msgspec.convert(upgrade_ledger(path, hospital_ids), dict[str, JobAccount])
    except msgspec.DecodeError as error:
        raise _create_damage_error(path, error) from error


def _create_damage_error(path: Path, error: Exception) -> PadsumError:
    return PadsumError(f"cannot read the privacy ledger {path}: {error}; restore or delete it")
