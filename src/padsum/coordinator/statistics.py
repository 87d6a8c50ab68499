"""Gives a new job the feature statistic that another one has released.

A statistic is part of every later model of its job, and of each job that reuses it. No prune, backup or restore drops
a job's last model, so the statistic needs no storage of its own. If the coordinators lack it, as after a restore of an
earlier backup, the hospitals send it from their own models, or repeat its round.
"""

import logging
from collections.abc import Mapping, Set

from padsum.coordinator.archive import Archive, find_last_model
from padsum.learning.feature_statistic.identity import is_same_statistic
from padsum.learning.model import GlobalModel
from padsum.protocol.leader.job import JobCoordinator

logger = logging.getLogger(__name__)


def find_statistic_sources(jobs: Mapping[str, JobCoordinator]) -> dict[str, GlobalModel]:
    """Return, by the ID of each job that still needs a statistic, the model of another job that has released it."""
    models = {key: job.model for key, job in jobs.items() if job.history and isinstance(job.model, GlobalModel)}
    sources = {model.statistic_key: model for model in models.values() if model.has_statistic}
    return {
        job_id: sources.get(model.statistic_key, source)
        for job_id, model in models.items()
        if model.is_release()
        for key, source in sources.items()
        if is_same_statistic(key, model.statistic_key)
    }


def list_jobs_with_source(jobs: Mapping[str, JobCoordinator]) -> set[str]:
    """Return the IDs of the jobs for which `supply_statistic` has a new version."""
    return {*find_statistic_sources(jobs), *(key for key, job in jobs.items() if job.planner.lost_statistic)}


def supply_statistic(jobs: Mapping[str, JobCoordinator], model: GlobalModel) -> GlobalModel | None:
    """Return the current version `model` with its statistic, or with the release to repeat, or else None."""
    if (source := find_statistic_sources(jobs).get(model.job_id)) is not None:
        return model.reuse_statistic(source)
    if (lost := jobs[model.job_id].planner.lost_statistic) is None:
        return None
    return model.import_statistic(lost) if isinstance(lost, bytes) else model.repeat_release(lost)


def describe_partial_release(model: GlobalModel, roster_ids: Set[int]) -> list[str]:
    """Return a warning if the first version `model` would release the statistic of only a part of the roster."""
    if not model.is_release() or model.cohort_ids is None or model.cohort_ids >= roster_ids:
        return []
    return [
        f"The job computes the feature statistic of backbone={model.job.backbone!r} from its "
        f"{len(model.cohort_ids & roster_ids)} hospitals, and every later job reuses that. For a more accurate one, "
        "first run a job with rounds=1 on the whole roster."
    ]


async def attach_statistic(archive: Archive, model: GlobalModel, jobs: Mapping[str, JobCoordinator]) -> GlobalModel:
    """Return the first version `model` with the statistic for its key, or unchanged if no stored job has it.

    No model is read of those of the leader's `jobs` that lack a statistic, as a whole queue may.
    """
    if not (key := model.progress.statistic_key):
        return model
    skipped_ids = {job_id for job_id, job in jobs.items() if job.history and not job.model.has_statistic}
    latest_jobs = reversed(await archive.list_jobs())
    for job in sorted(latest_jobs, key=lambda job: job.statistic_key != key):
        # The index lacks the name and the key of a job whose last checkpoint is unavailable.
        if job.job_id in skipped_ids or (job.name is not None and not is_same_statistic(job.statistic_key, key)):
            continue
        if (source := await find_last_model(archive, job)) is None:
            logger.warning("no model of job %d remains, which may have had the feature statistic", job.number)
        elif isinstance(source, GlobalModel) and source.has_statistic and is_same_statistic(source.statistic_key, key):
            return model.reuse_statistic(source)
    return model
