"""Compares a job without privacy with the members that the log's earlier such jobs have really had.

Up to 0.5.0, a site did not record the members of a default cohort, so only the log has them.
"""

from collections.abc import Mapping, Set

from padsum.coordinator.archive import Archive
from padsum.errors import ConfigError
from padsum.learning.job import JobSpec
from padsum.masking.policy import MIN_HONEST_PARTICIPANTS
from padsum.protocol.costs import JobCosts


async def check_earlier_cohorts(
    job: JobSpec, roster_ids: Set[int], costs: Mapping[str, JobCosts], archive: Archive
) -> None:
    """Raise ConfigError if the difference of two sums without noise could be that of only a few hospitals."""
    cohort_ids = job.cohort_ids or roster_ids
    for other in () if job.privacy.enabled else await archive.list_jobs():
        other_costs = costs.get(other.job_id or "", JobCosts())
        if other_costs.budget or not other_costs.splits or other.hospital_ids or not other.roster_indexes:
            continue
        other_ids = {key for index in other.roster_indexes for key in (await archive.get_roster(index)).hospital_ids}
        if 0 < (count := len(other_ids ^ cohort_ids)) < MIN_HONEST_PARTICIPANTS:
            raise ConfigError(
                f"this job and job {other.number} have privacy.enabled=false, and the members of their cohorts differ "
                f"by {count} hospitals, whose updates the two sums would reveal; enable privacy, or use hospital_ids "
                f"that differ by at least {MIN_HONEST_PARTICIPANTS}"
            )
