"""A site's record of its contributions to feature statistics. It is in the bundle, so it survives the loss of data/.

A site cannot tell whether a round that it has uploaded in was unmasked, so it may upload again until it has confirmed
a list. `protocol.releases` shows why only one of those sums can be revealed.
"""

import logging
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Final

import msgspec

from padsum.errors import PadsumError, check_format_version
from padsum.storage import decode_with_checksum, encode_with_checksum, read_if_exists, write_durably

RECORD_NAME: Final = "statistics.json"
FORMAT_VERSION: Final = 1

logger = logging.getLogger(__name__)


class StatisticContribution(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The site has prepared its values in `job_id`. With `is_released`, a closed round lists them."""

    job_id: str
    is_released: bool


class _Versioned(msgspec.Struct, frozen=True):
    format_version: int


class _StoredRecord(_Versioned, frozen=True, forbid_unknown_fields=True):
    contributions: dict[str, StatisticContribution]


class StatisticRecord:
    """`prepare_upload` and `record_release` write to disk. With `bundle_directory=None`, in a simulation, none does."""

    def __init__(
        self, bundle_directory: Path | None = None, is_approved: Callable[[str], bool] = lambda _: True
    ) -> None:
        self._bundle_directory = bundle_directory
        self._is_approved = is_approved
        self._lock = threading.Lock()
        self._write_lock = threading.Lock()
        # By statistic key. Both cover only the statistics that this process has prepared.
        self._contributions: dict[str, StatisticContribution] = {}
        self._last_plan_hashes: dict[str, bytes] = {}
        self._failed_keys: set[str] = set()

    def prepare_upload(self, key: str, job_id: str) -> None:
        """A site that cannot read or write its record stays out of the statistic, but not out of the job."""
        try:
            self._store_contribution(key, StatisticContribution(job_id, is_released=False))
        except (OSError, PadsumError) as error:
            logger.error("this site does not contribute to the statistic %r: %s", key, error)
            self._failed_keys.add(key)
        else:
            self._failed_keys.discard(key)

    def can_upload(self, key: str) -> bool:
        """Before `prepare_upload`, this ignores the file."""
        is_released = _select_release(self._contributions.get(key)) is not None
        return not is_released and key not in self._failed_keys and self._is_approved(key)

    def begin_upload(self, key: str, plan_hash: bytes) -> None:
        """From now on, this site confirms the list of no earlier plan."""
        with self._lock:
            if key not in self._contributions or not self.can_upload(key):
                raise PadsumError(f"this site has already contributed to the statistic {key!r}, or has not approved it")
            self._last_plan_hashes[key] = plan_hash

    def record_release(self, plan_hash: bytes) -> None:
        """Call this before the confirmation of the plan's list is sent, and send none if it raises."""
        with self._lock:
            key = next((key for key, item in self._last_plan_hashes.items() if item == plan_hash), None)
            if key is None:
                raise PadsumError(f"plan_hash={plan_hash.hex()[:16]} is not that of this site's last upload")
            self._contributions[key] = released = StatisticContribution(self._contributions[key].job_id, True)
        self._store_contribution(key, released)

    def _store_contribution(self, key: str, contribution: StatisticContribution) -> None:
        """A release in the file or in memory is never replaced."""
        directory = self._bundle_directory
        with self._write_lock:
            if directory is not None:
                stored = read_contributions(directory)
                stored[key] = contribution = (
                    _select_release(stored.get(key), self._contributions.get(key)) or contribution
                )
                content = encode_with_checksum(_StoredRecord(FORMAT_VERSION, stored), msgspec.json)
                write_durably(directory / RECORD_NAME, content)
            with self._lock:
                self._contributions[key] = _select_release(self._contributions.get(key)) or contribution


def read_contributions(bundle_directory: Path) -> dict[str, StatisticContribution]:
    """Return the site's contributions by statistic key."""
    if (data := read_if_exists(path := bundle_directory / RECORD_NAME)) is None:
        return {}
    try:
        check_format_version(path, decode_with_checksum(data, _Versioned, msgspec.json).format_version, FORMAT_VERSION)
        return decode_with_checksum(data, _StoredRecord, msgspec.json).contributions
    except msgspec.DecodeError as error:
        raise PadsumError(f"{path} is damaged: {error}; restore it from a copy of the bundle") from error


def _select_release(*contributions: StatisticContribution | None) -> StatisticContribution | None:
    return next((item for item in contributions if item is not None and item.is_released), None)
