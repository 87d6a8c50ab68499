"""A hospital's own record of the privacy cost that it has spent, and of the job revisions that it has accepted."""

import math
import threading
from pathlib import Path
from typing import Final, TypeAlias

import msgspec

from padsum.errors import PadsumError, check_format_version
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
    federation_costs: dict[Split, dict[str, Amount]] = {}
    unsigned_costs: dict[str, Amount] = {}
    centering_costs: dict[str, Amount] = {}
    unprotected_job_ids: tuple[str, ...] = ()
    summed_costs: dict[str, Amount] = {}


class PrivacyLedger:
    """Spent cost by split and job ID. The stored value is a reservation that is never below what was charged.

    A federation cost is the highest that any hospital can have spent, as far as this one has seen. After a forced
    recovery it replaces what the log has lost. `unsigned_costs` are this hospital's, by job ID, if no valid signature
    bounds them. They count only while the model claims them, so that no coordinator can spend a lifetime budget.
    `centering_costs` bound the centering rounds' part of the train cost, for each job that has gone on to training.
    `unprotected_job_ids` are the jobs without privacy that have read this hospital's records, which no cost describes.
    `summed_costs` are a patient's highest cost in each stored job that `has_additive_splits`, and 0 for other jobs.

    `reserve_cost`, `record_unprotected_job`, `store_changes` and `flush` write to disk; the other methods do no I/O.
    With `path=None` nothing is stored, which suits simulations only.
    """

    def __init__(self, path: Path | None) -> None:
        self._path = path
        self._lock = threading.Lock()
        self._write_lock = threading.Lock()
        stored = _read_ledger(path) if path is not None and path.exists() else _StoredLedger(FORMAT_VERSION)
        self._reserved = _flatten_costs(stored.costs)
        self._spent = dict(self._reserved)
        self._federation_costs = _flatten_costs(stored.federation_costs)
        self._budgets: dict[str, float] = {}
        self._stored = stored
        self.revisions = dict(stored.revisions)
        self.unsigned_costs = dict(stored.unsigned_costs)
        self.centering_costs = dict(stored.centering_costs)
        self.unprotected_job_ids = stored.unprotected_job_ids
        self.summed_costs = dict(stored.summed_costs)

    @property
    def has_unstored_changes(self) -> bool:
        """Federation costs rise with every round, and are stored only together with another change."""
        stored = self._stored.revisions, self._stored.unsigned_costs, self._stored.centering_costs
        current = self.revisions, self.unsigned_costs, self.centering_costs
        has_new_job = self.unprotected_job_ids != self._stored.unprotected_job_ids
        has_new_sum = self.summed_costs != self._stored.summed_costs
        return bool(self._list_unreserved_costs()) or current != stored or has_new_job or has_new_sum

    def get_job_cost(self, split: Split, job_id: str) -> float:
        return self._spent.get((split, job_id), 0.0)

    def get_federation_cost(self, split: Split, job_id: str) -> float:
        return max(self._federation_costs.get((split, job_id), 0.0), self.get_job_cost(split, job_id))

    def get_stored_centering_cost(self, job_id: str) -> float:
        return self._stored.centering_costs.get(job_id, math.inf)

    def list_highest_costs(self) -> dict[str, float]:
        """Return the cost of each job's most expensive split, by job ID."""
        costs = dict(self.unsigned_costs)
        costs |= {job_id: cost for job_id, cost in self.summed_costs.items() if cost > costs.get(job_id, 0.0)}
        with self._lock:
            for (_, job_id), cost in self._spent.items():
                costs[job_id] = max(costs.get(job_id, 0.0), cost)
        return costs

    def get_lifetime_cost(self, excluded_job_id: str = "") -> float:
        """Add up each job's most expensive split, since a new import can give a patient another split in each job."""
        return sum(cost for job_id, cost in self.list_highest_costs().items() if job_id != excluded_job_id)

    def raise_job_cost(self, split: Split, job_id: str, cost: float) -> None:
        """Make the spent cost at least `cost`. The next write stores it."""
        with self._lock:
            self._spent[split, job_id] = max(self.get_job_cost(split, job_id), cost)

    def raise_federation_cost(self, split: Split, job_id: str, cost: float, budget: float) -> None:
        """This hospital's later uploads raise it further, up to `budget`."""
        with self._lock:
            self._federation_costs[split, job_id] = max(self.get_federation_cost(split, job_id), cost)
            self._budgets[job_id] = budget

    def reserve_cost(self, split: Split, job_id: str, required_cost: float, reserved_cost: float) -> None:
        """Unless `required_cost` is reserved already, durably reserve `reserved_cost`. A crash forfeits the rest."""
        spent_cost = self.get_job_cost(split, job_id)
        is_reserved = spent_cost + required_cost <= self._reserved.get((split, job_id), 0.0)
        self._store_costs({} if is_reserved else {(split, job_id): spent_cost + reserved_cost})

    def add_unprotected_jobs(self, job_ids: list[str]) -> None:
        with self._lock:
            self.unprotected_job_ids = tuple(dict.fromkeys((*self.unprotected_job_ids, *job_ids)))

    def record_unprotected_job(self, job_id: str) -> None:
        if job_id not in self._stored.unprotected_job_ids:
            self.add_unprotected_jobs([job_id])
            self.store_changes()

    def charge_cost(self, split: Split, job_id: str, cost: float, federation_cost: float = math.inf) -> bool:
        """Spend `cost` and return True if it is durably reserved. The federation charges `federation_cost` at most."""
        with self._lock:
            spent_cost = self.get_job_cost(split, job_id) + cost
            if spent_cost > self._reserved.get((split, job_id), 0.0):
                return False
            increase = min(cost, federation_cost)
            self._federation_costs[split, job_id] = self._project_federation_cost(split, job_id, increase)
            self._spent[split, job_id] = spent_cost
            return True

    def store_changes(self) -> None:
        """Store raised costs and new revisions, and keep the reservations."""
        self._store_costs({})

    def flush(self) -> None:
        """Release the unused reservations. No `charge_cost` may overlap with this call."""
        with self._write_lock:
            has_new_costs = self._federation_costs != _flatten_costs(self._stored.federation_costs)
            if self._spent != self._reserved or has_new_costs or self.has_unstored_changes:
                self._write_file(dict(self._spent))

    def _project_federation_cost(self, split: Split, job_id: str, increase: float) -> float:
        cost = self.get_federation_cost(split, job_id)
        return max(cost, min(cost + increase, self._budgets.get(job_id, 0.0)))

    def _list_unreserved_costs(self) -> _Costs:
        with self._lock:
            return {key: cost for key, cost in self._spent.items() if cost > self._reserved.get(key, 0.0)}

    def _store_costs(self, reservations: _Costs) -> None:
        with self._write_lock:
            if reservations or self.has_unstored_changes:
                costs = self._reserved | self._list_unreserved_costs()
                self._write_file(costs | {key: max(cost, costs.get(key, 0.0)) for key, cost in reservations.items()})

    def _write_file(self, costs: _Costs) -> None:
        with self._lock:
            federation_costs = {
                key: self._project_federation_cost(*key, costs.get(key, 0.0) - self.get_job_cost(*key))
                for key in self._federation_costs
            }
        stored = _StoredLedger(
            FORMAT_VERSION,
            _group_costs(costs),
            dict(self.revisions),
            _group_costs(federation_costs),
            dict(self.unsigned_costs),
            dict(self.centering_costs),
            self.unprotected_job_ids,
            dict(self.summed_costs),
        )
        if self._path is not None:
            write_durably(self._path, encode_with_checksum(stored, msgspec.json))
        self._reserved, self._stored = costs, stored


def _flatten_costs(costs: dict[Split, dict[str, float]]) -> _Costs:
    return {(split, job_id): cost for split, job_costs in costs.items() for job_id, cost in job_costs.items()}


def _group_costs(costs: _Costs) -> dict[Split, dict[str, float]]:
    groups: dict[Split, dict[str, float]] = {}
    for (split, job_id), cost in costs.items():
        groups.setdefault(split, {})[job_id] = cost
    return groups


def _read_ledger(path: Path) -> _StoredLedger:
    data = path.read_bytes()
    try:
        check_format_version(path, decode_with_checksum(data, _Versioned, msgspec.json).format_version, FORMAT_VERSION)
        return decode_with_checksum(data, _StoredLedger, msgspec.json)
    except msgspec.DecodeError as error:
        raise PadsumError(f"cannot read the privacy ledger {path}: {error}; restore or delete it") from error
