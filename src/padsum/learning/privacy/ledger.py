"""A hospital's durable record of each job's privacy account."""

import threading
from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from typing import Final, TypeVar

import msgspec
from msgspec.structs import replace

from padsum.errors import PadsumError, check_format_version
from padsum.learning.privacy.accounts import JobAccount, merge_costs
from padsum.legacy.ledger import upgrade_ledger
from padsum.protocol.costs import Split
from padsum.storage import decode_with_checksum, encode_with_checksum, name_read_errors, write_durably

LEDGER_NAME: Final = "privacy-ledger.json"
FORMAT_VERSION: Final = 2

_EMPTY_ACCOUNT: Final = JobAccount()


class _Versioned(msgspec.Struct):
    format_version: int


class StoredLedger(_Versioned, forbid_unknown_fields=True):
    jobs: dict[str, JobAccount]


Stored = TypeVar("Stored", bound=_Versioned)


class PrivacyLedger:
    """`accounts` by job ID. A stored cost includes a reservation, and is never below what was charged.

    Each write goes to `path` and to `copy_path`, and either file replaces the other if that is lost or old. With
    `path=None` nothing is stored, which suits simulations only. `hospital_ids` are all that the site has had.

    `reserve_cost`, `store_changes` and `flush` write to disk; the other methods do no I/O.
    """

    def __init__(self, path: Path | None, copy_path: Path | None = None, hospital_ids: Collection[int] = ()) -> None:
        self._paths = [item for item in (path, copy_path) if item is not None]
        self._lock = threading.Lock()
        self._write_lock = threading.Lock()
        # Replaced as a whole, so that a reader needs no lock.
        self.accounts: Mapping[str, JobAccount] = {}
        self._reservations: dict[str, dict[Split, float]] = {}
        files = [_read_current_file(item) for item in self._paths]
        if path is not None and files[0] is None:
            self.merge_accounts(_read_earlier_ledger(path, hospital_ids))
        for accounts in files:
            self.merge_accounts(accounts or {})
        self._stored_accounts = self.accounts if all(item == self.accounts for item in files) else {}

    @property
    def has_unstored_changes(self) -> bool:
        return self._build_stored_accounts() != self._stored_accounts

    def get_account(self, job_id: str) -> JobAccount:
        return self.accounts.get(job_id, _EMPTY_ACCOUNT)

    def get_job_cost(self, split: Split, job_id: str) -> float:
        return self.get_account(job_id).get_cost(split)

    def get_lifetime_cost(self) -> float:
        return sum(account.spent_cost for account in self.accounts.values())

    def list_unprotected_jobs(self) -> list[str]:
        return [key for key, item in self.accounts.items() if item.is_unprotected or item.is_logged_unprotected]

    def update_account(self, job_id: str, change: Callable[[JobAccount], JobAccount]) -> None:
        """Apply `change` while no other thread changes any account. The next write stores the result."""
        with self._lock:
            if (account := change(self.get_account(job_id))) != self.get_account(job_id):
                self.accounts = {**self.accounts, job_id: account}

    def merge_accounts(self, accounts: Mapping[str, JobAccount]) -> None:
        for job_id, account in accounts.items():
            self.update_account(job_id, account.merge_copy)

    def reserve_cost(self, split: Split, job_id: str, required_cost: float, reserved_cost: float) -> None:
        """Unless `required_cost` is reserved already, durably reserve `reserved_cost`. A crash forfeits the rest."""
        spent_cost, reservations = self.get_job_cost(split, job_id), self._reservations.get(job_id, {})
        if spent_cost + required_cost > reservations.get(split, 0.0):
            self._reservations = self._reservations | {job_id: reservations | {split: spent_cost + reserved_cost}}
        self.store_changes()

    def charge_cost(self, split: Split, job_id: str, cost: float) -> bool:
        """Spend `cost` and return True if it is durably reserved."""
        with self._lock:
            account, stored = self.get_account(job_id), self._stored_accounts.get(job_id, _EMPTY_ACCOUNT)
            if (spent_cost := account.get_cost(split) + cost) > stored.costs.get(split, 0.0):
                return False
            self.accounts = {**self.accounts, job_id: replace(account, costs=account.costs | {split: spent_cost})}
            return True

    def store_changes(self) -> None:
        with self._write_lock:
            if (accounts := self._build_stored_accounts()) != self._stored_accounts:
                content = encode_with_checksum(StoredLedger(FORMAT_VERSION, accounts), msgspec.json)
                for path in self._paths:
                    write_durably(path, content)
                self._stored_accounts = accounts

    def flush(self) -> None:
        """Release the reservations for the next uploads. No `charge_cost` may overlap with this call."""
        self._reservations = {}
        self.store_changes()

    def _build_stored_accounts(self) -> dict[str, JobAccount]:
        accounts = dict(self.accounts)
        for job_id, costs in self._reservations.items():
            if (account := accounts.get(job_id, _EMPTY_ACCOUNT)).state != "closed":
                accounts[job_id] = replace(account, costs=merge_costs(account.costs, costs))
        return accounts


def read_ledger_file(path: Path, file_type: type[Stored]) -> Stored:
    try:
        with name_read_errors(path):
            return decode_with_checksum(path.read_bytes(), file_type, msgspec.json)
    except msgspec.DecodeError as error:
        raise _create_damage_error(path, error) from error


def _read_current_file(path: Path) -> dict[str, JobAccount] | None:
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
