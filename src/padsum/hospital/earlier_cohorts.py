"""Finds the members of the default cohort of a job without privacy, which releases up to 0.5.0 have not recorded.

The site's audit log has the lists that it has confirmed. A member that was added after the bundle was issued, and that
no plan or list up to the job's last round names, is in none of the job's sums.
"""

import logging
from collections.abc import Mapping
from functools import partial

from padsum.audit.findings import Findings
from padsum.audit.history import read_events
from padsum.audit.log import FILE_PATTERN
from padsum.config.nodes import HospitalConfig, read_latest_roster
from padsum.errors import PadsumError
from padsum.events import ListConfirmed, PlanAccepted
from padsum.hospital.sent_log import iterate_records
from padsum.learning.privacy.accounts import JobAccount
from padsum.learning.privacy.ledger import PrivacyLedger
from padsum.storage import list_directory

logger = logging.getLogger(__name__)


def record_earlier_cohorts(config: HospitalConfig, ledger: PrivacyLedger) -> None:
    """The budget completes the accounts of the jobs without a confirmed list, with every ID so far."""
    job_ids = {key for key, item in ledger.accounts.items() if item.is_unprotected and item.cohort_ids is None}
    if not job_ids or read_latest_roster(config).roster.next_hospital_id == config.roster.next_hospital_id:
        return
    try:
        records = filter(None, iterate_records(config.data_directory))
        job_ids_by_round = {item.round_id: item.job_id for item in records if item.job_id in job_ids}
        id_counts = _count_issued_ids(config, job_ids_by_round)
    except (OSError, PadsumError) as error:
        logger.error("cannot read the members of the earlier jobs without privacy: %s", error)
        return
    for job_id, id_count in id_counts.items():
        ledger.update_account(job_id, partial(JobAccount.add_cohort, hospital_ids=range(id_count)))


def _count_issued_ids(config: HospitalConfig, job_ids_by_round: Mapping[int, str]) -> dict[str, int]:
    """Return, by job ID, the number of hospital IDs that are known to have been issued at its last confirmed list."""
    id_counts, id_count = {}, config.roster.next_hospital_id
    for event in read_events(list_directory(config.audit_directory, FILE_PATTERN), Findings()):
        if isinstance(event, PlanAccepted | ListConfirmed):
            hospital_ids = event.holder_ids if isinstance(event, PlanAccepted) else event.participant_ids
            id_count = max(id_count, max(hospital_ids, default=0) + 1)
            if isinstance(event, ListConfirmed) and (job_id := job_ids_by_round.get(event.round_id)):
                id_counts[job_id] = id_count
    return id_counts
