"""What a new job takes from its plug-in."""

from msgspec.structs import replace

from padsum.learning.job import FLOWER_PREFIX, IMAGE_BACKBONE_PREFIX, JobSpec
from padsum.learning.trainer import FloatArray, Plugin, describe_plugin


def set_partition_count(job: JobSpec, partition_count: int) -> JobSpec:
    if not job.trainer.startswith(FLOWER_PREFIX):
        return job
    return replace(job, trainer_options={"num-partitions": partition_count, **job.trainer_options})


def prepare_job(job: JobSpec, plugin: Plugin) -> tuple[JobSpec, FloatArray]:
    """Return `job` with the plug-in's tensors and input, and the initial parameters."""
    description = describe_plugin(plugin)
    if description.image_size is not None:
        backbone = f"{IMAGE_BACKBONE_PREFIX}{description.image_size}"
        job = replace(job, backbone=backbone, feature_count=description.feature_count)
    return replace(job, tensors=description.tensors), plugin.get_initial_parameters()
