"""`padsum site confirm-ledger`: the administrator's declaration that the site's ledger has missed no upload."""

from collections.abc import Callable, Collection
from contextlib import ExitStack

from padsum.config.nodes import HospitalConfig
from padsum.errors import PadsumError
from padsum.hospital.ledger_copies import open_ledger
from padsum.learning.privacy.accounting import compute_epsilon
from padsum.learning.privacy.accounts import JobAccount
from padsum.operations.site_results import find_job_id
from padsum.operations.transaction import act_as_owner
from padsum.storage import lock_directory


def confirm_charges(
    config: HospitalConfig, job_references: Collection[str], review_changes: Callable[[str], None]
) -> int:
    """Lower the selected jobs, by default all jobs, to the site's own charges. Return how many have changed.

    `review_changes` gets their description first, and may raise.
    """
    with act_as_owner(config.bundle_directory), ExitStack() as stack:
        try:
            stack.enter_context(lock_directory(config.data_directory))
        except PadsumError as error:
            raise PadsumError(f"{error}; stop the hospital first") from None
        ledger, delta = open_ledger(config), config.learning.privacy.delta
        job_ids = [item if item in ledger.accounts else find_job_id(config, item) for item in job_references]
        lines, foreign_ids = [], ledger.list_foreign_jobs()
        if named_ids := [job_id for job_id in job_ids if job_id in foreign_ids]:
            raise PadsumError(
                f"job_id={named_ids[0]} is open in another federation, whose bundle alone has its charges"
            )
        for job_id in job_ids or [job_id for job_id in ledger.accounts if job_id not in foreign_ids]:
            account = ledger.get_account(job_id)
            before, after = (_format_cost(item, delta) for item in (account, account.confirm_charges()))
            if before != after or account.state == "uncertain":
                lines.append(f"Job {job_id} falls from {before} to {after}.")
                ledger.update_account(job_id, JobAccount.confirm_charges)
        if lines:
            warning = "That is wrong if the ledger was lost or restored, or a second copy ran, since such a job began."
            review_changes("\n".join([*lines, warning]))
            ledger.flush()
        return len(lines)


def _format_cost(account: JobAccount, delta: float) -> str:
    if account.may_be_unprotected:
        return "an unbounded epsilon"
    return f"epsilon {compute_epsilon(account.spent_cost, delta):.2f}"
