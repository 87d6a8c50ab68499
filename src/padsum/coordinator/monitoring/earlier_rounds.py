"""Gives a new leader the times of its predecessors' rounds, so that a late job stays late."""

import asyncio
import contextlib

from padsum.clock import get_monotonic_time
from padsum.coordinator.archive import Archive
from padsum.errors import PadsumError
from padsum.protocol.leader.job import JobCoordinator
from padsum.protocol.leader.machine import Leader

REPLAYED_ROUND_COUNT = 16
# The next status continues with the remaining jobs.
READ_TIMEOUT_S = 0.5


async def replay_earlier_rounds(leader: Leader, archive: Archive) -> bool:
    """Return whether any job has lacked them."""
    jobs = [job for job in leader.jobs.values() if job.lateness.lacks_rounds]
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(READ_TIMEOUT_S):
            for job in jobs:
                with contextlib.suppress(PadsumError):
                    await _replay_rounds(job, archive)
    return bool(jobs)


async def _replay_rounds(job: JobCoordinator, archive: Archive) -> None:
    monitor, inherited = job.lateness, job.inherited_job
    rounds = await archive.get_rounds(REPLAYED_ROUND_COUNT, inherited.version.entry_index + 1, inherited.number)
    saved_times = [item.wall_time for item in reversed(rounds) if item.abandon_reason is None]
    # This replica's own disk may lag behind the commits.
    if not monitor.lacks_rounds or saved_times[-1:] != [inherited.saved_wall_time]:
        return
    started_at = max(inherited.scheduled_wall_time or 0.0, rounds[-1].wall_time * (len(rounds) == REPLAYED_ROUND_COUNT))
    wall_times = [started_at, *(item for item in saved_times if item >= started_at)]
    first_time, *times = (min(item - job.wall_time_offset_s, get_monotonic_time()) for item in wall_times)
    monitor.replay_rounds(first_time, times)
