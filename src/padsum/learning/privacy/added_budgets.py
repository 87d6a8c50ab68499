"""The fields of a ledger that can be set before cluster version 2, and that release 0.5.0 would refuse.

They are in a file beside the ledger. Without it, a site assumes its present limit, and learns an update from the offer.
"""

import logging
from collections.abc import Mapping
from pathlib import Path
from typing import Final

import msgspec
from msgspec.structs import asdict, replace

from padsum.errors import check_format_version
from padsum.learning.privacy.accounts import JobAccount
from padsum.protocol.costs import Amount, UpdatedBudget
from padsum.storage import decode_with_checksum, encode_with_checksum, read_if_exists, write_durably

FORMAT_VERSION: Final = 1

logger = logging.getLogger(__name__)


class AddedBudgets(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    assumed_budget: Amount | None = None
    updated_budget: UpdatedBudget | None = None


class _StoredBudgets(msgspec.Struct, forbid_unknown_fields=True):
    format_version: int
    jobs: dict[str, AddedBudgets]


_NO_BUDGETS: Final = AddedBudgets()


def get_added_budgets(account: JobAccount) -> AddedBudgets:
    return AddedBudgets(account.assumed_budget, account.updated_budget)


def replace_added_budgets(account: JobAccount, budgets: AddedBudgets = _NO_BUDGETS) -> JobAccount:
    return account if get_added_budgets(account) == budgets else replace(account, **asdict(budgets))


def write_added_budgets(ledger_path: Path, accounts: Mapping[str, JobAccount]) -> None:
    jobs = {key: budgets for key, item in accounts.items() if (budgets := get_added_budgets(item)) != _NO_BUDGETS}
    write_durably(_get_path(ledger_path), encode_with_checksum(_StoredBudgets(FORMAT_VERSION, jobs), msgspec.json))


def read_added_budgets(ledger_path: Path, accounts: Mapping[str, JobAccount]) -> dict[str, JobAccount]:
    """Return `accounts`, which are those at `ledger_path`, with their added budgets. A damaged file has none."""
    path, jobs = _get_path(ledger_path), {}
    if (content := read_if_exists(path)) is not None:
        try:
            stored = decode_with_checksum(content, _StoredBudgets, msgspec.json)
        except msgspec.DecodeError as error:
            logger.warning("%s is damaged, and is ignored: %s", path, error)
        else:
            check_format_version(path, stored.format_version, FORMAT_VERSION)
            jobs = stored.jobs
    return {key: replace_added_budgets(item, jobs[key]) if key in jobs else item for key, item in accounts.items()}


def _get_path(ledger_path: Path) -> Path:
    return ledger_path.with_name(f"{ledger_path.name}.budgets")
