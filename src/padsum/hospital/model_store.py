"""The latest model version of each job that a hospital has seen, as `models/NUMBER-ARRIVAL_TIME-JOB_ID.model`.

A file is the SHA-256 of the serialized model, followed by that model, which has its own format version. Every version
that a recovery has given up stays: the latest one as `NUMBER-ARRIVAL_TIME-JOB_ID.replaced`, and those of earlier
recoveries with `.1.replaced`, `.2.replaced` and so on. An undecodable file is kept in the same way.
"""

import contextlib
import hashlib
import itertools
import re
import time
from pathlib import Path

from padsum.errors import PadsumError
from padsum.learning.feature_statistic.identity import is_same_statistic
from padsum.learning.model import GlobalModel, load_model
from padsum.learning.progress import JobProgress
from padsum.storage import (
    create_directory,
    list_directory,
    name_read_errors,
    read_if_exists,
    remove_temporary_files,
    write_durably,
)

MODEL_DIRECTORY_NAME = "models"
_FILE_NAME_PATTERN = re.compile(r"([0-9]+)-[0-9]+-([0-9a-f]+)\.model")


def list_model_paths(data_directory: Path) -> dict[str, Path]:
    """Return the paths by job ID, the earliest job first."""
    directory = data_directory / MODEL_DIRECTORY_NAME
    matches = filter(None, (_FILE_NAME_PATTERN.fullmatch(path.name) for path in list_directory(directory)))
    return {match[2]: directory / match[0] for match in sorted(matches, key=lambda match: int(match[1]))}


def _get_arrival_number(model_path: Path) -> int:
    return int(model_path.name.partition("-")[0])


def get_arrival_time(model_path: Path) -> float:
    return float(model_path.name.split("-")[1])


def get_replaced_path(model_path: Path) -> Path:
    return model_path.with_suffix(".replaced")


def list_replaced_paths(model_path: Path) -> list[Path]:
    """Return the versions of that job that recoveries have given up, the latest recovery's first."""
    numbered_paths = list_directory(model_path.parent, f"{model_path.stem}.[0-9]*.replaced")
    numbered_paths.sort(key=lambda path: (len(path.name), path.name), reverse=True)
    return list_directory(model_path.parent, get_replaced_path(model_path).name) + numbered_paths


def read_model(model_path: Path) -> bytes:
    with name_read_errors(model_path), model_path.open("rb") as file:
        digest, content = file.read(hashlib.sha256().digest_size), file.read()
    if hashlib.sha256(content).digest() != digest:
        raise PadsumError(f"{model_path} is damaged: its content does not match its digest")
    return content


def read_digests(data_directory: Path) -> dict[str, bytes]:
    """Return the digest that each readable model file states, by job ID."""
    digests = {}
    with contextlib.suppress(OSError):
        for job_id, path in list_model_paths(data_directory).items():
            with contextlib.suppress(OSError), path.open("rb") as file:
                digests[job_id] = file.read(hashlib.sha256().digest_size)
    return digests


def read_progress(model_path: Path) -> JobProgress | None:
    """Return None if the file is missing or damaged."""
    with contextlib.suppress(FileNotFoundError, PadsumError):
        return load_model(read_model(model_path)).progress
    return None


def read_statistic(data_directory: Path, statistic_key: str, job_id: str) -> bytes:
    """Return `export_statistic` of a readable version of that job that has the statistic, or no bytes."""
    paths: list[Path] = []
    with contextlib.suppress(OSError):
        paths = list_directory(data_directory / MODEL_DIRECTORY_NAME, f"*-{job_id}.*")
    for path in paths:
        with contextlib.suppress(OSError, PadsumError):
            model = load_model(read_model(path))
            if model.has_statistic and is_same_statistic(model.statistic_key, statistic_key):
                return model.export_statistic()
    return b""


def _keep_replaced_version(model_path: Path, successor: JobProgress) -> None:
    """Copy the stored version if `successor` cannot descend from it. The coordinators may have lost it."""
    if (stored := read_progress(model_path)) is not None:
        is_other_result = stored.is_finished and stored.last_round_id != successor.last_round_id
        if successor.round_count >= stored.round_count + is_other_result:
            return
    data, kept_data = model_path.read_bytes(), read_if_exists(replaced_path := get_replaced_path(model_path))
    if kept_data is not None and kept_data != data:
        numbered_paths = (model_path.with_suffix(f".{number}.replaced") for number in itertools.count(1))
        write_durably(next(path for path in numbered_paths if read_if_exists(path) in (None, kept_data)), kept_data)
    write_durably(replaced_path, data)


class ModelStore:
    """The one writer of a data directory's models. Calls must not overlap."""

    def __init__(self, data_directory: Path) -> None:
        self._data_directory = data_directory
        # By job ID, for the unfinished jobs that this object has written. Their files need not be found and read again.
        self._written: dict[str, tuple[Path, int]] = {}

    def write_model(self, model: GlobalModel) -> None:
        create_directory(self._data_directory / MODEL_DIRECTORY_NAME)
        path, round_count = self._written.pop(model.job_id, (None, 0))
        if path is None or model.round_count < round_count:
            path = self._prepare_path(model.progress)
        write_durably(path, model.digest, *model.iterate_parts())
        if not model.is_finished:
            self._written[model.job_id] = path, model.round_count

    def _prepare_path(self, progress: JobProgress) -> Path:
        remove_temporary_files(directory := self._data_directory / MODEL_DIRECTORY_NAME)
        if (path := (paths := list_model_paths(self._data_directory)).get(progress.job_id)) is not None:
            _keep_replaced_version(path, progress)
            return path
        next_number = max(map(_get_arrival_number, paths.values()), default=0) + 1
        return directory / f"{next_number}-{time.time():.0f}-{progress.job_id}.model"
