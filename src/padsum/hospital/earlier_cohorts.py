"""Finds the members of the default cohort of a job without privacy, which releases up to 0.5.0 have not recorded.

The site's audit log has the lists that it has confirmed. A member that was added after the bundle was issued, and that
no plan or list up to the job's last round names, is in none of the job's sums.

A site that is no hub has no lists. Unless it has stored its latest roster before an upload to the job, it marks the
members that may be later than the job.
"""

import logging
from collections.abc import Mapping
from functools import partial

from msgspec.structs import replace

from padsum.audit.findings import Findings
from padsum.audit.history import read_events
from padsum.audit.log import FILE_PATTERN
from padsum.config.nodes import ROSTER_FILE_NAME, HospitalConfig, read_latest_roster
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
    issued_count = read_latest_roster(config).roster.next_hospital_id
    if not job_ids or issued_count == config.roster.next_hospital_id:
        return
    try:
        records = [item for item in iterate_records(config.data_directory) if item and item.job_id in job_ids]
        listed_counts, planned_counts = _count_issued_ids(config, {item.round_id: item.job_id for item in records})
        roster_time = (config.data_directory / ROSTER_FILE_NAME).stat().st_mtime
    except (OSError, PadsumError) as error:
        logger.error("cannot read the members of the earlier jobs without privacy: %s", error)
        return
    for job_id, id_count in listed_counts.items():
        ledger.update_account(job_id, partial(JobAccount.add_cohort, hospital_ids=range(id_count)))
    later_job_ids = {item.job_id for item in records if item.kind == "update" and item.wall_time > roster_time}
    for job_id in job_ids - listed_counts.keys() - later_job_ids:
        if (id_count := planned_counts.get(job_id, config.roster.next_hospital_id)) < issued_count:
            ledger.update_account(job_id, partial(replace, first_unproven_id=id_count))


def _count_issued_ids(
    config: HospitalConfig, job_ids_by_round: Mapping[int, str]
) -> tuple[dict[str, int], dict[str, int]]:
    """Return, by job ID, how many IDs are known to have been issued at its last list, and at its last plan."""
    listed_counts: dict[str, int] = {}
    planned_counts: dict[str, int] = {}
    id_count = config.roster.next_hospital_id
    for event in read_events(list_directory(config.audit_directory, FILE_PATTERN), Findings()):
        if isinstance(event, PlanAccepted | ListConfirmed):
            hospital_ids = event.holder_ids if isinstance(event, PlanAccepted) else event.participant_ids
            id_count = max(id_count, max(hospital_ids, default=0) + 1)
            if job_id := job_ids_by_round.get(event.round_id):
                (listed_counts if isinstance(event, ListConfirmed) else planned_counts)[job_id] = id_count
    return listed_counts, planned_counts
