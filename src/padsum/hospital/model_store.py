"""The latest model version of each job that a hospital has seen, as `models/NUMBER-ARRIVAL_TIME-JOB_ID.model`.

A file is the SHA-256 of the serialized model, followed by that model, which has its own format version.
"""

import hashlib
import re
import time
from pathlib import Path

from padsum.errors import PadsumError
from padsum.learning.model import GlobalModel
from padsum.storage import create_directory, remove_temporary_files, write_durably

MODEL_DIRECTORY_NAME = "models"
_FILE_NAME_PATTERN = re.compile(r"([0-9]+)-[0-9]+-([0-9a-f]+)\.model")


def list_model_paths(data_directory: Path) -> dict[str, Path]:
    """Return the paths by job ID, the earliest job first."""
    directory = data_directory / MODEL_DIRECTORY_NAME
    matches = filter(None, (_FILE_NAME_PATTERN.fullmatch(path.name) for path in directory.glob("*")))
    return {match[2]: directory / match[0] for match in sorted(matches, key=lambda match: int(match[1]))}


def _get_arrival_number(model_path: Path) -> int:
    return int(model_path.name.partition("-")[0])


def get_arrival_time(model_path: Path) -> float:
    return float(model_path.name.split("-")[1])


def read_model(model_path: Path) -> bytes:
    with model_path.open("rb") as file:
        digest, content = file.read(hashlib.sha256().digest_size), file.read()
    if hashlib.sha256(content).digest() != digest:
        raise PadsumError(f"{model_path} is damaged: its content does not match its digest")
    return content


def write_model(data_directory: Path, model: GlobalModel) -> None:
    """Calls must not overlap."""
    create_directory(directory := data_directory / MODEL_DIRECTORY_NAME)
    remove_temporary_files(directory)
    paths, job_id = list_model_paths(data_directory), model.progress.job_id
    next_number = max(map(_get_arrival_number, paths.values()), default=0) + 1
    path = paths.get(job_id, directory / f"{next_number}-{time.time():.0f}-{job_id}.model")
    write_durably(path, model.digest + model.serialize())
