"""Reads jobs.json of releases 0.2.0 to 0.4.0, the only record of a job whose models release 0.2.0 has pruned."""

import msgspec

from padsum.storage import decode_with_checksum


class EarlierJob(msgspec.Struct, frozen=True):
    """`start_wall_time` is that of the job's first entry."""

    start_wall_time: float
    name: str | None = None
    job_id: str | None = None


class _IndexFile(msgspec.Struct):
    jobs: list[EarlierJob]


def decode_indexed_jobs(data: bytes) -> dict[float, EarlierJob]:
    """Return the named jobs by their start time. A damaged file, or one of a later release, has none."""
    try:
        jobs = decode_with_checksum(data, _IndexFile, msgspec.json).jobs
    except msgspec.DecodeError:
        return {}
    return {job.start_wall_time: job for job in jobs if job.name is not None}
