"""A site's record of its contributions to feature statistics. It is in the bundle, so it survives the loss of data/.

A site cannot tell whether a round that it has uploaded in was unmasked, so it may upload again until it has confirmed
a list. After that it sends only the same integers for the same list. `protocol.releases` shows why only one sum can be
revealed.
"""

import logging
import threading
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray

from padsum.errors import PadsumError, check_format_version
from padsum.learning.feature_statistic.identity import is_same_statistic
from padsum.protocol.releases import Release
from padsum.storage import decode_with_checksum, encode_with_checksum, read_if_exists, write_durably

RECORD_NAME: Final = "statistics.json"
# A record without any `upload` has format 1, which release 0.5.0 can read.
FORMAT_VERSION: Final = 2

logger = logging.getLogger(__name__)


class StoredUpload(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`symbols` are the noisy int8 values of `dataset_name` that the site has masked in `job_id`, for `release`."""

    release: Release
    symbols: bytes
    job_id: str
    dataset_name: str

    def __repr__(self) -> str:
        return f"StoredUpload({self.release})"


class StatisticContribution(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The site has prepared its values in `job_id`. With `is_released`, a closed round of that job lists them.

    `upload` is the last one with new noise. A job of model format 6 stores none.
    """

    job_id: str
    is_released: bool
    upload: StoredUpload | msgspec.UnsetType = UNSET


class _Versioned(msgspec.Struct, frozen=True):
    format_version: int


class _StoredRecord(_Versioned, frozen=True, forbid_unknown_fields=True):
    contributions: dict[str, StatisticContribution]


class StatisticRecord:
    """Only the `can_` and `get_` methods never wait for the disk. With `bundle_directory=None`, nothing is stored.

    `read_statistic` returns the exported statistic with a key from the site's models of a job, or no bytes.
    `permits_upload` returns whether the site's current decisions allow the job and the data set of a stored upload.
    """

    def __init__(
        self,
        bundle_directory: Path | None = None,
        is_approved: Callable[[str], bool] = lambda _: True,
        read_statistic: Callable[[str, str], bytes] = lambda *_: b"",
        permits_upload: Callable[[StoredUpload], bool] = lambda _: True,
    ) -> None:
        self._bundle_directory = bundle_directory
        self._is_approved = is_approved
        self._read_statistic = read_statistic
        self._permits_upload = permits_upload
        self._lock = threading.Lock()
        # By statistic key. All cover only the statistics that this process has prepared.
        self._contributions: dict[str, StatisticContribution] = {}
        self._statistics: dict[str, bytes] = {}
        # The hash of the last upload's plan, its job, and the release if that is a repeat.
        self._last_plans: dict[str, tuple[bytes, str, Release | None]] = {}
        self._failed_keys: set[str] = set()

    def prepare_upload(self, key: str, job_id: str) -> None:
        """A site that cannot read or write its record stays out of the statistic, but not out of the job."""
        try:
            with self._lock:
                stored = self._read_record()
                known = self._contributions.get(key), stored.get(key), StatisticContribution(job_id, is_released=False)
                aliases = (
                    item
                    for other_key, item in (*self._contributions.items(), *stored.items())
                    if is_same_statistic(other_key, key)
                )
                contribution = _select_release(*known, *aliases) or replace(next(filter(None, known)), job_id=job_id)
                self._write_record(stored, key, contribution)
        except (OSError, PadsumError) as error:
            logger.error("this site does not contribute to the statistic %r: %s", key, error)
            self._failed_keys.add(key)
        else:
            self._failed_keys.discard(key)
            if contribution.is_released and not self._statistics.get(key):
                self._statistics[key] = self._read_statistic(key, contribution.job_id)

    def can_upload(self, key: str, repeated_release: Release | None = None) -> bool:
        """Before `prepare_upload`, this ignores the file."""
        if key in self._failed_keys or not self._is_approved(key):
            return False
        if (contribution := self._contributions.get(key)) is None or repeated_release is None:
            return _select_release(contribution) is None
        return (release := self.get_release(key)) is not None and release.permits_repeat(repeated_release)

    def get_release(self, key: str) -> Release | None:
        """Return the one whose upload this site can repeat."""
        if (upload := self.get_upload(key)) is None or key in self._failed_keys:
            return None
        return upload.release if self._is_approved(key) and self._permits_upload(upload) else None

    def get_upload(self, key: str) -> StoredUpload | None:
        return (self._contributions[key].upload or None) if key in self._contributions else None

    def get_statistic(self, key: str) -> bytes:
        """Return the published result of this site's release, or no bytes if its models lack that."""
        return self._statistics.get(key, b"") if self._is_approved(key) else b""

    def begin_upload(self, key: str, plan_hash: bytes, job_id: str) -> None:
        """From now on, this site confirms the list of no earlier plan, and repeats no earlier upload."""
        with self._lock:
            self._check_upload(key, None)
            if self._contributions[key].upload:
                self._replace_upload(key, UNSET)
            self._set_last_plan(key, plan_hash, job_id, None)

    def store_upload(self, upload: StoredUpload) -> None:
        """Call this after `begin_upload`, and send nothing if it raises."""
        with self._lock:
            self._replace_upload(self._find_key(upload.release.plan_hash), upload)

    def begin_repeat(self, key: str, plan_hash: bytes, job_id: str, release: Release) -> NDArray[np.int8]:
        """Like `begin_upload`, and return the integers of this site's upload in `release`."""
        with self._lock:
            self._check_upload(key, release)
            self._set_last_plan(key, plan_hash, job_id, release)
            upload = self._contributions[key].upload
            return np.frombuffer(upload.symbols if upload else b"", np.int8).copy()

    def record_release(self, plan_hash: bytes, participant_ids: Collection[int] = ()) -> None:
        """Call this before the confirmation of the plan's list is sent, and send none if it raises."""
        with self._lock:
            _, job_id, repeat = self._last_plans[key := self._find_key(plan_hash)]
            upload = self._contributions[key].upload
            if upload and (repeat is not None or upload.release.plan_hash == plan_hash):
                closed = upload.release.close_list(participant_ids)
                if not upload.release.permits_repeat(closed) or (repeat is not None and closed != repeat):
                    raise PadsumError(f"the list of plan_hash={plan_hash.hex()[:16]} is not that of its release")
                upload = replace(upload, release=closed)
            else:
                upload = UNSET
            self._contributions[key] = released = StatisticContribution(job_id, True, upload)
            for other_key, item in list(self._contributions.items()):
                if is_same_statistic(other_key, key) and not item.is_released:
                    self._contributions[other_key] = released
            stored = self._read_record()
            if (earlier := _select_release(stored.get(key))) is not None and earlier.upload != upload:
                self._contributions[key] = earlier
                raise PadsumError(f"{RECORD_NAME} has another release of the statistic {key!r}")
            self._write_record(stored, key, released)

    def _set_last_plan(self, key: str, plan_hash: bytes, job_id: str, release: Release | None) -> None:
        plans = {other: item for other, item in self._last_plans.items() if not is_same_statistic(other, key)}
        self._last_plans = plans | {key: (plan_hash, job_id, release)}

    def _replace_upload(self, key: str, upload: StoredUpload | msgspec.UnsetType) -> None:
        if _select_release((stored := self._read_record()).get(key)):
            raise PadsumError(f"this site has already contributed to the statistic {key!r}")
        self._write_record(stored, key, replace(self._contributions[key], upload=upload))

    def _check_upload(self, key: str, repeated_release: Release | None) -> None:
        if key not in self._contributions or not self.can_upload(key, repeated_release):
            raise PadsumError(f"this site has already contributed to the statistic {key!r}, or has not approved it")

    def _find_key(self, plan_hash: bytes) -> str:
        if (key := next((key for key, item in self._last_plans.items() if item[0] == plan_hash), None)) is None:
            raise PadsumError(f"plan_hash={plan_hash.hex()[:16]} is not that of this site's last upload")
        return key

    def _read_record(self) -> dict[str, StatisticContribution]:
        return {} if self._bundle_directory is None else read_contributions(self._bundle_directory)

    def _write_record(
        self, stored: dict[str, StatisticContribution], key: str, contribution: StatisticContribution
    ) -> None:
        if self._bundle_directory is not None:
            stored = stored | {key: contribution}
            version = FORMAT_VERSION if any(item.upload for item in stored.values()) else 1
            content = encode_with_checksum(_StoredRecord(version, stored), msgspec.json)
            write_durably(self._bundle_directory / RECORD_NAME, content)
        self._contributions[key] = contribution


def read_contributions(bundle_directory: Path) -> dict[str, StatisticContribution]:
    """Return the site's contributions by statistic key."""
    if (data := read_if_exists(path := bundle_directory / RECORD_NAME)) is None:
        return {}
    try:
        if (version := decode_with_checksum(data, _Versioned, msgspec.json).format_version) != 1:
            check_format_version(path, version, FORMAT_VERSION)
        return decode_with_checksum(data, _StoredRecord, msgspec.json).contributions
    except msgspec.DecodeError as error:
        raise PadsumError(f"{path} is damaged: {error}; restore it from a copy of the bundle") from error


def _select_release(*contributions: StatisticContribution | None) -> StatisticContribution | None:
    return next((item for item in contributions if item is not None and item.is_released), None)
