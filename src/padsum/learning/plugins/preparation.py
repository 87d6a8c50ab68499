"""What a job takes from its plug-in."""

import logging
from typing import Final

from msgspec.structs import replace

from padsum.learning.job import IMAGE_BACKBONE_PREFIX, MAX_TRAINING_S, JobSpec, remove_fingerprint
from padsum.learning.trainer import FloatArray, Plugin, ServerSchedule, TrainerError, describe_plugin

SCHEDULE_OPTION: Final = "padsum-server-schedule"

logger = logging.getLogger(__name__)


def set_partition_count(job: JobSpec, partition_count: int) -> JobSpec:
    if not job.has_flower_client:
        return job
    return replace(job, trainer_options={"num-partitions": partition_count, **job.trainer_options})


def set_default_duration(job: JobSpec, interval_s: float) -> JobSpec:
    """Give a private opaque plug-in half of the time between two rounds, which delays none of them."""
    if job.training_s is not None or not (job.has_opaque_plugin and job.privacy.enabled):
        return job
    return replace(job, training_s=min(max(job.get_training_s(), interval_s / 2), MAX_TRAINING_S))


def prepare_job(job: JobSpec, plugin: Plugin) -> tuple[JobSpec, FloatArray]:
    """Return `job` with the plug-in's tensors and input, and the initial parameters."""
    description = describe_plugin(plugin)
    if description.image_size is not None:
        backbone = f"{IMAGE_BACKBONE_PREFIX}{description.image_size}"
        job = replace(job, backbone=backbone, feature_count=description.feature_count)
    if description.schedule is not None and job.kind == "training":
        job = _set_schedule(job, description.schedule)
    tensors = description.tensors
    if not (job.kind == "training" and job.privacy.enabled):
        # Without privacy, each site may weight the loss by its own labels.
        tensors = remove_fingerprint(tensors, ("loss_fingerprint",))
    return replace(job, tensors=tensors), plugin.get_initial_parameters()


def _set_schedule(job: JobSpec, schedule: ServerSchedule) -> JobSpec:
    if schedule.problem:
        raise TrainerError(f"job.trainer={job.trainer!r}: {schedule.problem}")
    if schedule.failure and schedule.round_count < job.rounds:
        cause = (
            f"the ServerApp's configuration is known only up to round {schedule.round_count} of "
            f"job.rounds={job.rounds}, since with synthetic replies {schedule.failure}"
        )
        if schedule.text:
            raise TrainerError(f"{cause}; put its schedule into the strategy's configure_train")
        logger.warning("%s; after that round, only a schedule in the strategy's configure_train applies", cause)
    options = {key: value for key, value in job.trainer_options.items() if key != SCHEDULE_OPTION}
    return replace(job, trainer_options=options | ({SCHEDULE_OPTION: schedule.text} if schedule.text else {}))
