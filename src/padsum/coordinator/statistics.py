"""Gives a new job the feature statistic that an earlier one has released.

A statistic is part of every later model of its job, and of each job that reuses it. No prune, backup or restore drops
a job's last model, so the statistic needs no storage of its own.
"""

import logging

from padsum.coordinator.archive import Archive, find_last_model
from padsum.learning.model import GlobalModel

logger = logging.getLogger(__name__)


async def attach_statistic(archive: Archive, model: GlobalModel) -> GlobalModel:
    """Return the first version `model` with the statistic for its key, or unchanged if no stored job has it."""
    if not (key := model.progress.statistic_key):
        return model
    for job in reversed(await archive.list_jobs()):
        # The index lacks the name and the key of a job whose last checkpoint is unavailable.
        if job.name is not None and job.statistic_key != key:
            continue
        if (source := await find_last_model(archive, job)) is None:
            logger.warning("no model of job %d remains, which may have had the feature statistic", job.number)
        elif isinstance(source, GlobalModel) and source.statistic is not None and source.progress.statistic_key == key:
            return model.reuse_statistic(source)
    return model
