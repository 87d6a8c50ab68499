"""The federation's status, with the details of a chosen job."""

from padsum.coordinator.status import FederationStatus
from padsum.errors import ConfigError
from padsum.operations.client import OperatorClient
from padsum.operations.job_selection import select_job


async def get_job_status(
    client: OperatorClient, job: str | int | None, *, include_links: bool = False
) -> FederationStatus:
    """`job` is a number, ID or name. Without it the coordinator describes the latest running job."""
    if job is None:
        return await client.get_status(include_links=include_links)
    try:
        job_id = select_job((await client.get_status()).jobs, job).job_id
    except ConfigError:
        listed = select_job(await client.list_jobs(), job)
        raise ConfigError(f"job {listed.number} ended too long ago for the status; see `padsum job list`") from None
    return await client.get_status(include_links=include_links, job_id=job_id)
