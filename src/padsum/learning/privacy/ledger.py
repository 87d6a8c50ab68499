"""A hospital's own record of the privacy cost that it has spent, and of the job revisions that it has accepted."""

import threading
from pathlib import Path
from typing import Final, TypeAlias

import msgspec

from padsum.errors import PadsumError, check_format_version
from padsum.learning.progress import SPLITS
from padsum.learning.signed_job import Amount, Count, Split
from padsum.storage import decode_with_checksum, encode_with_checksum, write_durably

FORMAT_VERSION: Final = 1

_Costs: TypeAlias = dict[tuple[Split, str], float]


class JobRevision(msgspec.Struct, frozen=True):
    """`digest` is that of the signed statement. `job_number` is 0 if the statement has none."""

    revision: Count
    digest: str
    job_number: Count


class _Versioned(msgspec.Struct):
    format_version: int


class _StoredLedger(_Versioned, forbid_unknown_fields=True):
    costs: dict[Split, dict[str, Amount]] = {}
    revisions: dict[str, JobRevision] = {}


class PrivacyLedger:
    """Spent cost by split and job ID. The stored value is a reservation that is never below what was charged.

    `reserve_cost`, `store_changes` and `flush` write to disk; the other methods do no I/O. With `path=None` nothing is
    stored, which suits simulations only.
    """

    def __init__(self, path: Path | None) -> None:
        self._path = path
        self._lock = threading.Lock()
        self._write_lock = threading.Lock()
        stored = _read_ledger(path) if path is not None and path.exists() else _StoredLedger(FORMAT_VERSION)
        self._reserved = {(split, key): cost for split, costs in stored.costs.items() for key, cost in costs.items()}
        self._spent = dict(self._reserved)
        self._stored_revisions = stored.revisions
        self.revisions = dict(stored.revisions)

    @property
    def has_unstored_changes(self) -> bool:
        return bool(self._list_unreserved_costs()) or self.revisions != self._stored_revisions

    def get_job_cost(self, split: Split, job_id: str) -> float:
        return self._spent.get((split, job_id), 0.0)

    def get_lifetime_cost(self, excluded_job_id: str = "") -> float:
        """Add up each job's most expensive split, since a new import can give a patient another split in each job."""
        with self._lock:
            return sum(cost for job_id, cost in self._get_highest_costs().items() if job_id != excluded_job_id)

    def merge_splits(self) -> None:
        """Raise each split to its job's most expensive one, which covers any patient who changes the split now."""
        with self._lock:
            self._spent = {(split, key): cost for key, cost in self._get_highest_costs().items() for split in SPLITS}

    def raise_job_cost(self, split: Split, job_id: str, cost: float) -> None:
        """Make the spent cost at least `cost`. The next write stores it."""
        with self._lock:
            self._spent[split, job_id] = max(self.get_job_cost(split, job_id), cost)

    def reserve_cost(self, split: Split, job_id: str, required_cost: float, reserved_cost: float) -> None:
        """Unless `required_cost` is reserved already, durably reserve `reserved_cost`. A crash forfeits the rest."""
        spent_cost = self.get_job_cost(split, job_id)
        is_reserved = spent_cost + required_cost <= self._reserved.get((split, job_id), 0.0)
        self._store_costs({} if is_reserved else {(split, job_id): spent_cost + reserved_cost})

    def charge_cost(self, split: Split, job_id: str, cost: float) -> bool:
        """Spend `cost` and return True if it is durably reserved."""
        with self._lock:
            spent_cost = self.get_job_cost(split, job_id) + cost
            if spent_cost > self._reserved.get((split, job_id), 0.0):
                return False
            self._spent[split, job_id] = spent_cost
            return True

    def store_changes(self) -> None:
        """Store raised costs and new revisions, and keep the reservations."""
        self._store_costs({})

    def flush(self) -> None:
        """Release the unused reservations. No `charge_cost` may overlap with this call."""
        with self._write_lock:
            if self._spent != self._reserved or self.has_unstored_changes:
                self._write_file(dict(self._spent))

    def _get_highest_costs(self) -> dict[str, float]:
        costs: dict[str, float] = {}
        for (_, job_id), cost in self._spent.items():
            costs[job_id] = max(costs.get(job_id, 0.0), cost)
        return costs

    def _list_unreserved_costs(self) -> _Costs:
        with self._lock:
            return {key: cost for key, cost in self._spent.items() if cost > self._reserved.get(key, 0.0)}

    def _store_costs(self, reservations: _Costs) -> None:
        with self._write_lock:
            if reservations or self.has_unstored_changes:
                costs = self._reserved | self._list_unreserved_costs()
                self._write_file(costs | {key: max(cost, costs.get(key, 0.0)) for key, cost in reservations.items()})

    def _write_file(self, costs: _Costs) -> None:
        stored = _StoredLedger(FORMAT_VERSION, {}, dict(self.revisions))
        if self._path is not None:
            for (split, job_id), cost in costs.items():
                stored.costs.setdefault(split, {})[job_id] = cost
            write_durably(self._path, encode_with_checksum(stored, msgspec.json))
        self._reserved, self._stored_revisions = costs, stored.revisions


def _read_ledger(path: Path) -> _StoredLedger:
    data = path.read_bytes()
    try:
        check_format_version(path, decode_with_checksum(data, _Versioned, msgspec.json).format_version, FORMAT_VERSION)
        return decode_with_checksum(data, _StoredLedger, msgspec.json)
    except msgspec.DecodeError as error:
        raise PadsumError(f"cannot read the privacy ledger {path}: {error}; restore or delete it") from error
