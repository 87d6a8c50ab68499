"""Passes the job index between coordinators, so that a new one need not read the whole log."""

import contextlib
from collections.abc import AsyncGenerator

from padsum.coordinator.job_index import READ_TIMEOUT_S, JobIndex
from padsum.coordinator.replica import RoundReplica
from padsum.errors import PadsumError
from padsum.replication.messages import Index, Request


class FetchJobIndex(Request, frozen=True):
    """The reply is the receiver's file if that ends at an entry from `min_index` to `max_index`, and else empty."""

    min_index: Index
    max_index: Index


async def serve_job_index(job_index: JobIndex, request: FetchJobIndex) -> bytes:
    return await job_index.read_file(range(request.min_index, request.max_index + 1))


async def fetch_job_indexes(replica: RoundReplica, indexes: range) -> AsyncGenerator[bytes, None]:
    """Yield the file of each reachable peer that has one which ends at one of `indexes`."""
    for status in replica.get_status().replicas if indexes else ():
        if status.state != "unreachable" and (client := replica.peer_clients.get(status.coordinator_id)) is not None:
            with contextlib.suppress(PadsumError):
                if data := await client.transfer(FetchJobIndex(indexes[0], indexes[-1]), bytes, 2 * READ_TIMEOUT_S):
                    yield data
