"""Jobs, validation histories, models and aggregates, from a running federation or from a backup."""

import contextlib
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import safetensors.numpy

from padsum.config.nodes import load_operator_config
from padsum.coordinator.archive import Archive
from padsum.coordinator.requests import JobInfo, StoredAggregate
from padsum.errors import ConfigError, PadsumError
from padsum.learning.model import load_model
from padsum.learning.progress import JobProgress
from padsum.learning.weights import Weights, get_weights
from padsum.operations.backup_files import MANIFEST_FILE_NAME, BackupLog
from padsum.operations.client import OperatorClient
from padsum.protocol.aggregate import decode_aggregate

ResultSource = OperatorClient | Archive


@contextlib.asynccontextmanager
async def open_results(directory: Path) -> AsyncIterator[ResultSource]:
    """`directory` is a backup, an operator's bundle, or holds a federation's bundles."""
    if (directory / MANIFEST_FILE_NAME).exists():
        backup = BackupLog(directory)
        await backup.check_last_entry()
        yield Archive(backup, directory)
    else:
        async with OperatorClient(load_operator_config(directory)) as client:
            yield client


def describe_job(job: JobInfo) -> dict[str, Any]:
    """Return the fields of `job` that users see."""
    fields = msgspec.structs.asdict(job) | {"status": "finished" if job.is_finished else job.status}
    return {name: value for name, value in fields.items() if not name.endswith(("_index", "_digest"))}


async def find_job_number(source: ResultSource, reference: str | None) -> int | None:
    """Resolve a job's number, ID or name. None stands for the latest job."""
    if reference is None:
        return None
    jobs = await source.list_jobs()
    matches = [job for job in jobs if reference in (str(job.number), job.job_id)]
    matches = matches or [job for job in jobs if reference == job.name]
    if not matches:
        raise ConfigError(f"job={reference!r} is no number, ID or name in `padsum job list`")
    if len(matches) > 1:
        raise ConfigError(f"job={reference!r} matches the jobs {[job.number for job in matches]}; give its number")
    return matches[0].number


async def fetch_progress(source: ResultSource, job_reference: str | None = None) -> JobProgress:
    return await source.get_progress(await find_job_number(source, job_reference))


async def fetch_weights(
    source: ResultSource, job_reference: str | None = None, round_id: int | None = None, *, is_best: bool = False
) -> Weights:
    if job_reference is not None and round_id is not None:
        raise ConfigError(f"job={job_reference!r} cannot be combined with round={round_id}, which decides the job")
    stored = await source.get_model(round_id, await find_job_number(source, job_reference))
    return get_weights(load_model(stored.model), is_best)


def serialize_aggregate(stored: StoredAggregate) -> bytes:
    tensors = {
        "aggregate": decode_aggregate(stored.aggregate).astype(np.int32),
        "participant_ids": np.array(stored.record.participant_ids, np.int32),
    }
    return safetensors.numpy.save(tensors, {"round_id": str(stored.record.round_id)})


def serialize_onnx(weights: Weights, backbone: str | None) -> bytes:
    try:
        from padsum.learning.export.onnx_model import serialize_onnx_model

        return serialize_onnx_model(weights, backbone)
    except ModuleNotFoundError as error:
        raise PadsumError(
            f'an .onnx file needs {error.name}: run `pip install ".[onnx]"` in the padsum source directory'
        ) from None
