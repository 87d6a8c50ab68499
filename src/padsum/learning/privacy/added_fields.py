"""The fields of a ledger that can be set before cluster version 2, and that release 0.5.0 would refuse.

They are in a file beside the ledger, which is written first.
"""

from collections.abc import Mapping
from pathlib import Path
from typing import Final

import msgspec
from msgspec.structs import asdict, replace

from padsum.errors import check_format_version
from padsum.learning.privacy.accounts import JobAccount
from padsum.learning.signed_job import Count
from padsum.protocol.costs import Amount, UpdatedBudget
from padsum.storage import decode_with_checksum, encode_with_checksum, read_if_exists, write_durably

FORMAT_VERSION: Final = 1


class AddedFields(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    assumed_budget: Amount | None = None
    updated_budget: UpdatedBudget | None = None
    first_unproven_id: Count | None = None


class _StoredFields(msgspec.Struct, forbid_unknown_fields=True):
    format_version: int
    jobs: dict[str, AddedFields]


_NO_FIELDS: Final = AddedFields()


def get_added_fields(account: JobAccount) -> AddedFields:
    return AddedFields(account.assumed_budget, account.updated_budget, account.first_unproven_id)


def has_other_added_fields(accounts: Mapping[str, JobAccount], stored: Mapping[str, JobAccount]) -> bool:
    return any(
        get_added_fields(item) != (get_added_fields(stored[key]) if key in stored else _NO_FIELDS)
        for key, item in accounts.items()
    )


def replace_added_fields(account: JobAccount, fields: AddedFields = _NO_FIELDS) -> JobAccount:
    return account if get_added_fields(account) == fields else replace(account, **asdict(fields))


def write_added_fields(ledger_path: Path, accounts: Mapping[str, JobAccount]) -> None:
    jobs = {key: fields for key, item in accounts.items() if (fields := get_added_fields(item)) != _NO_FIELDS}
    write_durably(get_added_path(ledger_path), encode_with_checksum(_StoredFields(FORMAT_VERSION, jobs), msgspec.json))


def read_added_fields(ledger_path: Path, accounts: Mapping[str, JobAccount]) -> dict[str, JobAccount]:
    """Return `accounts`, which are those at `ledger_path`, with their added fields, or raise msgspec.DecodeError."""
    if (content := read_if_exists(path := get_added_path(ledger_path))) is None:
        return dict(accounts)
    stored = decode_with_checksum(content, _StoredFields, msgspec.json)
    check_format_version(path, stored.format_version, FORMAT_VERSION)
    jobs = stored.jobs
    return {key: replace_added_fields(item, jobs[key]) if key in jobs else item for key, item in accounts.items()}


def get_added_path(ledger_path: Path) -> Path:
    return ledger_path.parent / f"{ledger_path.name}.added"
