"""Gives a new job the feature statistic that an earlier one has released.

A statistic is part of every later model of its job, and of each job that reuses it. No prune, backup or restore drops
a job's last model, so the statistic needs no storage of its own.
"""

import asyncio
import logging

from padsum.coordinator.archive import Archive
from padsum.coordinator.requests import PrunedError
from padsum.learning.model import GlobalModel, load_model
from padsum.replication.errors import BlobUnavailableError

logger = logging.getLogger(__name__)


async def attach_statistic(archive: Archive, model: GlobalModel) -> GlobalModel:
    """Return the first version `model` with the statistic for its key, or unchanged if no stored job has it."""
    if not (key := model.progress.statistic_key):
        return model
    for job in reversed(await archive.list_jobs()):
        if job.statistic_key != key:
            continue
        try:
            source = await asyncio.to_thread(load_model, (await archive.get_model(job_number=job.number)).model)
        except (BlobUnavailableError, PrunedError) as error:
            logger.warning("cannot read the feature statistic of job %d: %s", job.number, error)
            continue
        if source.statistic is not None:
            return model.reuse_statistic(source)
    return model
