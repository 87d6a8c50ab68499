"""The past on the dashboard page. Each coordinator reads it from its own log, so it costs the leader nothing."""

import asyncio
from functools import lru_cache

import msgspec

from padsum.coordinator.archive import Archive
from padsum.coordinator.requests import JobInfo
from padsum.coordinator.timeline import MAX_BUCKET_COUNT, Bucket
from padsum.learning.privacy.accounting import compute_epsilon

HISTORY_LIFETIME_S = 2.0
MAX_JOB_COUNT = 20

_compute_cached_epsilon = lru_cache(maxsize=2 * MAX_BUCKET_COUNT)(compute_epsilon)


class HistoryColumn(msgspec.Struct, frozen=True):
    """`inclusion_counts` replaces those of `bucket`, in the order of `History.hospital_ids`."""

    bucket: Bucket
    epsilon: float | None
    inclusion_counts: list[int]


class History(msgspec.Struct, frozen=True):
    """The latest jobs with their states, and all rounds of the job `job_id`."""

    job_id: str | None
    jobs: list[tuple[JobInfo, str]]
    rounds_per_column: int
    hospital_ids: list[int]
    columns: list[HistoryColumn]
    changed_round_id: int
    # Of all jobs: the saved rounds that are part of no model.
    unapplied_round_count: int
    # Hospitals from this ID on have joined after the job's last round. None while the job is unfinished.
    next_hospital_id: int | None


async def build_history(archive: Archive, job_id: str | None = None) -> History:
    """An unknown `job_id` selects the latest job."""
    listed_jobs = await archive.job_index.list_jobs()
    selected = max(reversed(listed_jobs), key=lambda job: job_id is not None and job.job_id == job_id, default=None)
    jobs, timeline = await archive.job_index.get_timeline(selected.number if selected else None)
    hospital_ids = sorted(set[int]().union(*(bucket.inclusion_counts for bucket in timeline.buckets)))
    columns = []
    for bucket in timeline.buckets:
        epsilon = None
        if timeline.delta is not None and bucket.spent_cost is not None:
            epsilon = _compute_cached_epsilon(bucket.spent_cost, timeline.delta)
        counts = [bucket.inclusion_counts.get(hospital_id, 0) for hospital_id in hospital_ids]
        columns.append(HistoryColumn(msgspec.structs.replace(bucket, inclusion_counts={}), epsilon, counts))
        await asyncio.sleep(0)
    states: list[tuple[JobInfo, str]] = [
        (job, "finished" if job.is_finished else job.status) for job in jobs[-MAX_JOB_COUNT:]
    ]
    unapplied_count = sum(job.saved_round_count - job.round_count for job in jobs)
    next_hospital_id = None
    if selected is not None and not selected.is_unfinished and selected.roster_indexes:
        next_hospital_id = (await archive.get_roster(selected.roster_indexes[-1])).next_hospital_id
    return History(
        selected.job_id if selected else None,
        states,
        timeline.rounds_per_bucket,
        hospital_ids,
        columns,
        timeline.changed_round_id,
        unapplied_count,
        next_hospital_id,
    )
