"""Builds, starts and updates training jobs."""

import asyncio
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from padsum.config.federation import Federation
from padsum.config.toml import Table, build_table, convert_table, merge_tables, parse_overrides, read_table
from padsum.datasets.dataset import get_job_fields, read_manifest
from padsum.errors import ConfigError
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel, create_model
from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.plugins.loading import FLOWER_PREFIX
from padsum.learning.progress import JobProgress
from padsum.learning.settings import LearningSettings
from padsum.learning.trainer import FloatArray, TrainerContext
from padsum.learning.weights import load_weights
from padsum.operations.client import OperatorClient


async def start_job(client: OperatorClient, job: JobSpec, weights_path: Path | None = None) -> GlobalModel:
    """Return the job's first model. A plug-in trainer runs here once, for its initial parameters."""
    if job.trainer.startswith(FLOWER_PREFIX):
        partition_count = (await client.get_roster()).next_hospital_id
        job = replace(job, trainer_options={"num-partitions": partition_count, **job.trainer_options})
    model = await asyncio.to_thread(lambda: create_model(job, _load_initial_parameters(job, weights_path)))
    await client.start_job(model.serialize())
    return model


async def update_job(client: OperatorClient, job_path: Path | None, assignments: list[str] | None) -> JobProgress:
    await client.update_job(build_job(job_path, assignments, base_job=(await client.get_progress()).job))
    return await client.get_progress()


def build_job(
    job_path: Path | None,
    assignments: list[str] | None,
    *,
    base_job: JobSpec | None = None,
    data_directory: Path | None = None,
) -> JobSpec:
    """Return `base_job` or the defaults, overridden in turn by the data set, the file and the assignments."""
    table = {} if base_job is None else build_table(base_job)
    if data_directory is not None:
        table |= get_job_fields(read_manifest(data_directory))
    file_table = {} if job_path is None else read_table(job_path)
    if job_path is not None and not file_table:
        raise ConfigError(f"{job_path} has no keys; omit it to use the defaults")
    table = merge_tables(table, _select_job_table(file_table, ignored_keys=_list_federation_keys(file_table)))
    table = merge_tables(table, _select_job_table(parse_overrides(assignments or ()), ignored_keys=set()))
    return convert_table(table, JobSpec, job_path or "the job")


def _list_federation_keys(table: Table) -> set[str]:
    """Return the keys that may accompany [job] in a federation file. There, `rounds` is a table, not a count."""
    keys = set(Federation.__struct_encode_fields__)
    return keys if isinstance(table.get("rounds"), dict) else keys - {"rounds"}


def _select_job_table(table: Table, ignored_keys: set[str]) -> Table:
    """Return the [job] table, or `table` itself if it has none."""
    job_table = table.get("job")
    if not isinstance(job_table, dict):
        return table
    if outside_keys := sorted(table.keys() - ignored_keys - {"job"}):
        raise ConfigError(f"keys are given both inside and outside of the [job] table: {', '.join(outside_keys)}")
    return job_table


def _load_initial_parameters(job: JobSpec, weights_path: Path | None) -> FloatArray | None:
    if weights_path is None:
        if not job.has_plugin:
            return None
        context = TrainerContext(job.feature_count, job.labels, job.trainer_options)
        with closing(IsolatedTrainer(job.trainer, context, LearningSettings().trainer_timeout_s)) as trainer:
            return trainer.get_initial_parameters()
    weights = load_weights(weights_path)
    for name in ("backbone", "feature_count", "labels", "trainer"):
        if getattr(weights.job, name) != getattr(job, name):
            raise ConfigError(
                f"job.{name}={getattr(job, name)!r}, but {weights_path} has {getattr(weights.job, name)!r}"
            )
    return weights.parameters
