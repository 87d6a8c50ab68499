"""A hospital's own record of the privacy cost that it has spent."""

import threading
from pathlib import Path
from typing import Final

import msgspec

from padsum.errors import PadsumError, check_format_version
from padsum.learning.signed_job import Split
from padsum.storage import write_durably

FORMAT_VERSION: Final = 1


class _StoredLedger(msgspec.Struct):
    format_version: int
    costs: dict[Split, dict[str, float]] = {}


class PrivacyLedger:
    """Spent cost by split and job ID. The stored value is a reservation that is never below the spent one.

    `reserve_cost` and `flush` write to disk and must not overlap. The other methods do no I/O and may overlap with
    them. With `path=None` nothing is stored, which suits simulations only.
    """

    def __init__(self, path: Path | None) -> None:
        self._path = path
        self._lock = threading.Lock()
        self._reserved = _read_costs(path) if path is not None and path.exists() else {}
        self._spent = dict(self._reserved)

    def get_job_cost(self, split: Split, job_id: str) -> float:
        return self._spent.get((split, job_id), 0.0)

    def get_lifetime_cost(self, split: Split) -> float:
        with self._lock:
            return sum(cost for (cost_split, _), cost in self._spent.items() if cost_split == split)

    def raise_job_cost(self, split: Split, job_id: str, cost: float) -> None:
        """Make the spent cost at least `cost`. The next reservation stores it."""
        with self._lock:
            self._spent[split, job_id] = max(self.get_job_cost(split, job_id), cost)

    def reserve_cost(self, split: Split, job_id: str, required_cost: float, reserved_cost: float) -> None:
        """Unless `required_cost` is reserved already, durably reserve `reserved_cost`. A crash forfeits the rest."""
        spent_cost = self.get_job_cost(split, job_id)
        if spent_cost + required_cost > self._reserved.get((split, job_id), 0.0):
            with self._lock:
                costs = {key: cost for key, cost in self._spent.items() if cost > self._reserved.get(key, 0.0)}
            self._write_costs(self._reserved | costs | {(split, job_id): spent_cost + reserved_cost})

    def charge_cost(self, split: Split, job_id: str, cost: float) -> bool:
        """Spend `cost` and return True if it is durably reserved."""
        with self._lock:
            spent_cost = self.get_job_cost(split, job_id) + cost
            if spent_cost > self._reserved.get((split, job_id), 0.0):
                return False
            self._spent[split, job_id] = spent_cost
            return True

    def flush(self) -> None:
        """Release the unused reservations. No `charge_cost` may overlap with this call."""
        if self._spent != self._reserved:
            self._write_costs(dict(self._spent))

    def _write_costs(self, costs: dict[tuple[Split, str], float]) -> None:
        if self._path is not None:
            stored = _StoredLedger(FORMAT_VERSION, {})
            for (split, job_id), cost in costs.items():
                stored.costs.setdefault(split, {})[job_id] = cost
            write_durably(self._path, msgspec.json.encode(stored))
        self._reserved = costs


def _read_costs(path: Path) -> dict[tuple[Split, str], float]:
    try:
        stored = msgspec.json.decode(path.read_bytes(), type=_StoredLedger)
    except msgspec.DecodeError as error:
        raise PadsumError(f"cannot read the privacy ledger {path}: {error}") from error
    check_format_version(path, stored.format_version, FORMAT_VERSION)
    return {(split, job_id): cost for split, costs in stored.costs.items() for job_id, cost in costs.items()}
