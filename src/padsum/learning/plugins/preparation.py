"""What a job takes from its plug-in."""

import dataclasses
from collections.abc import Callable
from contextlib import closing

from msgspec.structs import replace

from padsum.learning.job import IMAGE_BACKBONE_PREFIX, JobSpec
from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.trainer import FloatArray, Plugin, TrainerContext, describe_plugin


def set_partition_count(job: JobSpec, partition_count: int) -> JobSpec:
    if not job.has_flower_client:
        return job
    return replace(job, trainer_options={"num-partitions": partition_count, **job.trainer_options})


def prepare_job(job: JobSpec, plugin: Plugin) -> tuple[JobSpec, FloatArray]:
    """Return `job` with the plug-in's tensors and input, and the initial parameters."""
    description = describe_plugin(plugin)
    if description.image_size is not None:
        backbone = f"{IMAGE_BACKBONE_PREFIX}{description.image_size}"
        job = replace(job, backbone=backbone, feature_count=description.feature_count)
    return replace(job, tensors=description.tensors), plugin.get_initial_parameters()


def mark_variances(
    context: TrainerContext, create_process: Callable[[TrainerContext], IsolatedTrainer]
) -> TrainerContext:
    """Add a Flower client's variances to `context.tensors`. The search runs in a temporary process."""
    with closing(create_process(dataclasses.replace(context, tensors=()))) as process:
        layouts = process.describe_model().tensors
    names = {layout.name for layout in (*layouts, *context.tensors) if layout.is_variance}
    tensors = tuple(replace(layout, is_variance=layout.name in names) for layout in context.tensors or layouts)
    return dataclasses.replace(context, tensors=tensors)
