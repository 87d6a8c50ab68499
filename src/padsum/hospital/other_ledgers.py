"""The ledgers that other bundles keep in a site's data set, and what each of their accounts costs this bundle."""

import itertools
from collections import Counter
from collections.abc import Collection
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from padsum.config.nodes import HospitalConfig, read_latest_roster
from padsum.errors import check_format_version
from padsum.learning.privacy.accounts import JobAccount
from padsum.learning.privacy.ledger import FORMAT_VERSION, StoredLedger, complete_accounts, read_ledger_file
from padsum.masking.policy import MIN_HONEST_PARTICIPANTS
from padsum.storage import list_directory

# Every round lists at least this many hospitals, and each has written its copy before its upload.
MIN_REHEARSAL_SIZE: Final = MIN_HONEST_PARTICIPANTS
_SUCCESSOR_SUFFIX: Final = ".successor"


class DatasetCopy(StoredLedger, forbid_unknown_fields=True):
    """The IDs below `next_hospital_id` had been issued in the federation when this hospital first used the data set."""

    federation_id: str
    hospital_id: int
    next_hospital_id: int

    @property
    def file_name(self) -> str:
        return f"{self.federation_id}-hospital-{self.hospital_id}.json"

    @property
    def successor_marker_name(self) -> str:
        """That empty file exists if the hospital has former IDs. A new field would keep 0.5.0 from reading the copy."""
        return f"{self.federation_id}-hospital-{self.hospital_id}{_SUCCESSOR_SUFFIX}"

    def precedes(self, other: "DatasetCopy") -> bool:
        """Return whether `other` has an ID that the same federation has issued after this hospital's first use."""
        return self.federation_id == other.federation_id and other.hospital_id >= self.next_hospital_id


class CopyReader:
    """Reads the copies in `directory` for the hospital of `config`."""

    def __init__(self, config: HospitalConfig, directory: Path) -> None:
        self.directory = directory
        next_hospital_id = read_latest_roster(config).roster.next_hospital_id
        federation_id = config.federation_key.hex()[:16]
        self._empty_copy = DatasetCopy(FORMAT_VERSION, {}, federation_id, config.hospital_id, next_hospital_id)
        self.rehearsal_ids: frozenset[str] = frozenset()

    def read_own_copy(self) -> DatasetCopy:
        for path in list_directory(self.directory, self._empty_copy.file_name):
            copy = _read_copy(path)
            return replace(copy, jobs=complete_accounts(path, copy.jobs))
        return self._empty_copy

    def read_other_copies(self) -> list[DatasetCopy]:
        """Omit those of a rehearsal: a federation that has enrolled a whole round of hospitals on this data set."""
        prefixes, paths = tuple(self.rehearsal_ids), list_directory(self.directory, "*.json")
        copies = [_read_copy(path) for path in paths if not path.name.startswith(prefixes)]
        copies.sort(key=lambda copy: (copy.federation_id, copy.hospital_id))
        pair_counts = Counter(
            first.federation_id
            for first, second in itertools.pairwise(copies)
            if first.federation_id == second.federation_id and not first.precedes(second)
        )
        self.rehearsal_ids |= {key for key, count in pair_counts.items() if count + 1 >= MIN_REHEARSAL_SIZE}
        own_name = self._empty_copy.file_name
        return [copy for copy in copies if copy.federation_id not in self.rehearsal_ids and copy.file_name != own_name]

    def list_rehearsed_jobs(self, peer_copies: Collection[DatasetCopy]) -> set[str]:
        """Return the open jobs that two hospitals of `peer_copies` have admitted, neither as the other's successor.

        A spare bundle joins a started job only as a successor, so those two have run side by side.
        """
        markers = {path.name for path in list_directory(self.directory, f"*{_SUCCESSOR_SUFFIX}")} if peer_copies else ()
        counts = Counter(
            job_id
            for copy in peer_copies
            if copy.successor_marker_name not in markers and not any(other.precedes(copy) for other in peer_copies)
            for job_id, account in copy.jobs.items()
            if account.state == "open"
        )
        return {job_id for job_id, count in counts.items() if count > 1}


def merge_foreign_account(other: JobAccount, own: JobAccount) -> JobAccount:
    """`other` is from another federation, whose log cannot end a job of this one, and whose hospital IDs differ.

    A job is "open" only in the ledger of its own federation. The others count all of its budget.
    """
    if own.state == "open":
        return own
    state = "uncertain" if other.state == "open" else other.state
    return own.merge_copy(replace(other, state=state, cohort_ids=() if other.is_unprotected else None))


def merge_peer_account(other: JobAccount, own: JobAccount) -> JobAccount:
    """`other` is from another ID of this federation, whose uploads the log does not report to this hospital.

    A copy has all charges only once its job is closed, so an open job counts at its whole budget. If both IDs have
    admitted the job, the later one's costs include the earlier one's, and are merged once `own` is closed.
    """
    is_merge_due = own.state == "closed" and other.state != "uncertain"
    if (own.budget and not is_merge_due) or own.is_unprotected or other.state == "seen":
        return own
    costs = other.costs if other.state == "closed" else other.costs | {"train": other.committed_cost}
    return own.merge_copy(replace(other, state="closed", costs=costs, has_unknown_selection=not other.secret_id))


def _read_copy(path: Path) -> DatasetCopy:
    copy = read_ledger_file(path, DatasetCopy)
    check_format_version(path, copy.format_version, FORMAT_VERSION)
    return copy
